# With inline datums, a paused node did not converge

**Found by** the stress tester, a model, on five node processes.

**Symptom.** At 2,000 tx/s, each with a datum of 192 random bytes, a pool that was paused for 100 s had not converged after 180 s.

**Causes.** Peers [pushed the surge](surge-pushed-to-catching-up-node.md) to it. And it took a write set for a sixth of its bundles, although it was half.
So it asked for three times its window, requests timed out and were repeated, and a snapshot timed out while its parts were arriving.

**Fix.** The node estimates write sets from the last segments that it has received. Each part of a snapshot postpones the attempt's deadline by twice its
link time. The choice between write sets and bundles keeps the constant, so that oversized segments of a faulty peer cannot turn write sets off.

One run each of the tester's case, on real processes and a busy machine:

| Change | Convergence | Request timeouts | Wasted |
|---|---:|---:|---:|
| No pushes | 113 s | 37 | 4 MB |
| Also the measured size | 98 s | 0 | 0 MB |

The second run included the changes to the uplink estimate and to duplicate chunks. Neither run used a snapshot.

**The link cannot carry this case in 60 s.** The node must receive the outputs of the pause, and those of the catch-up. If they accumulate at `w` and arrive at `c`,
that takes 100 s × `w` / (`c` − `w`).

| Bytes per transaction | `w`, MB/s | `c`, MB/s | Floor |
|---|---:|---|---:|
| 224: only the datum and the id, both random | 0.448 | 1.188: the link without packet headers | 61 s |
| 247: the write sets of the second run | 0.495 | The same | 71 s |
| The same | 0.495 | 1.075: the paced rate, which keeps the queue short for blocks | 85 s |

Manifests, headers and votes come on top. So the case stays an expected failure.

**Cost.** A peer whose invalid snapshot is chosen can prolong the attempt by the link time of the skipped EBs, but only while it fills half of the link.
Snapshots start after a shorter outage if write sets are large.

**Tests.** `snapshot_of_large_outputs_is_not_abandoned_while_it_fills_the_link` and `estimate_follows_the_segments_between_the_usual_size_and_that_of_the_bundles`.
`paused_pool_converges_during_a_surge_with_inline_datums` is expected to fail.
