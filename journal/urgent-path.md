# The highest fees must be the fastest

## Problem

On 600 real nodes at `7a509e5`, 148 of 226 bodies were empty, because their producer awaited an EB that it had not validated.
EBs meanwhile left the highest fees to bodies, without a timeout. Those waited up to 41 s, and payments at most 16 s at p99.

## The argument

Any block that could commit an EB could carry its transactions itself. So a body is never the later path, and leaving urgent
transactions to bodies is right, provided that bodies take them. That also holds for a child of a pending EB: no EB can land it before
the block that commits its parent, and that block's body can. What keeps a body empty is only the risk of voiding an EB whose content is unknown.

Two rules of consensus would remove that risk, and were not built. A commit that skips conflicting transactions no longer applies a whole EB,
so a certificate would not vouch for its write set. A body whose transactions yield to the uncertified branch needs that branch's data to be executed.

## Options

All figures are simulated. `a24b8c2c` has every design behind the environment variables `AWAITED`, `RESERVE`, `STALL` and `LINK`.
The scenario is `scenarios/exchange/slow-validation.toml`, with the minimum gap, seeds 1 and 2, from 30 s on. Times are seconds,
and a liquidation's counts from its price update.

| Design | Liquidation p50 / p99 / max | Payment p99 | Bodies under 3 kB, of 147 | EBs certified |
|---|---|---:|---:|---|
| Empty bodies, as before, with a timeout of 4 s on the reserve | 4.0 / 8.6 / 10.3 | 6.6 | 71 | 299 of 521 |
| Empty bodies, and EBs take urgent transactions | 4.7 / 6.4 / 7.4 | 6.1 | 79 | 293 of 519 |
| Fill the body only if every awaited manifest has arrived | 2.7 / 8.1 / 10.2 | 6.2 | 32 | 302 of 547 |
| Always bypass an unvalidated EB | 2.5 / 4.2 / 5.2 | 6.4 | 6 | 286 of 638 |
| Fill the body, and ignore EBs without a manifest | 2.4 / 4.0 / 4.4 | 6.2 | 6 | 293 of 537 |
| **Without a manifest, take only what an EB leaves to bodies** | 2.4 / 4.2 / 4.5 | 6.3 | 6 | 292 of 545 |
| The same, with a reserve of two thirds of a body | 2.5 / 4.8 / 5.1 | 6.2 | 5 | 298 of 542 |

On seed 3, which was not used for tuning, the final rules have 2.4 / 4.3 / 5.4. Ignoring an unknown EB is as fast here, but would take
old and chained transactions that such an EB holds. Bypassing wastes a hundred more announcements.

**Wrong guess.** We expected a manifest to arrive within half a second, so that the exact design would suffice. A fifth of the bodies stayed empty.

**Without the gap** the gain is smaller, because this load's urgent 20 kB/s equal what bodies carry. On 24 nodes, one seed each, and ignoring EBs without a manifest,
liquidations went from 5.7 / 14.7 / 25.6 to 4.3 / 13.7 / 18.7, and prices from 5.0 / 21.5 / 35.1 to 3.1 / 12.2 / 17.1. Without any reserve,
liquidations had 5.4 / 11.8 / 12.9, a better tail: a transaction that misses a full body draws the exponential wait twice.
Leaving children of pending EBs to bodies raised the liquidations that land there from 37% to 69% in that run, but not their speed.

## What a conflict costs

A body that conflicts with an awaited EB is valid, and the first follow-up announces the EB's other transactions again. On seed 3,
2 of 70 blocks named an EB that some node found in conflict. In a fee war, producers disagree on which transactions fit a body: 5 of 31 blocks did.
Most of those EBs were under half a second old and had no manifest yet, so a block now bypasses such an EB, which left 3.

A certified EB is never put at that risk, so a producer that has not validated one still forges an empty body.

## Overload

Twice the capacity for 60 s on 12 nodes, one seed per row unless stated. Clients raise refused fees, so thousands of transactions a second are urgent.

| Build | Gap | Liquidation p50 / p99 | Δ |
|---|---|---|---:|
| Before | No | 9.0 / 19.7 | 0.31 |
| Filled bodies, and credit for the bundles that they carry | No | 3.9 / 10.9 | 0.55 |
| Also a sixteenth of the downlink for urgent bundles | No | 4.0 / 12.5 | 0.46 |
| Filled bodies and credit | Yes | 2.6 / 8.4 | 0.67 |
| Also that sixteenth | Yes | 2.6 / 10.8 | 0.55 |
| The final rules, another seed | Yes | 2.4 / 9.5 | 0.56 |
| With the [new admission](../docs/congestion.md), that seed and a new one | Yes | 1.6 / 6.0 | 0.58 |
| The same, the new seed | No | 3.3 / 13.0 | 0.34 |

We expected the link's share to cut the tail. It did not, and stays only because it lowered Δ in both pairs: a body spreads slowly if peers lack its transactions.
The target of 8 s is met only with the gap and the new admission. Under the old one, the slowest liquidations entered at nodes whose execution lagged by 4-6 s, or met producers that lacked a certified EB.
Both follow from saturated links. Half of all bundles also carried the urgent flag, which is all that an offer tells.

The credit was found by reading. A bundle that bodies had carried stayed charged to its origin for 120 s, which ranks a busy liquidator's gateway with spam.

**Cost.** Full bodies use saturated links. In the first 45 s of a fee war at 2.5 times the capacity, on 10 nodes, 2,159 and 1,871 tx/s landed, against 2,270 and 1,962
with empty bodies, and Δ was 0.57 s instead of 0.44 s.

With a quarter of a core on 8 nodes, 1,190 and 1,231 tx/s landed, against 1,222 and 1,246.

## Without a quorum

The lane now counts as stalled after 6 s without a certificate, not only when its branch fails after 13 s. An EB then leaves enough for all bodies until its own
deadline. With a third of the stake down for 60 s, bodies were 99% full, against 91%. If the first overdue branch holds nearly the whole backlog, a body takes from it.
Doing that to every overdue branch would starve a quorum that needs 7 to 11 s.

With the exchange load and 30% of stake down, liquidations still wait 36 s at the median: the urgent load exceeds what the remaining blocks carry.

## Limits

- Only a body takes an urgent child's ancestors along. If better fees fill the bodies, the ancestors wait for an EB in their own order.
- EBs take over a transaction that blocks have skipped for 8 s. At a low load, where producers fill their bodies with other data, that cut the p99 from 68 s to 13 s.
  With 4 s, the slowest liquidations of an overload were those that had just moved to an EB.
