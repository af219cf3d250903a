# An empty work budget left announced ancestors without a record

**Found by** a model that read the code.

**Symptom.** A child of 100 transactions in an uncommitted EB got 200 after a batch of costly submissions, but none of the 100 was stored. A restart and the loss of that EB would lose the admission.

**Cause.** The traversal skipped ancestors once the budget was empty, and reported nothing.

**Fix.** The submission waits for the budget like any costly one, and gets 425 after 2 s. Parents are tracked before their children, so a later attempt continues where the last one ended.

**Cost.** Such a submission can wait, or get 425 where it got 200. By calculation, one below an untracked chain of over 5 MB gets 425 until that chain is committed. A refused submission can leave records of its ancestors.

**Tests.** `announced_ancestors_are_stored_although_the_work_budget_is_empty` fails without the fix. `announced_ancestors_are_stored_although_they_exceed_a_full_work_budget` covers the continuation.

## Bundles that are only on disk

An ancestor whose bundle the pool lacked was still skipped, as after a restart or with a full pool.

**Fix.** The traversal in `announced.rs` requests that bundle, and the submission waits for the read. Up to 256 bundles stay cached for 2 s. They do not enter the pool, which may be full, and would offer their committed transactions again.

**Cost.** If the store lacks the bundle too, or cannot read it, the child gets 425 until the bundle arrives or the EB is committed.

**Tests.** `an_announced_parent_is_stored_although_its_bundle_is_only_on_disk` was an expected failure. `an_announced_transaction_is_reported_before_its_child_once_its_bytes_arrive` relied on the bug to admit its child, and now reads that child from a record.
