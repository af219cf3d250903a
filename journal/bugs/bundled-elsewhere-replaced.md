# A node replaced a transaction that it reported as bundled

**Found by** the history tester, a model, on node processes.

**Symptom.** A payment was in another node's bundle. A batch with that payment and a replacement got 200 twice, and the replaced one sometimes landed.

**Cause.** An entry records only the bundles that arrive while it is active.

**Fix.** A replacement also looks each rival and descendant up in the pool, as a status does.

**Test.** `a_payment_in_the_bundle_of_another_node_cannot_be_replaced` fails without the fix.
