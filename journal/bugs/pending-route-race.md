# A pending route showed a spent output as unspent while a block arrived

**Found by** the clients tester, a model.

**How it showed.** In 2 of about 40 inclusions under continuous polling, `/pending/api/v0/txs/{id}/utxos` had a null
`consumed_by_tx` for an output whose spender was pending before and included after.

**Cause.** The route read the chain first and the pending view later. A transaction that a block took in between was in neither.

**Fix.** The route reads the pending view once, and uses that view's chain. The same mistake could give 404 for a script,
a datum or the status of another node's transaction, and 503 for a pending transaction's input; those now use the
view's chain too. Evaluation also takes its outputs from it.

**Cost.** The pending route answers 503 while a restarted node reads its admissions back, even for an included transaction.

**Test.** `blockfrost::a_block_that_arrives_during_a_query_hides_no_transaction` in `surge-api/tests/api` gives the
block to the pending view alone. It got 404 before the fix.
`pending_route_asserts_no_absence_until_the_admissions_are_read_back` gets 404 without the check of the view.
