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

## Ranking blocks

Liquidations used to wait for an EB like everything else. They are now sealed at once, and EBs leave one body
of them to the next ranking block. Chained urgent transactions are exempt: a chain that starts in a body is
confined to bodies, which a batcher can outgrow. At 15 tx/s, EBs leave three bodies to ranking blocks: p50
2.9 and p99 14.9 over 30 minutes on 60 nodes, with 45 kB bodies (5160e32).
