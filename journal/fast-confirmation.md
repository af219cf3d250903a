# What stands in the way of confirming in 20 s

Not built. Every figure here is modelled by `scripts/fast_confirmation_model.py`, for a gap of 8 slots, with seed 1.

## The time is depth

A transaction waits for its block, for the depth at 1.375 s per block, for the cutoff of 1.25 s, for a round to begin, and for [three votes](checkpoint-steps.md) of 0.5 s. The simulator measured 48.4 s where the model has 51.7 s, on one leader schedule.

| Depth | p99 when quiet | In a surge that lands at p50 3 s and p99 5 s | The same with rounds of 2 s |
|---:|---:|---:|---:|
| 28 | 51.7 s | 53.7 s | 51.6 s |
| 12 | 28.2 s | 30.2 s | 27.9 s |
| 8 | 22.2 s | 24.2 s | 21.9 s |
| 6 | 19.1 s | 21.2 s | 18.8 s |
| 4 | 16.0 s | 18.1 s | 15.6 s |

We expected a depth of 8 to suffice. A surge needs 5, or 6 with short rounds, which slow pools miss. The votes are only 1.5 s of it.

## Why the depth cannot just fall

The safety of `confirmed` rests on the quorums at any depth. But whoever withholds a nomination and wins a fork above it starts a cool-down. Withholding needs over 25% of stake, or less if a
late block splits the honest votes. The model counts disjoint private forks that overtake that many honest blocks, and assumes that each comes with a withheld nomination, which overstates the rate below 25%.

**The idea:** pools also nominate at a small depth, and a late nomination of that kind suspends only this fast path, for three hours. The cells have reversals per hour, and the share of the time for which the fast path is then on.

| Depth | 10% of stake | 20% | 25% | 33% | 40% |
|---:|---:|---:|---:|---:|---:|
| 6 | 0.18; 65% | 8.8; 3.7% | 25; 1.3% | 71; 0.5% | 126; 0.3% |
| 8 | 0.02; 94% | 3.1; 9.8% | 12; 2.7% | 46; 0.7% | 93; 0.4% |
| 28, for comparison | None in 2 million blocks | None | 0.018 | 1.9 | 15 |

1. **A faulty fifth turns it off.** It would give 20 s only while nobody attacks, and clients would still have to plan for 54 s.
2. **It costs a second reversal.** A fast nominee needs the same weight, or a withheld justification overrides the chain. After its reversal, the slow path would justify a nominee that the abandoned fork
   can displace, which is why the [exemption](cool-down-exemption.md) was removed.
3. **Pools disagree on the suspension.** Those that were offline during the reversal keep nominating at the small depth. A link has one nominee, so if between 25% and 75% of stake is suspended, no link has a quorum,
   and the slow path stops too. The fast nominee would need a vote of its own, as a step has. That vote may name a new block, so a withholder could collect two nominations per round, which the model check of nominations forbids.
4. **`confirmed` would no longer imply 28 blocks of depth**, on which the evidence for absences relies.

Faster blocks would avoid all four, but 28 blocks in 12 s need a gap of about 0.3 s, which is below the measured Δ of 0.4-0.6 s.
