# Sync status, branch choice and drafting

## When a node may sign, and when it may answer

**Problem.** A network in which every node restarts must resume, so "synced" cannot require a recent
tip or a synced peer. The first rule was: the node has the tip and checkpoints of most of its peers.

**What failed.** The promise audit restarted two nodes on empty disks so that they reached only each
other. Both were synced at height 0, and answered 404 for confirmed transactions.

| Option | Result |
|---|---|
| Answer clients only after a checkpoint justified since the start, or with the tip of a peer that has one | Fixed it. A simulation test then failed: nodes that restarted quickly, while too much stake was down for a quorum, answered 503 until it returned, 103 s later |
| The same, unless the stored checkpoint is under two rounds old | Chosen. Both cases pass, and 300 random seeds |
| Accept a chain that grows at half the full rate as evidence | Not built: 40% of stake reaches that rate by chance too often over three minutes |

Signing keeps the weaker rule. What remains: after a long outage of every node, with over 25% of
stake still missing, the chain grows but no node answers clients.

## Follow-ups may skip an index

The design made follow-up `i` the child of `i - 1`. A producer with nothing to announce in its header
could then announce nothing for its whole tenure. The index now only fixes the time. A commit still
needs its parent to be the last committed EB, so two children of one parent cannot both apply. The
gain was not measured by itself.

## Drafting ahead of the slot

**Problem.** On 60 one-core machines, each producer's slowest draft took 0.07 to 1.57 s (median
0.28 s). That time counts toward Δ, and toward the 1 s in which an announcement must arrive.

**Change.** Draft 500 ms early, draft again if the tip changes, sign at the slot. The first node then
adopted nearly every block within 0.06 s of its slot. Other changes shipped in the same run, so its
fall in median adoption from 1.17 s to 0.29 s is not due to this alone
([real-machines.md](real-machines.md)). It adds up to 0.5 s to a transaction's latency.

## A node that trails the lane

**Problem.** After an outage a node reaches the tip while it still lacks up to 20 s of pending EBs.
Its mempool took the late data for overload and answered 425, which is a miss.

**Change.** It answers 503 instead, so clients use another node. With a threshold of 9 s, 13 healthy
nodes of 60 began to answer 503 within eight seconds of each other. The likely cause is that clients
resubmit everything pending when they move, and on those machines that traffic shared the capped link.
The threshold is now 14 s.

## Priority of missed blocks

**Wrong guess.** Blocks older than 6 s were requested as history, on the theory that twelve peers
with a tenth of their uplink spare would fill one downlink. On real machines the tip of a restarted
node stalled for 24 to 27 s while its link carried newer bundles, and six nodes took 11 to 70 s to
sync. With blocks up to 180 s old ranked as certified data, six paused nodes followed the same
schedule within 3 s of each other, limited by their links.

Since [write sets](catch-up.md), every block that the node has not applied ranks as certified data,
whatever its age. Only backfill is history.
