# Design and safety review

A reader who wrote none of the code read the chain, lane, production and finality components, the
chain rules, the ledger's state layers, chunk transfer and the submission path. The mempool, vote
gossip, peer management, storage and the transport were only searched for dead and duplicated code.

## Faults that were fixed

Each has a test in `crates/surge-protocol/tests/node` that failed before the fix. One elected
producer could cause the first five. The testbed's faulty behaviours produce none of them.

| Fault | Effect | Fix |
|---|---|---|
| `body_bytes` differs from the size of the body that the chunk hashes name | `BodyMismatch` was taken for a local bug and asserted on, so every node aborted | The block is invalid |
| The signer bitmap in `replaces` had no bound | A follow-up of up to 1 MB was flooded and earned votes. Every honest block that committed it would exceed `max_body_bytes`, for the 162 s of the commit window | At most `committee_size` seats. A producer also commits only what fits its body |
| An EB's declared sizes were checked after its download | About 200 MB of bundles for one announcement | They are checked when it is announced |
| A requested ancestor bypassed every limit on follow-ups | An endless ancestry, dated up to three days ahead and kept that long, with quadratic work per message | No future slot, and it must precede its child |
| A header response could hold siblings | 32 equivocating headers per response | The headers must be consecutive |
| A node that caught up confirmed nothing of the last two epochs until it reached the newest finalized block | Up to 60 hours of ledger differences in memory | From 64 unconfirmed blocks on, it fetches older proofs |

The first three share a cause: a signed field that describes other data was trusted before it was
compared with that data or with a limit.

In a simulation of five nodes with nearly empty blocks, a wiped node adopted 227, 456 and 957 blocks
after outages of 25, 50 and 100 minutes. In each run it adopted at most 134 blocks without a
confirmation. The guess had been under 114; such blocks apply quickly while a proof is in transit.
Memory was not measured, nor was a catch-up through a surge.

## The commit shortcut is equivalent to looking up the inputs

`LedgerState::apply_diff` skips the lookups if the current UTxO hash equals the hash on which the EB
was validated plus the hashes of ranking block bodies, none of which spends an output that the EB
spends or reads. This is an argument, not a proof:

- The lattice hash is additive and collision resistant, so the current set is the validated set
  plus exactly those changes, and every dependency is still in it.
- Reference inputs count as dependencies, in both paths.
- The comparison is of contents, not of history. On another fork, or after validation on the
  confirmed state, either the hashes match and the same argument holds, or the inputs are looked up.
- The other rules depend on the announcement's slot and the anchor's epoch, which `ValidatedEb::scope`
  fixes. An EB has no stake actions.

## Structure

A transaction's path is one-way: API, event loop, mempool, diffusion, production, lane, chain,
store. Changes made:

- Four in-memory stores in tests became `testing::MemoryStore`.
- The header server uses `TokenBucket`, and drafting uses the body's own capacity function.
- The confirmation writes moved from `chain/mod.rs` to `chain/confirmation.rs`.
- An unused second BLS proof of possession is gone, with its test. So is an unused job cost.
- Nine dependencies now come from the workspace table, one was unused, and two were test-only.

Kept on purpose:

- The transport's `RateLimiter` yields a wake-up time on the monotonic clock, and `TrafficBucket`
  takes its rate from each epoch's parameters. `TokenBucket` does neither.
- The simulator's disk stores one bit per object, so that a thousand nodes share one archive.
- Three short functions replace a file atomically. They differ in file mode and durability.

## Found and not fixed

These come from reading; none was reproduced.

- An operational certificate's counter may rise by any amount, and the higher one wins a tie. While
  its block is the tip, a producer can therefore make nodes fetch and apply one replacement after
  another. Cardano permits a step of one.
- A peer can still add one equivocating header per response, ten times a second. Those that are not
  applied are pruned every 5 s.
- Headers from a response are not flooded. A producer that gives a node two of them first keeps the
  announcement in its third out of that node's graph. The node abstains until the EB is committed.
- A voter may vote for the child of an EB that is over budget. The child cannot commit, but its
  certificate gives reuse credit for the parent's bundles, which no bucket was charged for.
- `GetTip` has no rate limit. Its answer is about ten times its size.
- The certificate in `replaces` is verified on the state machine's thread.
