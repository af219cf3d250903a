# A node's restart behind a proxy ended the example's deposit ledger

**Found by** the clients' tester, a model, on a node process behind nginx.

**Symptom.** After a restart of 2 s, `follow_chain` raised an error with status 502, and credited no later deposit. Nothing was lost.

**Cause.** The example repeated only failed connections and responses with `Retry-After`, which a proxy's errors lack. `wait_for_confirmation` repeated neither a
failed connection nor a body that is not JSON.

**Fix.** All three waiting loops also repeat 502, 503 and 504.

**Test.** `tests/clients/test_gateway.py`.
