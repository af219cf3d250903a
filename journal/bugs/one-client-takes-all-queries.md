# One anonymous client took every query thread, or a gigabyte of memory

**Found by** the clients tester, a model.

**How it showed.** With 32 slow searches open, a client without a token delayed a token holder's feed by 85 s. With 32
unread pages of 84 MiB, it made the node hold 1.3 GB.

**Causes.** Each class of query had one first-come queue for four threads, and feeds shared the class of the searches.
A response asked for quota after its whole text existed, and kept that text while it waited.

**Fix.**

- In each class a client has two threads. Anonymous clients together have eight, and tokens another eight. A client
  queues for its own threads first, so clients of one group take turns. Feeds have their own class, and every step of a
  stream counts against its client. The limit of 32 queries per client is gone, because the threads now bound them.
- A response that finds the quota exhausted is dropped at once. The query runs again if quota frees within 5 s.
- A page of `/v1` outputs and a feed's event hold their outputs and one chunk of JSON, not the whole text.

**Result.** One run each, in the dev profile on a shared machine. With 32 and with 320 searches open, the token holder's
feed took 0.22 and 0.16 s. With 32 and 320 unread pages, resident memory grew by 67 and 75 MiB.

**Limits.** Other responses are built whole, so a client's peak is its quota, one more response, and one per running
thread. Four anonymous addresses together can still exhaust the anonymous share, but not that of tokens.

**Cost.** A sole client has two threads per class instead of four. A page over 1 MiB is encoded twice, once for its `Content-Length`.

**Tests.** `large_responses::an_unread_page_holds_its_outputs_instead_of_its_json`, which got 429 before the fix;
`endless_queries_occupy_only_the_threads_of_their_client_and_group` and
`a_query_holds_no_response_while_it_waits_for_quota`, which use the new interface.
