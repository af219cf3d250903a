//! The keyspaces, their keys and their values. Values are CBOR; integers in keys are big-endian.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fjall::compaction::Leveled;
use fjall::config::{FilterPolicy, PartitioningPolicy, PinningPolicy};
use fjall::{Keyspace, KeyspaceCreateOptions, KvSeparationOptions};
use minicbor::{Decode, Encode};
use surge_consensus::{AppliedBlock, BlockHash, BlockLink, Certificate, Height};
use surge_core::{ConfirmedBlock, ObjectKey, SignedKind};
use surge_crypto::codec;
use surge_ledger::Slot;

use crate::damaged_objects::insert_damage_marker;
use crate::engine::{Engine, LEVEL_0_TABLE_COUNT, MEMTABLE_BYTES, repair_compaction};
use crate::error::Result;
use crate::locations::LocationIndex;
use crate::staged_chunks::StagedChunks;
use crate::transaction_ids::RebuiltIds;

/// Size of the store's block cache. Most misses cost only a read from the kernel's page cache.
const CACHE_BYTES: u64 = 4 << 20;

/// A block as the index stores it.
#[derive(Clone, Debug, Encode, Decode)]
pub struct BlockRecord {
    #[n(0)]
    pub block: ConfirmedBlock,
    /// One per element of `block.endorser_blocks`.
    #[n(1)]
    pub commits: Vec<CommitRecord>,
    /// The ascending indexes of the transactions whose script failed. `None` in a history gap, and
    /// for a block that a release without this field confirmed.
    #[n(2)]
    pub failed_indexes: Option<Vec<u32>>,
    /// Without `failed_indexes`, the ranges of transactions that pruning could still read, each
    /// with whether they failed.
    #[n(3)]
    pub(crate) partial_outcomes: Option<Vec<(Range<u32>, bool)>>,
}

/// The evidence for one committed EB.
#[derive(Clone, Debug, Encode, Decode)]
pub struct CommitRecord {
    /// The announcement's slot.
    #[n(0)]
    pub slot: Slot,
    /// The stake snapshot that seats the committee.
    #[n(1)]
    pub snapshot_index: u64,
    #[n(2)]
    pub certificate: Certificate,
}

impl BlockRecord {
    pub fn height(&self) -> Height {
        self.block.header.as_ref().map_or(0, |header| header.height)
    }

    pub fn slot(&self) -> Slot {
        self.block.header.as_ref().map_or(0, |header| header.slot)
    }
}

impl From<BlockLink> for BlockRecord {
    fn from(link: BlockLink) -> Self {
        Self {
            block: link.into(),
            commits: Vec::new(),
            failed_indexes: None,
            partial_outcomes: None,
        }
    }
}

impl From<&AppliedBlock> for BlockRecord {
    fn from(block: &AppliedBlock) -> Self {
        let commits = block
            .endorser_blocks
            .iter()
            .zip(block.get_signed_body().commits());
        let commits = commits.map(|(applied, commit)| CommitRecord {
            slot: applied.slot,
            snapshot_index: applied.snapshot_index,
            certificate: commit.certificate.clone(),
        });
        Self {
            block: block.into(),
            commits: commits.collect(),
            failed_indexes: Some(list_failed_indexes(block)),
            partial_outcomes: None,
        }
    }
}

fn list_failed_indexes(block: &AppliedBlock) -> Vec<u32> {
    let (mut indexes, mut offset) = (Vec::new(), 0);
    for diff in block.diffs() {
        indexes.extend(
            diff.iter_failed_indexes()
                .map(|index| (offset + index) as u32),
        );
        offset += diff.transaction_ids().len();
    }
    indexes.sort_unstable();
    indexes
}

/// The first byte of a key in a keyspace that holds several kinds of record. No value equals the
/// first byte of an encoded `ObjectKey`, which is a CBOR array header.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Prefix {
    /// `chain`: height to [`BlockRecord`].
    Block = 0,
    /// `chain`: block hash to height.
    BlockHeight = 1,
    /// `chain`: source height to finalizing certificate.
    Finalized = 2,
    /// `objects`: snapshot index to stake snapshot.
    Stake = 3,
    /// `objects`: height to the ids of the block's transactions.
    TransactionIds = 4,
    /// `unconfirmed`: height and hash to header.
    Header = 5,
    /// `unconfirmed`: object key to expiry slot, for objects that no confirmed block references.
    Lease = 6,
    /// `ledger`: the summary of the confirmed block.
    Summary = 7,
    /// `ledger`: height and part index to the block's change of the UTxO set.
    Delta = 8,
    /// `live`: transaction id to admission.
    Admission = 9,
    /// `live`: the certificate of the newest justified checkpoint.
    Justified = 10,
    /// `live`: kind to the greatest slot signed so far and the newest signed message.
    Signed = 11,
    /// `live`: the number of the last batch that changed the local keyspaces.
    LocalSequence = 12,
    /// `chain`: the greatest height whose objects may have been pruned.
    Pruned = 13,
    /// Every keyspace of the store: see [`Tables::all`].
    Marker = 14,
    /// `chain`: the next height whose EBs pruning deletes.
    PruneCursor = 15,
    /// `live`: the learned peer addresses.
    PeerAddresses = 16,
    /// `live`: the heights whose blocks may lack bundles.
    BackfillHeights = 17,
    /// `chain`: the skipped blocks whose transactions are not indexed.
    HistoryGap = 18,
    // Stores that were migrated from disk format 3 have an unused record with prefix 19.
    /// `chain`: the next height whose body pruning deletes.
    BodyPruneCursor = 20,
    /// `ledger`: the hash of the UTxO set at the confirmed block.
    UtxoHash = 21,
    /// `objects`: height and first byte of a transaction id to the outputs that the block spends.
    SpentOutputs = 22,
    /// `objects`: the same for the older outputs that all blocks up to a snapshot's height spend.
    /// That height alone maps to the confirmed height before the import.
    SkippedSpentOutputs = 23,
    /// `live`: the id of the era. Absent in era 0.
    Era = 31,
    /// `objects`: the key of an object that a peer must supply again, to that key.
    DamagedObject = 32,

    /// `chain`: height to the link of a skipped block that has no [`BlockRecord`].
    BlockLink = 40,
    /// `chain`: the skipped blocks that have no link.
    UnlinkedHistory = 41,
    /// `chain`: epoch to its summary, for the epochs of skipped blocks and of their anchors.
    Epoch = 42,
    /// `objects`: snapshot index to the proof of that epoch.
    EpochProof = 43,
    /// `chain`: snapshot index to the protocol version of its epoch. Absent before disk format 6.
    SnapshotVersion = 48,
    /// `chain`: end index and level to a node of the tree of blocks.
    BlockTreeNode = 56,
    /// `chain`: the height of that tree's first leaf.
    BlockTreeStart = 57,
    /// `chain`: the newest state that its own committee has finalized.
    FinalizedState = 58,
}

impl Prefix {
    pub fn to_key(self) -> [u8; 1] {
        [self as u8]
    }

    pub fn join(self, suffix: impl AsRef<[u8]>) -> Vec<u8> {
        [&self.to_key(), suffix.as_ref()].concat()
    }

    pub fn join_number(self, number: u64) -> Vec<u8> {
        self.join(number.to_be_bytes())
    }
}

/// Starts the key of a marker. It is too long for a transaction id to match it.
pub const MARKER_PREFIX: [u8; 33] = [Prefix::Marker as u8; 33];

pub fn get_marker_key(height: Height) -> Vec<u8> {
    [&MARKER_PREFIX[..], &height.to_be_bytes()].concat()
}

pub fn get_header_key(height: Height, hash: &BlockHash) -> Vec<u8> {
    [&Prefix::Header.join_number(height), hash.as_ref()].concat()
}

pub fn get_signed_key(kind: SignedKind) -> Vec<u8> {
    Prefix::Signed.join(match kind {
        SignedKind::Header => "header",
        SignedKind::FollowUp => "follow_up",
        SignedKind::Vote => "vote",
    })
}

/// The first level holds 14 tables. With the default 64 MiB tables and random keys, every few small
/// flushes would rewrite hundreds of megabytes.
fn create_compaction(table_bytes: u64) -> Arc<Leveled> {
    let compaction = Leveled::default().with_l0_threshold(LEVEL_0_TABLE_COUNT);
    Arc::new(compaction.with_table_target_size(table_bytes))
}

/// Only the small tables of level 0 pin their filters and indexes, so memory is independent of history.
pub fn create_options() -> KeyspaceCreateOptions {
    KeyspaceCreateOptions::default()
        // `Engine::maintain_keyspace` starts the flushes.
        .max_memtable_size(u64::MAX)
        .compaction_strategy(create_compaction(MEMTABLE_BYTES))
        .index_block_pinning_policy(PinningPolicy::new([true, false]))
        .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
        .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
}

/// This index is only scanned, which uses no filter. A compaction rewrites only the newest range of
/// heights, so large tables cost nothing and save files.
fn create_spender_options() -> KeyspaceCreateOptions {
    create_options()
        .filter_policy(FilterPolicy::disabled())
        .compaction_strategy(create_compaction(16 << 20))
}

/// Compaction does not rewrite the large values of such a keyspace.
pub fn create_blob_options() -> KeyspaceCreateOptions {
    create_options().with_kv_separation(Some(KvSeparationOptions::default()))
}

/// An admission is deleted within minutes, so its bytes stay in the file of their flush until that
/// file is almost obsolete.
fn create_live_options() -> KeyspaceCreateOptions {
    let separation = KvSeparationOptions::default()
        .separation_threshold(128)
        .staleness_threshold(0.95);
    create_options().with_kv_separation(Some(separation))
}

/// The keyspaces that both the store and the replica have.
pub struct LocalTables {
    /// Open admissions, the signing record and the justified checkpoint.
    pub live: Keyspace,
    /// Transaction id to finally expired admission.
    pub expired: Keyspace,
}

impl LocalTables {
    /// Also makes every earlier keyspace of `engine` durable.
    pub fn open(engine: &Engine) -> Result<Self> {
        let tables = Self {
            live: engine.keyspace("live", create_live_options)?,
            expired: engine.keyspace("expired", create_options)?,
        };
        engine.sync_directories()?;
        Ok(tables)
    }
}

/// The keyspaces of the store, and its transaction index.
pub struct Tables {
    pub store_path: PathBuf,
    pub engine: Engine,
    /// Bodies, manifests and bundles by their encoded key, and other large, immutable values.
    pub objects: Keyspace,
    /// The index of confirmed blocks.
    pub chain: Keyspace,
    pub locations: LocationIndex,
    pub rebuilt_ids: RebuiltIds,
    pub staged_chunks: StagedChunks,
    /// Height range, shard and height to the inputs that the block spends.
    pub spenders: Keyspace,
    /// The state at the confirmed block.
    pub ledger: Keyspace,
    /// Headers and leases above the confirmed block.
    pub unconfirmed: Keyspace,
    pub local: LocalTables,
}

impl Tables {
    /// See [`repair_compaction`]. It drops damaged objects, which the node fetches again, and the
    /// values that a [`Reader`](crate::Reader) rebuilds or can do without.
    pub fn repair_compaction(store_path: &Path) -> Result<()> {
        repair_compaction(&store_path.join("tables"), |keyspace, key| {
            if &keyspace.name()[..] != "objects" {
                return Ok(false);
            }
            match codec::decode::<ObjectKey>(key) {
                Ok(key) => insert_damage_marker(keyspace, &key).map(|()| true),
                Err(_) => Ok(Self::is_optional(key)),
            }
        })
    }

    /// Returns whether a store without the value of `key` in `objects` has the whole chain. Opening
    /// the store checks the stake snapshots that are in use.
    pub fn is_optional(key: &[u8]) -> bool {
        let prefixes = [
            Prefix::Stake,
            Prefix::TransactionIds,
            Prefix::EpochProof,
            Prefix::SpentOutputs,
            Prefix::SkippedSpentOutputs,
        ];
        (prefixes.iter()).any(|prefix| key.starts_with(&prefix.to_key()))
    }

    pub fn open(store_path: &Path) -> Result<Self> {
        let engine = Engine::open(&store_path.join("tables"), CACHE_BYTES)?;

        Ok(Self {
            objects: engine.keyspace("objects", create_blob_options)?,
            chain: engine.keyspace("chain", create_options)?,
            locations: LocationIndex::default(),
            rebuilt_ids: RebuiltIds::default(),
            staged_chunks: StagedChunks::new(store_path),
            store_path: store_path.into(),
            spenders: engine.keyspace("spenders", create_spender_options)?,
            ledger: engine.keyspace("ledger", create_blob_options)?,
            unconfirmed: engine.keyspace("unconfirmed", create_options)?,
            local: LocalTables::open(&engine)?,
            engine,
        })
    }

    /// Returns every keyspace.
    ///
    /// The engine silently truncates a damaged journal, and flushes each keyspace separately, so
    /// one keyspace can lose batches that another keeps. Every confirmation therefore replaces a
    /// marker key in each keyspace, and a lost batch leaves an old marker behind.
    pub fn all(&self) -> [&Keyspace; 7] {
        [
            &self.objects,
            &self.chain,
            &self.spenders,
            &self.ledger,
            &self.unconfirmed,
            &self.local.live,
            &self.local.expired,
        ]
    }
}
