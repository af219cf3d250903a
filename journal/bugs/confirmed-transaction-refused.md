# A confirmed transaction got 400

**Found by** the history and mempool testers, both models.

**Symptom.** A cut-off node answered 400 "pending transaction spends the same input" for a transaction that the majority had confirmed. Every node answered 400 for a confirmed transaction after the pools had lowered a script limit.

**Cause.** A list of error kinds decided which refusals needed a lookup of the id and evidence of a majority. Conflicts, limits and script failures were not on it. The API also let a 425 through when it could not vouch for the absence of the id.

**Fix.** `refuse_submission` handles every refusal of the state machine: each 400 follows a lookup, and becomes 503 without evidence of a majority. The API answers 503 instead of 425 without that evidence or with a history gap.

**Cost.** One read per invalid submission. A cut-off node answers 503, and a lagging one 425, even for a missing signature. A lagging node still sheds load with 425.

**Tests.** Both tests of `crates/surge-protocol/tests/mempool/refusals.rs`, and `overload_is_reported_only_with_evidence_of_the_majority`, fail without the fix.
