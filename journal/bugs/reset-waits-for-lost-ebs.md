# Reset pools waited for endorser blocks that no node had

**Found by** two testers of the reset, models, on node processes.

**Symptom.** A peer supplied the bodies of the lost history without their EBs, or each pool restored a backup that was taken while its unconfirmed blocks lacked theirs. The pools
forged on those blocks, executed none, and confirmed nothing.

**Cause.** Fork choice assumes that a certified EB exists, and a stored justification bound the node to its target once the header was stored. Neither holds after a loss of every disk.

**Fix.** Until it confirms a new block, a reset node selects only executed blocks, unless its justified block is not executed yet. It still fetches the others, and selects them once they are executed, so no timeout is needed.
A stored certificate from before the reset, with a target above the finalized block, takes effect once that target is executed. The record's certificate still bounds the pool's votes.

**Cost.** In that time, adoption waits for execution.

**Still open.** A peer's certificate binds a reset node once it has the target's body, because a snapshot from a pruned peer needs that. If the EBs are lost, the node waits. Requiring execution there was tried and
[undone](reset-does-not-resume.md). `reset_node_resumes_although_a_peer_has_the_certificate_of_a_block_that_lacks_an_eb` is an expected failure. By argument, a store whose finalized block lacks an EB waits too, but one attempt at a test did not reproduce that.

**Tests.** `reset_node_resumes_beside_a_peer_that_has_only_the_bodies_of_the_lost_history` and `reset_node_resumes_although_its_stored_justified_block_lacks_an_eb`.
