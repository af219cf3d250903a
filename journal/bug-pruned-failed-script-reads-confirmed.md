# A pruned, failed script of an earlier release could read `confirmed`

Found by a model that reviewed the journal, by argument.

## Cause

Releases before the status `failed` stored no outcome in a block's record. Once the transaction's bytes are pruned,
the node infers success from the existence of output 0. If the body has no output, the collateral return is output 0.

## Fix

Pruning now reads the transactions of such a block first, and adds the failed indexes to its record. Every block that
this release prunes keeps exact statuses, also those that used to become `unavailable`.

A second tester, a model, found that one unreadable sector in such a block's bundle then stopped pruning and reopened
the store every 5 s. A read error while building the batch no longer fails the writer, and the fourth consecutive attempt
prunes the block without its outcomes (`unreadable_bundle_delays_pruning_and_does_not_fail_the_writer`).

The same tester found that a block with a damaged bundle was pruned without its outcomes, although a peer had the
bundle. Pruning now requests such a block and waits three calls for it. It treats an unreadable manifest alike, which
used to stop it for good.

For a block that is pruned without its outcomes, the store cannot tell that failure from a success with one output: the
id, the spent inputs and the one output are all that it has of either. So only outputs 0 and 1 together count as proof.
That alone was tried before and undone, because it left every payment without change `unavailable` for good. Now the
query also requests the block. When it arrives, the writer records its outcomes and deletes its objects again, so queries
cannot fill the disk.

A third tester, a model, found two regressions. Blocks of protocol version 1 lost their statuses too, although they have no
scripts; the header or the chain's version now tells those (`a_pruned_payment_of_protocol_version_1_is_confirmed`). And requests for a block
that no peer had kept a damaged one from being repaired; a newer block now replaces the one under repair
(`older_block_that_no_peer_has_does_not_delay_a_repair`).

## Cost

Pruning advances by at most about 20,000 blocks and earlier releases' transactions per call. A successful transaction
with one output in such a block reads `unavailable` until a peer supplies the block, and for good if none has it. It
used to read `confirmed`, and one test of released data asserted that.

## Tests

`pruning_first_records_the_outcomes_that_an_earlier_release_omitted`, `tests/script_outcomes.rs` in `surge-storage`,
`a_pruned_failed_script_without_outputs_is_never_confirmed` and
`failed_script_without_outputs_that_an_earlier_release_pruned_is_not_confirmed`.
