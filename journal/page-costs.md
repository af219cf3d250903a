# The cost of a page

## Problem

A page of a token's 40,000 holders took 0.6 s, and a listing under `/pending` held the lock of the
pending view while it scanned. Status queries waited for that lock.

## Measurement

`cargo test -p surge-api --test api measure_pages -- --ignored --nocapture`: the API on a real store, in the
test profile, on two cores of a busy host. It has a wallet of 200,000 outputs, 40,000 holders, a policy of 20,000
assets, a history of 200,000 transactions in 100 endorser blocks, 5,000 script runs and 20,000 pending
transactions. Pages have 100 rows. Times are in ms: the median of 3 runs, with the worst in parentheses.

| Route | Before: first page | Before: last page | First request | First page | Last page | Last page after a block |
|---|---:|---:|---:|---:|---:|---:|
| outputs | 1.4 (2.3) | 1.3 (1.4) | 146 (165) | 1.5 (1.7) | 1.4 (1.6) | 5.1 (7.6) |
| outputs at a block | 1.4 (1.8) | 1.1 (1.2) | 2.3 (2.3) | 1.2 (1.8) | 1.1 (1.5) | 2.6 (2.8) |
| outputs by reference | 392 (399) | 372 (400) | 374 (387) | 6.1 (6.6) | 1.7 (2.0) | 2.3 (3.0) |
| pending outputs | 40 (50) | 44 (50) | 17 (23) | 1.3 (1.6) | 29 (31) | 36 (38) |
| pending outputs, small wallet | 12 (14) | 12 (16) | 38 (43) | 0.4 (1.2) | 0.2 (0.4) | 5.1 (6.2) |
| outputs with a rare asset | 820 (996) | 709 (801) | 79 (80) | 1.8 (1.9) | 1.2 (1.7) | 5.1 (10) |
| outputs with a common asset | 524 (750) | 667 (747) | 1200 (1263) | 35 (44) | 30 (52) | 36 (45) |
| assets of an account | 1060 (1082) | 930 (1035) | 746 (1112) | 0.7 (0.7) | 0.4 (0.6) | 1.0 (1.2) |
| holders | 408 (477) | 530 (596) | 592 (786) | 0.6 (1.5) | 0.5 (0.5) | 1.3 (1.8) |
| assets of a policy | 11 (12) | 11 (12) | 11 (17) | 0.5 (0.7) | 0.5 (0.6) | 5.4 (7.9) |
| history, busy address | 0.8 (1.1) | 20 (23) | 1.8 (2.2) | 0.8 (0.8) | 1.5 (2.4) | 4.4 (7.1) |
| history, one row per block | 8.8 (9.0) | 8.2 (8.5) | 13 (18) | 10 (10) | 10 (12) | 9.8 (10) |
| history of an asset | 0.7 (0.8) | 19 (20) | 1.5 (1.6) | 0.6 (1.0) | 1.2 (2.6) | 3.2 (4.0) |
| mints of an asset | 5.6 (6.1) | 6.8 (7.0) | 1.7 (1.9) | 0.7 (1.2) | 0.7 (1.3) | 1.6 (1.9) |
| redeemers | 17 (21) | 927 (985) | 22 (28) | 21 (22) | 31 (40) | 35 (35) |
| transactions of a block | 0.4 (0.6) | 0.3 (0.4) | 1.2 (1.3) | 0.4 (0.7) | 0.2 (0.4) | 0.9 (1.0) |
| next blocks | 3.5 (3.6) | 3.4 (3.8) | 4.6 (5.6) | 2.7 (4.1) | 3.2 (4.5) | 6.2 (8.8) |
| mempool | 16 (17) | 16 (17) | 1.5 (1.6) | 0.6 (0.7) | 12 (16) | 17 (18) |
| mempool of an address | 81 (92) | 58 (84) | 4.9 (8.1) | 0.3 (0.5) | 0.2 (0.2) | 5.6 (5.8) |

Each output with the common asset holds 200 assets, so that page is large. A redeemer costs a read of
its bundle, and a row of a sparse history a read of its block's list of ids.

On two real nodes that shared two cores, an anonymous client repeated a listing ten times a second while a token holder
polled statuses. One run each, release `7a509e5` against a debug build; the p90 in ms:

| Listing | Listing before | Listing after | Status before | Status after |
|---|---:|---:|---:|---:|
| Pending outputs of a wallet of 500,000, by reference | 309 | 6 | 204 | 3 |
| The same in chain order | 87 | 7 | 50 | 2 |
| `/mempool/addresses` at 2,000 tx/s | 100 | 12 | 75 | 11 |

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

The first request for a sum or a sorted list still scans it. A filter by a common asset then costs about twice
as much as before, because it also builds the list. A pending page checks each earlier row for a spender, because the pending view changes
too often to cache its lists.

The first benchmark showed histories of 200,000 rows at 2 ms before any change. Its bundles had expired,
so most blocks were void. It now fails on a void block or an empty page.
