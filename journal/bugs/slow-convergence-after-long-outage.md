# Convergence took minutes after an outage of hours

**Found by** the consensus tester, a model, on node processes.

**Symptom.** After three or four hours of empty blocks, a pool needed 82 to 126 s to converge. If those blocks were unconfirmed, a relay's restart took 84 to 168 s.

**Cause.** Each replayed block made fork choice and the list of blocks to fetch walk every unconfirmed one. And a node served each peer 40 headers a second.

**Fix.** The block tree keeps a skip pointer per header, its leaves, and its adopted blocks by height. Fork choice reads only the highest adopted blocks, and
binary searches find the blocks to fetch. Peers with stake share a further 120 headers a second.

One run of each of the tester's cases, with the development profile on a busy machine:

| Case | Blocks | Convergence | CPU time |
|---|---:|---:|---:|
| Lost quorum | 4,412 | 27 s | 9 s |
| Lost quorum, restart of a relay | 4,406 | 12 s | 12 s |
| Behind one relay | 5,642 | 33 s | 10 s |
| Direct peers | 5,307 | 29 s | 9 s |

**Cost.** Pools can together take about 120 kB/s more of a node's uplink.

**What remains.** A node without stake still got 40 headers a second, until [a later fix](few-headers-for-a-node-without-stake.md). Each block still copies the view's pointers, and a restart scans the stored headers
for each block, so a small quadratic term remains.

**Tests.** `pool_is_served_the_headers_of_four_hours_within_40_s_and_little_more` got 1,824 headers before the fix. `chain/tree/tests.rs` compares the
indexes with the parent hashes. No test bounds the CPU time of a replay.
