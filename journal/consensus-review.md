# Review of protocol version 2

## Problem

Version 2 changes adoption, checkpoints, the relay and the ledger at once. This review compared the code
with each claim of `docs/security.md`. Every fix in the first table has a test that failed before it.

## Fixed

| Fault | Effect | Fix |
|---|---|---|
| Withheld nominations could be collected | Each reverted up to 128 blocks, all within one cool-down | A new nominee needs a nomination in the previous round (6630f70) |
| The cool-down had a fixed duration | Up to three reversals in one race of 4,320 blocks | It also lasts that many blocks (24b3763) |
| Adoption shared execution's window of 32 blocks | Withheld data kept a node off a longer fork | One window each (7208a46) |
| Verified headers never learned the next stake snapshot | A lag far below one epoch stopped adoption and forging at the boundary | Execution passes the snapshot to the descendants (7208a46) |
| A node with a stalled replay left catch-up once it had adopted the justified block | It answered from a state older than its checkpoints | It must have executed that height (888ce7b) |
| Peers of version 1 report no clock, and did not count | One false report stopped every smaller upgraded pool from signing | Their stake counts against a disagreement (42384d2) |
| A validated EB was not checked against a block that snapshot sync skipped, or that was selected and confirmed during its validation | An honest producer could commit it, and forge a void body | It is validated again on the confirmed state |

### Collected nominations

Over 25% of stake withholds the nomination of round r, and publishes the next certificate, which has no
nominee. It then wins a fork, lets the pools nominate a block of that fork, and withholds that too. Only
the first fork needs a lead of 21 blocks: the same leader slots sign every later one. No cool-down starts
before the first release, and each later release has a higher round. The model checker found this once it
had the property that all nominees which can still take effect lie on one chain.

| Option | Verdict |
|---|---|
| Give a late nomination no weight | A release at the deadline splits the honest pools, and the adversary then balances the two chains |
| Start the cool-down when a pool leaves its own nominee | The losing side of an honest partition would start it |
| Weight only the nominee of the newest certificate | Two interleaved sequences of withheld certificates switch the weight on and off without end |
| Renew the newest nomination before naming a new block | Chosen. The public renewal supersedes every withheld nomination |

The first three were rejected by argument. The fourth holds for 8 rounds (1,084,316 states), and with
partitions the other properties hold for 6 (602,444 states). After one missed round it costs nothing,
because the next link carries the renewal. After more, it costs one round.

### The cool-down's length

The stake bound assumes one reversal per race. An adversary near that bound halves the chain's growth, so
4,320 blocks take six hours, and the cool-down took three. The same calculation gives 42.6% for one
reversal, 41.8% for two and 41.0% for three, against 42.1% for Praos at 2,160 blocks.

### Found by reading

Each of these fixes has a test, which was not run against the earlier code.

| Fault | Effect | Fix |
|---|---|---|
| A node loaded a body's EBs before it checked their order | A void body could list 24 MB of old certified EBs | The order is checked first (1caf0f3) |
| The limit on equivocating headers counted executed blocks | While execution lagged, each connection could add one more body per election | It counts adopted blocks (15eefac) |
| The checker modelled the cool-down as a duration | It could report a legitimate cool-down | It also counts blocks (deae971) |

No node keeps the EBs of an out-of-order body, so backfill must not wait for them. A snapshot import
derives the order from the last committed EB and the authenticated voidness of each block, and stores an
empty list of EBs for such a body.

## Not fixed

These were found by reading. None was reproduced or measured.

- **Zstandard decides whether a packed bundle is valid.** Library versions that differ on a malformed
  frame would disagree, and a node that cannot decode a certified bundle would stall.
- **A joint endorsement counts current stake**, not a snapshot. Whoever can delegate three times all
  delegated stake can split released nodes from new ones at once, two epochs before it controls the chain.
- **The peers' stake confirms a clock step**, even if none of them was drawn by stake. It needs a wrong
  local clock first.

## Read without a finding

Voidness from bundles, write sets, earlier validations and snapshots; certificate checks on each path;
`valid_until` and the commit order across the activation; the budgets; write set segments of version 1;
parity chunks; vote routes; read errors of the UTxO table; both transaction decoders; the Plutus machine, its
result cache, the BLS calls, and collateral in diffs and write sets.

# Review of protocol version 3

## Problem

Version 3 shortens the equivocation wait, and changes validity, durability and admission. This review was
independent of that work. It tried to break each change, and compared the tests, scenario thresholds and
checker rules that changed after `2b63fc7` with their earlier form.

## The equivocation wait

**No attack was found that the wait of 2Δ permits and the wait of 3 s prevents.** Two ways to split honest
votes existed under both waits, and are fixed. [security.md](../docs/security.md#the-equivocation-wait) lists
the two cases that remain, which were found by reading. None can certify two versions.

| Attempt | Result |
|---|---|
| A faulty peer answers probes at once | The vote still waits 2Δ. The documentation overstated the probes: a reply covers one connection |
| A faulty peer answers late or never | Another peer gets a probe after 100 ms |
| The input queue reorders a reply and a second version | Both are in one FIFO queue. A tick overtakes them, but the second probe precedes the vote |
| A restart, also with a lost disk | A vote follows its slot's start, so the next signing floor excludes that slot |
| A commit across the activation | The anchor's version decides the wait, and no certificate exists earlier |
| A follow-up that honest nodes do not relay | Succeeded twice; see below |

The model calls the production functions for the wait, the arrival and the decision. It assumes that whatever
a pool receives is flooded within Δ, and that a probe drains every queue. It has no anchors, so it could not
find either fault. Tests of the node cover that assumption.

## Fixed

Each fault was reproduced before its fix.

| Fault | Effect | Fix |
|---|---|---|
| The signature log reports a range of tickets, which could include that of an unlogged checkpoint vote | The vote was sent before it was on disk | It waits for the store (a0a53fe) |
| A follow-up that preceded its anchor was dropped. A clock 200 ms ahead of the peers' sufficed | Its flood ended at the pool that voted for it | It waits for the header (29cbec9) |
| A block could name a follow-up that it had superseded | Pools voted for what nobody relays. Two versions of that block split them | They abstain (29cbec9) |
| A follow-up 1 to 2 s early earned no vote, but did not predict a failure | Honest producers built on it until its quorum deadline, 13 s later | They bypass it (29cbec9) |
| The only pool of a chain had no peer to probe | The load did not land | One seat needs no probes (29cbec9) |
| Drafts were sent early even from a clock 950 ms ahead | Simulated turnout was 0.89 to 1.0 in five seeds, and is now 1.0 in all | The clock's lead is subtracted (44cf09e) |
| Load reports counted for any stake above zero | 3 of 12 peers cut the measured capacity to a quarter, and caused refusals 14 s into a pause of the lane | An inbound peer needs 0.5% of stake (11f17b0) |

## Not fixed

- **Load reports are counted per peer.** The last fix raises the attack's price from three deposits to 1.5% of stake.
- **A rival that never pays keeps a lone spend out of EBs for up to 5 s**, unless its fee is urgent. It cannot
  renew that, and ranking blocks ignore it.
- **A joint endorsement of version 3 takes effect under version 2.** A node of the previous release ignores it, and
  computes another state hash from that block on. It needs the node keys of 75% of stake.
- **Probes are answered without a rate limit**, as clock queries are. A reply is no larger than its request.
- **A child gets 425 while the scripts of its bundled parent have not run.** The exchange simulation lost one of
  about 2,200 rows so in 2 of 14 seeds, and two cancellations expired in another. No order was missed.

## Read without a finding

The Zstandard decoder; zero withdrawals; the EB order; reuse of verified certificates; routed checkpoint votes;
the ring of the signature log; readiness; outlines; the Ed25519 batch and its cache; long division; selection and
the resolver of pending outputs; reservations; the minimum version of each new message.

## Changed tests

| Change | Verdict |
|---|---|
| The withheld-checkpoint test was pinned to version 2 | Weaker, because version 3 routes these votes. The same assertions now also run under version 3, on the first seed in which the attacker wins a fork |
| Tests that list versions (partition, lost disks, turnout, snapshots, TTLs) omitted version 3. The randomized seeds lost version 2 | Weaker. Restored, with a test of the upgrade from 2 to 3. That found the fault of the early drafts |
| A slow node's execution lag: 5 s became 10 s after a run had 5.15 s | Not justified. Restored; it passes with 2.7 s |
| The test of a rival that cannot pay now has an urgent liquidation | Weaker, with the rule above. Its assertion on ranking blocks is restored for the minimum fee |
| The checker counts under 0.02 cores as stopped, and syncs above an eighth of a round as not voting | First accepted, wrongly. Removed: see [randomized-seeds.md](randomized-seeds.md#exemptions-that-hid-faults) |
| A fault that starts while a pool catches up interrupts the quorum | First accepted, wrongly. Removed likewise |
| A stalled driver makes a finding inconclusive | As strict: such a run still fails |
| Empty blocks count against a row from its admission | Justified: no producer can select a row before that |
| The health tests ignore `no_quorum` | Justified: their peer casts no votes, and the readiness tests assert that cause |
| `late-data` and `all-behaviors`: p99 of 60 s for all became 40 s and no refusal for honest nodes' clients | Justified: a faulty entry node promises nothing |
| `private-producers`: p99 of 60 s now counts only admitted rows, with a minimum landing rate | Weaker: it permits refusals. Restored |
| A stalled lane admitted 62 to 63 s of its budget, and now 60 to 80 s | Follows the new rule. It also asserts that release stops |
| The limits on overdue bundles became the accounts of waste | As strict. The limit on verification work is now a test of the scheduler |
| The backlog test of equivocation also withholds votes | Justified: that only builds the backlog, and the assertions are unchanged |
| Tests of prepared confirmations, the submission batcher and the stop flag of selection | Deleted with their mechanisms |

## Second review: `63dfa15` to `d6965fe`

| Finding | Outcome |
|---|---|
| A crash could store a withheld nomination, but not the signing record with its cool-down | Fixed: a stale record's nomination is checked again. No vote can leave before both syncs |
| Inbound pools with 0.5% of stake each could set the common floor, so that a node with a backlog refused ten times the minimum fee | Fixed: the floor needs a majority of the node and its dialed peers |
| Those pools also set the medians of the wait and of the level of priority | Open; found by reading. The reported wait cannot raise a prediction above the node's own |

| Changed test | Verdict |
|---|---|
| Withheld checkpoints; backlog during equivocation; forging on an unexecuted parent; four tests that derive an index from an age | As strict |
| A late nomination after a start | Stricter: the original asserted the fault |
| `hundred_stale_ebs_are_not_fetched` | Weaker: its newest EB became 50 s older. Restored |
| Rising fees | Weaker: the original fails, because a burst may now queue 20 s of the capacity at any fee. Simultaneous submissions are tested again, with 400 of each kind instead of 100 |
| The published floor | The original backlog no longer causes a floor. The assertions are as strict |
| A simulated submission costs 70 µs instead of 120 | Follows `0c7f3a0`, but the review found no recorded measurement |
| The seeds' jobs were 5 and 25 times slower; `6a96aea` drew 1 and 0.25 cores instead | Weaker. With 0.2 and 0.04 cores, which all threads share, 399 of seeds 0 to 399 pass. Seed 161 breaks `ready_node_admits`, so those draws are not restored |
| `full-bodies` gained 30 s of normal load in `6b319e4`, without a stated reason | Weaker. Restored; its first 45 s pass on 40 and 200 simulated nodes |
| The liquidation's fee of 400% in `31d48bb` | Weaker by design: an outbid spend at the minimum fee [waits 5 s](conflict-rules.md), which another test bounds. Not restored |
