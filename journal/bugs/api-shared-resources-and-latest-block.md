# Two routes delayed other clients, and the latest block needed no evidence

**Found by** the history tester, a model, by reading. No delay was measured.

| Cause | Fix |
|---|---|
| Evaluation held the pending view's lock while scripts ran, and a status query waits for that lock | It copies its inputs and releases the lock first |
| `/openapi.json` was serialized on the reactor for each request, without a rate limit | It is serialized once, and responses share the bytes |
| A cut-off node called its own tip `latest` | That selector needs evidence of a majority, like all state at the tip |

`/epochs/latest` still needs no evidence, because pycardano cannot start without it.

**Cost.** Evaluation decodes its transaction twice. A cut-off node answers 503 for `/blocks/latest`; `/v1/status` still names its tip.

**Tests.** `no_route_asserts_an_absence_without_evidence` failed before the third fix. With the first two
reverted, `scripts_run_without_a_lock_on_the_pending_view` and `responses_share_one_buffer_with_the_openapi_document` fail.
