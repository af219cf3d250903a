# Peers pushed the live surge to a node that caught up

**Found by** the stress tester, a model, on five node processes.

**Symptom.** A pool that was paused for three minutes at 2,000 tx/s converged after 63 to 92 s. Over half of its downlink carried bundles
that it could not use yet.

**Cause.** An origin pushes each bundle to three random peers, and did not know which of them catch up. With four peers, each gets three quarters of the surge.

**Fix.** A node that fetches write sets or a snapshot, and has not caught up, says so in its next inventory, and withdraws that later. Origins
push it no bundles. If no other peer is left, they offer the bundle instead. The field is optional and last, so earlier releases skip it.

`ChainMessage::Live` was not used, although the tester suggested it. It cannot be withdrawn, and no node sends it while a majority is missing.

**Cost.** Two small messages per peer and catch-up. Peers of earlier releases still push. A node that catches up relays no new bundles.

**Test.** `paused_pool_converges_although_the_surge_enters_at_all_its_peers` was an expected failure. Its first seed had not converged after 70 s,
and converges in 41 s with this change alone (simulated). With the [measured size of write sets](slow-convergence-with-inline-datums.md) too, the tester's
case took 22 s instead of 72 s, in one run on real processes, in which the node used a snapshot.
