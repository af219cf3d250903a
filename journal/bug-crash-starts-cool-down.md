# One crash in a partition stopped confirmation for three hours

**Found by** the consensus tester, a model, on node processes.

**Symptom.** A pool with 30% of stake was killed between its checkpoint vote and the certificate. It restarted on the other side of a partition, and adopted the longer fork there.
With all stake connected again, every node reported `cool_down`.

**Cause.** The pool saw what a withholding attack shows: a late nomination that it had signed, whose nominee its chain omitted.

**Fix.** A pool knows one thing that tells the cases apart: its last signature before the start was in that round. It keeps that round in its signing record. The cool-down for that nomination is suspended while the
return has cost the chain at most 32 blocks, and the next timely nomination ends it. A pool has one exemption for the duration of a cool-down.

| Option | Verdict |
|---|---|
| End the cool-down once a quorum is on the nominee's chain | Rejected: that holds after every successful attack too |
| Exempt every nomination from before a start | Rejected: a withholder can wait for any later restart |
| Exempt the round of the crash, whatever the return costs | Built first. With crashes in the right rounds, the model permits three reversals of 128 blocks. That lowers the bound of settlement by depth to 41.0%, below Cardano's 42.1% |
| The same, for a loss of at most 32 blocks | Chosen: 192 blocks in all, which gives 42.2%. Without a crash in such a round, it stays at 42.6% |

The bounds are calculated, with the Chernoff bound of a block race at a risk of 10⁻⁹.

**Model check.** `checkpoint_model/cool_down.rs` gives 49% of stake every fork, the choice of signers, and the choice of crashes. In twelve rounds (144,797 states), the chain never loses more than 128 blocks plus 32 for
each round with a crash, nor more than 192. Removing the cool-down, the exemption or either of its limits gives a counterexample.

Both scenarios `attacks/withhold-checkpoints-*` kept every promise (simulated, seed 1, 10 and 5 nodes). Their deepest rollbacks were 21 blocks at 30% and 323 at 40%. Neither has a crash.
The tester's script passed once with and once without its trigger.

**Review.** A tester, a model, showed that old blocks that are released late satisfy the limit of 32, although they discard the honest blocks forged since. The exemption now ends for good unless the chain has the nominee and meets
the limit within 8 block intervals (`old_blocks_that_arrive_late_do_not_restore_a_crash_exemption`). Honest pools gain about 4 blocks in that time, which the model omits: 200 in all still gives 42.2%. Exemptions are now
twice the mean time of a cool-down apart, because an attack halves the chain's growth.

**Still open.** The cool-down stays if the fork leads by over 32 blocks, or if a partition or a pause, and no crash, keeps the certificate from over 25% of stake. A pool that is cut off receives the same
messages at the same times as the victim of a withholder, so any rule that spares it also lowers the bound for an adversary that needs no crash.
`pool_that_a_partition_cut_off_from_a_certificate_nominates_again` is an expected failure.

**Cost.** An optional fifth field in the signing record, and one write of it after such a crash.

**Tests.** `pool_that_missed_a_certificate_in_a_crash_nominates_again_after_a_partition` failed before. `crash_exemption_survives_a_second_restart_and_covers_one_reversal` and
`crash_exempts_no_reversal_that_shortens_the_chain_by_more_than_the_limit` show the limits.
