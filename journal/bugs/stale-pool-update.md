# `surge pool update` from a stale directory undid a recovery

**Found by** the tester of the tools, a model.

**Symptom.** After `pool recover` and `pool update`, an update from an older copy of the directory registered the
replaced keys again, with exit status 0.

**Cause.** Any keys other than the registered ones counted as recovered, unless their certificate's counter was below the
chain's. The chain learns that counter two epochs later, and `rotate-kes` raises it in the stale directory.

**Fix.** `pool recover` marks its keys in `pool.json`, with its own counter. The first command that contacts a node
records which registered VRF key they replace. No other keys replace registered ones. An option such as `--replace-keys`
was rejected, because it breaks the documented recovery and ends up in scripts.

**The ledger rule.** A command sees only the tip. A second tester, a model, registered replaced keys while the recovery was pending,
from a file built before it, and after the pool had retired. From protocol version 4, the ledger records fingerprints of each pool's last eight VRF
and node keys, and refuses any but the newest. The record outlives a retirement, for the 1,000 pools that retired last: at most 190 kB, by calculation.

A generation number in each update was considered. It would also order keys that were never registered, but every client would have to send it, and
an offline machine could only take it from its clock.

**Limits.** Versions 1 to 3 keep their rules, so there only the command checks. The ledger does not know keys that were replaced before version 4, or those of a
recovery that never landed. `a_file_that_was_built_before_a_recovery_does_not_register_the_replaced_keys` is expected to fail for versions 1 to 3.

**Cost.** Keys that an earlier release recovered and did not register must be recovered again. A pool cannot return to a replaced key on purpose. The stake
state has one more optional field, which is absent before version 4, so stored states need no migration.

**Tests.** `keys_that_a_recovery_has_replaced_are_not_registered_again` in `crates/surge-cli/tests/cli/key_files.rs`, and
`crates/surge-ledger/tests/ledger/pool_keys.rs`, whose tests all failed before the rule.
