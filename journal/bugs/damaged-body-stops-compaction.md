# One damaged body stopped a pruning node

Found by the storage tester, a model, by flipping a bit in a stored body.

## How it showed

Minutes later the node reopened its store twice a second, confirmed nothing and reported `disk_full`. A restart
did not help.

## Cause

Pruning made the body's value file stale, so a compaction moved its remaining values. That reads the whole file,
deleted values included, and fails at a wrong checksum. fjall reports only `Poisoned`, which counted as an I/O
error, and each reopening started the same compaction.

## Fix

After a repeated failure, the node opens the engine without its thread and runs the next compaction step itself,
which gives the true error. If that is corruption, it finds the damaged value files by their checksums, writes their
intact values again and deletes the damaged bodies, manifests and bundles. A merge of the keyspace's tables, with
the moving of values turned off, then leaves the files unreferenced. The node [fetches a deleted object](damaged-object-fails-backups.md)
again. A damaged current value that is [not replaceable](damaged-id-list-sets-store-aside.md), or a damaged table, sets the directory aside. The replica and the history
index take the same path.

Always setting the store aside was rejected, because a node whose peers are all pruned cannot fetch the chain again.
So was verifying every file after each repeated failure: a full disk would cause a read of the whole history.

## Regression

The original case failed again in one run on a busy machine, and a developer, a model, traced it. The opening of a pruned store had
since begun to write [spent outputs](pruned-node-refuses-retained-data.md). If the compaction failed before that write, so did the opening. Only a
successful reopening counted toward a repeated failure, so the repair never ran, and a start exited. An opening that finds the engine
poisoned now runs the repair and tries once more. `compaction_that_fails_while_a_pruned_store_opens_is_repaired` failed in 6 of 6 runs before.

## Cost

A repeated failure opens the engine once more. A repair reads all value files of the keyspace, and the node
answers 503 meanwhile.

## Tests

`crates/surge-storage/src/tests/compaction.rs`.
