# A start from a checkpoint

**Problem.** Three known issues had one cause: a [snapshot](snapshots.md) was authenticated through the header tree, and had only outputs.
It crossed one epoch boundary at most, so a node behind pruned peers never caught up, and a new node replayed everything. It stayed in memory, up to 256 MB.
And without positions, a wallet's pages got 503, which Mesh shows as an empty wallet. [docs/protocol.md](../docs/protocol.md#snapshots) has the rules.

## Positions

| Option | Verdict |
|---|---|
| Send positions, and trust the offer of most peers | No cost, but peers could then reorder a list, and pages from two nodes would omit outputs. Kept only for outputs from before version 5, which no node can be required to know |
| Put the position into each element of the UTxO hash | An EB is hashed when it is validated, before its height is known, and one output has different positions on two forks |
| A hash that is linear in the position, so that a commit shifts a whole EB at once | The lattice hash has 16-bit lanes, and is not collision resistant with large coefficients |
| Sign a hash of the positions in the checkpoint, 28 blocks later | It leaves the commit's path, but every vote grows, and a state hash no longer authenticates a snapshot by itself |
| **A second lattice hash, updated once per block** | Chosen. A commit now looks up each input and hashes each change |

## Authentication

A state hash already covered the stake snapshots of its epoch and of the next. No node confirms a block of an epoch without a certificate by that epoch's own committee, so every store sees one,
and keeps it with the inputs of the state hash. `EpochProof::verify` and `CommitteeAnchor::leads_to` in `surge-consensus` are the whole verifier, without I/O. A proof of a transaction can start from the same anchor.

**A wrong premise.** The plan was that verifying every header protects an old anchor from leaked voting keys. It does not: under deferred execution a header commits to no state. Old voting keys can sign
a real block with a false next committee, whose own fresh keys then forge valid headers. That needs no stake at all, whereas a replay computes each committee. So headers now name the next validator set.
That is no validity rule, because a node may adopt a block before it knows that set. A majority of each epoch's attestations restores what a replay gives: the attacker needs a header key of that epoch.
Requiring a dense chain too would be stronger, but gains nothing while a failed attempt falls back to a replay.

A review of the first version found two more ways for old keys alone, and a crash. Nothing tied a certificate's committee to the snapshot's epoch, so the genesis committee could sign a false state of any block.
Ages came from a round and a header that the signers choose; they now come from verified headers. And the stakes of an unauthenticated proof could overflow a sum, which let any peer abort a node.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a trusted checkpoint names | Also the hashes of two validator sets | The block hash alone binds no committee. A state hash would need its inputs, 9 kB per block, on every peer |
| The direction of the headers | Downward, each with its outcome and history hash. A false one is detected at once, and a verified one can be stored for good | Upward: nothing is authentic until the end, so a year of headers would wait in a staging area, and no liar could be named |
| The bodies of skipped blocks | Fetched by the backfill, which completes each block's record | Before the import, as until now: pruned peers lack them, and they had to fit in memory. The first version verified none of their certificates, because the checkpoint covers them. That left a path on which a node served a certificate unverified, so the backfill now verifies each, at 2 ms (estimated) |
| Where chunks wait | One file each, named by range and hash, without a sync | The LSM tree writes each twice |
| Resuming | Staged chunks join the outputs that the node has, so the usual fingerprints skip them | Resuming the same snapshot only: peers cannot keep one for every slow node |
| An invalid state | Detected at the end; the peers that offered all of it are banned | A lattice hash per group of chunks: a liar makes the last group fit, so it saves only half of the download |
| Peers of wire version 5 | Exchange no snapshots | Two formats of chunks, and a second mode without positions |

## Results

[docs/benchmarks.md](../docs/benchmarks.md#a-start-from-a-checkpoint) has the runs with 11 million outputs. Of the 343 s of the first such run, 13 s passed until the first offer, 307 s in the download, whose IP bytes filled the link, 20 s in the
import and 3 s in the replay of the later blocks. Hashing positions takes 4.6 µs per transaction in the ledger's benchmark (optimized debug build, 62 layers in memory), or a calculated 13 ms per block of a surge. It is on the path to `included`.

| What failed | Cause | Change |
|---|---|---|
| A simulated pool behind pruned peers missed 60 s on a 2 Mb/s link | The estimate of its replay was below the threshold, and a stall was detected only after half of the largest block's link time, 51 s | A node that is epochs behind asks for a snapshot after about 7 s without a block |
| A real relay with a trusted checkpoint waited 83 s for an offer | Its queries kept the pool's older snapshot alive, which was below the checkpoint | A query replaces a snapshot whose parts nobody requests. With 11 million outputs, the offer then came after 11 s |

Still open: a small change of a large state rewrites all of it, which is most of the 60 s after an outage. Creating a snapshot reads the whole set, although most chunks are unchanged.
