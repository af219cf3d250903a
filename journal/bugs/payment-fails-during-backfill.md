# `surge pay` failed at a node that was backfilling

**Found by** a reviewing tester, a model.

**How it showed.** With more than 1,000 outputs from skipped blocks in the wallet, the command waited for the backfill. Against a
scripted node, it exited with an error after 30 s. `surge query utxos` reads the same pages.

**Cause.** The commands listed in the chain order, which the node [did not know](pages-change-order-in-backfill.md), and retried its 503.

**Fix.** That 503 has the header `Surge-Unknown-Order`. The commands then list again from page 1, by reference. They do not start with that order, because
earlier releases lack it, each page costs a scan, and `query utxos` should print the chain order when the node knows it.

A reviewing tester, a model, then got that 503 on node processes in the example's `Gateway`, which could neither list nor pay, and for the dashboard's address lookup.
The example's feed and its pycardano context now share one fallback, `Gateway.list_rows`. The dashboard keeps the order by reference for all pages of that address until a reload, and says so.

**Cost.** Up to 2 s for the refused page.

**Tests.** `commands_list_by_reference_at_a_node_that_lacks_the_chain_order`, and in `tests/clients`: `test_feed_baseline.py`,
`test_pays_at_a_node_that_lacks_the_chain_order` and `checkUnknownOrder` in `dashboard_failures.js`.
