# An empty work budget left announced ancestors without a record

**Found by** a model that read the code.

**Symptom.** A child of 100 transactions in an uncommitted EB got 200 after a batch of costly submissions, but none of the 100 was stored. A restart and the loss of that EB would lose the admission.

**Cause.** The traversal skipped ancestors once the budget was empty, and reported nothing.

**Fix.** The submission waits for the budget like any costly one, and gets 425 after 2 s. Parents are tracked before their children, so a later attempt continues where the last one ended.

**Cost.** Such a submission can wait, or get 425 where it got 200. By calculation, one below an untracked chain of over 5 MB gets 425 until that chain is committed. A refused submission can leave records of its ancestors.

**Tests.** `announced_ancestors_are_stored_although_the_work_budget_is_empty` fails without the fix. `announced_ancestors_are_stored_although_they_exceed_a_full_work_budget` covers the continuation.

**What remains.** An ancestor whose bundle is not in memory is still skipped (`an_announced_parent_is_stored_although_its_bundle_is_only_on_disk`, an expected failure). A running node reads that bundle back when the EB is lost, but a restarted one does not. No fix was tried.
