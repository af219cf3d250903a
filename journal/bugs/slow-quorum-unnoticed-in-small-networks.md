# In a small network, producers did not notice that the quorum was slow

**Found by** `surge check-seeds`, seeds 1700 and 2172. All figures are simulated.

**Symptom.** While the quorum needed a pool with 0.01 cores, less than a tenth of the capacity landed.

**Cause.** A node took the quorum for slow only if at least two peers that it had dialed said so. Among four pools, some have dialed fewer than two.
They kept announcing EBs that the slow pool could not validate in time, and bypassing those that it was validating.

**Fix.** The quorum is also slow if the peers that report a shortage are pools with over a quarter of all stake. Those could prevent every certificate
anyway, so a lie gains nothing.

| Case, under 16 leader schedules | Failed before | With any slow pool among the peers as the trigger |
|---|---:|---:|
| Seed 2172 | 3 | 0 |
| Seed 1700 | 12 | 11 |

**Review.** A tester, a model, starved a pool with 30% for half a minute, on node processes. The others refused 8 to 23% of a load that they had carried before the fix.
The slow stake now counts only after 80 s, for which admission also bridges an outage. In three seeds each, with a third or half of the pools on 0.02 cores for 30 s:

| Pools | Refused of 21,000 if the stake counts at once | After 80 s |
|---:|---:|---:|
| 3 | 5,782-9,421 | 1,237-5,967 |
| 4 | 6,599-8,451 | 2,036-6,770 |
| 6 | 8,238-10,889 | 414-718 |

Those figures include what the slow nodes refuse themselves. Seed 2172's case passed under 24 of 24 leader schedules either way. That is weak evidence, because under protocol version 4 it also passes 8 of 8 without the fix.

**Cost.** In a small network, every node reduces its EBs and its release once over a quarter of the stake has been short of CPU time for 80 s.
A reconnection or a report without a shortage restarts that time, so an intermittent shortage counts only through the dialed peers, as in the third release.

**What remains.** Seed 1700. The guess that it has the same cause was wrong. Three of its five nodes have 0.01 cores, and two of those are wiped. With every producer
informed, 340 to 590 kB landed in the failing minutes. [A backoff of the EB size](../randomized-seeds.md#a-backoff-of-the-eb-size) did not help either. What limits it is not known.

**Tests.** `inbound_pools_make_the_quorum_slow_only_with_over_a_quarter_of_the_stake` and
`other_nodes_admit_their_load_during_a_short_cpu_shortage_of_a_third_of_the_stake`.
`transactions_land_while_the_quorum_needs_a_pool_with_a_hundredth_of_a_core` is expected to fail.
