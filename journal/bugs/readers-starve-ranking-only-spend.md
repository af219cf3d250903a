# Readers of an output kept its spend out of every block

**Found by** the mempool tester, a model.

**Symptom.** While payments read an output twice a second and the lane was on, its spend with a certificate or a short TTL never landed.

**Cause.** A body must not spend what a pending EB reads. The reservation for bodies used the same test, so it never covered that spend, and each new EB took further readers.

**Fix.** The reservation also covers transactions that no EB can carry and that are valid after the pending EBs. New EBs then omit the readers.

**Cost.** Readers at the same or a lower fee level expire once the spend lands. Readers at a higher level still precede it.

**Tests.** `an_eb_omits_the_readers_of_an_output_whose_spend_needs_a_ranking_block` fails without the fix.
