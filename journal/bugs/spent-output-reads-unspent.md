# `/txs/{id}/utxos` reported a confirmed spend as unspent

**Found by** the history tester, a model.

**How it showed.** `consumed_by_tx` was null for an output that a confirmed block had spent: briefly during a backfill,
and on the pending route of a node that was cut off.

**Cause.** `find_spenders` compared only the number of stored spends with the number that it lacked. The store can be
ahead of the query's view, so a spend that was already known stood in for a skipped one. It also required evidence of a
majority only for outputs in the tip's ledger, which those of a pending transaction are not.

**Fix.** Stored spends above the view's confirmed block are ignored. Any output without a spender needs evidence.
The same tester's 404 while admissions are read back ended with the [aligned pending view](pending-route-race.md).

**Cost.** Those queries answer 503.

**Test.** `a_spend_that_only_the_store_has_confirmed_does_not_stand_for_a_skipped_one` and
`a_pending_output_is_not_called_unspent_without_evidence` in `surge-api/tests/api`. Both got 200 before the fix.
