# A replacement with a long expired ancestry lost to the payment that it replaced

**Found by** the tester of the mempool fixes, a model.

**Symptom.** After a rollback, 8 of 8 replaced payments landed. Each replacement had 40 expired ancestors, whose root had an expired rival.

**Cause.** The search for predecessors ended after 32 expiries, and then revived the replaced payment. The root was contested too and paid less, so its turn came later.

**Fix.** A candidate whose search reaches the bound is tried again after all other candidates.

**Cost.** At most two bounded searches per candidate.

**Tests.** `a_replacement_is_readmitted_although_the_root_of_its_long_ancestry_has_an_expired_rival` fails without the fix.

**What remains.** By argument, the fees still decide the order if the search from such an ancestor reaches the bound too.
