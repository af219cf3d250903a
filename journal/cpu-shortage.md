# A network that is short of CPU time

## Problem

After [the scheduler](job-scheduling.md), every CPU scenario of `scenarios/slow` still missed. The budget of one of 24
processes at 0.125 cores, under 2,000 tx/s, in ms/s over 10-15 s:

| Threads | `63dfa15` | Now | Mostly |
|---|---:|---:|---|
| API | 34 | 19-21 | 200-250 refusals a second |
| State machine | 24 | 22 | Ticks and messages |
| Verification and validation | 34 | 32 | Before, EBs that were bypassed and bundles of four transactions |
| Network | 12 | 15 | |
| Votes | 9 | 3 | |
| Disk and store | 10 | 11 | |

About 11 ms/s of those are the fault's own signals. The old node carried a steady 400 tx/s with 0.11 cores and a Δ of
0.41 s, so the CPU sufficed, and the control of the overload did not. The estimate of the capacity needed 50 s to fall
to the truth, so the first 25 s were admitted whole.

## Steps

All nodes have 0.125 cores for 100-120 s, seed 1, one run each. Rows are cumulative; changes within a row were not run
alone. The host of the real runs was saturated by other work, which inflates their Δ by an unknown amount.

| Step | 24 processes: tx/s, admitted p99, Δ | 100 simulated: tx/s, p99, unanswered |
|---|---|---|
| `63dfa15` | 545, 106 s, 1.57 s | |
| Wider nice values; submissions bypass the router; the [rules for a slow quorum](../docs/congestion.md#outages) | 738, 63 s, 1.13 s | 441, 67 s, 5,120 |
| Paced verification; a header wakes the network thread; answers overtake bundles | 671, not drained, 0.83 s | 419, 67 s, 760 |
| [Admission by wait times load](admission.md); the simulated API costs the measured 70 µs | 660, 62 s, 1.39 s | 452, 54 s, 0 |
| `a7fdef3` | 643, 53 s, 0.91 s | |

- **Nice values.** Four busy workers and the API outweighed the state machine, which was busy for 64% of the time.
  It is now busy for 21-34%.
- **The router.** Its boxed layers and their allocations took about a quarter of the API's time. A request now costs about
  70 µs instead of 130, which is still far from a few: TCP, HTTP and the lookup of the id remain, on cold caches.
- **Sealing** every 2 s cut the bundles from 103 to 29 a second.
- **Pacing.** A quota suspends all threads, for 28 ms after each 4 ms. A block waits for several such periods per hop.
- **Who may report a shortage.** A percentile of all peers let three pools with 0.5% each turn an outage into an overload.
  Six dialed peers alone would miss 36% of slow stake at a fifth of the nodes. By a binomial estimate, the majority of
  their samples finds it at 98%, and 1.5% of liars mislead 0.01%; 10% of liars mislead a tenth. Signed reports of
  all pools would be exact, but cost an estimated 10 ms/s among 600, and were not built.

Wrong guesses:

- That job queues reveal a shortage. They stayed short, because slow producers select small EBs.
- That a slowdown of 3 is a shortage (`9e1ceb7`). One-core hosts reach it under costly scripts, and then missed 23% of the transfers.
- Dividing an EB's script work by the slowdown (`a7fdef3`, since removed). A healthy simulated one-core host has a slowdown of 2.35, so
  ordinary exchange traffic lost most of its allowance. On 12 real one-core machines, settlements then had a p99 of 33 s
  against 14.5 s for payments. The store's flushes, which then ran at nice 0, may have contributed. Neither correction has been measured there.

## Result

Seeds that no tuning used, one run each. Rates are the range of the five minutes. The simulations (`a7fdef3`, seed 91) are the
whole scenarios and meet every expectation. The real runs (the scheduling of `f7e4159`, seed 92) end with the fault, so they do not show the recovery.
Every promise held, and every submission was answered.

| Cores, stake | Nodes | tx/s | Admitted p99 | Block rate × Δ |
|---|---|---:|---:|---:|
| 0.25, all | 100 simulated | 1,319-1,492 | 27 s | 0.09 |
| 0.25, 36% | 100 simulated | 1,363-1,546 | 28 s | 0.09 |
| 0.125, all | 100 simulated | 490-571 | 31 s | 0.09 |
| 0.125, 36% | 100 simulated | 498-611 | 32 s | 0.10 |
| 0.25, all | 24 processes | 1,542-1,791 | 37 s | 0.23 |
| 0.125, all | 24 processes | 489-627 | 52 s | **0.37** |

## What limits it now

- **Δ at 0.125 real cores** is 0.93 s, with a median of 0.39 s. The validation of an EB is one unpaced job.
- **`costly-transactions` on one core** (12 simulated nodes, 80 s). 4-6% of the transfers miss, because the nodes
  briefly report a shortage, and 8,000 rows get no answer. `63dfa15` missed none there, but left 29,000 unanswered.
  Promoting a client's waiting script job changed neither figure beyond the noise.
- **The small form in CI** lands 33% of its load, not 40%.

## Twelve machines with one core

Five minutes of `scenarios/exchange/surge.toml`, seed 411, with emulated links. The two runs have different leaders.

| Commit | Refused | Payment, p99 | Order, p99 | Liquidation, p99 | Lost settlements |
|---|---:|---:|---:|---:|---:|
| `d6965fe` | 52 | 14.5 s | 33.2 s | 27.7 s | 904 |
| `b560056` | 0 | 14.3 s | 18.5 s | 15.6 s | 40 |

In the first, script admissions waited for seconds. Between the two, they gained a bound on their wait behind bundles, EBs regained
their whole script allowance, and the store's flushes a low priority. The second still misses payment + 3 s.

At `d6965fe`, `fee-war-2.5x` on these machines landed about 1,700 tx/s, and under 900 in one minute, by the progress lines. The run
was stopped before its report. `cancel-30-percent` on 24 processes refused 18% at that commit, while other work raised the load
average of their 32 cores to 187.
