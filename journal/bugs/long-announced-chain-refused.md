# A second node refused the child of a long announced chain

**Found by** a tester of the mempool's fixes, a model, on node processes.

**How it showed.** A chain of 4 kB transactions grew at 0.9 MB/s. Once uncommitted endorser blocks held about 5 MB of
it, another node answered 425 to 8 of 14 children. At a quarter of that rate, it admitted all 6.

**Cause.** A node answers 200 only once it has stored the announced ancestors. `track_parents_first` pays for each on
its way to the root, and tracks none before it arrives. If that path exceeds a full work budget, no retry makes progress.

**Why that rule stays.** Without it, the child got 200 while ancestors had no record, so a restart could lose it.

**Fix.** The node keeps the stack of one interrupted traversal, and continues it at each tick, even after the refusal
of its submission. Each ancestor is looked up again before it is tracked, because its EB may be lost meanwhile.

**Cost.** Other costly submissions wait behind that traversal. A child whose ancestors need over 2 s of the work budget
still gets 425, but the traversal goes on for its retry.

**Test.** `announced_ancestors_are_stored_although_finding_their_root_exceeds_the_work_budget` was an expected failure.
