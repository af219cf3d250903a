# Accepted parameters stalled valid transactions

**Found by** the testers of the mempool and of the operator's tools, both models, on node processes.

**Symptom.** With `max_transaction_work` above `work.max_body_ns`, a transaction between the two stayed pending on an idle chain. With
`budget_rate_bytes_s` = 1, almost nothing landed, including the endorsements that would have raised it.

**Cause.** The lane switched on only for three bodies of work, and EBs left to ranking blocks a transaction that no body could hold. The budget's rate,
which limits only EBs, also capped every node's release of transactions.

**Fix.** Stricter parameter checks would refuse existing genesis files and change which proposals a signed history enacted, so the node copes with these values
instead. One transaction above a body's work switches the lane on, and is not reserved for a body. A node may always release a quarter of what
ranking blocks carry, about 10 payments a second by default.

The whole rate of ranking blocks was tried first as that floor. Thirteen mempool tests model an overload with a budget rate of 5,000 B/s, and that floor
removed their overload. The quarter is just below their rate, and leaves their workloads unchanged.

**Cost.** None under the default parameters.

**Protocol version 4** refuses a genesis or proposal with `max_transaction_work` above `work.max_body_ns` or `work.max_eb_ns`. A proposal that changes only the version is exempt,
because older releases enact it whatever the values are. `parameters_let_each_lane_carry_the_costliest_transaction` failed before that rule.

The other relations were then read, and five extreme genesis files were tried with one payment on three processes. It was confirmed with `bundle_lifetime_ms`, `header_diffusion_ms`
or `budget_rate_ns_s` at 1, and with a checkpoint round of one slot. It was not with a `committee_size` that seats under 75% of stake. A genesis of version 4 is now refused for that, and
`committee_of_a_new_genesis_holds_a_quorum` failed before.

**What remains.** At a very low budget rate, one entry node cannot fill the ranking blocks. With values from an earlier version, a transaction above `work.max_body_ns` that no EB can carry,
such as one with a certificate, is still admitted and never lands.

**Tests.** `tests/mempool/parameters.rs` in `surge-protocol`. Both tests failed before the fix.

A second tester, a model, delayed payments by up to 69 s with 262 transactions that fit neither lane: the reservation skipped them, but the body's
selection gave up after 256. Both now skip them. The test is `transactions_that_fit_no_body_do_not_hide_a_cheaper_payment`.
