# A tracked parent from another node had no record

**Found by** the history and mempool testers, both models.

**Symptom.** The first child of a suspended parent made that parent unknown, and its second child got 400. After a restart, the expiry of such a child never became final.

**Cause.** An ancestor was recorded only once it was active, or by a check 5 s later that each block postponed. One in an uncommitted EB was not tracked at all.

**Fix.** A valid ancestor is recorded in the write that admits its child, and so is one in an uncommitted EB if its bundle is in memory and the work budget permits. An invalid one, which a rollback can reveal, may already have a final status, so a job that starts in the same event looks it up and records it. The transactions of rolled-back bodies are kept while admissions load.

**Cost.** One earlier write per suspended ancestor, and one more per ancestor in an EB. A crash during that job still loses an invalid ancestor, and then only a TTL or a lost input makes its child final.

[A later fix](crash-loses-rolled-back-parent.md) covers parents in ranking blocks.

**Tests.** `an_expiry_becomes_final_although_a_restart_follows_the_rollback_of_a_foreign_parent` and `ancestors_in_an_uncommitted_endorser_block_are_recorded_with_their_descendant` fail without the fix. `a_suspended_foreign_parent_is_recorded_with_its_first_child` covers the valid ancestor.
