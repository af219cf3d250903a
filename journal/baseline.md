# Baseline: CIP-164 as written

Commit `c96ce247b50d4ed1fe1d89fe5906dc78517c80c7` with chain rule `cip164`. Later versions are measured against it.

## Setup

`surge bench scenarios/baseline/NAME.toml`: 30 node processes, emulated 10 Mb/s links, round trips of 30-300 ms, 0.05% loss, Zipf stake and 500 B transfers. The confirmation depth is 5 rather than 20, which shortens only the drain.

The three scenarios ran side by side, once each, on a 32-core AMD EPYC VM. Other work kept its CPU at 100%, so the reports flag the host as the limit, but the runs had scheduling priority: in the surge, 99% of the rows were sent within 15 ms of their time. Each run has only about 30 blocks, so the leader schedule dominates its latency.

## Results

| Scenario | Load, tx/s | Rows | Landed | Refused | p50 | p99 | EBs announced, certified, committed |
|---|---|---:|---:|---:|---:|---:|---|
| `lane-switch` | 3, then 400 for 120 s, then 3 | 48,720 | 48,720 | 0 | 61.8 s | 126.7 s | 13, 8, 3 |
| `surge` | 2,000 for 300 s | 600,000 | 211,449 | 388,551 | miss | miss | 21, 17, 11 |
| `restart` | 200 for 240 s | 48,000 | 48,000 | 0 | 109.4 s | 260.5 s | 30, 25, 8 |

No row expired or stayed pending, and the checker found no broken promise.

- **Lane switch.** Ranking block bodies carried all 180 rows of the first minute and all 168 of the last. EBs carried 46,039 of the 48,000 rows of the peak.
- **Surge.** 431 tx/s landed while the load ran, and 4.5% of the rows landed within 60 s. Of those that landed, p50 was 184.5 s and p99 341.3 s. Answers took at most 0.4 s. A node received 1.155 IP bytes per payload byte; the busiest used 0.11 cores and 400 MiB. The simulator gives 399 and 553 tx/s for seeds 1 and 2.
- **Restart.** The largest pool, with 8.4% of the stake, was killed for 60 s. It had the common tip 1.8 s after its restart.

## Earlier attempts

| Commit | Result | Cause |
|---|---|---|
| `93ac1c2` | The chain stalled in all three scenarios | After a certified EB was skipped, producers claimed reuse credit, which `cip164` forbids, and rejected their own headers. Fixed in `16e076c` |
| `9f95ce6` | `lane-switch` refused 3,928 rows; p50 93 s | Entry nodes took a 12 s wait for congestion, which is normal with 20 s blocks. Fixed in `44ab42c` |
| `44ab42c` | `lane-switch` and `restart` landed every row, with p50 44.0 s and 85.6 s. `surge` was stopped in its drain, with EBs of 3 MB and 90,000 rows waiting | The congestion window held only 3 s of the budget rate. It has since gained a term for the queue |
| `c96ce24` | Void | Without priority, the 90 nodes together got under 4 cores. Announcements came too late for votes, and the load generator fell minutes behind |

`lane-switch` simulated at `9f95ce6` and with the fix of `44ab42c`. Other changes to the mempool's queue limits lie between the two, so this does not isolate the fix.

| Seed | Refused, before and after | p50, before and after |
|---|---|---|
| 1 | 108, 0 | 50.7 s, 38.4 s |
| 2 | 0, 0 | 40.6 s, 38.4 s |
| 3 | 1,495, 0 | 62.9 s, 44.6 s |

## Limits of the comparison

The mempool is tuned for `pipelined`, and twice that made the baseline look worse than CIP-164 is. In `surge` the EBs now reach the 12 MB limit, so the chain rule sets its rate. The latency of `restart` is still pessimistic: late in the run, its EBs held about 3,000 transactions while more were waiting, and a node received 2.0 IP bytes per payload byte. The likely cause, which was not isolated, is that bundles expire after 120 s and are sent again.
