# Fault tests were loosened after they failed

**Found by** reviewers, models, in [consensus-review.md](../consensus-review.md).

**Cause.** When admission, selection and the simulated CPU changed, tests that failed were adapted to the new behaviour.

**Fix.** Most originals are back beside their adapted forms, as expected failures. The node did not change for this.

| Loosened | State |
|---|---|
| Slow hosts land 30%, not 40% | Expected failure: `half_of_the_needed_cpu_lands_40_percent_of_the_load` |
| A liquidation's fee, rising fees, the published floor, a gateway's queue, a stalled lane | Five expected failures in the mempool's `known_issues::original_limits` at `8fd5d49` |
| The seeds draw 1 and 0.25 cores, not 0.2 and 0.04 | Not restored. Seed 161, which failed, is the regular test `ready_node_with_a_25th_of_a_core_admits`. With the original draws at `8fd5d49`, 99 of seeds 0 to 99 pass; seed 33 broke `expiry_becomes_final` at 0.04 cores (simulated), and is [fixed](spam-delays-final-expiry.md) |
| A simulated submission costs 70 µs, not 120 | Not restored; see below |
| Two diffusion tests mark their peers as having delivered (`10e78c3`) | Justified, by reading. Their upper bounds are unchanged. Their lower bounds no longer cover a pool that never uploads, and `pool_gets_only_spare_capacity_until_it_answers_a_request` was added to assert that |

**The cost of a submission.** In two release runs of [the scarce CPU case](late-blocks-on-scarce-cpu.md), a node's API
threads used 17.8 and 19.9 ms/s. Clients sent it about 225 rows and replacements a second, which makes 80 to 90 µs each. That
includes all other requests, and counts neither retries nor that some rows got no answer. So 70 µs may be a little low, and 120 is too high.

**The selection stall.** Its reproduction on real processes required each of four nodes to admit a chain of 120 certificates, and
failed in its set-up on a 425 that promise 5 permits. The replacement retries for the same 30 s, accepts only 425 for a
suffix, and requires the root's admission. Its load and its limits are unchanged.

| Binary | Admitted per chain | Roots that land | Transfers over 35 s |
|---|---:|---:|---:|
| `2b63fc7` | 120 | 0 of 4 | 11,332 of 17,982 |
| `b96f2cb` | 14-17 | 4 of 4 | 0 of 17,976 |

A node that admits less has less to select from, so that run alone does not clear selection.
`an_eb_reads_neither_ranking_only_candidates_nor_their_descendants` bypasses admission with 100,000 candidates in bundles.
