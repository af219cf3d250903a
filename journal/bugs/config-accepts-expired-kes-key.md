# `surge config` accepted an expired KES key

**Found by** the operator tester, a model.

**Symptom.** For a key of `pool create --genesis` that was over 64 periods old, `surge config` exited with 0 and no note.

**Cause.** It checked only keys that start at period 0.

**Fix.** It checks the end of every key. It renews an expired one with the cold key, and refuses it without.

**Cost.** None.

**Test.** `config_renews_or_refuses_an_expired_kes_key_of_any_start_period` in `crates/surge-cli/tests/cli/key_files.rs` failed before the fix.
