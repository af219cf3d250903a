# Vote diffusion

## Problem

At peak there are 0.46 subjects per second: an EB with each ranking block and every 4 s after it, and a
checkpoint every 10 s. Payload fills 80% of each link, so at 600 seats votes get 20 kB/s and 60 ms of
CPU per second. The certificate must reach every node within 5 s of the votes, also when only 76% of
stake votes.

## Options

Only the last option was built. The figures of the others are calculated, for 600 seats.

| Option | Traffic per node | Verdict |
|---|---|---|
| Flood every vote | 155 kB/s | Does not fit |
| A few elected aggregators | under 1 kB/s | Needs any-to-any connections, and the mesh as a fallback anyway |
| Aggregate at every hop | 9 kB/s | Overlapping BLS aggregates cannot be merged into a bitmap certificate, which matters most at low turnout |
| Offer bitmaps to all peers, then request | about 27 kB/s | Three packets per peer and step cost as much as the votes |
| Push the own vote, then pull from one peer at a time | 13-14 kB/s, simulated | Chosen |

A request carries the bitmap of the votes that the node has, so no offer is needed. With one request
outstanding, a vote arrives twice only after a timeout or a race with a push. A reply is one
verification batch from one peer, so a failed batch identifies the faulty peer without bisection.

## Results

All figures are simulated, for one subject and one seed:

```sh
cargo test -p surge-protocol --test voting large -- --ignored --nocapture
```

The mesh is random with mean degree 12, round trips are 30-300 ms, stake is equal, and all pools vote
at the same moment. Links have no bandwidth limit and no other traffic. Each packet is charged 120 B.
CPU time is the sum of the jobs' estimated costs. Nodes that are not online stay connected but silent.

| Seats | Voters | Online | Last node certified | Votes received | Bytes sent | CPU ms |
|---:|---:|---:|---:|---:|---:|---:|
| 40 | 40 | 40 | 0.53 s | 21 | 5,658 | 11 |
| 600 | 600 | 600 | 1.43 s | 372 | 29,041 | 68 |
| 600 | 456 | 600 | 1.78 s | 408 | 31,104 | 82 |
| 600 | 456 | 456 | 2.43 s | 359 | 29,141 | 75 |
| 1,000 | 1,000 | 1,000 | 1.63 s | 631 | 45,391 | 104 |
| 1,000 | 760 | 760 | 2.58 s | 608 | 45,254 | 113 |

At 0.46 subjects per second, that is 13-14 kB/s and 31-38 ms/s at 600 seats, and 21 kB/s and
48-52 ms/s at 1,000.

Each change by itself, at 600 seats with 456 online:

| Change | Last node certified | Bytes sent | CPU ms |
|---|---:|---:|---:|
| None (200 ms between requests) | 2.43 s | 29,141 | 75 |
| No push of the own vote | 3.65 s | 32,353 | 95 |
| 100 ms between requests | 1.90 s | 26,703 | 68 |
| 400 ms between requests | 3.65 s | 30,030 | 78 |

We expected the shorter interval to cost more. It costs less here, because the first certificate
appears while the slower nodes have received fewer votes. We kept 200 ms for the case that this run
omits: a subject without a quorum is polled until its deadline, at a cost proportional to the rate.
An EB cannot be committed before it is 18 s old, so half a second gains nothing.

## Routing votes to the announcer

Deferred execution put certification on the critical path, and raised the rate to 1.5 subjects a second.
Polling would then cost 44 kB/s and 0.11 core at 600 seats, by the figures above.

The flood of an announcement already builds a tree of shortest paths: each node's first sender. Votes now
climb that tree (commit `23056a8`). This is the "elected aggregator" option without new connections or
messages. A node verifies what it passes on, so an invalid vote still identifies its sender. Aggregating at
each hop would be possible, because subtrees are disjoint, but the fallback could not reuse such aggregates,
and the root receives only 32 kB of plain votes.

Same command and model as above, means per node:

| Seats | Online | Last node certified: polled | Routed | Bytes sent: polled | Routed | CPU ms: polled | Routed |
|---:|---:|---:|---:|---:|---:|---:|---:|
| 40 | 40 | 0.53 s | 0.33 s | 5,668 | 2,654 | 13 | 7 |
| 600 | 600 | 1.43 s | 0.40 s | 29,152 | 3,917 | 75 | 9 |
| 600 | 456 | 2.45 s | 0.48 s | 29,160 | 4,047 | 83 | 11 |
| 1,000 | 760 | 2.58 s | 0.50 s | 45,266 | 4,665 | 122 | 11 |

Offline nodes relay no announcement, so they are in no tree. A node that relays announcements and drops
votes does break it. Polling then starts 750 ms later than it did without routes. With 20% of stake doing
that on 40 simulated nodes, the mean time to a certificate rose from 3.19 to 4.24 s.
