# The outputs of a suspended transaction read as unspent

**Found by** the clients' tester, a model, on two node processes.

**Symptom.** Of two rival payments from one input, `/pending/api/v0/txs/{id}/utxos` showed the outputs of both with `consumed_by_tx: null`, which Lucid reads as
existing. The list of the address had those of one. That happened in 8 of 8 attempts.

**Cause.** The route described every transaction that the node tracks, while the lists apply only those that are not suspended.

**Fix.** The route answers 404 while the transaction's status says `suspended`, as it already did for a losing rival in another node's bundle. The dashboard
reads such a transaction from `/api/v0/mempool/{id}`.

**Test.** `pending_routes_have_no_outputs_of_a_suspended_transaction`.
