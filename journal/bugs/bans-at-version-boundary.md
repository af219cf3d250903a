# Honest nodes banned each other at the upgrade from version 1

**Found by** the ledger tester, a model.

**Symptom.** Between the first slot of the new epoch and its first block, a transaction with collateral made its entry node sign a bundle that every peer rejected, with a ban.

**Cause.** Admission used the version of the current slot, but sealing that of the tip. A bundle in the format of version 1 is verified under that version's rules.

**Fix.** Sealing uses the version of the current slot, as peers do when they accept a bundle. A staged transaction that this version does not permit, because a rollback undid the upgrade, is revalidated instead of sealed.

**Cost.** Bundles of those few seconds wait for the first block of the epoch, because an EB of version 1 cannot reference them. No format changed.

**Tests.** `peers_accept_every_bundle_before_the_first_block_of_version_2` fails without the fix.
