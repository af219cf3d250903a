//! An inverted index of the confirmed transactions, for queries by address, asset, script or datum.
//!
//! It is derived from the blocks and has its own engine, so it never delays or damages the store.
//! After a crash it resumes from an earlier block, which pruning has kept.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fjall::{Keyspace, OwnedWriteBatch};
use itertools::Itertools;
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use surge_consensus::{BlockHash, Height};
use surge_crypto::{Hash28, codec};
use surge_ledger::{Address, OutputReference};

use crate::directory::{get_history_path, remove_directory, set_directory_aside};
use crate::engine::{DetachedScan, Engine, repair_compaction};
use crate::error::{Result, StorageError};
use crate::reader::require;
use crate::schema::create_blob_options;

const CACHE_BYTES: u64 = 32 << 20;
const SEED_BATCH_COUNT: usize = 10_000;

/// The first byte of a key. One keyspace holds all records, so a crash keeps a prefix of the batches.
#[derive(Clone, Copy)]
enum Table {
    Range,
    /// The address of each unspent output, which its spender does not name.
    Owner,
    PostingsByTerm,
    PostingsByHeight,
    Totals,
    /// Absent for the blocks that a release without this table indexed.
    BlockHash,
}

impl Table {
    fn join(self, name: &[u8], number: u64) -> Vec<u8> {
        [&[self as u8], name, &number.to_be_bytes()].concat()
    }
}

fn decode_height(key: &[u8]) -> Result<Height> {
    Ok(Height::from_be_bytes(*require(
        key.last_chunk(),
        "a posting's height",
    )?))
}

fn get_owner_key(reference: &OutputReference) -> Vec<u8> {
    Table::Owner.join(reference.transaction_id.as_ref(), reference.index.into())
}

/// States that a transaction of a block matches the search term with hash `term`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Posting {
    #[n(0)]
    pub term: Hash28,
    #[n(1)]
    pub transaction_index: u32,
    #[n(2)]
    pub amount: Option<Box<PostingAmount>>,
}

/// A minted or withdrawn amount, so that a sum needs to read no transaction.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct PostingAmount {
    #[n(0)]
    pub quantity: i64,
    #[cbor(n(1), with = "minicbor::bytes")]
    pub asset_name: Vec<u8>,
    /// The version and the JSON of the metadata that a mint gives its asset; version 0 if it gives
    /// none. `None` in other postings, and in those of a release without this field.
    #[n(2)]
    pub token_metadata: Option<(u8, String)>,
}

/// Sums over the transactions of some blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub transaction_count: u128,
    pub fees: u128,
    pub output_lovelace: u128,
}

impl Totals {
    /// Applies `operation` to each pair of fields.
    pub fn combine(self, other: Self, operation: fn(u128, u128) -> u128) -> Self {
        Self {
            transaction_count: operation(self.transaction_count, other.transaction_count),
            fees: operation(self.fees, other.fees),
            output_lovelace: operation(self.output_lovelace, other.output_lovelace),
        }
    }

    fn to_bytes(self) -> Vec<u8> {
        [self.transaction_count, self.fees, self.output_lovelace]
            .map(u128::to_be_bytes)
            .concat()
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let fields = bytes.as_chunks().0.iter().copied().map(u128::from_be_bytes);
        let (transaction_count, fees, output_lovelace) = fields.collect_tuple()?;
        Some(Self {
            transaction_count,
            fees,
            output_lovelace,
        })
    }
}

/// What one block adds to the index.
#[derive(Default)]
pub struct IndexedBlock {
    /// Sorted and distinct.
    pub postings: Vec<Posting>,
    /// The address of each output that the block leaves, and `None` for each older one that it spends.
    pub owners: Vec<(OutputReference, Option<Address>)>,
    pub totals: Totals,
    /// Whether `postings` has the terms of certificates and endorsements, which earlier releases lack.
    pub has_stake_terms: bool,
}

/// The blocks that the index covers: those above `base_height`, up to `height`.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct IndexedRange {
    #[n(0)]
    pub base_height: Height,
    #[n(1)]
    pub height: Height,
    /// The `base_height` and the last valid height from before [`HistoryIndex::move_base`].
    #[n(2)]
    pub earlier_heights: Option<(Height, Height)>,
    /// Every indexed block above it has [`IndexedBlock::has_stake_terms`]. `None` stands for `height`.
    #[n(3)]
    pub stake_base_height: Option<Height>,
}

impl IndexedRange {
    /// Returns whether the index has every block of `heights` from before its base moved.
    pub fn has_earlier_blocks(&self, heights: &RangeInclusive<Height>) -> bool {
        self.earlier_heights.is_some_and(|(base_height, height)| {
            base_height < *heights.start().max(&1) && *heights.end() <= height
        })
    }
}

/// It has one writer at a time. Readers ignore the heights above [`Self::get_range`].
pub struct HistoryIndex {
    keyspace: Keyspace,
    pub(crate) engine: Arc<Engine>,
    /// Keeps a scan from starting in the middle of a batch, which the engine can expose item by item.
    commit_lock: Mutex<()>,
}

impl crate::Database {
    /// The directory of the node's [`HistoryIndex`].
    pub fn get_history_path(&self) -> PathBuf {
        get_history_path(&self.opener.directory.root)
    }

    /// Opens the node's index, and replaces a corrupt one with an empty one. `failure` is the error
    /// after which the previous instance was closed.
    pub fn open_history_index(&self, failure: Option<StorageError>) -> Result<HistoryIndex> {
        // The next instance may lack blocks of the previous one. The lock also waits for its flush.
        *self.index_progress.lock() = Default::default();
        let path = self.get_history_path();
        let result = match failure {
            Some(error @ StorageError::Corrupt(_)) => Err(error),
            Some(_) => {
                repair_compaction(&path, |_, _| Ok(false)).and_then(|()| HistoryIndex::open(&path))
            }
            None => HistoryIndex::open(&path),
        };
        let Err(StorageError::Corrupt(cause)) = result else {
            return result;
        };
        // Copies of an index that the store can rebuild must not fill the disk.
        if self.read()?.get_pruned_height()? == 0 && path.with_extension("corrupt").try_exists()? {
            tracing::warn!(cause, "the history index is corrupt; rebuilding it");
            remove_directory(&path)?;
        } else {
            let path = set_directory_aside(&path)?;
            tracing::error!(cause, path = %path.display(), "the history index is corrupt and was set aside; rebuilding it from the unpruned blocks");
        }
        HistoryIndex::open(&path)
    }
}

impl HistoryIndex {
    /// Opens the index at `path`, or creates an empty one.
    pub fn open(path: &Path) -> Result<Self> {
        let engine = Engine::open(path, CACHE_BYTES)?;
        let keyspace = engine.keyspace("history", create_blob_options)?;
        engine.sync_directories()?;
        Ok(Self {
            keyspace,
            engine: engine.into(),
            commit_lock: Mutex::default(),
        })
    }

    /// Returns `None` before [`Self::set_base`] has completed.
    pub fn get_range(&self) -> Result<Option<IndexedRange>> {
        let bytes = self.keyspace.get(Table::Range.join(&[], 0))?;
        Ok(bytes.as_deref().map(codec::decode).transpose()?)
    }

    /// Starts the index after the block at `height`, whose unspent outputs have `owners`.
    pub fn set_base(
        &self,
        height: Height,
        owners: impl Iterator<Item = (OutputReference, Address)>,
    ) -> Result<()> {
        self.move_base(Height::MAX, height, owners)
    }

    /// Like [`Self::set_base`], but only the indexed blocks up to `max_valid_height` stay searchable.
    pub fn move_base(
        &self,
        max_valid_height: Height,
        height: Height,
        owners: impl Iterator<Item = (OutputReference, Address)>,
    ) -> Result<()> {
        self.insert_owners(owners)?;
        let earlier = self.get_range()?;
        let range = IndexedRange {
            base_height: height,
            stake_base_height: None,
            height,
            earlier_heights: earlier
                .map(|range| (range.base_height, range.height.min(max_valid_height))),
        };
        self.commit_block(self.engine.batch(), range, Totals::default())
    }

    /// Adds the addresses of outputs that a later block may spend.
    pub fn insert_owners(
        &self,
        owners: impl Iterator<Item = (OutputReference, Address)>,
    ) -> Result<()> {
        for chunk in &owners.chunks(SEED_BATCH_COUNT) {
            let mut batch = self.engine.batch();
            for (reference, address) in chunk {
                batch.insert(&self.keyspace, get_owner_key(&reference), address.bytes());
            }
            self.commit_batch(batch)?;
        }
        Ok(())
    }

    /// Names the block at `height`. Call it before that block becomes the base or is appended.
    pub fn set_block_hash(&self, height: Height, hash: BlockHash) -> Result<()> {
        self.insert_entry(&Table::BlockHash.join(&[], height), &codec::encode(&hash))
    }

    /// Returns the block from which the index has its data at `height`, if that was recorded.
    pub fn get_block_hash(&self, height: Height) -> Result<Option<BlockHash>> {
        let bytes = self.keyspace.get(Table::BlockHash.join(&[], height))?;
        Ok(bytes.as_deref().map(codec::decode).transpose()?)
    }

    /// Durably removes the blocks above `height`. `owners` must include the outputs that they spent.
    pub fn truncate_blocks(
        &self,
        height: Height,
        owners: impl Iterator<Item = (OutputReference, Address)>,
    ) -> Result<()> {
        self.insert_owners(owners)?;
        let mut range = require(self.get_range()?, "the range of the history index")?;
        while range.height > height {
            let (mut batch, postings) =
                (self.engine.batch(), self.get_block_postings(range.height)?);
            for term in postings.iter().map(|posting| posting.term).dedup() {
                batch.remove(
                    &self.keyspace,
                    Table::PostingsByTerm.join(&term.0, range.height),
                );
            }
            for table in [Table::PostingsByHeight, Table::Totals, Table::BlockHash] {
                batch.remove(&self.keyspace, table.join(&[], range.height));
            }
            range.height -= 1;
            range
                .stake_base_height
                .take_if(|base| *base >= range.height);
            self.commit_block(batch, range, self.get_totals(range.height)?)?;
        }
        self.sync()
    }

    /// Adds the block after the indexed range.
    pub fn append_block(&self, block: &IndexedBlock) -> Result<()> {
        let mut range = require(self.get_range()?, "the range of the history index")?;
        let totals = self
            .get_totals(range.height)?
            .combine(block.totals, u128::strict_add);
        range.stake_base_height =
            (block.has_stake_terms).then(|| range.stake_base_height.unwrap_or(range.height));
        range.height += 1;
        let (mut batch, keyspace) = (self.engine.batch(), &self.keyspace);
        for (reference, address) in &block.owners {
            match address {
                Some(address) => batch.insert(keyspace, get_owner_key(reference), address.bytes()),
                None => batch.remove(keyspace, get_owner_key(reference)),
            }
        }
        for postings in block
            .postings
            .chunk_by(|left, right| left.term == right.term)
        {
            let key = Table::PostingsByTerm.join(&postings[0].term.0, range.height);
            batch.insert(keyspace, key, codec::encode(postings));
        }
        let key = Table::PostingsByHeight.join(&[], range.height);
        batch.insert(keyspace, key, codec::encode(&block.postings));
        self.commit_block(batch, range, totals)
    }

    pub fn has_owner(&self, reference: &OutputReference) -> Result<bool> {
        Ok(self.keyspace.contains_key(get_owner_key(reference))?)
    }

    /// Returns the address of an output that is unspent at the end of the indexed range.
    pub fn get_owner(&self, reference: &OutputReference) -> Result<Address> {
        let bytes = self.keyspace.get(get_owner_key(reference))?;
        let address = bytes.and_then(|bytes| Address::from_bytes(&bytes).ok());
        require(address, format_args!("the owner of {reference}"))
    }

    /// Returns the sums over the indexed blocks up to `height`.
    pub fn get_totals(&self, height: Height) -> Result<Totals> {
        let bytes = self.keyspace.get(Table::Totals.join(&[], height))?;
        require(
            bytes.and_then(|bytes| Totals::from_bytes(&bytes)),
            "a block's totals",
        )
    }

    /// Returns the sorted postings of the indexed block at `height`.
    pub fn get_block_postings(&self, height: Height) -> Result<Vec<Posting>> {
        let bytes = self
            .keyspace
            .get(Table::PostingsByHeight.join(&[], height))?;
        Ok(codec::decode(&require(bytes, "a block's postings")?)?)
    }

    /// Iterates over the postings of `term` in chain order.
    pub fn iter_postings(
        &self,
        term: Hash28,
        heights: RangeInclusive<Height>,
    ) -> impl DoubleEndedIterator<Item = Result<(Height, Posting)>> + use<> {
        let get_key = |height: &Height| Table::PostingsByTerm.join(&term.0, *height);
        let keys = (!heights.is_empty()).then(|| get_key(heights.start())..=get_key(heights.end()));
        let entries = keys
            .map(|keys| self.keyspace.range(keys))
            .into_iter()
            .flatten();
        let blocks = entries.map(|entry| {
            let (key, value) = entry.into_inner()?;
            let height = decode_height(&key)?;
            let postings: Vec<Posting> = codec::decode(&value)?;
            Ok(postings.into_iter().map(move |posting| (height, posting)))
        });
        blocks.flatten_ok()
    }

    /// Checks that each indexed block has its totals, and its postings both by height and by term.
    pub(crate) fn check_blocks(&self) -> Result<()> {
        let Some(range) = self.get_range()? else {
            let has_blocks = self.keyspace.prefix([Table::Totals as u8]).next().is_some();
            return require(
                (!has_blocks).then_some(()),
                "the range of the history index",
            );
        };
        let (heights, mut expected_count) = (range.base_height + 1..=range.height, 0);
        self.get_totals(range.base_height)?;
        for height in heights.clone() {
            self.get_totals(height)?;
            let postings = self.get_block_postings(height)?;
            expected_count += postings.iter().map(|posting| posting.term).dedup().count();
        }
        let mut actual_count = 0;
        for entry in self.keyspace.prefix([Table::PostingsByTerm as u8]) {
            actual_count += usize::from(heights.contains(&decode_height(&entry.key()?)?));
        }
        require(
            (actual_count >= expected_count).then_some(()),
            "a posting of the history index",
        )
    }

    pub(crate) fn sync(&self) -> Result<()> {
        self.engine.sync_journal()
    }

    pub(crate) fn start_scan(&self) -> DetachedScan {
        let _guard = self.commit_lock.lock();
        self.engine.start_detached_scan([&self.keyspace])
    }

    /// Inserts an entry that [`Self::start_scan`] returned.
    pub(crate) fn insert_entry(&self, key: &[u8], value: &[u8]) -> Result<()> {
        self.engine.insert_entry(&self.keyspace, key, value)
    }

    fn commit_block(
        &self,
        mut batch: OwnedWriteBatch,
        range: IndexedRange,
        totals: Totals,
    ) -> Result<()> {
        batch.insert(
            &self.keyspace,
            Table::Totals.join(&[], range.height),
            totals.to_bytes(),
        );
        batch.insert(
            &self.keyspace,
            Table::Range.join(&[], 0),
            codec::encode(&range),
        );
        self.commit_batch(batch)
    }

    fn commit_batch(&self, batch: OwnedWriteBatch) -> Result<()> {
        let _guard = self.commit_lock.lock();
        batch.commit()?;
        self.engine.maintain_keyspace(&self.keyspace)
    }
}
