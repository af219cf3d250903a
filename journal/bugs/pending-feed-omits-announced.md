# The pending feed omitted transactions of an EB

**Found by** the history tester, a model.

**Symptom.** After a restart, a new connection lacked half of a certified EB, and children came without their parents.

**Cause.** The node validated the EB from its write set. The feed skipped the transactions whose bytes were missing, and did not try again when their bundles arrived.

**Fix.** The feed remembers those ids, reports each once the bundle that the EB names has arrived, and withholds their children until then or until the commit. A new subscriber gets its initial events only when none is missing.

**Cost.** A child of such a transaction is reported later. While a node follows the live branch from write sets, new connections wait.

**Tests.** `an_announced_transaction_is_reported_before_its_child_once_its_bytes_arrive` fails without the fix.
