# A node confirmed blocks although its state differed from the certified one

**Found by** the developer of the ledger, a model, on node processes of the previous release.

**Symptom.** A node with `state_hash_mismatch` was not ready, but went on confirming blocks with its own state, and reported their transactions as `confirmed`.

**Cause.** Confirmation compared only the block hash of a finalized checkpoint. A node whose ledger has diverged may apply a body that is void for the quorum.

**Fix.** It also compares the checkpoint's state hash.

**Cost.** Such a node keeps the later blocks in memory, as in any pause of confirmation, until its operator acts.

**Test.** `block_whose_certified_state_hash_differs_is_not_confirmed` in `surge-protocol` failed before.
