# A producer behind relays ignored their clocks

**Found by** the consensus tester, a model, on node processes.

**Symptom.** A pool with 30% of stake behind two relays ran for 20 s with its clock a day ahead. It signed blocks and votes for
that time, and then could not vote for a day, which stopped confirmation.

**Cause.** Peers overruled the local clock only with more stake than the pool's own. Its relays share exactly that stake, so they never
could. Any pool with more stake than all its peers together had the same gap.

**Fix.** Behind relays, the local clock has no vote, and each relay has one.

A first version weighed relays by stake, and also let the sampled peers overrule any pool with under half of all stake. A second tester, a model, stopped two
producers with one shared relay, and a correct pool of 45% with one of 30%. The second rule weakened Praos, and was undone.

**Still open.** A pool with more stake than all its peers, and a producer that shares its wrong clock with half of its relays, sign for that time.

**Cost.** A producer with a correct clock signs nothing while most of its relays have a wrong one. A pool that did sign for a future slot, because no
peer could correct it, must still wait for that slot.

**Tests.** `producer_stops_signing_while_its_clock_disagrees_with_its_relay`, `a_relay_of_several_pools_has_one_vote` and
`one_sampled_peer_does_not_outvote_a_majority` in `surge-protocol`.
