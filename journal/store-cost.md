# The cost of the store

## Problem

The store took 59 µs of a pool's CPU per transaction, and 92 µs of a gateway's, without the lookups of the
ledger. It wrote 7.5 and 10.6 bytes per payload byte. Most of that begins with the first confirmations.

Unless stated otherwise, figures are per network transaction, from `surge bench` with six processes on an
8-core VM: 2,000 transfers of 500 B a second, entering at three gateways. They cover seconds 180 to 390, from
each thread's `schedstat` and `write_bytes`. Each column is one run.

| Thread of a pool | `6d88580` | `b9b0a41` | With the store of `0861c69` |
|---|---:|---:|---:|
| Deltas to runs | 24.5 µs, 532 B | 4.9 µs, 306 B | 5.3 µs, 357 B |
| Merges of runs | 18.6 µs, 1,423 B | 1.9 µs, 225 B | 2.9 µs, 342 B |
| `disk` | 9.5 µs, 767 B | 6.1 µs, 511 B | 5.2 µs, 522 B |
| fjall's worker | 5.3 µs, 753 B | 2.1 µs, 498 B | 1.7 µs, 499 B |
| EB files | 1.3 µs, 196 B | 1.2 µs, 186 B | 1.1 µs, 199 B |
| **These threads; bytes of the process** | **59 µs, 3,730 B** | **16 µs, 1,780 B** | **16 µs, 1,980 B** |
| The same at a gateway | 92 µs, 5,300 B | 50 µs, 3,620 B | 41 µs, 3,100 B |
| `ledger-worker`, with the lookups | 34 µs | 26 µs | 24 µs |
| Peak memory of a pool | 184 MiB | 218 MiB | 209 MiB |

The last two columns differ in merges mostly by where the large ones fall. In the last, changes outside the store
had also reduced the wake-ups of a gateway.

## Each change by itself

One node of the same network ran without the change, so both saw the same blocks.

| Change | Gain | Cost |
|---|---|---|
| No address index until the first query. Without it, a removal needs no lookup | 17 µs, 790 B | With 11 million outputs, queries take 2 s for the 22 s of the build, then 4 ms. A gateway that serves addresses gains nothing |
| Deltas wait in memory for 8 MiB, and cancel there | 3.5 µs, 520 B | 12 MiB; a restart applies them |
| A confirmation moves the EB's file instead of storing a delta | 220 B, and no measurable CPU | One sync of a directory; one more kind of frame in a backup |
| Admissions in value files, which compaction does not rewrite | 490 B and 1 µs at a gateway | The replica took 137 MB instead of 111. A migrated store keeps its old layout |
| A search in 4-byte prefixes before the separators | 2.2 µs | 4 B per block |
| Validation looks up a bundle's inputs together | 0.9 µs, which is within the noise | |
| **Lost:** a 16 MiB cache of outputs (`b9b0a41`, removed in `0861c69`) | None: 26.4 µs with it, 25.9 without | 14 MiB |

The rest was not measured apart: runs built from the diffs in memory instead of decoded and validated deltas, a
merge without reference counts, 1 kB blocks behind a Bloom filter, the transaction index in runs, and one batch
for the admissions of a tick.

The cache was a wrong guess. An input is looked up about three times, but a read of 1 kB from the page cache
seems to cost little more than an insertion and an eviction.

## One merge scheme

The transaction index had its own tiers, slices and catalog inside fjall, and a confirmation needed several steps
to hide its 4,096 insertions each. It is now a second list of the UTxO set's runs, and all of that is gone. The
price is a block index in memory that grows with the square root of the history.

The alternative was to put both into fjall. A throwaway benchmark kept a million outputs of 90 B, and
replaced two per transaction, in sorted batches of 32,000 transactions, on a host with a load average of 45:

| Engine | Write and compaction | Bytes | Lookup |
|---|---:|---:|---:|
| Runs | 5.1 µs | 940 | 3.3 µs |
| fjall 3.1.14: two workers, 16 MiB of buffer and of cache, pinned filters and indexes | 18.2 µs | 1,818 | 7.6 µs |

With ingested tables instead of the journal, fjall did not finish within 150 s. That was not examined.

## Not built

- **Bundles in append-only segments** would save about 250 B. They need a third sync per group, and their own
  garbage collection for bundles that no block references.
- **Admissions in two plain logs** would save about 500 B at a gateway. But 60% of its `disk` thread is the
  kernel, mostly the two syncs per tick, and logs beside the journal would add a third.

## 11 million outputs

In `scenarios/capacity/large-state.toml`, a restart took 11.4 s and 562 MiB. Each start listed every genesis output
to find their transaction ids. With `d5a08bb` it took 5.5 s and 231 MiB; part of that difference is the wait for
peers and blocks, which varies. In the surge, the busiest node had 322 MiB.

The very first start still builds the genesis state in memory: 1,126 MiB instead of 1,533.

## 20,000 tx/s

`scenarios/capacity/fast-links.toml` on eight VMs of 4 cores with emulated links. Each also ran `hosts load`, which
took half a core, and the slowest was 1.5 times slower than the fastest. Rates are from the hosts' progress lines.

| Version | Landed | What limited it |
|---|---:|---|
| The new store | 12,000 tx/s over 130 s | Selection stopped early, at 55% CPU. It charged a transaction's whole price, 17.5 µs, but takes 7 |
| Selection charges what it does | 11,800 tx/s from second 90 to 270 | The short jobs of a ranking block tripled the measured slowdown, so the next EBs had 5, 8, 12 and 18 thousand transactions |
| The slowdown weighs jobs by their cost; an EB every 0.5 s | 14,900 tx/s over 290 s | See below |
| `4dafa67` | 14,300 tx/s over 415 s | See below. The p99 reached 220 s with resends, and memory 956 MiB. **The target is missed** |

The last two held 20,000 tx/s with a p99 of 13 s for about 100 s, and fell behind when confirmations began. The store's
threads then took about 14 µs of 90, and no host was saturated. The chain of EBs is serial: a producer must validate the previous EB,
on one thread, before it selects the next, and a ranking block's own EB is smaller than the one that it often bypasses.
Once nodes refuse, `hosts load` resends, which adds to the CPU. Not tried: validating one EB on two threads, and
one filter for all unconfirmed layers, whose probes are a fifth of a ledger worker's time.

The cost of the two changes to selection, simulated on 20 nodes with half the needed CPU: after 246 s, the same
234,000 transactions had landed, but the recent p99, which includes resends, was 121 s instead of 93. That is one seed.

Wrong guesses: that the work budget was the limit (it allows 19,900 tx/s, and its level never fell by a tenth), and that a
follow-up needed a longer lead (its deadline was already 0.7 s).
