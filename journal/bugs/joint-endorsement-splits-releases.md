# A joint endorsement counted live stake, and split releases

**Found by** a reviewer of consensus, a model, by argument.

**Symptom.** A joint endorsement changes the state hash in its own block, but only on releases that know its version. Its quorum counts delegations that are not
active yet, so whoever delegates enough can split the releases at once.

**Cause.** The metadatum wrote endorsements into the state under the rules of an older version.

**Not fixed on chains of versions 1 and 2.** Signed histories contain the metadatum, and two released binaries already give it different effects, so no rule agrees
with both. Version 4 is not added to it: only cold keys endorse that version, which `d9f89c1` counts in the same way.

**A failed attempt** (`52f1d85`). A node key endorsed version 4 by delegating a stake account, which every release records with the same state hash. New nodes counted those accounts
by active stake, one epoch ahead. Releases agreed until that count, and an upgrade on processes passed. But the count was still a new rule in the epoch transition of
versions 1 to 3. A tester, a model, showed that pools which upgrade too late then sign a history that no new node can replay, and that an old node gets no warning. Such an
endorsement could not be postponed either. It was removed.

**Cost.** A devnet of an earlier release has no cold keys, and so cannot move to version 4.

**Closed.** The node no longer connects to the releases that disagree, and has no command for a joint endorsement. `7a509e5` has the failing tests.
