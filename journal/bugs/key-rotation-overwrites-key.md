# A key rotation overwrote a concurrent one

**Found by** the operator tester, a model.

**Symptom.** `install-kes` ran while `rotate-voting-key` waited for a node. Both succeeded, but `keys.json` had the old
KES key, and the only copy of the new one was deleted.

**Cause.** Each writer of `keys.json`, including the node when it evolves the KES key, wrote back all that it had read
earlier, without a lock. The creation of files had the same race: a test for absence, and later a rename. Eight
concurrent `rotate-kes --output` commands all succeeded for one file. A new signing key's directory entry was not synced.

**Fix.** `update_keys` in `surge-node` is the only way to change the file: it locks it, reads it and replaces it.
`create_file` creates keys, built transactions, genesis files and configurations atomically, durably and only if absent.

**Cost.** None measured.

**Tests.** `rotating_the_voting_key_keeps_a_kes_key_that_was_installed_meanwhile` and
`only_one_of_several_concurrent_commands_creates_a_file` in `crates/surge-cli/tests/cli/key_files.rs`.
