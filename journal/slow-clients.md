# An API that slow clients cannot block

## Problem

32 chunked uploads that sent nothing delayed every submission by 59 s: each reserved 4 MiB of one
128 MiB budget before its first byte. 4,096 idle connections filled the table, and `/health` got no
answer.

## Options

The first three were rejected by argument and not built.

- **A limit of connections per address.** Behind a proxy, and in the load generator, all clients have one address.
- **Shorter timeouts.** A client that reconnects still holds the table.
- **tower's concurrency limit and body timeout.** The first is not per client. The second restarts at every
  frame, so one byte a second defeats it.
- **Eviction** (chosen). The node cannot know a connection's token before it accepts it, so it always
  accepts, and closes the least recently used connection of the client with the most. A body is metered
  as it arrives, and one transaction needs no quota.

## Measurement

`surge bench scenarios/traffic/stalled-clients.toml`: 8 processes, 2,000 tx/s at one gateway, and 10,000
stalled connections from the load's own address. One run each, on 32 shared cores. The second run had a
less busy host, so the gain of the change by itself is not isolated.

| Design | Slowest answer | Host CPU at peak |
|---|---:|---:|
| Each accept waits until the evicted connection has closed; streams compute at every notification | 1,297 ms | 93% |
| 256 evictions may be outstanding; streams compute only when the chain changes | 99 ms | 78% |

In the first design each accept cost one turn of a run queue that held hundreds of event streams.
