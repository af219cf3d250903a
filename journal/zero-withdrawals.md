# Zero withdrawals, and what voters check

Exchanges run one script per batch by withdrawing zero. Only ranking blocks could carry such a transaction, which
capped an exchange at about 35 swaps a second.

| Option | Result |
|---|---|
| Lift the restriction | Splits consensus. A commit from bundles validates again and sees the account as it is then; one from an earlier validation or a write set does not |
| Check the account at each commit | Not built. Write sets would need the accounts, and any reward could void a certified EB with all its descendants |
| Validity ignores the account, and voters check it in the anchor's state | Chosen |

A ledger batch checks the account by default, and only the validation of an EB opts out, so selection cannot forget
the check. The test commits random histories by all three paths, and requires that it saw unregistered, empty and
rewarded accounts, each within the anchor's epoch and after it. On real processes at `2792bd0`, all of 4,000 zero
withdrawals landed within 60 s.

## Voters must refuse what commits refuse

Voters compared an EB with the last committed one by slot, and commits compared them by anchor height and index. A
follow-up of an old anchor satisfies only the first. It got a certificate that no block could use, producers built on
it, and 5% of stake stopped all landing for 130 s. Both now call `check_eb_order`. With that fault on 20 simulated
nodes at 2,000 tx/s, every transaction lands, with a p99 of 20.7 s.

The first test of the fault asserted only the latency, and passed with the old rule too: a bypassed branch often
outweighs the stale one. It now asserts that no stale EB is certified, and fails with the old rule.

## Claims that were corrected instead of implemented

| Claim | Why the code stays |
|---|---|
| A confirmed block confirms each EB that it lists | A void body lists EBs without applying them. Applying them would change the history of version 2 |
| A withheld nomination always starts the cool-down | Just after a start, a chain that is still being replayed also omits the nominee, and every certificate is late. A common power loss could then stop confirmation for three hours. **Reversed in f8a3c71:** restarts permitted repeated reversals, which weakens Praos. The stored headers tell a fork from a replay, so such a pool now uses them |
| The cutoff slot keeps checkpoint votes from splitting | A producer can deliver an old block at any cutoff. The split costs one round, which is now a listed weak point |
| A producer cuts an EB that has a much younger certified descendant | The flag was set and never read, so no measured run had that rule. It is deleted |
