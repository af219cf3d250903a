# A pool of gateways

## The problem

One Lucid wallet sent 20 payments through a round-robin balancer over three nodes. Between 6 and 11 got 200 and lost a conflict,
and 16 to 20 read as 404 just after their 200. Gateways lag each other by 90-190 ms even when idle, so the wallet read stale outputs.
A payment whose gateway was killed just after its 200 was unknown elsewhere 30 s later.

An admission is not a deterministic function of a log: it depends on the node's tip, its bundles, its load and its clock. So the usual
replicated state machine, in which every member decides each logged command, does not apply.

## Options

Only the last was built.

| Design | Why not |
|---|---|
| Sticky sessions | No failover, and two clients still race |
| Each gateway copies its admissions to the others | Two gateways admit rivals at once, and both answer 200 |
| The leader admits, and then replicates | A leader that loses its majority has stored, listed and perhaps released a transaction that the pool never had, and has expired its rival. Undoing that touches every state of the mempool |
| Followers are proxies with a standby log | The leader serves every query, and a new one must load tens of thousands of admissions within 2 s |
| Each member releases its own clients' transactions | Only the releasing member knows whether a transaction can still be replaced, so a replacement needs a second protocol. One gateway's link carries the surge anyway |
| **The leader only proposes. Every member applies what is committed, and only the leader releases** | Chosen |

A proposal is the result of the single node's admission code, stopped before its first change. It holds the records that a node stores:
the transaction, the ancestors that only the leader has, and the expiries of what it replaces. Each member then follows those on its
own chain, so blocks, rollbacks and expiries need no messages. A member whose tip lacks a parent suspends the child until it has that block.

The leader cannot see an uncommitted proposal, so submissions that share an input, an id or a parent wait for each other.
A proposal names its leadership, and is void in another's entry.

**The library** is openraft. It has pre-votes, read indexes and leadership transfer, and runs on Tokio's virtual time. `raft` 0.7 has
no I/O of its own, which suits a simulator better, but needs protobuf and slog. The price is that election timeouts are not seeded,
so a simulation does not replay exactly.

**The snapshot** is the leader's store, read in pages while it changes. Every change can be applied twice, so the log from the snapshot's
index repairs what the pages missed. A second table of admissions would have cost 80 MB in a surge, and a write of that size per purge.

**Reads** use a read index, not a lease, because a paused leader's clock proves nothing. The same round asks every reachable member for its
heights. Without that, a wallet that waits for a block at one gateway reads the previous block's outputs at the next.

**Lost disks.** Raft is unsafe if a member forgets. One with an empty log first takes the greatest vote of both others, and supports no
candidate with less than their greatest log. Doing that at every start would stop a pool of three whenever one member is down and another
restarts. So a marker beside the signing record counts the log's syncs, and only a log that is shorter than its marker counts as lost.

**A follower never releases**, even without a leader. It could otherwise release what the majority has replaced.

## What failed

| Fault | Found by | Fix |
|---|---|---|
| A restarted member replayed old entries between the parts of a snapshot, so a replaced transaction stayed pending there | The simulation, in about 1 of 100 short runs. The long runs with random faults missed it, because a later snapshot repaired it | An entry aborts the transfer, and entries below a finished snapshot are skipped |
| Listing the admissions failed on the store's marker keys, so no snapshot could be sent | Its unit test | Skip them |
| A leader near its limit as an origin forwarded to its followers, which held those transactions | 1% of the link's bytes were forwards, in a run with a p99 of 20 s for plain payments | A follower releases what a peer forwards |
| One commit per link of a chain | 200 chained payments in one batch took 0.85-1.0 s, against 22 ms at one node. In the surge, settlements had a p95 of 28.7 s, and payments 9.0 s | The leader validates up to 128 links in one event, tracks them meanwhile, and removes them before that event ends. The batch takes 40 ms |
| After a second start, a follower never released its admissions from before the pool. With an old disk, it released one that the pool had replaced | A review, and then the mempool's tests | The state of the log cannot tell those apart, so each record says whether the pool has it. A member with a new log holds the marked ones until it has caught up, and then releases those that no change has named |
| A leader refused a retry, and then admitted the delayed first attempt | The same review, and a simulation | After an attempt without a result, only a later leadership's refusal is final. Otherwise the client gets 500 |
| A member with a hung disk held 55 more append requests every minute | The same | It declines beyond 16 |

One commit per link was a wrong guess: a few hundred links a second had seemed enough for any market. On a busy host a link took over 10 ms, and the busiest
market needs more than that permits. A chain of Plutus transactions still has one commit per link, because each script runs in a job.

## Measurements

All ran on loopback, with every process on three cores of a shared, busy machine. `python audit/measure_gateway_pool.py target/release/surge`
sends 300 requests of each kind to an idle pool and to a node without one, in turn:

| Median (p99), in ms | One node | The leader | A follower |
|---|---:|---:|---:|
| Submission | 11.2 (23) | 9.4 (20) | 9.6 (26) |
| Its status at once, from another follower in the last column | 2.0 (9) | 4.5 (16) | 6.8 (21) |
| 50 pending outputs | 5.2 (15) | 9.8 (27) | 10.8 (38) |
| Ogmios's tip | 1.5 (9) | 2.8 (11) | 3.0 (10) |
| A Kupo match | 1.1 (9) | 2.3 (9) | 2.5 (9) |
| A batch with a chain of 200, ten times | 23 | 40 | 41 |

A submission to a follower, sent as the leader was killed or paused, got its 200 after 0.61-0.83 s, in 20 trials.

`scenarios/gateway-pool/surge.toml` sends 2,000 tx/s for 50 s to a pool of three. In two runs on 16 shared cores, everything landed, with a p99 of 3.0 and 3.5 s. Answers took 29-32 ms at the median and 51-57 ms at p99,
and the busiest gateway 0.8 cores and 320 MiB. With three cores for all of them, up to 1.1% was late. It has not been measured with a machine for each gateway.

`scenarios/gateway-pool/faults.toml` kills, pauses and cuts off each of three gateways without stake, and wipes one, under 0.8 MB/s.
In both of two runs, all 80,000 transactions landed, and the checker found no broken promise. No 200 took over 1.1 s. The wiped gateway had caught up 13-14 s after its start.

`SEED_COUNT=100 cargo test --workspace --test replication` checks histories for linearizability in virtual time, on a model of the node.

The profile of the leader's pool thread is flat: system calls take 29%, Raft's core 17%, and decoding transactions 9%. The cost follows the
number of rounds, about 170 a second in the surge, so a delay that gathers larger rounds would trade latency for it.

With five nodes and the load generator on three cores, the first version of the pool refused 44% of the surge, where three separate gateways, or one, refused
nothing. Those cores were saturated, the members held most of the stake, and the lane's estimated capacity fell to 310 kB/s.

## The surge on three shared cores

The tail of these runs, under plain Praos, vanished with 16 cores and the gap.

`surge bench scenarios/gateway-pool/surge.toml` sends 2,000 tx/s for 50 s to three gateways with 10 Mb/s links. These are three alternating runs of it, and of
the same load at one of those nodes without a pool. The pool needs about twice the CPU time in total, and its threads waited for a core three to four times as long.
It has not been measured with a machine for each gateway.

| | The pool | One gateway |
|---|---|---|
| Refused | 0 | 0 |
| Not landed 20 s after the load | 0, **1.1%**, 0 | 0 |
| Answer, p50 | 86, 121, 96 ms | 42 ms |
| Inclusion, p50 | 4.8, 6.6, 3.9 s | 4.0, 3.6, 3.5 s |
| Inclusion, p99 | 17.5 s, **a miss**, 7.9 s | 11.1, 10.6, 8.3 s |
| Bytes received per payload byte, first run | 0.71 | 0.71 |
| The busiest node | 0.7 cores, 320-400 MiB | 0.45 cores, 170-190 MiB |
