# An idle gateway recommended the minimum fee during an overload

**Found by** the clients tester, a model. Four pools refused 67% of their load. A node without stake, which had few clients, recommended 44 lovelace per byte, and payments at that fee took over 86 s. Release d9f89c1 does the same.

**Cause.** The price rose only with the node's own wait. That suits a pool, which bundles its own share. A node without stake must forward to pools, which refuse that fee.

**Fix.** At a node without stake, the price also applies while its peers have a common floor, or a median wait of 5 s. Pools that refuse only the minimum fee report no floor, so both are needed.

**Cost.** The peers that could set such a node's price under a backlog can now do so without one. That takes half of the sampled peers with stake.

**Result.** In one rerun on five processes, the gateway and a pool both recommended 1,070, and all six payments landed within 3 s.

**Test.** `an_idle_gateway_recommends_a_fee_that_its_overloaded_pools_admit` fails without the fix.

**Open.** Such a node still admits a lower fee until its own queue has aged. Applying the common floor at any wait was rejected by argument, and not tried: relays have no stake either, and their floors count for their peers. A floor falls by only 1/64 per report unless most nodes have room, so a mesh of relays would refuse the minimum fee for about two minutes after an overload. A floor that is enforced but not reported avoids that, but lets a majority of the dialed peers stop an idle node from admitting anything, even if another pool would take it. That was not built either. `an_idle_gateway_refuses_a_fee_below_the_floor_of_its_pools` is an expected failure.
