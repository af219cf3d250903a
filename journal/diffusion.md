# Diffusion

**Problem.** Payload fills 80% of every link. Bundles must reach every node once, at close to the
link rate, while a full ranking block body that no node has seen crosses the same links in 1.25 s.

Except in the last section, figures are **simulated**: 10 Mb/s, three regions, 30-300 ms, 0.05% loss, one seed per row.
"Whole node" rows are `surge simulate` runs. "Isolated" rows run only diffusion and peers on the
simulator's transport, with synthetic 6.7 kB bundles and a full body every 3 s. Both used a
temporary build, not kept, with adjustable constants, arrival traces and Ed25519 stubbed out; the
simulator still charged its cost. Times run from creation until 95% of the nodes have the object.

## Wire roofline

A full packet carries 1,442 of 1,500 B, and the uplink is paced at 99%, so no design can exceed
1,190 kB/s of messages. Bytes received by the median node per 1,000 B of landed payload, whole node,
2,000 tx/s:

| Message type | 40 nodes | 600 nodes, 5% high fees, bodies allowed to fill |
|---|---:|---:|
| Bundles (a node does not receive its own) | 994.3 | 1,023.7 |
| Packet headers, ACKs and handshakes | 59.3 | 62.7 |
| Bundle offers and requests | 9.4 | 12.4 |
| Votes and checkpoints | 2.2 | 12.9 |
| Bodies | 3.3 | 10.3 |
| Manifests | 4.5 | 8.2 |
| Headers and announcements | 4.7 | 5.7 |
| Chunk offers and requests | 1.2 | 2.4 |
| **Total** | **1,079** | **1,138** |

Offered 2,600 tx/s for 240 s, the median of 40 nodes receives 1,100 kB/s of bundles in 1,185 kB/s of
IP bytes, 95% of the link, and about 2,150 tx/s land. The link is the limit.

Those figures precede [compression](catch-up.md). With it, R is the limit, not the link.

## What each mechanism gains

Isolated, 200 nodes, 1,050 kB/s, 12 bodies. Each row changes one thing. The second seed shows the
noise: about 0.1 s for bundles and 0.05 s for bodies.

| Variant | Bundles p50 / p95, s | Full body p50 / max, s |
|---|---|---|
| **Chosen** | 1.62 / 2.12 | 0.79 / 0.91 |
| Chosen, second seed | 1.55 / 2.04 | 0.84 / 0.93 |
| No preference for rare bundles | 1.98 / 2.57 | 0.80 / 0.91 |
| No jitter in the fetch order | 1.61 / 2.03 | 0.82 / 0.86 |
| Neither: oldest first | 2.51 / 3.59 | 0.79 / 0.87 |
| No request limit for peers that report a long queue | 2.14 / 2.73 | 0.79 / 0.88 |
| The origin pushes one copy, not three | 1.64 / 2.10 | 0.77 / 0.86 |
| No receiver pacing | 1.40 / 1.91 | 0.78 / 0.87 |
| Offers every 400 ms, not 100 | 1.60 / 1.97 | 0.89 / 0.98 |
| No near peers | 1.57 / 2.12 | 0.80 / 0.85 |
| 8 peers | 1.48 / 1.84 | 0.79 / 0.92 |
| 16 peers | 1.54 / 2.07 | 0.79 / 0.88 |
| Chunks pushed by the producer only | 1.49 / 2.10 | 0.98 / 1.08 |
| Chunks pushed to random peers, not far ones | 1.63 / 2.30 | 0.89 / 1.00 |
| No second chunk request to a nearer holder | 1.40 / 1.79 | 0.85 / 0.93 |

- **Pacing** costs 0.2 s below capacity and matters above it. At 1,250 kB/s offered to 100 nodes, a
  full body takes 0.85 / 0.98 s with it and 1.66 / 1.91 s without.
- **Flooding** a body that fits one packet cuts its time from 0.43 / 0.54 s to 0.24 / 0.26 s, for
  about 5 kB per node and block. Most bodies in a surge hold only certificates.
- **Near peers, three copies and 12 peers rather than 8** gained nothing here, against expectation.
  The last two stay as margin against faulty peers. Near peers stay only because this simulator has
  no congestion window, which favours long paths; their benefit is unproved.
- Tried and dropped, each within the noise at 60 and 600 nodes: reserving the downlink for a body
  when its header arrives, and offering each chunk at once rather than at the next tick. At 600
  nodes, six push hops gained 0.03 s over three and tripled the duplicates.

Before the [push relay](block-relay.md), with 600 whole nodes at peak, full bodies take 0.90 / 0.99 s, and the
slowest of 25 blocks was adopted in 1.00 s.

## Manifests

A manifest has 25-100 kB, and a plain hash would force store-and-forward from one peer. The EB hash
is therefore the hash of the list of chunk hashes, and manifests share the code for bodies. With 600
whole nodes, the manifest takes 0.83 s and the complete EB 1.29 s (p50; p95 1.9 s and 2.0 s).

## Faults found

- **Oldest first under backlog.** Offers older than 1.5 s were at first fetched strictly by age.
  With one gateway, 8 of 40 nodes, as many as the far region has, stayed 230 bundles behind while
  the others had 25 outstanding. The order now always mixes age, rarity and jitter.
- **One gateway.** It has uplink for about one copy of each bundle. Offering bundles 2 s after the
  push attracted requests, which lengthened its queue, which made more offers precede the spread.
  Peers timed out and replaced it, and 4% of the load had not landed 30 s after its end. The first
  fix diverged too, with a 5 s queue: the limiter for extra copies refilled between bursts. It now
  carries debt, and a push is repeated only if no third node offers the bundle. Whole node, 40 nodes,
  120 s: p99 latency is 37.9 s with one gateway and 37.3 s with five.
- **The request budget was easy to use up.** A hundred EBs without data, peers that refuse their own
  offers, and peers that withdraw chunk offers each took it without delivering a byte. Each case has
  a unit test that failed before its fix.

## Peers that download and do not upload

Whole node, 40 nodes, five gateways, 2,000 tx/s. Faulty nodes offer everything, serve one peer and
delay their own manifests. If a fifth of the nodes do so, the others would have to upload 1.25 MB/s.

| Faulty nodes, duration | Variant | p99 latency, s | Adoption p95, s |
|---|---|---|---|
| 10%, 110 s | **Chosen** | 43.3 | 0.69 |
| 20%, 110 s | **Chosen** | 64.0 | 0.74 |
| 20%, 110 s | Only spare capacity for a peer that timed out in the last 10 s | 5.7% refused | 0.74 |
| 20%, 110 s | A replaced peer is refused for 60 s, not 10 | 60.7 | 0.74 |
| 20%, 110 s | One request at a time for 10 s after a timeout, not 3 | 3.1% refused | 0.74 |
| 20%, 70 s | Upload credit that never runs out | 41.1 | 1.01 |
| 20%, 70 s | Upload credit, earned by delivering (commit 732b65a) | 40.1 | 1.11 |

Credit cannot tell such a peer from an honest one that is catching up: after a pause, adoption p95
was 5.3 s with it and 1.0-1.9 s without. It was removed. The case of 20% remains a miss.

## Catch-up

Requests go to the oldest needed EB first. The chain commits data only after 18 s, so a node that
missed 20 s holds the common tip while it still trails the live EBs.

| Whole node, 2,000 tx/s | Time to the common tip, s | Adoption p95 over the run, s |
|---|---|---|
| 10% of stake paused for 20 s, 40 nodes, two seeds | 2.5, 0.5 | 0.99, 1.92 |
| 10% of stake killed for 20 s, 600 nodes | 0.9 | 2.52 |
| One disk wiped 20 s into the surge, 40 nodes | 14.5 | 0.92 |

The returning nodes download 11-14% more bundles than the others, about all of the spare capacity,
and need 100 s or more to close the gap. Until then they adopt some blocks seconds late. They are
more than 5% of stake, so they can set the adoption figure.

## Real QUIC

On 40 processes at 2,000 tx/s for five minutes, the median node received 1.082 IP bytes per payload
byte (simulated: 1.079). Adoption took 0.23 s at p50, 0.59 s at p95 and 1.27 s at most; few bodies
were full. On 60 one-core machines, before chunks were pushed toward far peers, full bodies took
1.1-1.45 s, where the simulator gave 0.88 / 1.00 s. That gap is not explained, and no process run has
had every body full.
