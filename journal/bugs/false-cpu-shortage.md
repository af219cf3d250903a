# A high R caused a false CPU shortage

**Symptom.** Above about 14,000 tx/s on three pools, throughput collapsed while cores were idle.

**Cause.** A node adds the estimated time of a selection, times its slowdown less one, to the wait of its jobs. That estimate grew with R from 0.32 s to 1.28 s, so a slowdown of 2.2
instead of 5.7 declared a slow quorum. EBs were then 2 s apart unless they had 32,000 transactions, which no selection reached before its deadline. So the backlog kept the mode alive.

**Fix.** Both count at most the 8,000 transactions of the default R. A prototype of this change held 18,000 tx/s for 126 s, where the release collapsed after 90 s.

**Test.** `signs_of_a_cpu_shortage_do_not_depend_on_the_budget_rate` fails without the fix.
