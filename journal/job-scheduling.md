# Scheduling on a slow host

## Problem

With 0.125 cores per node, [both drivers](simulated-cpu.md) landed almost nothing and stopped confirming. Votes and
EB validation shared one FIFO with bundle verification. That queue was in the driver, so no component could measure,
promote or cancel a job. Signed messages waited for the store's group commit, which takes two syncs.

[architecture.md](../docs/architecture.md#threads) has the design.

## Steps

2,000 tx/s with every node limited. Each figure is the landed tx/s of one run of 100-180 s. The processes shared
one 8-core VM, and the leaders of each run differ. Admission changed between rows too, so the rows do not isolate
each change, and differences under a third are noise.

| Step | 100 simulated, 0.125 cores | 24 processes, 0.125 | 24 processes, 0.25 |
|---|---:|---:|---:|
| The scheduler with priority inheritance, under the old admission rule | | 70 | |
| Admission by measured capacity | | 15 | 1,330, then a collapse: Δ 5.4 s |
| Urgent messages first; examination scaled by the slowdown | 210 | 140 | 870; Δ 1.7 s |
| The wait for selection counts; submissions are batched | 210 | 120 | 750; Δ 1.5 s |
| API and disk at nice 4 instead of 8 | 270 | 330 | 610 |
| Ledger jobs at nice 1; bundles of uncertified EBs are bulk work | 220 | 50 | 680; Δ 1.2 s |
| Slowdown from verification too; a cheaper API; disk at nice 0 with fewer syncs (300 s) | 260 | 210 | About 950; Δ 1.0 s |
| Ticks yield to messages; no validation of dead EBs (300 s) | 320 | 160 | |

- **The scheduler alone was not enough.** Announcements then reached voters over a second late, because the state
  machine's thread had become the bottleneck. Half of its time went to examining waiting transactions, under a
  budget of 0.2 cores on a node that had 0.125.
- **Job queues stayed short on a saturated core.** Verification kept up, while producers could select only 600
  transactions per EB. Admission saw no wait, took the stall for an outage, and released 18 MB.
- **A low priority for the disk thread was a wrong guess** (`7c1a7e6`, removed in `705f8e8`). It was meant to make
  groups larger. Answers timed out instead, and two thirds of the simulated rows got no response.
- **So was validating EBs that missed their quorum at the lowest priority** (`71843b2`, removed in `7352e45`).
  A running job cannot be promoted, so a block can wait for it.
- **Selection is sized in advance,** from the measured slowdown. The flag that stopped it before made its result
  depend on the driver.

## Result

`scenarios/slow`, with the logic of `705f8e8` and seed 81, which no tuning used. Runs marked * have the
logic of `7352e45` and seed 82. Rates are the range of the five minutes.

| Scenario | Nodes | tx/s | Admitted p99 | Block rate × Δ | Unanswered | Broken promises |
|---|---|---:|---:|---:|---:|---|
| 0.25 cores, all | 100 simulated | Over 800 | 46 s | 0.17 | 3,007 | |
| 0.25 cores, 36% | 100 simulated | Over 800 | 76 s | 0.17 | 2,235 | |
| 0.25 cores, all | 24 processes | 714 to over 800 | 52 s | 0.39 | 0 | |
| 0.25 cores, 36% | 24 processes | 678 to over 800 | 75 s | 0.63 | 22 | |
| 0.125 cores, all | 100 simulated | 174-346 | 238 s | 0.26 | 175,976 | `converges` |
| 0.125 cores, 36% | 100 simulated | 150-376 | 159 s | 0.29 | 16,619 | `pending_transactions_land` |
| 0.125 cores, all | 24 processes | 158-278 | 161 s | 1.9 | 11,911 | |
| 0.125 cores, all* | 100 simulated | 271-373 | 197 s | 0.28 | 108,509 | |
| 0.125 cores, all* | 24 processes | 74-217 | 255 s | 2.0 | 69,349 | `deep_blocks_confirm`, `pending_transactions_land` |
| 100 ms per sync | 100 simulated | All | 15.9 s | 0.15 | 0 | |
| 100 ms per sync* | 12 processes | All | 16.6 s | 0.13 | 0 | |

No CPU scenario meets its whole `[expect]`. Two minutes after the fault, the simulated networks still refused
0.3-6% of the rows. The VM cannot carry 24 unlimited processes, so their recovery is not measured, and its load
also slowed the runs at 0.25 cores. The limits are fractions of the 0.5 cores that a pool among 600 needs; the
busiest of the 12 processes needed only 0.26.

The last step helped in the simulator. Its one run on processes was worse, so its gain there is unproven.

## What limited it then

[cpu-shortage.md](cpu-shortage.md) continues from here.

- **Refusals.** A refused row comes back about five times. Among 24 processes at 125 ms/s each, the API takes
  43 ms/s, the state machine 26, QUIC 13 and votes 5-12. Verification and validation get 16 together.
- **The first ten seconds.** Before any certificate is late, the network releases 16,000 transactions, which slow
  pools need most of a minute to verify.
- **Fast producers fill EBs that slow voters cannot validate,** and slow producers bypass those. Sizing EBs by the
  waits that peers report was not tried: smaller EBs raise the lag that makes a report credible, so liars could
  sustain it.
- **Syncs of one second** broke `deep_blocks_confirm` (seed 1187) and delayed a wiped node (seed 2905).
  [randomized-seeds.md](randomized-seeds.md#five-causes-behind-the-last-failures) has the cause and the fix.
