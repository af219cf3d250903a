# Evicted expiries missed rollbacks and confirmations

**Found by** a tester of the bound on undecided expiries, a model.

**Symptom.** An evicted chain became final 100 to 140 s after the confirmation that decided it, and never once its bytes were deleted. After a rollback, a replaced payment was revived if its replacement was evicted, or had a cheaper parent that had expired too. During a flood of expiries, payments with a short TTL got 425.

**Cause.** Only the id of an evicted expiry stayed in memory, so no rule saw it until its turn to be read came. Revival sorted by fee alone, and so tried a replacement before its parent. The refusals began at 28 MB of expiries, and eviction only at 32 MB.

**Fix.** `evicted_index.rs` keeps the dependencies, fee and TTL of each evicted expiry, also after its bytes are deleted. A block, a rollback or an ancestor that concerns one marks it as due, and due ones are read at every tick. The index never decides a root by itself, because a block that a snapshot skipped may have it. It does make the descendants of a final expiry final. `readmission.rs` tries an expiry after its expired parents and its rivals with a higher fee, and a contested one waits until nothing is due. That search first had no bound, so one invalid rival with a long expired ancestry could make every revival revalidate it. It now ends after 32 expiries, and uncontested ones are tried first. A read starts only after the earlier statuses are written. Short TTLs and replacements are refused only when nothing can be evicted.

**Cost.** Up to 125 MB of memory in a flood, by the index's own estimate. A flood delays the revival of contested payments.

**Restarts.** The index was at first not stored, so an expiry whose bytes were deleted never became final after a restart. Its record now keeps the dependencies, fee and TTL (`Admission::conditions`, an optional field of disk version 5) and stays open. A start rebuilds the index from those records, and checks each once. That costs about 200 B in the store and in the replica per such payment, by estimate, and the index's limit bounds their number.

**Cost on disk.** A reviewer, a model, noted two more costs, which were confirmed by reading and not measured. A record that never becomes final is permanent, so a restart no longer empties a full index. And such a record exceeds the 128 B from which the `live` keyspace puts a value in a blob file, which is rewritten only once it is 95% obsolete. So 380,000 records of 200 B (76 MB) can retain 20 times their size, 1.5 GB, in the store and again in the replica, and more until a compaction picks the file. That needs over 128 MB of undecided expiries first. The threshold was left alone, because a lower one would rewrite the bytes of ordinary admissions.

**What remains.** An expiry whose bytes are deleted while the index is full never becomes final. Some of these expiries never become final anyway, so any bounded index can be filled. Keeping the bytes instead would let one client stop admission again. Deriving `final` at each query from a stored summary has no such limit, but needs an unbounded walk over ancestors in the API. It was not built.

**Tests.** These failed before the fix: `an_evicted_replacement_is_readmitted_before_the_payment_that_it_replaced`, `a_replacement_with_an_expired_parent_is_readmitted_before_the_payment_that_it_replaced`, `evicted_expiries_become_final_in_time`, `an_expiry_becomes_final_after_its_bytes_were_deleted` and `a_payment_with_a_short_ttl_is_admitted_during_a_flood_of_undecided_expiries`. `an_expiry_whose_bytes_were_deleted_becomes_final_after_a_restart` was an expected failure, and `an_expiry_whose_bytes_were_deleted_becomes_final_although_the_index_was_full` is one.

**Untested.** No test fails without the bound on the predecessors that one revival tries, because the mempool counts no revalidations. `the_last_of_many_replacements_is_readmitted_with_its_chain_of_ancestors` shows only that the bound keeps the order.
