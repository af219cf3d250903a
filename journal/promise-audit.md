# Auditing the promises

The checker and the devnet audit were written from the promises and the manuals, without reading
the state machine. [docs/testing.md](../docs/testing.md#checker) describes both.

## Claims

| Source | Claim | Check |
|---|---|---|
| Promise 1 | Confirmed transactions are never lost, reordered or double-spent | History, replay, audit |
| Promise 1 | Confirmed implies k deep; with 75% of stake, k deep soon implies confirmed | History |
| Promise 2 | 75% of stake signed each applied batch; one body per announcement | Replay |
| Promise 3 | One order and one state hash per block | History, replay, audit |
| Promise 4 | Convergence within 60 s | History, audit |
| Promise 5 | Refused or pending; a pending transaction keeps a status | History, audit |
| `integrating.md` | A node that is catching up answers 503, never 404 or an old value | Audit |
| `integrating.md` | A known transaction answers 200; events resume on any node | Audit |
| `mempool.md` | A refusal leaves no record; a final expiry is final | History, audit |
| `storage.md` | `kill -9` and a damaged store lose no admission; failed writes are retried | Audit |
| `protocol.md` | After catch-up from write sets, statuses, outputs, id lists and state hashes are complete at once | Audit |
| `protocol.md` | Missing bytes give 503. The backfill survives `kill -9`, and every object then stays served | Audit |
| `storage.md` | A restart from intact, damaged or missing stored effects yields the same chain | Audit |
| `mempool.md` | A replacement pays 10% more than an unbundled rival and its descendants, which expire | Audit |
| `integrating.md` | A transaction may spend the outputs of one that is pending at the same node | Audit |
| `integrating.md` | `?pending=true` omits an output that a pending transaction of that node spends | Audit |
| `integrating.md` | After a skip, outputs are complete at once. Every block and transaction route answers 503, or as a node with the whole history does | Audit |
| `integrating.md` | A skipped transaction is never called invalid, pending, expired or unknown, also after a resubmission | Audit |
| `protocol.md` | `kill -9` during a snapshot's download, during or after its write, or during the backfill loses no admission. Nor does a second skip before the first is backfilled | Audit |
| `protocol.md` | After the backfill of a skip, every block, status, object and order of outputs equals that of a node that never skipped | Audit |
| `integrating.md` | A transaction whose script failed is `failed` in statuses and events, also if an earlier release confirmed it. Its outputs appear nowhere | Mixed load, upgrade |
| `mempool.md` | A transaction that a node reports as pending or on the chain never gets 400 or 425 there | Mixed load |
| `integrating.md` | The pending view lists no conflict and no invalid output. The pending feed reports every admitted payment, parents first, and `pending` before `included` or `retraction` | Mixed load |
| `operating.md` | An unready node names a cause; a partition gives `no_majority_evidence` or `no_quorum` | Mixed load |
| `storage.md` | A power loss loses nothing that was acknowledged. Formats 2 and 3 migrate to 4. A pruned node keeps every status | Power loss, upgrade, mixed load |
| `storage.md` | No honest pool equivocates after a crash, also with a damaged or missing `signatures` | Mixed load |

Not audited: latency and throughput at 2,000 tx/s (see the benchmarks), fee order, rate limits, backups, rewards, and a
really full disk on real processes. The audit fails writes with a file size limit instead.

## First pass

All process runs shared one host with builds, at up to 99% CPU, so their latencies mean little.

| Run | Load | Result |
|---|---|---|
| `surge bench scenarios/audit/outages.toml`: kill, empty disk, pause, 60/40 partition past k, kill of all | 10 processes, 39,750 transactions | Held; slowest convergence 6.0 s |
| `surge bench scenarios/audit/byzantine.toml`: all five attacks, clock skew, empty disk | 10 processes, 53,000 rows | Held; convergence 14.3 s |
| `audit/run.py`, all phases, in three runs | 8 processes, 33,235 confirmed payments, 363,548 answers of 200 | Findings 1, 2, 3 and 5 |
| `surge simulate scenarios/audit/long-outages.toml` | 20 simulated nodes, 2,000 tx/s | Finding 4 |
| `surge check-seeds --seed-count 250` | Simulated | Held |

| # | Finding | Reproduction |
|---|---|---|
| 1 | Two nodes with empty disks that reached only each other called themselves synced at height 0. They answered 404 for transactions that they had confirmed, and listed spent outputs | Phase `isolated_empty_pair`; `scenarios/audit/isolated-empty-disks.toml` |
| 2 | An expiry with `final: true` became `final: false` after `kill -9`, in 3 of 3 tries | Phase `conflict` |
| 3 | A node aborted when it could not write its log, as on a full disk | Phase `write_failure`; `surge node --config FILE 2>/dev/full` |
| 4 | At 2,000 tx/s, convergence took 62 s after a 30 s pause, 215 s after a 60 s partition and 213 s after a 120 s pause. The last two converged only after the load had ended | `scenarios/audit/long-outages.toml` |
| 5 | Right after a 70 s pause, a node answered 404 for a transaction that was confirmed meanwhile, in 1 of 4 tries | Phase `pause` |

`surge bench` passed on the code that had findings 1, 2 and 5. Its clients avoid a node that is down
or unsynced, and sample few statuses. The audit's clients keep asking, which is why both exist.

## Second pass, on 237eb5d

| Run | Result |
|---|---|
| `outages.toml` on processes | Held; slowest convergence 8.0 s. 1 of 39,750 rows was refused as invalid just after the partition; the cause was not traced |
| `byzantine.toml` on processes | Held; convergence 25.1 s; all 53,000 rows landed |
| `audit/run.py`, all ten phases, in three runs | Held: 16,560 confirmed payments, 194,260 answers of 200, slowest convergence 6.4 s |
| `long-outages.toml`, simulated | **Promise 4 is broken**: 217 s after the 60 s partition and 216 s after the 120 s pause. The 30 s pause now takes 16 s |

Findings 1 (7292215), 2 (7c241a3), 3 (ae403c3) and 5 (3fc7834) no longer reproduce. Finding 4 stayed
open: a node replayed every missed block. [Write sets](catch-up.md) later fixed it for outages of up
to about five minutes.

The fix of finding 1 has two limits, which `protocol.md` states. Such nodes give clients no answer,
but they do forge and vote. And a node trusts a stored checkpoint that is under two rounds old, so
isolated nodes on disks that recent may still answer from an old chain; that case was not run.

`surge check` replayed 42,016 transactions of a live node in 0.82 s of CPU, with its start. That
extrapolates to about 70 s of CPU for 3.6 million on this host; that size was not run.

## Third pass, from b7e8eb5

Write sets need a busy link, so `--slow-links` pads payments to 1.3 kB on 2 Mb/s links. All runs had
8 processes, on a 32-core host with a load average of up to 130.

| Code | Run | Confirmed payments | Answers of 200 | Result |
|---|---|---:|---:|---|
| b7e8eb5 | Six fault phases on slow links | 12,327 | 135,035 | Finding 6 |
| 8954d84 | All ten fault phases | 17,157 | 188,702 | Held; slowest convergence 13.6 s |
| 8954d84 | `write_sets`, `stored_effects`, `fee_replacement` | 16,906 | 181,857 | Held; 5.2 s after an 80 s outage |
| 8954d84 | Seven fault phases on slow links, `crash_loop` three times | 22,764 | 251,372 | Held; 35.3 s from two empty disks |
| 8954d84 | `isolated_empty_disk` four times | 4,658 | 57,291 | Held; 37.6 s |
| 055d400 | All ten fault phases, in three runs | 10,237 | 109,474 | Held; 6.6 s |
| 055d400 | `stored_effects`, `fee_replacement` and four fault phases on slow links | 10,770 | 122,963 | Held; 16.5 s |

**Finding 6.** Just after a restart, a node answered 400 to the child of a transaction that it had
admitted, in 2 of 2 crash loops. It served clients while a job still read its admissions from disk. A
deep rollback uses the same job, which may explain the untraced refusal of the second pass. A missing
input now gets 503 until that job ends (8954d84).

The 37.6 s were a tie between two forks of one height, whose blocks were over Δ apart. Praos leaves
such a tie to the next block, and no pool forged for 36 s. The leader schedule was not recomputed.

Three traps in `write_sets`:

- A 503 starts the repair of its block, which would hide a gap in the backfill. So the phase queries one
  block during the backfill, and afterwards requires every object at the first attempt.
- It first took the newest confirmed block for that query. That block can hold only data from before
  the outage, and the phase's coverage check failed twice. It now takes the newest block below the tip.
- Its clients are closed loop. On 055d400 the busy host slowed them to about 12 tx/s, so the backfill
  ended before the kill, and that coverage check failed. The phase was repeated with 1 Mb/s links and
  1,536 B of padding, and held, with convergence in 5.8 s.

Respelled copies of a scenario, a trace, a host list and a node configuration (155 files) caused no
crash and no silent misread; for the configuration, only acceptance was compared. CSV with semicolons,
tabs or an extra column is refused, with the expected header in the message.

## Fourth pass: snapshots

The phase `snapshots` makes three nodes skip under load. One is killed during its download and at
its write, one skips twice before its backfill ends, and one skips from an empty disk and is then killed
twice. This pass also read the code of the skip and most other changes to the node since 52513d4, so the phase,
unlike the others, was written with knowledge of the state machine.

| # | Finding | Found by | Fix |
|---|---|---|---|
| 7 | After a skip, `?pending=true` listed outputs that an older admission spends. It also lagged a restart or a rollback | Review; the phase fails on the older code | 67d7b6a |
| 8 | A resubmitted skipped transaction became `pending` if a loose bundle held a copy of its parent | Review | 67d7b6a |
| 9 | After a restart, the child of an uncommitted parent waited for the whole backfill | Review | 67d7b6a |
| 10 | A final expiry became `unavailable` during the backfill | Review | 67d7b6a |
| 11 | A peer could have the state of each new block flattened for a snapshot, and each kept its copy of the UTxO set until its confirmation | Review | 67d7b6a |
| 12 | A node accepted a chunk too large to pass on, for which its peers would have banned it | Review | 67d7b6a |
| 13 | The storage engine exposes a batch item by item if a flush ends during it. A final expiry removed the admission first, so a query could get 404 | The engine's source; not reproduced | 3bd2f53 |
| 14 | If the quorum stopped as a node returned, the node idled: convergence took 112.3 s, against 18.5 s by replay | Simulation | b455285: 65.3 s; 401253c: 59.0 s; 2bdafa0: 29.3 s |
| 15 | Two nodes that were cut off again right after a skip served clients with a confirmed block 7 deep, for k = 20 | Simulation | 7d01c6f |
| 16 | The store's UTxO snapshot could take frames from a map older than its height. The next start would have set the store aside | Review; the race was not reproduced | 5774faf |
| 17 | If the manifest or the directory of the merged transaction index was lost, the engine recreated it empty, and old transactions got 404. A lost or damaged table was detected | Test | 1e30f84 |

The simulations were 60 random scenarios of 10 nodes on 1 Mb/s links at half load, with
`snapshot_threshold_s = 0`, k of 2 to 20, epochs from 60 s, and up to three outages of up to 150 s
that followed each other within 40 s. One of them gave identical reports on one and three threads. On
2bdafa0 one had finding 15, and four still broke `converges`, all after an empty disk:

- Three had epochs of 130 s. The node replayed all but the last two, and then waited for the
  checkpoint of a skip. Replay alone took 47.6 to 58.8 s. With the default threshold two held, and one
  took 60.3 s.
- One had no quorum, and ties between forks that a gap of 41 s between blocks prolonged. It also fails
  without snapshots.

A history gap stays open for as long as no peer has its bundles, as when all of them prune.

### Verdict on 1e30f84

All fourteen phases ran to their end, each run on 8 processes. No promise was broken.

| Phases | Confirmed payments | Answers of 200 | Result |
|---|---:|---:|---|
| `conflict` to `old_disk` | 12,926 | 153,070 | Held; slowest convergence 2.3 s |
| `corrupt_disk` to `isolated_old_pair` | 8,063 | 101,092 | Held; 1.3 s |
| `snapshots`, `stored_effects` | 15,455 | 184,074 | Held, with skips of 8 to 43 blocks; 7.6 s after the last restart |
| `write_sets`, `fee_replacement` | 16,669 | 196,367 | **One check failed** |
| The same, with that check corrected | 18,823 | 220,734 | Held; 4.2 s |

`fee_replacement` required 400 for the replaced rival at the first attempt. It got 503, about 0.1 s after
the restarted node had synced, while the node read 400 admissions back. That is the documented fix of
finding 6. The check now retries 503 for at most 2 s, and the first other answer must be 400 (6296380).
A second reader accepted it as equally strict.

The outages of these phases last about 80 s at most, at under 50 tx/s. A backup during a history gap was only
read, not run.

### Changed tests

| Change | Verdict |
|---|---|
| A stalled lane may release for 35 s instead of 12 s | Follows the design, and its limit of 380 is closer to the expected count than 200 was. But "release stops" would also have held for an empty queue, so the test now requires a queue |
| `write_sets` was repeated on 1 Mb/s links | Valid: only its coverage had failed, and the repeat was harsher. But the script kept 2 Mb/s, so nobody could reproduce it. The phase now adds a load at a fixed rate |
| `partition-tenth-10-minutes.toml` bounds `healthy_node_latency_s` instead of `latency_s` | Omitting the nodes that are cut off matches the target. Omitting each row that got 400 during the partition is weaker: nothing checks that its input was on the other side, or limits the number of such rows. Read the figure with `healthy_node_row_count` |
| Test proposals declare the level that they pay for instead of 0 (ccfebf4) | As strict: the new rule forbids 0, no assertion changed, and a new test has both sides of the limit |
| The testbed takes `unavailable` for no answer | As strict as for 503. The drain waits for every backfill |

## Fifth pass: protocol version 2

The clients and the checker of this pass were new, written from the promises and the manuals. They share
no code with `audit/` or the testbed, and are not in the repository.

### Method

Seventeen phases ran side by side on one shared host, each on 4 to 9 processes with emulated 10 Mb/s
links. Most had 120 tx/s and k = 3; one had 1,500 tx/s, and one k = 20. The traffic had payments, chains
across nodes, conflicting spends, reference inputs, TTLs from 1 s, passing and failing Plutus V3 scripts,
invalid transactions and resubmissions. Clients recorded their exchanges with every node, ready or not.

| Promise | Check of the record |
|---|---|
| 1 | One confirmed block per height; each `confirmed` answer has the final position and depth k; no node retracts one; a replay on a model ledger finds no double spend |
| 1, liveness | After each fault, every node confirms a block that was forged after it |
| 2 | Each committed EB lists signers with 75% of stake, and no announcement commits twice |
| 3 | One state hash and one transaction list per block; a list of outputs at a block that was later confirmed equals the model's |
| 4 | Every node is ready at the winning tip within 60 s |
| 5 | Nothing refused lands; an admission stays known while its disk does, and ends confirmed or finally expired; a final expiry never lands |
| `integrating.md` | No 404, expiry, 400 or older list of outputs for what any node has confirmed; 200 for a pending transaction; events and the feed resume on any node, without a gap |
| `protocol.md`, `votes.md` | Nothing lands at or after its TTL under version 2; a minority is unready after 2.5 rounds |

Ten kinds of mutation of a record were each detected. The checker also found, on nodes that still ran
378f0d6, that release's known 400 for a pending transaction.

Not checked: the signatures of certificates, dishonest pools, power loss, a full disk, `cip164` and latency.

### Findings, on 8802bc2 to ccbe39a

| # | Finding | Outcome |
|---|---|---|
| 18 | Once a burst had ended, EBs left the first three bodies of a long chain to RBs, and so could select none of it | Fixed in ccbe39a |
| 19 | A partitioned minority restarted with its clocks 62 s behind, and took its last certificate for recent. For 5 s it gave 328 stale answers, mostly `unknown` for confirmed transactions | Fixed in 2875e5a. That left a stored certificate whose round began just after the start, fixed in a6d8592. Readiness after a start can now take one round more |
| 20 | Two pools restarted in a partition with their clocks an hour ahead, and forged. Once corrected, they were ready, but cast no vote and reported nothing | 4499e59 reports `future_slot_signed`. They still wait, because their vote for the future round could surround a new one |
| 21 | The [query benchmark](queries.md#collapse-on-a-busy-host) collapsed | e83dda9 |
| 22 | A child without a TTL stays `expired` without `final` if its node never had its parent's bytes on disk, and the parent is lost in a crash | Open, and documented in `mempool.md`. 5 of 1.6 million transactions in both passes |
| 23 | Admission validates 50 ms of work at once, so it answers 425 to about 3 of each batch of 10 transactions with 440 large references | Open. A client that retries landed all 600, within 20 s |
| 24 | Two nodes with one key displace each other's connections and rarely forge, so in 4 of 9 runs on cc94468 neither reported `duplicate_producer` within 90 s. The pool is in effect offline | Open. Only their peers see the displacement |

By argument, a node with neither a store nor a signing record can still take a peer's old certificate
for recent, if its clock is behind and it first receives that certificate in what it takes for its lifetime.

### Verdict on cc94468

No promise was broken: 827,132 transactions, of which 637,902 were confirmed, 610,868 of them in EBs,
15,457 with scripts and 7,200 with short TTLs; 5.2 million statuses. Two phases had finding 22.

| Faults | Slowest convergence |
|---|---:|
| Old or empty disks on 2 or 3 of 4 pools, also while the fourth is paused or down | 8 s |
| The same with the signing records, while the fourth runs | 9 s |
| Partitions of 2, 3 and 4 of 8 pools, changing ones, and an even one of 130 s | 4 s |
| Clock steps of -62 s to +1 h on one to all pools, also at a start and in a partition | 7 s |
| Pruning on every node, with a pause of 250 s, an old and an empty disk | 15 s |
| Snapshot sync, also killed, and from an empty disk across epochs | 19 s |
| `kill -9` of every node at once, repeatedly, also at 1,500 tx/s | 8 s |
| Rolling upgrade from 378f0d6, activation, then a disk of that release; lost disks under version 1 | 10 s |
| Random pauses, partitions, kills and lost disks | 5 s |

The checker changed three times. It first took `pending` and `included` in a minority for stale, but
neither is final. Its drain was shorter than the 180 s after which version 1 makes an expiry final. And
it now expects `future_slot_signed` in the phase of finding 20. In the first pass, a stray signal ended
the pause of 250 s after 187 s.

## Sixth pass: protocol version 3

This pass added the mixed load, six phases and `power_loss.py` to `audit/`. Their checks were written from the
manuals; the state machine was read only to fix a finding. The earlier clients send only their own
payments to their own node, so they could not have found 25 or 26. Nine kinds of mutation of a record were each detected.

| # | Finding | Fix |
|---|---|---|
| 25 | In a fee war of 80 s, nodes refused 393 resubmissions of transactions that they reported as known before and after. The traced one was `certified`, and got 425. The lookup before a 425 read the chain and the store, but not the bundles of other nodes | b24ea19 |
| 26 | A node that had admitted one of two rivals reported the other, from a bundle, as `pending`, and answered it with 400. That one could still land | d3a406e |
| 27 | A power loss in the first minutes of a devnet left `config.toml` and `genesis.json` empty, so no node started. `surge config` wrote them in the same way. Only `power_loss.py` tests the fix | 6be3c67 |
| 28 | After a restart, a replaced payment became `pending` again and was confirmed, and its replacement expired. Admissions of one slot were revalidated in an arbitrary order, so `fee_replacement` had passed before it failed on 1070411 | 0f5814b |

Finding 28 still occurred if the work budget deferred the revalidation of a costly replacement: 120 of 150 originals revived
in a test. Since 72c8c75, no expired transaction revives while any revalidation is deferred.

### Corrected checks

| Check | Correction |
|---|---|
| `snapshots` kills a node at a log line | bd2887a had renamed the line, so the kill came 60 s late, and the coverage check failed |
| A metric's value | It now includes labelled series. The count of equivocations had read as 0 |
| No block event lists a failed transaction | The mixed load fails scripts on purpose. Any other failure still breaks the check, and a confirmed block must list exactly those |
| No node reports `duplicate_producer` (new) | The two pools that the phase makes equivocate are exempt, because their report is true |
| No pool signs twice (new) | It now runs throughout the mixed load, and reads only the equivocations. Its draft also read bans and conflicting blocks, which are no evidence of that; it had not failed |

One upgrade run was void: a restarted node could not bind its API port, on a host whose ephemeral ports
start at 16,384 and so overlap those of a devnet.

### Verdict on 6df9cfc

No promise was broken in 16 runs of 8 processes each, on one shared host. **One coverage check failed.**

| Phases | Confirmed transactions | Statuses of the mixed load | Slowest convergence |
|---|---:|---:|---:|
| `conflict`, `crash_loop`, `empty_disk`, `isolated_empty_disk` | 10,546 | | 4.5 s |
| `fee_replacement`, six times | 18,254 | | 4.5 s |
| `snapshots`; `write_sets`; `stored_effects` | 59,948 | | 11.8 s |
| Upgrade from 378f0d6, activation and replay | 23,421 | | 33.8 s |
| The same from 2b63fc7 | 15,750 | | 24.1 s |
| `crash_loop`, `empty_disk` | 20,861 | 109,159 | 22.3 s |
| `corrupt_disk`, `old_disk` | 16,472 | 90,844 | 10.7 s |
| `pause`, `write_failure` | 20,434 | 100,252 | 12.1 s |
| `isolated_old_pair`, `isolated_empty_pair` | 16,697 | 90,030 | 18.4 s |
| `partitions` | 25,780 | 130,712 | 6.3 s |
| `cpu_shortage` | 18,199 | 96,325 | 13.2 s |
| `fee_war`, with 6,180 answers of 425 | 14,148 | 84,866 | 5.0 s |
| `signature_log`, `equivocation` | 21,896 | 116,905 | 4.6 s |
| `pruning`: **coverage failed** | 25,567 | 123,260 | 22.5 s |

In `pruning`, no client had got 410 when the last fault came, 170 s into the chain. Afterwards, only the node on the empty
disk answered 410. The phase is too short: a store keeps bundles for over 311 s, and bodies for two epochs of 80 s. Its
two earlier runs passed, but were also too short to delete a bundle. So this pass says little about pruning.

The phase now waits six minutes first. In one run on 2b5709c, clients got 410 2,761 times, and every check held but one:
**the node on the empty disk converged in 108 s, not 60.** It logged no download of a snapshot. Its link had 2 Mb/s, the chain was six
epochs old, and one peer had the whole history. [catch-up.md](catch-up.md#many-small-ebs-and-one-peer-with-the-history) has the causes. On 04e7651, the unchanged phase passed twice, with 49 s.

### On 1070411

Two changes to the mempool separate this commit from 6df9cfc. All the runs above were also made on it, and only finding 28
broke a check. These two were not repeated on 6df9cfc:

| Run | Result |
|---|---|
| Three machines, each with a devnet of 8 pools at up to 480 tx/s, lost power together twice. One was still funding its clients at the first loss | Held: 214,438 admissions all became final, and no store was set aside |
| `surge bench` with 8 processes at 2,000 tx/s for 200 s: equivocation, a pause, a partition, and `kill -9` of all | Held: all 400,000 landed; slowest convergence 7.2 s |

The check of the signature log is weak. A node signs nothing for a slot before its start, so only a clock that
also steps back would expose a lost entry, and no phase does that. No power loss hit a network that spans machines.

## Seventh pass: protocol version 5, with the minimum gap

A model that wrote none of the node added `observers.py`, `wallet_record.py`, `proofs.py`, `gateway_pool.py`, `twins.py` and overlapping random faults. Ogmios followers supply the blocks of
every fork, from which a model ledger gives the expected answer of each other interface. Fifteen mutations of a record were each detected. All runs had a gap of 8 slots, k of 2 to 6, and 3 to 13 processes
on four cores of a host with a load average of 50 to 120. The load was 50 to 150 tx/s, so no figure here is a benchmark.

### Promises and verdicts

| Promise | Check | Verdict |
|---|---|---|
| 1, 3: a confirmed transaction keeps its position; one order and one state hash | The mixed load's record, under crash loops, pauses, partitions, and empty, old, corrupt and failing disks | Held |
| 1: under 50% of stake cannot undo a confirmed block | Twins with 44% of stake, in three runs of 5 to 7 minutes: before checkpoint steps, with them, and with the cool-down's exemption | Held at 728 heights. The control with 50% confirmed two chains within 100 s |
| 2: 75% of stake per EB, and one body per announcement | The listed signers of each committed EB; two equivocating pools, with echoes | Held |
| 4: convergence within 60 s | After every phase | **Broken: findings 29 and 30.** Otherwise at most 55 s on 2 Mb/s links, and 27 s on 10 Mb/s |
| 5: refused or pending, with a status | The record, and resubmissions through Ogmios and `/api/submit/tx` | Held |
| Ogmios gives one chain, resumes on any node, and rolls back no confirmed block | One follower per node, and one that moves | Held |
| Ogmios's state and mempool, Kupo's matches and spenders, Blockfrost's balances and histories, and pinned pages from several nodes are those of one current block | The model ledger | Held |
| Both feeds and subscriptions give each transaction once, in order, across nodes, rollbacks and changes of the addresses | The model ledger | Held |
| A confirmed transaction has a proof of its final block and outcome. No altered proof passes | `surge verify` from the genesis, across ten epochs and after snapshots; one altered copy of each proof | Held for over 650 proofs |
| A gateway pool acts as one node: it reads its writes, admits one of two rivals, keeps each 200, and never lands a refusal | Each request to a random one of 3 or 5 members, under kills, pauses, cut links, and empty and old disks | Held in three runs, with 57,600 admissions |
| Under 75% of stake cannot restart the chain | `restart combine` with half of the stake and with a repeated signature; `restart install` with 14 forged files, one of them also on an empty disk | All refused, and no store was discarded |
| A restart by 75% works as documented, also after a reset under the previous release | `audit/restart.py` | Held |
| Coded bundles give the exact bytes after restarts, forks and catch-up | The same records, on builds with the codec | Held |
| Snapshots, write sets, stored effects and replacements survive `kill -9` | Their four phases, on 8f63afb9 | Held; 47,868 confirmed payments |
| A chain survives a loaded rolling upgrade from 7a509e5, version 5 and a gap | `audit/upgrade.py` | Held, to 64ab63cc and to f4b7df10; slowest convergence 29 s |

### Findings

| # | Finding | Outcome |
|---|---|---|
| 29 | A node that had missed many full ranking blocks [replayed them](bugs/replay-estimate-omits-bodies.md) instead of taking a snapshot | Fixed |
| 30 | With a gap on 2 Mb/s links, a fee war started a fork storm that outlasted it: 300 blocks for 120 heights, and a minute without confirmation. The simulator reproduces it, so the host is not the cause: 68% orphans, no certificate and a stake bound of 13.5%, against 10% orphans without a gap. Links of 4 Mb/s held | Fixed in 834d7235. On f4b7df10 the simulation has 30% orphans and a bound of 47.9%, and the phase converges in 4 s |
| 31 | Seed 1399 [banned a faulty pool rightly](randomized-seeds.md#a-ban-at-a-change-of-timing) | The testbed is fixed |
| 32 | Seed 20896 breaks `deep_blocks_confirm` on 8f63afb9, with protocol version 4, k = 1 and overloaded links of 3 Mb/s. From an epoch boundary on, a pool that the quorum needs gets certificates 5 to 11 s late | Not traced. The seed passes on later code, which need not mean that it is fixed |

One of the 1,200 seeds from 20,000 on failed on 8f63afb9, and none of the 400 from 30,000 on with the codec. The host had no time for more.

Of the 98 scripts that reproduce earlier bugs on real processes, 83 pass on 8f63afb9, two of them in a second run: one had too few ports, and in the other a node took over 30 s to exit on SIGTERM while over 30 nodes shared
the four cores. Two fail as on 7a509e5: the cool-down under plain Praos, and convergence with inline datums. Thirteen end in their set-up. Four of those call the removed reset, two need older releases,
one starts a chain without a signing record, and one never reached its timing. In three, the node now refuses the transaction or the genesis that they need, or its nodes exit at the start. Two did not get their load
admitted in time, which was not separated from the host's load.

### False alarms

| Alarm | Cause |
|---|---|
| Nodes computed another state hash after a restart | The executable had been replaced by another unreleased build during the run. The same phases held on one build |
| A proof did not lead to the genesis | The request named no anchor, so a node that had started from a checkpoint sent the committees that it had, as documented |
| A member of a gateway pool reported a balance of no known block | It was cut off from its peers, and answered from its own block, which no follower had seen. That block had the height that the pool guarantees. Each member now has a follower |

### Not checked

Latency, throughput and the 2 s of a pool's failover; prices and fee order; readiness for wallets, proxies, tokens and rate limits; the SDKs; Plutus V1; pruning with the new interfaces; power loss; relays and gateways
without stake; clock faults; a trusted checkpoint; and proofs after a restart of the chain. The twins run honest code, so they withhold no certificate on purpose. They started cool-downs, but never reached the exemption, which only
its model check and node tests cover. Nobody forged a proof with stolen keys, and the verifier was only read.

## Eighth pass: the final code

Another model that wrote none of the node added `cool_down.py`, `prices.py`, `proxies.py`, `anchors.py` and `restart_quorum.py`, and ran every script but `power_loss.py` on 4ca5ec7b.
The runs that repeat a phase, and one run of the twins, include the fix of finding 33.
Most runs had 8 processes and k = 2, and five of them shared 8 to 11 cores with the scripts of earlier bugs, at a load average of 30 to 115. So no figure here is a benchmark.
The clients saw 198,000 of their chained payments confirmed, and got 2.4 million answers of 200.

**No admitted or confirmed transaction was lost, moved or undone.** One interface gave a wrong answer (finding 33), and four other checks failed (34 to 37). The worst that remains is 37.

### Promises and verdicts

| Promise | Check | Verdict |
|---|---|---|
| 1, 3: a confirmed transaction keeps its position; one order and one state hash | All 21 phases of `run.py`: crash loops, pauses, partitions, equivocation, and empty, old, corrupt and failing disks | Held |
| 1: a confirmed transaction is k deep | The `depth` of each final status | **Broken for 1 s: finding 35** |
| 1: under 50% of stake cannot undo a confirmed block | Twins with 49.9%, on both sides of a moving partition, from old disks and signing records, with epochs of 30 or 50 s | Held at 484 heights, and at 1,119 on df4c3693. The control with 50% confirmed two chains within a minute |
| Under 75% of stake cannot restart the chain | 74.9% signs; five forged files go to a pool with its store and with an empty disk | Held. `install` refuses what it can verify. After the others the node answers only 503, and no store was discarded. The control with 75.0% undid the blocks |
| A restart by 75% works, also after a reset under 7a509e5 | `restart.py` | Held |
| 2: 75% of stake per EB, and one body per announcement | The listed signers of each committed EB; two equivocating pools | Held |
| 4: convergence within 60 s | After every phase | Held: at most 14.3 s, and 22.3 s in the upgrade. At 2,000 tx/s, 23 s after a pause of 200 s, but **103 s** after 100 s with inline datums, a known issue |
| 5: refused or pending, with a status | The record | Held, but **admissions can wait for many minutes: finding 37** |
| Ogmios, Kupo, Blockfrost, pinned pages, both feeds and subscriptions agree with one chain | The model ledger | Held, apart from two answers that the model could not check (see below) |
| The pending feed reports a parent before its child | Each connection's events | **Broken: finding 33**, fixed |
| A confirmed transaction has a proof, and no altered one passes | `surge verify` | Held for 1,060 proofs |
| A gateway pool acts as one node | `gateway_pool.py` | Held, with 23,709 admissions |
| A node starts from a checkpoint behind peers that all prune | Relays under load: from the genesis, from recent and old checkpoints, with five kills, and after a pause of two epochs. A pool then had to vote | Held: ready after 3 to 11 s, and right from the first answer. With 200,000 outputs, 15 s |
| A node with a wrong checkpoint answers nothing, and says why | Four wrong checkpoints | It answered nothing. **The cause is wrong in one: finding 34** |
| One crash in a partition does not stop confirmation | `cool_down.py`, and the script of that bug | **No longer promised.** On df4c3693 the first crash was exempt, and the second began a cool-down. f8451660 removed the [exemption](cool-down-exemption.md), so the first stops confirmation for three hours |
| A cool-down undoes nothing, survives a lost disk and leaves nodes ready | `cool_down.py` | Held |
| An unpaid fee moves no price | Cut-off nodes admitted 1,800 transactions at 70 times the minimum fee, whose roots lost a conflict | Held. No price at a block of the final chain moved |
| Nodes with one tip have one price | Every node's `/v1/fees` in a fee war | **Broken: finding 36** |
| A named proxy passes its clients' addresses, and no header evades or steals a limit or shows the operator's routes | Forged, repeated and chained headers, IPv6, untrusted senders and a reload | Held. The script plays the proxy; `tests/clients` runs nginx |
| A chain survives a loaded rolling upgrade from 7a509e5, version 5 and a gap | `upgrade.py` | Held |

### Findings

| # | Finding | Outcome |
|---|---|---|
| 33 | In `cpu_shortage`, after a rollback, the pending feed reported two children before their parents, which had moved to an EB whose bundle the node lacked | Fixed in a86af6af, with a test. The feed's order held in two repeats on that code |
| 34 | Behind pruned peers, a node with a wrong recent `trusted_checkpoint` reported only `catching_up`, and downloaded a snapshot every 9 s | It now reports `history_conflict`. Without `committees` it reports `blocks_unavailable`, and only its log names the checkpoint, so `anchors.py` fails |
| 35 | After a partition, a node's executed tip fell back to its confirmed block while it switched forks. For 1 s, a confirmed transaction had `depth` 1. Its status and position were right | Open. It needs a switch of forks about k deep, and was seen in one run |
| 36 | At one tip, prices differed at 2 of 16 and at 23 of 44 priced blocks. A node that has restarted recommends no surplus for up to 10 s, because it compares the few blocks that it has executed with the capacity of a whole period. Near that threshold other nodes also differ between zero and the price, and otherwise mostly by 2% | Open, so `prices.py` fails. Prices are advisory |
| 37 | After a fee war on 2 Mb/s links, admitted transactions wait for minutes, although admission allows 40 s | Open; see below |

Five fee wars ran on the final code, and two of them missed the check's limit of 180 s. In one, a payment waited 257 s. The other ran on a quiet host, where the closed-loop clients send more.
There the oldest payments were still queued after 480 s, each node's pending count kept growing to between 4,000 and 11,000, and nodes mostly answered 200. Two equivocating pools and restarts of all nodes followed.
The queues drained only once the load had stopped, which also missed its limit of 180 s. No node then had a pending transaction.

Two pairs of runs, side by side with df4c3693, passed that check and showed no regression: in one pair the longest waits were 181 s, and 188 s on the older code. The other pair's metrics suggest the cause, on both builds.
The war stops certification for 80 to 100 s. Nodes take that for an outage, predict no wait, and admit into a backlog that only spare capacity drains. That was not traced in the runs that failed.

Two checks of `pruning` failed without a wrong answer that could be shown:

- The node on the empty disk converged in 14 s, but its backfill from the only peer with the history took about 200 s. Its client got the documented 503 meanwhile, and missed the limit of 180 s.
- One balance matched no known block. The node's tip was then a block of its own, which was orphaned before a follower saw it. The value lies between those of that block's parent and its sibling.
  The longest fee war had such an answer too, also at a tip that no follower saw. Neither value can be verified.

### The scripts of earlier bugs

Of the 98, 84 pass, two fail as on 7a509e5 (the cool-down, and convergence with inline datums), and twelve end in their set-up. In each of those the script's assumption is outdated:

| Scripts | Assumption | With an adapted set-up |
|---|---|---|
| 4 | The command `reset-signing-record` | Pass with `surge restart` |
| 2 | A node admits a registration whose pending parent has registered the same key. It now answers 400 | Pass with a rival registration and a gap of 15 s |
| 4 | A transaction stays pending for seconds. With the default gap, a block decides it first | Pass with a gap of 15 s |
| 1 | A pool votes on a chain that is 100 days old, without a signing record and with changed keys | Passes after a restart of the chain |
| 1 | A genesis may limit a body to less work than one transaction | None: the node refuses that genesis, which is the fix |

Four that ended in their set-up in the seventh pass now pass unchanged: two had lacked builds of older releases, one its timing, and one the CPU for its load.
One of those passes says nothing, because it calls `pool endorse-version`, which no longer exists. The script that restores damaged backups ran with more ports than its runner gives it, because it needs about a hundred.

### Errors of the audit itself

- The twins' control first confirmed nothing twice: rounded stakes left each side just under 75%. Stakes are now exact, and the run begins with a partition of 45 s.
- The first forged restart files were refused only because they were malformed. The script now checks that they parse.
- `proxies.py` expected a rate limit if a trusted proxy names no address. The node answers 400, which is safer, and the script now requires that.

### Changed tests since df4c3693

| Change | Verdict |
|---|---|
| Two tests of the cool-down's exemption are deleted, and two others now expect their failure | Weaker, as the promise is. A new test has the attack that the exemption allowed. The two known-issue tests under plain Praos went too; the rule is now the same under both |
| A node that joins a gateway pool releases its earlier admissions | Stricter. The old test asserted that a restarted follower does not |
| The link attacks run one seed instead of searching five | Stricter: the same limits, and the attacker must announce |
| The test of an equivocating tip has more load, and dependency chains | Stricter |
| The testbed's traders retry a cancellation until its order is in the chain | No limit changed, but this lowers the misses of exchange scenarios without a change to the node. Their figures are not comparable with earlier ones |
| The sibling attacker drops elections of another nonce | As strict: those blocks were invalid |
| The mempool's tests moved to its crate, and twelve tests were renamed | No assertion or number changed |

### Not checked

Latency and throughput; power loss; the SDKs; clock faults; relays in front of a producer; a lying peer during a start from a checkpoint; a checkpoint with the right block and wrong `committees`; and more than 200,000 outputs.
The twins run honest code, so they withhold no certificate on purpose.

## Decisions in the checker

**Objects, not a list of transactions.** `/v1/blocks/{height}/raw` lists transactions without
manifests or bundles, so nothing ties them to the certified hash, and a node that applied the other
body of an equivocation would pass. The route `/objects` was added for that reason.

**Convergence at all times.** The check bounds every period in which a connected node lacks the
common tip, not only the one after a fault. This needs no rule for overlapping faults, and it also
catches a node that converges once and then falls behind.

**Short epochs.** 5 of the first 120 seeds broke `deep_blocks_confirm`. All had epochs of 12 s, and a
checkpoint advances by at most one epoch. The genesis now requires three rounds per epoch. A first
change also lengthened the timeout by the node's current lag in epochs (9b9f873). The review
rejected that, because it excuses a node that keeps falling behind. Only the epochs that are
unconfirmed when a quorum returns now count (4c9fcd3).

Accepted in review, as no weaker than before: a node without any running peer need not converge; a
status sample is compared with the admission before it; the pool test's load is open loop.

One later change does relax `converges` (5d5e8a0). If every running node has restarted and no quorum
votes, the nodes must still reach the common tip, but need not serve clients. The review accepted
it: promise 4 asks for convergence, and such nodes cannot tell their state from that of finding 1.
The price is availability. As a side effect, the report can list one lag twice.
