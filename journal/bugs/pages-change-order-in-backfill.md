# Pages under one block omitted and repeated outputs after a snapshot sync

**Found by** the history, clients and storage testers, all models.

**How it showed.** During a backfill, and up to 23 s after it, the pages of one `?block=` lacked up to 4,490 of
18,000 outputs and listed as many twice. The list at the tip could stay out of chain order afterwards.

**Causes.**

- A page is an offset into the chain order. A snapshot has no order, so the backfill corrected the positions of
  each skipped block, under existing blocks too.
- The reference cache took a closed history gap for a final order, but a background task corrects the last positions later.

**First fix, since replaced.** Each block kept the order in which it was first listed, and each client that could not name a
block kept the order of its last page for 10 minutes. Reviewing testers, all models, still lost outputs: with pages from two nodes,
with page 2 before page 1, and across a restart after the backfill. Two variants failed too: returning to the chain order at a
client's next first page, and giving all pages of a client one order. The node cannot tell which requests form a list.

**Options.** A documented request has only a block and an offset. So a node that lacks the chain order cannot both
answer every page and agree with a node that lists in the chain order.

| Option | Verdict |
|---|---|
| Order by reference, on every node | It silently ends the documented order for all clients, without any fault, and `order=desc` no longer gives the newest outputs |
| Never correct the positions | The node never returns to the documented order, or agrees with another |
| Positions in the snapshot | The state hash does not cover them, so one faulty peer would choose the order. An EB's diff does not know its positions before its commit |
| A cursor, or a second order on request | Alone, it helps no existing client. It is the way to read a page that gets 503 |
| The chain order, with 503 for a page that needs unknown positions | Chosen |

**Fix.** The outputs of the skipped blocks are adjacent in every list. A page that neither starts nor ends among them has the
same items as in the chain order, and so has any page if they belong to one transaction. The node serves those. For any other
page it waits up to 2 s, because the store corrects the positions just after the backfill, and then answers 503.
A cached list names its order. The migration of format 2 puts the skipped outputs at height 0, so the unknown range starts there.

If every peer has pruned the skipped blocks, that 503 never ends. So a client can select the order by reference, which every node knows, with
`/by-reference` in its base URL, where an SDK can put it too. The order is a function of the request alone, and the node keeps no state about listings.

**Two exceptions, since removed.** Both let the node choose a second order, and testers, all models, lost outputs through both.

- A node that reported `backfill_stalled` served every page in its own order, and stored the blocks that it had listed so. Its pages did not form
  one list with those of another node, or with its own under a later block once the backfill had resumed.
- Mesh reads a 503 as an empty list, and showed 0 of a wallet's 135 outputs on a ready node. So under `/api/v0`, page 1 started a listing in the node's own
  order, which the client kept until it was idle for 10 minutes. A listing that continued at another node or after a restart mixed two orders. A client that polled kept
  that order without a time limit, and its pages from two nodes omitted 40 to 47 of 180 outputs.

No variant of these can be right: the node that serves page 1 cannot know who will serve page 2. An order token in `Surge-Block` would reach only clients
that pass that header on. Holding the request until the backfill ends exceeds the request timeout of 60 s.

**Cost.** Availability. In the chain order, a list with a page boundary among the skipped outputs is unreadable at that node until the backfill has passed them, which
takes an estimated three times the outage during a surge, and for good if no peer has those blocks. Mesh shows such a wallet as empty meanwhile, as it does during the outage
itself, unless its base URL has `/by-reference`. During a backfill, a page costs up to four more lookups, and a sort of the address's skipped outputs if it
misses the cache. A page by reference scans and sorts the whole list. Those were not measured.

**Still open.** That cost is a known issue. A reviewing tester, a model, saw Mesh list 0 of 160 outputs at a ready node process, which the second exception had prevented.
The tester rates that as worse for Mesh than the mixed orders, because it needs only one node and no restart. By the argument above, a node cannot avoid both. The
[command, the example and the dashboard](payment-fails-during-backfill.md) fall back to the order by reference, but an unmodified SDK does not.
Removing the exceptions moved four tests to `/by-reference`. Their expectations for the default order are expected failures in `paging::known_issues`.

**Tests.** `paging` in `surge-api/tests/api`. With the first fix, `pages_of_two_nodes_under_one_block_form_one_list_during_a_backfill`
omitted 4 of 20 outputs. With the exceptions, these failed:
`blockfrost_pages_that_start_during_a_backfill_form_one_list_across_a_restart`,
`blockfrost_pages_of_two_nodes_form_one_list_for_a_client_that_listed_during_a_backfill` and
`pages_of_a_node_whose_backfill_has_stalled_form_one_list_with_the_chain_order`. They accept a 503 only while the node lacks the order.
