# Pending queries and the feed ignored a due epoch transition

**Found by** a model that read the code.

**Symptom.** Before an epoch's first block, a bundled withdrawal of the new rewards was neither listed nor in the feed, and a plain payment that spent its output got 400.

**Cause.** Only the admission of a transaction with stake actions of its own applied the transition.

**Fix.** Queries, the feed and the search for bundled ancestors use `TransitionCache` too.

**Cost.** Until an epoch's first block, the pending view computes one transition per change of the live branch.

**Tests.** `queries_apply_a_due_epoch_transition`, `the_feed_applies_a_due_epoch_transition` and `the_bundled_ancestors_of_a_payment_are_checked_after_a_due_epoch_transition` fail without the fix.

**What remains.** A transaction that was checked before the epoch began keeps its verdict until a later block or recheck.

**Open.** A reviewing tester, a model, found that the entry node revalidates its own admissions only at the epoch's first block, up to 2.4 s after its feed
has retracted them. There was no time for a fix. `the_list_omits_an_admission_that_an_epoch_invalidates_before_its_first_block` is expected to fail.
