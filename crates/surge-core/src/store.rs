//! What the state machine writes to disk, and how jobs read it back.

mod era;
mod history_gap;
mod staged_chunks;
mod stored_blocks;

use std::{collections::BTreeMap, net::SocketAddr, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use surge_consensus::{
    AnnouncementId, AppliedBlock, BlockBody, BlockHash, BlockLink, BlockOutcome, Bundle,
    BundleHash, CheckpointCertificate, EbHash, EpochSummary, Header, Height, Manifest, ValidatedEb,
    VerifiedBundle,
};
use surge_crypto::Hash32;
use surge_ledger::{
    Coin, Epoch, OutputHashes, OutputReference, OutputSet, Slot, TransactionId, restore_transaction,
};

pub use self::era::EraError;
pub use self::history_gap::{BlockData, HistoryGap, SnapshotImport, UnlinkedHistory};
pub use self::staged_chunks::{ChunkKey, load_staged_outputs};

/// Returns the least time between the start of a sync and that of the next one, which a write asks
/// for. A write to an idle disk is synced at once, and a busy disk groups the writes of this interval.
pub const fn get_sync_interval(is_urgent: bool) -> Duration {
    Duration::from_millis(if is_urgent { 5 } else { 250 })
}

/// The `expiry_slot` of an object that the store keeps for good.
pub const NO_EXPIRY_SLOT: Slot = Slot::MAX;

/// Position of a write in the order of all writes since the node started. The first is 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteTicket(pub u64);

/// Names an immutable object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, CborLen)]
pub enum ObjectKey {
    #[n(0)]
    Body(#[n(0)] BlockHash),
    #[n(1)]
    Manifest(#[n(0)] EbHash),
    #[n(2)]
    Bundle(#[n(0)] BundleHash),
}

impl ObjectKey {
    /// Iterates over the keys of the objects that a node needs to execute `block`.
    pub fn iter_block(block: &AppliedBlock) -> impl Iterator<Item = Self> {
        let eb_keys = block.iter_manifests().flat_map(Self::iter_endorser_block);
        eb_keys.chain([Self::Body(block.hash)])
    }

    /// Iterates over the keys of `manifest` and its bundles.
    pub fn iter_endorser_block(manifest: &Manifest) -> impl Iterator<Item = Self> {
        let entries = manifest.entries().iter();
        let bundles = entries.map(|entry| Self::Bundle(entry.bundle));
        bundles.chain([Self::Manifest(manifest.hash())])
    }
}

/// An immutable object that peers fetch by hash.
#[derive(Clone, Debug)]
pub enum Object {
    Body(BlockHash, BlockBody),
    Manifest(Manifest),
    Bundle(Bundle),
}

impl Object {
    pub fn key(&self) -> ObjectKey {
        match self {
            Self::Body(hash, _) => ObjectKey::Body(*hash),
            Self::Manifest(manifest) => ObjectKey::Manifest(manifest.hash()),
            Self::Bundle(bundle) => ObjectKey::Bundle(bundle.hash()),
        }
    }
}

/// Why an admitted transaction will not land.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Expiry {
    #[n(0)]
    pub reason: String,
    /// Whether no chain can still include the transaction.
    #[n(1)]
    pub is_final: bool,
}

/// Status of an admitted transaction while the selected chain does not contain it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum AdmissionStatus {
    #[n(0)]
    Pending,
    #[n(1)]
    Expired(#[n(0)] Expiry),
}

/// A transaction for which this node answered `pending`.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Admission {
    #[n(0)]
    pub id: TransactionId,
    #[n(1)]
    pub admitted_slot: Slot,
    #[n(2)]
    pub status: AdmissionStatus,
    /// The signed transaction. Empty once the expiry is final, or the node has stopped tracking it.
    #[cbor(n(3), with = "surge_crypto::codec::bytes")]
    pub bytes: Bytes,
    /// Replaces `bytes` for an expiry that is not final, if the node has deleted those.
    #[n(4)]
    pub conditions: Option<Box<ValidityConditions>>,
    /// `Some(true)` if a gateway pool has it, so that only the pool's leader releases it. Otherwise
    /// `None`, which is not encoded.
    #[n(5)]
    pub is_replicated: Option<bool>,
}

/// The parts of a transaction from which confirmed history can prove that it will never land.
#[derive(Clone, Debug, Encode, Decode)]
pub struct ValidityConditions {
    /// The outputs that it spends or reads.
    #[n(0)]
    pub dependencies: Vec<OutputReference>,
    #[n(1)]
    pub ttl: Option<Slot>,
    /// Orders it among its expired rivals.
    #[n(2)]
    pub fee: Coin,
}

impl Admission {
    /// Returns whether only its status remains, so that a restart does not resume it.
    pub fn is_closed(&self) -> bool {
        let has_only_status = self.bytes.is_empty() && self.conditions.is_none();
        matches!(&self.status, AdmissionStatus::Expired(expiry) if expiry.is_final || has_only_status)
    }
}

/// The kinds of consensus message that a pool signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum SignedKind {
    Header,
    FollowUp,
    Vote,
}

/// One change to the store.
#[derive(Clone, Debug)]
pub enum Record {
    /// The store keeps the object for good if a confirmed block references it. Otherwise it
    /// deletes the object once the confirmed block's slot is past the largest `expiry_slot` written.
    Object { object: Object, expiry_slot: Slot },
    /// The header of an applied block. Deleted when a block at its height is confirmed.
    Header(Header),
    /// The effect of an EB that an applied block at `height` commits. It only shortens a restart,
    /// so the store may lose it. Deleted when a block at that height is confirmed.
    CommittedEb {
        height: Height,
        id: AnnouncementId,
        eb: Arc<ValidatedEb>,
    },
    /// The next confirmed block. The store indexes it and its transactions, applies its diffs to
    /// the stored ledger state, and deletes the admissions of its transactions. Its body,
    /// manifests and bundles were written earlier. If a [`Record::Finalized`] makes it the
    /// [`EpochProof`](surge_consensus::EpochProof) of its epoch, the store keeps that.
    Confirm(Arc<AppliedBlock>),
    /// The next confirmed blocks. The store indexes them without their transactions, adds them to
    /// its [`HistoryGap`] and replaces its ledger state.
    SnapshotImport(Arc<SnapshotImport>),
    /// The links of blocks that a snapshot skips. They count as confirmed blocks only within the
    /// [`HistoryGap`], and outside the [`UnlinkedHistory`].
    BlockLinks(Vec<BlockLink>),
    /// Replaces the previous list.
    UnlinkedHistory(Vec<UnlinkedHistory>),
    /// An epoch that a snapshot skips, and the encoding of its proof.
    Epoch(Box<EpochSummary>, Bytes),
    /// A chunk of the snapshot that the node downloads. The store may lose it.
    StageChunk(ChunkKey, Bytes),
    /// Deletes every [`Record::StageChunk`]. A [`Record::SnapshotImport`] does that too.
    DeleteStagedChunks,
    /// Indexes the transactions of the first block of the [`HistoryGap`], deletes their admissions
    /// and removes the block from the gap. Ignored for any other block.
    IndexSnapshotBlock(BlockData),
    /// Inserts or replaces an admission. Ignored if the transaction is confirmed.
    Admission(Admission),
    /// The certificate of the newest justified checkpoint. Replaces the previous one.
    Justified(CheckpointCertificate),
    /// A certificate that finalizes its source. Kept for good, by the source's height.
    Finalized(CheckpointCertificate),
    /// Deletes the [`Record::Finalized`] at a source height, which a restart has invalidated.
    DeleteFinalityProof(Height),
    /// Moves the store to the era `id`. Deletes the [`Record::Justified`], and each
    /// [`Record::Header`] above `height`.
    Era { id: Hash32, height: Height },
    /// The peer addresses that the node has learned. Replaces the previous ones.
    PeerAddresses(Vec<SocketAddr>),
    /// The heights whose blocks may lack bundles. Replaces the previous range.
    BackfillHeights(Range<Height>),
    /// A message that the node is about to send. The store keeps the newest of each kind.
    Signed {
        kind: SignedKind,
        slot: Slot,
        bytes: Bytes,
    },
}

impl Record {
    /// Returns the records from which a restart applies `block` again.
    pub fn list_for_applied_block(block: &AppliedBlock) -> Vec<Self> {
        let ebs = block
            .endorser_blocks
            .iter()
            .map(|applied| Self::CommittedEb {
                height: block.height,
                id: applied.id,
                eb: applied.eb.clone(),
            });
        ebs.chain(block.header.clone().map(Self::Header)).collect()
    }
}

/// A committed EB in the index of confirmed blocks.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ConfirmedEb {
    #[n(0)]
    pub announcement_id: AnnouncementId,
    #[n(1)]
    pub hash: EbHash,
    #[n(2)]
    pub transaction_count: u64,
    #[n(3)]
    pub signer_stake: Coin,
    #[n(4)]
    pub total_stake: Coin,
}

/// An entry of the index of confirmed blocks.
#[derive(Clone, Debug, Encode, Decode)]
pub struct ConfirmedBlock {
    #[n(0)]
    pub hash: BlockHash,
    /// `None` for the genesis block.
    #[n(1)]
    pub header: Option<Header>,
    #[n(2)]
    pub state_hash: Hash32,
    #[n(3)]
    pub endorser_blocks: Vec<ConfirmedEb>,
    /// Includes the transactions of `endorser_blocks`. All counts are 0 in a [`HistoryGap`].
    #[n(4)]
    pub transaction_count: u64,
    /// If the body is void, the EBs after `endorser_blocks` that a node needs to find that out. The
    /// block applies neither those nor its own transactions.
    #[n(5)]
    pub void_ebs: Option<Vec<EbHash>>,
    /// See [`AppliedBlock::history_hash`].
    #[n(6)]
    pub history_hash: Option<Hash32>,
    /// Present while the node has only the block's link, and so none of its EBs.
    #[n(7)]
    pub linked_outcome: Option<BlockOutcome>,
}

impl ConfirmedBlock {
    pub fn is_void(&self) -> bool {
        self.void_ebs.is_some()
    }

    pub fn get_outcome(&self) -> BlockOutcome {
        self.linked_outcome.unwrap_or(BlockOutcome {
            state_hash: self.state_hash,
            is_void: self.is_void(),
            applied_commit_count: Some(self.endorser_blocks.len())
                .filter(|count| self.is_void() && *count > 0),
        })
    }

    /// Returns `None` for the genesis block.
    pub fn to_link(&self) -> Option<BlockLink> {
        Some(BlockLink {
            header: self.header.clone()?,
            outcome: self.get_outcome(),
            history_hash: self.history_hash,
        })
    }

    /// Returns whether the authentic `child` extends this block and its state.
    pub fn is_parent_of(&self, child: &BlockLink) -> bool {
        child.has_parent(self.hash, self.get_outcome(), self.history_hash)
    }

    /// Iterates over the EBs whose data a node needs to execute the block.
    pub fn iter_eb_hashes(&self) -> impl Iterator<Item = EbHash> {
        let committed = self.endorser_blocks.iter().map(|eb| eb.hash);
        committed.chain(self.void_ebs.iter().flatten().copied())
    }
}

impl From<BlockLink> for ConfirmedBlock {
    fn from(link: BlockLink) -> Self {
        Self {
            hash: link.header.hash(),
            header: Some(link.header),
            state_hash: link.outcome.state_hash,
            endorser_blocks: Vec::new(),
            transaction_count: 0,
            void_ebs: link.outcome.is_void.then(Vec::new),
            history_hash: link.history_hash,
            linked_outcome: Some(link.outcome),
        }
    }
}

impl From<&AppliedBlock> for ConfirmedBlock {
    fn from(block: &AppliedBlock) -> Self {
        let endorser_blocks = block.endorser_blocks.iter().map(|applied| ConfirmedEb {
            announcement_id: applied.id,
            hash: applied.eb.manifest.hash(),
            transaction_count: applied.eb.diff.transaction_ids().len() as u64,
            signer_stake: applied.signer_stake,
            total_stake: applied.total_stake,
        });
        Self {
            hash: block.hash,
            header: block.header.clone(),
            state_hash: block.state_hash,
            endorser_blocks: endorser_blocks.collect(),
            history_hash: block.history_hash(),
            linked_outcome: None,
            void_ebs: (block.void_body.as_ref())
                .map(|void| void.manifests.iter().map(Manifest::hash).collect()),
            transaction_count: block
                .diffs()
                .map(|diff| diff.transaction_ids().len() as u64)
                .sum(),
        }
    }
}

/// Position of a transaction in the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct TransactionLocation {
    #[n(0)]
    pub height: Height,
    /// Index among all transactions that the block applies.
    #[n(1)]
    pub index: u32,
}

/// A read of the store failed. The record may exist, and a later read may succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node cannot read its store")]
pub struct ReadError;

pub type ReadResult<T> = Result<T, ReadError>;

/// Read access to the disk, for jobs. Only `Ok(None)` means that a record is absent.
pub trait Store: Send + Sync {
    /// A damaged object is absent, so that the node fetches it again.
    fn get_object(&self, key: &ObjectKey) -> ReadResult<Option<Object>>;

    /// A block of the [`UnlinkedHistory`] is absent.
    fn get_confirmed_block(&self, height: Height) -> ReadResult<Option<ConfirmedBlock>>;

    /// Returns the position of a confirmed transaction.
    fn get_transaction_location(
        &self,
        id: &TransactionId,
    ) -> ReadResult<Option<TransactionLocation>>;

    fn get_history_gap(&self) -> ReadResult<HistoryGap>;

    /// Returns whether the index has every confirmed transaction.
    fn has_complete_index(&self) -> ReadResult<bool> {
        Ok(self.get_history_gap()?.is_empty())
    }

    fn get_admission(&self, id: &TransactionId) -> ReadResult<Option<Admission>>;

    /// Returns the [`Record::Finalized`] with the greatest source height up to `max_height`.
    fn get_finality_proof(&self, max_height: Height) -> ReadResult<Option<CheckpointCertificate>>;

    /// Returns a link of a [`Record::BlockLinks`], even if no import has followed.
    fn get_staged_link(&self, height: Height) -> ReadResult<Option<BlockLink>>;

    /// Returns the summary of a [`Record::Epoch`].
    fn get_epoch(&self, epoch: Epoch) -> ReadResult<Option<EpochSummary>>;

    /// Returns the encoding of the [`EpochProof`](surge_consensus::EpochProof) of a stake snapshot.
    fn get_epoch_proof(&self, snapshot_index: u64) -> ReadResult<Option<Bytes>>;

    fn list_staged_chunks(&self) -> ReadResult<Vec<ChunkKey>>;

    /// A chunk that does not match the hash in `key` is absent.
    fn get_staged_chunk(&self, key: &ChunkKey) -> ReadResult<Option<Bytes>>;

    /// Returns the UTxO set of the staged chunks with `keys`, whose outputs have `hashes`. It serves
    /// only for a [`Record::SnapshotImport`].
    fn open_staged_outputs(&self, keys: &[ChunkKey], hashes: OutputHashes)
    -> ReadResult<OutputSet>;
}

/// Reads a bundle without verifying its signatures again, which is most of the work of a restart.
/// Only verified bundles are written, and the store checks what it returns against `hash`.
pub fn restore_bundle(
    store: &dyn Store,
    hash: BundleHash,
) -> ReadResult<Option<Arc<VerifiedBundle>>> {
    let Some(Object::Bundle(bundle)) = store.get_object(&ObjectKey::Bundle(hash))? else {
        return Ok(None);
    };
    let transactions = bundle
        .transactions()
        .iter()
        .map(|bytes| restore_transaction(bytes).ok());
    let transactions = transactions.collect::<Option<_>>();
    Ok(transactions.map(|transactions| {
        Arc::new(VerifiedBundle {
            transactions,
            bundle,
        })
    }))
}

/// What a node reads from its store when it starts.
#[derive(Clone, Debug)]
pub struct RecoveredState {
    /// The newest confirmed block; the genesis block for an empty store.
    pub confirmed: Arc<AppliedBlock>,
    /// Every [`Record::Header`] above `confirmed`, by height.
    pub headers: Vec<Header>,
    /// Every readable [`Record::CommittedEb`] above `confirmed`.
    pub committed_ebs: BTreeMap<AnnouncementId, Arc<ValidatedEb>>,
    /// Admissions that are neither confirmed nor [closed](Admission::is_closed).
    pub admissions: Vec<Admission>,
    /// The newest [`Record::Era`].
    pub era_id: Option<Hash32>,
    pub justified: Option<CheckpointCertificate>,
    pub finalized: Option<CheckpointCertificate>,
    /// The greatest slot of any [`Record::Signed`].
    pub last_signed_slot: Option<Slot>,
    pub peer_addresses: Vec<SocketAddr>,
    pub backfill_heights: Range<Height>,
    pub history_gap: HistoryGap,
    pub unlinked_history: Vec<UnlinkedHistory>,
}

impl RecoveredState {
    /// The state of an empty store.
    pub fn from_genesis(genesis_block: Arc<AppliedBlock>) -> Self {
        Self {
            confirmed: genesis_block,
            headers: Vec::new(),
            committed_ebs: BTreeMap::new(),
            admissions: Vec::new(),
            era_id: None,
            justified: None,
            finalized: None,
            last_signed_slot: None,
            peer_addresses: Vec::new(),
            backfill_heights: Range::default(),
            history_gap: HistoryGap::default(),
            unlinked_history: Vec::new(),
        }
    }
}
