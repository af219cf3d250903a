# A query aborted the node on the amounts of a pending transaction

**Found by** the ledger tester, a model.

**How it showed.** `GET /api/v0/mempool/{id}` ended the process with `attempt to add with overflow`. One way
was a tree of suspended transactions that doubled its value at each of 41 levels. The other was an unvalidated
copy of a failed transaction, which declared two withdrawals of 2^63.

**Cause.** `compute_charges` summed inputs, withdrawals and outputs in 64 bits, on the assumption that the
supply bounds them. That holds only for a transaction that a block has applied. A release build aborts on overflow.

**Fix.** The sums use `i128`. A reading of every sum, index and `expect` in the API found three more kinds:

- Four lookups indexed a block's ids with a stored index. They now share `select_transaction_id`, which answers 503.
- `/network/eras` and `/v1/fees` added chain parameters without a bound. They saturate.
- The pending feed indexed a map by each initial event's id. No way to miss is known; it now computes a missing entry.

The mempool's refusal of such transactions is a separate change. A failed read of the UTxO set still ends the
process, as the manual specified, even if a query caused the read.

**Cost.** None.

**Test.** `blockfrost::pending_amounts_above_the_supply_are_summed_exactly` in `surge-api/tests/api`. It
panicked in `compute_charges` before the fix.
