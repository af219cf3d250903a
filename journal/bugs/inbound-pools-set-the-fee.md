# Inbound pools set a node's recommended fee

**Found by** the mempool tester, a model, by argument.

**Symptom.** Ten inbound pools with 0.5% of stake each outvoted six dialed peers, and set the recommended fee and the waits by which the node admits.

**Cause.** Only the floor and the slow quorum were judged by dialed peers. The other medians and the mean counted every connection.

**Fix.** All of them use the node and its dialed peers, once at least four of those have stake.

**Cost.** The sample has about 7 reports instead of 13.

**With fewer dialed pools,** all inbound ones counted at first. Now the largest of them fill the sample up to four, so the node and two dialed peers are a majority.

**What remains.** With under two dialed pools, inbound ones are the majority, because a gateway of a small network may have no other source for its wait. A dialed sample is fair only on average. Weighting by stake is no better: one pool with 20% outweighs a whole sample of small ones.

**Tests.** `inbound_pools_alone_cannot_raise_the_recommended_fee` and `inbound_pools_cannot_raise_the_recommended_fee_of_a_node_with_three_dialed_pools` were expected failures. `inbound_pools_cannot_raise_the_recommended_fee_of_a_node_with_one_dialed_pool` is one.
