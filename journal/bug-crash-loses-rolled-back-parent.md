# A crash lost a rolled-back parent of another node

**Found by** the mempool tester, a model.

**Symptom.** The expiry of a child without a TTL never became final.

**Cause.** Its parent was in an unconfirmed block, and was recorded only after the rollback of that block. A crash in between left the node without the parent's inputs.

**Fix.** An ancestor in the body of an unconfirmed block is recorded in the write that admits its child, like one in an uncommitted EB.

**Cost.** At most one more record per transaction of a body, and one lookup per input and unconfirmed block.

**What remains.** A parent in a committed EB is still recorded only after the rollback. Its bundle is on disk, and most inputs of a surge have such a parent, so recording it would add a read and a write to most admissions. That was not tried. A cheaper design was not built, for lack of time: at the start, search the stored `CommittedEb` records for the ancestors of admissions without a TTL, and record those before their bundles are deleted. The store may lose such a record, so it would also need the manifests.

**Tests.** `an_expiry_becomes_final_although_a_crash_interrupts_the_rollback_of_a_foreign_parent` was an expected failure, and `an_expiry_becomes_final_although_a_crash_interrupts_the_rollback_of_a_committed_eb` is one. Three tests that need an unknown parent now delete its record.
