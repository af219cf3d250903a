# A torn, unsynced batch was taken for corruption

Found by the core tester, a model, who emulated power losses by rebuilding directories from a log of the nodes'
writes and syncs.

## How it showed

A power loss kept the end of an unacknowledged batch without one of its pages. A pruned node then deleted its
history index. When it happened to all three pools of a network, each set its store aside, and the confirmed chain
was gone.

## Cause

fjall truncates a journal at a malformed entry, but fails at a wrong checksum, also in the unsynced tail.

## Fix

The copy that each opening makes of a journal verifies the batches, and ends before the first that is not intact.
The rest goes to a file `*.discarded` of its own, with a warning. Damage to acknowledged batches is found as for a truncated journal: by the
replica's sequence number, the markers and the manifest of the runs. Recording the synced length was rejected. It
needs another write per sync, and would only turn a consistent, slightly older store into an empty one.

The same tester suspected that a running flush, which has already synced the journal, can take a buffer that is
sealed afterwards. A table would then be durable before its batch, and a crash would set the store aside. fjall's
source confirms that, so the writer now syncs the journal before it seals a buffer.

A second tester, a model, found that the `*.discarded` file kept a node from starting on the full disk that had torn
its batch. A tail without an intact batch is now dropped if its copy does not fit
(`full_disk_discards_a_journal_tail_only_if_it_has_no_intact_batch`).

## Cost

One XXH3 pass over each journal per start, and one more sync per flush.

## Tests

`torn_batch_loses_only_the_unsynced_writes` and `journal_has_a_batch_before_its_buffer_is_sealed`.
