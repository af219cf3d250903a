# Catch-up during a surge, and compression

## Problem

A node replayed every bundle that it had missed, with the eighth of its link that the surge left. A
60 s partition took 217 s to converge (simulated). On 600 machines, a 10 s power loss took up to 125 s.

## Options

| Option | Bytes per missed transaction | Verdict |
|---|---|---|
| Replay the bundles | 540 | The old behaviour. It meets 60 s only for outages under 28 s |
| Follow the live data first, then fetch a net state difference with the spare link | About 50 after a short outage, calculated | Not built. 35 s of spare link hold about 4.5 MB, which a 20 s outage already needs |
| A net state difference over the whole link | About 12 after ten minutes, calculated, because most outputs are spent again | Not built, see below |
| **The write set of each EB** | About 75 to 95, from the rate of catch-up | Chosen |

The net difference is the only option that fits a ten-minute outage into a minute. It was rejected for
four reasons:

- The lattice hash checks only the whole difference, so a node cannot tell which peer lied.
- Peers keep no state older than their confirmed block. Each would have to merge a million transactions
  from disk, at peak load, for every returning neighbour.
- The node would lack the order and the ids of the skipped transactions. Every status query, the
  mempool's expiry and the strictly sequential store would need a notion of a gap.
- The node could not admit anything until the backfill ends, which may be after the surge.

A write set yields the same `LedgerDiff` as validation does, so nothing above the chain knows the
difference. Its hashes are in the manifest, so each segment is checked alone and a liar is identified.
The price is 34 B per 128 kB of bundles, and one more hash per transaction for producers and voters.

## Results

At 2,000 tx/s. The first row has only this change; the others also have compression.

| Outage | Network | Before | After |
|---|---|---:|---:|
| Pause of 30 s; of 120 s, transfers only | 20 simulated nodes | | 4.1 s; 17.4 s |
| Pause of 30 s, a tenth of the stake | 60 machines | 25 to over 85 s | 6.2 s |
| Power loss for 10 s, a tenth of the stake, with the faster restart | 60 machines | 74-197 s | 8.3 s |
| Partition of 600 s, mixed traffic | 20 simulated nodes | | **114 s** |

**The ten-minute outage misses.** It needs at most 48 B per transaction, and the id alone has 32. A
dictionary of the addresses that the requester knows would save about 20 B, for an estimated 70 to
85 s, so it was not built. [Snapshots](snapshots.md) later closed this gap.

## What went wrong

- A full fallback to bundles on an ambiguous 5-byte prefix was the first plan. A client can grind such
  a collision in a million hashes, and so would have switched catch-up off. The fallback is the full
  form of the write set instead.
- The store deleted any object that arrived after its block's confirmation, once its lease ended. That
  also affected the repair of a missing record.
- Review found that an empty segment could stall an EB, and that false segments could cost quadratic
  work ([design-review.md](design-review.md)).

## Many small EBs, and one peer with the history

The audit's `pruning` phase wipes one of 8 processes after 530 s at about 85 tx/s. Links have 2 Mb/s, epochs last 80 s, and
six of its seven peers prune. It converged in 108 s. A snapshot crosses only one epoch boundary, so the node replays.

We first suspected that limit, and considered a snapshot across epochs. Counting bytes made it unnecessary: the node needs
2.6 MB of write sets, 1.1 MB each of manifests and bodies, and 0.3 MB of headers, which is 24 s of its link.

| Change; each row adds to the one above | Audit | Simulated: 500 s at 115 tx/s, no pruning |
|---|---:|---:|
| None | 108 s | 79 s |
| 42d7ae5: query no peer twice before all others; ask peers that refused a segment last; limit downloads to 64 segments instead of 8 EBs; request no bundles in the 100 ms before an EB switches to its write set | 62 s | 57 s |
| 04e7651: fetch the next epoch's headers during the replay, from one peer; prefetch at most 48 missing EBs; request no gossip or history meanwhile | 49 s, 49 s; 50 s on 10e78c3 | 53 s |
| Not kept: switch to write sets before old manifests arrive | 55 s, 48 s | |

The changes within a row were not measured alone. The causes:

- A pruned peer is idle, so it looked the fastest, and its exclusion ended before the one holder had been asked.
- The next epoch's headers waited for the execution of the whole epoch, although its first block reveals the stake. The
  pipeline drained at each boundary, and every peer then sent the same headers, about 1 MB too many in all.
- By calculation, a peer evicted offered manifests from its cache of 128 before their turn.

Large EBs are unaffected. On 10 simulated nodes, a ten-minute pause took 47.5 s before and 48.4 s after, and the relay behind a
gateway 39 s and 36 s.

The node now receives 10 MB in 49 s, so the link is nearly full. 2 MB are bundles, which origins push unasked. The first dozen blocks
still take 10 s; the last row was a wrong guess at the cause. Replay is about ten times as fast as the chain, so an older chain
with such short epochs still misses 60 s. By calculation, a sole holder of the history also drops the requester for its
overhead after over a minute of small EBs at the highest rate.

## Compressing bundles

The records of the first 600-machine run showed the median uplink at its cap throughout. The network
had about 3% of slack, not the 12% that the downlinks suggested.

**Wrong guess.** Transactions are hashes, signatures and random padding, so compression had been
dismissed; the later estimate was 10%. Zstandard on each bundle gave 19%: IP bytes per payload byte fell
from 1.075 to 0.871 (simulated, 40 and 30 nodes), and from 1.082 to 0.876 on 40 processes. The
transactions of one bundle share their framing and asset names, and a busy trader repeats its key and
address. On 600 machines, whose bundles are smaller, it is about 0.91 against 1.12.

The gain depends on the traffic, so R and all limits still count uncompressed bytes. Signing the
compressed form would have raised capacity too, but then 12 MB of budget could expand without bound.

## The last nodes of a region

**The question.** Four of 120 nodes converged 61 to 77 s after a partition of 120 s on 600 processes. Why are they last, and does a snapshot beat the replay? Small networks have no such nodes, and one
busy machine needs half an hour for one simulation of 600, so a few borrowed machines simulate it with several seeds.

**The wrong guess** was the mesh: a last node would have too few peers outside its region. Simulations of 200 and 300 nodes had no last nodes at all. Each node found about seven such peers within 14 s, and all
were done within about 8 s of each other, 42 s after the partition on 300 nodes. The two simulations of 600 were stopped before the partition ended.
A snapshot, forced by a threshold of 5 s, ended about 4 s sooner. Its cost grows with the UTxO set, and it leaves a history gap, so the threshold stays.

**The cause** was in the run's own metrics, which we should have read first. The four nodes were on four of the five machines from which other tenants took most, 27 to 52%. Three of them executed blocks for 28 or 29 s of the
last 30, on one thread. Even the median node needed 24 s for that, or about 70 µs per transaction, where the simulator assumes far less. The fourth had chosen a snapshot, and decoded it for 30 s.

A node that catches up confirms old blocks at once, so most inputs of a write set are on disk. Each was found by its prefix, which no filter helps with, in every run of the store. It was then looked up alone, through the filters of all layers.
The searches now run on the helper threads, once per EB, and the lookups in one batch per segment.

| A node of five that was paused for 60 s in the surge; one run each, on a busy host | Executing about 90 blocks | Serial CPU | All CPU |
|---|---:|---:|---:|
| Before | 11.6 s | 5.8 s | 6.8 s |
| Not kept: the lookups of each segment on the helpers too | 6.6 s | 2.1 s | 7.6 s |
| Kept | 5.3 s | 2.9 s | 6.7 s |

The second row wakes the helpers four times as often, which costs most on the starved machines that matter here. It differed in one call, and has no commit. The kept code also records the positions that it reads, as validation does, which came after these runs.
