# A peer's reported surplus aborted a node

**Found by** the mempool tester, a model, by reading. A test of the mempool alone confirmed it; it was not run on processes.

**Symptom and cause.** A node takes the median of its peers' `ordinary_surplus`. At the largest value, computing the fee that outbids it overflowed when the metrics were collected.

**Fix.** The conversions of fee levels saturate, and so do the sums in the metric and in `/v1/fees`. It costs nothing. Such peers can still raise the recommended fee.

**Test.** `the_largest_reported_surplus_does_not_abort_a_node`, which was an expected failure.
