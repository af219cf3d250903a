# The pending feed missed the start of an epoch

**Found by** the clients tester, a model: near an epoch boundary, the feed had a transaction whose status was `unknown`. A unit test reproduces that symptom, but the tester's run was not traced.

**Cause.** A status validates at the current slot. The feed revalidated stake actions only at a new tip.

**Fix.** Its first update in an epoch revalidates those, and retries the rejected transactions.

**Test.** `the_feed_follows_an_epoch_transition_before_its_first_block` fails without the fix.
