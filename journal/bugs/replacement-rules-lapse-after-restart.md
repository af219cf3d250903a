# The replacement rules lapsed after a restart

**Found by** the history and mempool testers, both models.

**Symptom.** After a restart, a bundled payment could be replaced, rivals with half the fee were admitted, and a ready node answered 503.

**Cause.** Only the current stage showed that a transaction had been sent. While admissions were loading, only refusals were withheld, and readiness ignored the load. An entry that awaited its revalidation did not hold its inputs.

**Fix.** An entry remembers that it may be on the network, which holds for all that are read from disk. While admissions load, the node admits nothing and reports the problem `loading_admissions`. A rival of an entry that awaits revalidation gets 425.

**Cost.** A payment that was still queued at a restart can no longer be replaced, because its record does not tell. A node is ready only after the load, whose job now has the priority of an answer.

**Tests.** `node_is_not_ready_until_it_has_loaded_its_admissions`, `a_bundled_payment_cannot_be_replaced_after_a_restart` and `a_cheaper_rival_is_refused_until_an_admission_is_loaded_and_revalidated` fail without the fix.

**A chain of certificates.** A further tester, a model, restarted a node with hundreds of chained delegations, whose revalidation exceeds the work
budget. Only the first deferred one held its inputs, and cheaper rivals displaced its descendants. A deferral now extends to them
(`descendants_that_await_revalidation_hold_their_inputs`). The node is ready only once they have a verdict.

Once such chains took linear time, that test no longer exhausted the budget, and passed with the rule removed.
`descendants_hold_their_inputs_while_a_rollback_exhausts_the_revalidation_budget` asserts the exhaustion.
