# Reports of a slow quorum collapsed the capacity for a whole outage

**Found by** the stress tester, a model.

**Symptom.** During a lost quorum, a node refused payments long after its peers had stopped reporting a slow CPU.

**Cause.** While the quorum is slow, a pause counts as a lack of capacity. The estimate recovers only with certificates, and an outage has none.

**Fix.** If a pause outlasts the reports by the normal delay of certification, it was an outage. The node restores the estimate from before the reports, and credits the pause.

**Cost.** A slow network that certifies nothing, and reports no shortage for 8 s, admits as in an outage.

**Tests.** `a_lost_quorum_admits_again_once_peers_stop_reporting_a_slow_cpu` was an expected failure.
