# Pruning freed no space on a low disk

Found by the operator tester, a model. A gateway with 400 MiB free was given `retained_block_count`, as the runbook
advises. It pruned a surge of about 240 MB, and kept refusing submissions.

## Cause

Pruning only writes tombstones. They take effect in a compaction, which needs 14 further flushes of 4 MiB.

## Fix

Below 1 GiB of free space, pruning also runs a series of major compactions of `objects` in the background: after a
start, and after each 1,000 deletions. One pass rewrites only a quarter of the stale value files, hence the series. A
pass that might take over half of the free space is skipped. With more space nothing changes, because a major
compaction blocks the engine's own. A pass that finds a damaged value file requests its repair.

## Cost

On a low disk, up to 20 more flushes and merges of that keyspace's tables per series.

## Test

`deleted_objects_free_their_space_on_a_low_disk`.
