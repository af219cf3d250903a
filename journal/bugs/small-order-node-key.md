# A pool could register a node key of small order

**Found by** a tester of the core's leads, a model.

**Symptom.** The ledger accepted the identity point as a node key. Anyone can sign bundles and handshakes for such a key.

**Cause.** The proof of possession is verified under ZIP-215, without the check of points that witnesses have had since version 2.

**Fix.** From protocol version 4, a key registration and a genesis pass that check. It is a ledger rule, not part of stateless verification, so a bundle that
is in flight at the upgrade gets nobody banned.

**Cost.** None. A key that was registered earlier stays until its pool replaces it. That needs the pool's own cold key, and equals publishing its secret node key.

**Test.** `node_key_of_small_order_is_refused` in `crates/surge-ledger/tests/ledger/pool_keys.rs` failed before the fix.
