# A proposal with `protocol_version=1` split the releases

**Found by** the operator tester, a model, on node processes.

**Symptom.** During a rolling upgrade from `378f0d6`, pools endorsed a fee together with `protocol_version=1`. Old and new nodes then forged separate chains.

**Cause.** The first release does not know that name and ignores the whole proposal. Later releases enact its other values.

**Fix.** `pool endorse` refuses that value. The consensus rule stays, because two releases have it and signed histories may depend on it. All releases agree on a restated later version.

**Cost.** None: the value never changed anything.

**Test.** `a_proposal_that_restates_version_1_is_refused` in `crates/surge-cli/tests/cli/stake_distribution.rs` failed before the fix.
