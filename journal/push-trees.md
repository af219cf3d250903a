# Pushing bundles along a tree per origin

**Problem.** On 600 nodes a bundle took 0.8 s (simulated) to 1.3 s (real) to the mean node. Each of about five hops waited 50 ms for an offer,
and then took one and a half round trips. Each byte may cross a link only once, so flooding is no option.

## Options

| Option | Floor | Verdict |
|---|---|---|
| Offer at every tick | Saves 37 of about 170 ms per hop, for up to 25 kB/s of packets (calculated) | Not built |
| Push toward the announcer | Helps the announcement, but the votes then wait for the same diffusion | Not built |
| A tree per origin, with offers as the repair, as in Plumtree | 0.20 s on idle links (modelled) | **Chosen** |

## What makes the trees stable

The first version, which was not kept, replaced a source whenever another peer's offer came earlier. With uplinks three quarters full, all subscribers then leave a queue
together, for the same peers. A standalone model of uplink queues, offers and subscriptions, not kept either, showed that in seconds per run. It agrees with the simulator on
pulling: 0.83 s against 0.81 s. These rows are **modelled**, with one seed each.

| 600 nodes, uplinks 78% full | Mean, s | p99, s | Duplicates |
|---|---:|---:|---:|
| Offers and requests | 0.83 | 1.38 | 0 |
| Always switch; always push | 0.73 | 1.58 | 28% |
| Always switch; push up to 300 ms of queue, with smoothed reports of the queue | 0.62 | 1.14 | 19% |
| Always switch; offer beyond 100 ms | 0.28 | 0.52 | 0.08% |
| Switch in 30% of the cases; push up to 300 ms | 0.29 | 0.50 | 0.01% |

| 200 nodes, uplinks 86% full | Mean, s | p99, s | Duplicates |
|---|---:|---:|---:|
| Offers and requests | 0.79 | 1.41 | 0 |
| Always switch; offer beyond 100 ms | 0.32 | 0.68 | 0.5% |
| **Switch in 25%; offer at once beyond 150 ms; count a queue twice; timeout of 0.4 s** | 0.30 | 0.56 | 0.01% |
| The same with a timeout of 0.25 s | 0.30 | 0.56 | 0.3% |
| The same at 93%; at 98% | 0.35; 0.88 | 0.68; 1.70 | 0.1%; 6% |

**Wrong guesses.** We expected that a source should push despite a long queue, because an offer delays its whole subtree. In the simulator that nearly doubled the waste.
A price for each uplink, exact times in offers, and serving far subscribers first gained nothing in the model.

## Results

**Simulated:** 600 nodes with the calibrated round trips and a minimum gap, 20 s of the default surge including its onset, seed 1. Each row adds to the one above.

| Build | Sealing, s | Diffusion, s | p50; p99, s | Δ, s | IP bytes per payload byte | Of those, bundles and their offers |
|---|---:|---:|---|---:|---:|---:|
| `4f984714` | 0.87 | 0.81 | 5.37; 7.89 | 0.40 | 1.009 | 0.785 |
| Trees that always switch | 0.88 | 0.45 | 4.93; 6.69 | 0.39 | 1.026 | 0.793 |
| Damped trees, and [delegation](sealing.md#delegation) | 0.25 | 0.36 | 4.06; 5.87 | 0.40 | 1.035 | 0.799 |

On 600 real processes without faults, with shorter round trips, sealing took 0.28 s and diffusion 0.31 s. The median node requested 1.6% of its bundles despite
a source, and all its duplicates were 12 kB/s.

## Under attack

With a fifth of the stake Byzantine, 39% of the real pushes were late, because honest uplinks were full. A late push can cross the request that replaces it, which
adds to the load. A node therefore ends its subscriptions while sources miss an eighth of the bundles. That rule's own gain is not measured.
At first it applied without a backlog too. Pushes also miss while trees form, so 600 nodes [ended their subscriptions every 6.5 s](full-size.md#push-trees-that-form-again), and p99 without faults was 7.1 s instead of 5.0 s.

[A pause that keeps the sources](faulty-fifth.md#trees-copies-and-the-quorums-margin) has since replaced that rule.

Before it, on 120 simulated nodes under that attack, honest nodes had a p99 of 13.1 s with trees and delegation and 16.4 s without, at 1.45 and 1.42 IP bytes per payload byte.

## Limits

- Trees give no gain while the links are saturated, or to an origin with over a 24th of the link.
- A peer that offers early and then withholds as a source can delay every other bundle of those origins by the timeout.
- The first bundle of an origin, and the first after a peer has left, is requested.
