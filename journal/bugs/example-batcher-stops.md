# A payment of 4 ada, or a gateway that answered 503, stopped the example batcher

**Found by** the clients tester and the tester of the tools, both models.

**Symptom.** After a stranger paid the batcher an output with a reference script, every settlement underpaid its fee. A
gateway with a low disk refused 63 settlements in 90 s, and the batcher never left it.

**Cause.** The batcher spent every output of its wallet, and the feeds did not show that one had a script. pycardano wraps
every HTTP error of a submission in `TransactionFailedException`, which the batcher took for a refusal of the orders.

**Fix.** Outputs under `/v1` have `reference_script_hash`, and the batcher ignores such outputs, also as orders or pools. It
spends the wallet's output with the most lovelace per byte, and merges others only below 10 ada, and only those that hold nothing
but lovelace. A first version merged none, and a tester drained a wallet of small outputs until none served as collateral. A second
always merged four, and another tester made 8 of 8 liquidations expire with a double-spent payment of 1 ada to the liquidator.
Any status but 400 and 425 changes the gateway.

**Cost.** The batcher does not settle an order that has a reference script. Its trader can cancel it.

**Tests.** `test_settles_despite_unsolicited_outputs` and `test_leaves_a_gateway_that_answers_503_to_submissions` in
`tests/clients/test_batcher.py`, and `tests/clients/test_funding.py`.
