# Deferred execution

## Problem

A transaction waited a fixed 18 s between its EB's announcement and the earliest commit, because a node
could adopt an RB only with the EBs that it commits. The p99 of the surge was 45 s.

All figures here are simulated: 2,000 tx/s of mixed traffic, 10 Mb/s, Zipf stake, seed 1, one run each of
150-300 s. Such a run has about a hundred blocks, so its p99 mostly reflects its longest gap. A change to the
genesis also changes the leader schedule. Compare medians, or runs with the same genesis.

## Options

| Option | 40 nodes, 125 ms slots, 20% of stake offline: p50, p99 |
|---|---|
| Execution inside adoption, commit after 18 s | 23.0 s, 37.4 s |
| Deferred execution, commit once certified | 6.8 s, 15.9 s |

A third option keeps execution inside adoption and commits early with votes of 95% of stake. It was not
built. With over 5% silent it equals the first row, which is protocol version 1 with the shorter slot and
an EB every 3 s, and it leaves Δ exposed to withheld data.

## What differs from the first design

- **Everything that headers and the body decide makes a block invalid, not void**: the commit window,
  `valid_until`, sizes, and the order within the body. If the window were checked only in execution, a block
  could be adopted that lists an EB whose data every node has deleted.
- **A void body's EBs are stored for good.** The first design said that such a block references nothing. But a
  conflict shows only in the EB's data, so a node that replays the chain would wait for it forever.
- **The state has a hash chain over the outcomes of all ancestors.** A node that syncs from a snapshot read the
  skipped blocks' state hashes from their children's headers. It now also needs to know which were void,
  or it would index their transactions as confirmed.
- **At most 24 commits per block.** Otherwise a body of certificates would take longer to adopt than any
  body of transactions takes to execute.

## Each change

| Change | Nodes | Result |
|---|---:|---|
| Deferred execution and 125 ms slots (`025f867`) | 30 | p50 7.5 s |
| An EB every second, and bypassing an unvalidated EB under 1 s old (`8913e7e`) | 30 | p50 7.0 s. A fifth of the announcements are now bypassed, which wastes their manifests |
| [Routed votes](vote-diffusion.md), with the block relay and sealing of that time (`23056a8`) | 40 | p50 6.4 s. The certificate takes 3.19 s, of which 3 s are the equivocation wait |
| Fetching the body of a block that loses a tie (`e6f091f`), 10% equivocating | 40 | p99 from 21.3 to 20.1 s, on one leader schedule |

Faults on 40 nodes at `23056a8`, all on one leader schedule. Nothing was refused, and no honest block was
empty because of lag:

| Fault | p50 | p99 | Δ |
|---|---:|---:|---:|
| None | 6.4 s | 12.5 s | 0.24 s |
| 10% killed for 30 s | 6.5 s | 13.4 s | 0.24 s |
| 10% equivocate | 6.9 s | 14.3 s | 0.43 s |
| 10% forge conflicting RBs | 7.1 s | 14.4 s | 0.43 s |
| 20% withhold votes | 7.5 s | 13.1 s | 0.25 s |
| 20% withhold data | 7.9 s | 18.4 s | 0.42 s |
| 20% forge void bodies | 7.7 s | 18.8 s | 0.45 s |

## Unseen data

We expected withheld data to show as execution lag. It did not: honest producers bypass a slow EB before it
is certified. The harm was that nodes fetched its data ahead of new bundles, and kept doing so after the bypass.

| 20% of stake announces unseen data, 30 nodes | Refused | p50 | p99 | Wire ratio |
|---|---:|---:|---:|---:|
| Every live EB outranks unreferenced bundles | 2.8% | 11.7 s | a miss | 1.06 |
| An EB that lacks over 1 s of R, or is abandoned, gets spare capacity (`d570dac`) | 0 | 7.2 s | 19.6 s | 0.90 |

A fixed twentieth of the link gave the same figures, but then an honest EB of 2 MB that nobody had been offered
missed its votes on an idle network. So such EBs also get what other bundles leave of half the link.

The rule does not apply without deferred execution, where that data may count toward Δ.

## Clocks

A third of the clocks 500 ms ahead or behind needed no change: p99 13.5 and 15.1 s on 200 nodes, over 90 s. With
900 ms and round trips of 300 ms, the fast third saw every other pool's announcements as late. Correcting clocks
from peers would let them set the time. Sending follow-ups early is harmless even if the peers lie, and changes no
window (`88f42ce`): on 20 nodes with seed 201, p50 fell from 35.5 to 8.6 s, and p99 from 64.9 to 19.8 s. It gives up the
announcement in the header and half a second of bundles, so it applies only while peers' clocks are ahead.
