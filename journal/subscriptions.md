# Subscriptions for 40,000 traders

## Problem

A trader needed two streams of server-sent events, each with a fixed filter, and a node held 4,096 connections. Each `/v1/feed`
searched every block for itself. A gateway in a surge answered about 800 wallet queries a second, against 14,200 at a node
without submissions.

## Options

Only the last was built; the others were rejected by calculation.

| Option | Why not |
|---|---|
| A WebSocket around each client's `/v1/feed` | Every block costs a search per subscriber, and every match reads its bundle from the store |
| Route by the history index's postings | They need each transaction decoded and its inputs resolved after the block has arrived, and an index on disk |
| A log of events with sequence numbers | A number means nothing on another node, and failover is the usual reason to resume |
| One router with one cursor, fed by the pending feed | Chosen. The feed has resolved a transaction seconds before its block, so a block costs only lookups |

## Design

- **A client that resumes moves its own cursor up to the router's**, and then joins it under one lock. A new or changed subscription
  joins in the same way, so one rule excludes gaps and duplicates.
- **One message per block and socket.** With one per transaction, a position could not name the middle of a block.
- **The snapshot is at the tip.** The confirmed block would need no list of unconfirmed transactions, but its state is gone at the next confirmation.
- **Sockets have their own threads and their own connection table.** A checkpoint confirms several blocks at once, for about 20,000
  messages, which would hold the reactor for half a second. And polling clients would evict idle subscribers.
- **A position replaces the ping of an idle socket**, so no pong returns.

## Events

`cargo bench -p surge-cli --bench subscriptions -- --socket-count 14800 --gateway-cores 0-3 --phase-s 45` at `714553fd`, three runs on an idle
32-core AMD EPYC VM. Its hard limit of 20,000 file descriptors could not be raised, so 14,800 sockets divided the 40,000 traders. **40,000 sockets
are not measured.** They would get the same events, in somewhat more messages.

| Phase | p50 | p99 | p99 of `pending`, `included`, `confirmed` | The gateway's cores |
|---|---|---|---|---|
| 2,000 tx/s | | | | 0.33-0.36 |
| And sockets | 33, 34, 34 ms | 141, 125, 173 ms | 73-77, 115-134, 130-190 ms | 0.71-0.81 |
| And 10,000 queries/s | 51, 55, 54 ms | 297, 257, 210 ms | 142-168, 186-253, 230-366 ms | 2.79-3.05 |

An event costs 27-34 µs, including the pending feed. In a profile on a busy host, half of the writers' time was in the kernel, which on loopback
also receives. Peak memory grew by 374-389 MiB. With 50 tx/s, 14,000 sockets took 9 kB each, which puts 40,000 at about 600 MiB. The first subscribers
wait about 1 s, while the router reads the unconfirmed blocks.

With queries, the target of 200 ms is missed: they leave a burst of messages only part of the four cores. The next steps are a cheaper query, and a lower
priority for wallet queries, which needs a thread pool of their own. Writers cannot get a higher one, because validation must outrank them.

One run at `08543969`, on another idle host with 32 cores, was slower: a p99 of 224 ms with sockets and 395 ms with queries, of which it answered 9,177 a second at 251 µs each. The versions did not alternate,
so that may be the host or a regression.

## Wallet queries

The same benchmark with `--socket-count 0 --phase-s 20`, one run each. Two nodes and the client shared three cores of a host with a load average of
75 to 125, so the rates show only the direction.

| Version | CPU per query | Queries/s |
|---|---:|---:|
| `8f63afb9` | 772 µs | 504 |
| Query threads take the next task themselves (`d6a315b4`) | 452 µs | 1,690 |
| One list of layers for the tip, a Bloom filter per key index, and an output's block from its position (`aceeaa8f`) | 265 µs | 2,196 |

The known cause was the reactor: it sleeps 4 ms while it batches submissions, and only it could hand a client's two permits to the next queries.
The guess that this was the only cause was wrong. An idle node's tip has few layers, but in a surge it has one per endorser block since the last flush,
and a query searched each one's key index, collected the list repeatedly, and searched their ids for every output's block.

On the idle VM, a query takes 204-228 µs. The profile has no single large item left: each output still
probes every layer's filter up to three times, and allocation and the kernel take about a third.

## Limits

- The writers serve sockets in turn, not clients. Thousands of sockets that follow one busy script delay the others, until their quota or their 30 s close them.
- A node that is not synced for a moment closes all sockets, as the pending feed does.
- The router keeps about 230 B per unconfirmed transaction, also while confirmation pauses: 5 GB after three hours at 2,000 tx/s, by calculation.
  That stays proportional to the 215 B that [the node's diffs](memory.md) hold for the same transactions, and both are freed after confirmation. A cap on the router alone would not bound the node.
