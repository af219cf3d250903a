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

Under `/v1`, a first page may be followed by pinned pages, so it has the order of its block. A page without `?block=` that directly
follows the client's highest page so far continues that page's order. Giving all that client's pages that order was tried, and a
reviewing tester, a model, then lost outputs of pinned pages across a restart. For 10 minutes after a restart during
a backfill, a client without a previous page counts as one that has read the provisional order. The migration of format 2 puts the
skipped outputs at height 0, so it makes the sorted range start there.

**Limits.** Pages from two nodes can differ while one of them has the provisional order
(expected failure `pages_of_two_nodes_under_one_block_form_one_list_during_a_backfill`). Pages without `?block=` can mix the
orders across a restart that follows the backfill, and under `/v1` if a second program of one client starts the same list, or the pages are
not consecutive, just as the order changes. A further reviewing tester, a model, showed one case that this mechanism adds: a client reads page 1 during
the backfill, and within 10 minutes starts a new list whose page 2 arrives before its page 1 (expected failure
`v1_pages_without_a_block_form_one_list_in_any_request_order_after_a_backfill`). The node receives the same requests from a client that finishes its list and then
starts a pinned one, so it cannot serve both. Pinned pages take precedence, because they are the remedy for the other case.

No fix for two nodes keeps the other promises. A documented request has only a block and an offset, so two nodes agree only if
the order is a function of what both have:

| Order | Why not |
|---|---|
| By reference, on every node | It ends the chain order that the docs and Blockfrost promise, and `order=desc` no longer gives the newest outputs |
| The chain order, with 503 for a page that splits the skipped outputs | The first option above. With pruned peers the 503 never ends |
| The chain order, from positions in the snapshot | The state hash does not cover them, so one faulty peer would choose the order. Covering them needs a protocol version that hashes a position into each output, which an EB's diff does not know before its commit |
| A cursor or a second order on request | It helps no existing client |

**Cost.** In the provisional order, a query that misses the cache sorts the address's outputs of the skipped blocks.
The first query under each new block syncs a small file. Neither was measured. The disk version is unchanged.

**Tests.** `paging` in `surge-node/tests/api`, and `list_in_the_provisional_order_is_not_served_as_the_chain_order`.
Before the fix, two pages of 10 omitted 4 of 20 outputs.
