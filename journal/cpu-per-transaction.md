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

**The targets of 32 and 60 µs are missed, and 30,000 tx/s is not shown.** [An idle host](#an-idle-host) has the later figures.

The signs of a CPU shortage no longer depend on R, but this host could not show that this suffices.
In both runs with a gap, bulk workers waited up to seconds for cores that other processes held, so the shortage was real. Once declared, the estimate
of the capacity fell to a quarter of R, and then below the load, while the nodes used 1.4 cores.

### What stands in the way

| Cost, µs | Pool | Gateway, per own transaction | Next step |
|---|---:|---:|---|
| Signatures | 11 | | Decompressing R is 4 of them, and needs vector arithmetic that the library does not export |
| Unpacking and decoding | 7 | | The auxiliary data and the keys are hashed in both steps |
| Validation | 10 | | A read of the UTxO table is 3, of which the system call is half |
| Position hashes | 3-6 | | They look up every input again. Validation could keep the positions that it read from the table, and does since `e53983c1` |
| The store | 8 | 20-35 | An admission enters two LSM trees, and is deleted from both. A log would replace that |
| HTTP | | 25-35 | One request per transaction, on one thread. At most 4,096 connections allow 15,000 a second at 270 ms |
| Sealing | | 8-12 | Compression runs on the state machine's thread, which is half busy at 10,000 own transactions a second |
| The pending feed, with a subscriber | 32 | | One thread validates every transaction again, with single lookups |

The chain of EBs is still serial: a selection takes about 7 µs per transaction on one thread, and starts after the previous EB's validation.

### The simulator's prices

At the defaults, a submission now takes about 50 µs of the state machine's thread instead of 80-95, and 25 more of the API's. The simulator still charges
80 and none. Their sum is about right, and changing both made the marginal test `surge_survives_every_behavior_of_a_fifth_and_is_normal_20_s_later` fail.
It also charges a producer for validating its own EB, and models no helper, so it is pessimistic for large EBs.

## An idle host

**The question.** All figures above come from a saturated host with AVX-512, and from the first minute, before inputs are on the disk. What do the fast links carry on cores of their own, and for ten minutes?

### Method

An otherwise idle VM with 32 vCPUs of an AMD EPYC (Zen 3, **without AVX-512**) ran all processes, with emulated links and the data on its disk. Each node was pinned to 4 cores, unless a row says otherwise.
A cost is a process's CPU time per transaction that any node admitted.

```sh
python3 scripts/measure_cost.py target/release/surge scenarios/capacity/gigabit-links.toml \
    --start-s 90 --end-s 600 --node-cores 0-3 4-7 8-11 12-15 --generator-cores 16-31
```

The tables name each edit of a scenario. The runs of ten minutes had `retained_block_count = 100`, because the disk had 79 GB. The checker did not finish within those runs' timeout of about 15 minutes,
so their latencies are from the generator's progress lines.

### Changes

The first run at 30,000 tx/s spent 38 of 105 µs on the helper threads, against 8-20 in our profiles. We read the library for the cause, and did not profile that host.

| Change | Measure | Without | With |
|---|---|---:|---:|
| `edcef7c2`: BLAKE3's extended output, one block per SIMD lane. The `blake3` crate does that only with AVX-512 | Nanoseconds for an element of 42 B; 110 B, in a loop, on a Zen 5 core with AVX-512 disabled | 3,421; 3,393 | 786; 924 |
| `e53983c1`: validation keeps the positions that it reads from the table | A pool at 8,000 tx/s, µs, in three alternating runs on the saturated host | 66.6, 63.8, 72.2 | 62.3, 62.0, 60.3 |
| `b032abc5`: a single vote needs no random coefficient | Microseconds per vote, from its steps in a loop | 1,038 | 929 |
| **Lost:** one Miller loop for both pairings | Microseconds per check | 878 | 818 |
| **Lost:** our own SIMD code with AVX-512 too | Nanoseconds for 42 B | 365 | 477 |

- The first two together took `block-helper` from 14-16 µs to 4.5 at 20,000 tx/s, in two runs of different lengths and core counts.
- The builds of the second row also differed in other commits, but `block-helper` alone took 9-11 µs without it, and at most 3 with it.
- The Miller loop's 7% did not justify assembling the verification equation ourselves.
- A first version compressed an element's leading blocks in vectors too, and permuted the message in each round. It took 1,254 and 1,394 ns.

### Against the release

The two commits ran alternately, on seeds 700 to 702, with the checker. Everything landed, and every promise held. The two scenarios ran at the same time, on 8 and on 24 cores, so nodes shared their cores.
The VM's cores waited for their host for 200, 73 and 4 s in the release's runs, and for 204, 2 and 79 s in the others. The costs follow that.

| `gigabit-links.toml` with 3 nodes, `entry_nodes = [1, 2]`, no `[chain.work]`, and 8,000 tx/s for 130 s | Target | `7a509e5` | `4762f2a0` |
|---|---:|---|---|
| The pool from second 80 on, µs | 32 | 113, 96, 88 | **84, 69, 77** |
| The costlier gateway, which admits half, µs | 60 | 194, 181, 162 | **165, 137, 149** |
| p99, s | | 13.0, 9.4, 13.4 | 3.5, 4.2, 4.2 |
| Peak memory, MiB | | 510, 428, 494 | 602, 631, 632 |

| Each commit's `exchange/surge.toml`, with 105 s of surge on 24 nodes | `7a509e5` | `4762f2a0` |
|---|---|---|
| p50, s | 4.75, 4.44, 4.76 | 2.11, 2.07, 2.13 |
| p99, s | 10.9, 10.8, 13.3 | 3.78, 3.88, 4.10 |
| Order to settlement, p99, s | 11.6, 11.6, 14.2 | 4.39, 4.41, 4.64 |
| Inclusions that were withdrawn | Not reported | 0.19%, 0.08%, 0.28% |
| The median node, cores | 0.51, 0.51, 0.45 | **0.65, 0.53, 0.58** |
| Peak memory, MiB | 246, 231, 244 | 227, 229, 231 |

**Both CPU targets are missed by more than twice, and the default surge costs 5-29% more than in the release.** The 43-50 µs above needed AVX-512 and a young chain. The floor of 16 µs was not measured on this CPU.

### Capacity

Each row is one run.

| Load | Commit | Target | Result | Checker |
|---|---|---|---|---|
| `fast-links.toml` with 7 nodes: 20,000 tx/s on 100 Mb/s for ten minutes | `4762f2a0` | p99 8 s | p50 2 s and p99 3-5 s in ten samples, a minute apart, and no refusal. 90-100 µs, or 2 cores. The link carries 28,000 | Unfinished |
| The same with 8 nodes on 3 cores each, for 130 s, while the host delayed the VM | Before the changes | | p99 14.7 s. Over 5% of the orders stayed unsettled | Passed |
| `gigabit-links.toml`: 30,000 tx/s for 150 s | Before the changes | | All landed; p50 3.0 s, p99 7.7 s, and rising. 3.1 cores | Passed |
| The same for ten minutes | `e53983c1` | 30,000 | **26,000 tx/s landed.** The wait grew from 140 s on, refusals began by 290 s, and the p99 reached 87 s | Unfinished |
| 3 nodes, with steps of 30 s from 30,000 tx/s to 50,000 | `e53983c1` | | 35,000 held, and 40,000 did not | Not run |
| The same on 8 cores, from 40,000 to 68,000 | `e53983c1` | 1.6 times | 47,000 held, and 54,000 did not: **about 1.3 times** | Not run |
| `gigabit-exchange.toml` for 110 s | `4762f2a0` | 20,000; 10 s | 18,800 tx/s, which is all that it offers, with 16 refusals. **p99 15.5 s, and 57 s from order to settlement.** 3.1-3.2 cores | Passed |
| The same with 20 markets and a Zipf exponent of 1, for 120 s | Before the changes | | p99 6.0 s, but **over 5% of the orders stayed unsettled** | Passed |
| `real-payments.toml` for 120 s, on 10 shared cores | `4762f2a0` | p99 10 s | 5,500 tx/s; p50 2.6 s, p99 5.2 s; 0.7 cores | Passed |
| 15 tx/s on 8 nodes for 120 s, on 2 shared cores | `4762f2a0` | | p50 1.0 s, p99 2.3 s; 0.05 cores | Passed |

The exchange with 100 markets ran beside the last two rows. The steps had `budget_rate_bytes_s = 40000000`, and overstate what a node sustains, as the two runs at 30,000 show.

**Above the last step that held, almost nothing landed for about 50 s**, on 4 and on 8 cores, and nodes logged that they were catching up. We did not find the cause. With three equal pools, a quorum needs all of them.
Four nodes at 30,000 tx/s shed load instead.

### What stands in the way

- **The cost is spread out.** At about 100 µs, 4 cores allow 40,000 tx/s, and the ten minutes reached two thirds of that. A pool's largest items are the signatures and the decoding, at 26-30 µs, and validation, at 17-22.
- **A lookup in the UTxO table is a system call**, and 3-4 µs of each transaction at 8,000 tx/s. `ledger-helper` takes 9-12 µs at that rate and 14-15 at 20,000. The backlog at 30,000 began once inputs were old enough to be on the disk, but we did not profile it.
- **More cores** do not shorten selection, the ledger's rules or the main thread, which are serial. We did not measure which of them ends the gain.
- **The testbed's batcher has one settlement of 20 orders in flight**, which limits a market to about 220 orders a second. That explains the run with 20 markets, but not the one with 100, whose payments were late too.
- **The default surge has no hot spot either.** Of 300 µs at a node with a subscriber, on the saturated host, the API takes 82, of which the pending feed is 51. The main thread takes 70, bulk workers 55, ledger workers 20, the network 17 and votes 14. Only two functions outside the kernel exceed 5 µs within one thread.
- **Under faults, votes take a quarter of a core** on 600 processes. The median node verifies 230 a second at 1.1 ms each, so nearly every vote has its own pairing. One batch for several subjects would share the final exponentiation; it was not built.
