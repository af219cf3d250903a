# Block relay

**Problem.** A block every 2.5 s needs Δ of at most 625 ms. With chunk pull, 600 simulated nodes needed
0.66 s for an 8 kB body and 0.9 s for 88 kB, although the header alone takes 0.23 s. Each hop cost an
offer, a tick, a request and the reply, and each of them waited in a downlink queue.

## Options

Figures are from a throwaway event model, not from the node: 600 nodes of degree 12 in three regions,
10 Mb/s, a 45 kB body, a mean of 14 ms of processing and queueing per hop, and 40 random meshes per row.
Times are until 95% of the honest nodes have the body, p50 / p95. Withholding nodes offer chunks and send
none, and no node knows them in advance. A fanout lists the random pushes at each hop.

| Design | ms | With 20% withholding, ms | Copies received |
|---|---|---|---:|
| Pull, after a fanout of 2, 2, 2, 2 (the previous design) | 785 / 838 | 1,277 / 1,371 | 1.0 |
| Fanout 3, 4, 4, 4; 4 parity chunks; no subscriptions | 624 / 674 | 816 / 883 | 1.4 |
| The same with one parent per stripe | 524 / 571 | 633 / 719 | 2.4 |
| The same with two parents | 493 / 525 | 565 / 669 | 3.4 |
| Two parents, no parity | 539 / 585 | 693 / 940 | 2.6 |
| Two parents, 2 parity chunks | 505 / 534 | 587 / 681 | 3.0 |
| One parent, 11 parity chunks | 509 / 562 | 605 / 701 | 3.0 |
| Two parents; requests wait 50 ms after the offer | 503 / 535 | 579 / 687 | 3.1 |
| **Two parents; the last random hop also has a far target** | 487 / 503 | 544 / 577 | 3.5 |

- Subscriptions gain the most, 130 ms. They cap the duplicates, which random pushes do not: a fanout of
  3 at every hop was slower than two parents, at 3.5 copies against 2.2.
- Parity gains 50 ms without faults and 130 ms with them, because a node no longer waits for its slowest chunk.
- Pushing only to near peers after the first hop was a wrong guess: p95 rose by about 100 ms, because
  some chunks reached the smallest region late.
- Three parents would gain 30-60 ms under withholding, for 4.5 copies. That is 1.7% more of the link.

The transport alternates among peers per message, which the first model lacked. With that added:

| Change, cumulative | ms |
|---|---|
| The producer sends its far copies first | 492 / 512 |
| It sends every chunk once before any twice | 483 / 508 |
| A copy for a subscription keeps the hop count of the random push | 471 / 489 |
| Random pushes overtake other chunks (not kept) | 468 / 483 |
| The far target is the farthest of 8, not of 4 | 458 / 474 |

## On the node

Each row is one run of 80-100 s at 2,000 tx/s, in which the fault `unseen_bodies` fills the bodies to
48 KiB. In the 600-node runs of `6c80190` and `6c503dd`, a quarter to a third of the blocks arrived as fast
as empty ones and were probably not filled. With 20-40 full blocks per run, p95 is nearly the maximum.

| Network | Commit | Faults | Δ (p95) / max, s |
|---|---|---|---|
| 600 simulated nodes | `6c80190` | None | 0.61 / 0.63 |
| | Just before `a04d9ee` | None | 0.58 / 0.61 |
| | Just before `a04d9ee` | 20% withhold data and spam | 0.63 / 0.81 |
| | `6c503dd` | 20% withhold data | 0.50 / 0.57 |
| | `6c503dd` | 10% spam | 0.61 / 0.68 |
| 15 processes, QUIC over emulated links | `6c503dd` | None | 0.40 / 0.41 |

**The slowest blocks came from producers without a far peer.** After a cold start of 600 nodes, 15 of 25
producers had no peer outside their region, because they had drawn their peers from the first few addresses
that they learned. With early rotation and one far peer (`a04d9ee`), none of 9 sampled producers had that
problem, and the median for full bodies fell from about 0.53 to 0.47 s.

**Overload fills the downlink's queue.** With 3,500 tx/s offered to 24 simulated nodes, Δ was 0.95 s when
requests were paced to 92% of the link, 0.60 s at 88%, 0.62 s at 86% and 0.51 s at 85%. The best minute
fell from 2,865 to 2,635 tx/s at 86%, which is the choice: 2,500 tx/s of mixed traffic need about 84% on
600 nodes. Reserving the downlink when the header arrives did not help, because the replies that cause
the queue have already been requested.

Tried on 60 simulated nodes, each within the noise of 15 blocks: reserving the downlink when the header
arrives, and requesting only the last four chunks. A request burst of 35 ms instead of 75 gained about
15 ms; it is now 50 ms.

**Not built.** Trees over all pools, one per chunk, need a connection between every pair of pools.

## Outlines

**Problem.** On 600 real processes, high fees filled the bodies, Δ was 0.60 s and 9.6% of the blocks were orphaned.
References to transactions had been dismissed, because Δ must also hold for unseen bodies. That was a wrong guess:
it ignored the orphans and the link time that honest full bodies cost. On 600 simulated nodes, the header reaches
a node after 0.13 s on average, and the body after 0.40 s. Checking the body adds under 0.02 s.

Unless a row says otherwise, figures are from `full-bodies.toml` on 600 simulated nodes, one run each, with the same
leaders within a table. *Mean* is the time until a node has the body. *Needed* is the mean number of chunks that it
lacks after the outline. A run has too few blocks to count orphans (120 blocks give ±2.4%), so *expected* is
w / (1 + w), where w is the mean number of rival leaders in the slots that begin before a node has the body.

The whole scenario, seed 1, `8510e25` with a switch for each variant:

| Design | Mean, s | Δ / max, s | Orphans; expected | Liquidation mean / p50 / p95 / p99, s | Bodies' share of received bytes |
|---|---:|---|---|---|---:|
| Chunks alone | 0.397 | 0.53 / 0.65 | 6.5%; 13.6% | 5.18 / 4.33 / 11.3 / 17.8 | 5.9% |
| **Outlines** | 0.216 | 0.38 / 0.54 | 2.6%; 8.0% | 4.97 / 3.97 / 12.6 / 17.2 | 2.0% |
| Outlines, and transactions older than 1.25 s are selected first (`c778023`) | 0.187 | 0.36 / 0.53 | 2.6%; 7.0% | 5.74 / 4.34 / 15.4 / 18.2 | 1.4% |

The last design was removed. It gains 0.02 s of Δ and an expected point of orphans, but costs a liquidation 0.8 s,
twice as many of them land through an EB, and an older rival beats a higher fee. Selection thus stays by fee alone.
This seed has few close leaders, so its counted orphans are low. It also has three gaps of 16-17 s between blocks, and
every design misses the scenario's p99 of 14 s for liquidations.

All tables are from runs with an EB every second. With one every 0.5 s, which doubles the commits in an outline, 85 s
of the surge had a mean of 0.201 s, a Δ of 0.40 s and 5.6% of orphans (7.6% expected).

### Each change

Seed 2, 60 s, no normal load before the surge, `8434fb7`:

| Variant | Needed | Mean, s | Δ, s | Expected | Chunks + outlines per node, MB |
|---|---:|---:|---:|---:|---:|
| No outline | 12 | 0.394 | 0.55 | 13.6% | 4.02 |
| **Outline** | 1.6 | 0.231 | 0.42 | 8.6% | 0.75 + 0.53 |
| The same, with the body in order of fees, not of age | 2.3 | 0.238 | 0.44 | 8.9% | 1.03 + 0.52 |
| The same, but a random push ends at a node that has restored the chunk | 1.7 | 0.242 | 0.46 | 9.0% | 0.63 + 0.55 |
| The same, with only 3 kB ahead of transactions older than 1.125 s | 1.2 | 0.223 | 0.40 | 8.3% | 0.56 + 0.53 |

The last row gains little, because the first missing chunk costs about 60 ms and further ones much less.

Seed 3, 90 s, from `b6d2402`:

| Variant | Needed | Mean, s | Δ, s | Expected | Mean latency of a liquidation, s |
|---|---:|---:|---:|---:|---:|
| **Selection by fee alone** | 0.55 | 0.193 | 0.37 | 7.2% | 3.78 |
| Transactions older than 1.25 s first (`c778023`) | 0.14 | 0.164 | 0.33 | 6.2% | 4.10 |
| Those older than 1.5 s first | 0.06 | 0.161 | 0.33 | 6.1% | 4.25 |
| 1.25 s; a random push ends at a node that has restored the chunk | 0.15 | 0.168 | 0.34 | 6.4% | 4.03 |
| 1.25 s; the producer alternates near and far first copies | 0.06 | 0.162 | 0.33 | 6.2% | 4.20 |
| 1.25 s; a node that restores the body pushes its parity (four times the chunks) | 0.17 | 0.166 | 0.32 | 6.4% | 4.10 |

**Some blocks needed 8 or 9 chunks at every node.** An EB had selected other transactions of their bundles, and its
commit evicted those bundles from the cache. The cache now keeps a weak reference to such a bundle (`b6d2402`).

**Why the outline is signed.** A node can check an unsigned one only by completing the body. Relaying it after that
puts every repair on the path of all later nodes, and relaying it before lets one relay spoil it for them. The
header could cover its hash, but that changes validity. The node key costs 66 bytes and one verification.

### Costs elsewhere

| Case | Δ without outlines, s | With, s |
|---|---|---|
| 12 one-core machines, emulated links, 100 s, alternately, two runs each (with the removed selection of `c778023`) | 0.44, 0.46 | 0.30, 0.31 |
| 150 simulated nodes, 90 s; half of the stake forges unseen bodies | 0.56 | 0.54 |
| The same network; 20% of stake withholds outlines, chunks and bundles | 0.48 | 0.39 |
| The same network; 5,760 tx/s offered | 0.55 | 0.54 |

The simulated rows are from `8434fb7` without the continued push. The real runs orphaned 9.5% and 12.5% of their
blocks without outlines, and 5.5% and 1.4% with them. The busiest node took 0.42 cores either way. With four of eight
processes on the release `2b63fc7`, Δ was 0.35 s at 150 tx/s, and no peer was banned.

What remains:

- Under overload, urgent bundles spread so slowly that a node needs 8 of 12 chunks, and Δ does not improve.
- The slowest blocks follow their parent within half a second. They have mostly new transactions, and their
  chunks share the links with those of the parent.
- The outline trails the header by 25 ms, because each node first sends the header to all its peers. One message
  for both would gain an estimated 12 ms, and delay the header by more. It was not built.
- After a long gap between blocks, the commits exceed the outline's size limit and travel as chunks.

## Packed bundles

The byte budget counted uncompressed bytes, because any relay could change a bundle's frame. Signing the
frame makes its size a fact that voters can check. Zstandard alone gains little on the three or four
transactions that one of 600 origins collects in a second, so the origin first omits the implied hashes
and separates structure from keys and signatures. With 600 simulated nodes, bundles take 0.86 B per byte
of padded 500 B transfers, headers included, and 0.75 B for mixed traffic. Mixed traffic of 2,500 tx/s
for 50 s then landed with nothing refused, at p99 13.5 s (`6c503dd`). References to ids in earlier bundles were
rejected: a bundle must decode by itself.

## Junk

Junk and honest bundles look alike while no EB is certified, so the limit per origin had to be generous,
and 5% of stake could fill the spare capacity of every link. A bundle that certified EBs have passed over
is different. With a limit on those alone, junk from 10% of stake took about 11% of the link (60 simulated
nodes). With such origins also ranked last, it took 4% (40 nodes, 140 s, against the same seed without
spam), and p99 rose from 14.4 to 14.5 s.
On 600 nodes it took about 27% during its first 70 s, because the origins may spend the allowance of a whole
bundle lifetime at once. The spammers' own clients then wait until they resend elsewhere.

Requests go to the fastest peer first, so a near peer with only junk left took the downlink from the regular
bundles of far peers. Junk now has a second pass. Its gain is not established: with 95cf5ef also applied, p99
at healthy nodes went from 39 to 32 s under late data, and from 41 to 51 s under all behaviours (24 simulated
nodes, 150 s, one seed).

An origin's part of the download backlog was bounded by a share of memory, which at R = 100 kB/s let 20% of
stake signal 16 s of backlog. Under late data, 4 of 14 seeds then refused a load of a quarter of R (10
simulated nodes on 1 Mb/s). With a bound that follows R, none did.

## Congestion

Under five times overload, two defences acted against honest pools. Every EB referenced over 1 s of unseen
data, so it was fetched last and bypassed. Bundles arrived out of order and became overdue, which removed
their origins from the download backlog and reopened admission. `hostile-overload` on 16 simulated nodes,
one seed, after 56 s of overload:

| Variant | Landed | Refused |
|---|---:|---:|
| Both defences | 25,864 | 166,410 |
| Overdue after 60 s, not 3 | 42,065 | 399,397 |
| 20 s of unseen data, not 1 | 67,635 | 229,611 |
| Both changes | 89,791 | 362,195 |
| **Both suspended for 30 s after a download backlog of 4 s** | 81,347 | 397,389 |

The last keeps the defences on uncongested links. It lands about 1,600 tx/s with waits of up to 88 s, which
still misses the target. It changed nothing under late data. Under all behaviours, p99 at healthy nodes went
from 51 to 54 s, together with the bound on the backlog above (24 nodes, one seed).

## R

Paced requests obtain 1.02 MB/s of bundles from a saturated 10 Mb/s link (24 simulated nodes), which is less
than version 1's R of 1.1 MB/s. On 600 simulated nodes, 2,500 tx/s of mixed traffic need 0.91 MB/s of bundles
and manifests (10 s of a 20 s run). A genesis of version 2 therefore has R = 1.0 MB/s. An upgraded chain keeps
its R until a proposal changes it.
