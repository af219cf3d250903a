//! The handle that threads share.

use std::collections::HashSet;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use minicbor::bytes::ByteVec;
use parking_lot::{Mutex, RwLock};
use surge_consensus::{
    BlockLink, ChainConfig, CheckpointCertificate, EpochSummary, Genesis, Height,
};
use surge_core::{
    Admission, AdmissionStatus, ChunkKey, ConfirmedBlock, Expiry, HistoryGap, Object, ObjectKey,
    ReadError, ReadResult, Record, RecoveredState, Store, TransactionLocation,
};
use surge_ledger::{Epoch, OutputHashes, OutputSet, TransactionId};

use crate::committed_ebs::FileChange;
use crate::error::{Result, StorageError};
use crate::prune::{IndexProgress, Reclamation, UnreadableBlocks};
use crate::reader::{CorruptionFlag, Reader};
use crate::recovery::Opener;
use crate::replica::Replica;
use crate::schema::{Prefix, Tables};
use crate::spent_outputs::SpentOutputQueue;
use crate::writer::Writer;

/// Free space below which a failed store is not reopened, and so stays readable.
const MIN_REOPEN_FREE_BYTES: u64 = 16 << 20;
/// A failure within this time of a reopening is not transient, and justifies reading every key.
/// That takes time proportional to the history, during which the node is down.
const REPEATED_FAILURE_INTERVAL: Duration = Duration::from_mins(10);

/// The store of one node. Reads never wait for a write.
///
/// A failed [`write`](Self::write) or [`sync`](Self::sync) can be retried, and loses none of the
/// earlier writes, unless the error is [`StorageError::Corrupt`].
pub struct Database {
    pub(crate) opener: Opener,
    pub(crate) corruption: Arc<CorruptionFlag>,
    pub(crate) index_progress: Mutex<IndexProgress>,
    pub(crate) reclamation: Mutex<Reclamation>,
    pub(crate) unreadable_blocks: Mutex<UnreadableBlocks>,
    pub(crate) spent_outputs: Mutex<SpentOutputQueue>,
    /// The transactions whose final expiry was written since the last sync.
    unsynced_expiries: Mutex<HashSet<TransactionId>>,
    /// `None` while the store is closed or being reopened.
    tables: RwLock<Option<Arc<Tables>>>,
    /// `None` once the store is closed.
    pub(crate) write_state: Mutex<Option<WriteState>>,
}

pub(crate) struct WriteState {
    /// `None` after a failure.
    pub engines: Option<(Writer, Replica)>,
    /// The writes since the last sync, which a reopened store may lack.
    unsynced: Vec<Vec<Record>>,
    last_reopen_time: Option<Instant>,
    pub directory_lock: File,
}

impl Database {
    /// Opens or creates the data directory at `path`, and reads the state to start from.
    ///
    /// `config` must be that of `genesis`. Only a new store needs the genesis block, whose proofs
    /// of possession take seconds to verify.
    pub fn open(
        path: &Path,
        config: &ChainConfig,
        genesis: &Genesis,
    ) -> Result<(Self, RecoveredState)> {
        let opener = Opener::new(path, config);
        let build_block = || Ok(genesis.build_block(config)?);
        // An invalid genesis must fail before the directory is bound to its hash.
        let is_new = !opener.directory.store.try_exists()?;
        let built_block = is_new.then(build_block).transpose()?;
        let lock = opener.directory.lock()?;
        let (writer, replica, recovered) =
            opener.recover(|| built_block.clone().map_or_else(build_block, Ok))?;
        let database = Self {
            opener,
            corruption: writer.corruption.clone(),
            index_progress: Mutex::default(),
            reclamation: Mutex::default(),
            unreadable_blocks: Mutex::default(),
            spent_outputs: Mutex::new(SpentOutputQueue::new(recovered.confirmed.clone())),
            unsynced_expiries: Mutex::default(),
            tables: RwLock::new(Some(writer.tables.clone())),
            write_state: Mutex::new(Some(WriteState {
                engines: Some((writer, replica)),
                unsynced: Vec::new(),
                last_reopen_time: None,
                directory_lock: lock,
            })),
        };
        Ok((database, recovered))
    }

    /// Returns a snapshot that contains every completed write.
    pub fn read(&self) -> Result<Reader> {
        self.corruption.check()?;
        let tables = self.tables.read().clone().ok_or(StorageError::Closed)?;
        Ok(Reader::new(tables, self.corruption.clone()))
    }

    /// Applies `records` atomically. They are visible at once, and durable after [`Self::sync`].
    pub fn write(&self, records: &[Record]) -> Result<()> {
        let expired_ids = records.iter().filter_map(|record| match record {
            Record::Admission(Admission {
                id,
                status: AdmissionStatus::Expired(Expiry { is_final: true, .. }),
                ..
            }) => Some(*id),
            _ => None,
        });

        self.run_writer(|writer, _, unsynced| {
            self.unsynced_expiries.lock().extend(expired_ids);
            for record in records {
                if let Record::SnapshotImport(import) = record {
                    self.store_skipped_spent_outputs(&writer.tables, &import.target)?;
                }
            }
            writer.write(records)?;
            self.spent_outputs.lock().add_records(records);
            unsynced.push(records.to_vec());
            Ok(())
        })
    }

    /// Makes every earlier write durable.
    pub fn sync(&self) -> Result<()> {
        self.run_writer(|writer, replica, unsynced| {
            writer.outputs.poll_tasks()?;
            writer.sync(replica)?;
            let stored_height = self.spent_outputs.lock().get_stored_height();
            writer.outputs.set_max_flush_height(stored_height);
            self.unsynced_expiries.lock().clear();
            for record in unsynced.drain(..).flatten() {
                match record {
                    Record::Confirm(block) => {
                        writer.outputs.add_block(&block);
                        writer
                            .committed_ebs
                            .queue_change(FileChange::RemoveObsolete {
                                confirmed_height: block.height,
                                flushed_height: writer.outputs.get_version().progress.height,
                            });
                    }
                    Record::IndexSnapshotBlock(_) => writer.outputs.request_update(),
                    Record::SnapshotImport(_) => writer.tables.staged_chunks.remove_all()?,
                    // Only now, so that the file cannot survive a crash that loses its bundles.
                    Record::CommittedEb { height, id, eb } => writer
                        .committed_ebs
                        .queue_change(FileChange::Write(height, id, eb)),
                    _ => {}
                }
            }
            Ok(())
        })
    }

    /// Returns whether the final expiry that a reader has seen for `id` survives a crash.
    pub fn is_expiry_durable(&self, id: &TransactionId) -> bool {
        !self.unsynced_expiries.lock().contains(id)
    }

    /// Returns the space that the file system of the data directory has available.
    pub fn get_free_bytes(&self) -> Result<u64> {
        Ok(fs4::available_space(&self.opener.directory.root)?)
    }

    /// Releases the data directory. Every later operation fails with [`StorageError::Closed`].
    pub fn close(&self) {
        let mut write_state = self.write_state.lock();
        *self.tables.write() = None;
        *self.spent_outputs.lock() = SpentOutputQueue::default();
        *write_state = None;
    }

    /// Runs `operation`, after reopening the store if the previous one failed.
    pub(crate) fn run_writer<T>(
        &self,
        operation: impl FnOnce(&mut Writer, &Replica, &mut Vec<Vec<Record>>) -> Result<T>,
    ) -> Result<T> {
        let mut state = self.write_state.lock();
        let state = state.as_mut().ok_or(StorageError::Closed)?;
        self.corruption.check()?;
        let (mut writer, replica) = match state.engines.take() {
            Some(engines) => engines,
            None => self.corruption.observe(self.reopen(state))?,
        };
        let result =
            self.corruption
                .observe(operation(&mut writer, &replica, &mut state.unsynced))?;
        state.engines = Some((writer, replica));
        Ok(result)
    }

    fn reopen(&self, state: &mut WriteState) -> Result<(Writer, Replica)> {
        if self.get_free_bytes()? < MIN_REOPEN_FREE_BYTES {
            return Err(StorageError::Io(std::io::ErrorKind::StorageFull.into()));
        }
        *self.tables.write() = None;
        let is_repeated = state
            .last_reopen_time
            .is_some_and(|time| time.elapsed() < REPEATED_FAILURE_INTERVAL);
        let (mut writer, replica) = self.opener.reopen(is_repeated)?;
        state.last_reopen_time = Some(Instant::now());
        state
            .unsynced
            .iter()
            .try_for_each(|records| writer.write(records))?;
        *self.tables.write() = Some(writer.tables.clone());
        Ok((writer, replica))
    }

    /// Runs `lookup`, and logs the cause of a failure, which [`ReadError`] omits.
    fn read_or_log<T>(&self, lookup: impl FnOnce(Reader) -> Result<T>) -> ReadResult<T> {
        self.read().and_then(lookup).map_err(|error| {
            tracing::warn!(%error, "cannot read the store");
            ReadError
        })
    }
}

impl Store for Database {
    fn get_object(&self, key: &ObjectKey) -> ReadResult<Option<Object>> {
        self.read_or_log(|reader| reader.get_object(key))
    }

    fn get_confirmed_block(&self, height: Height) -> ReadResult<Option<ConfirmedBlock>> {
        self.read_or_log(|reader| Ok(reader.get_block(height)?.map(|record| record.block)))
    }

    fn get_transaction_location(
        &self,
        id: &TransactionId,
    ) -> ReadResult<Option<TransactionLocation>> {
        self.read_or_log(|reader| reader.get_transaction_location(id))
    }

    fn get_history_gap(&self) -> ReadResult<HistoryGap> {
        self.read_or_log(|reader| reader.get_history_gap())
    }

    fn get_admission(&self, id: &TransactionId) -> ReadResult<Option<Admission>> {
        self.read_or_log(|reader| reader.get_admission(id))
    }

    fn get_finality_proof(&self, max_height: Height) -> ReadResult<Option<CheckpointCertificate>> {
        self.read_or_log(|reader| reader.get_finality_proof(max_height))
    }

    fn get_staged_link(&self, height: Height) -> ReadResult<Option<BlockLink>> {
        self.read_or_log(|reader| reader.get_staged_link(height))
    }

    fn get_epoch(&self, epoch: Epoch) -> ReadResult<Option<EpochSummary>> {
        self.read_or_log(|reader| reader.get_epoch(epoch))
    }

    fn get_epoch_proof(&self, snapshot_index: u64) -> ReadResult<Option<Bytes>> {
        let key = Prefix::EpochProof.join_number(snapshot_index);
        let proof: Option<ByteVec> =
            self.read_or_log(|reader| reader.get_replaceable_value(key))?;
        Ok(proof.map(|bytes| Vec::from(bytes).into()))
    }

    fn list_staged_chunks(&self) -> ReadResult<Vec<ChunkKey>> {
        self.read_or_log(|reader| reader.tables.staged_chunks.list_keys())
    }

    fn get_staged_chunk(&self, key: &ChunkKey) -> ReadResult<Option<Bytes>> {
        self.read_or_log(|reader| reader.tables.staged_chunks.read_chunk(key))
    }

    fn open_staged_outputs(
        &self,
        keys: &[ChunkKey],
        hashes: OutputHashes,
    ) -> ReadResult<OutputSet> {
        let table =
            self.read_or_log(|reader| Ok(reader.tables.staged_chunks.clone().open_table(keys)))?;
        Ok(OutputSet::from_hashed_table(table, hashes))
    }
}
