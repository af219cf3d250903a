# A former committee's votes kept a minority ready

**Found by** the consensus tester, a model, on node processes.

**Symptom.** A delegation changed two pools' stake from 80/20 to 7/93. A partition began just after the certificate
that nominated the first block of the new epoch. The side with 93% confirmed a payment, and the side with 7% stayed
ready and answered 404 for it in 60 of 60 queries.

**Cause.** Evidence of a majority was counted only in the committee of a link's target. The former committee can justify
its last block again without end, although one nomination lets the next committee confirm alone.

**Fix.** `finality/evidence.rs` weighs the same voters in every committee that may be confirming: the target's; the next one,
once the target's epoch has ended; and under protocol version 1, which has no nomination, the source's. A
link that justifies a new block and still nominates a block of the target's epoch needs only its own committee, so an ordinary epoch change costs no readiness.

The report proposed to require the next committee once the node has voted for or stored the nomination. That misses a
relay that never saw the certificate, a pool that restarted after its vote, and version 1. The rule above needs no state.

**Cost.** No format or message changes. A pool votes only where it has a seat. If silent pools and those without a seat in one epoch together hold half of the
next epoch's stake, and confirmation pauses across that boundary, nodes report no absence until it resumes.

**Review.** A second tester, a model, found that the exception first covered every finalizing link. After a crash, the former committee renewed its
old nomination in such a link, and denied a confirmed payment for 12 s. The exception now needs a link that justifies a new block.

That tester also measured the cost: with a new pool of 30%, and 30% of the former committee down across the boundary, no node was ready in 60 queries. This
is open, and has an expected-failure test. It needs a heartbeat from pools without a seat, which is a new message. Accepting less than a majority would tolerate less dishonest stake.

**Tests.** `tests/node/committee_change.rs` in `surge-protocol`. Its two tests of a missing majority failed before the fix. The tester's
script passed once with and once without its trigger.
