# The UTxO set on disk

## Problem

With 11 million outputs, `378f0d6` took 2.5 GiB and 41 s to restart, and its first address query took
13.5 s and 6.5 GiB. The set, the stake of every credential and the address index were all in memory.

## Options

Only the last was built. The others were compared by arithmetic on the unit costs in `storage.md`.

| Option | Against it |
|---|---|
| Keyspaces of fjall | 8 to 16 random entries a transaction at about 9 µs each, on the thread that acknowledges writes. Every ledger state needs a snapshot, and those can expose half a batch |
| A copy-on-write B-tree | One page written for each random update |
| A write-back cache above sorted runs | Two representations of each index, and a restart must rebuild one |
| One immutable run per confirmation, merged in the background | A file format of our own |

A list of immutable files is a value, like the ledger states above it, so no reader needs a lock.

Each entry has a signed weight, which merges add up. That one rule cancels an insertion against its
removal in the first merge that has both, and sums the stake of a credential without reading it.

Ledger lookups stay infallible, and a failed read ends the process. A `Result` in every rule would
give each caller a chance to turn an I/O error into a verdict on a block.

## Measurements

Release builds, on 32 shared cores at a load average of 40 to 85. One node of `e0ebb86` received
11,016,000 outputs at distinct base addresses, 16,000 a second, and then 2,000 tx/s as the only gateway.

| Measure | Result |
|---|---|
| Peak memory while growing; afterwards | 824 MiB, mostly unconfirmed outputs; 180 MiB |
| Runs | 3.8 GB in four files |
| Surges of 200 s and 100 s: peak memory, CPU | 300 and 371 MiB; 0.35 and 0.40 core |
| Five restarts after `kill -9` at the end of a surge: API, `/ready` | 1.1-1.7 s; 4.3-5.1 s |
| The first address query after each | 64, 32, 37, 35 and 17 ms |
| Two starts after a clean stop: `/ready`, first query | 3.9 and 11.2 s; 7 and 3 ms |

In the start of 11.2 s the API answered after 1.3 s. The cause of the rest was not examined.

The price is CPU. In the `history` benchmark, `perf` attributes about 16 µs a transaction to writing
runs and 10 µs to merging them, a fifth of it in key comparisons. That replaces flattening and the
snapshot file, and is off the thread that acknowledges writes.

## What failed

The first version answered every address query by a lazy scan, which passes all earlier outputs of the
address, and those that unconfirmed blocks spend. The `queries` benchmark asks for 800 random pages a
second of 100,000 outputs, so the API now caches the lists whose scans are slow. A profile of that
benchmark then showed 12% of the node's time in collecting the ledger's layers once per output.
