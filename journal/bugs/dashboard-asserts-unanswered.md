# The dashboard showed results that the node had not given

**Found by** the dashboard tester, a model.

| How it showed | Cause | Fix |
|---|---|---|
| A new payment was "Pruned" | The node answered 410 for its inputs | [In the node](pruned-node-refuses-retained-data.md) |
| "Ranking blocks: None" beside a tip of 369 | Every error ended the list silently | The list names the error |
| A `confirmed` result stayed under another id for 3 s | The old result stayed until the new request ended | A new query clears it at once |
| Genesis outputs were never marked stale | They came from the cache alone | Each refresh also requests the status |
| A valid token was unknown under `/token/OLD/`, or with a leading space | The path's token overrides the header | A typed token is trimmed, and replaces the path's |
| "no submission yet" beside a backlog | The label stood for a missing latency sample | It says that none has been included |
| A pending failure's collateral was called "Fee" | The label followed the status | It follows the inputs |

**Cost.** None.

**Test.** `tests/clients/dashboard_failures.js` replaces the node's responses in Chromium. All six of its checks failed
before the fix. The first row has an API test, but no browser test on a pruning node.
