# A suspended transaction read `suspended: false` after a restart

**Found by** the history tester, a model, on node processes.

**Cause.** A status used default details for an admission that was only on disk.

**Fix.** While admissions load, one that the node has not found valid yet reads `unavailable`. Omitting the details would break clients that follow the earlier docs.

**Cost.** Such a status gets 503 for the time of the load, also after a deep rollback.

**Test.** `status_claims_no_pending_details_until_the_admissions_are_read_back` fails without the fix.

A rerun showed the same default details while an expiry was being written. Such a transaction now reads suspended, which `an_admission_is_described_as_suspended_while_its_expiry_is_written` checks.
