# Selection with dependencies, and one view of pending transactions

## Problem

With Minswap's validators at 200 swaps/s beside 1,700 transfers/s, commit `2b63fc7` settled 3-6% of the
swaps and landed about 40 tx/s. 120 chained transactions per node, with 400 reference inputs each, stopped
all transfers and paid nothing.

A selection had a work budget that counted failed attempts. It tried descendants before their parents,
and transactions with stake actions for EBs, and each failure was charged for all its inputs. At half
of the budget it excluded the origins that had failed, with their honest clients. Nothing was remembered,
so the next selection failed in the same way.

Queries had a related fault. Admission searched the bundles for parents, the API only a copy of the node's
own valid transactions, and an exhausted work budget suspended valid ones, which removed them from that copy.

## Options

Only the last was built; the others were rejected by calculation.

| Option | Why not |
|---|---|
| A cheaper test for a missing input, with no state | It raises the threshold. 100,000 candidates at 0.3-5 µs each are 30-500 ms per selection |
| A dependency graph of all transactions, updated at arrival | A second ledger check of every transaction on every node, although one node in 600 selects, and nearly all transactions are selected within 2 s |
| Examine only what remains after 3 s, and index it by the output that it lacks | Chosen. It costs nothing in an ordinary surge |

## Design

- A failed attempt no longer counts against anything that a valid transaction needs. Its cost is bounded
  otherwise: unexamined candidates by 3 s of the link, and failures with a common cause by a set of known missing
  outputs, which needs no ledger lookup.
- A blocked transaction keeps the index of the dependency that it lacks. Without that, 400 parents that land one by one cost
  80,000 lookups for one child.
- A child in a later bundle is only marked ready. Selecting it at once would pull a chain's 500
  bundles into an EB, each paid in full for one transaction.
- Blocked children have never been validated, so one selection releases only as much work of them as it has selected, plus an eighth of its limit. Otherwise a
  root with 100,000 invalid children would make each body time out, and so never land and never be examined.
- Blocked bundles could also fill the pool, which then ignored new ones. A full pool now drops them.
- Queries and admission validate bundled transactions on demand with one resolver. The indexes by id and by input
  are built at the first lookup, and dropped once their upkeep has cost more than a rebuild.
- The API's copy carries its own chain and branch. With separate notifications, a bundle could leave the copy before
  the block that commits it was visible, and its outputs would be missing for a moment.

The model test found one fault in the first version, at seed 138: a transaction that was replaced at this
node, but bundled by another, was listed although its status was `expired`. The copy now holds expired
transactions too, as hidden ones.

## A chain that falls behind

In one simulated run with a single gateway, p99 grew by 0.3 s per second while p50 stayed at 4 s. The cause was found by reading, and
confirmed only by a unit test. Once a chain is behind, each of its bundles has little else to select. Old bundles come first, when the EB has only
its allowance of 256 kB, so an EB advanced the chain by 16 bundles while 60 arrived each second. Selection now returns to
those bundles after the full ones, which justify more.

## Result

On four processes with 10 Mb/s links and commit `64d2a5b`, all 23,930 of 200 Minswap swaps/s settled beside 1,700 transfers/s, with a p99 of
14.0-14.5 s from order to settlement in the four markets. Beside the chains with 400 reference inputs, all 17,989 transfers landed within 35 s.
Zero withdrawals in EBs came with the same build, so these runs do not separate the two gains.
