# CPU, memory and disk of a node

## Problem

At 2,000 tx/s a node should use at most 0.3 core and 512 MiB. The first complete version used about 0.6 core and 600 MiB in a five-node network, where each node is also a gateway for 400 tx/s.

All figures are from a 32-core AMD EPYC VM that also ran other builds and simulations (load average 50-170). CPU times come from `/proc` and include the link emulation. Job times are wall times from `surge_job_seconds`, so they include waiting for a core. The load is 40% transfers, 34% orders, 6% cancels and 19% settlements.

## Roofline

| Work per second | Floor from unit costs, ms | Measured, ms | Thread |
|---|---:|---:|---|
| 2,000 signatures in batches, decoding and hashing | 55-100 | 112 together | `worker` |
| Ledger: 10,000 lookups, updates and lattice hash updates | 15 | | `worker` |
| Votes and certificates of 40 pools | 5 | | `worker` |
| QUIC: 1,000 datagrams each way | 30 | 44 | `network` |
| Store: 1 MB of objects and 2,000 index entries | 15-20 | 39 | `disk`, `fjall:worker` |
| State machine: 530 events | | 36 | main |
| HTTP: 50 submissions, and status polls | | 23 | `api` |
| Adopting blocks | | 2 | `block-worker` |
| **Total** | **120-170** | **256** | |

Measured on 40 processes at commit `09bed3d`, over 40 s after 200 s of load. The disk must store 1 MB/s of payload. It grew by 1.2 MB/s and received 3.8 MB/s of writes: the journal, the tables and compaction.

## Changes

| Change | Found by | Gain |
|---|---|---|
| A Bloom filter for each ledger layer | `perf`: each input probed two hash tables in each of 30-40 layers, all cache misses | `validate_eb` from 123 to 22-31 ms/s, together with the next row, and between a five-node and a 40-node run |
| Compare hashes by their first word | `memcmp` under the UTxO B-tree was 3% of a profile | Not measured by itself |
| Commit a validated EB by comparing lattice hashes | `apply_block` looked up every input again, inside Δ | From 139 to 10 ms per block; the filter has a share in this |
| Sync admissions with the 250 ms group commit | Each one forced an `fsync` in two engines | From 20 to 4 syncs/s at 50 admissions/s |
| Segmentation offload, `recvmmsg`, and a network wakeup at most every 5 ms | Context switches led the profile | See [transport.md](transport.md) |
| Build the address index at the first address query | Heap profile | 35 MiB on a node that serves no wallets |
| Keep only compact genesis outputs | Heap profile: a B-tree node for each entry's assets | Frees 38 MiB, and keeps about 6 |
| Write a confirmation in steps of 4,096 transactions | Writes are ordered, and one confirmation took 190-350 ms on average, during which a forged header could not be stored | The last and longest step takes 43 ms on average, and under 3% exceed 250 ms. A cheaper spender index has a share in this |

## Allocator and build options

Commit `f43fe22`, as 14 nodes of one network, so that all variants follow the same chain. Each row changes one thing and has two nodes. CPU is the mean from 110 to 210 s of load.

| Variant | CPU ms/s | Peak RSS MiB | Decision |
|---|---|---|---|
| mimalloc with huge pages, AVX-512 Ed25519 | 258, 227 | 478, 452 | |
| No huge pages | 252, 238 | 378, 389 | Best. Measured with `MIMALLOC_ALLOW_THP=0`; `surge node` now turns them off itself |
| No huge pages, and purging after 25 ms (one node) | 242 | 367 | Too small a gain for another setting |
| Huge pages, purged in 64 KiB units after 100 ms | 246, 241 | 407, 420 | |
| glibc's allocator | 270, 344 | 430, 438 | |
| No AVX-512 | 266, 264 | 450, 427 | AVX-512 stays: about 20 ms/s |
| Thin LTO | 233, 251 | 429, 428 | Off: no CPU gain, and slower builds |

Nodes differ in their share of the submissions, so differences under 30 ms/s or 30 MiB are within the noise. jemalloc needs `make` to build, so it served only for heap profiles. Its profile shows 270 MiB live: outputs 76, diffs of unconfirmed blocks 61, the store's write buffers 39, received bundles 26, and UTxO map nodes 26.

## Job costs

`cost` in `surge-protocol/src/job.rs` follows the 40-process run: `verify_bundle` took 54 µs per transaction, `validate_eb` 11 µs, `apply_block` 10 ms of which most is certificates, `verify_certificate` 4 ms, and `draft` 42-65 ms for about 8,000 transactions.

## Wrong guesses

- Signatures were expected to lead the profile. Ledger lookups did.
- The first 40-process run landed 5% of its load, and looked like a protocol fault. The kernel's autogroup scheduling had given all 40 processes together the share of one compiler, and `nice` has no effect between groups. It does show what starvation causes: votes miss the deadline, so no EB certifies, while ranking blocks go on.
- Six small networks side by side, one per allocator, gave 431-625 MiB, but the number of unconfirmed blocks differed as much between their chains. Variants must run as nodes of one network.

## Rolling restart

The 14 nodes above were then restarted one after another under 2,000 tx/s: SIGTERM, start, wait for `/ready`. A node stopped in 0.7-1.6 s and was ready 3.7-8.6 s after its start. All 640,000 transactions landed, with p50 24.3 s and p99 39.8 s, and no promise was broken. Two figures of that run were worse than without restarts, and neither has been investigated: block adoption p95 was 5.6 s (each node has 7% of the stake, so one that is catching up can decide it), and the busiest node reached 0.38 core and 717 MiB.

## Memory over a whole surge

At `d5e1766` a node peaked at 564 MiB in a five-minute surge, and at 766 MiB on 600 machines. The runs below had six nodes, each pinned to one core of a host with a load average of 35-130. The load was the 30-minute mix, with 300,000 genesis outputs. Each node took a sixth of the submissions, 330 a second, so each is a busy gateway.

| Change | Gain | How it was measured |
|---|---|---|
| No huge pages, and 32-bit indexes in place of `indexmap` in ledger diffs | Still 540-580 MiB, peak 630 | The indexes save 54 B per transaction by arithmetic; not measured alone |
| Outputs packed into one buffer per diff and into pages of the UTxO map; diffs drop their spent outputs; flattening releases replaced pages as it goes (`f8ba584`) | From 522-530 to 391-400 MiB | Two runs, each at height 48-49 with 26 confirmed |
| Purge after 100 ms | 29-37 MiB | Nodes of one network, mean over 100 s |
| A snapshot three times as often, which no longer pins the block; a 1 MiB cache for the replica | None: about 20 MiB worse. Kept for the restart | The same, over 600 s, after subtracting the purge's gain. Only this node had been restarted |
| No thread keeps or reclaims full allocator pages | 16 MiB | The same |
| Free a bundle's compressed frame after 10 s | 33 MiB | Two nodes each, over 265 s |
| glibc's allocator with two arenas | Rejected: grew from 494 to 613 MiB in ten minutes | |

One node ran with all but the last accepted change from 530 s to 1,490 s of a surge, and with all afterwards:

| Surge time | 600 s | 800 s | 1,000 s | 1,200 s | 1,400 s | 1,600 s |
|---|---:|---:|---:|---:|---:|---:|
| Mean RSS of the next 100 s, MiB | 387 | 397 | 430 | 469 | 413 | 412 |

Memory follows the unconfirmed transactions, not the history. Around 1,200 s the leaders were sparse and 440,000 transactions awaited confirmation, against the usual 270,000. That node's peak was **552 MiB** before the last change. With it, two nodes peaked at 511 and **519 MiB** in five minutes, so a busy gateway can still exceed 512 MiB. No single build ran for the whole 30 minutes.

A heap profile near the peak shows 365 MiB live: diffs 115, bundles with their parsed transactions 70, the store 51, the UTxO map 44, and the node's own admissions 25.

The first guess for the 190 MiB between live and resident memory was mimalloc's large pages, which this version does not use. Three allocator settings then differed by under 30 MiB, and only the packed layout made a large difference. Decoding a packed output must not validate it again, or a transaction with 400 reference inputs of large datums would repeat that work 400 times.

## Restart at peak

Time from the start of the process until it serves, after `kill -9` under 2,000 tx/s, on one core.

| Change | Open the store | Apply 21-25 unconfirmed blocks | Serving |
|---|---:|---:|---:|
| Before, with the smaller genesis of a six-minute load | 2.0 s | 9.2 s; 4.5 s in another restart | 12.7 s; 5.8 s |
| Store each committed EB's diff, and look up its spent outputs again (same genesis) | 1.6 s | 0.8 s | 2.6 s |
| Diffs need no spent outputs, so they are used as stored (300,000 genesis outputs from here on) | 3.6 s | 0.1 s | 4.3 s |
| Compare the replica in one pass, and snapshot the UTxO set when its deltas reach its size (9 restarts) | 2.4-3.7 s | 0.1 s | 3.4-5.3 s |
| The same after 29.5 minutes of surge, with 2.5 GB on disk | 2.4 s | 0.1 s | 3.8 s |
| The same with a cold page cache, on a store that had the former, rarer snapshots | 5.4 s | 0.2 s | 7.6 s |

A restart also no longer builds the genesis block, which verifies two proofs of possession per pool. That was not measured with 600 pools.

The diffs are files beside the LSM tree, whose journal would write them twice and delay votes. A file is written only after the journal sync that covers its bundles. It is trusted on its checksum: the stored lattice hash is checked by the next header's state hash, but is not computed from the outputs again. What remains of the open is mostly parsing and hashing the UTxO set, and the engine's journal.

## CPU of a pool and a gateway

Pinned to one core, a pool used 200-260 ms/s. Its profile is flat: Ed25519 is about a quarter, thread switches a tenth, and no other function reaches 3%. Nothing was gained there.

| Change | Gain |
|---|---|
| Verify submissions every 50 ms instead of 10, pass them to the state machine together, and read each confirmed block once per status batch | API threads from 260-300 to 210-220 µs per submission, together, in runs at 490 and 330 submissions/s |
| API threads have the workers' priority, and one core also gets two workers | Not measured. Clients had three times the scheduler weight of validation, and a 190 ms flatten blocked the relay of bundles |

## Simulator

CPU time of 30 virtual seconds of a 600-node surge, with three threads, side by side on the overloaded host.

| Variant | Core-seconds | Peak RSS |
|---|---:|---:|
| No huge pages | 201 | 2.0 GiB |
| Huge pages | 173 | 2.4 GiB |
| Huge pages, each host kept on one thread, and a later commit that also hashes write sets | 169 | 2.4 GiB |

So only `surge node` turns huge pages off. The last row is within the noise. No function is above 6%.

## Ten surges of history

`cargo bench -p surge-storage --bench history -- --surge-count 10 --retained-block-count 100` at `33e6bdd`, on a host whose load varied. It drives the store and a ledger, not a whole node. RSS includes the generator.

| Surge | Store CPU per transaction | Lookup: present, absent | RSS | Disk | Opening the store |
|---:|---:|---:|---:|---:|---:|
| 1 | 11.9 µs | 14 µs, 3 µs | 374 MiB | 1,126 MB | 0.9 s |
| 2 | 15.2 µs | 23 µs, 6 µs | 391 MiB | 1,558 MB | 0.9 s |
| 5 | 18.2 µs | 34 µs, 14 µs | 411 MiB | 2,993 MB | 1.2 s |
| 10 | 20.3 µs | 66 µs, 21 µs | 409 MiB | 5,420 MB | 1.9 s |

Memory is flat from the third surge on. Time is not: the store's CPU rises by 8 µs per transaction, which is 0.017 core at 2,000 tx/s, and a lookup of a random old transaction slows fivefold.

[storage.md](storage.md#time-that-grew-with-the-history) has the cause and the fix.

## Peak memory

On 600 machines the median node held 350-430 MiB, but peaks reached 616. [memory.md](memory.md) accounts for the bytes and lists the changes.
