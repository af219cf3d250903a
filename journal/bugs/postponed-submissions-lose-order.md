# Submissions that waited for the work budget lost their order

**Found by** the tester of the mempool fixes, a model.

**Symptom.** In one batch with a script and costly payments, a child got 400 and its parent 200. A cheap spender overtook the costly readers of its input.

**Cause.** A submission that returned from the script queue joined the end of the queue for the budget. That queue did not index reads.

**Fix.** A submission keeps its sequence number and its deadline in both queues, and waits only for earlier ones. A spender also waits for postponed readers.

**Cost.** The time in the script queue counts toward the 2 s that a submission may wait for the budget.

**Tests.** `a_batch_keeps_its_order_between_the_script_queue_and_the_work_budget` and `a_spender_waits_for_the_earlier_readers_of_its_input` fail without the fix.
