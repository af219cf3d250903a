# A failed sync left a hole in a journal

Found by the storage tester, a model. The kernel's behaviour was emulated: a mock failed one `fdatasync`, and
the test later zeroed those pages. No failing device was used.

## How it showed

The node recovered from the error and acknowledged further writes. After a reboot all of them were gone:
admissions, a sole node's blocks, or a pruned node's history index.

## Cause

Linux marks the pages of a failed writeback clean, and reports the error once per descriptor. The reopened
engine read those pages from the cache and appended after them. At the next boot, fjall truncated the journal at
the hole.

## Fix

`Engine::open` replaces each journal with a synced copy. It does so always, because a process cannot know whether
its predecessor saw an error, and a failing disk may not take a marker. The copy uses `read` and `write`:
`copy_file_range` may share the extents that were never written. Truncating to the last synced offset was
rejected, because a restart does not know that offset.

The same rule elsewhere, found by reading:

| Place | Fault | Change |
|---|---|---|
| fjall's flush thread | It syncs through the writer's descriptor, and releases the journal before it poisons the engine. It could take the error, and the writer's sync then succeeded | During a flush, the writer also syncs a second descriptor |
| Manifest of the runs, and fjall's `current` | After a failed sync of the directory, a start deleted the files of the previous version | A start syncs the directory first |
| Background compaction | A failure was only logged, and the next flush could overwrite the version file in use | The writer fails and reopens |
| `history` and `keyspaces/N` | No sync covered these directory entries | Synced at each opening |
| Signature log | Entries are independent, but 64 failed writes in a row could overwrite the whole ring | Only a successful sync advances the ring |
| Signing record, runs, EB files | None: each attempt writes a new file | |

The second descriptor follows a rotation of the journal only at the next sync or flush request. An error between
the two is covered by the engine's poisoning alone.

## Cost

A start copies up to about 64 MiB per journal. A reviewing tester, a model, showed that a node with 16 MiB free then
no longer started, so without room for a copy the journal is written again in place. A sync during a flush makes one more `fdatasync`.

## Tests

`writes_after_a_failed_sync_survive_a_reboot`, `sync_fails_if_a_concurrent_flush_may_have_received_its_error` and
`failed_sync_does_not_advance_the_ring`. The syncs of directories are tested in `tests/directory_syncs.rs`.
