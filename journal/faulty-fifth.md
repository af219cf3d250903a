# The links under a faulty fifth

## Problem

With every Byzantine behaviour at a fifth of the stake, spam from pools that had been honest filled the links, and its effects outlasted the attack.
[link-accounts](link-accounts.md) has the first design of the accounts. Figures are simulated with the minimum gap, one run each, unless stated.

## Where the bytes went

40 nodes at `4f3664ea`, 2,000 tx/s, 20 s of surge and then 40 s of attack, with two spam faults. Rates are kB/s at the mean honest node.

| Period | Honest bundles | Spam | Uplink | Bundle age, s |
|---|---:|---:|---:|---:|
| Before | 756 | 0 | 864 | 0.5 |
| First 10 s | 412 | 518 | 1,127 | 2.2 |
| Last 10 s | 812 | 92 | 1,168 | 1.3 |
| 20-30 s after | 783 | 85 | 1,061 | 2.7 |

Without spam the attack's p99 was 9.2 s, and with it 12.4 s. The causes:

- Credit covers about 30 s of an origin's traffic. Spam had the rank of honest bundles up to that amount, and was paced only beyond it.
- A paced origin's bundle was charged after its verification. The one that was requested meanwhile was dropped on arrival, without a charge.
- Every new connection was offered all old spam, and the attack causes many.
- A former attacker's own node had seen little of its spam, so it sealed bundles that few nodes fetched.

## What each change gains

The same scenario at `d71d62c8`, which also has push trees, with one change reverted at a time. Cells are p99 in seconds. Differences of about 1 s are noise.

| Reverted | Attack, honest nodes | 20-30 s after | The same, former attackers |
|---|---:|---:|---:|
| Nothing | 9.3 | 4.4 | 4.8 |
| Rank 0 ends at a quarter of the share | **15.8** | 6.3 | 10.7 |
| Pacing begins at a quarter of the credit | 9.3 | 6.7 | **10.1** |
| No allowance is saved before pacing, and requested bundles are charged | **12.6** | 4.4 | 4.5 |
| Old spam is not offered or fetched | 10.4 | 3.9 | 4.3 |
| Peers report pacing | 9.3 | 4.2 | 4.4 |
| One request at a time after a timeout | 9.7 | 3.9 | 5.0 |
| All of these, and the limit on a pool's deficit | 16.8 | 9.0 | Missed; 119 refused |

The reports gain nothing here, because these attackers also pace themselves. They stay for a pool whose node has not seen its own spam. The limit on the deficit was not measured alone.
Without the gap, the three figures are 10.3, 7.6 and 7.6 s, against 7.5 s before the attack.

A gateway with the least stake of 30 pools took the whole surge while six others spammed for 25 s: nothing was refused, and the p99 was 5.8 s.

## 200 nodes

`scenarios/full-size/fifth-faulty.toml` with `--node-count 200`.

| Build | Seed | Refused, all nodes | Attack p99, honest nodes | p99 from 20 s after, all nodes |
|---|---|---:|---:|---:|
| `4f984714` | 1012 | 8,873 | 23.5 s | Not run |
| An early form of these changes, on `5b864c0b` | 1012 | 0 | 10.4 s | 6.8 s |
| `d71d62c8` | 7341, not tuned on | 0 | 10.7 s | 5.6 s, against 4.5 s before |
| `692778b5` | 9127, not tuned on | 0 | 10.9 s | 4.8 s, against 4.2 s before |
| `692778b5`, without the gap | 9127 | 0 | **16.0 s** | 7.8 s, against 8.6 s before |

In the last three runs 17, 28 and 48 rows expired, but no row of an honest node in the attack missed.

## 600 real processes

At `d71d62c8` the median at honest nodes was 10 s in the attack, and **still 12 s a minute later**. The surge takes 960 of the 1,110 kB/s that a node requests, but the accounts
subtracted only bundles, and so divided 300 kB/s. After the attack, nodes received 85 kB/s more bundle bytes than before it in only 7 more bundles a second, which suggests old spam.
Messages and duplicates now count, and a paced origin's old bundles are not relayed. On 200 simulated nodes, spam 20-30 s after the attack was then 20 kB/s instead of 150, but the seeds differ, and other changes came between.

## An honest fee war

In the small fee war at `692778b5`, up to two of eight honest origins were paced. It missed its limits in all of four seeds with pacing disabled too,
and was no better with the former threshold or the former ranks.

## What failed

| Option | Result |
|---|---|
| Lend a paced origin what it has had certified since its last skip, and relay its bundles for only 3 s | Former attackers sealed bundles that reached some nodes, and 20-30 s after an attack of spam alone the p99 was 7.1 s instead of 5.5 s. Forwarding is simpler. Not committed |
| Pacing at an eighth of the credit | An honest fee war, in which clients send three copies, paced origins, and the p99 of its highest fees was 46 s. A quarter, a half and all of the credit gave 27-28 s |
| One request at a time for every new peer | Probes for EBs without data then took that slot from bundles |
| No push tree above rank 0, instead of rank 1 | 10.6 s instead of 9.3 s |
| Disconnect a paced pool at its first dropped push | Not built. It would dial others at once, and pushes cost only downlink |

Repeating the spam fault five times on few nodes does not imitate scale: it also multiplies what each node is pushed unrequested. For the same reason the small test has
links of 4 Mb/s. On 2 Mb/s, unrequested messages alone took the whole spare downlink, and the attack's p99 was 15.7-18.6 s.

## Trees, copies and the quorum's margin

**Problem.** On 600 processes the attack's p99 was 17.7 s, and still 20.7 s from 20 s after it. A run whose push trees were off had recovered to 8.4 s. We suspected old spam, and the former attackers' catch-up.

Figures are simulated with the minimum gap, one run each: 100 nodes unless stated, and 560-590 tx/s of 1,500 B, which has about the bytes of the surge. Differences of 0.5 s at p90, and of 2 s at p99, are noise.

### The bytes

kB/s at the mean honest node of 200, at `8f63afb9`. Requests are paced to 1,075 kB/s, so the attack's own messages leave a downlink about 100 kB/s beyond the 790 of the load. That is the limit: it drains a backlog of 3 MB in 30 s.

| Period | Received: honest bundles | Relayed spam | Pushed spam | Other messages | Sent to attackers: bundles | Write sets |
|---|---:|---:|---:|---:|---:|---:|
| Before | 797 | 0 | 0 | 86 | 162 | 0 |
| First 10 s | 567 | 265 | 63 | 120 | 196 | 0 |
| Last 10 s | 844 | 5 | 31 | 145 | 103 | 11 |
| 10-20 s after | **933** | 2 | 1 | 96 | 160 | 0 |

The guess was wrong: the accounts had stopped the spam, and the honest bundles had grown.

**Copies.** A [delegated](sealing.md#delegation) transaction that reached its peer after the turn waited for the next one, so its entry node sealed it too. On 600 processes that happened 0.25 times per node and second, or 6% of all bundle bytes.
Busy links caused it, and it kept them busy. The peer now refuses such a transaction, which cut the timeouts from 1,726 to 165.

**Repairs.** With the trees kept up, the mean bundle took 0.5 s, and yet certificates took 3-4 s. They arrived 0.2 s after 75% of stake had voted, so no votes were lost: a few pools were seconds late, and the quorum needs 94% of the honest stake.
Pushes precede every request. A node that has missed 200 kB fetches it with what they leave, in 4 s at 50 kB/s, where ordered requests need 0.2 s. A node therefore pauses pushes once its downlink has had nothing spare for 0.4 s.
It keeps its sources, so the trees need not form again. That replaced three rules that ended all subscriptions.

| Build | Attack: p50; p90; p99, s | From 20 s after it |
|---|---|---|
| `8f63afb9` | 4.6; 7.8; 10.6 | 4.0; 5.4; 6.9 |
| Both changes | 4.2; 5.9; 7.6 | 3.6; 4.6; 5.4 |

In a shorter scenario, the attack's p90 was 7.1 s with trees that stay up, 6.4 s once late delegations were refused, and 5.2 s once a saturated node also stopped its pushes.
On 250 nodes without faults, p50 stayed at 2.7 s, and late pushes fell from 7 to 3 a second.

### What did not help

| Option | Result |
|---|---|
| Pace requests to 92% of the link while subscribed | The same gain as the pause, but Δ rose from 0.27 to 0.42 s. One constant; not committed |
| Also send votes to two other peers if the upstream spams or withholds data (`b476384b`) | p90 8.0 s instead of 6.4 s, for a sixth more vote bytes |
| Fetch a minority's high ranks only from idle peers (`fa173c4d`) | 5.8 s with and without it |
| Serve a paced pool's write sets last, give no credit for spam, and prefer new bundles to history | 5.8 s instead of 5.9 s. Not committed |
| Make each origin the source at its own peers | No gain. Not committed |
| Await pushes for 0.4 s into a pause, and let sources skip the requested bundles at its end (`8f1600df`) | A sixth fewer duplicates, but 6.7 s instead of 6.5 s |
| That, with pauses of 1.2 s and a push timeout of 0.6 s | Half the duplicates, and 5.9 s. Not kept: each withheld push would cost 0.2 s more, and the real links were no longer full |
| Replace a paced pool after an eighth of the unusable data | Its pushes fell from 31 to 26 kB/s, for three times the replacements. 6.3 s instead of 7.2 s, but 7.3 s with longer refusals too |

### A seed that was not tuned on

200 nodes with the exchange's load and 40 s of attack, seed 58231, with the build of the next section: nothing was refused. p99 was 4.0 s before the attack and 5.0 s from 20 s after it.
In the attack, honest nodes had a p50 of 5.6 s and a p99 of **16.2 s, which misses the target of 15 s**. We did not find the cause.

### On 600 processes

One run, which also has the packed bundles' new encoding and echo certificates, so the gain is not that of these changes alone.

| | Before | After |
|---|---:|---:|
| No faults: p50; p99 | 3.03; 5.04 s | 2.67; 4.73 s |
| Attack, at honest nodes: p50; p99 | 8.7; 17.7 s | 7.0; **16.9 s** |
| From 20 s after it, at all nodes: p50; p95 | 7.7; 14.1 s | 3.2; 5.7 s |
| Attack: downlink; uplink | 88%; 98% | 78%; 92% |
| Attack: diffusion | 1.78 s | 0.95 s |
| Attack: delegation timeouts per node and second | 0.24-0.40 | 0.04-0.08 |

**What stands in the way** is no longer the link. The p90 of each 5 s exceeded 10 s in two periods, which both had a run of equivocating leaders: seven equivocations in 8 s in the second. A certificate also came 1 s after 90% of the nodes had voted.
Honest nodes whose bundles took over 1.2 s, most of them on machines that other tenants slowed, held 3.5% of the stake, of a margin of 5%.
