# Catch-up after ten minutes of a surge

## Problem

[Write sets](catch-up.md) needed 109 to 114 s after a ten-minute outage, against a promise of 60 s. They
send something for every missed transaction, and the ids alone take two thirds of a minute of the link.
Only a transfer that omits the outputs that were spent again can fit. That design had been rejected for
four reasons. This is what became of each.

| Objection | Answer |
|---|---|
| Peers would have to merge a million transactions from disk for each returning node | They need no history. The node sends a 4-byte fingerprint of each output that it has, and the peer compares them with its own UTxO set. One snapshot serves every requester, whatever its base or fork |
| The lattice hash cannot show who lied | Parts are checked against an index that most peers offer. A false part identifies its sender. A false index shows only at the end, and then the node replays |
| Every query and the store need a notion of a gap | They do. It is one type, `HistoryGap`. A skipped block is indexed from its bundles alone, with no ledger |
| The node could admit nothing until the backfill ends | Wrong: a transaction whose inputs are unspent after the skip is in no skipped block |

## Options

| Question | Choice | Rejected |
|---|---|---|
| Which block | The justified one, adopted once it is final. The skip is then one more confirmation, and nothing can undo it | A block 25 s old. It would save about 16 s (calculated), but the tree, the views and the API would need unconfirmed blocks without a state, and the node could confirm nothing for 100 s |
| What to send | Fingerprints up, missing outputs down. The upload grows with the UTxO set, by 4 B per output | A difference computed from history. Its cost is independent of the set's size, but it is per requester, and a node with a gap could not serve it |
| When | From 15 s of write sets on | Always. A gap leaves statuses unanswered for three times the outage, and write sets leave none |

## Results

Ten minutes at 2,000 tx/s of mixed traffic, a tenth of the stake, simulated. Each row adds to the one
above. The pause is on 16 nodes with seed 1, and the partition on 20 with seed 2.

| Change | Pause | Partition |
|---|---:|---:|
| Write sets only (30 and 20 nodes, other seeds; the partition cut off one node) | 109 s | 114 s |
| Snapshots (e450f5e) | 59.3 s | 68.3 s |
| A dictionary of recurring addresses, Zstandard level 9 for write sets, and no dial backoff after a partition (1e8b41b) | 50.8 s | 62.0 s |
| Each peer continues the headers of another; later blocks are fetched during the download (401253c) | 47.9 s | 47.8 s |

The dictionary cut the download from 28 s to 22 s. The header change cut the time until the download
starts, after the partition, from 11-15 s to 1.8 s. Of the final 48 s, 22 s are the snapshot and 23 s the
write sets of the 26 blocks after it.

## Wrong guesses

- **Columns would compress better.** Putting key hashes in a stream of their own took an output from 53.3
  to 52.8 B, and level 19 to 51.4 B. Ids and key hashes are 47.7 B of that. Only a dictionary helps,
  because an address recurs in the set but hardly within a chunk.
- **Dial backoff delayed the partition's recovery.** Resetting it gained nothing in this run, where the
  other side dialed in at once. The delay was the header sync: the node's tip was on a fork, so every peer
  first failed to connect to it and then sent the same headers from the confirmed block on. The reset stays,
  because a large region's addresses have a backoff of 64 s; that gain was not measured alone.
- **A threshold of 0 would make the randomized seeds skip.** One seed in 40 did, because replay finished
  first. Replay now pauses for 4 s once a snapshot is due, and 8 of 50 such seeds skip.
- **The overall p99 could hold while a tenth is cut off for ten minutes.** Those nodes reach each other,
  cannot tell a partition from a lost quorum, and admit rows that cannot land: 9.4% missed. The other
  nodes' rows had a p99 of 48.1 s.

## At full size

Seven ten-minute outages on 30 processes converged in 42 to 53 s. On 600 simulated nodes, a tenth of the
stake converged in 46.1 s after a pause and in 41.4 s after a partition. An independent review then found
wrong answers around the gap, and ways to abuse a serving node: see [promise-audit.md](promise-audit.md).
It also judged the p99 of healthy nodes weaker than the requirement, because it omits every row that got
400 during a partition. The scenario therefore expects the overall p99 again, which [readiness.md](readiness.md) achieved.

## One saturated peer

In `scenarios/traffic/relay-behind-gateway.toml`, an empty relay's only peer takes the whole surge. The
relay abandoned five snapshots in a row. We guessed that the gateway starved it. In fact the gateway refused
most requests, the relay repeated them at once with a full window, and the gateway dropped it after 8 s for
the overhead. Now each failed request for a part or segment shrinks the peer's window by a quarter, and each
reply grows it by one. On 20 simulated nodes, the first snapshot then arrives in 30 s, and the relay is
ready 165 s after an outage of 290 s. The write sets after the snapshot take the rest, because they share
the gateway's spare uplink with the growth of the chain.

At 9021205 the relay is ready after 95 s on 12 nodes, and after 190 s on 30. The uplink is not the only cause:
on 30 nodes it takes 61 s even at 1 tx/s, and is down for most of that time. The relay has no stake, so it must
wait for a free inbound slot at its only peer, and a pool may displace it. That probably also explains the 30 s
for which it later stopped confirming, without any ban or replacement of a peer.

Counting the relay's bytes gave the roofline. It needs a snapshot of 12 MB, and write sets of about 0.14 MB per second
of chain, from a block that is a minute old. The gateway has 0.45 MB/s spare, so about 70 s is the least that spare
capacity allows. These simulated runs have 400 s of surge:

| Change | Convergence | Clients' p99 |
|---|---|---|
| None (seed 1) | 106 s | 20 s |
| Ask a busy holder again at once; fetch nothing uncertified while far behind (seed 1) | No gain from either | 20 s |
| Compute 125 segments or parts a second for a peer, not 41 (seeds 1, 2) | 77 s, 66 s | 20 s |
| A *loan*: the gateway releases at a third of its highest rate, for at most 45 s, without that allowance (seeds 1-4) | 154-170 s | 31-35 s |
| Both (seeds 1-3) | 126 s, 53 s, 135 s | 29-37 s |
| Both, with one push per bundle during the loan (seeds 1-4) | 42 s, 37 s, 72 s, 38 s | 26-30 s |
| The same at a sixth of the rate | 36 s, 29 s, 63 s, 32 s | 33-35 s |
| **Kept:** a third, lent only beyond a fifth of the uplink, so that peers with other sources cause no loan (seeds 1, 2, 5-7) | Caught up after 38-42 s. Seed 4 first waited 37 s for its connection | |

The allowance assumed 31 kB per reply, where they have about 11 kB. The loan alone did harm: the relay could not use
the free link, and then starved while the gateway sent its backlog. Next, the gateway spent the free link on extra
copies of its bundles. Two faults of membership remain. In seed 3 the relay waited 32 s for its connection, and in
several runs it later lost its only peer for two to three minutes.

## Pruned peers

The API answers 410 as soon as a block is pruned, but the store deletes its data about five minutes later, so
a shorter outage tests nothing. At 9021205, one of four processes was paused for 440 s, which began with 35 s
at 150 tx/s. `retained_block_count` was 8 and `confirmation_depth` 2. One run each:

| Epoch boundaries crossed | Peers that prune | Result |
|---:|---|---|
| 0 or 1 | All | Ready within 10 s, through a snapshot. The history gap stays open, and a payment in it gets 503 |
| 4 | Two of three | Ready within 5 s, with the whole history |
| 4 | All | No progress in 80 s, and 503. No peer has the bodies, and a snapshot crosses only one boundary |
