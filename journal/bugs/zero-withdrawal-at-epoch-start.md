# A zero withdrawal got 400 before an epoch's first block

**Found by** the history tester, a model.

**Symptom.** A parent withdrew an account's first rewards, and its child's withdrawal of zero got 400.

**Cause.** The test of whether a zero withdrawal needs its ancestors read the state before the epoch transition, and the validation read the state after it.

**Fix.** Both read the same state.

**Cost.** None.

**Tests.** `a_zero_withdrawal_follows_that_of_new_rewards_before_the_first_block_of_the_epoch` fails without the fix.
