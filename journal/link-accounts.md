# Accounts of the link

## Problem

A fifth of the stake could burst 24 MB of spam into a spare link of 0.25 MB/s. `late-data` missed on 600 nodes.
A pool that had used its allowance was refused for two minutes, which delayed a row of randomized seed 4578
by 98 s. Producers behind relays fell behind until the lane collapsed.

Figures are simulated unless stated, with one seed each.

## Waste

A node learns that a bundle is waste only about 8 s after it arrives, and until then spam looks like a new gateway.

| Option | Result |
|---|---|
| A shallower allowance, with a cut-off | Not built. Among 600 pools, 8 s of spam is 50 minutes of a pool's share. Forgiving that permits the next burst; not forgiving it cuts the pool off |
| A window of unjudged bundles per pool | Not built. One bundle each, for 120 pools, is already the whole spare link |
| Debt, and payment in advance while in debt; income repays both at once (`1d6cb55`) | Seed 4578 takes at most 20 s. Without certificates, spammers left their debt while still spamming |
| **Income pays for new bundles first** (`a26dc49`) | Chosen |

The congested mode suspended all judgement for 30 s, because one late arrival among certified bundles made
every earlier arrival look skipped. The median seal time of an EB has no such outlier, so the mode is gone.

Clients of honest nodes, during 300 s of attack. Each cell has their p99, and the block rate × Δ:

| Attack | 600 nodes | 100 nodes | 24 real processes |
|---|---|---|---|
| `late-data` | 22.5 s, 0.20 (a) | 17.5 s, 0.19 (d) | 28.8 s, 0.17 (d) |
| `costly-blocks` | 20.9 s, 0.19 (b) | 28.2 s, 0.19 (d) | 17.1 s, 0.17 (d) |
| `all-behaviors` | 23.8 s, 0.21 (a); 28.4 s, 0.22, **43 refused** (c) | 23.9 s, 0.20 (b) | 18.2 s, 0.15 (c) |
| 10% spam | 13.4 s, 0.20 (d) | 13.5 s, 0.16 (d) | |
| `costly-transactions`, other rows | | 14.0 s, 0.18 (d) | **24% refused**, 0.25 (d) |

The builds correspond to (a) `1d6cb55`, (b) `a26dc49`, (c) `013ee0f` and (d) `1b775bd`. One node made 42 of the 43
refusals, within 17 s; [the likely cause](#pools-that-only-download) was found later. The processes had one core each on average, and
`costly-transactions` used 0.83 of it. A first run with 12 processes on 8 cores saturated the hosts and filled their disks.

## Pools that only download

The 43 refusals were not repeated on 600 nodes. Refusals of honest clients also appear on 80 nodes, of which the 23 smallest
run all behaviours, at 200 tx/s of 4,000 B for 200 s. A pool that withholds data still downloads all of it, and finds another
peer whenever one replaces it. The honest uplinks stayed full, so the measured capacity fell from 1.0 to 0.7 MB/s.

The last column is from 30 honest nodes behind one gateway, where flows between peers are one-sided. Each cell is one seed.

| Bundles for a pool that has not uploaded | Honest refusals | Honest p50 / p99, s | Timeouts; replaced peers |
|---|---:|---|---|
| As for any pool | 234 | 10.2 / 25.6 | 0; 0 |
| At the priority of history, beyond twice its uploads (`cc902c0`) | Not run | | 855; 44 |
| At that priority until it answers a request (the attack run includes `c09b83c`) | 0 | 7.6 / 22.9 | 309; 3 |
| At the usual priority, but refused beyond 120 ms of queue | 0 | 8.0 / 23.2 | 0; 0 |
| **At the priority of history, and refused beyond 120 ms** (`10e78c3`) | 0 | 7.6 / 22.9 | 51; 0 |

Refusal alone relies on the attacker to back off, so the priority stays. A pool that answers one request per connection
evades the rule. Only proportional service would stop that, and it starves honest peers. An ordinary surge on 30 nodes had
a p50 / p99 of 4.40 / 8.22 s without the lower priority, and 4.36 / 8.20 s with it.

At `10e78c3`, `all-behaviors` on 100 nodes (seed 202, not used to choose) met its expectations: no honest refusal, and a
block rate × Δ of 0.11.

## Bytes that a paced pool can still add

On ten nodes at 2 Mb/s, spam and late data raised the IP bytes per payload byte to 1.65-1.91. The worst seed received 3 MB of
bundles after the attack had ended, probably for failed EBs.

| Change | Ratio |
|---|---|
| Dropped pushes are charged to their origin (`c09b83c`) | 1.64-1.81 in seven seeds, against 1.65-1.79 in five without it. Removed |
| **No speculative fetch of a paced pool's data** (`070f78f`) | 1.66-1.72 in three seeds, which is too few to establish a gain |

Most of the rest is what the attackers push unrequested. On 1 Mb/s links the ratio is therefore 1.90-1.96.

## A collapse that the small form found

Ten nodes on 1 Mb/s links were attacked at a load that filled them. In one of four seeds the lane never
recovered: 337 of 1,800 rows landed. Backlogs had diverged, and each producer announced all of its own, 5 MB or
40 s of link, which no voter could fetch in time. An EB is now limited to a third of the vote deadline in link
time. With that, the income rule above and longer refusals of replaced peers, which were not measured
separately, 1,067-1,599 rows landed and none expired.

## Producers behind relays

The first guess was that the producer's loss of its relays was the cause. With that fixed, 45 nodes still fell to
under half of the load, with waits of 148 s. Relays were current and had short queues, while their producers
received 55 of 77 bundles a second: an uplink gives all peers equal turns. Serving the producer first, and counting
its whole backlog as data that an EB may lack (`9a7720e`), gave a p99 of 14.1 s on the same seed.

| 600 nodes | p99 | Block rate × Δ |
|---|---|---|
| `regional-relays` (`9a7720e`) | 15.1 s | 0.14 |
| `private-producers` (`1b775bd`, before outlines) | 15.9 s | **0.27** |
| `private-producers` (`10e78c3`, seed 201, 100 s of surge) | 17.4 s | 0.14 |

On 24 real processes the latter had 13.5 s and 0.20. At `446fe76`, five minutes on 102 nodes gave 17.7 s and 0.11 for
`regional-relays` (seed 309), and 12.8 s and 0.14 for `private-producers` (seed 308).

## A relay behind a gateway

[snapshots.md](snapshots.md) introduces the loan. These runs have 400 s of surge.

| Change | Result |
|---|---|
| Two inbound slots for nodes without stake | Seed 4 converges in 41 s, not 131. Seed 9 takes 94 s: the loan lapsed in a pause |
| The loan outlasts pauses of 8 s | 42-49 s in four seeds, but two then starved for a minute behind the gateway's backlog |
| **The peer keeps a fifth of the uplink while that drains** | 38-47 s in four seeds, and no relapse. In one, the gateway refused 1,745 of 800,300 rows |
| The loan ends at half of admission's tolerance | No refusal in three seeds, but one converged in 67 s. Not kept, because convergence is a promise |
| **Release slows while the uplink is full** (`2960e27`) | 56 s and **62 s** in two seeds, with no refusal. Other changes came between these runs and the third row |

The last change answers `downloading-at-gateway`, whose peers only pretend to catch up. Their fifth and the
gateway's backlog together exceeded the uplink, whose queue reached 4 s. In two seeds, 29% and 36% of the load was
refused; afterwards none and 0.1%, with a p99 of 29 s and 34 s. Before the loan was extended, another seed had 23 s.

With an EB every 0.5 s, seeds 1-4 of the whole scenario needed 54-66 s (`7960da8`). A longer loan did not help. The relay requested the
write sets of four EBs at once, which was now half as much data. With eight (`f61346f`), seeds 1, 2, 5 and 6 converge in 45, 47, 45
and 42 s, with no refusal and a p99 of 24-28 s. The last two were not used to choose.

With 420 s of surge on 21 **real** processes, on four machines of 8 cores, it converged in 50 s, with no refusal and a p99 of 28.8 s.

The same commit failed on 12 **real** one-core machines, long before the relay returned. Tasks on the gateway waited for its core half of
the time, and the load generator's host, which also ran the relay, was saturated. 10% of the rows did not land, and the relay needed 177 s.

At `10e78c3`, seed 21 converged in 49 s, but **the relay then fell behind again for 134 s**. `63dfa15` passes that seed. The cause is unknown.

At `446fe76`, **`downloading-at-gateway` fails**. Seed 310 refused 74,560 of 600,000 rows, and seed 42 refused none but had waits of
over 70 s. Both runs were stopped while they drained. `63dfa15` passes seed 1, with a p99 of 33.1 s. The cause is unknown. In between,
admission was replaced, and replies at the priority of unreferenced bundles stopped counting as a full uplink (`10e78c3`).

## The ordinary surge

On 40 nodes with one seed, p50 / p99 were 6.3 / 16.5 s at `1d6cb55` and 6.4 / 16.1 s at `a26dc49`. One gateway with
little stake had a p99 of 13.9 s, and 13.2 s after ten pools had spammed an idle network for 80 s.

## The regression at a gateway

On `downloading-at-gateway`, `63dfa15` passes seed 310 too, with a p99 of 30.3 s, so that failure is a regression. `b560056` passes
seed 1, with 34.5 s. Both are simulated.
