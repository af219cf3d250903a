# A restored history index described blocks that the chain did not have

**Found by** the operator tester, a model.

**How it showed.** One backup was restored on every pool, and the chain resumed from it. Address histories and the
confirmed feed omitted confirmed payments or listed those of another address, and one query aborted the node with
`index out of bounds`, after every restart.

**Cause.** A backup reads the index after the store, so that it covers every pruned block. The index is therefore
ahead by the duration of the download. It was keyed by height alone, and the indexer took "at least the confirmed
height" for "indexed". The same held for a `history` directory that outlived its store.

**Fix.** The index stores the hash of each block, and no query reads a height until the hash there, or above it, has
matched the store's. An index that is ahead keeps its blocks while the chain confirms the same ones, which is the
usual restore, and pruning waits meanwhile. At a mismatch it is truncated to the last common block. The owners of the
outputs that the removed blocks spent come from the ledger state of that block, so this also works on a pruned node.
Without a common block from the pruned height on, the index is treated as corrupt.

An index of an earlier release has no hashes. At the first start it is compared with the store by the transaction
count of every block and the postings of every unpruned one, and truncated to the store's height or to the first
difference. Counts alone were tried first; a reviewing tester, a model, built two chains with equal counts. An index that
this bug has already spoiled is thus repaired.

Of a pruned block, the store still has the unspent outputs and their locations. The comparison looks for the address postings of up
to 64 transactions of each. If a pruned block differs, the index continues at the confirmed block. It keeps answering for the blocks
below the wrong one, and deletes none that is pruned. The bodies and bundles that remain below the pruned height are compared in full
(`a_wrong_pruned_block_without_unspent_outputs_is_detected_by_its_body`).

A wrong block with the right count and without stored bytes stays undetected if the sampled transactions are the same on both chains, or if all its
outputs are spent. No check can close the second case: the store then has only ids and spent references, and the index only hashes of
addresses and assets, and sums that the store lacks. `a_wrong_pruned_block_without_bytes_or_unspent_outputs_is_detected` is the expected failure.

Taking both scans of a backup at one instant was not enough: it helps neither existing backups nor a surviving directory.

**Cost.** One entry of 43 B per block. One pass over all retained transactions, and on a pruned node one over the UTxO set with a lookup per transaction, at the first start after the upgrade, and one over
the UTxO set for a truncation; history routes answer 503 meanwhile. Neither was timed. Earlier releases ignore the new entries.

**Tests.** `restored_index` in `surge-api/tests/api`. All four failed before the fix, one with the original panic.

**Regression,** found by a second tester, a model. One damaged object that no peer could supply restarted the comparison of
postings without end, so an intact index answered 503 after the upgrade. An unreadable block is now compared by its count
alone, like a pruned one. `a_damaged_body_does_not_block_a_legacy_index` failed before that.

**Another regression,** found by the operator tester, a model. A truncation below the confirmed block lacked the owners of the outputs that both chains had spent,
so the index was set aside, and a pruned node lost its valid history. The node now first reads those owners from the outputs' creators. If one is pruned and
was not stored, no copy of its address is left; the index then keeps its blocks below the wrong one and continues at the confirmed block.
`a_wrong_retained_block_that_removed_an_owner_keeps_the_pruned_history` failed before that.
