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
| A cursor, or a second order on request | It helps no existing client |
| The chain order, with 503 for a page that needs unknown positions | Chosen |

**Fix.** The outputs of the skipped blocks are adjacent in every list. A page that neither starts nor ends among them has the
same items as in the chain order, and so has any page if they belong to one transaction. The node serves those. For any other
page it waits up to 2 s, because the store corrects the positions just after the backfill, and then answers 503.
A cached list names its order. The migration of format 2 puts the skipped outputs at height 0, so the unknown range starts there.

If every peer has pruned the skipped blocks, that 503 would never end. While the node reports `backfill_stalled`, it therefore serves
every page, with the skipped outputs sorted by reference. A block that it has listed so keeps that order; `store/provisional-order`
records it across restarts.

**Limit.** The pages of such a node do not form one list with pages in the chain order: those of another node, or its own
under a later block once the backfill has resumed (expected failure
`pages_of_a_node_whose_backfill_has_stalled_form_one_list_with_the_chain_order`). By the argument above, only a permanent 503 avoids that.

**Regression,** found by a reviewing tester, a model. Mesh reads that 503 as an empty list, and showed 0 of a wallet's 135 outputs on a
ready node. That takes less than the bug did, so `/api/v0` has the first fix again: page 1 starts a listing in the node's own order, which
the client keeps until it is idle for 10 minutes (`pages_without_a_block_keep_the_order_of_their_first_page`). A later page without such a
listing follows the rule of `/v1`. A listing that continues at another node or after a restart still mixes two orders (expected failure
`blockfrost_pages_that_start_during_a_backfill_form_one_list_across_a_restart`). The first fix survived a restart during the backfill, by giving
all clients the node's own order for 10 minutes; there was no time to restore that.

**Cost.** Under `/v1`, a list with more than a page of skipped outputs is unreadable at that node until the backfill has passed them, which
takes an estimated three times the outage during a surge. During a backfill, a page costs up to
four more lookups, and a sort of the address's skipped outputs if it misses the cache. Those were not measured.

**Tests.** `paging` in `surge-node/tests/api`. With the first fix, `pages_of_two_nodes_under_one_block_form_one_list_during_a_backfill`
omitted 4 of 20 outputs, and `v1_pages_without_a_block_form_one_list_in_any_request_order_and_across_restarts` failed too.

**A client that polls.** A further tester, a model, showed that such a client keeps the provisional order under `/api/v0` without a time limit, so pages
from two nodes omitted 40 to 47 of 180 outputs. Any change of its order would instead break a listing at that one node, so none was built.
`blockfrost_pages_of_two_nodes_form_one_list_for_a_client_that_listed_during_a_backfill` is expected to fail.
