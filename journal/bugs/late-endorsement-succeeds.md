# An endorsement that landed after the count succeeded

**Found by** the operator tester, a model, on node processes.

**Symptom.** `pool endorse`, a built file of it, and `pool endorse-version` exited with 0 for a transaction that landed after its proposal was counted. Nothing changed.

**Cause.** The commands checked the epoch only when they built the transaction, whose TTL was ten minutes or a day later.

**Fix.** The TTL is at most the first slot of the epoch of the count, so an endorsement that lands is counted.

**Cost.** An endorsement in the last seconds before the count can be refused or expire, with exit status 2.

**Test.** `an_endorsement_expires_when_its_proposal_is_counted` in `crates/surge-cli/tests/cli/stake_distribution.rs` failed before the fix.
