# A flipped bit in the history journal lost a pruned node's history

**Found by** a reviewing tester, a model.

**How it showed.** After a restart, address histories changed from 200 to 410.

**Cause.** A start truncates a journal at its first damaged batch. Pruning waited only for a sync of the index's journal,
so the later batches were the only copy.

**Fix.** Pruning passes a block only once a table of the index has it, and flushes the index when it needs that. A
truncated journal then loses only blocks that the store still has. Skipping the damaged batch was rejected, because
every history might then lack one of its transactions.

**Cost.** At most one more flush per `retained_block_count` blocks, each of which can leave a small value file. A damaged
table still sets the index aside.

**Test.** `flipped_bit_in_the_history_journal_of_a_pruned_node_loses_no_later_batch` failed before the fix.
