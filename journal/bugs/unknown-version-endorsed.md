# `pool endorse` accepted a version that no node implements

**Found by** the operator tester, a model, by reading.

**Symptom.** `protocol_version=11`, typed for `ledger.protocol_version=11`, was endorsed with exit status 0. With 75% of stake, it would stop every node.

**Cause.** The command used only the consensus rule, which must accept any later version so that an old node notices an upgrade.

**Fix.** The command refuses a version that its own release does not implement. It also checks a proposal against the parameters that are scheduled for the epoch of the count.
It had used the wallet's mixture of current and scheduled prices, which is invalid just before an upgrade from version 1.

**Cost.** A version is endorsed with a release that has it.

**Test.** `a_proposal_of_an_unknown_version_is_refused` in `crates/surge-cli/tests/cli/stake_distribution.rs`.
