# The recommended fee ignored scripts and ranking blocks

**Found by** the clients tester, a model. With the default parameters and 150 tx/s of costly scripts or of certificates, nodes refused 57% of them, and `/v1/fees` recommended a surplus of 0. It got 425 in 26 of 33 and in 34 of 34 attempts.

**Cause.** The price was evaluated only for a transaction that needs neither resource.

**Fix.** `recommended_surplus_per_byte` now comes from a metric of its own, which also searches the level at which admission predicts a moderate wait for both resources. The manual gives its formula for certificates and withdrawals too.

**Rejected by argument.** Raising `recommended_fee_per_byte` as well would spare the clients of certificates that change. But these backlogs count declared fees, and of many registrations of one account only one pays. One client could then raise the price of every plain payment almost for free.

**Cost.** The two resources at first shared one price, which was [a regression](unpaid-fees-set-the-surplus.md). During a backlog, each collection of metrics makes 64 predictions per resource.

**Result.** In one rerun of each load on three processes, none of 33 transactions at the recommended surplus was refused. The certificates paid by the new formula.

**Tests.** `the_recommended_surplus_is_admitted_during_a_backlog_of_scripts` and `the_recommended_surplus_is_admitted_during_a_backlog_for_ranking_blocks` fail if the new metric omits those resources.
