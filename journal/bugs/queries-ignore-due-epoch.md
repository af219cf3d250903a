# Pending queries and the feed ignored a due epoch transition

**Found by** a model that read the code.

**Symptom.** Before an epoch's first block, a bundled withdrawal of the new rewards was neither listed nor in the feed, and a plain payment that spent its output got 400.

**Cause.** Only the admission of a transaction with stake actions of its own applied the transition.

**Fix.** Queries, the feed and the search for bundled ancestors use `TransitionCache` too.

**Cost.** Until an epoch's first block, the pending view computes one transition per change of the live branch.

**Tests.** `queries_apply_a_due_epoch_transition`, `the_feed_applies_a_due_epoch_transition` and `the_bundled_ancestors_of_a_payment_are_checked_after_a_due_epoch_transition` fail without the fix.

## The entry node's own admissions

A reviewing tester, a model, found that the entry node revalidated its own admissions only at the epoch's first block, up to 2.4 s after its feed had retracted them.

**Fix.** The first tick of an epoch at which the node may report its chain revalidates every tracked transaction with a stake action. The list follows the clock by at most one service interval, 100 ms, if the work budget suffices.

**Cost.** One pass over the tracked transactions per epoch, and one transition if any has a stake action.

**Test.** `the_list_omits_an_admission_that_an_epoch_invalidates_before_its_first_block` was an expected failure.
