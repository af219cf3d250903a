# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. Its figures belong to the
commit that it names; [docs/](../docs) describes the present. A record reviews or measures one commit.
[bugs/](bugs) has one entry for each fixed or open fault.

## Consensus and ledger

| Entry | Decision | Status |
|---|---|---|
| [block-rules](block-rules.md) | The leader threshold and the block formats are defined so that every node computes the same verdict. | Current |
| [deferred-execution](deferred-execution.md) | A block is adopted before it is executed, so an EB commits as soon as it is certified. | Current |
| [deterministic-validity](deterministic-validity.md) | The node has its own Zstandard decoder, because libzstd's verdict depends on the CPU. | Current |
| [endorsed-timing](endorsed-timing.md) | Pools endorse the timing, and a round's number states its own start time. | Current |
| [ledger](ledger.md) | Each layer of the ledger state has a Bloom filter, which halves the cost of applying a transaction. | Current |
| [ledger-limits](ledger-limits.md) | Each limit of the ledger is classified as a bug or as part of the design. | Current |
| [minimum-gap](minimum-gap.md) | A header needs a gap of 1 s after its parent, which halves the simulated p99. | Current; the default of a new chain |
| [plutus](plutus.md) | The Plutus evaluator is our own, because scripts can make the fastest existing one panic. | Current |
| [protocol-versions](protocol-versions.md) | Pools endorse a protocol version, one table holds its rules, and peers negotiate the wire version separately. | Current |
| [stake](stake.md) | Rewards accrue through one index per pool, so an epoch boundary does not depend on the number of delegators. | Current |
| [state-layout](state-layout.md) | Unconfirmed states are stacked differences in memory, and nothing on disk is rolled back. | Current |
| [zero-withdrawals](zero-withdrawals.md) | An EB's zero withdrawal is valid without its account, which voters check instead. | Current |

## Endorser blocks and votes

| Entry | Decision | Status |
|---|---|---|
| [announcement-and-budget](announcement-and-budget.md) | A block may name an EB that its producer has not validated, and follow-ups continue that branch under a byte budget. | Current |
| [chain-and-lane](chain-and-lane.md) | Follow-ups may skip an index, and a producer drafts ahead of its slot. | Current; its sync status is superseded by [readiness](readiness.md) |
| [equivocation-wait](equivocation-wait.md) | A pool votes 2Δ after it received an announcement, once two probes are answered. | Version 5 waits Δ: [lane-pipeline](lane-pipeline.md). Under a gap: [echoes](echoes.md) |
| [lane-tail](lane-tail.md) | Bodies avoid the predecessor's EBs, contests follow the diffusion time, and a batcher's node bundles the orders that producers skip. | Current |
| [echoes](echoes.md) | Under a gap, a quorum's echo of an announcement ends the equivocation wait, while its EB is still being validated. | Current |
| [vote-diffusion](vote-diffusion.md) | A pool pushes its own vote, and a node pulls the missing ones from one peer at a time. | Now the last resort |
| [vote-trees](vote-trees.md) | Votes climb three trees, and a pool spreads its vote to more peers after a timeout. | Current |
| [committee-size](committee-size.md) | The committee grows to 99% of stake, and unanswered joins back off, so 3,000 pools start. | Current |

## Checkpoints and readiness

| Entry | Decision | Status |
|---|---|---|
| [checkpoint-rules](checkpoint-rules.md) | Casper FFG checkpoints confirm blocks, and one certificate is a whole proof. | Current |
| [cool-down-exemption](cool-down-exemption.md) | Every reversal starts a cool-down, because exempting the first lets a withholder revert any number of unconfirmed blocks. | Current; the exemption is removed |
| [fast-confirmation](fast-confirmation.md) | Confirmation in 20 s needs a depth of about 5, at which a fifth of the stake wins forks every few minutes. | Modelled, not built |
| [proofs](proofs.md) | The state hash commits to a tree of applied transactions, and a client's anchor holds the committee. | Current |
| [checkpoint-steps](checkpoint-steps.md) | A round of 5 s has two optional steps, so confirmation is fast and still tolerates slow pools. | Current |
| [clock](clock.md) | The protocol has one monotonic time, which ignores a clock step until peers confirm it. | Current |
| [named-causes](named-causes.md) | A node's permissions are computed from its list of problems, so each refusal has a cause. | Current |
| [readiness](readiness.md) | Checkpoint votes are the evidence of a majority, and the signing record holds the newest certificates. | Current |
| [restart-statement](restart-statement.md) | Operators install a statement that 75% of stake has signed, and its hash replaces the genesis hash in later signatures. | Current; supersedes the reset of [bugs/](bugs) |
| [withheld-checkpoints](withheld-checkpoints.md) | A nomination of bounded weight precedes justification, and a late certificate starts a cool-down. | Current |

## Mempool

| Entry | Decision | Status |
|---|---|---|
| [admission](admission.md) | Admission and release follow a share of the lane's measured capacity. | Superseded by [recovery-and-price](recovery-and-price.md) |
| [conflict-rules](conflict-rules.md) | The first contest for an output is decided by fee, after a short wait. | Current |
| [congestion-control](congestion-control.md) | One congestion controller replaces the five modes of the release window. | Superseded by [admission](admission.md) |
| [mempool](mempool.md) | Each node releases bundles within a window that producers' selections acknowledge. | The window is superseded by [admission](admission.md) |
| [mempool-crate](mempool-crate.md) | The mempool is a crate behind the trait `Host`, and validates on one pending state. Its four rules of precedence stay distinct. | Current |
| [recovery-and-price](recovery-and-price.md) | Release follows the lag of certificates, an outage is an explicit state, and prices follow from committed blocks. | Current |
| [saturation](saturation.md) | A node refuses a load that exceeds the byte budget, although no link is congested. | Superseded by [congestion-control](congestion-control.md) |
| [sealing](sealing.md) | A bundle waits for a denial of its claim only after a recent denial, and a transaction goes to the peer that seals next. | Current |
| [lane-pipeline](lane-pipeline.md) | Under a gap, the new producer continues its predecessor's EBs. A vote waits Δ, and a manifest follows its announcement's flood. | Current |
| [equivocating-leaders](equivocating-leaders.md) | Under a gap, the previous producer announces while the tip's has equivocated, and EBs are further apart while certificates are slow. | Current |
| [urgent-path](urgent-path.md) | EBs leave the highest fees to bodies, which carry them also while their producer awaits an EB. | Current |
| [selection](selection.md) | Only transactions that still wait after 3 s are examined, and are indexed by the output that they lack. | Current |
| [transaction-states](transaction-states.md) | One table and one revalidation function decide the state of every transaction. | Current |

## Network and sync

| Entry | Decision | Status |
|---|---|---|
| [block-relay](block-relay.md) | A body travels as chunks with parity, which two subscribed parents push for each stripe. | Current |
| [catch-up](catch-up.md) | A returning node downloads the write set of each EB instead of its bundles. | Current |
| [checkpoint-start](checkpoint-start.md) | A node follows certificates from committee to committee, and downloads a state that has each output's position. | Current |
| [codec](codec.md) | Peers exchange 4-byte references for the strings of recent blocks, and repair each one that they lack. | Current |
| [diffusion](diffusion.md) | Bundles are offered and requested by priority, so that each crosses a link once. | Current |
| [faulty-fifth](faulty-fifth.md) | Credit buys little rank and little waste, old spam stops circulating, and a paced pool forwards. | Current |
| [push-trees](push-trees.md) | A bundle is pushed along a tree per origin, which offers repair. | Current |
| [link-accounts](link-accounts.md) | Each pool has an account for its waste of links, whose income pays for new bundles first. | Current |
| [peers](peers.md) | A node without a free slot still helps a joining one, and the sides of a partition reconnect. | Current |
| [snapshots](snapshots.md) | After a long outage, a node downloads the difference between its UTxO set and that of a final block. | Current; its verification is superseded by [checkpoint-start](checkpoint-start.md) |
| [transport](transport.md) | One thread drives QUIC, and chooses the connection of each packet by priority. | Current |

## Storage

| Entry | Decision | Status |
|---|---|---|
| [backup-and-pruning](backup-and-pruning.md) | A backup holds one iterator per tree instead of a snapshot of the engine. | Current |
| [storage](storage.md) | The store's writer rotates the engine's memtables itself, which prevents a deadlock and bounds memory. | Current |
| [store-cost](store-cost.md) | Cheaper conversions and merges of sorted runs cut the store's CPU time from 59 to 16 µs per transaction. | Current |
| [utxo-on-disk](utxo-on-disk.md) | Each confirmation writes one immutable sorted run of outputs, and runs merge in the background. | Current |

## API and operation

| Entry | Decision | Status |
|---|---|---|
| [history-index](history-index.md) | One inverted index serves histories, datums, scripts and the feed. | Current |
| [offline-keys](offline-keys.md) | The offline machine issues only a KES key, and the node archives each voting key in a file of its own. | Current |
| [page-costs](page-costs.md) | Long lists are cached per block, histories remember row counts, and queries hold snapshots instead of locks. | Current |
| [gateway-pool](gateway-pool.md) | The leader of a pool only proposes admissions, Raft commits them, and each member follows them on its own chain. | Current |
| [ogmios](ogmios.md) | Ogmios and Kupo are formats over the API's queries. A follower is a cursor, and a block is encoded as its client reads. | Current |
| [pending-feed](pending-feed.md) | One task compares the pending view with what it has reported, and routes the changes by search term. | Current |
| [queries](queries.md) | Queries read immutable views, on threads apart from the state machine. | Current |
| [subscriptions](subscriptions.md) | One router sends each event to the matching WebSockets, and a client that resumes catches up with its cursor. | Current |
| [retries-and-proxies](retries-and-proxies.md) | A batch is charged once its size is known, and the node itself refuses forwarded requests for its operator routes. | Current |
| [slow-clients](slow-clients.md) | The API always accepts a connection, and evicts one of the client that has the most. | Current |
| [wallet-backend](wallet-backend.md) | Past parameters are derived from endorsements, and an SDK pays the price only under a base URL with a limit. | Current |

## CPU and memory

| Entry | Decision | Status |
|---|---|---|
| [cpu-per-transaction](cpu-per-transaction.md) | Batched wakeups, signatures and lookups reduce the CPU time per transaction, and helper threads shorten a large EB. An idle host carries 20,000 tx/s for ten minutes, but not 30,000. | Current |
| [cpu-shortage](cpu-shortage.md) | A node that is short of CPU time paces verification, and tells its peers. | Current |
| [job-scheduling](job-scheduling.md) | The state machine schedules its own jobs, with priority inheritance. | Current |
| [memory](memory.md) | Compact differences and parsed transactions reduce the peak memory of a gateway. | Current |
| [node-performance](node-performance.md) | A profile of each thread, beside its floor, chose the first optimizations. | Its figures are superseded by [cpu-per-transaction](cpu-per-transaction.md) and [store-cost](store-cost.md) |
| [scarce-cpu](scarce-cpu.md) | A producer on a busy core waits for an EB's validation instead of bypassing it. | Current |

## Testbed

| Entry | Decision | Status |
|---|---|---|
| [checker-evidence](checker-evidence.md) | The checker orders answers by their query times, and calls a run without enough evidence inconclusive. | Current |
| [ci-time](ci-time.md) | CI compiles once and overlaps its steps, with simulations at the lowest priority. | Current |
| [late-data-attack](late-data-attack.md) | Colluders derive and serve the same unseen bundles, so that an EB is committed although many nodes lack it. | Current |
| [promise-audit](promise-audit.md) | The checker and the audit are derived from the promises, not from the state machine. | Current |
| [randomized-seeds](randomized-seeds.md) | Thousands of small simulations draw their parameters, load and faults from a seed. | Current |
| [sharded-load](sharded-load.md) | Three hosts hold each row of a load, and elect its sender by heartbeat. | Current |
| [simulated-cpu](simulated-cpu.md) | The simulator models each node's threads on a limited CPU, and its disk. | Current |
| [simulator](simulator.md) | The simulator runs the production state machine, shares each job's result and models packets. | Current |
| [testbed-clients](testbed-clients.md) | Simulated and real clients share one set of rules for failover, retries and misses. | Current |
| [full-size](full-size.md) | On 600 real processes, p99 is 5 s with the gap and 16 s at the last release, against a limit of 1.3 s. Under attack, the links are full. | Current |

## Reviews and measurements

| Entry | Decision | Status |
|---|---|---|
| [baseline](baseline.md) | CIP-164 as written is the baseline of later measurements. | Record |
| [consensus-review](consensus-review.md) | Protocol version 2 was compared with each claim of the security page. | Record |
| [design-review](design-review.md) | The first design was reviewed for safety, component by component. | Record |
| [real-machines](real-machines.md) | The surge ran on up to 600 virtual machines. | Record |
