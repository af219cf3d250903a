# A lane without a pause at each block

**Problem.** With the [minimum gap](minimum-gap.md), 600 real processes had a p50 of 5.3 s and a p99 of 8.2 s. A certificate took 1.76 s, and only 55% of the announced EBs got one.
A timeline of each EB showed why. A producer's follow-up at 1 s collided with the next block, whose header announced the same transactions again. Each losing sibling announced one EB too.

Figures are **simulated** unless they say otherwise, one run each. The base scenario has 80 nodes with the round trips of `scenarios/full-size/calibrated-simulation.toml`, a gap of 8 slots,
and 600 tx/s for 70 s. Times are seconds. A change of the genesis changes the leaders, so p99 and the commit stage compare only between rows with the same follow-up interval.

## Each change by itself

`a3883dec` has an environment variable for each part. Each row includes the earlier ones. These runs waited 0.5 s, not Δ.

| Change | Announcement | Certificate | Commit | p50 | p99 | EBs certified | IP bytes per payload byte |
|---|---:|---:|---:|---:|---:|---|---:|
| Before | 0.41 | 1.65 | 0.94 | 4.10 | 5.75 | 127 of 197 | 1.135 |
| A wait of 0.5 s, not 1.25 s | 0.40 | 1.12 | 0.91 | 3.51 | 5.14 | 130 of 201 | 1.132 |
| The [handover](../crates/surge-protocol/src/endorsement/handover.rs) | 0.41 | 1.08 | 0.91 | 3.46 | 5.16 | 127 of 133 | 1.104 |
| Follow-ups every 250 ms, tried again at each tick | 0.29 | 1.15 | 0.83 | 3.37 | 5.21 | 243 of 243 | 1.183 |
| A new draft for each certificate, and the subscription to manifests | 0.29 | 1.16 | 0.76 | 3.31 | 5.11 | 244 of 250 | 1.207 |

The new draft accounts for the commit stage, which is now at its floor. The subscription moved the median validation from 0.296 s to 0.270 s.
Probing the nearest peer, one probe per wait, shortened the time from the median vote to that of 90% of the nodes from 0.20 s to 0.11 s; faster bundles were merged between those two runs.

**Wrong guess.** We expected the wasted EBs to be the main delay. The handover gained only 0.05 s, because a bypassed EB was replaced within half a second. Its gain is that it makes
a shorter interval affordable, and saves bytes and validation. A shorter interval costs about 30 kB/s per node, mostly the flood of announcements. With faster bundles, 500 ms instead of 250 ms has a p50 of 2.92 s instead of 2.81 s.

On 600 **real** processes, with the faster bundles and votes of the same day:

| Without faults | p50 | p99 | Announcement | Certificate | Commit and execution | EBs certified |
|---|---:|---:|---:|---:|---:|---:|
| Before | 5.28 | 8.25 | 0.64 | 1.76 | 1.16 | 55% |
| After | 3.20 | 5.40 | 0.37 | 1.28 | 1.03 | 90% |

## The wait

The argument needs one Δ between the two probes, and the second Δ was margin. The model check passes without it. We first chose half of L_hdr, 0.5 s.
But on 600 processes under attack, the p95 of an announcement's arrival at the last node was 0.58 s after its slot (26 samples), so the wait is Δ, 0.625 s. A later run with saturated links had 0.75 s at the last node, and 0.42 s at 90% of them.
A split can then occur at the slowest nodes. It fails only the equivocator's own EB.

## The handover

| Option | Verdict |
|---|---|
| The header announces, and bypasses what its producer has not validated | The rule without a gap. It discards the EBs that the next block could have committed |
| Build on an EB before validating it | Not built. One conflict with a missing bundle would invalidate the child |
| Anchor EBs below the tip, so that they survive a sibling | Not built. It changes the commit rule, and a loser that waits 0.375 s announces nothing anyway |
| One announcer for several blocks | Not built. A faulty one stops the lane for that long |
| **The predecessor announces until it adopts the block, and the new producer continues** | Chosen. No rule of validity changes |

The remaining pause lies just after a block. An EB of that time would mostly miss the next block anyway.

## Under attack

40 nodes, with faults at 24% of stake. "After" also has the faster bundles and votes, and other leaders.

| Fault | p50 / p99 before | After |
|---|---|---|
| `sibling_blocks` | 3.9 / 6.2 | 2.8 / 5.0 |
| `hidden_bodies` | 4.8 / 8.5 | 3.2 / 5.8 |
| `late_release`, with the same leaders | 4.6 / 16.7 | 3.2 / 14.0 |
| `late_full_release` | 5.1 / 15.5 | 3.6 / 9.6 |
| `withhold_data` | 5.5 / 12.9 | 3.0 / 7.2 |
| Every behaviour of `fifth-faulty.toml` at a fifth, 60 nodes, 2,000 tx/s, at honest nodes | 7.6 / 16.1 | 4.0 / 7.5 |

In the last row, the first five changes alone gave 6.2 / 16.4. Its timeline showed two further faults, whose fixes were not measured apart from the new accounts for spam:

- **Honest EBs were validated after 1 to 3 s.** A request to a peer that withholds was repeated only after 1 s, at each hop. Repeating every late request after 0.2 s (`a3883dec`) failed: in a fee war on saturated
  links, it added 5% of bytes and raised Δ from 0.56 s to 0.84 s. A request is now repeated early only if its peer reports no queue and delivers nothing.
- **A few voters abstained with `over_branch_budget`**, because they had not validated the EB whose credit a producer claimed. With a fifth of the votes withheld, that fails the EB and its descendants.

## Other gaps and coefficients

The wait for a block is modelled. The other columns have the final code.

| Gap, slots | f | Mean wait | p99 wait | p50 | p99 | Verdict |
|---|---|---:|---:|---:|---:|---|
| 1 | 1/20 | 2.5 | 11.4 | 3.95 | 12.5 | |
| 8 | 1/6 | 0.96 | 3.5 | 2.92 | 6.58 | Fewer siblings, but those no longer cost the lane anything |
| **8** | **1/4** | **0.75** | **2.44** | **2.81** | **4.41** | |
| 6 | 1/4 | 0.65 | 2.28 | 2.53 | 3.99 | It needs a Δ of 0.5 s, and real processes have up to 0.63 s |
| 8 | 1/3 | 0.66 | 1.94 | | | The best next step. The election's arithmetic stops at 1/4, and settlement would need 8,800 blocks |

## What stands in the way

- **The tail is the wait for a leader.** In the real run, half of the transactions over 5 s waited behind one interval of 2.9 s, and a quarter were in the first 8 s of the surge.
- **The certificate takes 1.28 s, against a budget of 1.0 s.** The median pool has validated after 0.28 s and votes after 0.85 s: the wait and its two probes. Votes and the certificate take another 0.4 s.
  Selecting only bundles that have spread would therefore gain nothing, and was not measured.
- **With the exchange's load, about one handover in four loses its last EB.** None is lost without that load, so the likely cause is an urgent transaction in the body that conflicts with an EB in flight.
- **A leader that lags commits only what it has validated**, and announces nothing. Committing the rest blindly could make an honest body void.
- **The shorter wait hurts the clients of a node that is short of CPU.** With a tenth of the stake at 0.4 cores (40 nodes, 2,000 tx/s), the overall p99 went from 6.4 s to 13.8 s, whatever the follow-up interval.
  Such a node took its own late validation for a slow quorum, measured a third of the true capacity, and throttled its release.
