# Ogmios and Kupo

**Problem.** Five of nine surveyed Cardano projects read the chain through Ogmios, and three also through Kupo. Their clients
could not connect. A block here can have 36 MB of transactions, 400 times Cardano's, so a server that builds each
message in memory would let a few slow followers exhaust a gateway.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where | A proxy on `/v1`, or routes in the node | The node. A proxy would repeat the limits and tokens, and `/v1` has no snapshot of the mempool |
| A follower's state | A queue of blocks, or the cursor of `/v1/events` | The cursor: a few words, and its rollbacks were already tested |
| A block's message | One frame, or fragments encoded as the client reads | Fragments: the transactions and 1 MiB of text. axum's WebSocket cannot send fragments, so the server uses tungstenite directly |
| Decoding | `restore_transaction`, or a decoder without checks | The latter. The former decompresses each signature's points, parses every Plutus program, and keeps no witnesses |
| An acquired ledger state | Hold it, or hold its hash | The hash. A held state would pin its layers for as long as the client likes |
| A mempool snapshot | Ids, or bytes under the client's quota | Bytes. A transaction that expires could not be described from its id |
| The rate limit | Refuse a message, or delay it | Delay. The TypeScript client ignores an error of `nextBlock`, and would hang |
| Pipelined submissions | A future each, or batches | Batches. Futures can start out of order, and a child would precede its parent |
| Kupo | A real one on this Ogmios, or its routes | Its routes for unspent outputs. Neither Debian nor conda-forge has Kupo, so a real one is untested |

## Wrong guesses

- **Always include each transaction's CBOR**, so that software written for `--include-cbor` needs no option. A transaction then took
  2,360 B instead of 1,350. One run had a block of 39,520 transactions and 93 MB. At 57,000, after a gap of 27 s in a surge, the
  TypeScript client would exceed its 128 MiB and fail at that block on every reconnection. It is now `?cbor=true`.
- **One era.** The Python client names the era by the number of summaries, and took this chain for Byron.
- **The reactor's coalescing is harmless.** It adds 4 ms to each wakeup while submissions are batched. A client that lists the mempool waits
  for each transaction, so it read 220 a second of 2,000. `nextTransaction` now suspends the delay: 4.57 ms became 0.13 to 0.19 ms. Other
  methods keep it, as the HTTP routes do, and take 9 ms in a surge instead of 0.2.
- **Followers can all wait for quota at once.** Each release would then make all of them read a block that only one can keep. They now
  retry one at a time. This came from reading the code, and the earlier cost was not measured.

## Checks

- The responses of the Rust tests (68 combinations of method and error code) were validated against Ogmios's schema 6.14. That schema has three
  defects, which no response can satisfy: a `Value` may not have the key `ada`, and `RpcError` and the Byron genesis each require a property that they forbid.
  The first two were corrected for the check, and the Byron genesis was checked only with the Python client.
- Of 425 transactions from Amaru's ledger vectors and Pallas's test data, 404 have a description, among them all 186 that this ledger decodes.
  All 404 match the schema. In the 403 that CML can parse, the id, the fee and the outputs equal CML's.
- On four nodes with 900 ms between them, the TypeScript client followed each for 70 s through 5 to 8 real rollbacks. Every block extended
  the client's tip, and each client had its node's confirmed block.

## What limits it

[benchmarks.md](../docs/benchmarks.md#ogmios) has the figures. At the time of this entry, a follower caught up at 18 times the surge's rate, with a profile that has no dominant
function: allocation, JSON escaping, Blake2b and bech32 lead. Followers share no encoded block, so each costs about 28 µs per transaction,
and the two threads of one client serve about 30 at the tip, by calculation. A cache of the newest blocks' text would lift that, for up to 100 MB per block.
