# A former committee's votes kept a minority ready

**Found by** the consensus tester, a model, on node processes.

**Symptom.** A delegation changed two pools' stake from 80/20 to 7/93. A partition began just after the certificate
that nominated the first block of the new epoch. The side with 93% confirmed a payment, and the side with 7% stayed
ready and answered 404 for it in 60 of 60 queries.

**Cause.** Evidence of a majority was counted only in the committee of a link's target. The former committee can justify
its last block again without end, although one nomination lets the next committee confirm alone.

**Fix.** `finality/evidence.rs` weighs the same voters in every committee that may be confirming: the target's; the next one,
once the target's epoch has ended; and under protocol version 1, which has no nomination, the source's.

The report proposed to require the next committee once the node has voted for or stored the nomination. That misses a
relay that never saw the certificate, a pool that restarted after its vote, and version 1. The rule above needs no state.

**Two failed exceptions.** A pool votes only where it has a seat, so the first fix exempted a link that still nominated a block of its own epoch. A second tester, a model,
let the former committee renew such a nomination after a crash, and it denied a confirmed payment for 12 s. The exception was then limited to links that justify a new block. A third tester,
a model, got such a link from a committee that had restored a backup (13 s), and saw readiness lapse for 10 to 13 s without any fault, in rounds with no new block. And with a new
pool of 30%, and 30% of the former committee down across the boundary, no node was ready in 60 queries.

**Heartbeats.** Nothing that the former committee signs can show what its successor does, so the exception is gone. Once the target's epoch has ended, the
next committee signs that target itself, in a domain of its own. All its pools do, because a certificate can omit a small pool that is about to be a large one.

**Pools that sign no heartbeat.** If pools of an earlier release gained half of the stake, upgraded nodes were not ready from the boundary until a block of the new epoch was justified, which is about a minute. Both
exceptions had failed because they judged by the last round alone. But no pool votes twice in a round, even after a crash or a restore. So a node that has seen a majority without a nominee of the new epoch in *every* round since the boundary
knows that no such nomination exists, and needs no heartbeat. One missed round, or one such nominee, ends that for good.
`node_needs_no_heartbeat_while_every_round_rules_out_a_nomination_of_the_next_epoch` failed before.

**Cost.** A vote subject in wire version 5. From an epoch boundary until a block of the new epoch is justified, a pool casts two votes per round. Pools of
earlier releases count only through their checkpoint votes. If those and the heartbeats miss a majority of the next committee, a node that has missed a round since the boundary cannot know whether that committee confirms blocks, and reports no absence for that time.

**Tests.** `tests/node/committee_change.rs` in `surge-protocol`. Each earlier test but that of the new subject failed before its fix. One had asserted the exception, and now asserts the opposite.
