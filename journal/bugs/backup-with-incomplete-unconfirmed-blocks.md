# A backup had unconfirmed blocks without their endorser blocks

**Found by** the operator tester, a model, on node processes.

**How it showed.** A node that had just caught up from write sets sent a backup. When every pool restored it and was reset, all waited for
endorser blocks that no node had, and confirmed nothing.

**Cause.** The check for a backfill covers only confirmed blocks, and the backup copied every header.

**Fix.** A backup has the header of an unconfirmed block only if that block and its ancestors have all their objects. A restored node fetches the others
if a peer has them. Refusing the backup was rejected, because in a surge a node's newest blocks may always lack bundles.

**Cost.** A backup first reads the objects of the unconfirmed blocks.

**Test.** `backup_omits_the_unconfirmed_blocks_from_the_first_that_lacks_a_bundle` failed before the fix.
