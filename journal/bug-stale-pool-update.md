# `surge pool update` from a stale directory undid a recovery

**Found by** the tester of the tools, a model.

**Symptom.** After `pool recover` and `pool update`, an update from an older copy of the directory registered the
replaced keys again, with exit status 0.

**Cause.** Any keys other than the registered ones counted as recovered, unless their certificate's counter was below the
chain's. The chain learns that counter two epochs later, and `rotate-kes` raises it in the stale directory.

**Fix.** `pool recover` marks its keys in `pool.json`, with its own counter. The first command that contacts a node
records which registered VRF key they replace. No other keys replace registered ones. An option such as `--replace-keys`
was rejected, because it breaks the documented recovery and ends up in scripts.

**Still open.** The chain does not say when keys were made, and a command sees only the tip. A second tester registered replaced keys
while the recovery was pending, from a file built before it, and after the pool had retired. By argument, a copy of `keys.json` and
`pool.json` from between a recovery and its first update can undo a second recovery too. A complete fix needs a ledger rule
that orders a pool's keys, and so a protocol version; it was not attempted for lack of time.
`a_file_that_was_built_before_a_recovery_does_not_register_the_replaced_keys` is expected to fail.

**Cost.** Keys that an earlier release recovered and did not register must be recovered again.

**Test.** `keys_that_a_recovery_has_replaced_are_not_registered_again` in `crates/surge-cli/tests/cli/key_files.rs`.
