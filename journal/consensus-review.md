# Review of protocol version 2

## Problem

Version 2 changes adoption, checkpoints, the relay and the ledger at once. This review compared the code
with each claim of `docs/security.md`. Every fix in the first table has a test that failed before it.

## Fixed

| Fault | Effect | Fix |
|---|---|---|
| Withheld nominations could be collected | Each reverted up to 128 blocks, all within one cool-down | A new nominee needs a nomination in the previous round (6630f70) |
| The cool-down had a fixed duration | Up to three reversals in one race of 4,320 blocks | It also lasts that many blocks (24b3763) |
| Adoption shared execution's window of 32 blocks | Withheld data kept a node off a longer fork | One window each (7208a46) |
| Verified headers never learned the next stake snapshot | A lag far below one epoch stopped adoption and forging at the boundary | Execution passes the snapshot to the descendants (7208a46) |
| A node with a stalled replay left catch-up once it had adopted the justified block | It answered from a state older than its checkpoints | It must have executed that height (888ce7b) |
| Peers of version 1 report no clock, and did not count | One false report stopped every smaller upgraded pool from signing | Their stake counts against a disagreement (42384d2) |
| A validated EB was not checked against a block that snapshot sync skipped, or that was selected and confirmed during its validation | An honest producer could commit it, and forge a void body | It is validated again on the confirmed state |

### Collected nominations

Over 25% of stake withholds the nomination of round r, and publishes the next certificate, which has no
nominee. It then wins a fork, lets the pools nominate a block of that fork, and withholds that too. Only
the first fork needs a lead of 21 blocks: the same leader slots sign every later one. No cool-down starts
before the first release, and each later release has a higher round. The model checker found this once it
had the property that all nominees which can still take effect lie on one chain.

| Option | Verdict |
|---|---|
| Give a late nomination no weight | A release at the deadline splits the honest pools, and the adversary then balances the two chains |
| Start the cool-down when a pool leaves its own nominee | The losing side of an honest partition would start it |
| Weight only the nominee of the newest certificate | Two interleaved sequences of withheld certificates switch the weight on and off without end |
| Renew the newest nomination before naming a new block | Chosen. The public renewal supersedes every withheld nomination |

The first three were rejected by argument. The fourth holds for 8 rounds (1,084,316 states), and with
partitions the other properties hold for 6 (602,444 states). After one missed round it costs nothing,
because the next link carries the renewal. After more, it costs one round.

### The cool-down's length

The stake bound assumes one reversal per race. An adversary near that bound halves the chain's growth, so
4,320 blocks take six hours, and the cool-down took three. The same calculation gives 42.6% for one
reversal, 41.8% for two and 41.0% for three, against 42.1% for Praos at 2,160 blocks.

### Found by reading

Each of these fixes has a test, which was not run against the earlier code.

| Fault | Effect | Fix |
|---|---|---|
| A node loaded a body's EBs before it checked their order | A void body could list 24 MB of old certified EBs | The order is checked first (1caf0f3) |
| The limit on equivocating headers counted executed blocks | While execution lagged, each connection could add one more body per election | It counts adopted blocks (15eefac) |
| The checker modelled the cool-down as a duration | It could report a legitimate cool-down | It also counts blocks (deae971) |

No node keeps the EBs of an out-of-order body, so backfill must not wait for them. A snapshot import
derives the order from the last committed EB and the authenticated voidness of each block, and stores an
empty list of EBs for such a body.

## Not fixed

These were found by reading. None was reproduced or measured.

- **Zstandard decides whether a packed bundle is valid.** Library versions that differ on a malformed
  frame would disagree, and a node that cannot decode a certified bundle would stall.
- **A joint endorsement counts current stake**, not a snapshot. Whoever can delegate three times all
  delegated stake can split released nodes from new ones at once, two epochs before it controls the chain.
- **The peers' stake confirms a clock step**, even if none of them was drawn by stake. It needs a wrong
  local clock first.

## Read without a finding

Voidness from bundles, write sets, earlier validations and snapshots; certificate checks on each path;
`valid_until` and the commit order across the activation; the budgets; write set segments of version 1;
parity chunks; vote routes; read errors of the UTxO table; both transaction decoders; the Plutus machine, its
result cache, the BLS calls, and collateral in diffs and write sets.
