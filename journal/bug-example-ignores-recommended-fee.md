# The example's batcher settled nothing during an overload

**Found by** the clients' tester, a model, on three node processes.

**Symptom.** Ten confirmed orders stayed open for a whole overload of 67 s. All 40 settlements got 425, while payments at the fee of `/v1/fees` were admitted.

**Causes.** The example always paid the minimum fee. Its batcher also counted a 425 against the orders, and then settled each of them alone.

**Fix.** Every transaction pays the recommended surplus, up to a limit per byte, and a 425 does not change the batch. The surplus is added to the constant fee
of the builder's context. pycardano's `fee_buffer` would not raise the collateral, which it derives from the greatest minimum fee.

**Cost.** One request for `/v1/fees` per transaction, and a second build with its script evaluation during an overload.

**Tests.** `test_settles_at_the_recommended_fee_up_to_a_limit` and `test_keeps_its_batch_after_an_overload`.
