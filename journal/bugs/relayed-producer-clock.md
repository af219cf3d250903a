# A producer behind relays ignored their clocks

**Found by** the consensus tester, a model, on node processes.

**Symptom.** A pool with 30% of stake behind two relays ran for 20 s with its clock a day ahead. It signed blocks and votes for
that time, and then could not vote for a day, which stopped confirmation.

**Cause.** Peers overruled the local clock only with more stake than the pool's own. Its relays share exactly that stake, so they never
could. Any pool with more stake than all its peers together had the same gap.

**Fix.** Behind relays, the local clock has no vote, and each relay has one.

A first version weighed relays by stake, and also let the sampled peers overrule any pool with under half of all stake. A second tester, a model, stopped two
producers with one shared relay, and a correct pool of 45% with one of 30%. The second rule weakened Praos, and was undone.

**Ties.** A pool with more stake than all its peers, and a producer that shared its wrong clock with half of its relays, still signed for that time. Reports alone cannot tell those from the two
cases that the second tester broke. The chain can: to a clock that is far ahead, the newest block seems old, and correct peers have that block's time. If it seems 24 block intervals old, and a relay or a sampled peer
has about its time, the pool's own stake does not count and a tie stops it. Any recent block ends that, and half of all stake never yields so. A step also needs a sampled peer, or
a tenth of the pool's own stake, to take effect within a minute.

A third tester, a model, found that the exception for half of the stake missed pools behind relays, so one stale relay stopped a pool of 80% after an outage. Small networks also have no sampled peer after a restart. Over a
quarter of all stake now replaces one, and a step, which first needed as much stake as the pool's own, needs a tenth.

**Limits.** A pool still signs with a wrong clock that half of all stake shares, that neither a sampled peer nor a quarter of the stake contradicts, or that in a tie is under 24 block intervals (a minute) ahead. After an outage of the whole network, a
peer that reports the time of the last block can stop a pool in such a tie, until any other pool forges.

**A failed attempt** at that last limit ended the tie once no block had arrived for 24 block intervals. A reviewing tester, a model, showed on node processes that a partition of 75 s has the same effect: a producer that
shared a clock a day ahead with one of two relays signed for that time, and confirmation stayed stopped after the correction. That is worse than a stop which ends with the relay's correction, so the change was reverted.
`peer_with_the_time_of_the_last_block_only_delays_a_pool_after_an_outage` is an expected failure, and `partition_does_not_let_a_producer_sign_with_a_wrong_clock_that_one_relay_shares` covers the regression.

**Cost.** A producer with a correct clock signs nothing while most of its relays have a wrong one. A pool that did sign for a future slot, because no
peer could correct it, must still wait for that slot.

**Tests.** `producer_stops_signing_while_its_clock_disagrees_with_its_relay`, `a_relay_of_several_pools_has_one_vote` and
`one_sampled_peer_does_not_outvote_a_majority` in `surge-protocol`. `minority_pool_with_more_stake_than_all_its_peers_yields_to_the_sampled_ones`,
`producer_that_shares_a_wrong_clock_with_one_of_two_relays_does_not_sign` and `peer_with_little_stake_does_not_confirm_a_wrong_step` failed before the rule for ties.
