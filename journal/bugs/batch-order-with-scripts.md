# A batch with a script was not admitted in order

**Found by** the history and mempool testers, both models.

**Symptom.** A cheaper plain spend overtook the Plutus transaction before it in one batch, which then got 400.

**Cause.** Only children waited behind a transaction whose scripts had not run.

**Fix.** A transaction also waits if one from the same source, which is still waiting, spends an output that it needs.

**Cost.** Such a rival waits for the script worker.

**Tests.** `a_rival_does_not_overtake_a_transaction_that_waits_for_its_scripts` fails without the fix.
