# Where the time goes at full size

The question: does the main job hold on 600 real processes, and where does its time go? This is the starting table, at `7a509e5`.

Both runs had 600 processes with emulated links: six on each of 100 virtual machines with 8 cores, and `surge hosts bench` on one more. The median machine was 43% busy. Other tenants took 11% of the median machine's time, and up to 62%. That release's report lacked the phases, so the build logged them and scripts reduced the logs. Every report [has these tables](../docs/testing.md#reports) now.

## Thirty minutes of the default surge

The scenario is `scenarios/full-size/full-size.toml`. **The job failed: 3.4% of 3.48 million rows missed the minute, and three nodes converged too late.** The checker found no other violation.

| Period | p50 | p99 | Missed | Price to liquidation, p99 | Δ | Recovery |
|---|---:|---:|---:|---:|---:|---|
| Ten minutes without faults | 6.4 s | 16.1 s | 0 | 22.4 s | 0.42 s | |
| A tenth killed for 10 s | 6.6 s | 16.4 s | 1 | 20.9 s | 0.42 s | 34 s |
| A tenth paused for 30 s | 6.2 s | 13.6 s | 0 | 21.1 s | 0.41 s | 26 s |
| A fifth cut off for 120 s | 7.1 s | 17.0 s | 27 | 17.9 s | 0.37 s | 83 s; 117 of 120 nodes within 55 s |
| A fifth Byzantine for 180 s, at honest nodes | 15.9 s | Miss | 19% | 15% missed | 0.55 s | |
| The next 90 s, without any fault | 15.5 s | Miss | 4.6% | 3% missed | 0.62 s | None |

A minute after the partition, the three late nodes were at one height, 20 blocks behind. Two shared a machine that was 64% idle, and the third's machine lost 46% of its time to other tenants. The run did not show the cause.

Without faults, confirmation took 103 s at p99. After the surge, backfilling nodes grew from under 500 MiB to 1,909 MiB. Half of the orders of the last 90 s missed, with the symptom of a [bug in the load's batcher](testbed-clients.md#a-batcher-that-never-settled-again).

### The limit

About **1.5 s**, against 6.4 s for the typical transaction and 16.1 s for the slowest 1%. The transaction, its EB, the votes and the block each cross the network, and blocks need the spacing of one more crossing. A flood took 0.3 s. At the longest one-way delay of 0.15 s, the five would take 0.75 s.

### The phases

Milliseconds from the slot until that share of the nodes had finished, for the median block or EB, with the 95th percentile over them in parentheses. The columns under attack include the faulty nodes.

| Phase | Half | 90% | Last | Under attack: half | 90% | Last |
|---|---:|---:|---:|---:|---:|---:|
| Announcement received | 68 (187) | 149 (254) | 235 (424) | 166 | 246 | 388 |
| EB validated | 800 (1,052) | 1,153 (1,395) | 3,088 (4,915) | 1,422 | 5,189 | 7,629 |
| Voted | 1,327 (1,451) | 1,425 (1,526) | 1,736 (1,985) | 1,525 | 2,139 | 4,502 |
| Certificate received | 1,740 (1,978) | 1,822 (2,031) | 1,961 (2,266) | 4,550 | 4,639 | 4,928 |
| Block adopted | 198 (319) | 271 (394) | 463 (778) | 252 | 375 | 626 |
| Block executed | 210 (344) | 284 (431) | 1,024 (2,876) | 284 | 510 | 3,790 |

The mean stages of the whole run were sealing 1.49 s, diffusion 1.27 s, announcement 0.75 s, certificate 2.21 s, commit 2.68 s and execution 0.27 s. Without faults, 148 of 226 bodies were empty, and 79% of the announced EBs were certified.

### How the nodes spent their time

| The median node | No faults | Under attack |
|---|---:|---:|
| Computing, of its 4 cores | 9% | 11% |
| Waiting for a core, summed over threads | 0.18 cores | 0.20 cores |
| Receiving; sending, of its link | 72%; 73% | 81%; 96% |
| Writing and syncing | 4% | 4% |
| Bundles received per second | 391 | 443 |
| EBs announced; certified per second | 1.96; 1.55 | 0.98; 0.58 |
| Votes received per second | 4 | 341 |
| The main thread's ticks | 39 ms/s | 79 ms/s |

**Nodes mostly waited**, so their coordination has to change. They waited for the next leader, the sealing timer, the bundles that an EB names before they have spread, and the equivocation wait. Of the 800 ms until an EB was validated, validation took 38.

Under attack, the uplinks were full at the same offered load. Votes fell back to polling, and a certificate took 2.6 times as long. Admission took the spam for a backlog and refused honest load. That needs many faulty nodes, because each adds spam: of the 213,000 rows of `scenarios/full-size/fifth-faulty.toml`, simulations refused 121 on 60 nodes, 45,444 on 200 and 14,782 on 600.

### Who was last

In floods, 65-77% of the slowest 5% were in the farthest region, which has a fifth of the nodes. In validation and execution, half were on the tenth of the machines that other tenants slowed most.

## A prototype of the minimum gap

The second build had a gap of 8 slots, 11 slots per block, rounds of 2 s and a confirmation depth of 20.

| Three minutes without faults | Plain Praos | Minimum gap |
|---|---:|---:|
| p50; p99 | 6.4 s; 16.1 s | 5.3 s; 8.4 s |
| Price to liquidation, p99 | 22.4 s | 15.2 s |
| Confirmation, p99 | 103 s | 43 s |
| Missed | 0 | 7 of 348,000 |
| Δ | 0.42 s | 0.45 s |
| Orphaned blocks, in the whole run | 9% | 26% |
| Rollbacks per node and minute | 1 | 6 |
| Announced EBs that were certified | 79% | 58% |

Then a region with 40% of the stake was down for 60 s, and 44% of the liquidations of that time missed. Its nodes converged in 12 s. But 60 to 100 s later, 82% of the load and 98% of the liquidations still missed, and only 19 EBs were certified in 80 s. During the outage, up to 57% of the surviving nodes were not ready, and afterwards the [load generator fell 7 s behind](testbed-clients.md#an-outage-on-600-nodes).

## What a run costs

The first run took 38 minutes, and the second 10. A node stored about 2.3 GB in 30 minutes. Eight nodes per machine were tried on only three machines.

## The gap and the new admission on 600 processes

**The question.** With the gap, the urgent path and the new admission, which stage of the lane keeps p99 above 5 s at full size? Does the stake bound hold under `hidden_bodies`, whose delay grows with the mesh? And does a Byzantine fifth, or a minute without a quorum, still cause refusals? Fifty simulated nodes cannot answer this: their floods have two hops, and each attacker adds spam. The scenario is `scenarios/full-size/disturbances.toml` at `4f3664ea`.

**The run**, at `4f984714`, had the same machines and method, and took 236 core-hours. Other tenants took 12% of the median machine, and up to 49%. **The job failed: the attack began a collapse that outlasted it, and confirmation stopped for 80 s.** The checker found no other violation.

| Period | p50 | p99 | Missed | Price to liquidation, p99 | Δ | Stake bound |
|---|---:|---:|---:|---:|---:|---:|
| 140 s without faults | 5.3 s | 8.2 s | 62 of 270,947 | 6.8 s | 0.43 s | 50.0% |
| A fifth hides bodies, at honest nodes | 6.0 s | 10.3 s | 7 of 106,113 | 7.4 s | 0.49 s | 49.7% |
| A fifth Byzantine, at honest nodes | 229 s | Miss | 38% | Miss | 0.63 s | 50.0% |
| 20 to 70 s after the attack | Miss | Miss | 98% | Miss | 0.47 s | 50.0% |

The outage began in that collapse, so it measured only convergence: 9.2 s for 206 nodes. All refusals before the attack were at four nodes, on two of the machines that other tenants slowed most.

The limit without faults was 1.6 s. Milliseconds from the slot, for the median block or EB:

| Phase | Half | 90% | Last | Under attack: half | 90% | Last |
|---|---:|---:|---:|---:|---:|---:|
| Announcement received | 83 | 165 | 273 | 174 | 269 | 368 |
| EB validated | 601 | 886 | 3,037 | 1,711 | 2,532 | 5,583 |
| Voted | 1,350 | 1,426 | 1,675 | 1,751 | 2,579 | 4,153 |
| Certificate received | 1,731 | 1,819 | 1,970 | 4,540 | 4,615 | 4,857 |
| Block adopted | 195 | 320 | 590 | 324 | 434 | 691 |
| Block executed | 212 | 337 | 1,558 | 343 | 453 | 861 |

| The median node | No faults | Under attack |
|---|---:|---:|
| Computing, of its 4 cores | 8% | 10% |
| Receiving; sending, of its link | 74%; 77% | 76%; 86% |
| Writing and syncing | 4% | 4% |
| EBs announced; certified per second | 2.27; 1.25 | 1.21; 0.23 |

**Nodes still mostly waited.** The mean stages without faults were sealing 1.00 s, diffusion 0.81 s, announcement 0.64 s, certificate 1.76 s, commit 0.91 s and execution 0.25 s. The last in floods were in the farthest region (70-81%), and the last to validate were those that waited most for a core (42%).

**The collapse was the node's own.** Polled votes took 4.5 s, so few EBs were certified. Admission then [limited each EB, and learned the capacity from that limit](recovery-and-price.md#an-estimate-that-learned-from-its-own-limit). After the attack, 400 tx/s landed, on links that were later measured 38% full. The release had missed 19% under this attack, so the new admission was a regression that no run of 40 nodes had shown.

## The shorter lane and the new accounts

**The question.** Since that run, bundles are pushed along trees, EBs survive a change of leader, votes take three trees, credit buys no spam, and admission learns nothing. Each was tuned alone in the simulator. Together, on 600 processes, do they reach 5 s, and does a Byzantine fifth still begin a collapse? The scenario is the first five minutes of the previous one, without the hidden bodies and with the attack from 130 to 230 s.

**The run** took 121 core-hours. No promise broke. Its stake bounds, like the first run's, sampled only winning blocks, and may be too high.

| Period | p50 | p99 | Missed |
|---|---:|---:|---:|
| 95 s without faults | 3.2 s | 5.4 s | 0 |
| A fifth Byzantine, at honest nodes | 10.0 s | Miss; p95 16.7 s | 1.8% |
| 20 to 65 s after the attack, at all nodes | 12.0 s | Miss | 3.5% |

Most refusals were at a few starved machines, whose nodes [stayed in an overload of their own](recovery-and-price.md#an-overload-of-one-node). Honest uplinks stayed 99% full after the attack, probably with [old spam](faulty-fifth.md).

## The gap's attacks, recovery and an outage

**The question.** Does invariant 2 hold on 600 processes under each attack on the gap, by the corrected measure that counts lost slots? Do the refusals at starved machines and the slow recovery from a Byzantine fifth remain? And what does a minute without a quorum cost, when no collapse precedes it? The scenario is `scenarios/full-size/disturbances.toml`.

**The run** took 264 core-hours. No promise broke. Attackers held 20% of the stake, not the 24% of `minimum-gap.toml`, and their periods count honest nodes.

| Period | p50 | p99 | Missed | Δ | Stake bound |
|---|---:|---:|---:|---:|---:|
| 175 s without faults | 4.3 s | 7.1 s | 4 | 0.46 s | 50.0% |
| Siblings | 4.4 s | 6.7 s | 0 | 0.42 s | 50.0% |
| Late release | 5.6 s | 12.3 s | **58** | 0.49 s | 50.0% |
| Late release of full bodies | 4.7 s | 9.5 s | 0 | 0.51 s | 50.0% |
| Hidden bodies | 4.8 s | 8.1 s | 0 | 0.64 s | 49.2% |
| A fifth Byzantine | 7.8 s | 16.7 s | 0 | 0.49 s | 50.0% |
| 20 to 100 s after that attack | 4.9 s | 8.4 s | 1 | 0.50 s | 50.0% |
| A third of the stake down for 60 s | 107 s | 237 s | 0.6% | 0.43 s | 50.0% |
| The first 30 s after its return | 181 s | Miss | **47%** | **0.77 s** | 50.0% |
| The next 110 s | 34 s | Miss | **39%** | 0.56 s | 50.0% |

**The outage still fails, unlike on 10 to 15 simulated nodes.** Little landed for 25 s after the return, and refusals began 15 s after it. Thirty seconds after it, the median node had left the outage state with 12.6 MB of bundles,
estimated a capacity of 290 kB/s, predicted a wait of 54 s, and so began an overload, which lasted until about 100 s after the return. We did not find which rule ended that state: a report of a slow quorum does, and so do 40 s of recovery.
Two changes are untried: the state lasts until the waiting bundles are certified, and their lag does not lower the capacity.

## Push trees that form again

**The question.** That run lost 1.7 s at p99 without faults, because every node ended its subscriptions every 6.5 s. Does limiting the rule on missed pushes to nodes with a backlog restore the trees, and keep the result under attack? The scenario is that of the second run.

**The run**, at `db7385f4`, took 115 core-hours. No promise broke. The trees returned, but the attack and its aftermath were slower than in the run without them. With one run each, on other machines, that may also be chance.

| Period | p50 | p99 | Missed | Price to liquidation, p99 | Δ |
|---|---:|---:|---:|---:|---:|
| 95 s without faults | 3.03 s | 5.04 s | 4 of 183,344 | 5.7 s | 0.37 s |
| A fifth Byzantine, at honest nodes | 8.7 s | 17.7 s | 13 of 149,858 | 17.0 s | 0.52 s |
| 20 to 65 s after the attack, at all nodes | 7.7 s | 20.7 s | 45 of 86,232 | 9.2 s | 0.52 s |

The limit without faults was 1.33 s: five crossings of 0.27 s. Milliseconds from the slot, for the median block or EB:

| Phase | Half | 90% | Last | Under attack: half | 90% | Last |
|---|---:|---:|---:|---:|---:|---:|
| Announcement received | 34 | 117 | 182 | 103 | 158 | 311 |
| EB validated | 259 | 442 | 1,875 | 1,013 | 1,430 | 3,706 |
| Voted | 827 | 951 | 1,129 | 1,087 | 1,451 | 2,227 |
| Certificate received | 1,192 | 1,263 | 1,368 | 2,289 | 2,346 | 2,752 |
| Block adopted | 176 | 267 | 530 | 282 | 387 | 627 |
| Block executed | 200 | 289 | 839 | 318 | 432 | 1,138 |

| | No faults | Under attack |
|---|---:|---:|
| Sealing; diffusion; announcement, mean | 0.25; 0.30; 0.35 s | 1.26; 1.78; 1.40 s |
| Certificate; commit; execution, mean | 1.21; 0.78; 0.22 s | 2.59; 1.69; 0.41 s |
| The median node computes, of its 4 cores | 10% | 13% |
| It receives; sends, of its link | 76%; 79% | 88%; 98% |
| It writes and syncs | 4% | 4% |
| Announced EBs that were certified | 91% | 62% |

Without faults, the last nodes of every phase were mostly in the farthest region (52-93%). **What stands in the way** is the equivocation wait, which puts votes 0.5 s after validation, and the wait for a leader.
Under attack it is the links: honest uplinks are full, so only fewer bytes will help.

## Why an outage lasts

**The question.** Which rule ends the outage state too early on 600 processes, and why does little land for 25 s after the quorum returns? Every node logs its estimates and its abstentions.
And do `sibling_blocks` and `late_release` cause refusals with 24% of the stake? The scenario is `disturbances.toml` with only those two attacks, at that stake, and the outage at 280 s: 510 s of load at `8f63afb9`.

**The run** took 186 core-hours. Other tenants took 16% of the median machine, 45% at the 90th percentile and up to 59%, five times as much as in the previous run. **Promise 4 broke at four nodes of one such machine**, which executed blocks up to 40 s late.

| Period | p50 | p99 | Missed | Δ | Stake bound |
|---|---:|---:|---:|---:|---:|
| 95 s without faults | 3.6 s | 9.4 s | 18 of 183,703 | 0.47 s | 50.0% |
| Siblings, 24%, at honest nodes | 3.7 s | 14.5 s | 7 | 0.52 s | 50.0% |
| Late release, 24%, at honest nodes | 4.8 s | 17.7 s | 2 | 0.63 s | 50.0% |
| A third of the stake down for 60 s | 122 s | Miss | 14% | 0.49 s | 50.0% |
| The first 30 s after its return | 202 s | Miss | 40% | 0.74 s | 50.0% |
| The next 140 s | 33 s | Miss | 34% | 0.69 s | 50.0% |

Under the two attacks, one settlement was refused, as were five without any attack. The slowest 1% without faults were at the nodes of five starved machines.
The outage failed because of a [false CPU shortage](recovery-and-price.md#an-outage-that-looked-like-a-cpu-shortage), and because **the links have no spare capacity at this size**: the best minute landed 2,051 tx/s of a load of 1,950.
Without faults, the median node sent 873 kB/s of bundles, 33 of their inventories, 26 of announcements, 24 of manifests, 18 of headers, 26 of bodies and 12 of votes. While the backlog drained, duplicates rose from 33 to 75 kB/s.

## Recovery without the false shortage

**The question.** Does an outage still cause refusals once reports of a slow quorum need evidence, and returning voters have little to download? And what do the changes since `8f63afb9` give without faults and under a Byzantine fifth?
The scenario has 95 s without faults, the attack for 90 s, 50 s for its aftermath, and the outage with 130 s for its own. We start spare machines and use the 100 from which other tenants take least, because that share persists and a pool is meant to have 4 cores.

**The run** took 184 core-hours, with the echoes, the codec and the paused pushes. Other tenants took 3% of the median machine, but over 45% of two. **Promise 4 broke at nodes of one of those, and two restarted nodes on the other never caught up**, so they answered no final status query.
Those machines gave each node about 0.6 cores, and a node needed 0.7-0.8 while a backlog drained.

| Period | p50 | p99 | Missed | Price to liquidation, p99 | Δ | Stake bound |
|---|---:|---:|---:|---:|---:|---:|
| 95 s without faults | **2.67 s** | **4.73 s** | 0 of 183,878 | 3.1 s | 0.36 s | 50.0% |
| A fifth Byzantine, at honest nodes | 7.0 s | 16.9 s | 346 of 144,325 | 12.3 s | 0.54 s | 50.0% |
| 20 to 42 s after the attack | 3.2 s | 14.5 s | 42 of 42,341 | 26.7 s | 0.37 s | 50.0% |
| A third of the stake down for 60 s | 91 s | 178 s | 0.6% | 2.2% missed | 0.43 s | 50.0% |
| The first 30 s after its return | 18.8 s | 137 s | 0.5% | 1.1% missed | **1.28 s** | 49.2% |
| The next 80 s | 9.4 s | Miss; p95 66 s | 1.1% | 3.9% missed | 0.56 s | 50.0% |

The outage and its aftermath refused about 950 rows instead of 121,000, nearly all at five nodes, and the best minute landed 2,976 tx/s. Most other misses were still pending when the run ended.
The refusals under attack came from [a momentary slowdown](recovery-and-price.md#an-outage-that-looked-like-a-cpu-shortage) that nodes took for a shortage. The attack's tail came from two runs of equivocating leaders, in which almost nothing was certified for 12 s; the links were no longer full.
The Δ of 1.28 s exceeds its budget of 0.75 s. It was measured while 208 nodes restarted on the machines of the others.

## The default at full size

**The question.** With five nodes per machine, does the final code keep these figures? Do the gap's two remaining attacks refuse nothing at 24%, and does a region that was cut off for 120 s converge within 45 s?
Beside it, 30 machines simulate every scenario file under both rules, because one machine cannot do that in an hour: is the gap's stake bound ever the lower one?

**The run**, at `0c687a11`, took 294 core-hours with the simulations, which [the gap's entry](minimum-gap.md#conditions-for-the-default) reports. It had 120 machines, of which other tenants took 1.5% at the median and up to 47%.
Of 929,145 rows, 6 were refused and 17 expired. **Promise 4 broke: four of the region's 120 nodes converged 61 to 77 s after the partition**, and none was ready within 35 s. The checker found no other violation.

| Period | p50 | p99 | Missed | Price to liquidation, p99 | Δ | Stake bound |
|---|---:|---:|---:|---:|---:|---:|
| 80 s without faults | **2.56 s** | **4.25 s** | 0 of 154,629 | 3.9 s | 0.32 s | 50.0% |
| Late release of full bodies, 24%, at honest nodes | 3.3 s | 6.4 s | 2 | 6.2 s | 0.45 s | 50.0% |
| Hidden bodies, 24%, at honest nodes | 4.5 s | 10.3 s | 0 | 10.0 s | 0.43 s | 49.7% |
| A fifth Byzantine, at honest nodes | 5.8 s | 13.2 s | 5 of 100,114 | 6.9 s | 0.54 s | 50.0% |
| 20 to 40 s after that attack | 4.2 s | 7.8 s | 0 | 8.2 s | 0.44 s | 50.0% |
| A fifth cut off for 120 s | 2.6 s | 6.3 s | 1 | 10.1 s | 0.30 s | Not measured |
| The next 55 s | 3.7 s | 7.2 s | 0 | 4.7 s | 0.51 s | 50.0% |

The report gave 2.3% for the partition, because it counted the cut-off nodes as online. That is fixed, but the run's record was not kept.
Three of the refusals were liquidations, whose retries landed. The two under late release were at one node of the most starved machine, whose answers took 0.7-1.0 s; we did not find which rule refused them.

The limit without faults was 1.31 s: five crossings of 0.26 s. Milliseconds from the slot, for the median block or EB:

| Phase | Half | 90% | Last | Under the fifth: half | 90% | Last |
|---|---:|---:|---:|---:|---:|---:|
| Announcement received | 29 | 116 | 154 | 136 | 192 | 351 |
| EB validated | 220 | 405 | 1,314 | 640 | 915 | 2,959 |
| Voted | 392 | 479 | 660 | 864 | 1,024 | 1,789 |
| Certificate received | 745 | 816 | 907 | 1,848 | 1,919 | 2,358 |
| Block adopted | 164 | 261 | 421 | 260 | 331 | 689 |
| Block executed | 196 | 289 | 808 | 316 | 436 | 3,185 |

| | No faults | Under the fifth |
|---|---:|---:|
| Sealing; diffusion; announcement, mean | 0.23; 0.26; 0.32 s | 0.58; 0.93; 0.94 s |
| Certificate; commit; execution, mean | 0.81; 0.77; 0.23 s | 1.94; 1.39; 0.42 s |
| The median node computes, of its 4 cores | 13% | 20% |
| It receives; sends, of its link | 68%; 69% | 78%; 92% |
| It writes and syncs | 4% | 5% |
| Announced EBs that were certified | 97% | 57% |

Without faults, nodes mostly waited, and the last of every phase were in the farthest region (49-82%). The typical transaction is within twice the limit. **What stands in the way** is the wait for a leader (0.77 s) and the votes' way to a certificate (0.35 s).
Under attack, the last were on starved machines, and runs of equivocating leaders stall the lane for about 10 s. Over 5% of that period's rows took 10 s, so 30 minutes with 180 s of it are close to the target of p99 10 s.

## The whole job

**The question.** Does the final code land `scenarios/full-size/full-size.toml`, with its 30 minutes and all its faults, at a p99 of 10 s at honest nodes and without a broken promise? And what does `lost-quorum.toml` then give?
A node is meant to have 4 cores, and the [last nodes of the previous run](catch-up.md#the-last-nodes-of-a-region) lacked CPU, so each machine of 8 cores has four nodes.

**The run**, at `4ca5ec7b`, took 781 core-hours. We started 158 machines, and dropped the six that were slowest in a probe of 5 s. Other tenants took 1.2% of the median machine over the run, and 63% of the worst during the attack.
**Every promise held. The p99 was 7.0 s at honest nodes, and 7.8 s with the rows of faulty nodes.** Of 3,486,416 rows, one settlement was refused, at a node that had just resumed, and 17 cancellations expired, 16 of them at faulty nodes.
Another 12,053 rows lost a race that the load contains on purpose, and are not counted. 96% of the rows at honest nodes landed within 5 s.

| Period | p50 | p99 | Missed | Price to liquidation, p99 | Order to settlement, p99 | Δ | Convergence |
|---|---:|---:|---:|---:|---:|---:|---:|
| Ten minutes without faults | **2.38 s** | **4.57 s** | 0 of 1,182,809 | 3.8 s | 5.3 s | 0.31 s | |
| A tenth killed for 10 s | 2.42 s | 4.63 s | 0 | 3.9 s | 6.3 s | 0.31 s | 7.9 s |
| A tenth paused for 30 s | 2.48 s | 4.63 s | 1 | 5.1 s | 9.6 s | 0.31 s | 11.6 s |
| A fifth cut off for 120 s | 2.36 s | 5.66 s | 1 | 5.8 s | 9.9 s | 0.30 s | **54.6 s** |
| The next 340 s | 2.51 s | 4.99 s | 0 | 6.7 s | 9.2 s | 0.41 s | |
| A fifth Byzantine for 180 s, and the 20 s before, at honest nodes | 4.35 s | 10.1 s | 0 of 316,999 | 12.0 s | 11.2 s | 0.49 s | |
| The next 90 s, at honest nodes | 2.54 s | 5.28 s | 0 | 2.9 s | 5.8 s | 0.35 s | |

From the rows: the attack's 180 s alone had a p50 of 4.5 s and a p99 of 10.2 s, and the rows from 20 s after it 2.5 and 4.4 s. The 548 rows of the first 27 s, at 15 tx/s, all landed in ranking blocks, with a p99 of 3.8 s.
The stake bound was 50.0% in every period. The busiest node used 0.76 cores and 481 MiB. 0.40% of the rows were included and then pending again. The last node of the region finished its backfill after 706 s, when the load had ended.

The limit without faults was 1.21 s: five crossings of 0.24 s. Milliseconds from the slot, for the median block or EB:

| Phase | Half | 90% | Last | Under the fifth: half | 90% | Last |
|---|---:|---:|---:|---:|---:|---:|
| Announcement received | 34 | 120 | 160 | 77 | 162 | 312 |
| EB validated | 184 | 380 | 815 | 301 | 546 | 2,294 |
| Voted | 365 | 453 | 585 | 617 | 716 | 1,175 |
| Certificate received | 685 | 761 | 807 | 1,256 | 1,346 | 1,630 |
| Block adopted | 159 | 243 | 320 | 217 | 328 | 698 |
| Block executed | 177 | 261 | 379 | 244 | 353 | 3,874 |

| | No faults | Under the fifth |
|---|---:|---:|
| Sealing; diffusion; announcement, mean | 0.21; 0.21; 0.32 s | 0.42; 0.53; 0.74 s |
| Certificate; commit; execution, mean | 0.72; 0.83; 0.20 s | 1.35; 1.28; 0.32 s |
| The median node computes, of 4 cores | 12% | 15% |
| It receives; sends, of its link | 60%; 61% | 72%; 85% |
| It writes and syncs | 4% | 4% |
| Announced EBs that were certified | 98% | 75% |

Without faults, nodes mostly waited, and 69 to 95% of the last ones were in the farthest region. Under attack, nodes 32 to 35, which shared a machine, were most often last.
Both the code and the nodes' share of a machine changed since the previous run, so the run does not separate their gains.

**What stands in the way.**

- *Twice the limit.* The typical transaction is within it, and the p99 is at 3.8 times. A third of the mean is the wait for the next block, which the gap bounds from below.
- *A p99 of 5 s under attack.* Honest uplinks are 85% full, because a fifth of the nodes relay nothing, and a faulty leader that does not equivocate [still stops the lane](equivocating-leaders.md) for its turn.
- *Convergence in 45 s.* The median node downloads at the rate of its link, and simulated nodes without CPU contention [need 42 s](catch-up.md#the-last-nodes-of-a-region). Here, one node was ready 40 s after the partition, and 114 of 120 after 50 s. Only smaller write sets would change that.

### A minute without a quorum

`lost-quorum.toml` followed on the same machines and binary, for 174 core-hours. **Every promise held, but only 80.5% of the load landed within 60 s.** Of 635,980 rows, 3 were refused and 328 cancellations expired. No liquidation or order missed.
The 195 restarted nodes converged in 12.5 s.

| Period | p50 | p95 | p99 | Missed | Price to liquidation, p99 | Δ |
|---|---:|---:|---:|---:|---:|---:|
| 60 s without faults | 2.39 s | 3.61 s | 4.53 s | 0 | 4.2 s | 0.37 s |
| A third of the stake down for 60 s | 82 s | 147 s | 175 s | 228 of 113,639 | 49.6 s | 0.43 s |
| The first 30 s after its return | 14.9 s | 120 s | 144 s | 51 | 25.4 s | 0.53 s |
| The next 170 s | 4.5 s | 27 s | **66 s** | 52 of 328,987 | 5.2 s | 0.45 s |

During the outage, bodies were 96% full and 40 to 70 tx/s landed. Rows that were sent from 150 s after the return had a p99 below 5 s again.

**What stands in the way** is the link. The outage and the 15 s until EBs landed again left about 145,000 rows, and the lane then landed about 2,850 tx/s of a load of 1,900, with uplinks 81% full at the median and 92% at the 90th percentile.
That takes 150 s. Until then, a payment whose ancestor is in the backlog waits for it, and [no order of release](recovery-and-price.md#results-and-open-faults) that we tried shortened that enough.
Full uplinks at the median node would give at most a quarter more throughput, and so drain the backlog in about 90 s (calculated).
