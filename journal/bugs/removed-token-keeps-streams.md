# A removed token kept its open streams

**Found by** the tester of the tools' leads, a model. The clients tester, also a model, found the missing header.

**How it showed.** After a reload had removed a token, its feeds and event streams still delivered 65 s later.
Separately, 401 and 429 lacked `Surge-Token: unknown`.

**Cause.** Access was checked only at the start of a request. The header was added only after a successful check.

**Fix.** Every streamed body checks its client again at each reload, and fails if that client is no longer admitted.
That covers a backup under a replaced admin token, and anonymous streams once a token becomes necessary. Refusals get the header.

**Cost.** None.

**Tests.** `only_the_streams_of_a_removed_token_end` and `a_refusal_names_an_unknown_token` in
`surge-api/tests/api/access.rs`. Both failed before the fix.
