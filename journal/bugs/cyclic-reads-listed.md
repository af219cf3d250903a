# Transactions that no order can apply were listed

**Found by** the ledger, history and core testers, all models.

**Symptom.** A child that read what its parent spent was `pending` and listed. So were two transactions that each read the other's input.

**Cause.** Admission, queries and the feed compared only spent inputs.

**Fix.** `mempool/pending/order.rs` orders parents before children and readers before spenders, and treats a cycle as a conflict. Admission, revalidation and queries share it. The feed, which reports both sides of a conflict, omits a reader of what its own ancestor spends.

**Cost.** An index of the reference inputs and collateral of listed transactions, and a budgeted traversal for each one that reads what another spends. The feed sends no `conflict` event for two mutual readers, and the suspended one has no `conflict` in its status.

**Tests.** `of_two_transactions_that_read_each_others_input_only_one_is_listed` and `a_bundled_child_that_reads_what_its_parent_spends_is_not_reported` fail without the fix.
