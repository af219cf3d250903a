# One crash in a partition stopped confirmation for three hours

**Found by** the consensus tester, a model, on node processes.

**Symptom.** A pool with 30% of stake was killed between its checkpoint vote and the certificate. It restarted on the other side of a partition, and adopted the longer fork there.
With all stake connected again, every node reported `cool_down`.

**Cause.** The pool saw what a withholding attack shows: a late nomination that it had signed, whose nominee its chain omitted.

**Not fixed.** Under a minimum gap, [a different exemption](../cool-down-exemption.md) permitted a reversal of any depth, and was removed. Under plain Praos, an exemption was built, passed the script that reproduces the fault, and was removed, because it weakens settlement by depth. It is at 86ee87e.

A pool knows one thing that an attack does not cause: its last signature before the start was in that round. But a withholder can wait for such a crash, or cause it. Every reversal that starts no cool-down
adds the blocks that it discards to the adversary's free lead of 128.

| Option | Verdict |
|---|---|
| End the cool-down once a quorum is on the nominee's chain | Rejected: that holds after every successful attack too |
| Exempt every nomination from before a start | Rejected: a withholder can wait for any later restart |
| Exempt the round of the crash, once per cool-down | Built. Chosen crashes permit three reversals, which lowers the stake bound from 42.6% to 41.0%, below Cardano's 42.1% |
| The same, if the return costs at most 32 blocks | Built. A tester, a model, evaded the limit with old blocks that are released late |
| The same, if the pool returns within 8 block intervals | Built. The lead is about 200 blocks, which still lowers the bound to 42.2%. A second tester, a model, released the certificate before the old blocks, and reverted 88 blocks without a cool-down |

The bounds are calculated, with the Chernoff bound of a block race at a risk of 10⁻⁹. A pool that a partition cuts off from the certificate, without a crash, receives exactly what the victim of a withholder does.

**Model check.** `checkpoint_model/cool_down.rs` gives 49% of stake every fork, the choice of signers, and the choice of crashes. The cool-down permits one reversal. With the exemption for crashes, it finds four.

**Tests.** `pool_that_missed_a_certificate_in_a_crash_nominates_again_after_a_partition` and `pool_that_a_partition_cut_off_from_a_certificate_nominates_again` are expected failures.
