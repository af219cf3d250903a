# An epoch without active stake ended the chain

**Found by** the consensus tester, a model, on node processes.

**Symptom.** All pools retired one epoch before their successor became active. No block followed, although every node was ready.

**Cause.** The epoch transition accepted a snapshot without stake. It elects no leader, and only a block shifts the snapshots.

**Fix.** From protocol version 4, such a snapshot is replaced by the current one, so the last active pools forge and vote until another has stake.
Refusing the last retirement would not suffice, because delegators can also spend or deregister all stake. The rule follows the version of the epoch that
takes the snapshot, so releases agree until version 4 is active.

**Cost.** Retired pools can stay in control without a deposit, and must keep their nodes running. Earlier versions keep their rule, because the state hash covers the snapshot.

**Test.** `chain_continues_after_every_pool_has_retired` in `crates/surge-consensus/tests/rules/retirement.rs` failed before the fix.
