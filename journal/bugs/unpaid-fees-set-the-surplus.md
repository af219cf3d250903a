# Unpaid fees set the recommended surplus

**Found by** a reviewer, a model, as a regression of [the price of scripts and certificates](price-ignores-scripts-and-certificates.md). Per block, a client sent one small registration and about 17 large ones of the same key, which lost and paid nothing. 23 of 25 plain payments of the example exchange then paid 2.39 ada instead of 0.17, although the minimum fee landed.

**Cause.** `recommended_surplus_per_byte` was the maximum of the prices of ranking blocks and of script work, whose backlogs count declared fees. The example added it to every transaction.

**Fix.** Ranking blocks have their own price, `recommended_ranking_surplus_per_byte`. The example and the manual use a resource's price only for a transaction that needs it. Admission is unchanged.

**Cost.** While both the lane and script work are overloaded, a plain payment of the example pays up to 818 lovelace per byte too much, because `recommended_fee_per_byte` includes the constant fee.

**Regression.** The example at first exempted a withdrawal of zero under every protocol version, although it needs a ranking block before version 3. A reviewer, a model, saw all such submissions get 425 on a chain of version 2 with overloaded ranking blocks. The example now reads `protocol_version` from `/v1/status`, which costs one more request per submission. `test_a_withdrawal_pays_the_ranking_surplus_if_it_needs_a_ranking_block` failed before for versions 1 and 2.

**What remains.** Unpaid fees still raise the price of the resources that their own transactions need. Admission counts the same backlog, so the price cannot omit them alone: it would be refused. Counting only one of several conflicting transactions changes admission, and was not attempted for lack of time.

**Tests.** `test_a_plain_payment_pays_only_its_own_price` failed before the fix. The two tests `the_recommended_surplus_is_admitted_during_a_backlog_*` assert that the other resource's price stays 0, and `each_recommended_fee_follows_its_metric` covers the names of the metrics. `registrations_of_one_account_do_not_raise_the_recommended_surplus` is expected to fail.
