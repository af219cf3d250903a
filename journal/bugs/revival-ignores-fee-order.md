# A postponed revival ignored the order of fees

**Found by** a tester of the fix for deep rollbacks, a model.

**Symptom.** A payment and its replacement had both expired. After a deep rollback, the replaced one landed in 11 and 14 of 20 pairs.

**Cause.** Revival was skipped while admissions loaded, and deadlines then revived one transaction at a time.

**Fix.** Revalidation only notes that an expiry is valid. `revive_expiries` alone revives, and orders those and all their expired rivals by fee.

**Cost.** A second validation per revival, and one pass over the entries. A rival that is evicted to disk does not take part.

**Tests.** `an_expired_replacement_is_readmitted_before_the_payment_that_it_replaced` fails without the fix.
