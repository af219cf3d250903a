//! Typed reads from one consistent snapshot of the store.

use std::fmt::Display;
use std::fs::File;
use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use fjall::{Keyspace, Readable, Slice, Snapshot};
use minicbor::Decode;
use surge_consensus::{
    BlockBody, BlockHash, BlockLink, Bundle, ChainConfig, CheckpointCertificate, Committee,
    EpochSummary, Height, Manifest, StakeSnapshot,
};
use surge_core::{Admission, HistoryGap, Object, ObjectKey, TransactionLocation, UnlinkedHistory};
use surge_crypto::codec;
use surge_ledger::{Epoch, ProtocolVersion, TransactionId};

use crate::error::{Result, StorageError};
use crate::schema::{BlockRecord, Prefix, Tables};

/// Converts the absence of a record that must exist to [`StorageError::Corrupt`].
pub(crate) fn require<T>(value: Option<T>, name: impl Display) -> Result<T> {
    value.ok_or_else(|| StorageError::Corrupt(format!("{name} is missing")))
}

/// Records, in memory and on disk, that an operation found the store corrupt.
pub(crate) struct CorruptionFlag {
    path: PathBuf,
    cause: OnceLock<String>,
}

impl CorruptionFlag {
    pub fn new(path: PathBuf) -> Arc<Self> {
        Arc::new(Self {
            path,
            cause: OnceLock::new(),
        })
    }

    /// Sets the flag if `result` reports corruption.
    pub fn observe<T>(&self, result: Result<T>) -> Result<T> {
        if let Err(StorageError::Corrupt(cause)) = &result
            && self.cause.set(cause.clone()).is_ok()
            && let Err(error) = File::create(&self.path)
        {
            tracing::error!(%error, cause, "cannot mark the store as corrupt");
        }
        result
    }

    pub fn check(&self) -> Result<()> {
        self.cause
            .get()
            .map_or(Ok(()), |cause| Err(StorageError::Corrupt(cause.clone())))
    }
}

/// A consistent snapshot of the store. Hold it briefly: it keeps old data alive.
///
/// If a flush or a compaction ends during a write, the engine exposes that batch item by item. A
/// batch must therefore add a record before the marker that announces it, or the removal that it
/// replaces.
pub struct Reader {
    snapshot: Snapshot,
    pub(crate) tables: Arc<Tables>,
    pub(crate) corruption: Arc<CorruptionFlag>,
}

impl Reader {
    pub(crate) fn new(tables: Arc<Tables>, corruption: Arc<CorruptionFlag>) -> Self {
        Self {
            snapshot: tables.engine.snapshot(),
            tables,
            corruption,
        }
    }

    /// Returns an object, or `None` if it is absent, pruned or damaged. Writing it again repairs it.
    pub fn get_object(&self, key: &ObjectKey) -> Result<Option<Object>> {
        match self.read_object(key) {
            Err(StorageError::Corrupt(cause)) => {
                tracing::warn!(?key, cause, "cannot read a stored object");
                Ok(None)
            }
            result => result,
        }
    }

    /// Returns the confirmed block at `height`, unless it is in the [`UnlinkedHistory`].
    pub fn get_block(&self, height: Height) -> Result<Option<BlockRecord>> {
        let record = self.get_value(&self.tables.chain, Prefix::Block.join_number(height))?;
        if record.is_some()
            || !self.get_history_gap()?.contains(height)
            || (self.get_unlinked_history()?.iter())
                .any(|history| history.heights.contains(&height))
        {
            return Ok(record);
        }
        Ok(self.get_staged_link(height)?.map(BlockRecord::from))
    }

    pub(crate) fn get_staged_link(&self, height: Height) -> Result<Option<BlockLink>> {
        self.get_value(&self.tables.chain, Prefix::BlockLink.join_number(height))
    }

    /// Returns the confirmed blocks whose headers the node lacks.
    pub fn get_unlinked_history(&self) -> Result<Vec<UnlinkedHistory>> {
        let history = self.get_value(&self.tables.chain, Prefix::UnlinkedHistory.to_key())?;
        Ok(history.unwrap_or_default())
    }

    pub(crate) fn get_epoch(&self, epoch: Epoch) -> Result<Option<EpochSummary>> {
        self.get_value(&self.tables.chain, Prefix::Epoch.join_number(epoch))
    }

    pub(crate) fn require_block(&self, height: Height) -> Result<BlockRecord> {
        require(self.get_block(height)?, format_args!("block {height}"))
    }

    /// Returns the height of a confirmed block.
    pub fn get_block_height(&self, hash: &BlockHash) -> Result<Option<Height>> {
        let Some(height) = self.get_value(&self.tables.chain, Prefix::BlockHeight.join(hash))?
        else {
            return Ok(None);
        };
        // The entry may be that of a link whose snapshot was never imported.
        Ok(self
            .get_block(height)?
            .filter(|record| record.block.hash == *hash)
            .map(|_| height))
    }

    /// Returns the position of a confirmed transaction.
    pub fn get_transaction_location(
        &self,
        id: &TransactionId,
    ) -> Result<Option<TransactionLocation>> {
        let location = self.tables.locations.find_location(id);
        let Some(location) = self.corruption.observe(location)? else {
            return Ok(None);
        };
        // The index may be ahead of the snapshot.
        let block = self.get_bytes(
            &self.tables.chain,
            Prefix::Block.join_number(location.height),
        )?;
        let is_visible = block.is_some() && !self.get_history_gap()?.contains(location.height);
        Ok(is_visible.then_some(location))
    }

    /// Returns the admission of a transaction that is not confirmed.
    pub fn get_admission(&self, id: &TransactionId) -> Result<Option<Admission>> {
        match self.get_value(&self.tables.local.live, Prefix::Admission.join(id))? {
            None => self.get_value(&self.tables.local.expired, id),
            admission => Ok(admission),
        }
    }

    /// Returns the finalizing certificate with the greatest source height up to `max_height`.
    pub fn get_finality_proof(&self, max_height: Height) -> Result<Option<CheckpointCertificate>> {
        let range = Prefix::Finalized.join_number(0)..=Prefix::Finalized.join_number(max_height);
        let entry = self.iter_heights(&self.tables.chain, range).next_back();
        Ok(entry.transpose()?.map(|(_, certificate)| certificate))
    }

    /// Returns a stake snapshot that a confirmed block has used or taken, unless it is damaged.
    pub fn get_stake_snapshot(&self, snapshot_index: u64) -> Result<Option<StakeSnapshot>> {
        self.get_replaceable_value(Prefix::Stake.join_number(snapshot_index))
    }

    /// Returns the committee of [`Self::get_stake_snapshot`].
    pub fn get_committee(
        &self,
        config: &ChainConfig,
        snapshot_index: u64,
    ) -> Result<Option<Committee>> {
        let version = self.get_snapshot_version(snapshot_index)?;
        let snapshot = self.get_stake_snapshot(snapshot_index)?;
        Ok(snapshot.map(|pools| config.select_committee(&pools, version)))
    }

    pub(crate) fn get_snapshot_version(&self, snapshot_index: u64) -> Result<ProtocolVersion> {
        let key = Prefix::SnapshotVersion.join_number(snapshot_index);
        // All versions of earlier releases select the same committee.
        Ok((self.get_value(&self.tables.chain, key)?).unwrap_or(ProtocolVersion::V4))
    }

    /// Returns the confirmed blocks that the indexes of transactions and spends lack.
    pub fn get_history_gap(&self) -> Result<HistoryGap> {
        let gap = self.get_value(&self.tables.chain, Prefix::HistoryGap.to_key())?;
        Ok(gap.unwrap_or_default())
    }

    pub(crate) fn get_backfill_heights(&self) -> Result<Range<Height>> {
        let heights = self.get_value(&self.tables.local.live, Prefix::BackfillHeights.to_key())?;
        Ok(heights.unwrap_or_default())
    }

    /// Returns the greatest height whose objects were pruned, or 0.
    pub fn get_pruned_height(&self) -> Result<Height> {
        Ok(self
            .get_value(&self.tables.chain, Prefix::Pruned.to_key())?
            .unwrap_or(0))
    }

    pub(crate) fn get_bytes(
        &self,
        keyspace: &Keyspace,
        key: impl AsRef<[u8]>,
    ) -> Result<Option<Slice>> {
        Ok(self.snapshot.get(keyspace, key)?)
    }

    pub(crate) fn get_value<T: for<'b> Decode<'b, ()>>(
        &self,
        keyspace: &Keyspace,
        key: impl AsRef<[u8]>,
    ) -> Result<Option<T>> {
        self.corruption.observe(self.read_value(keyspace, key))
    }

    /// Reads a value of `objects` whose damage does not make the store corrupt, and returns `None` then.
    pub(crate) fn get_replaceable_value<T: for<'b> Decode<'b, ()>>(
        &self,
        key: Vec<u8>,
    ) -> Result<Option<T>> {
        match self.read_value(&self.tables.objects, &key) {
            Err(StorageError::Corrupt(cause)) => {
                tracing::warn!(?key, cause, "cannot read a stored value");
                Ok(None)
            }
            result => result,
        }
    }

    fn read_value<T: for<'b> Decode<'b, ()>>(
        &self,
        keyspace: &Keyspace,
        key: impl AsRef<[u8]>,
    ) -> Result<Option<T>> {
        let bytes = self.get_bytes(keyspace, key)?;
        Ok(bytes.as_deref().map(codec::decode).transpose()?)
    }

    /// Iterates in key order over the entries whose keys start with `prefix`.
    pub(crate) fn scan_prefix(&self, keyspace: &Keyspace, prefix: impl AsRef<[u8]>) -> fjall::Iter {
        self.snapshot.prefix(keyspace, prefix)
    }

    pub(crate) fn scan_range(
        &self,
        keyspace: &Keyspace,
        keys: RangeInclusive<Vec<u8>>,
    ) -> fjall::Iter {
        self.snapshot.range(keyspace, keys)
    }

    pub(crate) fn collect_values<T: for<'b> Decode<'b, ()>>(
        &self,
        keyspace: &Keyspace,
        prefix: Prefix,
    ) -> Result<Vec<T>> {
        self.iter_values(keyspace, prefix).collect()
    }

    fn iter_values<T: for<'b> Decode<'b, ()>>(
        &self,
        keyspace: &Keyspace,
        prefix: Prefix,
    ) -> impl Iterator<Item = Result<T>> {
        self.scan_prefix(keyspace, prefix.to_key())
            .map(|entry| Ok(codec::decode(&entry.value()?)?))
    }

    /// Iterates over a range of keys that end with a height.
    pub(crate) fn iter_heights<T: for<'b> Decode<'b, ()>>(
        &self,
        keyspace: &Keyspace,
        range: RangeInclusive<Vec<u8>>,
    ) -> impl DoubleEndedIterator<Item = Result<(Height, T)>> {
        let decode_entry = |entry: fjall::Guard| {
            let (key, value) = entry.into_inner()?;
            Ok((
                Height::from_be_bytes(*require(key.last_chunk(), "the height of a key")?),
                codec::decode(&value)?,
            ))
        };
        self.scan_range(keyspace, range)
            .map(move |entry| self.corruption.observe(decode_entry(entry)))
    }

    /// Fails for an object that is present but damaged.
    pub(crate) fn read_object(&self, key: &ObjectKey) -> Result<Option<Object>> {
        let Some(bytes) = self.get_bytes(&self.tables.objects, codec::encode(key))? else {
            return Ok(None);
        };
        let bytes = Bytes::copy_from_slice(&bytes);
        let object = match key {
            ObjectKey::Body(hash) => {
                BlockBody::from_bytes(bytes).map(|body| Object::Body(*hash, body))
            }
            ObjectKey::Manifest(_) => Manifest::from_bytes(bytes).map(Object::Manifest),
            ObjectKey::Bundle(_) => Bundle::from_bytes(bytes).map(Object::Bundle),
        };
        require(
            object.ok().filter(|object| object.key() == *key),
            "content that matches the hash",
        )
        .map(Some)
    }
}
