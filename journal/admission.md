# Admission on measured capacity

**Problem.** Any fee above the median skipped admission and pacing, and the predicted wait divided by R. An
overload with five fee levels landed 40% of what it landed with one, and a tenth with copies. A gateway measured
no link wait, because it never downloads its own bundles.

Figures are **simulated** unless stated, one run each, in seconds. Other components changed between runs, so only
steps marked "alone" isolate one change. *Large* runs use 2,560 B transactions at the same byte rate, which
simulate several times faster. The *war* is 140 s at 2.5 times the capacity on 24 nodes, large, with rising fees,
three copies and TTLs of 100 s. *Hostile* is `hostile-overload` shortened in the same way.

## Candidates

All three are in 43adff3, and e9b8674 removes the last two. Those had one set of parameters and no tuning, whereas
the first had the steps below, so the comparison favours it. DAGOR shares the first one's limit of release.

| Rule | War: tx/s, expired | Highest 5% of transfers: refused | Hostile: admitted p99 | `bursts`: refused | One gateway: refused |
|---|---|---:|---:|---:|---:|
| **A share of the measured capacity** | 336, 0 | 0 | 66 | 0 | 0 |
| A window that certification clocks, halved when certificates are late | 326, 5,745 | 1,137 of 5,389 | 44 | 9,602 | 18,435 |
| DAGOR: each second 5% less if the queue is old, or else 1% more | 273, 9,213 | 526 of 5,394 | 108 | 0 | 0 |

The last three figures of the first row are from neighbouring commits. The window has the shortest queues, but it
grows only once per certification, so it refuses ordinary load. DAGOR's steps need about 20 s to shed 60% of a
load, and it admits all of the excess meanwhile.

## Steps

| Version | Result | Change | Result |
|---|---|---|---|
| Each node throttles by its own link wait | Two of 24 nodes took 40% of the capacity; p99 148 | The median of the peers' waits | Equal within a region. The region that sends more waits less: 0.4 against 2.0; hostile p99 131 |
| The same | | The mean, and a node with an old queue presses harder | Hostile p99 84 |
| Bytes in flight raise a node's share | One node's reached 39%, because slow bundles stay in flight | Only for 8 s after its queue forms | Hostile p99 81 to 66 |
| The limit of the wait depends on the fee's percentile | The floor oscillated, and 12-24% of the highest 5% were refused | Limit the rate of the fees ahead | 7%, all of them settlements |
| Every fee above the median has priority | Rising fees all do, and ordinary bundles starved in the pool | Also the node's highest third, alone | Admitted p99 59.8 to 47.5, on 8 nodes |
| A short TTL is admitted for ranking blocks | Chains of settlements expired: 395 rows | Not behind a pending parent | None expired |
| The backlog and the branch are measured at different times | A cut branch looked like no backlog, which cleared the outage credit: 23 of 360 refused | Measure both on each change, alone | None refused |
| A node's own wait ends its outage credit | Two nodes refused 13,886 rows without a quorum | The peers' median, then a margin for a stale share | 124, then 0 |
| A skipped transaction is forwarded | Each pool forwarded deferred scripts again: 69,304 rebundled | Forward once | Not measured again |
| A copy that another node bundles counts fully | Shares fell threefold as fewer nodes admitted each copy | It counts half | War p95 49.8 to 39.8 |

A throwaway model of one queue with retrying clients chose the rate limit: at five times the capacity, it refused
0.03-0.2% of the highest fees, against 1.0-1.5% by percentile. It also showed why those fees are hard to serve.
Clients stop bidding just above the floor, so all admitted fees lie within a factor of 1.5.

Wrong guesses:

- That the highest fees wait for cheap parents. Letting a child take them along changed their p99 from 46.3 to 47.1.
- That a steeper limit shortens the tail. It did not, and refusals of the highest fees rose from 27 to 294.
- That timing a partial bundle from the previous one would cut the mean sealing wait much. On 600 nodes it went
  from 0.96 to 0.94.

## Results of the first rule

Five minutes, on seeds that no tuning used. *A* has the logic of 1f5994b, *B* of 3cd5b7a and *C* of 274ef62.
Without overload, 100 nodes land at least 2,900 tx/s, or 418 large ones; the latter is from an earlier commit.
The 24 **real** processes shared 8 cores, so their runs are large, and have no phase after the overload. In the
next two tables, every promise held, block rate × Δ was at most 0.22, and a real node used at most 287 MiB.

| Fee war | Nodes | tx/s per minute | Admitted p99 | Highest 5%, without settlements: refused, p99 |
|---|---|---|---:|---|
| 6,750 tx/s (A) | 100 | Over 2,430 | **67.7**; transfers 46 | **296, 43** |
| 2.5 times, large (A) | 100 | **368**-407 | 58.0 | **50, 48** |
| 2.5 times, large (C) | 100 | 386-417 | 55.4 | **253 of 15,701** |
| 5 times, large (A) | 100 | **324**-399 | **Missed** | **2,788 of 31,436** |
| 5 times, large (C) | 100 | 379-407 | **63.5** | **4,134 of 31,440** |
| 2.5 times, large (A) | 24 real | 390-416 | 50.8 | **1, 35** |

| Scenario | Nodes | Result |
|---|---|---|
| `hostile-overload` (C) | 40 | Admitted p99 38.7. **Four windows around the crash miss 60 s, with 62-79** |
| The same, large (B) | 24 real | **Admitted p99 64; two minutes miss, with 160 and 71. Three windows lose liquidations or settlements** |
| 60 s without a quorum; one gateway; a fork switch | 100 (A), 24 real (B) | Nothing refused |
| A tenth cut off for 20 s | 100 (A), 24 real (B) | **8 settlements got 425 at two nodes, 2 s after the partition ended**; none on real processes |
| The surge, 80 s (before A) | 600 | Nothing refused |

No scenario of a slow CPU passes yet (B, 100 nodes, seed 81; compare [job-scheduling.md](job-scheduling.md)):

| CPU, stake | Admitted p99 | Unanswered | Refused two minutes later | Broken promises |
|---|---:|---:|---:|---|
| Half, all | 46.8 | 14,400 | 1,503 | |
| Half, 36% | 64.5 | 533 | 0 | |
| A quarter, all | 144 | 136,565 | 5,017 | `converges` |
| A quarter, 36% | 166 | 17,638 | 959 | `pending_transactions_land` |

## What limited the first rule

- **The first 8 s.** A burst must be admitted whole, and no share is known yet. At five times the capacity, that
  admits 40 s of backlog, which later bids then overtake.
- **Floors differ among nodes,** and the highest 5% of fees are barely above the median floor. Their refusals and
  waits are probably those of the nodes with the highest floors.
- **A batcher's client** holds each settlement until the previous one is admitted. Those rows arrive up to 60 s
  late, and count from their schedule.
- **Copies.** About 7% of the bundled bytes were duplicates before claims survived a change of the root.
- **A spamming pool's own clients** wait until each bundle has been skipped, because peers pace that origin.

## Wait times load, above a common floor

The second rule admits while wait × load < tolerance. It replaces a shrinking burst tolerance, a quadratic rate
limit, an exemption above the median floor, a share from bytes in flight and two weights for old queues.

At five times the capacity, every admitted fee lies within a third of the floor, and the highest 5% start only
20% above it. They have also spent 4.3 s at their client, being refused twice. So the floor must be steady, and
they can afford no queue.

*Small* runs have 14 nodes, R = 0.3 MB/s and 60 or 100 s of that war, large. Their p99 is dominated by the first
20 s. Each row builds on the previous one, and lists one to three seeds.

| Version | Admitted p99 | Highest 5%: refused, p99 | Finding |
|---|---:|---|---|
| The first rule (24 nodes, full R) | 65 | 1,046 of 13,763 | |
| The highest 40% of selected fees tolerate 20 s (the same size) | Missed | 1,042 | Selected fees are stale, so all new ones had priority. Nodes with old queues all pressed harder, and filled the links |
| Peers report the level of priority; no weights for old queues | Missed | 68 of 2,956 | A few nodes took the spare capacity for cheap fees |
| A common floor | Missed | 16, 39 | While the floor rose, the first backlog grew by half |
| The lowest tolerance at once; load over 2.7 s; a longer TTL under overload | 46-48 | 12-13; 29-40 | The floor still rose after 20 s |
| A tolerance that rises and falls again (df3342a) | 51-57 | 2-13 | Longer queues, and little gain |
| Instead, a period that grows to 12 s (0634763) | Missed | 0; 20-23 | The first backlog expired at two or three nodes |
| 8 s, and priority yields to an old queue (6d54689) | 51 to missed | 0-3; 42-57 | A wrong guess: it saved nothing |
| No yielding, and an equal share as the prior (d6965fe) | 42-46 | 1-2; 19-21 | One small EB had given a node a share of 48% |
| The same, growing a third faster and to 12 s | 47-61 | 0; 19-22 | |

A head start of 4 s for urgent bundles on links, alone, cut the highest fees' mean time from sealing to selection
from 4.2 to 3.0. Making the floor rise faster raised their refusals from 13 to 42, against the expectation.

Batchers' clients were not slow by themselves. A row that got 425 at one node and 400 at another was retried for
as long as its parent stayed queued, and blocked its market. Under a common floor, both nodes now answer 425.

### Results of the second rule

With the logic of d6965fe, on seeds that no tuning used. Neither fee war has been run at its full size or on real
processes.

| Scenario | Nodes | Result |
|---|---:|---|
| `hostile-overload`, large | 40 | Admitted p99 35, and at most 60 in every minute. **One window loses 9 of 391 settlements**, 8 of them at the gateway as it restarts |
| A tenth cut off, in 60 s of surge | 100 | Nothing refused |
| Two bursts; and, large and shortened, 60 s without a quorum, one gateway and a fork switch | 24-40 | Nothing refused |

Most rows that still exceed 60 s in `hostile-overload` entered at one node, probably the spamming pool.
