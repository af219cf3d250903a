# Runs on real machines

One node per one-core virtual machine, in three regions, with the 10 Mb/s cap, 30-300 ms and 0.05%
loss applied outside the process, and an MTU of 1,500. A network tunnel took 15-20% of each core.
Clients that fail over to another machine share its capped link, which the real deployment would not
make them do. The load is 2,000 tx/s. Several changes went into each run, so a row does not isolate
one gain.

| Run | Machines, surge | Refused | p50 | Within 60 s | Adoption p50, p95 | Orphans | Convergence after power loss; after a 30 s pause |
|---|---|---:|---:|---:|---|---:|---|
| 1 | 12, 200 s | 27% | 105.9 s | 38% | 1.38, 3.97 s | 6.7% | 32 s; 9 s |
| 2 | 60, 330 s | 3.2% | 31.4 s | 84% | 1.17, 2.29 s | 13.9% | 197 s; 35 s |
| 3 | 60, 290 s, read before it had drained | 1.0% | 27.6 s | 96% | 0.29, 1.35 s | 3.1% | 74 s; over 85 s |
| 4 | 60, 250 s, then power loss on all | 3.7% | 27.6 s | 86% | 0.31, 8.66 s | 2.3% | 91 s; 25 s |
| 5 | 600, 1,800 s | 36% | 36.9 s | 62% | 0.30, 0.62 s | 4.3% | 125 s; 28 s |

Each of these runs missed the p99 of 60 s. None broke a safety promise.

## Run 1: the core was the limit

The cores were 80-99% busy. The simulator had predicted no trouble, because it models a node with
several cores. Shares of one core in profiles before and after the changes, the latter from run 2:

| Cost | Before | Change | After |
|---|---:|---|---:|
| Each host built all rows while it sent its own | 15% | Prepare the shard before the start | about 1% |
| Kernel work for 35 syncs a second | about 16% | Group commit for admissions: 4 a second | about 4% |
| A hash lookup in each of 60 ledger layers | about 8% | One hash, and a Bloom filter per layer | under 0.5% per symbol |
| The system allocator | about 7% | mimalloc | about 1% |

## Run 2: restarts and drafting

The cores were about 60% busy. A restarted node needed 37 s to apply its 20 unconfirmed blocks again,
mostly to verify signatures, and by then was too far behind to catch up before the surge ended.
Restoring stored bundles without verifying them again cut that to 11-16 s. Drafting moved ahead of the
slot ([chain-and-lane.md](chain-and-lane.md)), and a commit stopped looking up every input again:
100 ms to 25 ms per block.

## Run 3: starved requests and needless full bodies

Missed blocks were requested at the lowest priority, and stalled. About one block in five had a full
body, and only those were slow: 1.0-1.4 s against 0.3 s. The mempool took any bypassed EB for a stalled
lane and filled the next body. Now only the loss of the whole branch counts.

## Run 4: overlapping recoveries, and power loss on all

The paused nodes still trailed when others lost power, and 13 healthy nodes then began to answer 503.
The adoption figure is that of the trailing nodes. After power loss on all 60, every node was at the
common tip within 21.5 s and no admitted transaction was left unresolved. The records were read before
the final status queries, so the checker could not confirm every status.

## Run 5: 600 machines, commit 8f7fcc8

| Surge time | 425 answers | Invalid | Landed after 60 s | p50, p99 of those that landed |
|---|---:|---:|---:|---|
| 0-100 s | 0 | 0 | 774 | 30.9, 58.8 s |
| 100-200 s | 0 | 0 | 3,549 | 30.9, 61.8 s |
| 200-300 s | 0 | 0 | 0 | 30.8, 44.0 s |
| 300-400 s | 2,773 | 0 | 3,144 | 30.8, 65.1 s |
| 400-500 s, power loss at 456 s | 3,820 | 122 | 4,416 | 31.0, 80.9 s |
| 500-600 s | 12,000 | 4,203 | 8,864 | 39.0, 86.9 s |
| 600-700 s | 17,633 | 12,061 | 2,662 | 30.9, 70.0 s |
| 900-1,000 s, after the pause | 60 | 45,051 | 16,302 | 34.3, 69.3 s |
| 1,700-1,800 s | 0 | 186,923 | 0 | 24.0, 34.1 s |

Each interval has about 198,500 recorded rows. The checker replayed 354 blocks, 442 certificates and
2,340,650 transactions without a violation. Three things went wrong.

1. **One entry node fell behind before any fault.** It had 10,483 of the late rows of the first 455 s,
   about nine in ten, and gave the first 425 answers. After the power loss five others joined it.
   The records rule out its process's CPU. A simulation reproduces the failure through the fetch order and
   the release window ([mempool.md](mempool.md#a-busy-entry-node-with-little-stake)).
2. **The load destroyed itself.** Three machines were lost, with their records and their unsent rows.
   A transfer merges payments that other traders sent at least 75 s earlier, so each missing row
   invalidated later ones, and the share grew until 94% of the rows were invalid. The pause and the
   equivocation therefore ran at a reduced rate. This went unnoticed until the end, because one host
   was sampled early and none in the last 20 minutes.
3. **Convergence after the power loss** took up to 125 s. An outage of 10 s, a start and a replay on
   one core together exceed the lag that the spare link can repay in a minute.

Over a third of the announced EBs were bypassed in the first ten minutes, against a quarter on 40
processes. The likely cause is that an EB references bundles that are still spreading, so the next
producer has not validated it yet.

**Before the next large run:** give every row a second host that sends it if the first is silent;
reproduce the slow entry node in the simulator with a CPU limit; fetch live bundles during the replay;
watch the refusal count of every host each minute.

## Runs 6 and 7: both chain rules on 12 machines, commit 4b85a9a

Transfers only, 150 s, no faults. `pipelined` landed all 300,075 rows with a p99 of 36.9 s, on the
kind of machines on which run 1 had failed. `cip164` landed 457 tx/s on a chain of only six blocks.

The simulator gave nearly the same latency, but an adoption p95 of 0.23 s against 1.16 s. The real
chain had several full bodies and the simulated one hardly any; they had different leaders, and the
reason for the full bodies was not traced.

After run 7 one machine was replaced by an empty one, which had no cap of its own. It answered 503,
fetched 84 MB in 74 s, and then had the tip and state hash of another node.

## Runs 8 to 10: the surge lands

Changes since run 5: [write sets and compression](catch-up.md), a larger share for a
[busy entry node](mempool.md), a [deeper byte budget](announcement-and-budget.md), a
[faster restart](node-performance.md) and [backup hosts](sharded-load.md) for the load. Each run had a
power loss, a pause and an equivocation, and refused nothing.

| Run, commit | Machines, surge | p50 | p99 | Adoption p95 | Wire | Convergence after power loss; after the pause |
|---|---|---:|---:|---:|---:|---|
| 8, d27229d | 12, 170 s | 25.7 s | 59.3 s | 0.98 s | 0.834 | Not measured; 4.2 s |
| 9, 163758d | 60, 210 s | 27.3 s | 47.7 s | 0.60 s | 0.891 | 8.3 s; 6.2 s |
| 10, 7e2db73 | 600, 1,800 s | 27.3 s | 45.5 s | 0.69 s | 0.892 | 33.8 s; 1.2 s |

Runs 8 and 9 were ended once every row had landed, before the last confirmations. Run 8 had a gap of
30 s between two blocks, which also covered its power loss.

In run 10 no interval of 100 s had a p99 above 55 s, and no node answered 425. The simulator predicted
p50 26.9 s, p99 45.3 s and a wire ratio of 0.889 without faults. Its adoption p95 ranges from 0.28 to
0.60 s, below the real one; it gives each node several cores.

- The 1.2 s after the pause is the first time at the tip. Only two blocks were forged in the first 19 s
  of the pause. The nodes then fetched nine pending EBs as write sets.
- One machine was lost after its tenth minute. Its backups sent its later rows, and saw 2,000 rows land
  whose own records were lost.

## Runs 11 and 12: 1,008 nodes, and a region that could not catch up

Run 11, at b7e8eb5, had 18 nodes on each of 56 machines with 8 cores, which were 75-99% busy. The first
five minutes had a p99 of 46.9 s. Then 216 nodes were cut off for 60 s, and **promise 4 broke**: the
slowest converged 64.8 s after the partition healed. Nothing confirmed was undone.

During the partition the region had refilled its peer slots from itself. Afterwards, three quarters of
its nodes had made no progress in 25 s, because a node without the bundles could not serve their write
set, and each depended on its own few links to the outside. No earlier test had a region much larger
than a node's peer count.

Nodes now relay the segments that they have received, fetch them in random order, and work on four EBs
at a time (055d400). The three were measured together.

| Network | Before | After |
|---|---:|---:|
| `region-partition.toml`, 200 simulated nodes | 124.6 s | 12.0 s |
| The same on 200 processes, on five machines (run 12) | | 21.8 s |
| 1,008 simulated nodes at 2,000 tx/s | | 12.9 s |

## Run 13: run 11 again, commit 3bd2f53

The same scenario and seed had 12 nodes on each of 84 machines. The median machine was 73% busy at its
peak and the busiest 91%, which sets the report's CPU warning. The code and the CPU both changed, so the
run does not separate their gains. `surge check` found no violation.

| Run | Convergence | p99 of the first five minutes | Adoption p95 | Peak memory |
|---|---:|---:|---:|---:|
| 11 | 64.8 s | 46.9 s | 1.04 s | 546 MiB |
| 13 | 20.0 s | 46.3 s | 0.67 s | 337 MiB |

Every row landed. With the clients of the cut-off region, the p99 of the whole run was 98.6 s.

## Every scenario on 30 or 40 processes

One machine runs one such network at a time, so most scenarios had only been simulated. The presigned
load could not run them on several machines:

- It resends refused rows, because later rows spend their outputs. That distorts an overload.
- It sent copies and rivals to the sender's own nodes. That is fixed.
- The host list shuffled the stake, so `entry_nodes = [29]` no longer named a small pool or the relay.

`surge hosts bench` therefore sends a live load from one further machine, with the clients and checks
of `surge bench`. Emulated links do not cap HTTP, so this costs the nodes no bandwidth. It kept up with
10,000 tx/s. Up to 35 networks ran side by side, each on two to six machines.
The git history of `docs/benchmarks.md` has the figures. No completed run broke a promise.

### Misses follow long gaps between blocks

| Scenario, seed | Missed p99 | Gap that the late rows waited through |
|---|---|---:|
| `bursts`, 329 | 69.5 s | 51 s |
| `duplicates`, 304 | 60.8 s | 41.75 s |
| `gateway-crash`, 306 | 66.3 s for settlements | 35.25 s, soon after the crash |
| `fork-switch`, 1 | 61.4 s for settlements | 16.25 s, during the partition |

A gap of 51 s has a probability of 1 in 35,000, so a leader that failed to forge was the first suspect.
But the simulator, given the same start time, has the same gap and the same p99 of 69.5 s. Of 4,891 gaps
in these runs, 645 exceeded 10 s, 93 exceeded 20 s and 16 exceeded 30 s; the lottery predicts 629, 81
and 10. In a surge of four minutes, 1% of the rows are 2.4 s of load, so one gap above 40 s decides the
p99. The three 30-minute surges had 49.3, 39.8 and 39.9 s.

### Full bodies

A scenario that withheld the quorum for 15 s of every minute filled no body beyond the two at the start
of the surge (added in 23970ea, then removed). `no-quorum` and `conflicting-10-percent` fill many. Over
all runs, 56 bodies above 80 kB were forged while the links carried at least 6.5 Mb/s. They reached 95%
of stake in 0.83 s at the median and 1.23 s at p95. Two exceeded the budget, with 1.27 and 2.33 s.

### Costs that the simulator does not show

- **Forging.** In `conflicts` at 383011b, 29 of 305 drafts took over 50 ms of wall time, and the longest
  168 ms. Only 99 of them took over 20 ms, so about three in ten large drafts miss the target.
- **A sole gateway** took 0.47 to 0.63 cores in four runs.
- **Overload** peaked at 684 MiB at 53362f7, 598 MiB at 325a62e and 548 MiB at 3bd2f53.
- **Sampling hides memory peaks.** The report reads the resident set every 10 s. The kernel's high-water
  mark was typically 10 to 40 MiB higher, and once 105 MiB.

### A cut-off group strands its clients

A single cut-off node answers 503, and its clients fail over: about 0.1% of the rows were lost in ten
minutes. A cut-off tenth of the stake keeps serving on its own fork, and 9-12% of the rows were refused or
expired. In one run, 130 s after healing, 5% of new rows still failed, most likely because the
generator keeps spending the outputs of expired ones.

## Protocol version 2 on one-core machines

The set-up is that of runs 8 to 10. The simulator had predicted a p99 of about 15 s for every row.

| Commit | Machines, surge | EBs certified | p50 | p99 | Δ | Convergence after power loss; after the pause |
|---|---|---:|---:|---:|---:|---|
| b5e7c31 | 12, 130 s | 34 of 69 | 25.6 s | 51.1 s | 3.21 s | 6.7 s; 16.2 s |
| a04d9ee | 60, 170 s | 41 of 106 | 123 s | Miss | 1.74 s | 7.7 s; 7.9 s |
| 7bdda90 | 60, 205 s | 196 of 244 | 7.4 s | 23.5 s | 0.45 s | **65.2 s**; 53.2 s |
| cd904f7 | 60, 1,500 s | 1,186 of 1,549 | 8.2 s | 18.8 s | 0.50 s | 43.6 s; 27.9 s |

The first three were read before they had drained. The second collapsed after a minute, before any fault:
39 of 58 drafts were late, producers bypassed EBs that they were still validating, and one node bundled 70%
of its transactions again. [scarce-cpu.md](scarce-cpu.md) has the fixes. The third broke promise 4, because
catching up was bound by the CPU. Its p99 comes from one gap of about 20 s between blocks.

The wrong guess was that a design tuned in the simulator would carry over. The simulator gives each node
several cores, as run 1 had already shown. Run on 12 machines before tuning anything. The failed rehearsals
are why 600 machines were not tried.

## Power loss on all machines, with the minimum gap

**The question.** Emulated links and killed processes keep the page cache and have no real packets. With 10 Mb/s caps outside the process, an MTU of 1,500 and a power loss on every machine
that drops unsynced writes, does this code keep every promise and land the surge again? Twelve machines of 4 cores run `scenarios/full-size/power-loss.toml`, each with its share of the load.

**The run** took 5 core-hours, at `017e3858` with the parallel search of a write set's inputs. **Every promise held**, and all nodes had converged 2 s after they were started again. Nothing that was admitted expired.

| Period | p50 | p99 | Missed |
|---|---:|---:|---:|
| 90 s without faults | 2.16 s | 3.62 s | 0 of 180,259 |
| From 57 s after the return | 2.19 s | 4.02 s | 0 of 139,352 |
| The whole run | 2.37 s | 26.8 s | **3,855 of 480,000** |

Δ was 0.24 s, and the busiest node sent 6.3 Mb/s and used 0.43 cores and 238 MiB. The load generators lost their power too, and then sent the rows of the outage at once. The p99 was below 5 s again 40 s after the return.

**Three nodes refused rows**, from 7 to 27 s after the return, although the links drained that burst within 45 s. Their windows were about 35 kB then, and those of four other nodes 77 to 98 kB. A node bounds its queue by its own
window, so those with a small window and a large load reached their limit while the network had room. Five more nodes had windows as small, and less load. This is open.
