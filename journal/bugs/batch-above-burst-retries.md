# A batch of `burst` + 1 transactions was told to retry for good

**Found by** the history tester, a model.

**How it showed.** With `burst = 50`, a batch of 51 got 429 at every attempt, instead of 400.

**Cause.** The request itself took one unit, and only the remainder was compared with the burst.

**Fix.** The whole batch is compared, for submissions and for statuses.

**Cost.** None.

**Test.** `access::a_batch_just_above_the_burst_is_not_told_to_retry` in `surge-api/tests/api`. It got 429 before the fix.
