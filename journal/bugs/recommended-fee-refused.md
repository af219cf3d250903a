# The recommended fee could be refused

**Found by** a model that compared the recommendation with the rule of admission.

**Cause.** The recommendation ignored the peers' floor, which admission applies. It was also the minimum fee up to a wait of 5 s, although an overload can refuse that fee sooner.

**Fix.** It exceeds both floors, and applies whenever the minimum fee is refused.

**What remains.** It describes the moment of the request. A floor can rise before the submission, and from a wait of 30 s every fee is refused. So `a_steep_fee_war_refuses_none_of_the_highest_fees` is still an expected failure; no change to that rule was tried.

**Tests.** `the_recommended_fee_is_admitted_above_the_floor_of_the_peers` fails without the fix.
