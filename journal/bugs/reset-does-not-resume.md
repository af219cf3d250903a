# A reset of the signing record did not resume the chain

**Found by** the tester of the operator's tools, a model, on node processes.

**Symptom.** After every node had lost its disk and reported `history_missing`, `surge reset-signing-record` succeeded, but the pools
never forged again. If they were reset before their first start, one relay without stake that had kept its record halted them.

**Cause.** A waiting node copied the record's certificates into its store and sent them to its peers. The command deleted only the
file, so the lost checkpoints returned from the store or from any peer. It also ran beside a running node.

**Fix.** The command takes the data directory's lock, and leaves a record with the current round. A certificate up to that round counts only
if the node has adopted its target. Each start deletes the stored proofs of blocks that the store lacks, so the order of reset and restore does not
matter, and the node serves no proof of a lost block.

A reset removes no block and lowers no quorum. The node keeps the certificates of the blocks that it has, votes from the newest of them, and
still confirms the old history if a peer supplies it before a quorum justifies another.

**Cost.** The record has an optional third field, which is absent until a reset. A new node that was never reset can still be stopped by a peer that replays
a lost certificate, until the new history is higher than the lost one. `trusted_checkpoint` prevents that.

**Tests.** `tests/node/history_reset.rs` in `surge-protocol`; two of its three tests fail if the record is only deleted, as before. In `surge-cli`,
`reset_is_refused_beside_a_running_node_and_resumes_the_chain_of_a_stopped_one` runs the command on a node process.
The tester's script passed once in each variant: the runbook, empty disks, the default depth, a relay from the start, a late relay, and the control.

**A second trigger.** A later tester, a model, reached the same halt with a backup that was taken during a catch-up, which holds
certificates above its chain. The deletion at the start covers those. Such a store may also have only one proof of its confirmed block, with a target
that it lacks. The node keeps that proof and resumes the rounds from its source. Without that, it has no source to vote from, as
`reset_node_votes_from_a_stored_finalized_block_whose_proof_has_a_lost_target` showed.

**Review.** Another tester, a model, found two regressions of the first fix, which required the target to be executed and selected. A reset pool with 60% stayed
on its longer fork when the confirmed history returned, and denied a confirmed payment. And pools adopted a pruned relay's chain, but refused the certificate that its
snapshot needed. Now a reset node fetches every peer's chain until a quorum votes again, and adoption of the target suffices. So a peer that supplies the lost bodies but
neither their EBs nor a snapshot can stop the pools until they have resumed. A store without any proof of its confirmed block resumes from that block.

That tester also undid a confirmed payment with a reset of 60% of stake: see [bugs/reset-below-the-quorum.md](reset-below-the-quorum.md).
