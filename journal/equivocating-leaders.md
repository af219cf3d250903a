# The lane under equivocating leaders

**Problem.** On 600 real processes with a Byzantine fifth, the p99 was 13.2 s and only 57% of the EBs were certified. Runs of faulty leaders stalled the lane for about 10 s, and honest uplinks were 92% full.

Figures are **simulated**, one run each, in seconds at honest nodes during the attack. The attack has every behaviour of `scenarios/full-size/fifth-faulty.toml`, and the load is 590 tx/s of 1,500 B.

## Why a stall outlasted the faulty tenure

A timeline of every block and EB on 50 nodes showed three losses for each faulty block:

1. Nobody announced a certifiable EB during its tenure.
2. Its `eb_tip` abandoned the honest EBs of the last second. They were validated a little later, when they were no longer live, so they ended as `not_on_live_branch`.
3. The next honest leader announced all of that again, in one EB of 1-3 MB. Its votes took up to 1.5 s, so a second faulty block abandoned that too.

The lane therefore needed about two honest blocks in a row. A void sibling that won a tie had the same effect as a faulty child.

## Two changes

**The announcer.** Under a gap, a block whose producer has equivocated is skipped. The previous producer's EBs stay live, and it goes on announcing until the next block that is not skipped.
No rule of validity changes, because a block could always commit the EBs of an older anchor.

- Such an EB must be valid on its anchor's state, so it is drafted without the skipped bodies. A draft on the tip's ledger made invalid EBs as soon as the load had dependency chains.
- The equivocation wait assumes that every node relays what a voter has received. A node relays these follow-ups once it has the evidence, votes only for those that arrive Δ later, and signs one only 2Δ later.
  Follow-ups within 2Δ of the skipped block need no evidence, so the producer pauses only if the evidence is late.
- The rule never extends an anchor that has equivocated itself, so a faulty run cannot multiply the flood of follow-ups.

**The spacing.** With a fifth of the votes withheld, pools spread their votes, which took 40 kB/s of the median link on 130 nodes, and 45 kB/s on 600 processes. A producer now leaves a fifth of the
smoothed certification delay between two EBs, up to 0.6 s. Follow-ups are 0.25 s apart, so this changes nothing below a delay of 1.25 s. The 600 processes had 0.75 s without faults, and 1.85 s under attack.

## Measurements

Cells are p50; p99. Seeds 1-4 were used to find the cause and to choose the rule, and the others were not. The p99 of one run has about 1 s of noise.

| Nodes; attack | Seed | Before | The announcer | With the spacing too | With a fixed 0.5 s instead |
|---|---|---|---|---|---|
| 50; 110 s | 1 | 5.0; 10.5 | 5.0; 9.3 | 4.1; 9.3 | 4.0; 8.0 |
| | 2 | 4.2; 10.1 | 3.9; 8.2 | 4.1; 7.0 | 3.9; 7.9 |
| | 3 | 4.1; 10.8 | 4.0; 7.5 | 3.6; 7.1 | 3.4; 6.1 |
| | 4 | 3.6; 9.9 | 3.5; 6.2 | 3.6; 7.4 | 3.5; 7.6 |
| | 101 | 3.8; 9.8 | 3.9; 8.2 | 3.7; 8.9 | |
| | 102 | 3.8; 9.2 | 3.7; 6.9 | 3.7; 6.9 | |
| 130; 60 s | 201 | 4.9; 9.4 | 4.9; 9.5 | **4.3; 7.1** | |
| | 202 | 5.2; 10.5 | 5.4; 10.9 | **4.6; 8.6** | |
| 30, the exchange's load; 60 s | 101 | 2.9; 5.3 | 2.8; 5.1 | 2.7; 5.2 | |

On 50 nodes the announcer gives the gain, from a mean p99 of 10.0 s to 7.7 s, and the spacing adds nothing to it. **On 130 nodes the announcer alone gains nothing**, although 90-94% of the EBs
are then certified instead of 77-85%: uplinks are 95% full there. The spacing lowered the votes from 40 to 30 kB/s, and the certificate's stage from 1.63 to 1.29 s (seed 201). It was not measured without the announcer.

Nothing was refused, and the stake bound was 50% in every run. Without faults, p50, p95, p99 and the number of EBs are the same as before, on 20 nodes with the exchange (p99 3.69 s) and on 130 nodes (3.62 s).

## Other options

| Option | Verdict |
|---|---|
| A fixed spacing of 0.5 s | Slightly better under attack, but it [costs the clean surge 0.1 s](lane-pipeline.md#each-change-by-itself). One constant; not committed |
| The previous producer also resumes under a silent tip | Not built. An honest handover is silent for up to 1 s too, and a tenure lasts 1.4 s |
| Pools vote for every viable EB, live or not | Not built. It saves only the EBs in flight, and lets a producer have two branches fetched at once |

**Wrong guess.** We expected the stalls to own the tail at every size. On 130 nodes they did not.

## What stands in the way

- **A faulty leader that does not equivocate** still stops the lane for its tenure, by silence, by an EB whose data it withholds, or by a conflicting body. The announcer helps only against provable faults.
- **The uplinks are still 95% full**, and a bundle takes 1.0 s to spread.
- **While the view stays on a replaced tip**, nobody announces. The previous producer resumes only once the view has moved.
