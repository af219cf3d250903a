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

The storage fixer, a model, found that the node ignored, and then deleted, bytes that it still had. Every release keeps the bodies of
two epochs and the newest bundles below its pruned height. A query now reads those, and pruning records their outcomes before it deletes
them, as ranges of indexes if a part of the block is gone. The two assertions on released data that had been changed to `unavailable`
expect `confirmed` again.

## What remains undecidable

Take a payment with one output, and a spend of a failing reference script without outputs whose collateral is that payment's inputs and
whose collateral return is its output. Once the bytes are deleted, the two stores differ only in sizes and hashes, which the sender
and the forger choose or which need the deleted bytes.

| Stored data | Why it does not tell them apart |
|---|---|
| UTxO set, spends | Both spend the same inputs and create output 0. A parameter allows up to 100 collateral inputs, and its earlier values are not stored |
| Fees | The ledger pays its pot out in each epoch, and `collateral_percent` may be 100 |
| State hashes | They cover a ledger state that is not stored, and no outcome |
| History index | A reference script has no posting, so both have the same ones. A mint or a withdrawal would prove a success, but a pruned block of an earlier release's index [may be of another chain](history-index-of-another-chain.md) |

A lone output with an index above 0 suggests a failure. It is not reported as one, because that would rest on the absence of a spend, which
[an earlier backup may lack](restore-accepts-a-missing-frame.md), and a client repeats a failed payment.

## Cost

Pruning advances by at most about 20,000 blocks and earlier releases' transactions per step. A successful transaction
with one output whose bytes an earlier release deleted reads `unavailable` until a peer supplies the block, and for good if none has it. It
used to read `confirmed`. `a_payment_whose_bytes_an_earlier_release_deleted_is_confirmed` is the expected failure.

## Tests

`pruning_first_records_the_outcomes_that_an_earlier_release_omitted`, `tests/script_outcomes.rs` in `surge-storage`,
`a_payment_stays_confirmed_after_the_deletion_of_a_body_that_an_earlier_release_kept`, `a_pruned_failed_script_without_outputs_is_never_confirmed` and
`failed_script_without_outputs_that_an_earlier_release_pruned_is_not_confirmed`.
