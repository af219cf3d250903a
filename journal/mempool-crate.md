# The mempool's crate, its pending state and its rules of precedence

## The problem

`surge-protocol` had 54,000 lines, a third of them the mempool's. Five callers of the ledger's
`check_transaction` each stacked pending outputs on a batch in their own way, and four modules decided which of two
transactions goes first. The operator commands used the load generator's HTTP client. None of the changes below may
change what a node does.

## The boundary

The mempool's methods take `Effects`, whose queue holds `Output`s. Those name the messages and job results of every
component, so `Effects` cannot move below the mempool. Only the last option was built.

| Option | Why not |
|---|---|
| `Effects` generic over the outputs | A type parameter on over 150 methods, and the mempool would still compile inside `surge-protocol` |
| Messages and job results as `dyn Any` | A wrong route would fail at run time |
| A struct that borrows parts of `Effects` for each call | It needs a trait for outputs and jobs anyway, and a conversion at each call site |
| **A trait, `Host`, that the mempool defines** | It costs a virtual call per access, and an implementation for tests |

`Host` has 21 methods, which are all that the mempool can do to a node. Its jobs see only the `Store`. The types that
both sides name went to `surge-core`: store records, views, limits, problems, and the identities of peers, jobs and
submissions. `surge-storage` and `surge-runtime` turned out to need nothing else, so they no longer depend on the state machine.

The mempool's tests now run on `TestHost`, which has no CPU shortage and no peer of an older wire version. No test of the mempool
used either. The node's tests and the simulations run the real implementation.

## One pending state

`PendingState` is a batch plus a function that finds pending transactions. Admission, script checks, queries, the feed, the
pool's revalidation and EB selection validate on it. The callers had searched their layers in different orders. That never
mattered, because an id determines the contents of each output.

Two differences remain, because removing either changes an answer:

- **Which transactions are pending.** Admission counts tracked ones and valid bundled ancestors, the feed those that it has reported,
  and selection none, because a block needs its parents applied.
- **When the stake actions of ancestors apply.** Admission applies them first, with a cache. Queries and the feed apply them only after a stake rule
  has failed. So only admission refuses a child that registers the same account as its parent.

I expected the review's 1,100 lines to go. They were its estimate for the stored expiries too, whose removal changes documented behaviour. The overlays
were 5 to 15 lines each: the change removed 187 lines and added 202, comments included.

## The rules of precedence stay four

They order the same two transactions differently, on purpose. Let an earlier spend of a script's output pay the minimum fee F, and a later one follow within a second:

| The later one's node has the earlier one | Rule | Later fee 1.05 F | 2 F | 3 F |
|---|---|---|---|---|
| In its own queue, unsent | Replacement | Refused | Wins | Wins |
| In a received bundle | Reservation | Refused | Refused | Admitted, and wins |
| Not at all, so both reach a producer | Contest | Wins | Wins | Wins |

The fourth rule orders a reader before a spender, and both land. One comparison would need the rule as an argument, and would replace
`rank.is_urgent` and `fee.cmp` with more code. One threshold for all would change behaviour: that of the reservation lets the first arrival beat
a batcher's double fee, and that of the contest lets any late rival undo a chain of settlements ([conflict-rules](conflict-rules.md)).

So they share one module, `precedence`, whose table states them side by side, and their common tests for an urgent fee and for a script's output.

## The operator commands

`surge-client` has `NodeApi` and the key files, and `surge-operator` the commands. A crate of their own is what keeps them from the testbed, which the binary also links.

## Evidence that nothing changed

Simulated with 10 nodes, seed 1 and release builds. `report.json` and `transactions.csv` were identical, byte for byte, before the split, after it, and after the
pending state and the move of the rules. The later split of `admission.rs` and `scripts.rs` was compared with its own parent in the same way.

| Scenario, shortened to | Rows |
|---|---:|
| `exchange/cancel-30-percent`, 40 s of surge | 80,241 |
| `outages/exchange-crash-30-percent`, 60 s of surge with a 30 s outage | 119,676 |
| `traffic/conflicts`, 30 s of surge | 66,013 |

One internal value changed: the feed lists the address of an input that is also collateral once, not twice. Its readers treat that list as a set.
