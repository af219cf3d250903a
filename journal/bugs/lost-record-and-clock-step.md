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

The argument does not depend on a lost disk: late peers that supply the messages of time t, as after a delay of their clocks' error, make any equally late node answer as it did or would have at t.
A node does use every input that differs: [a later report or an early certificate](clock-step-extends-evidence.md), and [a forwarded refutation of the genesis](clock-before-genesis.md). Neither test has one.

The assumption stays in `docs/security.md`. `pool_without_disk_and_signing_record_casts_no_conflicting_vote_after_a_clock_step` and
`node_without_disk_and_with_a_late_clock_takes_no_old_certificate_as_evidence` are expected failures.

## With a correct clock

`pool_without_disk_and_signing_record_casts_no_surrounding_vote` has no fix either. Let pools A, B and C have 60%, 20% and 20%. B has been isolated since the genesis. At time t,
A starts with its keys, an empty disk and no record, and reaches only B.

| Run | Before t | Required of A |
|---|---|---|
| 1 | A and C never ran | It votes from the genesis, because 80% is connected |
| 2 | A and C confirmed a block, and then A lost both files | It does not, because A and B would confirm another |

A's files and clock and B's whole state are equal in both runs, and C is silent. So A and B behave alike in both, even with nonces, and one run breaks its requirement. The same holds from any later checkpoint, if a pool that lost both
files must resume beside a current peer: in run 1, A and C then stopped when B was isolated.

Only an input from the operator separates the runs. A record that the key command creates is none: it is copied and restored with the keys, and a documented deployment that copies only the keys would never vote.
`reset-signing-record --accept-history-loss` is such an input, and [limits the pool's votes](reset-without-record.md).

## An old disk with an old record

`pool_with_an_old_disk_and_an_old_signing_record_casts_no_surrounding_vote` is the same pair of runs. In run 1, A and C stopped at the time of the backup. In run 2, they went on, and A restored that backup.
A's files, its clock and B are equal in both. Run 1 is an ordinary restart after a power failure, which must resume with any 75% of stake.

| Option | Verdict |
|---|---|
| After a start, vote only from a certificate that is newer than the start | Safe, but no chain resumes once over 25% of stake has been down at one time |
| The same, only if the record is older than some hours | An outage of that length then needs a restart statement, and a newer backup is as unsafe as before |
| Treat a record as missing if its file is a copy, by its creation time | It misses snapshots of a volume or a machine, which are what restores a disk and a record together. It also stops confirmation if over 25% of stake moves its record with its keys, as the runbook says. Not built |
