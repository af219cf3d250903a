# Ending the equivocation wait with a quorum's echo

**Problem.** On 600 real processes, the median pool had validated an EB 0.26 s after its slot, and voted at 0.83 s. The wait is a bound on the
slowest flood, and every transaction paid it in full, although a typical flood takes 0.16 s. It could not be shorter: its margin at the last node was already thin.

## Options

| Option | Verdict |
|---|---|
| Vote without a wait | No certificate would be wrong, but connected honest pools would split their votes. Refused |
| Overlap the two probes with the wait | At most 0.1 s, and all of it is margin. Not built |
| Announce bundles before they have spread | The announcer must hold them, and that is the slow hop. Not built |
| An echo certificate, and no wait at all | Simplest, and it needs no assumption about delays. But without a quorum no vote is cast, and the detection of an outage counts votes. Echoes would also need polling. Not built |
| An echo certificate, or else the wait of Δ | The model check finds a split: a quorum can echo a second version just before the first one reaches it |
| **An echo certificate, or else a wait of 2Δ** | Chosen. [The argument](../crates/surge-protocol/src/endorsement/wait.rs) |

An echo needs no data, so its round overlaps the validation. The wait had also hidden the 250 ms between two periodic commits of the store, so a voter now syncs an EB's data at once.

## Measurements

**Simulated**, one run each, with the same leaders in each pair: 30 nodes with the round trips of `scenarios/full-size/calibrated-simulation.toml`, and the default surge for 50 s. Times are seconds.

| | Median vote | Certificate | p50 | p99 | Order to settlement, p99 | Votes, kB/s | Cores |
|---|---:|---:|---:|---:|---:|---:|---:|
| The wait of Δ | 0.84 | 1.11 | 2.76 | 4.67 | 5.08 | 5.4 | 0.41 |
| Echoes | 0.24 | 0.52 | 2.19 | 4.20 | 4.58 | 9.5 | 0.43 |

With every behaviour of a Byzantine fifth (20 nodes, seeds 7 and 8, at honest nodes), the p50 went from 3.38 to 3.26 and from 3.01 to 2.71, and the p99 from 10.7 to 10.9 and from 5.66 to 5.51.
Validation then ends later than either wait.

On 600 **real** processes, one run each with other leaders, and with the other changes of [lane-tail](lane-tail.md) and a new codec:

| | Median vote | Certificate | p50 | p99 | Votes, kB/s |
|---|---:|---:|---:|---:|---:|
| The wait of Δ | 0.83 | 1.21 | 3.03 | 5.04 | 12.6 |
| Echoes | 0.43 | 0.85 | 2.67 | 4.73 | 24.1 |

**Cost.** Echoes double the bytes and the verification of votes. If stake withholds them, a vote is Δ later than before.
