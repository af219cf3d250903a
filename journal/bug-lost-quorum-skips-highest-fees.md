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

**What remains.**

- Up to seven bodies in a row were empty at the start of the outage.
- An urgent child still waits for its pending parent at the minimum fee, because a child does not pay for its parent. 27 of 122 waited over 45 s.
- The tester also saw `/v1/fees` recommend the minimum fee during the outage. That was neither changed nor rerun.

**Test.** `an_eb_of_a_stalled_lane_leaves_the_highest_fees_to_bodies` fails without the fix.
`an_eb_of_a_stalled_lane_takes_a_chain_that_exceeds_three_bodies` covers the exception.
