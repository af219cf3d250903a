# A backup without one of its frames was restored

Found by the tester of the tools, a model, by removing single frames. No ordinary fault is known to do that.
The restored node answered 404 for confirmed transactions and blocks, or omitted them from a history.

## Cause

Each frame had a checksum, but the stream had none.

## Fix

The last frame carries a checksum of all earlier bytes, as an optional field, so the format version stays.
A backup of an earlier release has no such checksum. There, `restore` checks that every height has its block, its hash and its
transaction ids, that the transaction index has as many entries as the blocks have transactions, and that the history index has
each block's totals and its postings both by height and by term.

A complete check of such a backup is impossible: without the frame of an admission or a final expiry, it equals the backup of a
node that never had it. No count or hash covers the admissions. `backup_of_an_earlier_release_that_lacks_an_admission_is_refused` is the expected failure.

A missing spend made `consumed_by_tx` null for a spent output. `restore` now derives the spends again from every block whose objects the backup has.
For a spend of a pruned block that is impossible, so the route answers 503 when an output of the chain is neither unspent nor in the index of spends.
A missing body, manifest or bundle is fetched again. Finality proofs and the owners in the history index are not checked.

## Cost

One more XXH3 pass over the stream. For an earlier release's backup, a read of those three indexes and of all retained transactions instead. One whose history
index had already lost a batch on the node is refused too.

## Tests

`restore_derives_a_missing_spend_from_its_block`, `a_spent_output_whose_spend_the_store_lacks_does_not_read_as_unspent`,
`backup_that_lacks_or_repeats_a_frame_is_refused` and `backup_of_an_earlier_release_that_lacks_a_history_posting_is_refused`.
