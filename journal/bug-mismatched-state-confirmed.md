# A node confirmed blocks although its state differed from the certified one

**Found by** the developer of the ledger, a model, on node processes of the previous release.

**Symptom.** A node with `state_hash_mismatch` was not ready, but went on confirming blocks with its own state, and reported their transactions as `confirmed`.

**Cause.** Confirmation compared only the block hash of a finalized checkpoint. A node whose ledger has diverged may apply a body that is void for the quorum.

**Fix.** It also compares the checkpoint's state hash.

**Cost.** Such a node keeps the later blocks in memory, as in any pause of confirmation, until its operator acts.

**Test.** `block_whose_certified_state_hash_differs_is_not_confirmed` in `surge-protocol` failed before.

**Before a snapshot.** A reviewing tester, a model, cut such a node off for 50 s. It then started a snapshot sync, which confirms the executed ancestors of the
finalized block, and it stopped reporting the mismatch. The chain now remembers a mismatch until it confirms that height. Meanwhile the node reports it and starts no
snapshot sync. `diverged_node_confirms_no_block_for_a_snapshot` failed before.

**Open.** A node that restarts, or that diverges while it is behind, may have no checkpoint of an executed block to compare before a snapshot sync
(expected failure `diverged_node_confirms_no_block_for_a_snapshot_after_a_restart`). A fix must authenticate the state below the snapshot; none was tried.
