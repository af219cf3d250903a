# A long pending chain stalled the event loop

**Found by** the mempool tester, a model.

**Symptom.** With a chain of 30,000 payments, a higher fee at its end or 1,000 spends of its first input stalled a node for up to half a minute.

**Cause.** Release walked all queued ancestors for each transaction. Replacement collected all descendants of a rival before it looked at their stages. Neither was charged to a budget.

**Fix.** Release keeps its path between transactions, so it walks a chain once per tick. Replacement stops at the first transaction that may be on the network, and its traversal is charged to admission's work budget.

**Cost.** A replacement of over 50,000 transactions gets 425, and so does one of over 400 while that budget is exhausted. The length of a chain has no limit of its own.

**Tests.** `searches_for_the_descendants_of_a_rival_are_charged_to_the_work_budget` fails without the fix.
