# The simulator

## Problem

One machine holds about 80 real nodes at full load, and the target is 600 to 1,000. The simulator
must run the production state machine at that size, repeat a run exactly, and reach a third of real
time. Only the design below was built. The rejected ones were estimated.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Validation | A keyed job runs once, and all nodes share its result. Each is still charged its cost | Verifying on every node: 600 × 2,000 tx/s × 45 µs is 54 cores |
| Disks | One archive of objects, and one bit per object and node | A copy per node: 1.8 GB each for a 30-minute surge |
| Parallelism | Windows of the shortest one-way delay, 15 ms. Packets are ordered by arrival time and a sequence number of their sender, so thread scheduling cannot show | One global event queue: one core, a tenth of real time at peak |
| Links | Packets, emitted lazily when a host's time advances | A fluid model needs fewer events, but preemption, shared packets and acknowledgements each become a special case, and overhead is a figure under test |
| Outages | The receiver holds a packet until the outage ends, or drops it if the connection would time out first | Real retransmission needs sender state for every packet in flight |

Sharing results would hide a job whose key omits an input. A test runs one scenario with and without
sharing, on one and three threads, and compares the records. 15% of randomized seeds run unshared.

## Speed

600 nodes at 2,000 tx/s took 3.0 to 4.1 s per virtual second, with 8 threads that got 2.7 cores of an
overloaded machine. A 60 s surge with its drain took 900 core-seconds and 2.7 GB. The profile is flat:
no function is above 5%, and most of the top ones are cache misses on shared bundles and packets. At
40 nodes, Curve25519 is about a third of the time, because each transaction is signed once and verified
twice.

A later build on a quieter machine ran 1,000 nodes at 2,000 tx/s at 1.6 to 2.3 s per virtual second on
6 threads. That 60 s surge took 840 core-seconds and 7.7 GB.

### An attempt to halve the cost

A 600-node surge cost about 7 core-seconds per virtual second. The benchmark is 40 s of it on a busy
machine. Every build wrote the same `transactions.csv`.

| Build | Core-seconds on 2 threads |
|---|---:|
| Before | 225 |
| The changes below | 193 |
| Also thin LTO, one codegen unit, `target-cpu=native` and profile-guided optimization | 172 |
| The same on 1 and on 4 threads | 163, 181 |

The changes were timed only together. The shares are from the profile before them:

| Cost | Share | Change |
|---|---:|---|
| Curve25519, mostly a VRF proof per pool and slot | 14% | Compute the output alone, and the proof only for a leader |
| SipHash and set insertions, mostly the bundles of all ancestors of each EB | 6% after one minute, 13% after three | Look the ancestors up in a `foldhash` set of the EB's own bundles |
| Copies and allocations, partly of messages in packets and queues | 10% | A message stays in one allocation |

The factor is 1.3, not 2. The rest is spread over each node's own tables of bundles. mimalloc already
uses huge pages, and idle threads sleep, so neither offered a gain. The compiler options are not the
default: they tie the binary to one CPU and need a training run.

### The realistic surge

With scripts in the load, every node checks them itself and keeps an index of bundled transactions, and the batchers' nodes compute a
feed. 600 nodes then took 4.4 s per virtual second on 8 threads of a saturated host. Inclusive shares, on 300 nodes:

| Cost | Share | Change |
|---|---:|---|
| The index of bundled transactions, a B-tree | 13% | A hash map, with a B-tree only for repeated keys |
| The batchers' feeds | 11% | None |
| Script checks, although their results are cached | 9% | None. They resolve inputs in each node's own state, so they have no key |
| Measuring the backlog | 3% | Skip committed bundles |
| Releasing blocked transactions | 1.5% | Iterate over the smaller set |

The three changes together took a 12 s surge from 206 to 191 core-seconds, in runs side by side. The second build also had routed checkpoint
votes and body outlines. The rest of the profile is flat, at about 50 µs per bundle and node, mostly cache misses: a host runs 15 ms of
virtual time and is then evicted by 74 others. A longer window would break the guarantee that no packet arrives within it.

### A third attempt

On 300 nodes of the realistic surge, the threads spent 92% of the wall time inside hosts, so the windows' barriers are not the limit. Inclusive shares during the surge:

| Cost | Share | Change in `d6f42356` |
|---|---:|---|
| Script checks, with their preparation | 13% | None. Sharing them needs a key that covers each node's own state |
| The index of bundled transactions | 10% | The pool's needs no cheap clones, so it is a flat hash map |
| Pairings for votes | 6% | The votes that honest pools sign count as verified. Certificates are still verified |
| The batchers' feeds | 6% | None |
| Computing each transaction's work again | 3% | The transaction stores it |

Side by side on a saturated host, the run took 167 core-seconds instead of 189, with the same `transactions.csv`. The changes were timed only together.
That is a factor of 1.14, not 2. No other function has 2% by itself: the rest is what each node does per bundle, so halving it needs fewer bundles or a shared model of the pool.

A fourth profile, of 600 nodes during a surge, was as flat: page faults 4.8%, copies 4.0%, allocation 3.6%, and no other function above 2.5%. We changed nothing.

## Calibration

The gaps between blocks dominate a short run's latency, so two runs with different leaders cannot be
compared within 10%. Giving the simulator the real run's start time removes that noise. With no
constant fitted to the run, p50 differed by 0.7% and wire bytes by 0.3% on 40 nodes; the table is
[below](#agreement-with-real-processes). The simulator is optimistic in the tail of block adoption (0.79 s against 1.27 s).
It has neither QUIC's congestion window nor a saturated CPU, and the run does not tell which matters.

## Agreement with real processes

`scenarios/surge/5-minutes.toml` ran on 40 nodes with one leader schedule, the processes on a busy
32-core machine. This was before bundles were compressed, and with a follow-up every 4 s.

| | `surge bench` | `surge simulate` |
|---|---:|---:|
| Latency, p50 | 24.9 s | 24.8 s |
| Latency, p99 | 44.3 s | 44.2 s |
| IP bytes per payload byte | 1.082 | 1.078 |
| Block adoption, p95 | 0.59 s | 0.61 s |
| Block adoption, maximum | 1.27 s | 0.79 s |
| EBs certified | 89 of 118 | 93 of 116 |

## Agreement on 600 nodes

On 600 processes of 100 shared virtual machines, 65% of the bodies were empty, against 29% in the simulator. A producer awaited any EB that was half a second old
and unvalidated, so that share jumps when the median validation passes about 0.4 s. The simulator is too fast there for two reasons.
Cells are the milliseconds until half, 90% and all of the nodes had finished, for the median EB or block. Each simulation has one seed and 12 s of surge.

| Run | Announcement | EB validated | Block adopted |
|---|---|---|---|
| 150 simulated nodes | 0, 52, 71 | 256, 484, 655 | 94, 186, 216 |
| With 36 ms more per round trip | 0, 84, 113 | 383, 584, 787 | 135, 220, 268 |
| Instead with 0.4 cores for a tenth of the stake | 0, 47, 71 | 252, 533, 807 | 95, 184, 216 |
| 300 simulated nodes | 0, 41, 77 | 299, 517, 717 | 110, 203, 237 |
| 600 simulated nodes, with 50 ms more and that slow tenth | 52, 139, 184 | 529, 803, 1,741 | 184, 288, 385 |
| 600 processes at `7a509e5` | 68, 149, 235 | 800, 1,153, 3,088 | 198, 271, 463 |

- Floods on those machines behave as if each round trip were 50 ms longer. That figure is fitted; the delay of their network and scheduler was not measured.
  Validation multiplies it by 3.5, because the manifest and then the missing bundles are each pulled over several hops.
- Machines that other tenants slow down make the tail, and leave the median alone.

With both, floods agree within 20 ms up to 90% of the nodes, but validation is still a third too fast, for an unknown reason. The defaults are unchanged,
because they model the stated network, not those machines.
