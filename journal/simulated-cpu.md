# A simulated CPU and disk

## Problem

Eight processes on one core landed 15 of 2,000 tx/s. The simulator could not show that: each worker had a core,
and nothing outside jobs cost time. [scarce-cpu.md](scarce-cpu.md) had already failed to reproduce a milder case
by multiplying job costs.

## Model

Each thread of a node has a queue of CPU time. The runnable threads share `cores_per_node` by the weights of
their nice values, and none gets more than one core. An event takes effect at its start and then occupies the
state machine's thread, so an idle node is as quick as before.

The prices come from 8 processes of `2b63fc7` at 2,000 tx/s, on a busy 32-core VM. One node's first 120 s:

| Threads | CPU, s | Price |
|---|---:|---|
| Workers | 11.0 | The jobs' estimates. Those that come from a transaction's work are upper bounds |
| API | 9.1 | 250 µs per submission; 120 µs since submissions are batched; 70 µs [without the router](cpu-shortage.md) |
| State machine | 8.5 | 400 µs per tick, 80 per submission, 40 per result, 25 per message |
| Disk | 4.6 | 300 µs per sync, 20 per record, 8 per confirmed transaction |
| Network | 4.1 | 25 ns per byte |
| Store merges | 2.5 | Twice the write, because they grow after the first minutes |

The busiest simulated node uses 0.52 cores. The busiest real one used 0.32 in that short run, and a gateway uses
0.58 in its eighth minute.

## Faults on processes

`slow_cpu` pins a node, and its parent suspends it whenever it exceeds its CPU time. That needs no privilege,
unlike a cgroup or a real-time thread that takes the core. At 0.125 cores a node runs for 5 ms and stops for 16-29 ms
at the median, and stopping its 30 threads takes about 7% of its time. So the fault is harsher than a slower
clock, above all for Δ, and resembles a container's quota.

`slow_disk` sleeps before each sync for which the state machine waits, through a hook that only `faulty-node` sets.

## The released logic in both drivers

8 nodes, 2,000 tx/s of mixed traffic, from 40 to 140 s. One run each, with the logic of `2b63fc7`.

| Fault | Simulated | Processes |
|---|---|---|
| None | 2,029 tx/s, p99 11.0 s | Everything landed, p99 15.3 s |
| 0.125 cores on all | 0 tx/s; 13 of 27 EBs certified | 2 tx/s; 2 of 30 |
| 0.125 cores on 36% of stake | 31 tx/s; 5 of 70 | Not run |
| 100 ms per sync | p99 12.1 s, Δ 0.59 s | p99 18.3 s, Δ 0.68 s |

Without CPU, both broke `deep_blocks_confirm`, `converges` and `refused_or_pending`.

## What it misses

An event's price does not grow with the backlog. The two worst causes in [job-scheduling.md](job-scheduling.md),
the examination of waiting transactions and ticks that outlast their interval, showed only on processes.
