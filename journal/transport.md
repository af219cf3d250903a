# Transport: one scheduler over QUIC

## Problem

Payload fills 80% of a 10 Mb/s link that 12 peers share, all overhead must stay under 15%, and a header must overtake bundles to *any* peer. QUIC libraries give priority only inside a connection, and their congestion controllers assume that they must discover the capacity.

## Design

| Choice | Alternative | Reason |
|---|---|---|
| One thread drives `quinn-proto` and picks the connection for each packet | The async `quinn` crate, with a scheduler above its streams and a counting socket below | There the scheduler cannot see which bytes have left, and each connection has a task to wake. Without a socket or clock, the transport is also testable in virtual time. The alternative was not built |
| QUIC gets one packet's bytes at a time | Write whole messages and use stream priorities | Bytes inside QUIC cannot be overtaken by another connection's |
| Peers of one priority alternate per message | Per packet | A bundle is useful only when it is complete |
| The window starts at link rate × (RTT + ACK delay), and shrinks only when one round trip loses over 3% and over 2 packets | CUBIC | Calculated: at 0.05% loss and 300 ms, a Reno-like flow gets about 260 kB/s, and slow start needs three round trips for a 90 kB body. The sum of all flows is still capped by the pacer |
| An ACK per 25 packets, or per min(RTT, 100 ms); 4 B connection ids | An ACK per 2 packets; 8 B ids | Calculated: about 2% of the link |
| Start at 1,472 B and fall back on a black hole | Search upward from 1,200 B | Probes cost several kB per connection, and a bootstrap node sees hundreds of short ones |
| Raw public keys in TLS | Self-signed X.509 | No certificate parser, and the same Ed25519 verifier as everywhere else |

The controller is less polite than TCP: it ignores up to 3% loss. That is acceptable only because the node never exceeds its configured rate.

## Measurements

`cargo test --release -p surge-node measure_mesh -- --ignored --nocapture`: 13 transports in a full mesh on loopback sockets, 10 Mb/s, 30-300 ms, 0.05% loss, 15 s per row. Each pushes 16 kB messages to random peers, and a 32 B control message to every peer each 100 ms. "Delay" is a control message's one-way time beyond propagation. CPU includes the emulation and the benchmark's own thread. The host was a busy 32-core AMD EPYC VM.

With one system call per datagram and a wakeup at most every 2 ms (commit `f7c8e9f`):

| Offered kB/s | Goodput kB/s | IP bytes per byte | CPU ms/s | Delay p50 / p99 ms |
|---:|---:|---:|---:|---:|
| 100 | 100 | 1.185 | 31 | 2 / 10 |
| 1,000 | 993 | 1.058 | 67 | 17 / 144 |
| 1,100 | 1,091 | 1.057 | 77 | 43 / 255 |
| 1,250 | 1,153 | 1.058 | 87 | 76 / 533 |

With segmentation offload, `recvmmsg` and a wakeup at most every 5 ms (from commit `09bed3d`):

| Offered kB/s | Goodput kB/s | IP bytes per byte | CPU ms/s | Delay p50 / p99 ms |
|---:|---:|---:|---:|---:|
| 100 | 100 | 1.181 | 36 | 12 / 37 |
| 1,000 | 995 | 1.058 | 62 | 23 / 140 |
| 1,100 | 1,086 | 1.057 | 51 | 50 / 343 |
| 1,250 | 1,147 | 1.056 | 67 | 51 / 265 |

This saves 5-26 ms/s under load and costs up to 10 ms per hop. Each table is one run, and the host was about twice as busy during the second, so both differences are uncertain. It stays because CPU was the limit on one-core machines.

A model that fits: 58 B per packet of at most 1,442 B of messages, 2 B per message, and about one 65 B ACK per burst.

**The downlink has no priorities.** In virtual time, a control message leaves a saturated uplink within 10 ms. The delays above therefore arise in the receiver's queue, when several peers send to it at once. This benchmark pushes without asking. Only the receiver can avoid that queue, by pacing its requests.

The tests in virtual time also bound these cases: 8 MB cross a 300 ms path with 0.5% loss in under 7.8 s (the link alone needs 6.8); a 90 kB body on a connection that was idle for 20 s arrives within 5 ms of the link's limit; a sender configured for 10 Mb/s on a 2 Mb/s path gets over 86% of it as goodput and sends under 120% of it.

## Fast links

One connection carried 28 of 100 Mb/s. QUIC's pacer permits a burst of 2 ms, or 10 packets, and the network thread woke every 10 ms. The scheduler already paces, so the
controller now reports a window above 32 bits, which turns QUIC's pacer off, while the connection is below its real window and has seen no congestion. Sent datagrams also shorten the wake
interval, so bursts stay near 32 packets. Waking every millisecond instead was not built: it would lose throughput at each late wakeup.

Goodput of `measure_single_connection`, one run each on a busy host, in Mb/s. Packet headers leave at most 95%.

| Link, round trip | Before | After |
|---|---:|---:|
| 10 Mb/s, 200 ms | 9.6 | 9.5 |
| 30 Mb/s, 200 ms | 11.4 | 28.6 |
| 100 Mb/s, 10 ms | 86.7 | 94.9 |
| 100 Mb/s, 200 ms | 27.3 | 95.4 |
| 100 Mb/s, 300 ms, 0.05% loss | 25.0 | 81.8 |
| 100 Mb/s into a path of 50, 100 ms | 35.5 | 45.3, with 3,349 lost packets instead of none |
| 1,000 Mb/s, 30 ms | 285 | 745 |

A whole node then met two more limits. It backfilled 60 MB from one peer at 100 Mb/s and 200 ms. The figure is the best 3 s, in IP bytes.

| Change; each row adds to the one above | Mb/s |
|---|---:|
| None | 27.9 |
| The pacer | 61.3 |
| 1,250 outstanding requests instead of 128 | 82.6 to 84.7 |
| Requests for 92% of the link beyond its first 10 Mb/s, instead of 86% | 91.0 to 91.6 |
