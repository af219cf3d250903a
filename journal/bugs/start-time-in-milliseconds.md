# A start time in milliseconds gave a chain that never began

**Found by** the operator tester, a model.

**Symptom.** `surge genesis`, `config` and `node` accepted such a `start_time_s`. The sole pool forged nothing, and reported
`no_quorum`.

**Cause.** The field had no range.

**Fix.** A genesis is refused if it starts after the year 5138, and the message names the field.

**Cost.** None.

**Test.** `an_unsafe_parameter_is_named_in_the_error` in `crates/surge-consensus/tests/rules/genesis.rs`.
