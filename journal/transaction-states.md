# One state machine per transaction

**Problem.** Submission read the mempool's table, status read the disk, and the list of pending outputs
had a third copy in the API. Transactions that an uncommitted EB had decided were in a fourth. Outside
probes found a `pending` transaction that got 400, descendants of a lost settlement that stayed `pending`
for 120 s, and expiries that never became final.

| Option | Assessment |
|---|---|
| Report `expired` as soon as an uncommitted EB conflicts | Two states would do, but every cut EB would turn expiries back into landings. Not built |
| Store the inputs of a transaction's foreign ancestors with its admission | Changes the disk format, and needs its own rules for conflicts and finality. Not built |
| **One table and one revalidation function; foreign ancestors become entries too** | Every outcome of a child follows from its parent's entry. The API only mirrors the table's changes |

The reference model in `tests/mempool/model.rs` runs 200 histories of 80 events on 40 conflicting
transactions. It found four faults in the first version, which the other tests had missed:

1. An ancestor that was tracked after a rollback had no record, so a restart lost it and its child's expiry
   never became final. Recording it at once could overwrite a final expiry, so that waits for a store lookup.
2. The same for an ancestor that was only suspended.
3. An expired transaction that an EB selected kept its `expired` record.
4. An unreferenced copy of a confirmed parent was tracked as suspended, which kept its valid children unlisted.

What remains: if a node restarts within seconds of the rollback that removes a foreign parent, it no
longer has that parent's bytes, and the child's expiry becomes final only through a TTL.

## Old expiries

An expiry that was not final left memory after an hour of confirmed history, until the next restart. When
confirmation resumed after a [cool-down](withheld-checkpoints.md), it advanced by hours at once, and 612
expiries left memory unexamined.

| Option | Assessment |
|---|---|
| Examine each once more before it leaves (b2c056a) | Covers that case, but not a TTL, a conflict or a parent's return after the hour |
| Keep them all in memory | Without a TTL, some are never decided, and would fill the mempool. Not built |
| Scan the store's admissions with a cursor | Needs no memory, but reads every pending transaction of a surge too. Not built |
| **Queue their ids, and read 1,000 back every 5 s (9021205)** | 32 B each, which count toward the limit on tracked transactions. No work while the queue is empty |

## Answer time

The 250 ms were a 50 ms batch interval and a periodic group commit. Without either, a client that awaits
each of 1,000 submissions measured a p50 of 5.6 ms and a p99 of 17 ms on an idle three-process devnet, and
11.5 and 34 ms at 2,000 tx/s. The host had a load average of about 50 on 32 cores.
