# Fast confirmation without short rounds

**Problem.** With a minimum gap, 28 blocks take 38.5 s, and three rounds of 5 s put confirmation's p99 above a minute. Rounds of 2 s met 55 s, but a round is also the timeout for its votes:
with 1.5 s disks or 0.02 cores at a third of the stake, nothing was confirmed. [`finality/steps.rs`](../crates/surge-protocol/src/finality/steps.rs) has the rule.

| Option | Verdict, by argument |
|---|---|
| Rounds of 2 s that accept late votes | Only consecutive rounds finalize, so the rounds fall ever further behind the clock. Their start is what makes a certificate evidence |
| Slow and fast modes, changed after a failure | Pools must agree on the mode without a certificate. Each probe of the fast mode fails a round in a slow network, and one lost round costs three slow ones in a healthy network |
| A vote in every short round, with overlapping links | Pools receive certificates at different times, so their sources differ in every round |
| Nominate at a smaller depth, and confirm at 28 | An adversary wins such a fork more often, and each win can start a cool-down |
| Two rounds per 5 s, each with a new nominee | A withheld second round and the next first one nominate two forks at once |
| **Two optional steps within a round of 5 s** | Chosen. A slow network takes no step, and behaves as before |

A step needs no agreement, because the next round finalizes from whichever step is the newest. Only a step's certificate that arrives just as the next round begins does harm: it splits the sources.
So each step must begin while twice the time of an earlier vote remains, and the round after a failed one has no steps.

## Model checks

`checkpoint_model/casper.rs` lets a step have any descendant as its target. In two rounds with steps (720,580 states), no conflicting blocks are finalized. A step from any other source finalizes a conflict.
`checkpoint_model/nomination.rs` keeps all its properties with steps, in 165,670 states without partitions and 724,935 with them.

## Results

Simulated, one run each. The first two rows have 60 nodes at 15 tx/s for 300 s, with seed 1.

| Case | Rounds of 2 s | Rounds of 5 s with steps |
|---|---|---|
| Confirmed, p50; p99 | 45.2 s; 50.2 s | 43.5 s; 48.4 s |
| Mean upload of the busiest node | 0.49 Mb/s | 0.48 Mb/s |
| 1.5 s disks at 3 of 10 nodes | Nothing is confirmed | Confirms |
| 0.02 cores at 2 of 6 nodes for 30 s, seeds 0-2 | Breaks `deep_blocks_confirm`, whose limit is six rounds | No violation; confirmed at p99 42-43 s at a depth of 3 |

On 600 simulated nodes at 15 tx/s for 100 s, confirmation took 45.6 s at p50 and 52.2 s at p99. The checker's limit is six rounds, so it is 30 s again, as under plain Praos, where rounds of 2 s had 12 s.

On 600 real processes at 2,000 tx/s without faults, confirmation's p99 was 47.8-50.0 s in five periods of 20 s. With rounds of 2 s it had been 51.1-54.1 s, but that run also landed more slowly:
from inclusion to confirmation, p99 was 43.3-47.1 s then and 44.1-46.1 s now. One run each.

## The status after each step

The first version sent every peer a status with two certificates after each step. In the small scenario of a faulty fifth on full links of 2 Mb/s, a node then received 416 kB for checkpoints instead of 235 kB,
and that scenario's test failed. The vote pool floods those certificates anyway, so the status now waits for the round's last step. Over seeds 0-7, the attack's p99 had a mean of 16.0 s with rounds of 2 s,
18.1 s with the first version and 17.0 s now. Single seeds range from 11 to 24 s, so those differences are within the noise.

Pools that adopt blocks over 2Δ late split most rounds with a new nominee, so after a failed round a link [nominates an older block](minimum-gap.md#conditions-for-the-default).

## Slow pools receive the source late

That older nominee was not enough: with 0.02 cores at 2 of 6 nodes, seeds 2, 3 and 4 of 0-9 broke `deep_blocks_confirm`. The cutoff was a wrong guess at the cause.
Up to 540 urgent messages, mostly votes, waited in arrival order for a slow pool's state machine. In seed 2, a certificate took effect there over 6 s late, after the pool had voted from an older source.

| Change, simulated | Failed seeds of 0-9 |
|---|---|
| Postpone a slow pool's vote while it verifies a peer's certificate, and a cutoff one more round older | 1 |
| Control and block messages overtake votes once over 64 messages wait | 1 |
| The same above 128 messages | 0 |
| **The same above 128 messages, and the postponed vote** | 0. Chosen |

From inclusion to confirmation, which includes reaching a depth of 3, the slowest transaction of each seed then took 18-29 s. Of seeds 10-19, seed 18 still fails. Slow pools can still adopt blocks late enough to split a round.
