# Mempool: congestion control, gateways and duplicates

A surge of 2,000 tx/s fills over 90% of what a link can carry. The mempool must absorb a burst, refuse an overload, and send each transaction once, while no node sees the total load.

Figures are **simulated**, from `surge simulate scenarios/traffic/NAME.toml` on 40 nodes, one run each, unless stated. Latencies are in seconds. Diffusion changed between runs too, so only the steps marked "alone" isolate one change. None of these scenarios was run on real processes.

## Release window

The first plan was to release while the loose bundles that a node holds total under 10 s × R. It was not built: under overload the link is the bottleneck, so the backlog is in bundles that the node has *not* received. Instead each node has a window, acknowledged by producers' selection, as in FAST TCP.

### Congestion signal

`overload`, shortened to 130 s of 10,000 tx/s, seed 1:

| Signal | Admitted in the first 30 s | Bundled twice | RB adoption p95 | Liquidation p99 |
|---|---:|---:|---:|---:|
| Most bundles arrive 2.5-4 s old (the design of 53c951b) | 251,602 | 14,128 | 1.65 | 52.3 |
| **Offered but undownloaded bytes exceed 2.5 s × R** (e38f95e, with a new queue limit) | 165,395 | 0 | 0.99 | 45.1 |

Age was the wrong guess. The likely cause is that pushed and rare bundles arrive first, so arrivals stay young while the backlog grows.

### Bursts

| `bursts` | Seed | Refused of 431,340 | Worst p99 of a kind |
|---|---:|---:|---:|
| Queue of 22 s; 10 s once it has stood for 40 s (53c951b) | 1 | 14,969 by 216 s | missed |
| 6 s after 90 s, and a quarter of the queue added to the window | 1 | 19,671 | missed |
| Queue of 40 s, shortened only after a refusal | 1 | 3,594 by 246 s | run not finished |
| Queue of 30 s plus twice the bytes in flight | 1 | 0 | 54.9 |
| Download backlog as the signal; 10 s of the peak rate (e38f95e) | 2 | 0 | 61.0 |
| Window doubled after 6 s without a signal, alone | 2 | 0 | 62.9 |
| **Half of the queue added to the window, alone** (67d81be) | 2, 3 | 0 | 58.0, 55.2 |

Most refusals and late rows were at the home nodes of the busiest markets: a fair share by stake leaves them the whole backlog. A standing queue is no sign of overload either, because a surge drains it with only 7% of the link.

Doubling did not help bursts. It is for gaps between EBs, after which the window had held the network at about 0.9 MB/s. With a tenth of the stake paused for 20 s, refusals fell from 7,076 to 247 of 280,150, together with the new queue limits.

## A busy entry node with little stake

On 600 real machines, the hot market's entry node fell behind and refused transactions ([real-machines.md](real-machines.md)). Its record shows 0.3-0.5 core and prompt block adoption, so its process was not short of CPU. In the records of 300 hosts, the median uplink was at its cap throughout, and the median node received at most about 1.06 MB/s of bundles against a load of 1.02. The network had about 3% of slack, less than in the simulator.

Two mechanisms put that shortage on one node:

1. Bundles were fetched in order of their origin's loose bytes relative to its stake. A busy origin with little stake came last at every hop.
2. A wait of 12 s for a producer enforced a window of about 10 s at the selection rate. For a node whose bundles take longer than that, the window shrinks in every round.

At 9.0 Mb/s on 80 nodes, the hot node's p50 was only 2.6 s above the others'. The failure appears on 100 nodes at 8.9 Mb/s, where the load barely fits. These runs last 200 s and precede compression:

| Version | Hot node: p50, refused | Others: p50, refused |
|---|---|---|
| That of the real run (8f7fcc8) | 38.6, 4,101 | 28.2, 3,313 |
| With the queue's term in the window (e6d38b8) | 34.8, 1,739 | 27.7, 9,825 |
| **Credit for certified bundles, a 35 s stall timeout, repeated doubling, and children refused last** (the change of 16a4208) | 29.1, 0 | 29.7, 3,139 |

The four changes were not measured separately. Fetching strictly by age was rejected, because junk would then get an equal share of the link. Credit for any EB's reference was rejected, because a producer could grant it to its own junk.

A wrong guess (edc6194): a node with a slow downlink would throttle itself needlessly, so its backlog should count only if new bundles exceed R. With the hot node's link at 6.6 Mb/s on 29 nodes, through a temporary change to the simulator, its p99 was 40.1 with and without that rule.

## Loads slightly above R

With compression, the links carry more than the lane may endorse, so no download backlog signals such a load. `surge/saturated`, 2,600 tx/s on 20 nodes, seed 42:

| Step, each added to the previous | First refusal | Median wait near 356 s |
|---|---:|---:|
| Queue limit of three times the bytes in flight | after 356 s | 64 |
| A standing backlog of overdue bundles signals like a stall | after 356 s | 65 |
| Queue limit of what was admitted in the last 22 s | before 280 s | about 40, for rows sent then |

The second step only moves the backlog into the fee queues. The third refuses 11% over 360 s. Before refusals begin, the wait still exceeds 60 s for about 100 s, and the admitted rows have a p99 of 79. It also admits too much at the start of `overload`, where liquidations went from 50.5 to 75.1 (seed 43), so it was rejected.

[saturation.md](saturation.md) has the signal that solved this.

## Urgent transactions without a quorum

Once follow-ups could cut a failed EB, each selected the urgent transactions again, and no body could take them. Liquidations had a p99 of 100 on 30 nodes. EBs now leave two bodies' worth to ranking blocks while the lane is stalled: 49.4 on the same seed, in a run shortened to 170 s that also had other changes to the lane. Leaving all of them would keep the lane off whenever every transaction is urgent.

## Gateways

| Case | Before | Change | After |
|---|---|---|---|
| One pool takes the surge | 130,568 of 300,300 refused, p50 235 | Push one copy, and offer no other node's bundles | None refused, p99 34.3 |
| A node without stake takes it | 13,540 of 300,300 refused; 145 peer replacements | The same rule on offers, and the new queue limits | None refused, p99 43.8 (another seed) |
| A gateway restarts after 20 s | 23,846 refused once its clients returned | For 40 s after trailing, size the window by the admission rate | None refused, p99 51.4 |

Settlements across a gateway crash were late because of the load generator. It resubmitted 1,000 rows a second, oldest first, so a parent that was lost with the gateway arrived 30 s later. Sending the batches consecutively, alone, took the settlements' p99 from 72.2 to 53.0 (30 nodes, 110 s, seed 32, with a 33 s gap between blocks).

## Duplicates

| Option | Assessment |
|---|---|
| Bundle every copy | 1,800 tx/s to three nodes needs 2.7 MB/s. Calculated |
| Random hold | With 1.3 s of diffusion, 10% duplicates needs a hold of over 30 s. Calculated, not built |
| Home pool by input hash | Needs a route between any two nodes, which a mesh of degree 12 lacks. Not built |
| **4-byte claims on a spanning tree** | Bundles hold 1.5% more than the load on 40 nodes. On 600 nodes, for 40 s, they hold no duplicate |

## Results with compression

30 nodes, seed 41, confirmation depth 3. Nothing was refused, except in `overload` and `no-quorum`.

| Scenario | p50 | p99 | Notes |
|---|---:|---:|---|
| `bursts` | 25.6 | 40.8 | Worst kind 43.3. One burst on 200 nodes, seed 31: 41.0. Not run on 600 |
| `gateway-crash` | 24.4 | 36.9 | Settlements 38.5 |
| `one-gateway` | 25.3 | 40.0 | |
| `relay-gateway` | 24.8 | 43.2 | |
| `duplicates` | 25.8 | 44.1 | Bundles hold 1.6% more than the load |
| `conflicts` | 24.0 | 49.0 | |
| `no-quorum`, 170 s | | | Liquidations 55.1, racing rivals 51.0 |
| `overload`, 150 s, seed 43 | | | Liquidations 50.5. Admitted rows: p99 100.7; at most 38 from 50 s after the end |
| `surge/equivocate`, 300 s | 25.1 | 44.3 | Seeds 1 and 2: 38.8 and 42.6 |
| `surge/spam`, 300 s, seed 1 | 24.3 | 37.6 | |
| `surge/withhold-data`, 300 s, seed 1 | 24.9 | 38.2 | |

## Results before compression

Surges last 240 s. The seed is 2 unless stated. Only `launch` and `bursts` ran on 67d81be; the others ran on it less one to three of the window changes above.

| Scenario | p50 | p99 | Notes |
|---|---:|---:|---|
| `normal` | 5.4 | 23.1 | All in ranking blocks. Seed 1: p99 29.3 |
| `lane-switch` | 24.7 | 33.2 | 87-93% in ranking blocks in the 30 s after each surge, then all |
| `launch`, seed 3 | 24.9 | 40.3 | |
| `one-gateway` | 25.0 | 37.0 | 600 nodes, 60 s: p99 49.2 |
| `five-gateways` | 24.6 | 36.6 | |
| `relay-gateway` | 26.3 | 43.8 | |
| `bursts`, seed 3 | 30.4 | 52.6 | 600 nodes, one burst: nothing refused, but **p99 64.5** (65.1 before 67d81be), with RB adoption p95 1.29 |
| `hot-market` | 25.4 | 35.7 | Settlements 37.9. The time from order to settlement was not measured |
| `duplicates` | 25.1 | 36.2 | 600 nodes, 40 s: p99 37.0 |
| `conflicts` | 24.7 | 39.5 | Winners 39.4 |
| `overload` | | | 2,200 tx/s land. Admitted rows: p99 83.5; liquidations 57.7; all rows 34.5 from 100 s after the end. 99.9% of answers within 1 s |
| `no-quorum` | | | Liquidations 38.7, racing rivals 38.0 |
| `gateway-crash` | 28.0 | 51.4 | **Settlements 65.5** |

Known weaknesses:

- The start of an overload looks like a burst. Rows admitted in its first minute have a p99 of 130.
- Without a quorum, 74,776 transactions were bundled twice.

## Forging time

Measured, not simulated: `cargo run --release --example selection_benchmark`, median of nine, in two runs on a 32-core host with a load average of 70-116.

| Mempool | EB of 4.4 MB (4 s of surge) | EB of 12 MB (a full bucket) |
|---|---:|---:|
| 14 MB, about what the windows allow | 40-43 ms | 89-108 ms |
| 96 MB, the bound | 73-91 ms | 117-160 ms |

The target of 50 ms holds only for the usual case. Time follows the EB's size, at about 5 µs per transaction. It also grows with the mempool, because a full body ranks every transaction by fee. [announcement-and-budget.md](announcement-and-budget.md) has the fix and the current figures.

## Refusing a slight overload sooner: built and removed

The commit "Refuse a load slightly above the budget rate sooner" treats a standing backlog as
congestion and shortens the queue. At 2,600 tx/s (simulated) it refuses 10%, and the admitted rows have
a p50 of 43.5 s and a p99 of 67.3 s; without it the median wait passes 70 s. It was removed because it
also makes refusals likelier after a stall in an ordinary surge, which is the main job, and only the
longer queue has run on 600 machines.

## Landed transactions in the reserve for bodies

A fresh seed of `no-quorum` gave liquidations a p99 of 95.8 s, with the delay starting 40 s after the
quorum was lost. A producer then held 178 unspent urgent transactions, and failing EBs had selected 160
of them. The reserve had counted transactions that bodies had already carried, because those stay in
their bundles. It now counts only unspent ones: 32.2 s on that seed and 33.3 s on another.

## Transactions that pay no fee

**Problem.** The limit on expired bytes looked only at a transaction's own TTL. Children without a TTL,
of a parent that expires at once or is invalid, could declare any fee, head the queue and fill all 64 MB.

| Option | Assessment |
|---|---|
| Limit the descendants of a transaction | A batcher's chain is hundreds deep, and roots are free. Not built |
| A child inherits its parent's TTL | An unbroken chain would keep the TTL of its first member for ever. Not built |
| Refuse all children once 28 MB have expired | Anyone could stop every chain at a node for an hour. Not built |
| **A child remembers the doubtful ancestor; while that is pending, it has the lowest rank and shares 8 MB** | In the unit tests, 8 of 28 MB are admitted, at most 36 MB accumulate, and other payments and chains still get in |

A sender who pays one fee can still invalidate a tree of descendants through a rival at another node.

## The p99 of `conflicts` and `duplicates`

On 30 nodes with seed 101 they had 59.5 s and 53.0 s, against 37 s for plain traffic. The guess that
conflicts or denied claims delay transactions was wrong: every kind had the same p99, and all late rows
preceded one gap between ranking blocks. Evaluating every pool's VRF on those genesis files shows that
no pool led a slot in the gaps.

| Scenario | Seed | Longest gap | Floor of the p99 | p99 | Duplicate bytes in bundles |
|---|---:|---:|---:|---:|---:|
| `conflicts` | 101 | 41 s | 56.9 | 59.5 | |
| `conflicts` | 202 | | | 36.0 | |
| `duplicates` | 101 | 36 s | 51.3 | 53.0 | 0.8% |
| `duplicates` | 202 | | | 34.8 | 0.7% |

The floor is the time to the first block at least 18 s after each submission. In a surge of 240 s, 1% of
the rows are 2.4 s of load, so one gap sets the p99, and a gap over 41 s occurs in about 1% of such runs.
Only a shorter commit age or block interval would help, and both are security parameters. Each scenario
has its own genesis, so equal seeds do not give equal leaders.
