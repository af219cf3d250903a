# A joint endorsement counted live stake, and split releases

**Found by** a reviewer of consensus, a model, by argument.

**Symptom.** A joint endorsement changes the state hash in its own block, but only on releases that know its version. Its quorum counts delegations that are not
active yet, so whoever delegates enough can split the releases at once.

**Cause.** The metadatum wrote endorsements into the state under the rules of an older version.

**Fix.** Version 4 is not added to that metadatum. A node key instead endorses it with state that every release already records: a delegated stake account, whose
credential is a native script over the node key and the epoch. The accounts are counted with the other endorsements, by active stake, at the start of the preceding epoch. Until a
quorum is counted there, all releases agree. A pool's cold key overrules its node key, so a chain of version 3 can stay immune to stolen node keys.

| Alternative | Why not |
|---|---|
| Only cold keys | The devnets of every release have none |
| Keep the endorsements outside the state hash | A snapshot from a peer could forge them |
| Count active stake in the metadatum's rule | The state hash still changes in that block |

**What remains.** The metadatum for versions 2 and 3, on chains of version 1 or 2. Signed histories contain it, and two released binaries already give it different
effects, so no rule agrees with both. Such a chain can move straight to version 4. The tests in `crates/surge-ledger/tests/ledger/known_issues.rs` are expected to fail.

**Cost.** A deposit of 2 ada per pool, which no command refunds. Before version 4, each epoch transition looks up one account per pool and due epoch, for at most 100 epochs.

**Tests.** `crates/surge-consensus/tests/rules/version_endorsements.rs`.
