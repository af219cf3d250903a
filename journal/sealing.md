# Sealing sooner with 600 origins

**Problem.** A partial bundle waited up to 4 s, after a round trip to the root of the claim tree. Each
bundle costs every link about 220 B, so 600 origins cannot simply seal at once.

Figures are **simulated**: 600 nodes, 2,000 tx/s and 10 liquidations a second for 70 s, seed 1, in seconds.

| Design | Mean sealing | p50 | p99 | Liquidations: p50, p99 | IP bytes per payload byte |
|---|---:|---:|---:|---|---:|
| Bundles may use half of the spare capacity (5160e32) | 1.30 | 10.4 | 21.1 | 4.8, 16.4 | 1.02 |
| **Wait for a denial only after a recent one** | 0.53 | 9.2 | 19.1 | 4.3, 16.4 | 1.01 |
| The same with faster votes and other leaders (2fbb68b) | 0.53 | 7.6 | 14.0 | 3.3, 9.6 | 0.99 |
| That commit, with clients sending to 60 of the nodes | 0.38 | 7.0 | 13.5 | 2.5, 8.7 | 0.82 |

The last row bounds what forwarding to a few nearby bundlers could gain: 0.6 s, less the hop to the
bundler, and a sixth of the bytes. It was not built. A failed or censoring bundler would cost its clients a
timeout, which is what the p99 under faults measures, and the links have the room at this load. It is the
next step if capacity rather than latency is the limit. Smaller bundle headers can gain only a part of that,
and were not built either.

Bandwidth was not the only cost. On 60 real one-core machines, 320 bundles a second of 6 transactions helped
to overload the CPUs. The delay is now at least 70 ms times the square root of the pool count, which the rows
above precede: 1.7 s instead of about 0.9 s with 600 pools. That gives a mean sealing of 0.96, a p50 of 7.6, a p99
of 14.3 and 0.90 IP bytes per payload byte (3cec728). On those machines, nodes also bundled 70% of their
transactions again, because late arrivals made their own bundles look skipped. The selection horizon now
follows the time of sealing, and nothing is bundled again while it lags.

Without the wait, the first second of a stream of duplicates is bundled more than once. `duplicates`, three
copies of 1,800 tx/s on 40 nodes, still has 0.82 IP bytes per payload byte and a p99 of 13.1.

## Delegation

With a minimum gap, sealing became a sixth of the whole latency, so the hop was built after all.

| Option, for 600 nodes | Calculated mean wait | Verdict |
|---|---|---|
| Every origin seals at once | 0 | 2,000 bundles a second of about 300 B of overhead each are half of the link |
| 60 elected bundlers that seal every 250 ms | 0.12 s and a hop | A quarter of the nodes have none among 12 peers. It needs an election, and the accounts of origins would have to follow it |
| A node invites its peers when it opens a bundle | 0.17 s | The invitation uses up a part of each window |
| **Each pool announces its next seal, and an entry node takes the first** | The interval divided by 13, and a hop | No election, every pool stays an origin of similar size, and one peer sees a 13th of a node's transactions |

Simulated sealing fell from 0.87 s to 0.25 s on 600 nodes, and from 0.60 s to 0.20 s on 200; [push-trees](push-trees.md#results) has the runs. 600 real processes had 0.28 s.
We expected fewer bundles, because some turns are empty, but bundles out of turn made up for that. Turns are therefore a quarter further apart than the seal interval, and a
transaction no longer waits for the 100 ms service interval. Together, and with other changes of the lane, those gave 0.27 s with 11% fewer bundles. The budget of 0.15 s
would need about three times as many bundles, or a second hop.

**Timeouts.** Without faults, 2 to 87 of 28,000 delegations timed out. With a fifth of 120 nodes Byzantine, 10% did, and each excluded its peer for ten minutes. A peer whose bundle was
only late is now soon used again. That share then rose to 23% once nodes ended their subscriptions under attack, because the bundle came back through the backlog. Such a node now neither delegates nor announces turns.
That cut the timeouts from 10,028 to 2,580, those of the faulty nodes included, and honest nodes' p99 from 7.8 s to 7.6 s, in one run each whose builds also differ elsewhere.

**Full links.** With at least 100 pools, a node with a backlog of downloads seals as rarely as on a full link: every 3 s with 600. That saves a calculated 5% of the link, and is not measured.

**Limits.** The peer does not claim a delegated transaction, so a faulty pool can have double spends bundled by several peers, within its allowance at each, as with forwarding.
If producers skip the bundle, both nodes bundle the transaction again. A producer behind relays has no pool among its peers, and gains nothing.

**False denials.** After a change of the claim tree's root, a repeated claim can meet its original. Its denial is now ignored. Its own gain is not measured.

## Ranking blocks

Liquidations used to wait for an EB like everything else. They are now sealed at once, and EBs leave one body
of them to the next ranking block. Chained urgent transactions are exempt: a chain that starts in a body is
confined to bodies, which a batcher can outgrow. At 15 tx/s, EBs leave three bodies to ranking blocks: p50
2.9 and p99 14.9 over 30 minutes on 60 nodes, with 45 kB bodies (5160e32).
