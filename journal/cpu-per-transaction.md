# CPU per transaction outside the store

## Problem

Commit `2b63fc7` spent 166 µs per network transaction at a pool and 288 µs at a gateway, against a floor of about 26.
A profile by thread showed where, in µs, on six processes at 2,000 transfers/s, of which three were gateways:

| Thread | Pool | Gateway | Mostly |
|---|---:|---:|---|
| HTTP and its verification | 2 | 130 | 2,700 context switches a second for 670 requests |
| State machine | 22 | 50 | Wakeups, unpacking bundles, lookups at admission |
| Network | 22 | 23 | 280 wakeups a second |
| Verifying bundles | 35 | 23 | Decompressing two points per signature is 40%, and the batch equation only 23% |
| Ledger and store | 50 | 80 | See [storage.md](storage.md) |

## Method

The host was saturated by other work, and one build's figures moved by 15% between runs. So each variant ran on its own node of one
network, beside an unchanged node with the same load, for 35 s of the second minute. Each figure is one such run.

| Change | Thread | Without | With | Cost | Kept |
|---|---|---:|---:|---|---|
| One HTTP thread instead of two | HTTP | 122 | 96 | | Yes |
| That thread sleeps 4 ms when idle, while submissions overlap | HTTP | 96 | 55 | Up to 4 ms at each of an answer's three steps | Yes |
| The network thread wakes every 12 ms, not 5 | Network | 18 | 11 | About 3 ms per hop | At 10 ms |
| A cache of 50,000 decompressed keys | Verification | 32.4, 33.3 | 28.6-29.4 | 12 MB, and our own batch equation | Yes |
| The allocator's defaults without huge pages | All | 112 | 110 | 68 MiB | No |
| The same, purging after 5 s | All | 112 | 106 | 64 MiB | No |
| The allocator's defaults with huge pages | All | 112 | 105 | 120 MiB | No |

- The two HTTP rows were measured before submissions were batched ahead of their verification, which removes some of the same
  wakeups. With all three, the thread takes 51-55 µs, so these gains do not add up.
- The pacer keeps unused capacity for 15 ms, so a wakeup every 12 ms would lose throughput whenever it is 3 ms late. Hence 10.
- The allocator was the wrong guess. Page faults fall from 3,000 a second to 30, but the total hardly moves.
- `ed25519-zebra` takes only compressed keys in a batch, so the cache needs the equation written out on `curve25519-dalek`. Tests
  compare it with the library's single verification on all encodings of small order, on mixed orders and on every flipped bit.
  Keys that are never reused gain nothing and pay a failed lookup.

Not built: decompressing four points at once with AVX-512, which needs field arithmetic that the library does not export; and larger
batches at this load, which would delay every hop of a bundle by 50 ms or more.

## Fast links

At `4f984714`, 10,000 payments a second on 1 Gb/s cost a pool 66-72 µs each, and a gateway that admitted half of them 134-150.
The floor is about 16. A profile with frame pointers showed:

| Work, in µs per network transaction | Pool | Gateway | Cause |
|---|---:|---:|---|
| Lookups of a ledger worker | 8 per pass | 8 per pass | 33 inputs at a time probed over 100 layers, each a cache miss. A producer made two passes |
| Lookups on the state machine's thread | 5, when it lags | 14 | One input at a time, with a read from the disk, after listing the layers again |
| The API's view of pending transactions | | 8 | Two persistent maps, updated on the state machine's thread |
| Tracking own transactions | | 11 | An ordered set of 65-byte pairs, and scans of all entries at each change of the chain |
| Signatures | 16 | 16 | Batches of 100, and a key cache that wrote at every hit |
| Page faults and `madvise` | 5 | 5 | The allocator returned memory at once |

### Method

Other work kept the load average of the 32 cores at 45-85, and one build's figures moved by a fifth between runs. So each comparison ran
both variants at once. Every figure is one run, from each thread's `schedstat`, and those within a thread are from `perf`. No run
lasted over 150 s or ran the checker, and the data was on `tmpfs`.

| Change | Measure | Without | With |
|---|---|---:|---:|
| Signature batches of up to 1,024, and a key cache with random eviction | Bulk workers of a pool, at 6,000 tx/s | 31.1 | 23.7 |
| Lookups in windows, layer filters of half the density, and one pass at the producer | Ledger threads at 6,000 tx/s: pool; gateway | 22.3; 24.5 | 19.1; 18.4 |
| The same, in a surge at the defaults, where no helper runs | Ledger workers of a pool | 25.1 | 16.2 |
| Helper threads too | Wall time of validating an EB, ms | 157 | 110 |
| The API looks up a submission's inputs, and the layers are listed once | Lookups on a gateway's main thread (two runs) | 14.2 | 2.7 |
| The pending view changes only when it is read | The same thread; 2.5 moved to the API's (two runs) | 7.7 | Under 0.7 |
| Those two together | A gateway's main thread, at 6,000 tx/s | 48.0 | 33.2 |
| Indexes by batch and by parent | Scans and the child index on that thread (two runs, of different mixes) | About 4 | About 1.5 |
| A decoder thread | What it takes from a pool's main thread | | 2.6 |
| The allocator's defaults | Whole pool; gateway, at 6,000 tx/s | 77.7; 142 | 67.2; 125 |
| The same | Their peak memory, MiB | 281; 383 | 434; 577 |
| Position hashes on helpers, with batched filters | Wall time per transaction of a block (two runs) | 9 | 5 |
| **Lost:** thin LTO | Whole pool; gateway, at 8,000 tx/s | 45.6; 91.7 | 44.9; 89.1 |
| **Lost:** `blake2b_simd` | Nanoseconds for 500 B, in a loop | 666 | 744 |

- The allocator's defaults were a wrong guess at 2,000 tx/s, and are right here. So the node selects them by the budget's rate.
- Hashing byte arrays by words, decoding hex with SIMD and sorting deletions were not measured apart. Their symbols had 1.0, 1.8 and 1.4 µs.
- Parallel validation runs only lookups and hashes on the helpers. Rules and double spends take about 3 µs, so dividing them too would gain little.
  A lookup window grows with the batch, because a selection may end at any bundle.
- A producer reuses its selection only if the state's UTxO hash, the slot, the parameters and the list of ids all match. Otherwise it validates as any voter does.
- Thin LTO lengthens every release build, for a gain within the noise.

### Results

Costs are microseconds per admitted transaction, so they are too low where less landed.

| Load | Commit | Pool | Gateway | Outcome |
|---|---|---:|---:|---|
| The default surge on six processes, side by side, 150 s | Before | 101-109 | 179-183 | p99 7 s, 247 MiB |
| | After, without position hashes | 97-101 | 166-170 | p99 7 s, 264 MiB |
| 14,000 tx/s, two gateways, 40 s | The same | 43 | 85-88 | |
| 20,000 tx/s on 100 Mb/s, two gateways, all on six cores, 45 s | The same | 43 | 89-94 | p99 9 s and one refusal at 40 s, and then the estimate of the capacity fell. Earlier builds collapsed by 35 s |
| 30,000 tx/s, three gateways on 4 shared cores each, 55 s | The same | | 62-67 | It held 20 s, and then landed about 22,000 tx/s |
| The exchange at 8,900 tx/s, with subscribers on every node, 65 s | The same | 124 | 159-165 | p99 6-11 s, no refusal |
| 14,000 tx/s with a gap, side by side on shared cores, 55 s | `4f984714` | 128, with failovers | 149-156 | A slow quorum from 11 s; 112,000 refused |
| | `d37efa64` | 50 | 101-102 | A slow quorum from 19 s; 380 refused |

**The targets of 32 and 60 µs are missed, and 30,000 tx/s is not shown.** Eight cores, ten minutes and the exchange at 20,000 tx/s were not run.

The signs of a CPU shortage no longer depend on R, but this host could not show that this suffices.
In both runs with a gap, bulk workers waited up to seconds for cores that other processes held, so the shortage was real. Once declared, the estimate
of the capacity fell to a quarter of R, and then below the load, while the nodes used 1.4 cores.

### What stands in the way

| Cost, µs | Pool | Gateway, per own transaction | Next step |
|---|---:|---:|---|
| Signatures | 11 | | Decompressing R is 4 of them, and needs vector arithmetic that the library does not export |
| Unpacking and decoding | 7 | | The auxiliary data and the keys are hashed in both steps |
| Validation | 10 | | A read of the UTxO table is 3, of which the system call is half |
| Position hashes | 3-6 | | They look up every input again. Validation could keep the positions that it read from the table |
| The store | 8 | 20-35 | An admission enters two LSM trees, and is deleted from both. A log would replace that |
| HTTP | | 25-35 | One request per transaction, on one thread. At most 4,096 connections allow 15,000 a second at 270 ms |
| Sealing | | 8-12 | Compression runs on the state machine's thread, which is half busy at 10,000 own transactions a second |
| The pending feed, with a subscriber | 32 | | One thread validates every transaction again, with single lookups |

The chain of EBs is still serial: a selection takes about 7 µs per transaction on one thread, and starts after the previous EB's validation.

### The simulator's prices

At the defaults, a submission now takes about 50 µs of the state machine's thread instead of 80-95, and 25 more of the API's. The simulator still charges
80 and none. Their sum is about right, and changing both made the marginal test `surge_survives_every_behavior_of_a_fifth_and_is_normal_20_s_later` fail.
It also charges a producer for validating its own EB, and models no helper, so it is pessimistic for large EBs.
