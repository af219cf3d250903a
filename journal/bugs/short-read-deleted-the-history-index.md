# A short read deleted the history index

Found by the storage tester, a model, with a mock that cut one `pread` short.

## How it showed

A pruned node declared its intact history index corrupt, deleted it, and answered 410 for histories that it had
served and could not rebuild.

## Cause

lsm-tree makes one `pread` per block, and returns `UnexpectedEof` if it gets fewer bytes. Linux returns the bytes
before a page that it cannot read. The store took every `UnexpectedEof` for corruption.

## Fix

The error names the range and the file's length. If the file has the range, it is now an I/O error, for the store
and the replica too. That rests on the text of the message: the version of lsm-tree is pinned, and the test takes
the text from the library. Calling every such error transient was rejected, because a file that is truncated
while the node runs would then never be set aside.

A node sets a corrupt index or replica aside, and no directory that was set aside replaces an earlier one any more.
Only an unpruned node deletes its second and later corrupt indexes, which it can rebuild.

## Cost

Directories that were set aside take space until the operator deletes them.

## Tests

`short_read_proves_corruption_only_past_the_end_of_the_file`,
`corrupt_history_index_is_kept_if_pruning_prevents_a_rebuild` and
`store_that_was_set_aside_is_kept_when_another_follows`.
