# What the slowest payments, liquidations and settlements waited for

**Problem.** On 600 real processes with the minimum gap, the slowest payment took 15.4 s, liquidations had a p99 of 5.7 s, and settlements 8.7 s. Under a Byzantine fifth,
settlements had 48 s, and 1,628 lost their race. We traced single transactions in those runs and in the simulator.

Figures are **simulated** unless they say otherwise, one run each, with the default surge. Times are seconds. [Echoes](echoes.md) have their own entry.

## Causes, and each change by itself

| Cause | Change | Scenario | Before | After |
|---|---|---|---|---|
| An EB takes an urgent order that has a settlement. The next body takes it too, which discards the predecessor's last EBs | The body has only what an EB leaves to it | 20 nodes | 85% of EBs certified; p99 3.80 | 93%; 3.54 |
| The leader has not received that settlement yet | The EB waits until it is 0.375 s old | The same | 93%; 3.54 | 98%; 3.49. A wait of 0.6 s gave 99%; 3.50 |
| Two 32-bit claim keys collide about once a minute, and the loser waits for a bundle that never comes | It waits 3 s, not 10 s, on a clear network | 30 and 100 nodes, other leaders | Slowest 13.2 | 5.5 |
| After a late sibling, the feed retracted settlements that the new chain included, and never listed them again. Batchers rebuilt them for seconds | The feed reports their inclusion | `late_release`, 24 nodes, other leaders | 568 settlements lost | 0 |
| The contest of a cancellation and a settlement lasted 2 s, however slowly bundles spread | It grows with the diffusion time, up to threefold | A Byzantine fifth, 16 nodes on 7 Mb/s | 503 lost | 207 with fixed times of 5 and 15 s; 144 with the final rule and the next two rows |
| A settlement cannot be delegated, and waited up to 2 s for a bundle | A chain of scripts is sealed within 0.4 s | Needs hundreds of pools | Not measured by itself | |
| A script whose parent was late backed off for as long again | The parent's arrival ends the backoff | | Not measured by itself | |
| An order from a faulty pool reaches the batcher, but not the producers, and the market's chain waits with it | The batcher's node bundles it | A Byzantine fifth, 20 nodes | Settlement p99 11.6; 37 lost | 8.6; 0 |
| One real leader in twenty had not validated a certified EB, and committed nothing from there on | It commits up to a certified EB that is anchored in its parent | Needs starved machines | Not measured by itself | |

On two seeds that were not used for tuning, 20 nodes had a p50 of 2.04, a p99 of 3.27 and 3.62, liquidations at 2.5 and 2.9, settlements at 3.9 and 4.2, and 97% and 99% of EBs certified.

On 600 **real** processes, with echoes and the fourth to seventh and the last of these rows, and with other changes of that day:

| | Payment p99 | Liquidation p99 | Settlement p99 | Settlements lost | Slowest | EBs certified |
|---|---:|---:|---:|---:|---:|---:|
| No faults, before | 4.88 | 5.69 | 8.73 | 45 | 15.4 | 91% |
| After | 4.68 | 3.06 | 5.66 | 14 | 18.8 | 87% |
| A Byzantine fifth, before | 17.4 | 17.0 | 47.9 | 1,628 | | |
| After | 16.9 | 12.3 | 23.1 | 190 | | |

Two transactions of that clean period took over 8.5 s, which fits the collisions.

**Wrong guesses.** We took the lost settlements under `late_release` for races, but the node had refused them. The first fix of the feed looked up a missing parent in the old tip's ledger;
its test showed that the child's own bytes were missing. We also estimated the conflicts at the handover at 0.04 s, and nearly left them. They cost 0.3 s at the p99.

## What stands in the way

- **The wait for a leader** has a p99 of 2.44 s. A coefficient of 1/3 would save a modelled 0.5 s, but the stake bound would fall faster once delays exceed the gap. It stays at 1/4.
- **After an interval of over 2.3 s, the urgent load exceeds one body.** The lowest fee levels, which here are liquidations, then miss that block: one interval of 3 s gave a p99 of 4.9 s in a run of 50 s.
  Keeping the oldest would let a higher fee wait longer, and was not built.
- **Consecutive faulty leaders stop the lane.** Only the tip's producer announces, so a run of equivocators certifies nothing: twice about 15 s on 600 processes. Under `late_release`, such runs give liquidations a p99 of 8.7 s.
  The previous producer could resume while the tip's has equivocated or is silent. That needs a longer life for its follow-ups, and a bound on how long it can hold up an honest successor. A leader that announces withheld data would defeat it. [Built later](equivocating-leaders.md), for equivocators.
- **Starved machines own the real tail.** In a run in which other tenants took up to 59% of a machine, the p99 was 9.4 s, and 6.2 s for payments at the 570 fastest nodes.
- **After an outage of 45 s**, 2 of 6,946 admitted orders were neither settled nor cancelled. Two cancellations ended with the answer 400, which the testbed's trader retries for only 5 s. We did not confirm that these were the same orders.

## EBs on slow links

Each EB costs every link about 17 kB of announcements, echoes and votes, whatever its size. On 2 Mb/s that was a fifth of the link, and two simulations began to fail once echoes existed.
A producer now leaves the time for 250 kB of its link between two EBs that are not full, which changes nothing from 10 Mb/s. Simulated, alone, on the scenarios of those tests, which were also used to choose the value:

| Spacing | A Byzantine fifth, p99 on seeds 0-5 | Stake bound with full bodies, seeds 0-2 |
|---|---|---|
| None | 14.0-22.5 s | 45.0-46.2% |
| 150 kB | 6.5-16.4 s | 46.0-49.3% |
| **250 kB** | 6.2-11.3 s | 49.7-49.9% |
| 375 kB | 7.0-13.8 s | 46.3-48.0% |

The bound is not monotonic in the spacing, so that scenario's margin may be partly chance. The spacing on 10 Mb/s [follows the delay of certificates](equivocating-leaders.md#two-changes).
