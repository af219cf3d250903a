# A committee for 3,000 pools

## Problem

Cardano has about 2,700 pools. With 3,000 simulated ones, the genesis was refused, because the default 1,000 seats held 51% of stake.
Only the genesis checked that, so a later drift below 75% would have stopped confirmation. With enough seats, no node was ready after 50 s.

## The committee

| Option | Verdict |
|---|---|
| A larger default | Running chains keep their genesis, and a chain whose stake is concentrated pays for seats that it does not need |
| An endorsed parameter | Pools must notice the drift two epochs before it stops confirmation |
| Grow until the seats have 99% of stake | Chosen. `committee_size` stays as the minimum, so a chain with fewer pools sees no change |

The cap is 4,096 seats, or 512 B of signers. Without it, whoever splits stake into many pools could grow every certificate.

The committee now depends on the protocol version of its epoch, which a stored stake snapshot did not have. The API and the restart
commands rebuild past committees from those, so the store keeps the version beside each snapshot.

## The start

A bootstrap node must receive two flights of 1,228 B from each node, which takes 5.9 s for 3,000, and a join times out after 5 s. We first suspected only
that burst. But the overload never ended: a completed handshake reset the address's backoff, and an isolated node redials every 250 ms, so all nodes
repeated the burst together.

| Option | Verdict |
|---|---|
| Dial one bootstrap address first | A third of the load, but one faulty bootstrap node could then supply all of a newcomer's addresses |
| Back off after every failed dial | An isolated node would rejoin more slowly after a partition |
| Back off for 5 to 20 s after a join without a reply | Chosen. A node that answers the handshake but not the join is overloaded |

Simulated, one run each, with three bootstrap addresses:

| Nodes | Link | Before | After |
|---:|---:|---|---|
| 350 | 1 Mb/s | All ready within 11 s | The same |
| 500 | 1 Mb/s | None after 41 s | 436 after 21 s, all after 31 s |
| 3,000 | 10 Mb/s | None after 50 s, at `7a509e5` | 2,434 after 11 s, 2,951 after 21 s, all after 28 s |

The last run had the default `committee_size`, certified checkpoints, and took 10.6 GB. It announced no EB, and lost 13 leader slots of pools that were not ready yet.
