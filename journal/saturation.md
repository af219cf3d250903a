# Refusing a load slightly above the byte budget

The mechanism of this page was replaced by [congestion-control.md](congestion-control.md).

**Problem.** With compression, links carry about 1.4 MB/s of bundles, and EBs may endorse R = 1.1 MB/s.
A load of 2,600 tx/s therefore congests no link. It was admitted for almost six minutes, until the
median wait had reached 88 s. All figures are **simulated**, one run each, in seconds.

## Options

| Signal | Assessment |
|---|---|
| A node's bundles are overdue for long (162beb4, reverted) | A gap between EBs looks the same. See [mempool.md](mempool.md#loads-slightly-above-r) |
| Bundles arrive faster than R | Junk bundles and bursts do that too. Not built alone |
| The branch's bucket is empty | The producers' 8 MB burst limit binds first, while the bucket is still mostly full. Not built alone |
| **An EB exhausts either limit, its bundles have waited 10 s, and the last minute's arrivals exceed R** | Chosen |

On that signal a node enforces its window and queues only 3 s. A longer queue adds no throughput,
because the budget that an idle moment leaves is used by the next EB.

## Results

`scenarios/surge/saturated.toml`. The surge starts at 30 s, and the rate is that from 150 s to 620 s. No
constant was changed after the first run. Seeds from 201 on ran with a confirmation depth of 3.

| Version | Nodes, seed | First refusal by | Landed rows: p50, p99 | Over 60 s | Landed tx/s |
|---|---|---:|---|---:|---:|
| Before | 20, 42 | 376 | 51.9, 125.7 | 39% | 2,156 |
| After | 20, 42 | 126 | 33.3, 47.1 | 0% | 2,140 |
| After | 24, 211 | 126 | 33.5, 53.7 | 0% | 2,133 |
| After | 30, 212 | 126 | 32.9, 47.4 | 0% | 2,142 |
| After | 20, 213 | 126 | 34.8, **78.5** | 4.8% | 2,161 |

On 200 nodes, a surge of 240 s gave 32.9 and 49.0 (seed 214). With seed 213, no pool led a slot for 54.5 s. R itself is about 2,135 tx/s.

## Loads that must not be refused

None of these refused a transaction, on 24-40 nodes with seeds 201 and 202. The fault rows were
shortened to 300 s. Nor did `bursts` on 600 nodes (seed 203, p99 48.6).

| Scenarios | Longest wait at an EB that exhausted the budget |
|---|---|
| `bursts`, two seeds | 9.7 and 10.9. Only the third condition prevents the signal: arrivals peak at 1.02 MB/s |
| `fork-switch`, `withhold-data`, `kill` | 4.0, 4.3, under 1 |
| `equivocate`, `spam`, `partition-tenth-20-seconds`, `conflicting-10-percent`, the four gateway scenarios, `hot-market`, `bots`, `conflicts`, `duplicates` | No EB exhausted it |

`overload`, at five times the rate, lands 2,157 tx/s, with liquidations at a p99 of 48.4 (20 nodes, seed
201). Its start still looks like a burst: the rows admitted in its first two minutes have a p99 of 139.
