# Expiries that never become final blocked all admission

**Found by** the mempool tester, a model.

**Symptom.** For about 1 ada, a client chained 64 MB to stake registrations that then lost. The ready node answered 425 to every payment, also after a restart.

**Cause.** Such an expiry is not final, and rightly so: after a deregistration the transaction could land. Its bytes counted toward the limit on tracked transactions for an hour, and only transactions that admission had guessed to be speculative had a limit of their own.

**Fix.** `mempool/evicted.rs` bounds every expiry, whatever its cause and whether a client or a peer sent it. Beyond half of the limit they are evicted to disk, and beyond three eighths once a later block is confirmed. That was a sixteenth at first, with which a tester saw 8 to 10 MB become final only after 100 and 140 s. Evicted ones no longer count toward the limit. Beyond twice the limit on disk, the node deletes the bytes of those that a later confirmed block has left undecided, and keeps their status.

**Cost.** Evicted expiries become final, and are deleted, at up to 4,000 a second, and at 400 among undecided ones. A read that may predate a new admission of the same id is discarded, because it could delete the bytes of that admission. An expiry whose bytes were deleted is neither revived nor made final by the node. No bounded node can keep every free transaction for good, and the only alternative is to refuse honest ones. A flood that fills four times the limit faster than that still causes refusals.

**Tests.** `a_flood_of_small_expiries_is_deleted_within_seconds`, `a_stale_read_of_an_evicted_expiry_does_not_delete_the_bytes_of_its_new_admission`, `expiries_that_never_become_final_hold_a_bounded_share_of_memory_and_disk` and `an_expiry_without_bytes_keeps_its_status_but_is_not_resumed` fail without the fix.
