# A minimum gap between blocks

**Problem.** On 600 real processes, the surge's p99 was 16 s at 9% CPU. Most of that is the exponential wait for a leader, whose p99 is 11.4 s.
A faster lottery needs block rate × Δ ≤ 0.25, so 1.2 s blocks need a Δ of 0.3 s. With full bodies it is 0.4-0.6 s.

| Option (modelled) | p99 wait | Stake bound | Verdict |
|---|---:|---:|---|
| Plain Praos, 2.5 s | 11.4 s | 46.9% | The default |
| Plain Praos, 1.2 s | 5.4 s | 43% at a Δ of 0.625 s | Too weak at the measured Δ |
| An election rate that rises with the gap | 3.4 s | 47.2% | Less gain, and no simpler argument |
| Ring tickets, or a shuffle of leaders | 1.2 s, 0.6 s | 50%, while leaders stay hidden | New cryptography, and an anonymous relay or 16 kB per block |
| **A gap of 8 slots, f = 1/4** | **2.9 s** | **50% up to a delay of 1 s** | Built, and off by default. Weaker than the default above 1.2 s |

[docs/security.md](../docs/security.md#the-minimum-gap) has the argument. Its growth rows are `compute_stake_bound`. Its settlement rows are the Chernoff bound,
at a risk of 10⁻⁹, on a race in which each block takes max(gap, delay) slots for the honest chain, or the gap for the adversary, plus a geometric wait, and the adversary
gets 128 blocks for free. Its other figures come from a Monte Carlo model of leader schedules.

## Measurements

Simulated, one run each, seed 1: the scenarios of `scenarios/gap/` on 50 nodes, with 120 s at 2,000 tx/s, before the last two changes below. Faults hold 24% of stake.
Pairs are plain Praos / gap. No run refused a transaction or broke a promise.

| Scenario | p99, s | Δ, s | Stake bound, % | Orphans, % | Withdrawn inclusions, % |
|---|---|---|---|---|---|
| `surge` | 11.9 / 5.6 | 0.24 / 0.20 | 48.8 / 50 | 5 / 23 | 0.3 / 8.7 |
| `sibling-blocks` | 12.6 / 5.8 | 0.24 / 0.21 | 48.7 / 50 | 4 / 20 | 6.6 / 7.5 |
| `late-release` | 13.3 / 9.6 | 0.25 / 0.21 | 48.7 / 50 | 6 / 31 | 11 / 30 |
| `late-full-release` | 14.1 / 9.7 | 0.24 / 0.30 | 48.8 / 50 | 6 / 29 | 10 / 24 |
| `hidden-bodies` | 17.1 / 7.4 | 0.22 / 0.23 | 48.8 / 50 | 6 / 25 | 3.4 / 16 |
| `unseen-bodies`, all stake; gap only | 5.7 | 0.49 | 50 | 34 | 7.4 |
| `clock-skew`; gap only | 5.7 | 0.20 | 50 | 25 | 7.4 |

Confirmation's p99 fell from 89 s to 54 s. The attacks' blocks commit no EB, so each that wins withdraws what its honest sibling had included.

At 15 tx/s for 70 s, with every change below, the bound was 50% on 600 nodes under `late-full-release`, and 50% on 200 pools behind regional relays with unseen bodies
(Δ of 0.53 s; plain Praos had 47.8%). In the latter, no body had room for the load, and p99 was 70 s with the gap and 37 s without. That cause is not analysed.

## What each further change gains

| Change | Before | After |
|---|---|---|
| A losing sibling is fetched only once it has a child (a prototype on 25 nodes at 2,900 tx/s) | 8.5% and 18% refused | None |
| Fork choice waits up to Δ/10 for the execution of a winning sibling | 8.7% withdrawn in `surge` | 0.12%; 1.0% on 150 nodes. Still 26% under `late-release` |
| A tip's execution waits for the body of a preferred sibling (`67457891`, removed) | 0.12%; 1.0% on 150 nodes | 0%; 1.0% on 150 nodes. A header without a body could cause the wait |
| An unflooded header follows the claim of its adoption (`hidden-bodies`, 600 nodes, 15 tx/s) | The slowest faulty block took 1.39 s; bound 49.1% | 1.11 s; 49.8% |

We expected the withdrawals to come from siblings that commit different EBs. Nearly all came from the moment between the switch and the execution, when the view showed only their parent.

The first version of the last change accepted any third header. Honest peers' floods would then have used up each one's allowance, and made nodes fetch more bodies, so the header must be the peer's tip.

## The model check

`surge-consensus/tests/tie_model.rs` checks the growth step on the production tie functions: up to 25 million states, for two leaders and two faulty blocks. Its first run did not terminate.
A pool that signs one slot under two epoch nonces has two VRF outputs, and the override by certificate counter then formed a cycle with an honest block. Under a gap, the order is now total.
The model has its own copy of the nominee's rule, and does not cover the race or settlement.

## Before the gap becomes the default

- Run `scenarios/full-size/minimum-gap.toml` on 600 processes. `hidden_bodies` is the case at risk: its delay grows with the mesh's diameter, and was simulated on 600 nodes only without load.
- Compare both rules' bounds with a quarter of a core and less, and measure memory during a cool-down.
- Calculate settlement with balancing, and have the argument reviewed.

If `hidden_bodies` fails, one remedy is unbuilt: a leader within the gap of an equivocated tip forges an empty sibling of it. Each honest election then yields an honest block, so growth no longer depends on how a faulty one spreads.
