# A reset without a signing record rested on the clock, and could stop confirmation

**Found by** testers of [the reset link](bug-reset-below-the-quorum.md), models, on node processes.

**Symptom.** A pool with 60% was reset without its record while its clock was behind, and undid a payment together with a stale pool. With a correct clock,
a pool with over 25% that was reset although nothing was lost never voted with the others again.

**Cause.** Such a pool cast only reset votes until a round after the reset had a certificate. A late clock made an old certificate look like that. And without its vote, no new one could form.

**Fix.** No rule in `finality/unknown_votes.rs` compares a round with the clock. An ordinary vote is safe if its source is as new as every certificate from before the reset. The pool accepts two proofs of that, and
stores the certificate in its record.

| Certificate | Why it is safe |
|---|---|
| On the reset link that this process voted for last | 75% of stake has given up the history |
| On a descendant of a block that this process forged | The block's VRF proof has a random nonce, so a quorum signed after the reset. It shares an honest pool with each earlier quorum, and that pool's rounds and sources never decrease |

The second serves a pool that is reset after the others have resumed. A deterministic block would not do: with a late clock, the pool forges the same empty block as before. Verifiers cannot
tell how a nonce was chosen, so no release needs a change. A pool that crashes before the reset certificate arrives forgets its vote. If the quorum needs it, rounds fail, and the others repeat the reset link.

Meanwhile the pool also signs the round's ordinary link once every seat has voted for that or for the reset link, and the reset link has under 75%. Unless reset and faulty stake together
reach 75%, each certificate has an honest signer that was not reset. That pool signed this link too, so the two neither share a round nor surround each other. This holds for replayed votes, and therefore does not end the limit.

**Rejected.** Joining a link at over 25% of other votes needs no unanimity. But then 60% that is reset, 20% that is stale and 6% that is faulty undo a block.

**Cost.** A pool that is reset late adds nothing to the quorum until one of its blocks is justified. If the quorum needs it before that while any seat is silent, confirmation waits: with silent stake m, a
vote would let 75% − m undo a block. `pool_that_is_reset_without_a_record_votes_again_while_another_pool_is_offline` is an expected failure. A pool whose clock shows the very round of an earlier reset signs that
reset link again, and a peer can replay its certificate. That is the [repeated past](bug-lost-record-and-clock-step.md).

**Tests.** `tests/node/reset_without_record.rs`. The earlier test of the stall had no other voter, so it demanded the unsafe vote. Its replacement of the same name supplies the others' votes.
