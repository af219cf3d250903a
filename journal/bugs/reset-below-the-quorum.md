# A reset of 60% of stake undid a confirmed payment

**Found by** a tester of the first fix of the reset, a model, on node processes.

**Symptom.** A pool with 20% was offline while the others confirmed a payment. A pool with 60% lost its disk and was reset. The two confirmed a conflicting payment.

**Cause.** A reset pool cast ordinary votes from an older source, which Casper counts as faulty. Two quorums share only 50% of stake.

**Fix.** The reset keeps the record's newest certificate. Until the pool has a justified checkpoint of that round or a later one, it votes only for a link whose
source equals its target. No other pool signs such a link, so its certificate needs 75% of reset stake. Every later vote has a newer source than any
before the reset, so Casper's argument holds again. Votes for the reset link are no evidence of a majority, or 60% would deny the payment.

A signing domain of its own was the first idea. It needs a new protocol version, which a halted chain cannot activate, and a new kind of stored certificate.
The certificate of a reset link is an ordinary one, which earlier releases verify and store.

A reset pool that lacks nothing may be needed for either quorum. Two votes in one round could justify two blocks in it, so the pool alternates.
The command also no longer takes a read error for a corrupt record, which dropped the certificate.

**Review.** Another tester, a model, found three faults of this fix, each of which now has a test. With a corrupt record, 60% still undid a payment: such a pool now casts only reset votes until a later round is certified. A reset with a clock
an hour ahead kept the pool alternating, so no two consecutive rounds were certified: it now alternates only after a failed round. A reinstalled relay dropped the reset votes: any node now opens the link once a peer mentions it.

**Clocks.** Without a record, the limit rested on the clock at the reset and at the start. A third tester, a model, booted such a pool with a clock that was behind, and 60% undid a payment again.
The attempt in cc2aed2 ignored the start, and let the pool vote from the previous round. A fourth tester undid a payment through that exception, and stalled confirmation with it, so it is undone. That tester also
showed the loss with a clock 40 s late during the command alone. [The fix](reset-without-record.md) uses no clock.

**Cost.** The record has an optional fourth field. Earlier releases neither cast nor relay reset votes, so a reset needs the upgrade first. Resuming takes up to two more rounds.
A pool that loses its record and accepts no loss still counts toward the 50%, since it cannot be told from a new pool
(`pool_without_disk_and_signing_record_casts_no_surrounding_vote`, an expected failure).

**Tests.** In `tests/node/history_reset.rs`, `vote_of_a_reset_pool_does_not_combine_with_those_of_other_pools`, `reset_pools_below_the_quorum_report_no_absence` and
`reset_pool_that_recovers_its_blocks_votes_with_pools_that_were_not_reset`. All failed before.
