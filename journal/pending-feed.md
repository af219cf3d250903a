# The pending feed

## Problem

A batcher that waits for blocks settles an order in 25 s at p99, and one that builds on pending orders in
16 s. The second had to poll `?pending=true`, whose cost grows with the backlog, and it learned of a
cancellation at another node only when a block had decided the race.

## Options

Only the last was built; the others were rejected by calculation.

| Option | Why not |
|---|---|
| The state machine emits an event per transaction | It does not validate other nodes' bundles at arrival. Every node would pay for that, with or without subscribers |
| Each subscriber repeats a query after each change | 1,000 subscribers × 20,000 pending transactions per change |
| A log of changes with ids, from which a client resumes | Nodes receive bundles in different orders, so an id means nothing on another node, and failover is the usual reason to resume |
| One task compares the pending view with what it has reported, and routes by search term | Chosen. It has no queue from the state machine, and exists only while there is a subscriber |

## Design

- A query lists one side of a conflict. The feed reports both, because a batcher needs the cancellation that races it.
- A new connection gets the whole matching state. The same code serves a start, a failover and a slow client.
- A rollback sends a `baseline`. Undoing `included` events instead would keep every unconfirmed transaction in
  memory, without a bound while confirmation stalls.
- Events carry all outputs, not only the matching ones, so each is encoded once for all subscribers.
- Of a spent output, only the address is kept. Rivals that spend the same large outputs would otherwise hold 6 MB each.

The model test found two faults in the first version. A child that spent both an output and an input of its
parent was reported, because each input existed by itself. And after a rollback, a child could precede its parent.

## Latency

The target is a p99 of 100 ms from a bundle's entry into the mempool until a subscriber has read the event.
`pending_feed_benchmark` ran for 65-95 s with 1,000 subscribers that divide 40,000 traders, and 4 that follow all.
Five nodes shared an AMD EPYC VM of 8 cores, of which the measured node and its subscribers had 4.

| Commit | Surge of about 2,000 tx/s | p50 | p99 | p99 without the wait for a parent's bundle | Maximum |
|---|---|---:|---:|---:|---:|
| `580511d` | `traffic/conflicts` | 8 ms | 134 ms | | 602 ms |
| `580511d` | `traffic/market-crash` with validators | 11 ms | 109 ms | | 1,105 ms |
| `1b775bd` | `traffic/conflicts` | | 136 ms | 82 ms | |
| `1b775bd` | `exchange/cancel-10-percent` | | 157 ms | 143 ms | At least 16.7 s |

All miss the target. With 8 nodes that saturated the machine, and repeated reports counted too, p99 was 213-257 ms;
there, the node with subscribers used about 0.3 cores and 60 MiB more than its peers.

A child is invalid until its parent's bundle arrives, and a transaction with scripts until they have run. The figures
include both waits.

A timer in the dispatcher showed the cause: a block after a long gap gave 16,227 `included` events, which took 134 ms to
collect and route, and every socket then had to drain them before the next `pending`. They are now spread over dispatches, behind new
transactions. With that, two runs of 80 s of the default surge, on five nodes that shared 8 cores with the load and the subscribers,
had a p50 of 14 and 13 ms and a p99 of 70 and 59 ms. The earlier rows had other pinning, so the two are not a controlled pair.

### Ten minutes on 24 processes

The short runs had no large rollback, and hid three costs. Each row is one run of the default surge, on a 32-core host that also ran
builds and simulations. From the second on, the measured node had 4 cores and its subscribers 2, although other work could use them.
So the rows do not isolate their changes.

| Version | Seed | p50 | p99 | Maximum |
|---|---:|---:|---:|---:|
| `63dfa15` | 401 | 17 ms | 664 ms | 1,924 ms |
| New transactions overtake a rollback's events (`6822e36`) | 402 | 17 ms | 133 ms | 1,306 ms |
| Both further changes below (the code of `f46d7fa`) | 403 | 13 ms | 46 ms | 1,913 ms |

- A rollback reported up to 20,000 transactions again, and flushed all deferred inclusions ahead of the next arrival.
- Collecting a block of 20,000 transactions took about 50 ms. Their edges are now removed by later insertions.
- Among six nodes, one state machine used 79% of a core, mostly in lookups of outputs. Resolving a chain of settlements read every
  output of every link from the confirmed state. Only an invalid link, or one with a tracked parent, needs that.

## The example's oracle

It spent its previous price, so with a price every 2 s, 1 of 90 liquidations landed. Now each price is a new output
that expires after 60 s. On a devnet of 3 nodes, 40 of 40 landed at the same rate, and the oracle held 30 outputs. The cost is
that a liquidator may choose among the prices of the last minute; a shorter lifetime would not fit the TTL that an
endorser block needs. In the same run, the example's batcher had a settlement admitted 0.24-0.47 s after
another node had admitted the order.
