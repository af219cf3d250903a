# Validating copies and ancestors caused three new refusals and omissions

**Found by** a tester of that fix, a model.

**Symptom.** After a restart, the inputs of Plutus transactions were listed as unspent for up to 4.7 s. Over half of 8,000 concurrent resubmissions got 503. A chain that read an output with a pending spender got 425 at its 402nd payment.

**Cause.** The load counted as complete before the scripts had run again. Each resubmission read a whole bundle in a job of its own, up to 2,000. Each payment of the chain traversed all its ancestors.

**Fix.** The node is ready, and its pending view complete, only once every loaded admission has a verdict. One job serves many resubmissions and reads each bundle once. A spender that nothing must follow causes no traversal.

**Cost.** A restart takes as long as the pending scripts. If that spender has children or reads an output, the traversals still use up the budget.

**Tests.** `a_load_lasts_until_the_scripts_of_its_admissions_have_run`, `thousands_of_concurrent_resubmissions_are_answered_from_the_stored_bundles` and `a_long_chain_may_read_what_an_unrelated_transaction_spends` fail without the fix.
