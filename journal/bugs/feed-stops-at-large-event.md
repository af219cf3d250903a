# A feed stopped for good at a large event

**Found by** the clients tester, a model.

**How it showed.** `POST /v1/feed` with a filter over 16 KiB was reset at a block whose event had over 32 MiB, at
every reconnection and on every node. One depositor could cause that with 4.5 MB of outputs with many tokens.

**Cause.** An event needed as much of the client's quota as it had bytes, capped at the whole quota. The stream
itself held a part of that quota for its filter, so the demand could never be met, and the stream failed after 5 s.

**Fix.** Admission to the quota no longer depends on a body's size: a client below its limit gets the next one. Request
bodies alone never exclude a response. A feed without quota drops its batch, waits and computes it again, instead of
failing. An event's transactions are encoded in chunks of 1 MiB as the client reads them.

**Cost.** A client can exceed its 32 MiB by one body.

**Test.** `large_responses::a_feed_delivers_a_large_event_although_filters_fill_the_quota_of_its_client` in
`surge-api/tests/api`. Its connections were reset before the fix.
