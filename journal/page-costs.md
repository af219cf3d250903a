# The cost of a page

## Problem

A page of a token's 40,000 holders took 0.6 s, and a listing under `/pending` held the lock of the
pending view while it scanned. Status queries waited for that lock.

## Measurement

`cargo test -p surge-api --test api measure_pages -- --ignored --nocapture`: the API on a real store, in the
test profile, on two cores of a busy host. It has a wallet of 200,000 outputs, 40,000 holders, a policy of 20,000
assets, a history of 200,000 transactions in 100 endorser blocks, 5,000 script runs and 20,000 pending
transactions. Pages have 100 rows. Times are in ms: the median of 1 runs, with the worst in parentheses.

| Route | Before: first page | Before: last page | First request | First page | Last page | Last page after a block |
|---|---:|---:|---:|---:|---:|---:|
| outputs | 2.3 | 1.4 | 165 | 1.7 | 1.6 | 7.6 |
| outputs at a block | 1.8 | 1.2 | 2.3 | 1.8 | 1.5 | 2.6 |
| outputs by reference | 392 | 372 | 348 | 5.7 | 0.9 | 2.2 |
| pending outputs | 40 | 44 | 17 | 1.3 | 31 | 33 |
| pending outputs, small wallet | 14 | 16 | 30 | 0.4 | 0.4 | 6.2 |
| outputs with a rare asset | 996 | 709 | 79 | 1.9 | 1.2 | 1.6 |
| outputs with a common asset | 750 | 667 | 1200 | 44 | 52 | 45 |
| assets of an account | 1060 | 930 | 1112 | 0.4 | 0.6 | 1.2 |
| holders | 395 | 478 | 786 | 0.6 | 0.4 | 1.8 |
| assets of a policy | 12 | 12 | 17 | 0.7 | 0.5 | 5.4 |
| history, busy address | 0.8 | 20 | 2.2 | 0.8 | 2.4 | 7.1 |
| history, one row per block | 9.0 | 8.2 | 18 | 10 | 12 | 9.8 |
| history of an asset | 0.8 | 19 | 1.5 | 1.0 | 2.6 | 3.2 |
| mints of an asset | 6.1 | 7.0 | 1.9 | 1.2 | 1.3 | 1.6 |
| redeemers | 17 | 927 | 28 | 22 | 40 | 35 |
| transactions of a block | 0.2 | 0.2 | 1.3 | 0.4 | 0.2 | 1.0 |
| next blocks | 3.3 | 3.3 | 5.6 | 4.1 | 4.5 | 8.8 |
| mempool | 16 | 17 | 1.6 | 0.6 | 16 | 17 |
| mempool of an address | 58 | 58 | 4.5 | 0.3 | 0.2 | 5.6 |

Each output with the common asset holds 200 assets, so that page is large. A redeemer costs a read of
its bundle, and a row of a sparse history a read of its block's list of ids.

## Decisions

The rejected options were not built.

| Problem | Chosen | Rejected |
|---|---|---|
| Sorted lists and sums need every output | A vector per list and block. A background task applies each block's diffs, and keeps the previous version for a rollback and one that a client pins with `?block=` | Counted indexes on disk: every confirmation of every gateway would pay for them, and they change the format. A tree with ranks: 2.5 times the memory, while one pass over a vector per block is cheap |
| An offset into a history | The scan records the row count of each span of 128 rows. Spans serve both directions, any `from` and `to`, and rows that need a read | Cursors per client: with `order=desc`, every block shifts the offsets |
| A rare asset in a large wallet | The asset's own index, if it has at most 256 outputs | A cached list per pair: an exchange has thousands of pool tokens at one address |
| The lock of the pending view | Persistent maps, so a snapshot is O(1) | Copy on write of the whole view: each scan would make the next update copy the backlog under the lock |
| A pending listing scanned the backlog | An index by credential, which follows snapshots by their structural difference | An index in the view: the state machine's thread would decode every output |

## What remains

The first request for a sum or a sorted list still scans it, and costs more than before, because it also
builds the list. A pending page checks each earlier row for a spender, because the pending view changes
too often to cache its lists.

The first benchmark showed histories of 200,000 rows at 2 ms before any change. Its bundles had expired,
so most blocks were void. It now fails on a void block or an empty page.
