# A backup without one of its frames was restored

Found by the tester of the tools, a model, by removing single frames. No ordinary fault is known to do that.
The restored node answered 404 for confirmed transactions and blocks, or omitted them from a history.

## Cause

Each frame had a checksum, but the stream had none.

## Fix

The last frame carries a checksum of all earlier bytes, as an optional field, so the format version stays.
`restore` also checks that every height has its block, its hash and its transaction ids. In a backup of an earlier
release, which has no such checksum, a missing frame of another kind can still go unnoticed.

## Cost

One more XXH3 pass over the stream, and a read of the block index after a restore.

## Test

`backup_that_lacks_or_repeats_a_frame_is_refused`.
