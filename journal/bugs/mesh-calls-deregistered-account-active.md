# Mesh called a deregistered account active

**Found by** the clients' tester, a model, on node processes. No release had it.

**Cause.** An earlier fix gave a deregistered account the `active_epoch` of its deregistration, as Blockfrost's specification does.
Mesh takes every account with that field for active.

**Fix.** That change is undone. The field is null, as in the third release, and the documentation lists the difference.

**Test.** `a_deregistered_account_has_no_active_epoch` failed before.
