# One unreadable admission blocked all others

**Found by** a tester of the fix for read errors, a model.

**Symptom.** With one bad sector among the admissions, none of 320 payments landed after a restart.

**Cause.** A load was all or nothing, and was repeated without a limit. So was each batch of evicted expiries.

**Fix.** The second attempt skips the records that it cannot read, and a separate job keeps reading those. While any is missing, no orphan times out, no expiry is revived, and a refusal of it or of its child is 503.

**Cost.** The node does not know the inputs of an unreadable admission, so it lists them as unspent and admits a rival.

**Tests.** `an_unreadable_admission_delays_only_itself_and_its_descendants` fails without the fix.
