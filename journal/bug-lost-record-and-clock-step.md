# A node without disk and signing record trusts a clock that stepped back

**Found by** an audit of the promises, by a model, by argument. Two tests of the state machine reproduce it. It is not fixed.

**Symptom.** A node loses its data directory and its signing record, and starts with its clock set back. Its only peer serves the chain of that time. The node signs a second link
for a round, or takes an old certificate as evidence and calls a confirmed transaction unknown.

**Cause.** A node has three guards against repeating the past: its store, its signing record and its start time. Here all three are gone.

**Why no local rule helps.** Take a node's first start at time t, and a start with nothing stored and a clock that reads t, whose peers send what they sent at t. The inputs are the
same, so the node acts the same. In the first case it must vote and answer, or no chain starts.

| Option | Verdict |
|---|---|
| Wait for a clock report of a peer with stake | A peer that replays the past reports the old time too, and one that tells the truth already counts. A pool whose peers have no stake or protocol version 1 would never sign |
| Have a majority of stake sign a nonce of each starting node | It differs between the two cases, but every start would cost the network a round of votes, which anyone could demand without stake. No pool could start while half of the stake is away |

The assumption stays in `docs/security.md`. `pool_without_disk_and_signing_record_casts_no_conflicting_vote_after_a_clock_step` and
`node_without_disk_and_with_a_late_clock_takes_no_old_certificate_as_evidence` are expected failures.
