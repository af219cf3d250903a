# A minimum gap between blocks

**Problem.** On 600 real processes, the surge's p99 was 16 s at 9% CPU. Most of that is the exponential wait for a leader, whose p99 is 11.4 s.
A faster lottery needs block rate × Δ ≤ 0.25, so 1.2 s blocks need a Δ of 0.3 s. With full bodies it is 0.4-0.6 s.

| Option (modelled) | p99 wait | Stake bound | Verdict |
|---|---:|---:|---|
| Plain Praos, 2.5 s | 11.4 s | 46.9% | The former default |
| Plain Praos, 1.2 s | 5.4 s | 43% at a Δ of 0.625 s | Too weak at the measured Δ |
| An election rate that rises with the gap | 3.4 s | 47.2% | Less gain, and no simpler argument |
| Ring tickets, or a shuffle of leaders | 1.2 s, 0.6 s | 50%, while leaders stay hidden | New cryptography, and an anonymous relay or 16 kB per block |
| **A gap of 8 slots, f = 1/4** | **2.9 s** | **50% up to a delay of 1 s** | The default. Weaker than plain Praos above 1.2 s |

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
(Δ of 0.53 s; plain Praos had 47.8%). In the latter, no body had room for the load, and p99 was 70 s with the gap and 37 s without.
At such a low load the lane stayed off, until a backlog had grown. EBs now take over what bodies keep skipping (`8b2149cf`), and p99 is 13.6 s on 30 pools with 60 relays, of which 8 s are that wait.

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

## Withdrawn inclusions

A late sibling replaces the tip with a block that commits nothing, and the next leader commits the same EBs again. In between, clients saw their transactions pending.

| Option | Verdict |
|---|---|
| Report a block only once its gap has passed | It adds about 0.8 s to every transaction. Not built |
| Keep the later tip in fork choice, and let only a blocked leader switch | Nodes then split between two anchors, and an unflooded tip no longer spreads, which the growth step needs. Not built |
| **Keep only the view on the replaced tip, if the winner omits most of it** | `late-release` fell from 26% (50 nodes) to 8.2% (18 nodes), and to 2.9% once EBs survived their announcer. It replaced the wait of Δ/10 in fork choice |

An adversary that keeps just over half of a tip's transactions still withdraws the rest. A pool that retains a view can also count a round's cutoff by the replaced tip's slot, and miss that round.

## The measurement was biased

The bound sampled only winning blocks. Under a gap a slow block is nearly always orphaned, so with 3 s disks at 30% of stake a run reported 49.6%, although the chain grew a tenth more slowly.
The report now evaluates the honest pools' elections, and counts the slots from the first that a block's parent permitted until that block. That run loses 1.07 slots per block, which is a bound of 43%.
Plain Praos loses 3.5 slots there, which is about 46%, although its p95 convention reports 35.5%. **So with a large minority of very slow pools, the gap is the weaker rule.**
The figures of the first section, and of the runs on 600 processes before this change, have the bias.

## Slow and full links

With 5 Mb/s at 3 of 10 nodes, Δ was 1.1-2.5 s and the bound 46.2-49.4%, against 46.7-47.5% under plain Praos. The slow nodes heard nothing for seconds, about every 20 s:
pushed bundles arrived faster than their links carried them, and a downlink has no priorities.

| Variant (120 s; seed 1) | Δ, s | Bound |
|---|---:|---:|
| No refusal | 1.45 | 47.5% |
| A node refuses pushes for 2 s once its downlink is overdrawn by 150 ms (three builds) | 0.75-1.79 | 47.1-50% |
| It also refuses them for 30 s once it lacks 1 s of bundles that most peers have (also seed 2) | 0.51 | 50% |
| **The same, with one bundle of slack, and without a minority's offers in the lag** | 0.48 | 50% |

Without that slack, a gateway on 2 Mb/s had to offer its bundles, and refused a part of its load. Without the trimming, spam made honest nodes refuse pushes.
The overdraft alone reacts too late, because bytes are counted only as they leave the queue. The simulator's queue is unbounded, which overstates this: a fee war on 2.5 Mb/s had a Δ of 2.65 s simulated, and 1.21 s on real processes.

The refusal on a lag now needs a link that is configured slower than R, because it [harmed the fee war](recovery-and-price.md#shares-that-added-up-to-25). This table was not measured again, and a link that is slower than its configuration has only the overdraft rule.

## Header requests

Two peers without stake could hold both request slots with false tips. With `distinct_versions`, most nodes lack the parent of the next honest block, which then waited for a timeout at each hop.
On 100 nodes with 4 such peers, Δ was 1.29 s, and 3.44 s under plain Praos. Requests for a shallow fork now ignore the limit, and Δ is 0.26 s.

## Settlement with balancing

The rows in `docs/security.md` come from `surge-consensus/examples/balancing_model.rs`, a sequential Monte Carlo estimate at a risk of 10⁻⁹. Its adversary starts with its stationary lead and the nominee's 128 blocks,
signs both branches, and wins every open tie. An earlier program, written independently and not kept, agreed within 0.4 points on seven cases. Seeds differ by 0.02 points.

| Delay | Plain Praos | Gap | Gap, with the removed [exemption](cool-down-exemption.md) |
|---|---:|---:|---:|
| 0.125 s | 45.0% | 46.3% | 45.6% |
| 0.625 s, the limit of plain Praos | 42.4% | 46.3% | 45.6% |
| A mean of 1.1 s, the limit of the gap | About 40% | 43.4% | 42.7% |
| 5% of the blocks 2 s later than 0.625 s or the gap (a variant of the program) | 41.9% | 43.2% | |

As a check, we sampled 10⁸ slots for the blocks of step 4, which no strategy reverts, and extrapolated the tail of their spacing:
at 46% of stake, one occurs within about 5,800 honest blocks except with probability 10⁻⁹, and three hours have 6,200. That check omits the nominee.
The former step 4 demanded an isolated leader and a margin of one delay. It needed 7,400 blocks at only 30% of stake, so it proved nothing useful: the tie rule is what makes the argument tight.

## The fee war

The gap first missed one condition: in the scenario of the test `fee_war`, on 8 nodes with 2.5 Mb/s, it was the weaker rule. `e5d38b9e` therefore reverted the default.
**Wrong guess:** we blamed forwarded transactions and pushes that no receiver paces. A trace showed that they were late symptoms. 28% of all bundle bytes were copies, mostly urgent ones, which skipped the wait for their claims.
The rule that admits them counts pending bytes, so faster blocks let more through. The links then had seconds of backlog, EBs took 4-7 s to validate, and each leader replaced its predecessor's EB by a larger one.

Simulated, 2 to 5 of the seeds 0-4 per row, all of which were used for tuning. Each row adds to the previous one, except the second. The variants were switches in a working tree, and the losing ones have no commit.

| Change | Bound | Δ, s | Landed tx/s | Copies | Certified EBs |
|---|---:|---:|---:|---:|---:|
| Plain Praos, before | 45.6-46.8% | 0.69-0.87 | 51 | 15-18% | 61-83% |
| The gap, before | 41.1-49.3% | 1.1-3.2 | 30-37 | 22-33% | 22-57% |
| The measured downlink queue, alone | 48.0-49.7% | 0.86-1.3 | 24-38 | 22-32% | 21-32% |
| Urgent copies wait for their claims, alone | 49.2-50% | 0.64-1.0 | 51-54 | 5-10% | 69-80% |
| Both | 49.9-50% | 0.61-0.65 | 49-52 | 5-7% | 51-67% |
| Leaders await an EB without a recent certificate, and for twice their backlog | 49.9-50% | 0.60-0.79 | 50-53 | 5-8% | 73-80% |
| A body is empty while a missing bundle may repeat its transactions | 50% | 0.52-0.63 | 52-54 | 4-9% | 89-93% |

The last two rows also limited the weight to 1 on a congested host. That limit, a lower floor for the host's gain, a narrower or wider urgent class, a least age of an EB's bundles and a limit on one EB gained nothing clear, and were dropped.
A claim wait of one round trip instead of two removed almost no copy. The first measurement of the queue counted inbound peers, so a few small pools could have stopped a node's downloads.
Credit from the receiver was not built: it needs the link's true rate, and no credit stops a faulty peer's packets. The simulator's link model is unchanged.

**Still open:** on 2 of 10 seeds at `721872d7`, the p99 of the highest fees is 26-31 s instead of 14-18 s. Those rows are sent in the first 40 s, and probably wait behind cheaper parents in the entry node's queue.

## A storm of siblings

With the default body on 2 Mb/s links, blocks took longer than the gap, so every leader forged a full sibling, which kept the links full. 68% of the blocks were orphaned, and the bound was 13.5%.
A producer now fits its body to its link, and shrinks it while most blocks are late. With that and the changes above, 17% are orphaned, and the bound is 49.8%. On ten seeds of the 40 s form, at `721872d7`, it was 42.4-50%, twice below 46.9%, and on each seed above the 33.5-43.7% of plain Praos.
Shrinking in proportion to each late block was rejected: a quarter of the stake can release enough blocks late to hold it down.

## Proposals

A proposal can no longer lower Δ below 625 ms, or keep a depth of 20 under a gap. A [disputed change of the block rate](endorsed-timing.md#a-disputed-block-rate) remains a weak point.

## Conditions for the default

In every scenario with a quarter of a core, the gap's bound must be at least the lottery's. The scenario files were simulated under both rules at `0c687a11`, once each, on at most 40 nodes and compressed to 100 s of load.
That understates Δ, which was at most 0.50 s. Of the 105 with both results, the gap's bound was the higher one in 101, and the lottery's was never above 49.2%.
The other four have partitions, and the gap's bound was 8-48%. **That was the report's fault:** it counted cut-off nodes as online when they reached a height on their own fork. The lottery's p95 hid most of those samples, and the gap's mean did not.
With that fixed, on 16-24 nodes, all four have 50% against 47.3-48.9%.
Some files timed out or were compressed wrongly, and ran only on 10-16 nodes, with at least 49.7%. `capacity/fee-war-5x` never finished, three files need real processes, and four use rules without a gap.
With 24% of stake on [600 processes](full-size.md#the-default-at-full-size), `hidden_bodies` refused nothing, and `late_full_release` two of 50,000 rows, at one starved node.
On 600 processes, with 24% of stake, `sibling_blocks` had a Δ of 0.52 s and `late_release` one of 0.63 s, both with a bound of 50%. Of 83,000 rows each, they missed 7 and 2, and the period without faults missed 18 of 184,000.
Two submissions were refused under the first attack, none under the second, and 20 without faults.

The earlier sample was simulated, one run each, seed 1, shortened to 70-120 s on 10-24 nodes, at commits between `4f984714` and `7bb730df`. Plain Praos is always below 50%, so it ran only where that matters.
Small meshes understate Δ.

| Scenario | Δ, s | Bound | Plain Praos |
|---|---:|---:|---:|
| `slow/half-cpu-all`, `half-cpu-36-percent`: a quarter of a core | 0.20, 0.23 | 50% | |
| `slow/quarter-cpu-all`, `quarter-cpu-36-percent`: an eighth | 0.36, 0.28 | 50% | 48.4%; 48.9% |
| A third of 6 nodes at 0.02 cores, seeds 0-2 (biased) | 0.8-3.1 | 43.6-49.4% | 44.5-46.1% |
| `outages/slow-links-3-of-10` | 0.48 | 50% | 46.7% |
| `outages/slow-links-30-percent`, before the refusal on a lag | 0.59 | 49.7% | 47.9% |
| `outages/overload-2x` | 0.52 | 50% | |
| `gap/unseen-bodies`, `clock-skew`, `late-release`, `late-full-release` | 0.20-0.41 | 50% | |
| `surge/regional-relays`, `private-producers`, `saturated`; `slow/disk`; `traffic/one-gateway`; `capacity/hostile-overload`; `attacks/all-behaviors`, `costly-blocks`, `late-data`, `void-bodies` (biased) | 0.18-0.37 | 50% | |
| 30 pools behind 60 relays, unseen bodies, 15 tx/s (biased) | 0.65 | 50% | |

| Other condition | Result |
|---|---|
| Withdrawn inclusions without faults (24 simulated nodes, 70 s) | 0.16%, and 0.80% under plain Praos on the same commit |
| A loaded chain of `7a509e5` moves to the gap (`audit/upgrade.py`) | No violation, with 14,526 confirmed payments |
| 15 tx/s (40 simulated nodes, 200 s) | Bodies carry all of it. p99 3.4 s; confirmed at p99 52 s |
| Memory without confirmation (3 real processes, full bodies of 500 B payments, heights 511 to 974) | 184 kB per block, so 1.4 GB at 7,855 blocks, extrapolated. EBs add the same per second under both rules |
| A third of 6 nodes at 0.02 cores | They adopt blocks over 2Δ late, which split every round with a new nominee on 3 of 5 seeds. After a failed round, the nominee is now one round older. **4 of 12 seeds still fail.** None did with half a round more after the first missed step, which has no commit. With 1.5 s disks at 30% of stake, a vote takes 3-6 s, so some rounds fail, and about half of the seeds break the 30 s with or without either rule |
