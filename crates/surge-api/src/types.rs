//! The JSON bodies of the `/v1` routes. Hashes, keys and CBOR are hexadecimal strings.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use surge_consensus::{
    AnnouncementId, BlockBody, BlockHash, Bundle, BundleHash, ChainRule, EbHash, Header, Manifest,
};
use surge_crypto::{Hash32, bls};
use surge_ledger::{PoolId, ProtocolVersion, TransactionId};
use surge_mempool::Conflict;
use utoipa::ToSchema;

pub use super::feed_filter::FeedOutput;
pub use super::pending_feed::PendingEvent;
use super::quantity::{self, Quantity};

/// Maximum number of transactions in a [`SubmitBatchRequest`].
pub const MAX_SUBMIT_BATCH_COUNT: usize = 1_000;
/// Maximum number of ids in a [`StatusBatchRequest`].
pub const MAX_STATUS_BATCH_COUNT: usize = 10_000;

/// The prefix of a path under which lists of outputs are sorted by reference.
pub const REFERENCE_ORDER_PREFIX: &str = "/by-reference";
/// Marks the 503 of a page that the node can serve only under [`REFERENCE_ORDER_PREFIX`].
pub const UNKNOWN_ORDER_HEADER: &str = "surge-unknown-order";

/// The body of every error response.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    pub status_code: u16,
    /// The reason phrase of `status_code`.
    pub error: String,
    pub message: String,
}

/// Identifies a block and the state after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockPoint {
    pub height: u64,
    pub slot: u64,
    #[schema(value_type = String)]
    pub hash: BlockHash,
    #[schema(value_type = String)]
    pub state_hash: Hash32,
}

/// The node's view of the chain.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// Whether the node has caught up with its peers.
    pub synced: bool,
    /// Whether an endorser block awaits its commit.
    pub lane_active: bool,
    /// Transactions that this node has admitted and no block includes yet.
    pub pending_count: u64,
    /// Applied blocks whose transaction bytes the node is still fetching. Queries for those bytes get 503.
    pub backfill_block_count: u64,
    pub tip: BlockPoint,
    pub confirmed: BlockPoint,
    /// The committees of `confirmed`. With its height and hash, they form a new node's `trusted_checkpoint`.
    #[schema(value_type = String)]
    pub confirmed_committees: Option<surge_consensus::CommitteeAnchor>,
    /// The slot of the node's clock.
    pub current_slot: u64,
    /// The epoch of `current_slot`.
    pub epoch: u64,
    #[schema(value_type = String)]
    pub genesis_hash: Hash32,
    /// The hash of the newest restart statement, or else `genesis_hash`. Only nodes of one era connect.
    #[schema(value_type = String)]
    pub era_id: Option<Hash32>,
    /// The statements of the chain's restarts, oldest first. Each can undo confirmed blocks above its `height`.
    #[serde(default)]
    #[schema(value_type = Vec<Object>)]
    pub restarts: Vec<surge_consensus::RestartStatement>,
    #[schema(value_type = String)]
    pub chain_rule: ChainRule,
    /// Unix time of slot 0.
    pub start_time_ms: u64,
    pub slot_length_ms: u64,
    pub confirmation_depth: u64,
    #[serde(default)]
    pub software_version: String,
    /// The version of the rules at the tip.
    #[schema(value_type = u32)]
    pub protocol_version: Option<ProtocolVersion>,
    #[serde(default)]
    pub problems: Vec<ProblemReport>,
}

/// A condition that needs the operator's attention.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ProblemReport {
    /// A stable name, which also labels the problem's metric.
    pub cause: String,
    pub message: String,
}

/// A ranking block of the selected chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Block {
    pub height: u64,
    pub slot: u64,
    #[schema(value_type = String)]
    pub hash: BlockHash,
    /// Null for the genesis block.
    #[schema(value_type = Option<String>)]
    pub parent_hash: Option<BlockHash>,
    /// The state after the block.
    #[schema(value_type = String)]
    pub state_hash: Hash32,
    /// The pool that forged the block. Null for the genesis block.
    #[schema(value_type = Option<String>)]
    pub issuer: Option<PoolId>,
    /// Includes the transactions of `endorser_blocks`.
    pub transaction_count: u64,
    pub endorser_blocks: Vec<EndorserBlock>,
    /// Whether the body failed execution, and the block applies nothing.
    #[serde(default)]
    pub void: bool,
}

/// A committed endorser block with its certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EndorserBlock {
    #[schema(value_type = String)]
    pub announcement_id: AnnouncementId,
    #[schema(value_type = String)]
    pub hash: EbHash,
    pub transaction_count: u64,
    #[serde(with = "quantity")]
    #[schema(value_type = Quantity)]
    pub signer_stake: u64,
    #[serde(with = "quantity")]
    #[schema(value_type = Quantity)]
    pub total_stake: u64,
    /// The announcement's slot.
    pub slot: u64,
    /// Selects the committee in `/v1/committee`.
    pub snapshot_index: u64,
    /// Indexes into the committee's seats.
    pub signers: Vec<usize>,
    /// The aggregate BLS signature of `signers`.
    #[schema(value_type = String)]
    pub signature: bls::Signature,
}

/// The position of a block that applies a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Inclusion {
    pub block_height: u64,
    #[schema(value_type = String)]
    pub block_hash: BlockHash,
    /// Index among all transactions that the block applies.
    pub index: u32,
    /// Number of blocks after that block: 0 at the tip.
    pub depth: u64,
}

/// The status of a transaction on one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum TransactionStatus {
    /// The node tracks the transaction or has it in a bundle, and no block of its chain includes it.
    Pending,
    /// A block applies the transaction in full. A rollback can still undo that.
    Included(Inclusion),
    /// A block applies the transaction in full, and is final.
    Confirmed(Inclusion),
    /// A script failed, so the block took only the collateral. No output of the body exists.
    Failed {
        #[serde(flatten)]
        inclusion: Inclusion,
        /// Whether the block is confirmed.
        #[serde(rename = "final")]
        is_final: bool,
    },
    /// The transaction is invalid on the node's chain.
    Expired {
        reason: String,
        /// Whether no chain can still include the transaction.
        #[serde(rename = "final")]
        is_final: bool,
    },
    /// Neither on the chain nor admitted by this node. The single lookup answers 404 instead.
    Unknown,
    /// The transaction may be in a block that this node has not fetched yet, or the node is still
    /// reading it from its disk. The single lookup answers 503 instead.
    Unavailable,
}

/// The status of the transaction `id`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransactionReport {
    #[schema(value_type = String)]
    pub id: TransactionId,
    #[serde(flatten)]
    pub status: TransactionStatus,
    /// Present if `status` is `pending`.
    #[serde(flatten)]
    pub pending: Option<PendingReport>,
}

/// How far a pending transaction has come. It can return to an earlier stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// No bundle has it yet.
    Queued,
    /// In a bundle, from which producers select.
    Bundled,
    /// In a valid endorser block that has no certificate yet.
    Announced,
    /// In an endorser block with a certificate. This is not final: no block may ever commit it.
    Certified,
}

/// The details of the status `pending`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PendingReport {
    pub stage: Stage,
    /// Whether this node has it on disk, bundles it again if needed, and reports its expiry.
    /// Otherwise the node has only seen it in a bundle.
    pub tracked: bool,
    /// Whether it or an ancestor conflicts with another pending transaction, or lacks an input.
    pub suspended: bool,
    /// The conflict that suspends it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub conflict: Option<ConflictReport>,
}

/// Another transaction spends an output that a transaction or its ancestor needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ConflictReport {
    /// The output, as `id#index`.
    pub input: String,
    /// The other transaction.
    #[schema(value_type = String)]
    pub transaction_id: TransactionId,
}

impl From<Conflict> for ConflictReport {
    fn from(conflict: Conflict) -> Self {
        Self {
            input: conflict.input.to_string(),
            transaction_id: conflict.spender,
        }
    }
}

/// Asks for one `TransactionReport` per id, in the same order.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StatusBatchRequest {
    #[schema(value_type = Vec<String>)]
    pub ids: Vec<TransactionId>,
}

/// Submits transactions in order, so that one may spend the outputs of an earlier one. The
/// response has one `SubmitOutcome` per transaction, in the same order.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SubmitBatchRequest {
    #[schema(value_type = Vec<String>)]
    pub transactions: Vec<HexBytes>,
}

/// Bytes as a hexadecimal string.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HexBytes(
    #[serde(
        serialize_with = "hex::serialize",
        deserialize_with = "deserialize_hex"
    )]
    pub Vec<u8>,
);

/// `hex` takes several microseconds for one transaction.
fn deserialize_hex<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    const_hex::decode(String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

/// The result of one submission of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SubmitOutcome {
    /// Null if the transaction does not decode.
    #[schema(value_type = Option<String>)]
    pub id: Option<TransactionId>,
    /// The HTTP status of the same submission by itself: 200, 400, 425 or 503.
    pub status_code: u16,
    /// The cause of a refusal.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retry_after_s: Option<u64>,
}

/// The data of a server-sent event. The event's name equals `type`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum ChainEvent {
    /// The block extends the chain that earlier events describe.
    Block(BlockEvent),
    /// The blocks after this one have left the chain.
    Rollback(PointEvent),
    /// This block is final. Sent once per block, in order of height.
    Confirmation(PointEvent),
    /// The node caught up or fell behind. Also the first event of every connection.
    Sync { synced: bool, at_ms: u64 },
}

/// A block that the node adopted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockEvent {
    #[serde(flatten)]
    pub point: BlockPoint,
    #[schema(value_type = String)]
    pub parent_hash: BlockHash,
    /// Null for a block that the node skipped and has not fetched yet.
    pub transaction_count: Option<u64>,
    /// Those of its transactions that have the status `failed`. Null if the node has not indexed
    /// them, and only the status of each transaction tells.
    #[schema(value_type = Option<Vec<String>>)]
    pub failed_transactions: Option<Vec<TransactionId>>,
    /// Unix time of adoption. Null for a block that the node skipped or had confirmed before it
    /// started, or that is more than 4,096 blocks old.
    pub adopted_at_ms: Option<u64>,
    /// Unix time from which the node would forge on the block. Under deferred execution it precedes
    /// `adopted_at_ms`, at which the node had executed the block. Null in the same cases.
    pub selected_at_ms: Option<u64>,
}

/// The target of a rollback or a confirmation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PointEvent {
    #[serde(flatten)]
    pub point: BlockPoint,
    /// Unix time at which the node sent the event.
    pub at_ms: u64,
}

/// The voters of one stake snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CommitteeReport {
    pub snapshot_index: u64,
    /// All active stake, including that of pools without a seat.
    #[serde(with = "quantity")]
    #[schema(value_type = Quantity)]
    pub total_stake: u64,
    pub seats: Vec<CommitteeSeat>,
}

/// One voter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CommitteeSeat {
    #[schema(value_type = String)]
    pub pool_id: PoolId,
    #[serde(with = "quantity")]
    #[schema(value_type = Quantity)]
    pub stake: u64,
    /// Null if the pool has registered none, and so cannot vote.
    #[schema(value_type = Option<String>)]
    pub voting_key: Option<bls::PublicKey>,
}

/// Fees in lovelace. A transaction of `size` bytes should pay the greater of
/// `min_fee_constant + min_fee_per_byte * size` and `recommended_fee_per_byte * size`. One with
/// scripts, certificates, withdrawals or large inputs should pay its own minimum fee and
/// `recommended_surplus_per_byte * (size + input_bytes / 6 + steps / steps_per_byte)`, where
/// `input_bytes` is the size of the outputs that it spends or reads. Others can raise a surplus with
/// fees that they never pay, so an unattended client should limit it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Fees {
    pub min_fee_constant: u64,
    pub min_fee_per_byte: u64,
    /// The total fee per byte that currently lands in time.
    pub recommended_fee_per_byte: u64,
    /// The fee per byte beyond the minimum that currently lands in time.
    pub recommended_surplus_per_byte: u64,
    /// Replaces `recommended_surplus_per_byte` for a transaction that only a ranking block can carry,
    /// such as a certificate or a nonzero withdrawal. With Plutus scripts, the greater one applies.
    pub recommended_ranking_surplus_per_byte: u64,
    /// The declared script steps that count as one byte.
    pub steps_per_byte: u64,
}

/// An unspent output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnspentOutput {
    #[schema(value_type = String)]
    pub transaction_id: TransactionId,
    pub index: u16,
    pub address: String,
    #[serde(with = "quantity")]
    #[schema(value_type = Quantity)]
    pub lovelace: u64,
    /// Quantities by unit: the policy id followed by the asset name.
    #[serde(with = "quantity::map")]
    #[schema(value_type = BTreeMap<String, Quantity>)]
    pub assets: BTreeMap<String, u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub inline_datum: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub reference_script_hash: Option<surge_crypto::Hash28>,
    /// The output's exact encoding.
    #[schema(value_type = String)]
    pub cbor: HexBytes,
    /// Whether no block includes the transaction yet.
    pub pending: bool,
}

/// The stake of all pools.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StakeReport {
    pub epoch: u64,
    /// With `active`, it determines the leaders of `epoch`.
    #[schema(value_type = String)]
    pub nonce: Hash32,
    /// The pools that forge and vote in `epoch`, including those that retired at its start.
    pub active: Vec<PoolShare>,
    /// Those of the next epoch, which count the endorsements for the epoch after it.
    pub next: Vec<PoolShare>,
    /// The pools that the next snapshot would record.
    pub live: Vec<PoolShare>,
}

/// A pool's entry in a stake distribution.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PoolShare {
    #[schema(value_type = String)]
    pub id: PoolId,
    #[serde(with = "quantity")]
    #[schema(value_type = Quantity)]
    pub stake: u64,
    #[schema(value_type = String)]
    pub vrf_key_hash: Hash32,
    #[schema(value_type = Option<String>)]
    pub node_key: Option<surge_crypto::ed25519::PublicKey>,
}

/// A registered pool at the tip.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Pool {
    #[schema(value_type = String)]
    pub id: PoolId,
    /// The stake that the next snapshot would record.
    #[serde(with = "quantity")]
    #[schema(value_type = Quantity)]
    pub live_stake: u64,
    /// The stake that elects leaders and votes in this epoch.
    #[serde(with = "quantity")]
    #[schema(value_type = Quantity)]
    pub active_stake: u64,
    /// The registered key, which the next snapshot records.
    #[schema(value_type = Option<String>)]
    pub voting_key: Option<bls::PublicKey>,
    /// The registered node key.
    #[schema(value_type = Option<String>)]
    pub node_key: Option<surge_crypto::ed25519::PublicKey>,
    /// The VRF key of the latest registration.
    #[schema(value_type = Option<String>)]
    pub vrf_key_hash: Option<Hash32>,
    /// The VRF key that elects leaders in this epoch. Null before the pool is active.
    #[schema(value_type = Option<String>)]
    pub active_vrf_key_hash: Option<Hash32>,
    pub reward_address: String,
    #[serde(with = "quantity")]
    #[schema(value_type = Quantity)]
    pub pledge: u64,
    /// The operator's fixed part of each epoch's reward.
    #[serde(with = "quantity")]
    #[schema(value_type = Quantity)]
    pub cost: u64,
    /// The operator's share, from 0 to 1, of the reward above `cost`.
    pub margin: f64,
    /// The lowest counter with which the pool may forge.
    pub operational_certificate_counter: u64,
    pub delegator_count: u64,
    /// Blocks forged in this epoch.
    pub block_count: u64,
    pub retirement_epoch: Option<u64>,
}

/// A registered stake account at the tip.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Account {
    pub deposit: u64,
    #[serde(with = "quantity")]
    #[schema(value_type = Quantity)]
    pub stake: u64,
    /// The amount that a withdrawal must take.
    #[serde(with = "quantity")]
    #[schema(value_type = Quantity)]
    pub rewards: u64,
    #[schema(value_type = Option<String>)]
    pub pool_id: Option<PoolId>,
}

/// What the node has seen recently.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ActivityReport {
    /// The latest announcements, newest first.
    pub endorser_blocks: Vec<EbProgress>,
    /// Null until a transaction that was submitted to this node has landed.
    pub latency: Option<Latency>,
    pub peers: Vec<Peer>,
}

/// The Unix times at which an endorser block reached each stage on this node.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct EbProgress {
    #[schema(value_type = String)]
    pub announcement_id: AnnouncementId,
    pub slot: u64,
    #[schema(value_type = String)]
    pub issuer: PoolId,
    pub transaction_bytes: u32,
    pub transaction_count: Option<usize>,
    /// The share of all stake that signed the certificate.
    pub signer_fraction: Option<f64>,
    pub block_height: Option<u64>,
    pub announced_at_ms: u64,
    pub validated_at_ms: Option<u64>,
    pub voted_at_ms: Option<u64>,
    pub certified_at_ms: Option<u64>,
    pub committed_at_ms: Option<u64>,
}

/// Time from admission to inclusion of the latest transactions that were submitted to this node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Latency {
    pub sample_count: usize,
    pub p50_ms: u32,
    pub p99_ms: u32,
}

/// A connected peer.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Peer {
    pub node_key: String,
    pub address: String,
    pub outbound: bool,
    pub round_trip_ms: u64,
}

/// The exact bytes of everything that a block applies. Hashes link each object to the header.
#[derive(Clone, Debug, minicbor::Encode, minicbor::Decode, minicbor::CborLen)]
pub struct BlockObjects {
    #[n(0)]
    pub header: Header,
    #[n(1)]
    pub body: BlockBody,
    /// One per committed endorser block.
    #[n(2)]
    pub manifests: Vec<Manifest>,
    /// The distinct bundles that `manifests` name.
    #[n(3)]
    pub bundles: Vec<Bundle>,
}

impl BlockObjects {
    /// Completes a block with the bundles that `get_bundle` returns.
    pub fn collect<E>(
        header: Header,
        body: BlockBody,
        manifests: Vec<Manifest>,
        get_bundle: impl FnMut(BundleHash) -> Result<Bundle, E>,
    ) -> Result<Self, E> {
        let entries = manifests.iter().flat_map(Manifest::entries);
        let hashes: BTreeSet<_> = entries.map(|entry| entry.bundle).collect();
        let bundles = hashes
            .into_iter()
            .map(get_bundle)
            .collect::<Result<_, _>>()?;
        Ok(Self {
            header,
            body,
            manifests,
            bundles,
        })
    }
}

/// The block rate, the delay bounds and the deadlines.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TimingReport {
    /// Those of the current epoch.
    #[schema(value_type = Object)]
    pub current: surge_consensus::Timing,
    /// Those of the next epoch, or `null` until the current one has a block.
    #[schema(value_type = Option<Object>)]
    pub next: Option<surge_consensus::Timing>,
    /// The constants against which a proposal to change them is checked.
    #[schema(value_type = Object)]
    pub constraints: surge_consensus::TimingConstraints,
}
