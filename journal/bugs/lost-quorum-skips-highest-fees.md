# Without a quorum, ranking blocks skipped the highest fees

**Found by** the history tester, a model.

**How it showed.** A pool with 26% of stake was down, under 60 tx/s at the minimum fee and 1 tx/s at 2.5 times that. In the
tester's four runs, 13 to 75 of about 145 highest fees waited over 45 s, while thousands of minimum fees landed and many bodies were half empty.

**Cause.** Producers kept announcing EBs that could not be certified. Each took the whole backlog but for urgent
transactions, and a body cannot carry what a pending EB has.

**Fix.** While the lane is stalled, an EB omits the three bodies' worth with the highest fees. It still takes the ancestors of what does not
fit. Otherwise a load of a few long chains would leave nothing for an EB, and only a certificate ends the stall.

Letting each block cut the uncertified branch was rejected by argument: a quorum that needs longer than a block interval would rarely return.

**Result.** On real processes, one run before the fix had a longest wait of 49 s, and landed 2,719 minimum fees. Two runs after
it had 31 and 35 s, and landed 4,906 and 5,155. Those waits were at the start of the outage; later ones were at most 15 s.

**Cost.** The first EB after the quorum returns omits up to three bodies of transactions, which bodies or later EBs carry. Not measured.

**Test.** `an_eb_of_a_stalled_lane_leaves_the_highest_fees_to_bodies` fails without the fix.
`an_eb_of_a_stalled_lane_takes_a_chain_that_exceeds_three_bodies` covers the exception.

## An urgent child waited for its parent

27 of 122 urgent children of a minimum fee waited over 45 s, because a body ranked the parent by its own fee.

**Fix.** While the lane is stalled, an urgent transaction and its ancestors form a package with their mean fee level. A body
validates the whole package on a copy of its batch first, so an invalid child promotes nothing. EBs omit what bodies will take.

**Limits.** A package has 16 transactions, and a selection 256 packages. A parent that a pending EB already has waits for the loss of that EB.

**Tests.** `an_eb_of_a_stalled_lane_leaves_the_parent_of_an_urgent_child_to_bodies` was an expected failure.
`an_urgent_child_promotes_its_parent_only_by_what_it_can_pay` also failed.

## The recommended fee ignored the outage

The predicted wait omits an outage, so that the node refuses nothing for it. The recommendation used that wait, and stayed at the minimum.

**Fix.** While no EB is certified, it outbids all but three bodies of the backlog. A bundle counts with its lowest fee.

**Test.** `the_recommended_fee_outbids_the_backlog_of_a_stalled_lane` fails without the fix.

**Result of both fixes.** On three processes, with 30% of stake down and 40 transactions of 3 kB a second, 20 urgent children and
20 payments at the recommended fee all waited at least 50 s before, and at most 7 s after. That is one run each.

## Empty bodies at the start of an outage

Up to seven bodies in a row were empty. The pending EBs have the whole backlog, and a body that takes any of it cuts them.
[urgent-path.md](../urgent-path.md#without-a-quorum) has the fix. `a_body_is_not_empty_while_an_eb_without_a_quorum_has_the_backlog` was an expected failure.
