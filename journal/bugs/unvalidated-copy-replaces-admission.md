# An unvalidated copy replaced an admitted transaction

**Found by** the ledger, mempool, history and core testers, all models, independently.

**Symptom.** While an unconfirmed block or an EB had a transaction, anyone could submit its body without witnesses or with the other `is_valid` flag. The node stored that copy, over its own record from depth 2 on. After a rollback, the payment was `expired` or stayed `pending` for good. A copy with the wrong flag was listed with outputs that can never exist, and the pending feed reported it as `included`.

**Cause.** An id covers only the body. After any validation error, admission tracked the submitted bytes if a batch had their id. Revalidation assumed that the scripts of every tracked transaction had run, which was also false for records read from disk and for ancestors taken from bundles.

**Fix.** `mempool/copies.rs` tracks the bytes that the batch applied: from the block's body, from the pool, or from the stored bundle in a job. Each entry has a `Verification`, and one whose scripts have not run is neither listed nor reported until they pass. An entry that has never been valid yields to a valid copy from a submission, a bundle or a rolled-back block, which repairs what an older release stored.

**Cost.** A node that knows an EB only from its write set answers 503 for that EB's transactions, unless it admitted them, until it has the bundle. A restart runs the scripts of pending transactions again. Neither was measured. No format changed.

**Limit.** After a rollback, a bundled ancestor whose input is missing is still recorded, so that its descendants' expiries become final. Its witnesses cannot be checked without that input. It is never listed before they are.

**Tests.** The five tests of `crates/surge-protocol/tests/mempool/copies.rs` fail without the fix.
