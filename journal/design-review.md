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

## Second pass

Six more faults came from reading. Their tests are in `crates/surge-protocol/tests/node`.

| Fault | Fix | Test |
|---|---|---|
| A peer could add one equivocating header per response, ten times a second | Beyond the first two of an election, each peer adds one header without a child | `peer_adds_one_childless_header_beyond_the_first_two` |
| A producer could replace its tip again and again by raising its operational certificate's counter | No such header is added once two blocks of the election are applied | `rising_certificate_counter_replaces_a_block_only_once` |
| Headers from a response were not flooded, and two of them kept a third header's announcement out of the graph | Recent ones are flooded. A selected block's announcement always enters the graph | `first_two_recent_headers_from_responses_are_flooded`, `node_votes_on_a_chain_through_the_third_header_of_an_election` |
| The child of an EB that was over budget earned votes, and with them reuse credit for its parent | No vote while an uncertified ancestor exceeds a bucket | `child_of_an_eb_that_is_over_budget_earns_no_vote` |
| `GetTip` had no rate limit | One a second per peer, with a burst of eight | `requests_for_the_tip_are_rate_limited` |
| The certificate in `replaces` was verified on the state machine's thread | A job verifies it, and the EB's validation waits for the result | `only_a_valid_certificate_earns_reuse_credit` |

Two alternatives were rejected:

- Cardano lets the counter rise by one per block. A pool that rotates its KES key twice between two
  of its blocks then forges only invalid ones, and `surge pool rotate-kes` works offline, so it
  cannot know.
- Refusing every third header would keep a node off a block that its honest peers have adopted,
  if the producer withholds the bodies of the first two.
