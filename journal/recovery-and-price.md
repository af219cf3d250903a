# Recovery, urgent admission and one price

## Problem

At `7a509e5`, a minute without a quorum was followed by minutes of refusals. The controller learned its capacity from the outage,
bundled waiting transactions again, and took its price from peers' unpaid reports. It refused liquidations behind cheap payments.
[docs/congestion.md](../docs/congestion.md) describes the result.

Figures are **simulated** unless stated, one run each unless seeds are listed. Most runs are *scaled*: 199 tx/s of 4,000 B and 10 liquidations/s on 10 to 16 nodes,
which is the surge's byte rate. Other components changed between runs, so only the rows marked "alone" isolate one change.

| Baseline at `7a509e5` | Refused | Liquidations refused |
|---|---:|---:|
| 27% of stake crashes for 60 s, full rate | 114,980 | 273 |
| The same, scaled | 2,844 | |
| For 180 s, scaled | 35,629 | About 395 |
| 39 s of the capacity within 10 s, with 13% paused | 4,271 | |

## How a node releases

| Design | Refused after 60 s without a quorum | Why it lost |
|---|---:|---|
| A window on the node's own unselected bytes | 7,013 | Producers select near origins first, so waits ranged from 5 to 50 s between nodes. Links held 4-5 MB |
| A window up to a common selection horizon | 3,073 | All nodes released together after each EB. Waits ranged from 4 to 38 s |
| **A rate from the lag of certificates, weighted by the stated median wait** | 0 | |

`f0930507` holds the last state of the window as a patch. **Wrong guess:** we expected acknowledgements to share the lane fairly, as they do in TCP.
Here the acknowledgement is a producer's choice, which favours its neighbours.

## Single changes

| Change | Without | With |
|---|---|---|
| A producer limits its uncertified branch after an outage | The network's bundles drain in about 80 s | About 25 s |
| That limit is off while the quorum is short of CPU time | The capacity spirals down to 20 tx/s | About 51 tx/s; `7a509e5` landed 53.5 |
| That limit needs a long backlog, alone | It also slowed the drain of a backlog that every voter had. Under late data, the median wait was 26 s instead of 16 s | The limit is off for such a backlog |
| The host's own congestion lowers the gain to 0.7, not 0.25 | Nodes that see more offers starve their clients | |
| Overtaking fees are counted per transaction, not per bundle | Admitted p99 87 s | 54 s |
| A node's floor is capped at the highest sixth of the paid fees | 42 of 902 highest fees refused | 0 |
| A parent that another node asks for drains ahead of the backlog, but behind new transactions | Payments wait 42 s at p50, if such parents count as new | 9-19 s |

## The highest fees in a fee war

The p99 of the highest 5% of the fees, in seconds, on seeds 0 to 3 of the test in `fee_war.rs`. Each row adds to the previous one.

| Rule | p99 |
|---|---|
| Overtaking falls from two thirds to a sixth with the wait, and with the gain. The weight may be 2 at once | 43, 23, 44, 42 |
| The weight starts at 1, alone | 25, 31, 29, 35 |
| Overtaking never falls below a third, alone | 25, 22, 25, 38 |
| **Overtaking is always half**, and urgent fees pass a full queue | 20, 23, 22, 30 |

At the onset of an overload, the median wait is older than every node's own, so all nodes took a weight of 2 and the lag reached 17 s.
A variable part for overtaking was meant to protect the oldest transactions. The constant half serves them as well (admitted p99 40-48 s, against 44-53 s).
These four seeds were used for tuning, and a run varies by 10 s after any small change.

## Review

A second model read the controller and reproduced five faults, which are fixed. Each of these except the fourth had a failing test or a measurement first.

1. A long outage ended only with a certificate, which a gateway's small probes never caused.
2. Unexamined spam looked like an outage.
3. One stated wait in an idle network throttled a gateway.
4. A faulty producer could make a node send a queue report to a peer of wire version 5.
5. Behind a full queue of minimum fees, a tenfold fee was refused once 250 kB paid as much.

## Real processes

`7a509e5` against `5177d9da`, which precedes the review's fixes and the rules for a fee war. 15 processes on an idle host of 32 cores took 2,000 tx/s without the gap,
and 27% of stake crashed for 60 s. Clients resend. These are two runs of each; a third pair had host contention and is omitted.

| | Before | After |
|---|---:|---:|
| Refused, of about 440,000 | 124,605 and 113,337 | 46,284 and 35,270 |
| Liquidations within 60 s, in the worst 40 s | 67% and 65% | 100% |
| Liquidation p99, s | Miss | 12.9 and 11.0 |
| Payments sent late in the outage that landed within 60 s | 21-29% | **2%** |
| p99 of the landed payments that were sent around the return, s | 88-110 | **163-181** |
| Refused in the last 30 s of the load | 0-4.5% | **12-20%** |

So the backlog waits longer by design, and refusals are fewer but last longer. The scaled simulations understate them.
Without faults, the p99 on 12 processes was 11.6-18.1 s before and 10.5-13.0 s after, in three runs each, which shows no difference.
In a simulation of spam from pools that were honest first, refusals fell from 31,844 to 0, but over 5% of the rows still missed.

## An estimate that learned from its own limit

On [600 processes](full-size.md#the-gap-and-the-new-admission-on-600-processes), an attack made certificates take 4.5 s, and the lane stayed at a quarter of its rate for minutes afterwards. Two rules held each other there.

1. While the capacity was below R, an EB was limited to 0.7 s of it. Small networks certify two EBs a second, so that never limited the rate. The large one certified 0.2 to 1.2.
2. The capacity fell to the certified rate whenever the lag exceeded 1.25 D. **Wrong guess:** we had argued that throttling cannot cause a long lag. A limit on EBs can, and so can any latency that is no queue.

The estimate is deleted. The gain 2 / (1 + lag / D) has no memory, so release returns with the certificates. It leaves 82% of R at a lag of 10 s, where the linear gain left 57% and then learned that.
The limit on one EB is deleted too, and the limit on the uncertified branch applies only to a long backlog. With 30% of stake on 5 Mb/s, 175 scaled tx/s landed from 40 s on, against 155.

## Copies of the backlog

Clients send a transaction to a second node after 60 s, so the whole backlog arrives again as new load, just after the quorum's return.

| Option | Verdict |
|---|---|
| Subtract part of the outage from the predicted wait | The first design. Copies still delay new transactions, and 2-20% are refused |
| Infer the age from the TTL | Works only for the testbed's clients |
| Flood unsigned keys | Each key crosses every mesh link: an estimated 100-200 kB/s, and any peer can fill the table |
| Put keys into bundles | They would pay the byte budget and stay in history, and few bundles leave in an outage |
| **Signed lists, offered by id** | About 10 kB/s by calculation. Stake bounds them, and they also bound the flood of missing parents |

With the lists and the new gain, 60 s without a quorum refused 22 instead of 380 scaled rows, and the p50 of payments 60 s after the return fell from 26 s to 6 s.

| Further change, alone | Without | With |
|---|---|---|
| The predicted wait counts the node's weight (a burst of 108,000 on 30 nodes, full rate) | 2,913 refused, nearly all at a node that took over a paused one's clients | 0; p99 28 s |
| Only the highest sixth overtakes a queue that is 20 s old (twice the capacity) | Admitted p99 97 s in the worst 20 s | 82 s |
| A weight of 1.25 for nodes at which children of the backlog wait (`febe108d`, removed) | Their p99 84 s; others' 19 s, and 13 s after a long outage | 58 s; 23 s and 36 s, with Δ near 1 s |

## Short pauses

With 30% of stake on slow links, uncertified branches of 6-10 MB failed. Each pause then moved the queues into the backlog, which a lasting overload never drains.
The limit on the branch now always applies, and only an outage of over 2 D leaves a backlog. Together, they reduced the admitted rows that were pending at the end from 1,206 to 175, and the worst p99 from 118 s to 60 s.
Keeping the last D of an outage's queue out of the backlog lowered the p99 of independent payments after the return from 44 s to 22 s.

## An overload of one node

On 600 processes, nodes on starved machines refused over half of their load with queues of 14-35 kB. A node admits what its share drains, and its share follows what it admits, so that never ended while the lag was about 10 s.
Such a node also took its own CPU shortage for the quorum's. With both changed, the next run refused nothing at honest nodes under the attack, against 1.8%, but it had other changes too.
**Wrong guess:** we first dropped the floor whenever there was no common floor. That also describes the onset of a real overload, and the highest fees of the fee war then waited 47 s or missed.

## Shares that added up to 2.5

After the new gain and the lane's changes, the test in `fee_war.rs` failed. Its clients send three copies, and each node counted half of the copies that others had bundled. The learned capacity had hidden that excess.
The p99 of the highest fees, in seconds, on seeds 0 to 3, all of which were used for tuning:

| Rule | p99 |
|---|---|
| Before | Miss, 28, 26, 54 |
| Release follows only the node's own bundles, and a denied claim is refunded, alone | Miss, 23, 32, 25 |
| No refusal of pushes, alone | 30, 22, 33, 47 |
| **That share, and no refusal for a lag on a fast link** | 23, 20, 27, 23 |

About twenty other variants were switches in a working tree, and have no commit: steeper gains, a lower floor for the host's gain, a limit on weights or on one EB, and no forwarding in an overload. None was clearly better.
A wider urgent class was much worse, probably because urgent copies skip the wait for claims. [They now wait](minimum-gap.md#the-fee-war).

## An outage that looked like a CPU shortage

Logs of [all 600 nodes](full-size.md#why-an-outage-lasts) showed five causes that small simulations lack. The last column is simulated: 24 scaled nodes, a third of the stake down for 60 s, seed 1.

| Cause on 600 processes | Change | Effect |
|---|---|---|
| Other tenants and 200 restarts made 10-45% of the nodes take the quorum for slow, although their jobs waited 25 ms. Those saw no outage, cut their capacity to a quarter, and refused load for 150 s | Reports count only while checkpoints continue. A node reports a shortage only once its jobs have run for most of 4 s | Not reproduced in the simulator |
| The survivors had spread 22 MB, which the returning voters had to download first | They stop at D of the capacity if checkpoints have stopped | With the next row: payments of the first 20 s after the return, p50 from 24.5 to 14.0 s |
| A parent that another node asked for waited behind all local dependents, beyond its child's 45 s of retries | A class and an allowance for such parents | With the previous row: 546 refused rows fell to 39 |
| Nothing was certified for 17 s after the return, because the live branch held EBs that the returning voters had missed | While checkpoints have stopped too, EBs are small and are bypassed after 3.3 s | Alone: 188 instead of 44 scaled tx/s landed in the first 20 s, although other builds without it had 170-180 |
| Keys of missing parents took 45 kB/s of each link, and bundles were as small as without a backlog | Five peers get each key. A node with a backlog seals every 3 s | Needs hundreds of nodes |

The backlog's gain then yielded sooner: a margin of 0.45 instead of 0.3, and a steeper response to the link's queue. With the parents' allowance no longer stopped by that queue, independent payments from 30 s after the return had a p99 of 10.4 s instead of 16.7 s, at the same rate.

The first version (`6b4e6909`) also waited for a lag of three quarters of D. A real shortage then admitted 8 s more, and landed 40 instead of 50 tx/s in `slow_hosts`, so the reports themselves had to become right.

**Wrong guess:** that dependents wait long because the spare capacity goes to the wrong nodes. An allowance in proportion to each node's dependents (`7f7adb5f`, removed) left their p99 at 84-97 s in four variants, and refused 19-115 rows instead of 2.

**Their limit.** A busy trader spends its change after about 65 s, so the backlog of a 60 s outage is needed at once, at the rate at which it arose. With a load L, a capacity C and a share h of such traders, they get C − (1 − h) L once independent payments go first.
A payment that is sent t seconds after the outage began then waits 67 s + t (h L / (C − (1 − h) L) − 1). For h = 0.6 and L = 0.82 C, that is 43 s at 30 s after the return, and the target of 30 s needs L = 0.7 C. Only fewer bytes can give that.

## Why liquidations missed on 600 processes

The records of [the outage](full-size.md#recovery-without-the-false-shortage) and of [the next run](full-size.md#the-default-at-full-size) name each attempt, but not the rule behind a 425.
So the causes below follow from the nodes' metrics, and from a simulation or a test with the same symptom.

| Symptom | Cause | Change |
|---|---|---|
| Three liquidations got 425 at nodes with an empty queue | A script's input arrived while its check ran, so the check failed although the transaction was valid. Checks take longest on starved nodes. A simulated node with 0.15 cores refused 9 liquidations that way, and none after the change | The submission repeats the check |
| After the outage, a restarted node answered 400 to 13 liquidations for 45 s | It had refused their positions. Its share was the minimum, so it predicted 29 s for a queue of 33 kB, and had an overload of its own | After an outage, the prediction counts the weight that the queue will reach |
| Nearly all other misses from 30 s after the return were at one node | Its execution lagged by 4-9 blocks, so it could not judge their inputs | None |
| Liquidations of the outage waited 60-110 s | Their position was in the backlog, and both together paid less than the urgent fee | An urgent child and its ancestors compete with their mean fee, in every class. Scaled, on 24 nodes: 37 of 1,480 expired before and none after, with a p99 of 19 s in the worst 20 s |
| A congested node's queue grew from 114 to 294 kB after the return. Three of the five nodes with the most payments that never landed were congested too; the cause at the other two is unknown | Its own congestion held the backlog's gain at an eighth, and the share follows the release | Once a dependent has waited 20 s, the host lowers that gain to 0.7 at most. With slow links at a few nodes, refusals fell from 24 to 17 and from 16 to 9; latencies did not change |

Reading every path that answers 425 found two more, each now with a test. Admission judged an urgent child by its cheap parent's fee, and a client's cheap scripts could fill the queue of checks ahead of its urgent one.

The orders that stayed unsettled were the client's fault. A trader's cancellation reached another node than the one whose backlog held the order, and the trader gave up after 5 s. It now retries for 45 s while a node may lack the order.

## The tail of dependents

Scaled, a third of the stake down for 60 s, one run each. The cells are the p99 in seconds of independent and of dependent payments, from 30 to 80 s after the return.
This load is about a third heavier on the links than the surge has been since the codec. *Age* is that of the node's oldest dependent.

| The backlog's gain | 24 nodes | 30 nodes, long round trips | 24 nodes, four slow links |
|---|---:|---:|---:|
| Before | 14.7; 81 | 14.3; 77 | 20.0; 87 |
| Times up to 3 with the age | 16.9; 86 | | |
| Without the host's term, with a margin of 0.65 | 11.2; 87 | 12.6; 86 | |
| A margin of 0.9, plus age / 45 s, without an upper bound | 9.9; 73 | 13.2; 68 | |
| Plus (age − 30 s) / 40 s, and less 0.2 without dependents | 7.3; 76 | 10.1; 79 | 10.9; 82 |
| Plus age / 20 s − 1, and less 0.25 without dependents (`6a8c82f9`, removed) | 9.6; 77 | 12.0; 74 | 13.0; 82 |
| **The host's term is at least 0.7 from an age of 20 s** | 15.3; 80 | 14.3; 79 | 19.6; 85 |

Only the last two rows have commits; the others were switches in a working tree. **Wrong guess:** that a higher gain for old dependents would equalize the waits. The links are full, so the well-connected nodes only congested the others.
Every improvement came from releasing less of the backlog. That delays a young dependent even on idle links, gained nothing after an outage of 180 s, and would slow the drain by an unmeasured amount on 600 nodes, whose lag is longer.

## Results and open faults

Simulated at `4ca5ec7b`, on seed 3877, which was used for no tuning; one run each. The scenarios are `full-size/fifth-faulty.toml` and those of `scenarios/outages`, shortened, on 30 nodes at the full rate.
The attack has 200 nodes, and 150 payments a second of 4,000 B instead of the surge's small ones, which load the links about as much.

| Situation | Target | Result | What stands in the way |
|---|---|---|---|
| A fifth Byzantine | Nothing refused; p99 15 s | Met: 6.7 s | On [600 real processes](full-size.md#the-whole-job), nothing was refused, and the p99 was 10.2 s |
| After that attack | Normal within 20 s | Met: p99 3.4 s, against 3.5 s before it | On 600 processes, 4.4 s against 4.6 s |
| 27% of stake down for 60 s, or 33% for 180 s: liquidations | None refused; p99 20 s | Met: 4.8 s and 5.7 s | |
| The same: the outage's first 60 s | Nothing refused | Met | |
| 60 s: payments from 30 s after the return | None refused; p99 10 s, or 30 s with an ancestor in the backlog | None refused. **Missed: 12.5 s and 52 s** | The backlog fills the links, and heavy traders need all of theirs at once: see [their limit](#an-outage-that-looked-like-a-cpu-shortage) |
| 180 s: the same | The same | **Missed: 6 independent ones refused, p99 18.6 s. 10% of the dependent ones refused** | Nearly all got 400 for 45 s, while their parent waited at another node. A node releases requested parents at a fortieth of the base rate |
| The admitted backlog | 90% of the capacity | 2,970 and 2,790 tx/s: 91% and **85%** of the best 20 s, which had 3,275 | After 180 s, the returning voters also fetch the blocks that they missed; we did not measure that share |
| A third down for 60 s in the default surge | Bodies 90% full; no liquidation misses from 30 s after the return | Met. No liquidation missed at all: p99 32 s, against 65 s at `df4c3693`, and 6.1 s from 30 s after the return | On 600 processes, none missed either: p99 50 s, and 5.2 s from 30 s after the return |
| A burst during a pause | Nothing refused | **Missed: 3,199 of 128,000** (3,818 at `df4c3693`), while the admitted ones had a p99 of 29 s | Nearly all at one node, which had taken over paused nodes' clients. Its weight and share grow only with its queue's age. After a power loss of 12 real machines, three nodes likewise refused 3,855 |
| The onset of twice the capacity: liquidations | p99 8 s | Met: 5.6 s | The admitted payments have a p99 of 61 s |
| 30% of stake on 5 Mb/s | 1,300 tx/s; no liquidation refused; an alert | **Missed by 1.4%: 1,282 tx/s.** None refused, p99 4.3 s. The admitted payments have a p99 of 69 s | 36% of the EBs were not certified. `SurgeQuorumMarginLow` fires below a turnout of 85%; this run had 93%, and did not test it |
| Orders after a disturbance | Each is settled or cancelled | Met: all 28,454, against 6 open ones at `df4c3693` | |

- A request for a parent carries no fee, and requested parents leave by age. In one scaled run, two liquidations got 400 for 45 s while a node had up to 650 kB of requested parents.
- A node with 0.15 cores still refuses some urgent fees, because a script's check must end within 3 s, and its own floor rises.
- A node that restarts in a fee war recommends no surplus for about 10 s, because it has only the blocks since its start. At the war's end, nodes with one tip can disagree, because the threshold depends on each node's capacity.
- A gateway without stake lists nothing.
- Prices count a bundle's mean transaction size, so unselected padding inflates the paid bytes.
