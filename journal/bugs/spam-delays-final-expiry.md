# Spam delayed final expiries on a slow node

**Found by** the CPU tester, a model, with seed 33 and the original draw of 0.04 cores (simulated).

**Symptom.** An expiry was not final 20 s after the confirmation of a block beyond its TTL, under 5 of 8 leader schedules.

**Cause.** One job with the lowest priority checked all expiries. Behind the verification of spam it took 27 s, and it held the confirmed block of its start.

**Fix.** Expiries whose TTL a confirmed block has passed get their own job, with the priority of an answer. Each needs that job once. A result is dropped if its transaction has become final meanwhile. Raising the priority of the one job also passed those five schedules, but would let the periodic checks of undecided expiries, which cost their sender nothing, overtake bundles.

**Cost.** One lookup per such expiry overtakes bundles.

**Tests.** `expiries_become_final_under_spam_with_a_25th_of_a_core`. Its scenario fails without the fix.

**What remains.** Evicted expiries, and those whose input was spent by a block that was confirmed before they expired, are still checked with the lowest priority.
