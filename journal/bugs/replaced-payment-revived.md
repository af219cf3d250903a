# A deep rollback revived a replaced payment

**Found by** the history and mempool testers, both models.

**Symptom.** A replacement reached depth 2 on the minority side of a partition. After the rollback, the replaced payment was `pending` again and landed, and its replacement expired.

**Cause.** From depth 2, an included admission is only on disk. The node revalidated the expired payment before it had noted that admissions had to be read back, and found no rival.

**Fix.** `set_chain` marks those admissions first. While any is loading, nothing is revived or admitted and no orphan times out. The suspended transactions are revalidated after the load. Keeping the inputs of every included admission in memory would also work, but its size would follow the length of a pause in confirmation.

**Cost.** Submissions get 503 for the length of one job after such a rollback, and a revival can take 5 s longer.

**Tests.** `a_deep_rollback_does_not_readmit_a_replaced_payment` fails without the fix. So does `the_bundles_of_a_lost_endorser_block_are_read_again_after_an_error`, for a read error on the same path that counted as absence.
