# A void body dropped its certified endorser blocks

**Found by** a reviewer of the promises, a model, by argument.

**Symptom.** A faulty producer lists a certified EB and an invalid transaction in one body. At any depth, that block applied none of the EB's transactions, although
the definition of `confirmed` covers them. No node reported them as confirmed.

**Cause.** Execution discarded the whole body at its first failure.

**Fix.** From protocol version 4, the commits before the failure take effect. That trades no safety: the ledger equals that of a valid body which the same producer could
have signed. A node that skips the block with a snapshot must know how many applied, so the state hash and the history hash cover that count.

**What no rule can fix.** A certified EB that conflicts with the ledger, or whose parent is not the last committed one, still does not apply. Applying it would spend an output twice or
change the order that its voters validated. Rejecting its block would make Praos wait for execution.

**Cost.** An optional field in a block's outcome and summary, present only for such a block. The API's `void` still means that a block applies nothing, so
a client that skips void blocks misses no deposit.

**Tests.** `certified_eb_applies_although_the_committing_body_is_void` and `commits_before_a_conflicting_one_apply` in
`crates/surge-consensus/tests/rules/deferred_execution.rs` failed before the fix. `void_body_is_backfilled_without_its_transactions_and_cannot_be_denied` covers snapshot sync.
