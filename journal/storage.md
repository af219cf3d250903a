# The store

## Problem

At 2,000 tx/s a confirmation holds 10,000 transactions or more. Writes are acknowledged in order,
so a forged header waits behind a running confirmation. The store must also keep memory and restart
time flat, and lose no admission when a file is damaged.

Figures come from `cargo bench -p surge-storage --bench history`: one surge is 3.6 million
transactions of 500 B with two inputs and two outputs, on 300,000 outputs, written unpaced and with
no admissions. The 32-core machine had a load average of 40 to 140, so times are pessimistic.

## A deadlock in the engine

The first run ended with 1,468 MiB resident, and its restart took 16.3 s and 1,245 MiB. After 40 s
the same process looked healthy, and every test passed.

The first guess, that a rarely written keyspace kept old journals alive, was wrong: at 40 s only one
journal existed. fjall 3.1.14's source gave the cause. Each write to a full memtable queues a
rotation request. During a long compaction these fill the worker's queue of 1,000, and the only
worker then blocks on sending a flush request to that queue. Nothing is flushed again.

A second worker was not tried: by the source, it spins while the other compacts. The writer now
rotates memtables itself. With that alone: 332 MiB, and a restart of 2.1 s and 75 MiB.

## A second deadlock

A gateway that admitted 3 MB/s hung for good, with 30 runs in level 0 of the replica and an idle worker.
The engine queues one compaction step per flush, and spends it on the level that is furthest over its
size. With three levels a flush needs more than one step, so level 0 grows. At 30 runs the writer sleeps
until it shrinks, but without writes there is no flush, and so no further step.

| Option, by argument | Verdict |
|---|---|
| More workers, or larger tables | Moves the threshold |
| redb | 2-3 times the CPU and over 4 times the bytes written, when the engines were first compared |
| RocksDB | A C++ build, and fjall would stay for the migration |
| Turn the engine's halts off, and run the missing steps ourselves | Built |

No loop of ours waits for a condition now. The price is a few more calls outside fjall's documented
interface, all in `engine.rs`, with the version pinned. The test there hangs with the engine's own flow
control.

## Group commit

A submission waited for a sync every 250 ms. Syncing each at once would cost two `fdatasync` calls of
0.1 ms CPU each, so 0.4 core at 2,000 tx/s. Syncs now start at once, but at least 5 ms apart. At
`4fb6e1d`, with a load average of about 45, an idle node answered in 7-10 ms at p50, and the only gateway
of 2,000 tx/s in 7 ms at p50 and 33 ms at p99. At a load average of 85 that was 12 ms and 160 ms.

## CPU

The three variants ran side by side. The first is the store of commit 819c617.

| Variant | CPU per transaction | Confirmation p50 | p99 |
|---|---:|---:|---:|
| One spender entry per input; default compaction | 34.9 µs | 51 ms | 153 ms |
| One spender record per block and shard | 17.1 µs | 34 ms | 98 ms |
| The same, with 4 MiB tables and 8 tables in level 0 | 12.1 µs | 33 ms | 74 ms |

The spender index serves only Blockfrost's `consumed_by_tx`, yet it made two thirds of all entries.
Dropping it would report spent outputs as unspent. Its lookup now scans 1/256 of the inputs between
an output's creation and its spend. Smaller tables were not measured without the sharded index.

## Ten surges

`--surge-count 10 --retained-block-count 100`. RSS includes the generator and its ledger.

| Surge | CPU per transaction | Lookup: present, absent | RSS | Disk | Restart |
|---:|---:|---:|---:|---:|---:|
| 1 | 11.9 µs | 16 µs, 4 µs | 368 MiB | 1,104 MB | 1.2 s, 115 MiB |
| 2 | 15.3 µs | 18 µs, 5 µs | 405 MiB | 1,608 MB | 1.1 s, 95 MiB |
| 5 | 16.0 µs | 43 µs, 8 µs | 413 MiB | 3,011 MB | 0.6 s, 97 MiB |
| 10 | 14.3 µs | 31 µs, 16 µs | 425 MiB | 5,555 MB | 1.1 s, 91 MiB |

Over all ten, CPU was 11.9 to 17.1 µs and opening the store took 0.6 to 1.8 s. Lookups are not flat:
they slow by two to four times, presumably as filters outgrow the 16 MiB cache. A surge adds about
0.5 GB with pruning and 2.5 GB without.

## Time that grew with the history

A later run rose from 11.9 to 20.3 µs. The benchmark now also prints the bytes written, the writer
thread's share, and the generator's time, which tracks the host's speed. The generator and the writer
were level, and the UTxO set is constant, so the cause was compaction. Table bytes written per
transaction show which keyspaces; the payload is about 40 B and 60 B:

| Surge | Locations, before | After | Spends, before | After |
|---:|---:|---:|---:|---:|
| 1 | 218 B | 188 B | 178 B | 111 B |
| 2 | 427 B | 233 B | 349 B | 125 B |
| 6 | 634 B | 315 B | 414 B | 217 B |
| 9 | | 290 B | | 200 B |

Both had random keys, and leveled compaction rewrites such an entry about ten times per level, at
about 0.55 µs each.

- **Spends** are scanned from a known height, so their keys now start with a range of heights.
- **Locations** have no such hint. Keys by generation alone would make a lookup linear in the history,
  so generations are merged in tiers of four. Each step merges a constant amount; merging a tier at
  once would have added 2-3 µs to single surges. The engine has no tiered strategy, and its strategy
  trait cannot be implemented outside it, so a step ingests sorted tables.

`--surge-count 10 --retained-block-count 100`, at `52513d4` and `1cce2b9`. The first run was stopped
after six surges. The generator took 32-38 µs throughout.

| Surge | CPU before | After | Bytes written before | After | Lookup before: present, absent | After |
|---:|---:|---:|---:|---:|---:|---:|
| 1 | 10.6 µs | 11.6 µs | 2,308 | 2,195 | 17, 2 µs | 21, 9 µs |
| 2 | 15.1 µs | 12.1 µs | 2,676 | 2,271 | 20, 4 µs | 31, 18 µs |
| 3 | 13.6 µs | 13.5 µs | 2,535 | 2,412 | 19, 6 µs | 26, 16 µs |
| 4 | 14.4 µs | 13.8 µs | 2,668 | 2,413 | 31, 7 µs | 39, 23 µs |
| 5 | 16.7 µs | 12.7 µs | 2,918 | 2,324 | 24, 9 µs | 38, 24 µs |
| 6 | 17.8 µs | 15.0 µs | 2,939 | 2,448 | 23, 8 µs | 47, 34 µs |
| 7 | | 13.2 µs | | 2,374 | | 41, 32 µs |
| 8 | | 14.0 µs | | 2,446 | | 38, 30 µs |
| 9 | | 13.2 µs | | 2,405 | | 41, 34 µs |
| 10 | 20.3 µs earlier | 13.3 µs | | 2,311 | 66, 21 µs earlier | 40, 34 µs |

CPU, bytes and memory (368-383 MiB with the generator) are level from the third surge on. Each further
fourfold growth adds one rewrite, about 0.6 µs.

The price is the lookup, which probes more runs through a cache that is now a quarter of the size.
An absent id costs 6-26 µs more. Each admission and each status poll of a pending transaction makes
one such lookup, so a gateway with 2,000 tx/s pays 0.01-0.05 core more, and other nodes gain.

| Variant, in the first surge | CPU | Absent lookup | Opening the store |
|---|---:|---:|---:|
| Generations of 1,048,576 entries | 12.1 µs | 25 µs | 1.6 s |
| Half that size, with pinned filters | 11.9 µs | 9 µs | 1.3 s |
| The same, with 16 MiB tables for spends instead of 2 | 11.6 µs | 9 µs | 0.5 s |

`store-cost.md` later replaced these generations with runs.

Files of packed fingerprints would merge ten times faster, by estimate, but need their own checksums,
backup and filters.

## Decided by argument, not built

- **The UTxO set in the tree.** It would add 40,000 entries to each confirmation for a set that only
  a restart reads. One delta record per block and a background snapshot cost one entry.
  `utxo-on-disk.md` later replaced the snapshot.
- **Salvage from the damaged store.** fjall refuses to open after a journal checksum error, and
  silently truncates after other damage, so nothing can be salvaged reliably. Hence the replica,
  at the price of a second `fdatasync` for each group with an admission or a signature. Its sequence
  number, and a marker that each confirmation moves in every keyspace, expose silent truncation.

## Checks

Tests change a byte in, truncate and delete each file of a data directory in turn. They found that
a missing manifest surfaces as `AlreadyExists`, which had been retried as an I/O error.

A devnet node ran on a 700 MB tmpfs that was filled to the last byte for 25 s. It kept answering
status queries, refused submissions with 503, and confirmed its pending transaction after the space
returned, without a restart.
