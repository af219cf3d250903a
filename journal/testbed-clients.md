# Clients and records of the testbed

## Problem

The key number is measured by clients, so their rules decide it: when they fail over, what they retry and what is a miss. The simulator, one machine and 600 machines must apply the same rules. The records of 3.6 million rows must also leave 600 hosts in about 100 kB each.

## One client

`Client` is a state machine with no socket or clock, and both drivers feed it. Separate implementations were not built: a difference between simulated and real latency would then have two possible causes.

| Rule | Reason |
|---|---|
| Resubmit what a failed node had admitted | Otherwise those rows wait for the whole outage, although their clients know that the node is down |
| Query a returning node before resubmitting to it | A resubmission would hide an admission that the crash lost |
| Retry a 400 in ordered batches | Concurrent requests overtake each other. With a timer per row, a chain of 50 settlements a second would recover one link per retry |
| Fail over with a stride of 3/8 of the node count | The first version used the next index, which sends the clients of 60 adjacent machines to one node |

These came from reasoning about the scenarios. No alternative was measured.

## Wallets that build on what exists

The first generator learned only of refusals. One expired settlement therefore invalidated its market for the rest of a run, and recovery could not be measured. Clients now report each row as admitted, included, settled, refused or expired.

| Option | Result |
|---|---|
| Ask a node for the wallet's outputs before each row | Not built: it doubles the requests, and makes arrivals wait for answers |
| Keep each output's versions, and spend the newest whose row has not failed | Chosen. An expiry that a rollback withdraws corrects itself, because the rows built meanwhile fail in turn |
| Resend after twice the usual latency | Not built: it would turn a transaction that a node has dropped into one that lands in time. At 60 s, a resend cannot move any figure across that target, and the randomized seeds never resend |

The generator had collapsed near 7,000 rows a second with 3.5 copies each, while the nodes were idle. It sent one HTTP request per copy, signed on one thread, and scanned every open row each second. With batches above 8,000 requests a second, a signing thread per 5,000 rows a second and a timer per row, it sent 20,000 rows a second with 3.5 copies to six processes for 30 s. The send delay was 9 ms at p50 and 185 ms at p99, on a host whose CPU was 83% busy. The three changes were not measured separately.

### The released node with these clients

The node of `c9592f3`, which behaves as the release does, with the clients of `6060605`: `surge simulate scenarios/NAME.toml --node-count 30`, with the scenario files of that commit. `relay-gateway` names node 39, and was not run.

| Name | p50, s | p99, s | Confirmed p99, s | Refused | Expired | Landed, tx/s |
|---|---:|---:|---:|---:|---:|---:|
| `surge/10-minutes` | 24.0 | 42.6 | 170 | 0 | 0 | 1,826 |
| `surge/30-minutes` | 24.4 | 44.1 | 195 | 0 | 0 | 1,942 |
| `surge/5-minutes` | 23.9 | 37.0 | 175 | 0 | 0 | 1,687 |
| `surge/conflicting-10-percent` | 31.4 | 75.0 | 222 | 0 | 0 | 1,833 |
| `surge/conflicting-2-percent` | 24.8 | 45.8 | 170 | 0 | 0 | 1,827 |
| `surge/equivocate` | 24.3 | 42.1 | 171 | 0 | 0 | 1,826 |
| `surge/failures-at-peak` | 24.7 | 43.0 | 205 | 0 | 0 | 1,926 |
| `surge/fork-switch` | 24.1 | 46.9 | 170 | 0 | 0 | 1,827 |
| `surge/kill` | 24.0 | 42.6 | 170 | 0 | 0 | 1,827 |
| `surge/late-confirmation` | 23.6 | 36.1 | 181 | 0 | 0 | 1,838 |
| `surge/saturated` | 33.9 | miss | miss | 229,660 | 0 | 2,004 |
| `surge/spam` | 24.1 | 42.7 | 170 | 0 | 0 | 1,827 |
| `surge/withhold-data` | 24.9 | 41.6 | 175 | 0 | 0 | 1,826 |
| `surge/withhold-votes` | 24.0 | 42.6 | 170 | 0 | 0 | 1,826 |
| `traffic/bots` | 25.1 | 35.8 | 175 | 0 | 0 | 1,578 |
| `traffic/bursts` | 27.3 | 51.3 | 147 | 0 | 0 | 1,508 |
| `traffic/conflicts` | 23.8 | 44.0 | 147 | 0 | 0 | 1,673 |
| `traffic/duplicates` | 23.2 | 39.5 | 179 | 0 | 0 | 1,498 |
| `traffic/five-gateways` | 25.0 | 41.3 | 166 | 0 | 0 | 1,651 |
| `traffic/gateway-crash` | 24.6 | 43.1 | 194 | 0 | 0 | 1,673 |
| `traffic/hot-market` | 24.1 | 37.3 | 153 | 0 | 0 | 1,615 |
| `traffic/lane-switch` | 23.5 | 54.3 | 152 | 0 | 0 | 353 |
| `traffic/launch` | 25.0 | 41.3 | 166 | 0 | 0 | 1,651 |
| `traffic/market-crash` | 24.1 | 41.1 | 154 | 0 | 0 | 1,573 |
| `traffic/no-quorum` | 251.5 | miss | miss | 159,449 | 0 | 206 |
| `traffic/normal` | 5.8 | 32.0 | 204 | 0 | 0 | 15 |
| `traffic/one-gateway` | 25.2 | 41.4 | 166 | 0 | 0 | 1,649 |
| `traffic/overload` | miss | miss | miss | 4,715,624 | 0 | 1,951 |
| `traffic/partition-node-10-minutes` | 24.2 | 45.6 | 174 | 10 | 2 | 1,893 |
| `traffic/partition-node-20-seconds` | 25.0 | 41.3 | 166 | 0 | 0 | 1,651 |
| `traffic/partition-tenth-10-minutes` | 25.1 | miss | miss | 63,767 | 699 | 1,814 |
| `traffic/partition-tenth-20-seconds` | 25.1 | 40.3 | 168 | 0 | 0 | 1,659 |
| `traffic/pause-node-10-minutes` | 24.2 | 45.6 | 174 | 0 | 0 | 1,893 |
| `traffic/pause-node-20-seconds` | 25.0 | 41.3 | 166 | 0 | 0 | 1,651 |
| `traffic/pause-tenth-10-minutes` | 24.8 | 57.7 | 195 | 0 | 0 | 1,895 |
| `traffic/pause-tenth-20-seconds` | 25.1 | 41.4 | 166 | 0 | 0 | 1,651 |
| `traffic/restart-after-surge` | 24.2 | 41.1 | 199 | 0 | 0 | 1,915 |

## Compact records

A transaction id is 32 incompressible bytes: 115 MB for the surge. The merge therefore generates the load again, and a host stores only answers and positions, in the generator's order. Request times are rounded to seconds. Each reported index is stored relative to the index in the block's id list, so that it is zero unless a node gave a wrong answer. Block and state hashes stay whole, because the check compares them across hosts.

Four hosts on loopback, 42 blocks, postcard and Zstandard level 19:

| Rows | Record |
|---:|---:|
| 783 | 8,918 B |
| 9,907 | 13,152 B |
| 16,867 | 19,285 B |

A host saves its whole state by atomic replacement rather than appending to a log. That needs no second format, and the same record serves a merge in mid-run. The cost is that a power loss drops the answers since the last save, and those rows are sent again. So on many hosts, an admission lost in the last seconds before a power loss goes unnoticed. `surge bench` and the simulator check those admissions.

## What failed

- A host stopped once its own rows were confirmed. Rows that had failed over to its node then had no confirmation time, and the merge reported the p99 of confirmation as missed. A host now waits for every block that has any transaction.
- Building the whole load during the run was expected to be cheap. With the rest of the load process it took 15% of a slow one-core machine, so a host now prepares its shard first.

## Exchange and outage scenarios

Simulated at `d27229d` with `surge simulate scenarios/traffic/NAME.toml --node-count N`, one run each.
Times are in seconds.

| Scenario | Nodes | p99 | Order to settlement, p50 and p99 | More unspent outputs | Recovery |
|---|---:|---:|---|---:|---|
| `market-crash` | 20 | 42.5 | 41, 100 | 148,082 | |
| `bots` | 30 | 39.7 | 77, 136 | 155,095 | |
| `pause-tenth-20-seconds` | 20 | 47.0 | 67, 113 | 151,803 | Converged in 0.6 |
| `partition-node-10-minutes` | 20 | 39.8 | 155, 295 | 288,107 | **Converged in 114**; backfilled in 610, with 96% of the spare link |
| `restart-after-surge` | 5 | 38.0 | 93, 279 | 205,607 | Converged in 3.2 |

These mixes place more orders than they cancel and settle, so the time to settlement is mostly the
wait in a growing order book. `hot-market` has equal rates, and is the scenario for that figure.

Convergence is the first return to the common tip. After a short pause a node may reach it with data
that it already had, and trail again later. The checker limits every such lag to 60 s.

## Clients under overload

Clients built on every row that they had sent. One refused or unanswered parent made its descendants
invalid, and each of those was retried every second for 45 s, so retries hid what the nodes did.

| Option | Result |
|---|---|
| Hold a signed child until its parent is admitted | Not built: each refusal would sign the whole waiting chain again |
| Build a row only after its parent's answer | Chosen for wallets. A batcher would be limited to one settlement per round trip, below the 50 a second of `hot-market` |
| Let a batcher pipeline, with a window that grows with admissions and closes at a failure | Concurrent requests overtook each other on real sockets and got 400. In a market of 50 rows a second on three processes, 1,287 attempts got 400, and the mean admission took 4.4 s |
| The same, but the rows that are built ahead follow their parent's admission in one batch | Chosen for batchers: one 400, and 0.17 s. The window bounds what a refusal wastes |

A replacement with a higher fee is a new revision of the same row. The row stays refused in the report,
because counting it as landed would hide a refusal. The highest fees are ranked by each row's last
offer: a doubled middle fee outbids a high first one, and the node is right to prefer it.

`load.impatient_clients` keeps the earlier behaviour, since a node cannot choose its clients.

Each settlement scanned its market's open orders for those that its node had seen. The order book now
has an index by node and one by trader.

## A batcher that never settled again

After an attack, half of the orders missed although payments landed. The batcher forgot a cancellation 60 s after
its refusal. If its replacement landed later, the batcher put the spent order into every settlement, and got 400
until the run's timeout. It now keeps every transaction until that has landed. The example exchange's batcher keeps
no such record, because it derives the open orders from the feed.
That batcher had another fault: it retried the orders of a refused settlement only when no new order waited, so a busy
market starved them. They now go first, except for 10 s after a retry has failed.

## An outage on 600 nodes

When two fifths of 600 real nodes failed, the clients' thread fell 7 s behind, so its rows were late and its record
had gaps. `measure_outage` replays such an outage against scripted nodes,
and times both threads: the generator never fell behind. Two scans of the clients grew with the backlog times the nodes.

| Scan | Now |
|---|---|
| Each node that stopped being ready scanned the open transactions of all nodes | Each node lists its own admissions |
| Each answer to a retry scanned the whole retry queue | Answers cause a scan only after a pause of 2 µs per entry. A tick always scans |

With both changes, 220 s of load took the clients 6.2 s instead of 19.6 s, and their longest lag was 0.01 s instead of
1.9 s. That is one run each, in the test profile, on a shared machine. The changes were not measured separately.

A run also lost its whole report if the final replay failed, and one stalled node held it until the drain's timeout.
The report is now written before the replay too. A fixed shorter timeout would have cut off backfills that were still
progressing, so only two minutes without any progress end the wait.
