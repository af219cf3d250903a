# Votes that survive a faulty fifth

## Problem

Votes climbed [one tree](vote-diffusion.md#routing-votes-to-the-announcer) to the announcer. A path has about three relays, so with a fifth of the nodes dropping votes,
half arrive. That fifth does not vote either, so the quorum needs 94% of the honest votes. Every subject then fell back to polling. On 600 processes a certificate took 4.5 s
instead of 1.7 s. With checkpoint rounds of 2 s, polling was slower than a round, and one block was confirmed in 80 s.

## Options

| Option | Verdict |
|---|---|
| Two or three disjoint paths | Calculated: three paths that each deliver half lose 12%, and the margin is 6% |
| Relay every vote to several upstreams | Calculated: nodes near the root have only one, so about 8% are lost. With further edges, a third of the nodes receive every vote |
| Aggregate at each hop, as Handel does | Redundant paths overlap, and overlapping aggregates do not fit a bitmap. Counts per seat would change every certificate, and a faulty node can inflate them |
| Avoid neighbours that have not relayed | A relay can acknowledge and drop. A certificate does not show which hop lost a vote |
| Several trees, and more first hops | Chosen |

We compared the variants of the last option in a throwaway event model: 600 nodes, the default mesh, regions and stake, idle 10 Mb/s links, 2 ms per batch and 0.15 ms
per vote. Time runs from the vote that completes the quorum until the median node has the certificate. Each row has 40 seeds without faults and 80 with a withholding fifth, and no polling.
Bytes and CPU are per subject and node, with the busiest node's bytes in parentheses.

| Trees | Spread to | No faults: mean, p90 | kB | CPU ms | Faulty fifth: certified | Mean | kB |
|---:|---:|---|---|---:|---:|---:|---:|
| 1 | 0 | 267, 382 ms | 2.9 (51) | 5 | 0% | | |
| 2 | 0 | 210, 222 ms | 3.3 (61) | 7 | 0% | | |
| **3** | **0** | 190, 211 ms | 3.7 (66) | 10 | 0% | | |
| 1 | 3 | 253, 366 ms | 4.3 (139) | 16 | 44% | 346 ms | 2.4 |
| 1 | 6 | 240, 363 ms | 5.6 (185) | 25 | 72% | 328 ms | 4.0 |
| 1 | All | 228, 248 ms | 6.8 (231) | 24 | 78% | 323 ms | 5.1 |
| 2 | 6 | 212, 228 ms | 6.8 (203) | 25 | 95% | 296 ms | 5.5 |
| 3 | 4 | 202, 222 ms | 7.2 (181) | 27 | 97% | 294 ms | 5.8 |
| **3** | **6** | 201, 220 ms | 8.6 (216) | 32 | 100% | 272 ms | 6.8 |
| 3 | All | 203, 219 ms | 12.2 (292) | 42 | 100% | 264 ms | 9.5 |

- **More trees gain time, and nothing against withholding**, because each root needs the quorum by itself. One root in the far region costs two crossings; the best of three rarely is there.
- **Spreading gains robustness, and with one tree it stops at the share of honest roots.** Both are needed.
- Spreading always would triple the bytes at the roots, so it follows a timeout. Three consecutive timeouts turn it on for a minute, so a lasting attack delays about 2% of the subjects by 750 ms.

## What did not help, in the same model

| Idea | Result |
|---|---|
| Aggregate unverified votes at the root, and verify only the certificate | 5 ms. We expected 60, but verification overlaps the wait for distant votes |
| Spread to the nearest peers, or to those that had the flood first | No better than random ones |
| Move all held votes to another tree every 450 ms, without spreading | 88% certified, after 1,245 ms |
| Delay spread votes by 60 ms instead of a tick, for larger batches | 12% less CPU, and 8 ms more |

Colluders can do better than the testbed's: if they pass headers to each other directly, they become most nodes' upstream. Six peers then certify 51% of the subjects in the model, and all
peers 94%. Each further timeout therefore adds six peers. The rest waits for polling, which starts 2.25 s after the vote, later than it did.

## Results

Simulated, one seed, with a minimum gap, Zipf stake and 200 tx/s for 35 s. The fault is `withhold_votes` on a fifth of the stake. Time runs from the median vote to the mean
arrival of the certificate. Bytes are all vote messages that a node receives, per certificate.

| Nodes | Build | No faults | Faulty fifth | Bytes: no faults | Faulty fifth |
|---:|---|---:|---:|---:|---:|
| 300 | One tree | 368 ms | 2,485 ms | 3.2 kB | 15.6 kB |
| 300 | Only the trees and spreading | 266 ms | 365 ms | 6.4 kB | 3.9 kB |
| 600 | One tree | 346 ms | 2,858 ms | 5.8 kB | 26.2 kB |
| 600 | All of this file, and the lane's shorter wait | 279 ms | 460 ms | 3.0 kB | 3.9 kB |

The bytes include requests for announcements that were never certified, which vary between runs. We did not find out why the second row's 6.4 kB is so high.
In the last row a certificate arrives 0.99 s after its slot, and 1.18 s under attack. At 2,000 tx/s on 300 nodes, with 3.6 EBs a second, votes take 10 kB/s at the median node and 35 kB/s at the busiest.

What remains without faults is mostly distance. Votes are cast over 100 ms, and two regions hold barely 75% of stake, so a few late votes make the quorum wait for the third.

### On 600 processes

Two runs at about 1,850 tx/s, between which much else changed. The attack has all seven Byzantine behaviours. Rates are those of the median honest node over 10 s.

| | One tree | Three trees |
|---|---:|---:|
| No faults: median vote to median certificate | 381 ms | 398 ms |
| Attack: a certificate's age | 5.4 s | 2.7 s |
| Attack: confirmation | One block in 80 s | Continues |
| Attack: votes received per certificate | 319 | 94 |
| Attack: vote bytes per certificate, with the attackers' own spam | 36 kB | 16 kB, against 3 kB without faults |
| Attack: verifying votes | 0.033 cores | 0.054 cores, against 0.014 without faults |

- **The simulated gain without faults did not appear.** Votes were cast over a longer time in the second run, with 90% cast 124 ms after the median instead of 76. We did not measure the rest, such as the vote's sync or the roots' queues.
- **Under attack, the certificate waits for voters.** Half of the honest nodes had voted at 1.28 s and 90% at 1.65 s, but the quorum needs 94% of their stake, and 97% of them had voted when it arrived.
  Early voters cannot tell that from withholding, so they take every step, and the bytes exceed twice the normal ones. A signed report of progress from a root could stop that.

## Checkpoint votes as evidence

With 45% of the stake down, every node needs the votes themselves within the round. Nodes now poll from the start of a round that follows a failed one, while the trees gather
votes too. On 600 simulated nodes with 50 ms more per round trip, all 338 survivors stayed ready, against 316 to 336 before.

## Certificate requests

On 600 attacked processes, 181 subjects without a certificate were open, mostly stale announcements, and each was requested every 4 s. Subjects without any vote now share four retries a second.
