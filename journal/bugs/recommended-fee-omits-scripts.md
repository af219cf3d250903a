# The recommended fee did not admit transactions with scripts

**Found by** the clients' tester, a model, on three node processes.

**Symptom.** In an overload, 37 of 39 transactions with a tenth of the step limit got 425 at the fee of `/v1/fees`. No payment did.

**Cause.** The route gave only a total price per byte. Admission ranks by the fee beyond the minimum, which includes scripts, per byte or per unit of work.

**Fix.** The route also gives that surplus, and the steps that count as a byte. A higher price per byte would have overcharged every payment.
The formula adds size and steps, where admission takes the greater, so that the size covers the remaining work. It does not cover a pool's
registration of keys, or dozens of script certificates.

**Review.** Another tester, a model, got 425 for 61 of 77 transactions with a reference script of 12 kB. The formula now also counts a sixth of the
resolved outputs' size, because each of those bytes costs at most 145 ns of work.
`the_recommended_fee_covers_the_outputs_that_a_transaction_reads` gets 425 without that term, and is admitted with it. Spending an output costs 35 ns per byte even without a script, so the
formula is documented for large inputs too.

**Tests.** `fees_have_the_price_of_script_steps` failed before. `the_recommended_fee_is_admitted_above_the_floor_of_the_peers` checks the formula.
