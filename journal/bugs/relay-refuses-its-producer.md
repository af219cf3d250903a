# A full relay refused its own producer

**Found by** the consensus tester, a model, on node processes.

**Symptom.** In a network of 30 pools, another pool took a stopped producer's slot at its relay. The producer was then not ready for up to 248 s.

**Cause.** Inbound slots had no rule for a pool that advertises the node as its relay, and displacing another pool takes 16 times its stake.

**Fix.** Such a pool displaces the inbound peer with the least stake, and neither stake nor the rule for hosts displaces it. Any pool can advertise
any relay, so this holds for half of the slots, which go to the producers with the most stake.

**Cost.** Small pools that falsely advertise a relay can hold half of its inbound slots. Its outbound peers are unaffected. A producer has no
priority if five larger pools advertise the same relay, at the default peer count.

**Tests.** `producer_gets_and_keeps_a_slot_at_its_full_relay` and
`small_pools_that_advertise_a_relay_take_at_most_half_of_its_slots_and_yield_to_a_larger_one` in `surge-protocol`. Both failed before the fix.
