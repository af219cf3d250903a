# After a partition, a few nodes never asked the peers that had their data

**Symptom.** A fifth of 600 processes were cut off for 120 s. Three converged after 71 to 83 s. A minute after the partition, all three were at
the same height, 20 blocks behind.

**How we found it.** One partition of 120 s showed nothing. Simulated, 20 of 100 nodes converged in 29 to 32 s, and 30 of 150 on quarter links in 30 to 33 s. The link's
limit is about 30 s: 120 s of write sets and manifests at 0.2 MB/s, fetched at 1 MB/s while the chain grows. So the tail had to be a rare stall, and
many short partitions were the cheaper search. In 15 of them (`scenarios/audit/repeated-partitions.toml`, seeds 1 to 3), one of 240 returning nodes waited 68 s for the bundles of one EB,
through the next partition. Its link was idle and it had peers on the other side.

**Causes.**

1. An EB that is announced just after a partition is nearly complete, so the node fetches its last bundles instead of its write set. It probes the nearest peer
   that is not excluded, and exclusions end after 500 ms. With one missing bundle and 60 ms per probe, six near peers take every turn. They used the write
   set, so they lack that bundle too. A segment could starve likewise, because a peer that had sent another segment of its EB was never excluded.
2. A node can have no peer on the other side at all. In three runs of the peer manager alone, with 600 nodes, one of 360 returning nodes had none
   for the whole minute, and 16 had one.

The large run has no trace of requests, so the link to its three nodes is an inference. It fits: they stopped a few blocks after the partition, and
a stalled node starts a snapshot only once the justified block passes its tip, which is 20 blocks later.

**Fix.** For each item, the peers that have not failed it come first. When all have failed an item of a certified EB, a node that is not ready replaces a
peer that it drew by stake, at most every 2 s.

**Results**, simulated, as the time until a node reports that it has caught up. Other changes between the two builds gave each seed other leaders.

| Case | Before | After |
|---|---:|---:|
| The slowest of 240 returns after 25 s | 81 s, of which 25 s were the next partition | 17 s |
| 120 s of the default surge, 20 of 100 nodes | 29-32 s | 29-32 s |
| The same with a minimum gap of 1 s | | 34-38 s |
| The same, 40 of 200 nodes | | 32-34 s |

The link is full from the second second on. With the gap, the first 7 s go to headers, and to new bundles that the node cannot use yet.

**Wrong guesses.** That far peers were too few, or their windows too small: a node with one far peer was as fast as the others, because near peers relay
segments. That an ambiguous input in a compact segment stalled them: it remains possible, but needs a far peer too, and the node now logs it.

**Cost.** While a partition lasts, a cut-off node that lacks a certified EB dials a pool every 2 s. A busy sole holder is asked again only after the other peers.

**What remains.** A body or manifest that no peer has causes no dial. After one ambiguous segment, its sender is asked only for full forms, which a peer without the bundles cannot relay.

**Tests.** `last_item_arrives_from_the_only_holder_although_it_is_far_and_was_busy` and
`item_that_every_peer_has_failed_is_reported_and_then_fetched_from_a_new_peer` fail without the fix.
