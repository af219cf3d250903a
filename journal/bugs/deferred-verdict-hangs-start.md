# A graph of 71 pending transactions hung every start

**Found by** the tester of clients and connectors, a model.

**Symptom.** With a pending Plutus spend and two chains of descendants that pay each other, the event loop did not return after a restart, and memory grew by 20 MB/s.

**Cause.** The fix that extends a deferred verdict to descendants queued a child once per path, and each visit queued its children again.

**Fix.** The queue of a revalidation holds each id once, and a transaction passes a deferred verdict on once per call. The mempool's other traversals were read: each has a visited set, follows one parent, or changes the state that it tests.

**Cost.** One set per revalidation.

**Tests.** `a_restart_resumes_two_chains_that_pay_each_other_below_a_script`. With both sets disabled, it had not returned after 15 s.
