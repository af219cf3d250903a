# Backups, pruning and migration on a live node

## A backup without a snapshot

A backup read the whole store through one snapshot of the engine. On commit `2b63fc7`, memory grew by
1.15 MiB per MB of traffic during a slow download, and after one failed sync the node stayed down until
the download ended. The engine's source explains both: it releases no version of a tree, and so no
flushed write buffer, that is newer than its oldest snapshot, and every keyspace handle holds its lock file.

Only the last option was built.

| Option | Objection |
|---|---|
| Write the backup to a local file first | The snapshot is still open for a time proportional to the store, and the disk needs room for a second copy |
| Short snapshots, filtered by height | Every keyspace needs its own rule, and pruning and index merges must pause |
| Hard-link the engine's files, and open the copy | Depends on the file layout, and replays a journal in memory |
| Create each tree's iterator under one snapshot, then close it | Uses the engine's undocumented interface |

Such an iterator pins only the files and buffers that existed at its creation. It deletes obsolete files by
name when it ends, and a reopened engine can reuse those names, so closing the engine cancels it.

One run of a development build of commit `d82320b`, on a busy host, with a download of 10 kB/s:

| Transactions written since the backup began | Memory of a relay without a backup | With one |
|---|---:|---:|
| 0 | 38 MiB | 39 MiB |
| 65 MB | 54 MiB | 73 MiB |
| 130 MB | 54 MiB | 78 MiB |

After a failed sync during a download, the node was ready and two blocks further within 8 s.

## Pruning and the history index

Pruning overtook the indexer after a backfill, and the index then restarted at the confirmed block. Making
pruning wait for the indexed height is not enough, for two reasons found by reading the code. The index was
never synced, so a power loss could take it back below the pruned height. And a feed waits for the index, so
pruning could delete a matching transaction just before the feed read it.

A connected feed could hold pruning back, but then any slow client could fill the disk. Instead, pruning
stays up to 64 confirmations behind the index. An idle feed needs no such protection: the index proves that
no pruned block matches.

## The outcome of a script

A status must not depend on a transaction's bytes, which a node lacks after pruning and during a
write-set catch-up. A flag in each entry of the transaction index would have changed the type that the
whole protocol uses for locations. The block's record, which a status lookup reads anyway, lists the failed
indexes instead. Its absence marks an older block, so no migration is needed.

## Migration

The format file changed before the conversion, so on a full disk neither release started. An estimate of the
space alone would not fix that, because another process can take the space. The format now changes last.
The conversion also applies the old snapshot and its deltas as idempotent updates to the runs, instead of
sorting the whole set in memory. For 2,000,000 outputs, the process peaked at 109 MiB instead of 295 MiB, and
took 8.6 s as a development build, against 7.0 s for the older release build. The runs had the same size, 2.3
times that of the snapshot, with enterprise addresses.
