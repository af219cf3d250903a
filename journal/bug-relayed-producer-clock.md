# A producer behind relays ignored their clocks

**Found by** the consensus tester, a model, on node processes.

**Symptom.** A pool with 30% of stake behind two relays ran for 20 s with its clock a day ahead. It signed blocks and votes for
that time, and then could not vote for a day, which stopped confirmation.

**Cause.** Peers overruled the local clock only with more stake than the pool's own. Its relays share exactly that stake, so they never
could. Any pool with more stake than all its peers together had the same gap.

**Fix.** Behind relays, the local clock has no weight of its own. Nor does that of a pool with under half of all stake, once the peers that it drew by
stake all disagree: they are a sample of the other pools.

**Cost.** A producer with a correct clock signs nothing while most of its relays have a wrong one. A pool that did sign for a future slot, because no
peer could correct it, must still wait for that slot.

**Tests.** `producer_stops_signing_while_its_clock_disagrees_with_its_relay` and
`minority_pool_with_more_stake_than_all_its_peers_yields_to_the_sampled_ones` in `surge-protocol`. Both failed before the fix.
