# One congestion controller

The mechanism of this page was replaced by [admission.md](admission.md).

**Problem.** The release window of [mempool.md](mempool.md) and [saturation.md](saturation.md) had five
signals and five modes. It refused 9% of the load a minute after a lost quorum had returned, let admitted
transactions wait 105 s under an overload with duplicates, and assumed 10 Mb/s.

Figures are **simulated**, one run each, in seconds, with 2.5 s blocks and deferred execution. Other
components changed between runs.

## The signal

A minute without a quorum leaves a backlog of about 55 s × R, which must be admitted. An overload must be
refused at about 40 s × R. No threshold on the backlog alone does both.

| Signal | Assessment |
|---|---|
| A delay-based window | The released design. A stall looks like an overload, which is what its modes were for |
| CoDel on the entry node's queue | A surge drains a stall's queue for minutes, so a standing queue is no sign of overload. Not built |
| A virtual queue that drains at R | Ignores stalls, but junk fills it, and nothing corrects it if less than R lands. Used only as a bounded term, below |
| **The backlog less the unused budget, plus the undownloaded bundles** | A stall accumulates both backlog and budget |

## What failed on the way

| Version | Scenario | Result | Change | Result |
|---|---|---|---|---|
| Release at queue ÷ hold time (5160e32) | 10,000 tx/s, 24 nodes | p99 144: a node that refuses has no arrivals, so its queue decays exponentially | Also release by age, and predict 7 rather than 4 times the link wait (7bf86f1) | Worst 20 s: p99 45 |
| The same | 6,000 tx/s in three copies, 30 nodes | Worst 20 s: p99 117 | The same | 43 |
| Every undownloaded offer counts | 20% offline, 10% paused for 30 s | 8,657 of 600,225 refused, by the resumed nodes | Ignore what over two thirds of the peers hold (2fbb68b) | None refused |
| The whole bucket offsets the backlog | 8,000 tx/s on 40 Mb/s links, the same R | p99 166: the burst limit binds while the bucket stays full | Add the burst limit's virtual queue, capped by the backlog so that junk drains from it | Worst 20 s: p99 59 |
| An origin's offers count up to a third of its share (a04d9ee) | 10,000 tx/s from idle, 24 nodes | Nothing refused for 36 s, after which almost nothing landed: without credit, the signal could not reach its threshold | Up to the whole share | Refusals begin within 16 s |
| Scripts share the work budget with everything else | The surge plus 2 cores of scripts, 10 nodes | 9 of 56 EBs certified | At most 0.8 s of scripts per EB; their backlog refuses only scripts (c3f6140) | Other kinds: p99 at most 13.3 |

The simulator charges an EB's validation for all its scripts, although a real voter has usually cached
them, so the limit of 0.8 s is conservative.

## Results

| Scenario | Nodes | Commit | Refused | Latency |
|---|---:|---|---:|---|
| No quorum for 60 s at 2,000 tx/s | 48 | c3f6140 | 0 | Normal for rows sent 15 s after its end |
| No quorum for 100 s | 40 | ae8ed90 | 6%, from 70-90 s into it | Liquidations: p50 3.0, p99 16.7 |
| 10,000 tx/s for 120 s | 24 | 2fbb68b | 63% | Worst 20 s: p99 48. Liquidations 30. No refusal from 20 s after it |
| The same in two copies, with spam and a crash | 30 | ae8ed90 | 64% | Per 20 s: p99 44-60, and **once 70**. Liquidations 22 |
| 8% of stake spamming | 40 | 5160e32 | 0 | p99 13.2 |
| 2,500 tx/s for 70 s | 600 | ae8ed90 | 0 | p99 14.3 |
| 15,000 tx/s on 100 Mb/s for 80 s | 8 | f8d24cc | 0 | p99 16.3 |
| A burst of 5,800 tx/s for 8 s | 20 | c3f6140 | 0 | p99 25.0 |
| One gateway; without stake; crashing | 40 | ae8ed90 | 0 | p99 18.6; 15.8; 13.5 |

Under an overload all nodes see the same signal, so they admit and refuse in waves of about 40 s. Children
of pending transactions no longer have an allowance; a batcher pays the recommended fee instead.
