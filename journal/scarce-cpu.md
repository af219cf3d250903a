# The lane on a busy core

## Problem

The short timing of [deferred execution](deferred-execution.md) was tuned in the simulator, where each
worker has a core. On 12 one-core machines (`b5e7c31`), p50 was 25.6 s, Δ was 3.2 s, and 34 of 69 EBs
were certified. On 60 (`a04d9ee`), the lane failed after a minute of surge and did not recover.

Nearly every abstention was `not_on_live_branch`. Producers bypassed EBs that they had not validated
yet, and dropped drafts that missed their deadlines. The next EB was then larger and slower. A block
without pending EBs also filled its body, which raised Δ, and adoption waited behind drafts on one worker.

## Method

`surge bench` with 2,000 tx/s of mixed traffic on an 8-core VM, with three nodes pinned to each core.
Each figure is one run, and each run has its own leader schedule, which decides much of its p99.
With 12 nodes on all 8 cores, the old code had no problem: p99 11.2 s and Δ 0.33 s.

## Steady load

12 nodes on 4 cores, for 90 s. The second run has the changes of `34fde87`, but not those of `3cec728`.
It confirmed fewer blocks under load, which also saved some CPU.

| | `888ce7b` | With the changes |
|---|---:|---:|
| p50, p99 | 7.1, 17.2 s | 6.2, 12.6 s |
| Δ, and its maximum | 0.63, 2.53 s | 0.27, 0.32 s |
| Certified EBs | 69 of 93 | 93 of 105 |
| Cores of the busiest node | 0.29 | 0.23 |
| Answer to a submission: p50, p99 | 10, 211 ms | 22, 84 ms |

The first three changes below were not run alone. Each row has the timer that its change affects, as
wall time per minute in those two runs.

| Change | Effect |
|---|---|
| Overlapping submissions wait for the tick and share a sync | Syncs from 24 to 12 s, at 167 submissions/s per node |
| The bundles of one tick share a job and a signature batch | `verify_bundle` from 19 to 9 s, much of it less waiting for the core |
| EB selection has its own worker | Waits for the block worker from 0.48 to 0.15 s |
| The store's background threads have a nice value of 10 | Not measured |

On the 60 machines at `7bdda90`, which has `3cec728` too, everything landed: p50 7.4 s, p99 23.5 s with
faults and a 20 s gap between leaders, Δ 0.45 s, and 196 of 244 EBs certified.

## Recovery from a backlog

The same nodes for 130 s, with no quorum for 15 s. All three runs landed everything.

| Variant | p50, p99 | Δ | Certified EBs |
|---|---:|---:|---:|
| `34fde87` | 7.7, 21.9 s | 0.36 s | 95 of 131 |
| Producers bypass unvalidated EBs as before | 8.8, 24.8 s | 0.27 s | 102 of 142 |
| Selection does not stop before its deadline | 7.2, 28.7 s | 0.40 s | 108 of 138 |

These differences are within the noise, so at this load the CPU savings suffice. Both rules stay, because
each removes a way in which a backlog sustains itself on slower machines. With fast CPUs, waiting for a
validation changed neither p50 nor p99 (simulated, 6 nodes, 200 tx/s, two seeds).

The simulator did not reproduce the failure. At 200 tx/s with 40 times the job costs, the lane worked
under both bypass rules. With 80 times it failed under both, and also broke the liveness promises. It
models neither a shared core nor a stopped selection.

## Catching up

On the 60 machines, nodes needed up to 65 s to converge after a power loss, and 53 s after a pause.
`529298c` removes three causes:

- Each abbreviated input of a write set started at least two unbounded scans of every run of the UTxO
  table. That had been cheap while the set was in memory.
- Each block's execution waited in the queue of bundle verification: 1.5 s on average after a restart.
- The lane applied the same certified EBs as the chain, for 18-35 s of wall time.

9 nodes on 3 cores, with one paused for 30 s at peak. The three changes were measured only together.

| | `1caf0f3` | With the changes |
|---|---:|---:|
| Convergence | 95 s, after the load had ended | 10 s |
| The paused node's `apply_block` and `apply_write_set`, over 120 s | 39 and 24 s | 8 and 1 s |
| p50, p99 | 10.9, 66.9 s | 6.8, 19.4 s |

The paused node shares its core with two other pools, which probably explains why the whole network
slowed in the first run. A lagging node still verifies new bundles, at a lower priority than execution.
