# Design and safety review

A reader who wrote none of the code read the chain, lane, production and finality components, the
chain rules, the ledger's state layers, chunk transfer and the submission path. The third pass added
catch-up, the mempool, vote gossip, peer management, storage and the transport.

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

- The transport's `RateLimiter` yields a wake-up time on the monotonic clock. `TokenBucket` does not.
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

## Third pass

Another reader who wrote none of the code read write sets, backfill, the burst limit, stored EB
effects, bundle compression and the packed UTxO pages, then the mempool, votes, peers, storage and the
transport. It did not read the congestion controller, the link emulation or the selection of bodies.
Each fault has a test that failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| An empty write set segment with a bundle's short id counted as that bundle's delivery. The fastest peer was asked again and again, and the EB never arrived | An unexpected segment fails the request | `eb_arrives_although_the_fastest_peer_answers_with_segments` |
| A false segment whose ids shared a prefix caused quadratic work before its hash check: 2,001,000 lookups for 1,000 inputs | Eight ids per prefix. A segment's ids count only from its own turn | `ids_with_one_prefix_cause_few_lookups_per_input` |
| A tiny false segment decoded to megabytes, and all segments of an EB were decoded together | 4,000 inputs and outputs per segment, and 64 segments at a time | `segment_has_no_more_items_than_its_transactions_can` |
| Each new connection could send the same false compact segment, without a ban | A rejected segment is requested in full from any peer | `rejected_segment_is_requested_in_full_from_a_new_peer` |
| A producer's uncertified EB could reference bundles of a distant slot. Every node stored them for good, and pruning assumed that no such bundle exists | Diffusion drops a bundle that is over 10 s ahead. Pruning allows for that lead | `bundle_of_a_future_slot_is_not_stored_for_an_eb` |
| Only the last manifest entry of a bundle had its size checked before the download, but segment requests reserve the downlink by all of them | The sizes must agree | `wrong_sizes_invalidate_only_the_reference_that_declares_them` |
| Junk that decompresses to 16 kB on the state machine's thread was charged its compressed size | At least a quarter of its content is charged | `peer_that_sends_highly_compressed_junk_is_reported` |
| After a restart, another fork could commit a stored EB above the heights that lacked bundles, which were then never fetched | During a backfill, each block with a stored EB joins it | `stored_eb_is_backfilled_if_another_fork_commits_it_after_a_restart` |
| A bundle that replayed a confirmed transaction let its confirmed child become pending again. A spend of that child's reference input gave a valid grandchild a final expiry | A transaction with an output in the ledger is not admitted as new | `replayed_confirmed_parent_does_not_expire_its_valid_child` |
| 56 MB of transactions that expire in the next slot cost nothing, and made a node refuse all others until those expiries were final | From 28 MB on, short TTLs and replacements are refused | `transactions_that_expire_without_a_fee_do_not_block_admission` |
| An inbound peer that dropped its connection was redialed, and displaced a random outbound peer. Repeating that took every random slot | Only outbound peers are redialed | `inbound_peer_does_not_take_an_outbound_slot_by_disconnecting` |
| A joining peer could attach its key to any address that the node had not dialed yet, which was then skipped | The claim counts only for the peer's own IP address | `address_that_another_host_claims_is_still_dialed` |

No way was found for a peer or one producer to make a node apply an uncertified EB, vote without the
bundles, mark a valid block invalid or ban an honest peer. No fault was found in the votes, the
transport or the UTxO pages. [security.md](../docs/security.md) lists the weak points that remain.

Evicting expired transactions from memory was rejected: their bytes would accumulate on disk without
a bound, and a restart loads them all.

### Changed tests

| Change | Verdict |
|---|---|
| The 10 MB EB test times the backfill instead of convergence | Same limits, but it trusted the node's own report. It now also counts the bytes on the link |
| The bound on one peer's queued bundles counted compressed bytes | Right for the uplink's queue. The peer's allowance counts uncompressed bytes, so that half is restored |
| The genesis refuses short epochs, and the generator clamps to that minimum | As strict: the draws keep their order, no check is looser, and the minimum itself is generated. The test now has both sides of the limit |
| The finality tests fell to k = 1 to fit that minimum | Weaker. They have k = 2 again, and run longer to cross as many epochs |
| The live checker left out nodes that backfill | Weaker. A recorded run now fails if such a node completes no block in 30 s |
| A stalled lane may seal 380 transactions instead of 200 | Follows the 35 s timeout, and now also asserts that release stops |
| Follow-up indexes and the bucket's depth | Same instants and rules under the new parameters |

### Structure

- The CBOR byte string impls are one macro.
- Five comparisons of two chain views use `ChainView::contains_block`.
- Event routing, fork choice, a peer's chain, branch tracking, joining the mesh and five components'
  metrics have files of their own.

The stored form of a `LedgerDiff` and a write set stay separate. The first is trusted, carries its
hashes and loads without the ledger. The second is untrusted, and needs the ledger to expand.

## Fourth pass: protocol version 2

This pass compared the clients, the checker, the scenarios and every test's assertions with those of
`378f0d6`. Of `surge-protocol` it read the node's routing, the request scheduler and its callers, the sync
state, the backfill, the congestion controller, the bundle pool and the harnesses. The other crates were only
searched for dead code, duplicates and names.

### The clients

Wallets now build on what exists, resend a row after 60 s, and leave a node that is not ready. Latency
still runs from the scheduled time until a node that the client used has executed the winning block. A
refused or expired row is still a miss. No `[expect]` is looser: 0.25 for block rate times Δ is the former
1.25 s. But three changes could hide a faulty node.

| Change | What it could hide | Now |
|---|---|---|
| Clients leave a node that fails `/ready` | A node that never becomes ready again got no load, and broke no rule | `converges` requires readiness unless the node's own clock is skewed |
| The resend | A transaction that its node stopped forwarding still satisfied "all landed". It cannot improve a latency of 60 s or less | Fault tests never resend. Scenarios report `resent_count` |
| A batcher settles only visible orders | Settlements that spend no order still land | The overload scenario counts settled orders |

Δ covers only winning blocks, as before. A slow block is more often orphaned, so read Δ with the orphan rate.

### Changed tests

| Change | Verdict |
|---|---|
| Seeds exempted rows at a former spammer | Weaker, and restored. Seeds 0 to 449 passed with it and the readiness rule, just before `387f045` |
| Without a voting majority, the checker no longer requires a node to be synced | Right for readiness, but it left admission unchecked. `nodes_admit_and_forge_while_no_majority_votes` covers that |
| Six tests went with the old congestion controller | Two stated behaviour that any controller needs. They are restored, and pass unchanged |
| A body may arrive 3 times instead of 1.25 | Looser. It is the cost of pushing erasure-coded chunks ([block-relay.md](block-relay.md)) |
| A pool counts as voting up to 0.8 s of clock skew instead of 2 s | Looser. The node now signs nothing beyond 1 s |
| The checkpoint model recovers in five rounds instead of four | Looser. It follows the rule that a new nominee needs a previous nomination |
| No convergence is due during private forks, with a clock that is 30 s off, or without any copy of a lost history | These cover new faults, or the new rule that a pool waits for its history |
| A `cip164` seed excuses an expiry if the TTL margin forbade announcing the row | Follows that rule of version 2, and applies only there |
| Constants rescaled to 125 ms slots and the new R, tests pinned to version 1 beside a version 2 form, and tests of replaced mechanisms | As strict |

### Structure

- Dead code is gone: an empty `PeerLimits`, a job cost, two functions and six parameters.
- The components list their metrics in one tabular form.
- The harnesses share one event queue, peer description, metric lookup and diffusion driver. They remain
  separate types: their models of time differ (per tick, per region, immediate), and the tests' bounds are
  stated in those models.
- The bundle pool's entries and the peers' test network have files of their own.
- `Segment` now means only a part of a write set. The others are `AppliedBatch` and `RowGroups`.
  `Loose` is `Unreferenced`, and `Skip` is `SnapshotImport`. "Lane" still names the two paths of a transaction.

**The goal of a smaller `surge-protocol` is missed.** Its `src/` has about 28,000 lines, against 21,108. This
pass removed only about 100. The growth is in new mechanisms, such as peer selection by stake, clocks, problems,
script checks and erasure coding, and in keeping version 1. Little duplication was found.
