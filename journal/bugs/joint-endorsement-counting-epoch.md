# `pool endorse-version` ignored the stake of the epoch that counts

**Found by** a tester, a model, by reading the code.

**How it showed.** The command succeeded for the earliest epoch, although its pools lacked a quorum at the count, so the version would not change.

**Cause.** It checked the active and the live stake. An endorsement for epoch e + 2 is counted with the stake of epoch e + 1, a snapshot between those two.

**Fix.** `/v1/stake` lists that snapshot as `next`, and the command checks it. For a later epoch no snapshot exists yet.

**Cost.** One more list in `/v1/stake`.

**Test.** `a_joint_endorsement_needs_a_quorum_in_the_epoch_that_counts_it` failed before the fix.
