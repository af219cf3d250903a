# The example's batcher settled nothing during an overload

**Found by** the clients' tester, a model, on three node processes.

**Symptom.** Ten confirmed orders stayed open for a whole overload of 67 s. All 40 settlements got 425, while payments at the fee of `/v1/fees` were admitted.

**Causes.** The example always paid the minimum fee. Its batcher also counted a 425 against the orders, and then settled each of them alone.

**Fix.** Every transaction pays the recommended surplus, up to a limit per byte, and a 425 does not change the batch. The surplus is added to the constant fee
of the builder's context. pycardano's `fee_buffer` would not raise the collateral, which it derives from the greatest minimum fee.

**Cost.** One request for `/v1/fees` per transaction, and a second build with its script evaluation during an overload.

**Tests.** `test_settles_at_the_recommended_fee_up_to_a_limit` and `test_keeps_its_batch_after_an_overload`.

**Regressions of that fix,** found by a reviewing tester, a model, on node processes. An overload crashed a batcher with 20 ada: the surplus ignored the wallet's funds,
and pycardano reports insufficient collateral as a plain `ValueError`. A node of an earlier release, which recommends no surplus, caused a `KeyError`.

Now a wallet that cannot cover the fee, or the collateral within the input limit, pays the minimum fee, so in an overload its batcher gets 425 and waits. Insufficient collateral
for the minimum fee is a refusal that the batcher logs and retries. A missing recommendation counts as zero. The tests are
`test_settles_with_a_wallet_that_cannot_afford_the_recommended_fee`, `test_keeps_running_until_its_wallet_covers_the_minimum_collateral` and
`test_settles_at_a_release_that_recommends_no_surplus`.
