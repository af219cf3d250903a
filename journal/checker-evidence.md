# What the checker may conclude

## Problem

On hosts that were short of CPU, runs of `2b63fc7` broke safety promises: `confirmed_is_final`,
`status_is_correct`, `pending_keeps_status`. Suspending only the load driver produced such findings
on healthy nodes. Conversely, a run in which nothing landed for two minutes passed.

## False alarms

| Finding | Cause | Change |
|---|---|---|
| `confirmed_is_final` | The driver ran two ticks after its final queries, and then recorded the blocks that it had | It waits for every block that an event or a status calls confirmed. A chain that stays short is inconclusive |
| `pending_keeps_status` | A retry was admitted after the final queries | Submissions stop, and all are answered, first |
| `one_order` | Only padding distinguished a row from the refused row whose inputs it reused, and small rows have none | The generator raises the fee of a repeated id by 1% |
| Seed 8058 | Empty blocks counted from the row's schedule, although its node answered 503 for 100 s | They count from the admission |
| `confirmed_is_final`: `confirmed`, then `included` 3.5 s later | Answers were ordered by arrival, but several queries to a node can be in flight | A sample has the time of its query. Overlapping queries have no order |

## `status_is_correct`

Six nodes and the driver ran 300 tx/s on one core (`taskset`). Eight busy loops on that core produced
no finding. Two busy loops against `nice -n 19` did: the first run showed the last row above, and the
second, with query times logged, this answer:

- The query was sent at 47.2 s, and the driver read its answer at 73.7 s: confirmed in block 12.
- Two seconds later, the node's event stream had reported 16 blocks, but confirmations only to 11.
- The position was right, and block 12 was confirmed.

The checker assumed that a node reports each change within 2 s, and that an answer is at most 5 s old.
Both assumptions failed. A confirmation event carries the time at which the stream computed it, not the
time of the confirmation, and the stream competes for the CPU like any query. Answers and events read
the same view, so the node was right. The records of the earlier runs with this finding were not
examined; this cause fits them, but is proven only for the run above.

| Option | Result |
|---|---|
| Longer tolerances | Rejected: no constant bounds a starved thread, and every healthy run would be checked less strictly |
| Judge by the order of events alone | Sound at any speed, but blind to a status that is early by less than one block |
| Both: a contradiction by order is a violation, and one by timestamps alone is inconclusive | Chosen. Either fails the run |

## `blocks_are_available`

The findings of the `offline` run were refused connections. The replay called every error a violation,
so it blamed a node that was stopped from outside. A failed connection is now inconclusive; an error
status or wrong bytes stay violations.

## The minimum rate

A bound on each transaction's latency would fail every honest overload, so the promise is about the
landed bytes while a backlog waits. A tenth of the nominal capacity is three times what ranking blocks
carry alone, so a stalled second lane breaks it, and half of what a network with a quarter of its CPU
must land.

It was tried in the simulator on the released selection and the released order of votes:

| Run | Result |
|---|---|
| `stale_position` on 5% of stake, 17 leader schedules | One stalled (p99 85 s), and was caught: 48 kB landed in 60 s. The other 16 had a p99 of at most 30 s, and passed |
| 200 chained stake actions a second with mixed fees, at version 2, beside 200 kB/s of transfers | Zero withdrawals of 1,500 B: caught, 268 kB landed in 60 s. Certificates of 1,500 B: caught, 760 kB |
| The same at 300 B | Zero withdrawals: caught, 2.9 MB landed while 5.9 MB waited. Certificates: passed |

Those runs required half of a small backlog to land. The third stall of selection was caught so narrowly that the rule
now requires as many bytes as the whole backlog has.

## A late event stream without a stalled driver

On a driver's host that was 99% busy, a run reported `confirmed_is_final` once and `deep_blocks_confirm` four times. The logs
of the three nodes that we read, of four accused, show confirmed heights that never fell and rose on time. No stall of the
driver's timers was recorded for the latter findings, and the former ignored stalls. It had the heights of a replay after a reconnection.

These checks and `converges` now use the order of the events, as the check of statuses did: whatever precedes the first block that
was executed after a deadline may have happened before it. Such a run still fails, as inconclusive. A test reproduces both
patterns; the run itself was not repeated.
