# Lucid returned outputs without their reference scripts

**Found by** the clients' tester, a model, on node processes.

**Symptom.** Under a rate limit, about 2% of the calls of `utxosAt` returned no `scriptRef`, and no error.

**Cause.** Lucid ignores the status code of `/scripts/{hash}`, and takes a body without `type` for no script.

**Fix.** A failure has the type of a native script. Lucid then requests that script's JSON: it gets the right script, or throws.
A Plutus type could give it the wrong language, and a body that is not JSON would break other clients.

**Test.** `crates/surge-api/tests/api/evidence.rs` checks the field, and failed before.
