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
