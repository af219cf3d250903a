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

**After a restart, or while behind.** Such a node has no checkpoint of an executed block to compare, and snapshot sync confirmed those blocks because they were ancestors of a
finalized one. But the snapshot's certified state hash covers the outcome of every earlier block. The node now fetches the outcomes from its confirmed block on, not from its
executed tip, and confirms its executed blocks only if the tip's outcome matches. Otherwise it reports the mismatch, and no longer bans the peer that sent the true outcomes.
An attempt also reads the stored proof of the highest executed block, which reveals a known mismatch before the download.

The executed blocks are now written after the download instead of during it, and stay in memory until then. In one simulation of 16 nodes, convergence after a pause of ten minutes in a surge took 39.7 s instead of 39.5 s. Under protocol version 1, no checkpoint has a state hash, so a block's
state is still checked only against its child's header.

`diverged_node_confirms_no_block_for_a_snapshot_after_a_restart` and `node_that_diverges_while_it_is_behind_confirms_no_block_and_bans_no_peer` failed before.
