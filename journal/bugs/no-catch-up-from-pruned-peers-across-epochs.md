# A node cannot cross two epoch boundaries if every peer prunes

**Open.** A developer, a model, reproduced it in a node test. No fix was built.

**Symptom.** The node never catches up. It needs a peer with the whole history, or a newer backup. By default an epoch lasts 30 hours.

**Cause.** A node in epoch `e` knows the stake of `e` + 1. That of `e` + 2 follows from the transactions of `e`, which its peers have pruned. Without it, the node can
verify no header and no checkpoint of `e` + 2, and peers have a snapshot only of a recent block.

| Option | Why it was not taken |
|---|---|
| Accept the snapshot that most peers offer, and take the committee from it | The snapshot would vouch for itself. Any set of peers could invent a ledger |
| Accept a checkpoint that 75% of the last known committee has signed | A certificate names its signers by their seats in the unknown committee, and pools rotate their keys. Old keys could also forge the present directly |
| Keep the transactions of more epochs | That only moves the limit, and a day of surge has about 80 GB |
| Hand the committee over epoch by epoch | Sound, but a new protocol: see below |

For a handover, a peer sends the finality proof of one block of each epoch, and the part of that block's state that holds the next stake snapshot. The committee that the node
already knows has signed that state's hash, so this trusts the same signatures as a replay. But a store keeps the state of only its newest confirmed block, so no existing node could serve
past epochs. It also needs a new record, a new message, an import without the skipped bodies, and a history gap that never closes. There was no time to build and test those.

A second review, by a model, found that a handover alone would pass the test below, but would not help a real node. That test's peer serves every body, and a pruned store keeps those of two epochs.
And one snapshot replaces at most 4,320 blocks, because all their bodies are held in memory and imported in one write, while a default epoch has 43,200. By the same reading, that limit alone stops a node
after three hours, if every peer has pruned an endorser block of the outage's start. A fix therefore also needs an import in stages, and must either keep every body or verify fewer certificates.

**Test.** `node_catches_up_from_pruned_peers_across_two_epoch_boundaries` is expected to fail.
