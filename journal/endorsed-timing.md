# Timing that pools can change

**Problem.** The block rate, Δ, the depths, the round length and the lane's deadlines were constants of the genesis, so a running chain could not get a [minimum gap](minimum-gap.md), or slow down if Δ missed its budget.

They are now one `Timing`. `Parameters` holds it only after its first change, because the previous release computes and hashes the parameters of version 5 during the epoch before the activation.
The changeable fields are gone from `ChainConfig`'s constants, so no code can read a stale value by habit. The commit window and the lifetime of bundles stay fixed: pruning and final expiries depend on them, and shorter ones gain no latency.

## Round numbers

A round's number was the time divided by the round length. A pool must not sign twice for one number after losing its disk, and a node must not take an old certificate for a recent one, even before it knows of a change.

| Option | Result |
|---|---|
| Keep counting, with a list of changes in the state | A node that is behind computes wrong times for certificates. After a change to longer rounds, it can sign for a number that it would reach again |
| Permit only shorter rounds | Safe, but a chain could never slow down |
| Number a round by its start and length | Safe under any disagreement, but every `round + 1` in the finality rules would change |
| **Start a series of greater numbers whose digits state the length and the index** | Chosen. A number tells its own time, and consecutive rounds still differ by 1. A change costs as much as two missed rounds |

The series follows the confirmed block, not the tip. A pool that returned to an earlier series after a fork switch and a restart could otherwise cast a vote that an earlier one surrounds.
So a round length at which nothing is certified cannot be repaired by endorsement, and a changed one must be at least 1 s and 2Δ.

## The least `security_parameter`

Validity must not use floating point, so the limit is 4,320 + 1,920 × (gap − 1) × f blocks. For gaps of 2 to 1,000 slots and 4 to 1,000 slots per election, the calculated risk at 42.6% of stake is below 10⁻¹⁶, against a target of 10⁻⁹.
The margin keeps the lead that a cool-down regains. Tests need a short cool-down, so a genesis can lift the limit explicitly.

## A disputed block rate

**Open.** Over 25% of stake decides every proposal. It can endorse in the last block of an epoch on only one of two forks, and stop confirmation. From the second epoch after that, its private fork has the faster timing:
the new one, or the old one if the proposal slows the chain. With 30% of stake and the change to a gap, that fork is the longer one after 61 hours (calculated). No confirmed block is undone, but depth settles nothing.

| Option | Why not |
|---|---|
| Refuse a fork that is `security_parameter` deep and has another timing | A node that syncs during the attack takes the private chain, and could then never leave it |
| Weight each block by its epoch's mean interval | A chain with a gap loses less than its absent stake, so 42% of stake would reach 0.70 of the full weight, against about 0.5 for an honest lottery |
| Refuse the parameters | Any permitted change of over about a tenth suffices near the stake bound. A released chain could not get the gap, and no chain could slow down |
| Enact a change only on a chain that is dense, or that has a certificate after the count | That denies a private fork a faster rate, but not the old rate after a slowdown |
| Between forks of different timing, prefer the one that is longer where the timings diverge, as in Ouroboros Genesis | Sound only if nodes also fetch shorter chains. Otherwise an honest partition across a change splits the network for good |
| Weight each block by the mean interval that 46.9% of stake has under its timing | Sound by argument: less stake gains under one unit per slot under every timing, and honest stake within its delay budget gains more. But tips, header requests, readiness and fork choice all compare heights, so it needs a new wire format. The best candidate; not built |

## Evidence

Nine real processes on four cores ran 300 tx/s for 260 s, from version 4 through version 5 to a gap, rounds of 2 s and follow-ups every 250 ms. One was killed at the change, one was down across it, and one lost its disk.
All 78,018 transactions landed, and the checker found no violation. The p99 was 12.9 s before the change and 5.1 s after it. `surge check-seeds` gives about a sixth of its seeds a gap or such a change; 500 seeds passed.
