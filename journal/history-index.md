# The history index and the feed

## Problem

Finding one's deposits meant downloading every block, and the example handled 140 tx/s. SDKs also need
datums, scripts, supplies and withdrawals that no ledger state holds.

## Design

The alternatives were rejected by argument and not built.

- **One inverted index** from a hashed term to transactions serves every route. A table per route would
  write more for the same answers. Mints and withdrawals carry their amount, so a sum reads no transaction.
- **It keeps the address of each unspent output.** An input names none, and finding it through its
  transaction reads a whole bundle. Assets need no such table: each reappears in an output or is burned.
- **The first query creates it**, in its own engine. In the store's confirmation batch, every pool would
  pay for it, and its failure would be the store's.
- **The feed filters the event cursor**, so it has the same rollbacks and resume. Each block's postings are
  also stored together, so a filter of 40,000 addresses costs one read per block.

## Measurement

One run of a release build on a busy host: 3 nodes with a confirmation depth of 2, and 80,000 payments of
499 B at 2,000 tx/s. The example's `DepositLedger` watched 40,000 addresses, which received 800 deposits.

| Figure | Value |
|---|---|
| From the node's confirmation event to the credit | 0.26 s median, 0.48 s at most, over 20 blocks |
| Feed bytes per deposit | 291 |
| Building the index afterwards | 2.6 s |
| A page of an address with 20,000 transactions | 4-5 ms |
| The balance of an address with 20,000 outputs | 97 ms |

A balance, an asset's holders and a policy's assets take time in proportion to their outputs or mints.
