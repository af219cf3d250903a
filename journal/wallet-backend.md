# A backend for wallets

## The parameters of past epochs

`@cardano-sdk/wallet` reads them for each transaction with a certificate, to learn the deposit. No
node stored them.

| Option | Verdict |
|---|---|
| Serve the current ones | A wrong deposit after a change |
| Store them at each confirmation | A gateway that joins by snapshot, which is the usual case, would lack all earlier epochs |
| Count the endorsements again | Needs the stake snapshots of skipped epochs |
| **Index the name and epoch of each endorsed change** | Chosen. A parameter that no later proposal names had its current value, and one that no earlier proposal names had that of the genesis. It works on every node with a whole index, and reports an unknown value as null |

## Rewards

The ledger credits rewards through one index per pool, so it never computes an account's reward of
one epoch. An error would stop the wallet's synchronization, and an empty list would be false.
`/rewards` has the exact sum as one row.

## The price

Lucid shows the message of a refusal only if the body's `status_code` is 400. It identifies itself
by a header, so only its 425 has that body.

Raising `min_fee_a` for everyone would make each unattended wallet pay any price, and would misreport a
protocol parameter. The base URL `/fee-limit/N` asks for the price and bounds it.

In an overload of two real nodes, Lucid's payment of 166,029 lovelace was refused with a recommended fee of 192,465.
Under `/fee-limit/5000` the same code paid 193,133 and was admitted.

## What the clients showed

- The wallet reads a cost model with `Object.values`. JavaScript puts the keys `100` and above before
  `000`, so the model was silently permuted. The keys now have a leading zero.
- Blaze requests `/api/v0//addresses`, and names the additional outputs of an evaluation `additionalUtxoset`.
- With `queryTxsByCredentials`, the wallet's discovery of stake keys never ends, because all its
  candidates share one payment credential. The test gives the discovery a provider that queries by address.
- Mesh parses the slot of a native script as a double, so 2⁶⁴ − 1 overflows its encoder. The node could
  avoid that only by serving another script, so the issue stays.
