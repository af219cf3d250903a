# Readiness and the signing record

## Problem

On 378f0d6, outside checks got these wrong answers under default settings:

- Two of eight nodes, cut off together, stayed ready and answered 404 for a confirmed payment. Readiness
  needed evidence only once after a start, and a peer's word counted as such.
- Three of four pools on empty disks confirmed a second chain, with a double spend.
- After such pools justified a later round at a lower height, confirmation stopped for good.
- Six silent inbound peers kept a pool from signing, because the sync status took majorities over all peers.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Evidence that a majority shares the chain | A fresh certificate alone; a new heartbeat message; the checkpoint votes | The votes. A certificate alone would make every node unready once 25% of stake is silent. Released nodes send no heartbeat, but they vote, and votes cost no further byte. They name a deep block and no tip, so a node that lags behind most of its outbound peers is not ready either |
| Lifetime of the evidence | 2 or 2.5 rounds | 2.5. With 2, one split vote would make all nodes unready at once |
| Content of the signing record | The finalized height; the newest certificates | The certificates. With a height alone, a pool that crashed before it relayed a certificate would wait for one that nobody has |
| When recorded certificates apply | At the start; once their committee is known | Once it is known. Otherwise the node would not fetch the proofs of earlier epochs, and could not serve them |
| Whose claims delay signing | All peers; outbound peers that answered | The latter, and only while old blocks keep arriving |
| Snapshot sync when every peer prunes | Trust finality and omit the bodies; keep the bodies of two epochs | Keep them, so that every path verifies every certificate. A stalled replay now also starts snapshot sync |

The options that lost were rejected by these arguments, and not built.

## Results

On 40 simulated nodes, with a tenth of the stake cut off for ten minutes of a surge, 9.4% of the rows
used to miss. With bd2887a, clients leave the minority, one row of 1,640,300 expires, and the p99 is 37.0 s
at 5 s blocks.

## Wrong guesses

- **Keeping bodies would be invisible to clients.** The API answered 410 only when an object was
  missing, so pruned nodes began to serve some old blocks. It now goes by the pruned height.
- **A block that conflicts with the signing record is invalid.** Randomized seeds showed honest orphans
  on old disks. They are now excluded without an alert or a ban.
