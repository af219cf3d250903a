# A proposal of a version and other changes split the releases

**Found by** a reviewing tester, a model, on node processes of two releases.

**Symptom.** Pools of the previous release enacted `protocol_version=4 ledger.fee_per_byte=45`. A new node that replayed their chain stopped with `state_hash_mismatch`.

**Cause.** A release ignores the other changes of a proposal whose version it lacks. The result enters the state an epoch before that version starts.

**Fix.** A proposal that raises the version to 4 or more changes only the version, in every release. `surge pool endorse` refuses the combination.

**Cost.** Other changes need a proposal of their own. The released versions up to 3 keep their rule, so there only the command prevents the fault.

**No fix exists for version 3.** Given the same blocks, `2b63fc7` ignores the other changes and `d9f89c1` enacts them, and either result is in the state hashes that
checkpoints sign. A rule can agree with only one. It must be that of `d9f89c1`, because only its histories continue into version 3.
The node no longer connects to either release, so the fault is not listed as open.

**Tests.** `proposal_that_activates_version_4_changes_nothing_else` and `a_proposal_of_a_version_with_another_change_is_refused` failed before.
