# A flipped bit in one block's list of ids set the whole store aside

**Found by** a reviewing tester, a model.

**How it showed.** On a low disk, pruning compacted the damaged file and the store was set aside. With a pruning peer,
about 1,500 of 1,650 confirmed payments then read `unavailable`.

**Cause.** The repair of a compaction could drop only bodies, manifests and bundles. A query that read the list marked
the store as corrupt too. The same held for spent outputs and old stake snapshots.

**Fix.** All three may be dropped, and their damage marks nothing. A missing list of a block outside the history gap is
rebuilt from the block's objects, or else from the transaction index, which is its inverse. The next sync stores it.
A stake snapshot that is in use is still required at each opening. A second tester, a model, found that such a list also
failed every backup. A backup now omits a damaged list or record of spent outputs; any other damaged value still fails it.

**Cost.** For a pruned block, the query that finds the damage scans the whole transaction index once. That was not timed.
A list of under 1 KiB is stored in a table, whose damage still sets the store aside.

**Tests.** `damaged_list_of_ids_is_rebuilt` and
`damaged_spent_outputs_or_unused_stake_snapshot_do_not_set_the_store_aside`. Both failed before the fix.
