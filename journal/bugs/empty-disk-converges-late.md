# A node with an empty disk converged late after many epochs

**Open.** A developer, a model, found it with the full `audit/run.py --mixed-load`. The history tester, a model, measured 75 to 101 s for three empty disks in a run of an hour.

**Symptom.** The last phase wipes a node on a 2 Mb/s link, 14 epochs and 447 blocks into the chain. It converged after 131 s, and the audit permits 60.
The third release fails the same check, in one run. The phase alone, with a shorter chain, passes in 42 s. The check is unchanged.

**Cause.** A snapshot crosses only one epoch boundary, so the node replays the older epochs. In its first four minutes it received 18 MB of headers, announcements,
bodies, manifests and write sets, which are 73 s of its link, and 19 MB of bundles. A part of both was live traffic.

**Why it stays.** Skipping those epochs needs the [handover of the committee](no-catch-up-from-pruned-peers-across-epochs.md), which is a new protocol. No fix was built.
Restoring a backup first avoids the replay.

**Test.** A [start from a checkpoint](../checkpoint-start.md) passed all 12 seeds once. With later changes, one converges after 66 s, so `node_with_an_empty_disk_converges_after_many_busy_epochs_on_every_seed` is expected to fail (simulated).
