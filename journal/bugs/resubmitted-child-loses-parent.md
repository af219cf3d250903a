# A resubmitted child was recorded without its parent

**Found by** the history tester, a model.

**Symptom.** An uncommitted EB had a parent and its child, and a second node answered 200 for the child. After a crash of all nodes, that node did not know the parent, and the child expired.

**Cause.** Only the admission of a new transaction recorded its announced ancestors.

**Fix.** `track_applied_copy` records them too, on both of its paths.

**Cost.** One record per such ancestor.

**Tests.** `a_resubmitted_child_of_an_uncommitted_eb_keeps_its_parent_across_a_restart` fails without the fix.
