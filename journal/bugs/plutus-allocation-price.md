# Two Plutus operations take longer than their price

**Found by** the benchmark `worst_case` of `surge-plutus`.

**Symptom.** A loop that multiplies 8 B by 8,000 B took 27.6 ms, and one of `xorByteString` 23.8 ms, for a budget that is priced at 20 ms. Both figures are from
[a busy host](../deterministic-validity.md#the-price-of-a-division), and were not measured again. By calculation, a body of such scripts executes in 69 ms instead of 50. No verdict depends on it.

**Cause.** Not confirmed. Both write about 30 MB of new memory, so page faults are the suspect.

**Not fixed.** These options were only reasoned about:

| Option | Why not |
|---|---|
| More steps per written word from protocol version 4 | A script's verdict would depend on the version. Nodes cache verdicts without one, so they could disagree at the upgrade. A contract near the step limit could also lock its funds |
| 40% more work per step | The fee for that work, 0.000088 lovelace per step, would exceed Cardano's 0.000072. Fees that SDKs compute could then be too low |
| Keep the arena's memory between evaluations | Each worker would retain tens of megabytes, and large integers are allocated outside it |

**Test.** `price_of_a_budget_covers_the_words_that_it_can_write` in `crates/surge-plutus/tests/evaluation.rs` is expected to fail. It multiplies the counted words by the time above, and measures none.
