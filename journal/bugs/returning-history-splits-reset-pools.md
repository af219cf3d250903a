# The return of a lost history split the reset pools, or started a cool-down

**Found by** a tester of the second fix of the reset, a model, on node processes.

**Symptom.** One of two reset pools crashed after its vote to justify the first new block, and restarted beside a relay with the lost history. It confirmed that
history, the other pool kept the justified fork, and nothing was confirmed again. A return without a crash paused confirmation for three hours.

**Cause.** A return is irrevocable, and a pool made it although its own vote might have bound others to the fork. The old nomination looked withheld: the
pool had signed it, it was late, and the pool's fork omitted its nominee.

**Fix.** A pool can be one certificate behind the others, so any single point after which nodes refuse the old history only moves the split. `finality/reset.rs` has three stages.
Before a fork is nominated, a node returns at once. Once that is justified, never. In between, it returns only after over 25% of stake has voted
for the old target, which shows that no quorum reached the middle stage. False votes can only make it return where it did before this fix.

Letting those votes also undo a justification was rejected: 26% of stake could then undo the first new confirmed block.

A node now fetches shorter chains until it confirms a new block, and no nomination of the history that it has left or rejoined starts a cool-down.

**Limits.** Up to 25% of stake can return while the rest goes on; those nodes need the runbook again. A node counts votes only in a committee that it knows. If a
history that is two epochs ahead returns in the one round of the first nomination, the pools can still split, until those on the fork are reset again.
`reset_pool_follows_others_to_a_history_that_is_epochs_ahead` reproduces that, as an expected failure. No fix was built, for lack of time: the node would have to verify the old
history's proofs epoch by epoch without applying them.
Protocol version 1 has no nomination, and so no middle stage: `reset_pool_of_version_1_does_not_return_after_it_voted_for_a_new_block` is an expected failure.
Storing the pool's own vote as that stage is not enough, by argument: pools of version 1 on the old history vote for a newer block than the old target, so the node would not count them, and would never follow them back.

**Tests.** `reset_pool_leaves_a_new_nominee_only_once_no_quorum_can_have_justified_it`, `shorter_history_returns_after_the_first_new_certificate` and
`nomination_of_the_returning_history_starts_no_cool_down`. All failed before. The tester's scripts pass. With the crash one round earlier, the pool that had the
nomination followed the other to the old history within 12 s, in three runs of three.

**A stall remains**, which the runbook avoids. A lost certificate stalls a new node without `trusted_checkpoint`. A quorum has finalized both histories, and a rule that lets a later certificate override a finalized block would apply without any reset too
(`new_node_joins_a_reset_chain_although_a_peer_sends_a_lost_certificate`).
