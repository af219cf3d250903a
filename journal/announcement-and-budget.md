# When to announce, and what the byte budget counts

Three problems had one design behind them: an EB at each RB and every 4 s after it, as large as a
12 MB token bucket allowed. Figures are **simulated**, on 40 nodes at 2,000 tx/s for ten minutes, unless
stated. A changed genesis has other leaders, which alone moves p99 by 10 s or more.

## Bypassed EBs

**Problem.** From 120 s to 480 s of the run on 600 machines, 80 of 127 announced EBs were certified.

**Cause.** A producer built only on EBs that it had validated when its draft began. An RB follows an EB
within `d` seconds with probability 1 − exp(−`d`/5). The 37% correspond to `d` = 2.3 s, of which 0.5 s
is the draft's lead; the quarter on 40 processes to 1.4 s. This is inferred: the records of that run
have no validation times.

**Cost, calculated.** Less than feared. The next EB took the same transactions about 1.1 s later, which
adds 0.4 s to the mean latency. A bypassed EB took nothing from the branch's bucket. It did cost a
manifest, of 10.5 kB/s in all, and a validation on the nodes that had completed it.

| Option | Assessment |
|---|---|
| Select only bundles that are 2 s old | Adds up to 2 s to every transaction to save 0.4 s. Not built |
| The RB names the unvalidated EB, and announces 4 s later | Loses as much latency as it saves, and a withheld EB would block the whole tenure. Not built |
| **The same, with a follow-up index every second, and follow-ups that may abandon a failed EB** (9a3d440) | On 600 nodes, 2 of the first 21 EBs of a surge were bypassed; the run was stopped there. Under `spam`, 206 of 217 were committed |

What remains are races: an RB and a follow-up within about one slot, or two RBs.

**What failed.**

- In the first version an equivocator abandoned its branch every second, and every node validated 5 MB
  each time. Hence the limit of one cut per four indexes, and no fetch for a known equivocator.
- Without a quorum, a follow-up at once selected the urgent transactions of the EBs that it abandoned,
  so no RB could take them: their p99 rose from 39 s to 100 s. Since 7e3b82c, EBs leave them to RBs
  while the lane is stalled.

## Budget lost in a gap

**Problem.** After 11 s without a valid EB the bucket overflowed, although the links had gone on
carrying bundles. The backlog then drained only at R minus the load, about 70 kB/s.

| Option | Assessment |
|---|---|
| A deeper bucket alone | Triples the burst that an adversary can withhold. Rejected |
| Bundles are free once held for a fixed time | To give 24 MB as long to diffuse as before, that time is 22 s, longer than most gaps. Not built |
| A higher R | The machines carried 1.05 MB/s of uncompressed bundles. Rejected |
| End an equivocator's tenure early | Nobody else is entitled to announce before the next RB. Not built |
| **A 36 MB bucket, and a 12 MB limit on a modelled link that starts each bundle at its arrival** | For withheld data it is the old rule. `docs/security.md` states what it assumes for the rest |

| Scenario, 10% of stake | Before: refused, p99 | After: refused, p50, p99 | Adoption p95 |
|---|---|---|---:|
| `equivocate`, seed 1 | 2.9%, miss | 0, 25.7 s, 53.2 s | 0.57 s |
| seed 2 | 0.3%, 55.5 s | 0, 24.6 s, 39.0 s | 0.41 s |
| seed 3 | 1.6%, miss | 0, 24.9 s, 45.9 s | 0.52 s |
| `withhold-data` | 1.9%, miss | 0, 26.0 s, 55.5 s | 0.24 s |
| `spam` | 2.5%, miss | 0, 25.1 s, 53.3 s | 0.24 s |
| `fork-switch` (40%) | 0.6%, 58.3 s | 0, 25.4 s, 53.3 s | 0.43 s |
| `conflicting-2-percent` (2%) | 0, 52.4 s | 0, 25.3 s, 55.2 s | 0.36 s |
| `conflicting-10-percent` | 0, 67.9 s | 0, 29.2 s, **73.7 s** (seed 2: 65.4 s) | 0.72 s |

"After" also has compressed bundles, and entry nodes that keep releasing through a gap of 35 s. **The
table does not show that the deeper bucket is needed:** with `budget_depth_bytes` at 12 MB, two seeds of
`equivocate` passed too, with a p99 of 44.7 s and 41.4 s on their other leaders.

To isolate the depth, all of 12 nodes equivocated twice for 25 s in a surge of 240 s:

| Depth | p50, seeds 1-3 | p99 |
|---|---|---|
| 12 MB | 47.6, 45.2, 43.6 s | 63.0, 60.6, 65.2 s |
| 36 MB | 29.5, 27.4, 29.1 s | 77.2, 52.2, 62.6 s |

The depth removes the standing backlog after a gap. It cannot help the transactions that wait through
the gap, which set the p99.

## Forging time

**Problem.** Selection took 89-108 ms for a 12 MB EB, and up to 160 ms with a 96 MB mempool, because a
body ranked every transaction. A 24 MB backlog in one EB could also have missed the 1 s in which an
announcement must arrive, on a slow core.

**Change.** An EB holds at most 8,000 transactions, and a full one is followed after 1 s. A body ranks
bundles by a fee summary that is computed on arrival, and reads only those that it needs. The price is
that a branch of 20 MB takes 4 s longer to announce again, which may explain the conflicting rows above.

Measured, not simulated: `cargo run --release --example selection_benchmark`, a full body and an EB,
median of 31, in two runs on a 32-core host with a load average of 28 and 42.

| Mempool | Share in conflict with an earlier EB | Transactions read | Median | Minimum |
|---|---:|---:|---:|---:|
| 3 MB, as in a surge | 9% | 7,059 | 16-18 ms | 14 ms |
| 14 MB | 9% | 9,901 | 23-25 ms | 20 ms |
| 96 MB | 9% | 9,901 | 21-35 ms | 21 ms |
| 96 MB | 50% | 17,694 | 31-50 ms | 26 ms |
| 48 MB | 94% | 44,776 | 26-48 ms | 23 ms |

At a load average of 51 the medians were 23, 47, 45, 55 and 42 ms, and up to 215 ms beside a compilation
on a still busier host. In the last row the EB holds only 34 transactions, because it must select half
of what it pays for. A selection still visits each bundle of the mempool, without reading it. `cip164`
has no follow-ups, so its EBs stay at 12 MB; they were not timed again.

## Full bodies and wire bytes on real machines

- The loss of the whole branch marked the lane as stalled until the next commit, at least 18 s later,
  and every body until then was full. At the start of a surge, bypassing the only EB was enough. The
  next certificate now ends that state. This was found by reading the code, not traced in a run.
- The wire ratio of 1.165 came from the collapse of the load. Over 50 sampled machines, the median
  received 1,117 kB/s of IP bytes for 1,015 kB/s of bundles from 120 s to 480 s, about 1.12 per payload
  byte. From 1,500 s on it received 177 kB/s for 119 kB/s.

## Two gaps in the budget

Both were found by reading the code. The burst limit ignored manifests; each now enters the modelled
link at its announcement. And voters checked only that the declared bucket level was not too high, so a
producer could declare 0 with a tiny EB and discard up to 36 MB. An exact level cannot be required,
because a producer claims less reuse credit than a voter may know of. The declared payment now has the
bound of a real one: twice the selected bytes, plus the allowance.

## Forging is bound by memory latency

Measured on a 32-core host with a load average of about 60, where the same binary varies by a factor of
two from minute to minute. No idle host was available. There, a dependent cache miss cost 430-465 ns,
and an independent one 17 ns.

**Floor, estimated.** An EB of 8,000 transactions reads about 50 cache lines for each, 30 of them in the
layers' filters. If all overlapped, they would take 7 ms. Hashing the write set takes 1.5 ms, and the
ledger rules with the decoding of outputs about 7 ms: about 15 ms in all. Over half of the profile was
UTxO lookups.

**Change.** A selection looks up all inputs of a bundle together, step by step, so that the misses
overlap. CPU time of `selection_benchmark`, median and maximum of 31, with both versions running at once:

| Mempool | In conflict | Before | After |
|---|---:|---|---|
| 3 MB | 9% | 27, 39 ms | 24, 32 ms |
| 96 MB | 9% | 51, 65 ms | 35, 47 ms |
| 96 MB | 50% | 62, 84 ms | 56, 67 ms |
| 48 MB | 94% | 52, 70 ms | 53, 71 ms |

These are not comparable with the earlier table. The benchmark had used huge pages, which the node turns
off, had kept its data cached between repetitions, and had spent only confirmed outputs. With the traffic
of `conflicts`, whole drafts of 6,000 transactions went from a median of 66 ms to 50 ms of wall time.

**What failed.**

- Only warming the cache, and then repeating each lookup, gained about a fifth, and lost time when most
  transactions conflicted.
- Ranking bundles without dereferencing them (3767a99) saved about 1 ms. The 18 ms that it was meant to
  save were a change of the host's load between two cases, which the benchmark now alternates.

On such a host, 50 ms is **not met with headroom**. The remaining profile is flat, with no symbol above a
tenth. Smaller EBs would be faster in proportion, but would double the votes and the time to announce a
lost branch again. A draft starts 500 ms before its slot, so these times do not delay a block.
