# A reset without a signing record rested on the clock, and could stop confirmation

**Found by** testers of [the reset link](reset-below-the-quorum.md), models, on node processes.

**Symptom.** A pool with 60% was reset without its record while its clock was behind, and undid a payment together with a stale pool. With a correct clock,
a pool with over 25% that was reset although nothing was lost never voted with the others again.

**Cause.** Such a pool cast only reset votes until a round after the reset had a certificate. A late clock made an old certificate look like that. And without its vote, no new one could form.

**Fix.** No rule in `finality/unknown_votes.rs` compares a round with the clock. An ordinary vote is safe if its source is as new as every certificate from before the reset. The pool accepts two proofs of that, and
stores the certificate in its record.

| Certificate | Why it is safe |
|---|---|
| On a reset link that the pool has voted for since the reset | 75% of stake has given up the history |
| On a descendant of a block that this process forged | The block's VRF proof has a random nonce, so a quorum signed after the reset. It shares an honest pool with each earlier quorum, and that pool's rounds and sources never decrease |

The second serves a pool that is reset after the others have resumed. A deterministic block would not do: with a late clock, the pool forges the same empty block as before. Verifiers cannot
tell how a nonce was chosen, so no release needs a change.

**Review.** A tester, a model, found four regressions of the first attempt, 9a290f1, on node processes.

| Regression | Resolution |
|---|---|
| The pool cast reset votes for as long as its limit lasted, so it counted in a later reset, and 74% undid a payment | Reset votes end at any certificate after the reset's round. Only the limit on ordinary votes needs the proofs above |
| The record of an earlier, completed reset read as an active limit | The record marks an active limit in `has_vote_limit` |
| The pool joined an ordinary link once every seat had voted. That ignored the next committee, and nodes reported a confirmed payment as absent | The join is removed, so the stall after a needless reset is open again |
| A pool that starts late stalls confirmation even after a reset of all stake | Open, for lack of time |

**Rejected.** Joining a link at over 25% of other votes needs no unanimity. But then 60% that is reset, 20% that is stale and 6% that is faulty undo a block.

**Cost.** A pool that is reset late adds nothing to the quorum until one of its blocks is justified. If the quorum needs it before that confirmation waits. The same follows a late clock, or an outage in which the others certify further rounds.
`pool_that_is_reset_without_a_record_votes_again_while_another_pool_is_offline` is an expected failure. A pool whose clock shows the very round of an earlier reset signs that
reset link again, and a peer can replay its certificate. That is the [repeated past](lost-record-and-clock-step.md).

**Tests.** `tests/node/reset_without_record.rs`. `completed_reset_gives_no_consent_to_a_later_reset` covers the first regression. Its module `known_issues` has both stalls and the replay.

**A restart.** A further tester, a model, restarted such a pool between its reset vote and the certificate. Nothing was confirmed in three of three runs,
although all stake was reset and online. The vote was only in memory. The record now has the pool's reset votes, as up to 32 ranges of rounds, and is synced before each vote is sent.
The last vote alone would not do, because a pool that is cut off votes again before the certificate reaches it. One range would cover rounds that a step of the clock skipped.
`certificate_of_a_reset_vote_from_before_a_restart_ends_the_limit` failed before.

**The replay stays open.** Its expected failure and `certificate_of_an_own_reset_vote_ends_the_limit_across_restarts` give the pool the same files, clock and certificate, and need opposite votes.
A checkpoint vote is deterministic, so only a quorum's signature on something random from this pool tells the runs apart. Today that is a descendant of its own block.

| Attempt | Result |
|---|---|
| Accept only the second proof of the table | Built. It ends the replay, but pools that all lost their records then justify no block: three pools on node processes certified the reset link and confirmed nothing in 100 s |
| Go on with reset votes, on deep blocks, until an own block is justified | Not built. The quorum would wait for a block of each small pool, and their votes would count toward a later reset in the meantime, which is the first regression above |
| Have a quorum sign each pool's nonce | Not built. It would work, but needs a new kind of vote |

The stored votes let a replayed certificate arrive later than the vote's round. They add no round that the pool's clock did not show.

**A relay** that was reset without a record keeps `has_vote_limit`, and has the limit if it becomes a pool. That is left as it is: the same record may be that of a pool that ran without its pool keys for a while.
