# A pruned, failed script of an earlier release can read `confirmed`

Found by a model that reviewed the journal, by argument. It is fixed only in part.

## Cause

Releases before the status `failed` stored no outcome in a block's record. Once the transaction's bytes are pruned,
the node infers success from the existence of output 0. If the body has no output, the collateral return is output 0.

## Fix

Pruning now reads the transactions of such a block first, and adds the failed indexes to its record. Every block that
this release prunes keeps exact statuses, also those that used to become `unavailable`.

A second tester, a model, found that one unreadable sector in such a block's bundle then stopped pruning and reopened
the store every 5 s. A read error while building the batch no longer fails the writer, and the fourth consecutive attempt
prunes the block without its outcomes (`unreadable_bundle_delays_pruning_and_does_not_fail_the_writer`).

## What remains

The same tester found that a block with a damaged bundle is pruned without its outcomes, although a peer has the bundle
(expected failure `block_with_a_damaged_bundle_is_not_pruned_without_its_script_outcomes`).

For a block that an earlier release has already pruned, the store cannot tell that failure from a successful
transaction with one output. Requiring outputs 0 and 1 was tried. It turned a successful transaction of the released
test data into `unavailable` for good, as it would every payment without change. The misreported transaction has no
output, so nobody waits for a payment from it, and that change was undone.

## Cost

Pruning advances by at most about 20,000 blocks and earlier releases' transactions per call.

## Tests

`pruning_first_records_the_outcomes_that_an_earlier_release_omitted`, and the expected failure
`failed_script_without_outputs_that_an_earlier_release_pruned_is_not_confirmed`.
