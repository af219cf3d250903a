# A backup during a backfill lacked confirmed transactions

Found by the operator tester, a model. A ready node that was still fetching old transactions wrote a backup without
them, and neither the download nor `surge restore` said so. Once it was the only copy, those transactions were
unavailable for good, and the confirmed feed stopped.

## Cause

The backup ignored the stored range of incomplete heights.

## Fix

The route answers 503 while a confirmed block is in that range, and the backup checks it again under the writer's
lock. `restore` accepts such a backup of an earlier release, and names the missing heights.

## Cost

A backup waits for the backfill, which in a surge lasts longer than the outage before it. If all peers are pruned it
never ends, so `?allow_incomplete=true` requests the backup as it is.

A reviewing tester, a model, found that an existing backup job, which lacks that parameter, then failed for good. The route now
also sends the backup once the node reports `backfill_stalled`, with a warning and the header `Surge-Incomplete-Heights`. That takes
minutes without progress, and a restart begins the wait again. A node that is cut off for as long sends such a backup too.

## Test

`backup_is_refused_while_a_confirmed_block_lacks_transactions`, and the test of the route in `tests/api/access.rs`.
