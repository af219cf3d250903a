# Pages under one block omitted and repeated outputs after a snapshot sync

**Found by** the history, clients and storage testers, all models.

**How it showed.** During a backfill, and up to 23 s after it, the pages of one `?block=` lacked up to 4,490 of
18,000 outputs and listed as many twice. The list at the tip could stay out of chain order afterwards.

**Causes.**

- A page is an offset into the chain order. A snapshot has no order, so the backfill corrected the positions of
  each skipped block, under existing blocks too.
- The reference cache took a closed history gap for a final order, but a background task corrects the last positions later.

**Options.**

| Option | Verdict |
|---|---|
| 503 for every full page until the backfill ends | Right even across nodes, but a large wallet is unreadable for the whole backfill, and Mesh reads a 503 as an empty wallet |
| Never correct the positions | Stable, but the node never returns to the documented order |
| A cursor | Blockfrost's SDKs cannot send one |
| Return to the chain order at a client's next first page | Tried. A reviewing tester, a model, lost outputs with overlapping requests, and with two programs behind one address |
| One order per block | Chosen |

**Fix.** The provisional order sorts all outputs of the skipped blocks by reference, so no correction changes it.
A block that has been listed in it keeps it; `store/provisional-order` records that across restarts. The chain order
returns with a later block. A client that cannot name a block keeps the order of a list until it has not read it
for 10 minutes, which also covers `?pending=true` and `/assets/{unit}/addresses`. A cached list names its order. The snapshot's
own block, which answered 503 to `?block=` until its backfill, can now be pinned.

**Limits.** Pages from two nodes can differ while one of them has the provisional order. Pages without `?block=` can
mix the orders across the one block where the order changes: under `/v1`, or across a restart.
A store that is migrated from format 2 in the middle of a backfill has those outputs at height 0, outside the sorted range.

**Cost.** In the provisional order, a query that misses the cache sorts the address's outputs of the skipped blocks.
The first query under each new block syncs a small file. Neither was measured. The disk version is unchanged.

**Tests.** `paging` in `surge-node/tests/api`, and `list_in_the_provisional_order_is_not_served_as_the_chain_order`.
Before the fix, two pages of 10 omitted 4 of 20 outputs.
