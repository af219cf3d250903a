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
| No huge pages | 252, 238 | 378, 389 | Best. Measured with `MIMALLOC_ALLOW_THP=0`; the crate feature `no_thp` has the same effect |
| No huge pages, and purging after 25 ms (one node) | 242 | 367 | Too small a gain for another setting |
| Huge pages, purged in 64 KiB units after 100 ms | 246, 241 | 407, 420 | |
| glibc's allocator | 270, 344 | 430, 438 | |
| No AVX-512 | 266, 264 | 450, 427 | AVX-512 stays: about 20 ms/s |
| Thin LTO | 233, 251 | 429, 428 | Off: no CPU gain, and slower builds |

Nodes differ in their share of the submissions, so differences under 30 ms/s or 30 MiB are within the noise. jemalloc needs `make` to build, so it served only for heap profiles. Its profile shows 270 MiB live: outputs 76, diffs of unconfirmed blocks 61, the store's write buffers 39, received bundles 26, and UTxO map nodes 26.

## Result

`surge bench scenarios/surge/5-minutes.toml --node-count 40` at `d5e1766`, with huge pages: the busiest node used 0.23 core and **564 MiB, which misses the 512 MiB target**. That run has not been repeated without huge pages. No run here lasted over six minutes, so they do not show that memory stays flat.

## Job costs

`cost` in `surge-protocol/src/job.rs` follows the 40-process run: `verify_bundle` took 54 µs per transaction, `validate_eb` 11 µs, `apply_block` 10 ms of which most is certificates, `verify_certificate` 4 ms, and `draft` 42-65 ms for about 8,000 transactions.

## Wrong guesses

- Signatures were expected to lead the profile. Ledger lookups did.
- The first 40-process run landed 5% of its load, and looked like a protocol fault. The kernel's autogroup scheduling had given all 40 processes together the share of one compiler, and `nice` has no effect between groups. It does show what starvation causes: votes miss the deadline, so no EB certifies, while ranking blocks go on.
- Six small networks side by side, one per allocator, gave 431-625 MiB, but the number of unconfirmed blocks differed as much between their chains. Variants must run as nodes of one network.

## Rolling restart

The 14 nodes above were then restarted one after another under 2,000 tx/s: SIGTERM, start, wait for `/ready`. A node stopped in 0.7-1.6 s and was ready 3.7-8.6 s after its start. All 640,000 transactions landed, with p50 24.3 s and p99 39.8 s, and no promise was broken. Two figures of that run were worse than without restarts, and neither has been investigated: block adoption p95 was 5.6 s (each node has 7% of the stake, so one that is catching up can decide it), and the busiest node reached 0.38 core and 717 MiB.
