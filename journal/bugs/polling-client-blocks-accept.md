# With a full connection table, one polling client stopped all new connections

**Found by** the history tester, a model.

**How it showed.** With 4,096 open connections, of which one client polled on two, `/health` got no answer in 30 s.

**Cause.** The accept loop waited for the grace period of the one connection that it had chosen to evict, and each
request renewed that period.

**Fix.** The victim leaves the table at once, and closes at the end of the grace period that it had then. The
accept loop waits only while 256 evicted connections have yet to close, so for at most 400 ms.

**Cost.** A request that starts after its connection's eviction has less than the whole grace period.

**Test.** `requests_do_not_postpone_an_eviction` in `api/connections.rs`. It failed before the fix.

**Regression,** found by a second tester, a model. A full table closed about 6 of 8 streams that a token holder opened
concurrently, because it evicted them before they had presented the token. A connection's first token now returns it to
the table and evicts another. `a_token_in_the_grace_period_moves_the_eviction_to_an_anonymous_connection` failed before that.
