# A crash lost a rolled-back parent of another node

**Found by** the mempool tester, a model.

**Symptom.** The expiry of a child without a TTL never became final.

**Cause.** Its parent was in an unconfirmed block, and was recorded only after the rollback of that block. A crash in between left the node without the parent's inputs.

**Fix.** An ancestor in the body of an unconfirmed block is recorded in the write that admits its child, like one in an uncommitted EB.

**Cost.** At most one more record per transaction of a body, and one lookup per input and unconfirmed block.

**Tests.** `an_expiry_becomes_final_although_a_crash_interrupts_the_rollback_of_a_foreign_parent` was an expected failure. Three tests that need an unknown parent now delete its record.

## A parent in a committed EB

It is still recorded only after the rollback. Most inputs of a surge have such a parent, so recording it at admission would add a read and a write to most admissions.

**Fix.** The mempool keeps the `CommittedEb` records of the previous run until its admissions are loaded. The load searches those that the selected chain lacks for ancestors that have no record and are in no block, and reads them from their bundles (`mempool/lost_ancestors.rs`). They are then tracked like those that a rollback reveals. A read error repeats the load once.

**Cost.** None unless a stored EB was rolled back. Then one lookup per input and such EB, in the load's job.

**Limits.** The search needs the record, the bundle and a complete index. After a snapshot sync, or an outage that outlasts the bundle, the node no longer has the parent's bytes, for which the manual asks for a TTL. Recording every ancestor in a committed EB at each start would cover that, but in a surge it would make the node responsible for most unconfirmed transactions.

**Tests.** `an_expiry_becomes_final_although_a_crash_interrupts_the_rollback_of_a_committed_eb` was an expected failure. Its harness now keeps the `CommittedEb` record, as a node does. Two more tests in `tests/mempool/recovery.rs` cover a valid chain with read errors, and ancestors that have landed again.
