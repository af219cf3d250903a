# A start relied on directory entries that were never synced

Suspected by the storage tester and shown by the core tester, both models, with emulated power losses under strict
POSIX rules. ext4 and XFS probably hide it.

| How it showed | Cause | Fix |
|---|---|---|
| After a kill, a restart and a power loss: "the UTxO delta of height 1 is missing" | A start used a manifest whose rename was not durable, and deleted the deltas that the previous one needs | `recover_version` syncs the directory first |
| After a power loss, every store was set aside, and admissions were unknown | fjall creates `keyspaces/N` without a sync of `keyspaces` | Each opening syncs it, the engine's directory and its parent |
| By reading, the operator's tester, a model: a power loss can drop a new pool's keys | `pool create` and `surge config` did not sync the parent of a new `--dir`, and the node synced only the nearest parent of a new `data_directory` | `create_directory_tree` syncs the parent of each directory that it creates |

It costs a few syncs per start. The tests in `crates/surge-storage/src/tests/directory_syncs.rs` record the
entries that each sync covers.
