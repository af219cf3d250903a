# Randomized seeds

## Problem

Fixed fault scenarios test the situations that their author thought of. The promises must also hold
when a kill overlaps a partition at an epoch boundary, under the other chain rule, with a slow disk.
Ten thousand such runs need a cost of about one core-second each.

## Cost

A profile of the seeds shows 46% in Curve25519 (mostly one VRF proof per pool and slot), 25% in BLS,
4% in the protocol and 3% in the simulator and its clients. Fake signatures would make a seed several
times cheaper, but would need a second implementation behind every key type, and would hide faults in
signing domains and KES periods. The generator shrinks the network instead: 3 to 7 nodes in 96% of
seeds, longer slots, and 17 kB bodies, which switch the lane on at a few transactions a second. The
first 120 seeds took 1.07 core-seconds each.

## What the seeds found

| Symptom | Cause | Fix |
|---|---|---|
| Under `cip164`, pools rejected their own headers | They claimed reuse credit for a skipped EB, which that rule forbids | No credit under `cip164` |
| Confirmation fell further behind in every epoch of 12 s | A checkpoint lies at most one epoch past the confirmed block, and takes two rounds to finalize | A genesis needs three rounds per epoch |
| Two restarted nodes stayed unsynced for 86 s | They knew only the bootstrap addresses, and those nodes were down | Learned addresses are stored |
| 24 empty blocks in a row while hundreds of valid transactions waited for their TTL | A parent that returned from a lost EB was queued behind its children. They filled the release window, timed out and took the head of the queue again | Queued ancestors go first. Expired rows in that seed: 421 before, 40 after |
| Under `cip164`, 13 empty blocks in a row | A skipped EB stayed on the producer's branch for the 180 s commit window, so nobody sent its transactions again | Only the tip's EB is viable under `cip164` |
| Two or three empty blocks after each long gap | The bundles of a pending EB expired. When it was lost, producers had dropped them, and entry nodes counted their lifetime from the loss | Entry nodes count from the bundle's arrival (p99 in that seed: 291 s to 200 s). Producers keep a selected bundle 20 s longer |
| Honest pools were named for conflicting blocks under `cip164` | Skipping a young EB is what that rule requires | Counted under `pipelined` only |
| A node that caught up called two certified EBs invalid | It validated them on a later state, which had spent their inputs | Not counted as invalid; the verdict itself was harmless |

No seed has broken a safety promise or a signing rule.

## Epochs shorter than k blocks

Seeds 3393, 7496, 8291 and 9862 broke `deep_blocks_confirm`. Each had k of 4 or 5 and epochs of 3 to
4 blocks. A checkpoint's target lies at most one epoch past the confirmed block, because forks can
disagree about later committees, so each epoch costs two rounds. When k blocks span three epochs, a
burst buries them together, and the last needs up to seven rounds, where the checker permits six.

| Option | Result |
|---|---|
| Cap the target by the justified block instead of the confirmed one | Not built. Two conflicting justified blocks could seat different committees, whose quorums need not overlap |
| Give the checker more rounds | Rejected: it weakens the promise |
| Refuse a genesis whose epoch is shorter than 3k/f slots plus three rounds | Chosen. It is Praos's own window for a block to become k deep. The four seeds pass with that epoch length and all else unchanged |

The bound is probabilistic: a stall still needs two consecutive epochs with at most k blocks between
them, where more than 6k are expected.

## What the checks missed

The first version failed a seed only if the load did not drain. 119 of 120 seeds passed while the log
was full of rejected headers, and the mempool deadlock passed too, because a transaction that expires
has drained. Three checks closed that gap:

- Any ban, invalid block or invalid EB fails the seed. No faulty behaviour sends invalid data.
- A burst of independent transactions follows the last fault, and must not expire.
- No more than five empty blocks may pass over one of those transactions.

The second check is wrong for `cip164`: with 30 s epochs and a commit age of two block intervals, one
seed committed none of 54 EBs, as that rule dictates. Limiting the check to `pipelined` nearly hid the
mempool deadlock, which had appeared under `cip164` with the same message. The third check replaces it
there, and found the next two faults within 400 seeds.

That third check ignores every block that announces an EB, so a `cip164` chain could commit EB after
EB without the burst and pass. An expiry is now excused only if at most one block was permitted to
commit its parent's EB and carried less than half of `max_eb_bytes`.

Two alarms were the checker's own: it expected a node to be synced while every other node was down,
and it compared a status with an admission that came after it.

## Ten thousand seeds

Seeds 0 to 9,999 all pass at 055d400 and at 379e4f6, in about 240 core-minutes each.

## Checks for wrong answers

Outside probes found wrong answers that every seed had passed. The clients asked only the node that had admitted a transaction, never submitted one twice, and took any expiry as the end. The checker had no evidence to judge. Probes now supply it. On the node of `1d57c1b`, before the fixes, 57 of the first 120 seeds failed, on `answers_agree` or `expiry_becomes_final` in all but two. A fixed partition test failed on `absence_is_true`.

| Later finding | Outcome |
|---|---|
| Most of the stake gets one forward clock step, signs future rounds, and confirms nothing until that time | Peers that share a step no longer confirm it |
| A former spammer's own junk fills its share, so its clients wait for the bundle lifetime | The last burst no longer counts rows that enter there |

## Chains, overloads and slow hosts

Seeds 4578 and 8058 failed at `2b63fc7`. Both are stored as cases.

| Seed | Cause | Fix |
|---|---|---|
| 4578 | A pool spammed while nothing was certified. When certification resumed, all that spam became overdue at once, and peers refused the pool's bundles until it expired. Three valid rows landed only in ranking blocks, after up to 98 s | The accounts of waste of `1d6cb55` |
| 8058 | A false alarm: see [checker-evidence.md](checker-evidence.md) | Count from the admission |

With the additional draws, a seed costs 1.6 to 2.3 core-seconds in the development profile, measured over
three ranges of 400 to 500 seeds. That extrapolates to about 320 core-minutes for 10,000. Overloads use
transactions of 15 kB and only byte budgets of up to 300 kB/s, to keep the signatures few.

| Finding | Outcome |
|---|---|
| An overflow in `is_speculative` stopped a node | Fixed |
| A slow disk wrote each queued signing record, with two syncs | Only the newest is written |
| Nothing confirmed at 0.01 cores, or with syncs of 1 s and rounds of 5 s | Ticks alone take 0.016 cores, and a vote waits for up to eight syncs. The checker exempted such pools, which was [wrong](#exemptions-that-hid-faults) |
| Seed 473: a pool crashed 0.2 s after another had restarted with an empty disk | The checker exempted the unsynced pool, which was wrong too |
| Seed 1089: a row was never sent again | Expired rows filled the clients' retry batches |
| An overload on links of 3 Mb/s certified almost no EB: seeds 589, 1524, 1528, 1812, 1837 and 1918 | Open at `305baf7`; see the next section |
| Confirmation or convergence was late with 0.03 to 0.1 cores, or syncs of 1 s: seeds 1187, 1914, 2905, 3479 and 3933 | Open at `305baf7`. Six more such seeds pass there, after urgent messages were put before submissions |

## Five causes behind the last failures

At `71b031c`, 4 of about 4,900 seeds failed. Later runs found three more. Neither the draws nor the checker changed.
All figures are simulated.

| Seeds | Cause | Fix |
|---|---|---|
| 1187, 2905 | Each confirmed block took a group commit of its own. With syncs of 1 s, a wiped node needed 60 s for 23 small blocks. The guess that the signing record was to blame was wrong | Up to 64 blocks or 10,000 transactions share one. That alone fixed both seeds |
| None; the regression test of the row above | A certificate's write, the previous confirmation and the next one ran in series, at up to 8 s each | Blocks are written directly behind their certificate, and two confirmations may overlap |
| 1524 | Refused forwards were sent again in full every 500 ms. Two senders filled a pool's 3 Mb/s, and votes reached it 4 s late. Requests then timed out, so pools dropped each other although no other pool existed | Refused bytes get a quarter of the link. The seed passed with that, and failed again after unrelated changes. Timeouts now replace a pool only if another is available |
| 4935 | Spam counted as backlog for the 3 s until its examination. A steady flood of 320 kB/s was thus a permanent wait of 32 s at R = 30 kB/s, and no node released anything for a minute | Each origin's unexamined bytes are discounted by its wholly invalid bundles of the previous 3 s. Under such a flood, 93 of 150 rows were refused before, and 3 after. A flood that pauses for 3 s still counts while it runs |
| 4810, 6394, 9844 | An epoch had at most k blocks, so two epochs became deep together. Each cost three rounds, and with the cutoff of 2Δ that exceeds six | A nominee may lie one epoch past the source, so a further epoch costs two rounds |

The last fix differs from capping the *target* by the justified block, which remains unsafe. The certificate that
nominates a new block also finalizes its source, and a pool still votes for a target only with a committee that its
confirmed block determines. Released nodes choose an older nominee in that situation, which can split a round. The round
after a failed one therefore follows their rule, or a mixed network would never finalize again. Three epochs that become
deep together can still exceed six rounds.

With those fixes, seed 3449 broke `answers_agree`. A block with a rival spend was the tip for 0.2 s. While the expiry
was being written, a query read `pending` and a simultaneous resubmission got 400; the transaction landed later. Such a
resubmission now gets 425 until the expiry is on disk.

## Exemptions that hid faults

Three tolerances had followed failed seeds: pools at 0.01 cores, pools with slow syncs, and pools that called themselves
unsynced did not count as voting. Without them, 26 of the roughly 1,000 seeds below 10,000 that draw 0.01 cores or syncs of
1 s failed: 19 on disks, all with rounds of 5 s, and 7 on the CPU. All figures are simulated.

| Cause | Fix | Result |
|---|---|---|
| A round needed up to ten syncs in series: four for the certificate and the signing record, two for the vote, and a running group before each | The record is synced concurrently with the store. A vote is signed before its source is durable, and sent afterwards | All 19 pass. The two changes were measured only together |
| Ticks that outlast their interval never left the CPU to the workers | Two slow ticks in a row cause a pause, even if no input waits | None of the 7 by itself |
| A checkpoint's certificate waited for seconds behind the votes of EBs | Checkpoint jobs have their own priority | 3 or 4 of the 7, depending on the workers' nice values |
| Votes were verified although a certificate had arrived | They wait for the first certificate's verdict | No further seed |
| Seed 473: a wiped pool had the snapshot of the justified block, whose finalization needed its own vote. It replayed only up to the finalized block for two rounds | After a missed round it replays everything | Of 40 leader schedules with those faults, 29 failed before and none after |

So the guess that the pool of seed 473 merely needed time to catch up was wrong. The concurrent sync lets a crash leave the
record behind the store, so a node now rewrites it before it signs or answers.

### Tests that depended on the leader schedule

The schedule follows from the genesis hash, which a new protocol version changes.

| Test | Why its original form is wrong | Replacement |
|---|---|---|
| Withheld checkpoints | It requires the attacker to win a deep fork. With seeds 0 to 11, that happens in 7 runs of `2b63fc7` and in 5 of `63dfa15` | From the original seed on, each run must keep every promise, and confirm without a cool-down, until one releases a certificate. That one has the original assertions |
| A backlog during equivocation | It requires 25 s without a certificate, but the fault sends some second versions after the votes. One EB then divided the backlog into 218 and 392 kB | The original workload must exceed the burst limit, and the original bytes per second of its gap. With withheld votes, the original 450 kB apply |
| Forging on an unexecuted parent | The pool first led slot 72, and the parent is from slot 184 | It takes the first leader slot after the parent's |

Four node tests used a follow-up's index as its age in seconds. They now derive the index from that age.

## A backoff of the EB size

At `d6965fe`, seeds 1700 and 2172 break `pending_transactions_land`. Their quorums need a pool at 0.01 cores. Only some
producers learn that the quorum is slow, and the others keep announcing 190 kB, while EBs of 59 to 102 kB are certified.

One attempt halved the size limit for each anchor after the first whose EBs missed their quorum despite the producer's vote,
down to a quarter but at least two full bundles, and doubled it with each certificate. In the failing window, seed 1700 then
landed 359 instead of 374 kB, and seed 2172 an unchanged 810 kB (simulated). Both still failed, so it was not adopted.

Of seeds 0 to 6,999 at that commit, 421 and 4166 fail too. In 421, a restarted node at 0.01 cores is ready but answers 503, probably
because it still loads its stored admissions, which readiness ignores. In 4166, both peers replace one of the two pools after
timeouts, and refuse it until the quorum has been disconnected for 10 s.

## A ban at a change of timing

After the push trees and the shorter lane, 1 of 1,500 seeds failed. In seed 1399, six nodes banned one peer for a header inside the gap, in the fifth slot of the first epoch with a gap.
The testbed was wrong, and the ban was right. `hidden_bodies` chose its elections by the gap of the tip's epoch, and so signed slot 904 on a parent of slot 898 under a new gap of 7.
It now uses the gap of the election's epoch, and with only that change the seed passes.

## Five thousand seeds

With the node of `4ca5ec7b`, 16 of seeds 50,000 to 54,999 failed, as they do at `df4c3693`. None broke a safety promise. All figures are simulated.

### Five were the attacker's invalid headers

In 50401, 50759, 51753, 53516 and 53680, nodes banned a peer for an invalid VRF proof. That peer was the attacker of `sibling_blocks` or
`late_full_release`, and the ban was right. It proved an election under the nonce of its tip, and later signed it on a parent that determines
another nonce for that slot. It now discards such elections, and with only that change all five pass. Two are stored as cases.

In 51753 and 53516, confirmation stopped for ten minutes. The guess of a cool-down was wrong: the banned pool had 27% and 32% of the stake,
and a ban lasts 600 s.

### Eleven confirm a block late

These still fail, and neither the node nor the checker was changed for them. The times run from the block's confirmation depth to its
confirmation, on the first node that the checker names. The causes were read from the logs of votes and certificates.

| Cause | Seed | Time, s | Limit, s |
|---|---|---:|---:|
| Syncs of 1 s at over 25% of the stake, with rounds of 3 s | 51213 | 19.5 | 18 |
| | 50016 | 22 | 18 |
| | 53486 | 37 | 30 |
| | 53228 | 83 | 18 |
| | 52354 | 94 | 18 |
| 0.01 cores at over half of the stake | 54789 | 32 | 30 |
| | 54148 | 32 | 18 |
| | 51674 | 43 | 30 |
| | 51785 | 43 | 18 |
| Split nominees on 3 Mb/s links | 50553 | 36 | 30 |
| Forwarded transactions on 3 Mb/s links | 50277 | 71 | 60 |

- **Slow hosts.** A round's certificate arrives after the next round has begun, or not at all. Consecutive rounds are then rarely certified, and finalization needs
  them. In 52354 and 53228, nothing was confirmed until the disks recovered. The checker calls 51213 inconclusive, but its log shows the delay.
- **50553.** Δ is 0.5 s, so depth is counted from blocks that are 1 s old. In rounds 4 and 8, such a block had not reached every pool, and
  the votes split between two nominees. Each split costs two rounds.
- **50277.** A minute after a fee war with transactions of 15 kB, four peers sent the pool with 44% of the stake about 30 mempool messages a second
  for 40 s, mostly forwards. Certificates reached it 6 and 17 s late, it forged a fork of its own, and two rounds failed. Forwards are paced by each sender's release
  rate and by refusals, not by the receiver's link. The simulator has no congestion control, so the delay on real sockets is unknown.

## Coverage-guided fuzzing

Seeds do not reach the decoders, because simulated messages travel by reference. These runs of the targets in `fuzz/`, each on one core of a busy machine, found no panic, timeout or failed assertion:

| Target | After decoding | Minutes | Executions |
|---|---|---:|---:|
| `transaction` | Applies it without checking signatures; its bytes are kept, and it cannot apply twice | 8 | 6,269,000 |
| `peer_message` | Encodes it again, and delivers it to a synced node | 7 | 95,000 |
| `bundle` | Verifies it; no mutation is accepted | 6 | 9,282,000 |
| `block` | No mutated header is accepted. Signs the header or body as the producer, and applies it | 8 | 798,000 |
| `manifest` | Validates the EB and computes its charge | 6 | 11,289,000 |
| `write_set` | Applies it; an accepted one yields the certified state hash | 6 | 3,152,000 |
| `snapshot_chunk` | Applies it; an accepted one has the sender's outputs. Also uses it as fingerprints and as a dictionary | 5 | 841,000 |
| `proof` | Verifies it; no mutation is accepted | 5 | 11,038,000 |
| `stored_record` | Encodes it again; an accepted chain summary yields the stored state hash | 6 | 4,405,000 |
