# A damaged body, bundle or stake snapshot failed every backup

**Found by** a reviewing tester, a model.

**How it showed.** After one flipped bit, each download of `/v1/admin/backup` was aborted. Once a compaction had dropped the
object, backups succeeded and lacked it without a word.

**Cause.** Only a query or pruning requested a damaged block. A backup and a compaction know the key of an object, but not its height.

**Fix.** Both store a marker for the object. A pass over the retained manifests finds the blocks that need it, and the node requests
those until they arrive. A backup waits for each, and appends the repaired object. If a block does not arrive, the backup is refused,
or with `allow_incomplete=true` it carries the marker, so that `restore` names the block and the restored node fetches it.

A reviewing tester, a model, found that a damaged manifest hid its damaged bundle, so a backup waited only for the manifest and then omitted the bundle.
Each poll now lists the block's objects again (`repaired_manifest_does_not_hide_its_damaged_bundle`). Pruning during a download hid a damaged block too, so
the backup now uses the pruned height of its scan (`pruning_during_a_backup_does_not_hide_a_damaged_block`).
A second tester let pruning delete the manifest too. Its block now counts as damaged while any bundle is
(`deletion_of_a_manifest_during_a_backup_does_not_hide_its_damaged_bundle`).

A stake snapshot in use is written again from memory. An older one is omitted, because no peer serves it.

Adding the block to the backfill's range was rejected: the backfill is sequential, so a block that every peer has pruned would stop it.

**Cost.** While a marked block is missing, the node reads its retained manifests every five minutes. A backup pauses for up to 20 s per damaged block.

**Tests.** `crates/surge-storage/src/tests/backup_damage.rs`.
