# Peak memory

## Problem

A node may use 512 MiB. On 600 machines the highest peak was 616 MiB, and a node that took all submissions reached 583. `scenarios/surge/late-confirmation.toml` reproduces this on one machine: two nodes take 1,000 tx/s each, and about 450,000 transactions await confirmation. At `52513d4` such a gateway peaked at 553 MiB.

Variants ran as nodes of one network, on a host with a load average of 45-80. RSS was sampled every second, and peaks are the kernel's high-water mark. Heap profiles came from jemalloc.

## Where the bytes were

One profile of the gateway, with about 455,000 unconfirmed transactions:

| Item | MiB | Per transaction before | After | Floor |
|---|---:|---:|---:|---:|
| Diffs of unconfirmed transactions | 120 | 280 B | 215 B | About 70 B: the id, inputs as ordinals, addresses interned across diffs |
| Encodings of pending transactions | 70 | 500 B, twice for its own | 500 B | 500 B |
| Their parsed form | 73 | 570 B | 280 B | 100 B: the id and the inputs |
| Store: write buffers, cache, journal buffer | 57 | | | |
| Own admissions in unconfirmed blocks | 28 | 160 B | 7 B | 1 bit |
| UTxO set of 300,000 outputs | 27 | 90 B per output | The same | |
| HTTP connections, about 700 | 16 | | | |
| Mempool and API indexes, compressed frames, genesis outputs, other | 47 | | | |
| **Live heap** | **438** | | | |

RSS adds 16 MiB of code and 35-55 MiB of allocator overhead. The sizes after the change are from the layouts, except that of the diffs, which is from a profile. The floor for this state, with 90,000 pending transactions, is about 125 MiB: 30 of diffs, 52 pending, 27 of UTxO set and 16 of code.

Profiles taken every few seconds showed three transients that a single profile misses:

- **A second UTxO set**, 35 MiB. The snapshot started at the first of several blocks that were confirmed together, and kept its pages while the node replaced them.
- **Copies of a block's delta**, up to 27 MiB. The engine also keeps a buffer as large as its largest value.
- **HTTP connections**, 210 MiB. When a starved node answered slowly, clients opened all 8,192, at 27 kB each.

## Changes

| Change | Gain in MiB | How it was measured |
|---|---:|---|
| A verified transaction keeps offsets, and decodes its outputs on demand | 28 | Arithmetic, for 100,000 |
| A diff stores each address and policy id once: 140 to 80 B of outputs per transaction | 26 | Profiles, for 455,000 |
| An origin's bundle shares the bytes of its admissions | 21 | The profile above |
| A buried admission is an index into its diff | 21 | Profiles |
| These four together | 71; 39 | Mean RSS of a gateway with 667 tx/s; of a pool |
| Write buffers of 2 MiB instead of 4, and a cache of 4 MiB instead of 16 | 17; none | The same run |
| The allocator purges at once instead of after 100 ms | 24 | Two pools. It costs 10 ms/s of system time |
| Genesis outputs of the API in one buffer | 5 | Arithmetic |
| Deltas in parts of 4,096 entries | About 13 at a confirmation | Profiles |
| The snapshot waits for the block that the node flattens | Up to one UTxO set | Profiles. A slow snapshot still overlapped the next confirmation |
| Each frame of the snapshot comes from the newest durable block | Up to one UTxO set | Not measured: the comparison ended before its first snapshot |
| At most 4,096 connections | Up to 105 | Arithmetic |

The first version of the fuzzy snapshot read only the map below a block's layers. That map can be older than the snapshot's height, if the block's own flatten began first, and a restart would then have failed the state hash. Frames now include the layers (`5774faf`).

## Result

`52513d4` against `1cce2b9`, which lacks only the fuzzy snapshot, as nodes of one network for 330 s:

| Node | Peak | Mean at the end | CPU |
|---|---|---|---|
| Gateway with 1,000 tx/s, depth 30 | 527 to **388 MiB** | 502 to 358 MiB | 396 to 407 ms/s |
| Pool, depth 30 | 383 to **286 MiB** | 356 to 275 MiB | 201 to 203 ms/s |
| Gateway with 1,000 tx/s, depth 12, 250 s | 443 to 316 MiB | 345 to 248 MiB | About 8% more |

The two gateways have different traders, and swapped builds between the runs. So a gateway pays about 5% more CPU, for page faults, decompression and more flushes.

| Situation | Before | After |
|---|---:|---:|
| The gateway is killed for 5 s (10 s before), at depth 20: its peak after the restart | 457 MiB | 317 MiB; serving after 3.2 s |
| Nothing is certified or confirmed for 330 s, presumably because the two builds, with half of the stake each, differed in their formats: gateway; pool | 551; 339 MiB | 402; 240 MiB, level from 210 s on |
| `no-quorum` on 30 processes | 531 MiB | 466 MiB at `325a62e` |
| `one-gateway` on 30 processes | 583 MiB | 446 MiB at `325a62e` |
| `gateway-crash` on 30 processes | 514 MiB | 384 MiB at `3bd2f53` |
| `overload` on 30 processes | Not run | 662 MiB at `325a62e`; **576 MiB** at `3bd2f53` |
| 1,008 processes with a partition | 546 MiB | 368 MiB at `3bd2f53` |

Apart from the second row, the figures of a row come from different runs. The 457 MiB is with jemalloc. `325a62e` lacks the immediate purge, the lower connection limit, the packed genesis outputs and the fuzzy snapshot.

## What is not bounded

- **The UTxO set is in memory.** Under overload the queues stayed level, but the generator's refused payments were never merged, so the set grew by 1.09 million outputs. The median node went from 324 to 475 MiB.
- **A start** holds about 160 B more per output until the set is packed. A genesis with 400,000 traders peaked at 522 MiB.
- **Checkpoint votes that are withheld while EBs still certify** would add 25 MiB a minute, by arithmetic. Silent stake stops both, and then only ranking blocks add to memory.

## Rejected

| Option | Result |
|---|---|
| jemalloc with one arena | 28 MiB less than mimalloc with a purge delay of 100 ms, which the immediate purge nearly matches. It also needs `make` to build |
| glibc with one arena and a 64 KiB mapping threshold | From 30 MiB less to 40 MiB more, and a tenth more CPU |
| A purge delay of 10 ms with more frequent collection | 11 MiB, at no CPU cost |
| Batched lookups in EB validation, to repay the CPU | 0-20% of that job, and nothing measurable in the process |
| Dropping a bundle once its EB is certified | Not built. About 26 MiB by arithmetic, but every lost EB would be read from disk again before its replacement |
| Moving buried diffs to disk | Not built. About 60 MiB, but a ledger lookup could then block or fail |
