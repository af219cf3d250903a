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
