# Queries during a surge

## Problem

40,000 clients poll every 5 s, and one address holds 100,000 outputs. Queries must take at most
50 ms at p99, and must not delay consensus.

## Design

The alternatives were rejected by argument and not built.

- **Queries read immutable views**, on blocking threads in three classes, so a status lookup waits
  neither for the state machine nor for a large response.
- **The address index is in memory**, one vector of references per address, so any page costs the
  same. On disk it would add four random entries per transaction; `storage.md` measures 18 µs for two.
  The first address query builds it, so a node that serves none pays nothing. `utxo-on-disk.md`
  later moved it to disk.
- **An event's id is a position on the chain.** A log of events would have to be bounded, would be
  lost in a restart and would differ between nodes.

## Measurement

`cargo bench -p surge-cli --bench queries -- --phase-s 80`, one run: 3 nodes, 100 ms round trips,
1,000 Mb/s links. All 2,000 tx/s and all 8,000 queries/s went to one node, over pooled connections,
not 40,000 sockets. Two other test networks shared the 32 cores, at a load average of 27 to 41; this
run had a higher scheduling priority.

| Request | Count | p50 | p99 | Failed |
|---|---:|---:|---:|---:|
| Status | 512,651 | 1.6 ms | 8.7 ms | 0 |
| Block | 63,618 | 1.6 ms | 8.5 ms | 0 |
| A page of the 100,000 outputs | 63,731 | 2.9 ms | 10.4 ms | 0 |
| Submission | 160,000 | 144 ms | 271 ms | 0 |
| Submission, without queries | 160,000 | 147 ms | 272 ms | 0 |

The p99 of inclusion was 31.0 s at the end of the phase without queries, and 37.1 s with them. Each
covers only 25 s of transactions, and the dashboard showed 38.6 s earlier in the first phase. Gaps
between blocks dominate, so this run cannot resolve a small effect on consensus.

The benchmark therefore also prints block adoption for each phase. One run with `--phase-s 70`, at
normal priority and a load average of 27 to 41, had an adoption p95 of 0.10 s without queries. Its
query phase had not ended when it was stopped, 330 s after the start, although the node kept forging
on time. The cause was not traced. The client had neither a timeout nor a bound on its connections;
it now has both, but has not run since.

## Collapse on a busy host

Status queries in the same benchmark, with phases of 20 to 30 s, at load averages of 24 to 46 on 32 cores:

| Code | Runs | p50 | p99 |
|---|---:|---:|---:|
| 378f0d6 | 1 | 4.0 ms | 1.8 s |
| ccbe39a | 3 | 2.1-11 s | 3.6-14.5 s |
| Pages of outputs serialized without a JSON tree (e83dda9) | 5 | 1.6-3.5 ms | 0.45-1.6 s |
| That, and a queue per query class in place of its semaphore | 1 | 2.6 ms | 0.83 s |

Allocation was the largest cost in the API's own code. A client's queries share its 32 permits, so slow
pages delay its statuses too. The queue was a wrong guess: the semaphore had 0.80 s beside it, and at a
load average of 65 the queue also collapsed, to 8.5 s. It was not kept.

The remaining p99 was not traced. A second client with open connections waited at most 167 ms, which
points to the burst of new connections at the start of the phase.

## A stale answer after a pause

The audit found a 404 for a confirmed transaction, right after a 70 s pause. Because queries do not
pass through the state machine, one could run before it noticed the pause. A view whose last tick is
4 s old now counts as unsynced.
