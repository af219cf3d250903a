# A node replayed many full ranking blocks instead of taking a snapshot

**Found by** a model's audit, on eight node processes with a minimum gap and 2 Mb/s links.

**Symptom.** Two nodes with empty disks were 216 blocks behind. They executed nothing for 45 and 52 s, and converged after more than 70 s. In a simulation, a killed pool with its disk had 66 of 226 blocks after 60 s.

**Cause.** The choice between a replay and a snapshot counted only write sets. Ranking blocks had carried the load, so the replay seemed free, and the node requested all bodies at once.
It asked for a snapshot only when its replay had stalled. With a gap, full bodies are 36 kB/s, so by calculation a 10 Mb/s link misses the 60 s after half an hour of them.

**Fix.** The estimate includes the size of each missing body, which its header states.

**Test.** `pool_converges_after_an_outage_in_which_ranking_blocks_carried_the_load`. Its scenario converges in 41 s, and did not within 100 s before (simulated).
