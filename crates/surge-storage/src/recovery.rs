//! Opens a data directory: checks the store, reads the node's state and replaces what is corrupt.
//!
//! | Failure | Reaction |
//! |---|---|
//! | A full disk or a failed write | Retries, and acknowledges nothing. With space again, reopens the store and repeats the unsynced writes |
//! | A failed read of a record | Answers 503 or repeats the read. It never takes the record for absent |
//! | A failed read of the UTxO set | Retries for a second, then exits and leaves the store as it is |
//! | A damaged UTxO set | Marks the store as corrupt and exits, because "absent" would be a wrong verdict |
//! | A damaged index, ledger state or journal | Sets the store aside, keeps what the replica has, and fetches the chain again |
//! | A damaged replica or history index | Sets it aside and rebuilds it |
//! | A damaged body, manifest or bundle | Reads it as missing, and fetches it again |

use std::path::Path;
use std::sync::Arc;

use minicbor::bytes::ByteVec;
use surge_consensus::{AppliedBlock, BlockSummary, ChainConfig, ChainSummary, Height};
use surge_core::RecoveredState;
use surge_crypto::codec;
use surge_ledger::{OutputSet, Slot};

use crate::committed_ebs::CommittedEbFiles;
use crate::directory::{Directory, set_directory_aside};
use crate::error::{Result, StorageError};
use crate::indexing::index_block;
use crate::migration::{add_history_hashes, prepare_migration};
use crate::outputs::{OutputFiles, OutputStore, Version};
use crate::reader::{CorruptionFlag, Reader, require};
use crate::replica::Replica;
use crate::schema::{MARKER_PREFIX, Prefix, Tables, get_header_key, get_marker_key};
use crate::writer::{Writer, store_summary};

/// What is needed to open, or reopen, a data directory.
pub struct Opener {
    pub directory: Directory,
    pub config: ChainConfig,
}

impl Opener {
    pub fn new(path: &Path, config: &ChainConfig) -> Self {
        Self {
            directory: Directory::new(path, config.genesis_hash),
            config: config.clone(),
        }
    }

    /// Opens the store. A corrupt one is set aside, and its successor starts from genesis and
    /// the replica.
    pub fn recover(
        &self,
        get_genesis_block: impl Fn() -> Result<Arc<AppliedBlock>>,
    ) -> Result<(Writer, Replica, RecoveredState)> {
        let open_or_create = || {
            let replica = Replica::open(&self.directory.replica)?;
            if !self.directory.store.try_exists()? {
                self.create_store(&get_genesis_block()?, &replica)?;
            }
            let (writer, mut state) = self.open_store(&replica)?;
            state.committed_ebs = writer.committed_ebs.read_ebs()?;
            let replica = self.update_replica(replica, &writer, false)?;
            self.directory.upgrade_format()?;
            Ok((writer, replica, state))
        };
        match open_or_create() {
            Err(StorageError::Corrupt(cause)) => {
                let path = set_directory_aside(&self.directory.store)?;
                tracing::error!(cause, path = %path.display(), "the store is corrupt and was set aside; fetching the chain from peers");
                open_or_create()
            }
            result => result,
        }
    }

    /// Opens the store after a failed write. A background compaction reports damage only as such a
    /// failure, so with `checks_keys` this also repairs the compactions and reads every key.
    pub fn reopen(&self, checks_keys: bool) -> Result<(Writer, Replica)> {
        if checks_keys {
            Tables::repair_compaction(&self.directory.store)?;
            Replica::repair_compaction(&self.directory.replica)?;
        }
        let replica = Replica::open(&self.directory.replica)?;
        let (writer, _) = self.open_store(&replica)?;
        for keyspace in writer.tables.all().into_iter().filter(|_| checks_keys) {
            keyspace.len()?;
        }
        let replica = self.update_replica(replica, &writer, true)?;
        Ok((writer, replica))
    }

    /// Copies to `replica` what it lacks, or rebuilds it. See [`Replica::catch_up`] for `checks_expiries`.
    fn update_replica(
        &self,
        mut replica: Replica,
        writer: &Writer,
        checks_expiries: bool,
    ) -> Result<Replica> {
        let source = &writer.tables.local;
        match replica.catch_up(source, checks_expiries) {
            Err(StorageError::Corrupt(cause)) => {
                // If the damage is in the store, the replica has the only copy.
                writer.corruption.observe(source.check_records())?;
                drop(replica);
                replica = Replica::recreate(&self.directory.replica, &cause)?;
                replica.catch_up(source, true)?;
            }
            // The compaction that its opening started may have failed, and would fail at each start.
            Err(StorageError::Io(_)) => {
                drop(replica);
                Replica::repair_compaction(&self.directory.replica)?;
                replica = Replica::open(&self.directory.replica)?;
                replica.catch_up(source, true)?;
            }
            result => result?,
        }
        Ok(replica)
    }

    fn create_store(&self, genesis: &Arc<AppliedBlock>, replica: &Replica) -> Result<()> {
        self.directory.create_store(|path| {
            let tables = Tables::open(path)?;
            match tables.local.copy_from(&tables.engine, &replica.tables) {
                Err(StorageError::Corrupt(cause)) => {
                    tracing::error!(
                        cause,
                        "the replica is corrupt too; some admissions are lost"
                    );
                    let sequence = codec::encode(&(replica.tables.get_sequence()? + 1));
                    tables
                        .local
                        .live
                        .insert(Prefix::LocalSequence.to_key(), sequence)?;
                }
                result => result?,
            }
            let mut batch = tables.engine.batch();
            index_block(&mut batch, &tables, genesis);
            store_summary(&mut batch, &tables, genesis, &mut Default::default());
            batch.commit()?;
            tables.engine.sync_journal()?;
            let files = OutputFiles::new(path, self.create_corruption_flag())?;
            let version = Version {
                progress: Default::default(),
                table: files.import_outputs(genesis.ledger.iter_positioned_outputs(), false)?,
                locations: Default::default(),
            };
            files.commit_manifest(&(&version).into())
        })
    }

    fn open_store(&self, replica: &Replica) -> Result<(Writer, RecoveredState)> {
        if self.directory.get_corruption_flag().try_exists()? {
            return Err(StorageError::Corrupt(
                "an earlier read failed its integrity check".into(),
            ));
        }
        let (writer, state) = match self.load_store(&self.directory.store) {
            // The compaction that the opening started has failed, and may fail at each one.
            Err(error) if error.is_poisoned() => {
                Tables::repair_compaction(&self.directory.store)?;
                self.load_store(&self.directory.store)?
            }
            result => result?,
        };
        let replica_sequence = replica.tables.get_sequence()?;
        require(
            writer.local_sequence.checked_sub(replica_sequence),
            format_args!("acknowledged batch {replica_sequence}"),
        )?;
        Ok((writer, state))
    }

    pub fn create_corruption_flag(&self) -> Arc<CorruptionFlag> {
        CorruptionFlag::new(self.directory.get_corruption_flag())
    }

    /// Reads and checks the store at `store_path`.
    pub fn load_store(&self, store_path: &Path) -> Result<(Writer, RecoveredState)> {
        // Before the engine opens, because that writes too.
        prepare_migration(store_path, 0)?;
        let tables = Arc::new(Tables::open(store_path)?);
        let corruption = self.create_corruption_flag();
        let reader = Reader::new(tables.clone(), corruption.clone());
        let summary = read_summary(&reader)?;
        let confirmed_height = get_summary_height(&summary);
        let stake_snapshots = summary.snapshots.clone();
        check_markers(&reader, confirmed_height)?;
        self.migrate_store(&reader, &summary)?;
        // The first reader does not see what the migration wrote.
        let reader = Reader::new(tables.clone(), corruption.clone());
        let outputs = OutputStore::open(&reader, confirmed_height)?;
        let hash = reader.get_value(&tables.ledger, Prefix::UtxoHash.to_key())?;
        let table = Arc::new(outputs.get_version().table);
        let output_set = OutputSet::from_table(table, require(hash, "the hash of the UTxO set")?);
        let confirmed = restore_block(&self.config, summary, output_set)?;
        outputs.add_block(&confirmed);
        add_history_hashes(&reader, &confirmed)?;
        let state = read_node_state(&reader, confirmed)?;
        let headers = state
            .headers
            .iter()
            .map(|header| (header.height, get_header_key(header.height, &header.hash())));
        let writer = Writer {
            confirmed_height,
            history_gap: state.history_gap.clone(),
            config: self.config.clone(),
            proved_snapshot_index: None,
            indexed_epoch: None,
            first_delta_height: find_first_delta(&reader)?.unwrap_or(confirmed_height + 1),
            stake_snapshots,
            leases: reader
                .collect_values(&tables.unconfirmed, Prefix::Lease)?
                .into_iter()
                .collect(),
            headers: headers.collect(),
            open_admissions: state
                .admissions
                .iter()
                .map(|admission| admission.id)
                .collect(),
            last_signed_slot: state.last_signed_slot.unwrap_or(0),
            local_sequence: tables.local.get_sequence()?,
            local_changes: Vec::new(),
            outputs,
            committed_ebs: CommittedEbFiles::open(store_path)?,
            corruption,
            tables,
        };
        Ok((writer, state))
    }
}

pub fn get_summary_height(summary: &ChainSummary) -> Height {
    summary.block.header().map_or(0, |header| header.height)
}

pub fn restore_block(
    config: &ChainConfig,
    summary: ChainSummary,
    outputs: OutputSet,
) -> Result<Arc<AppliedBlock>> {
    AppliedBlock::restore(config, summary, outputs)
        .map_err(|error| StorageError::Corrupt(error.to_string()))
}

fn read_summary(reader: &Reader) -> Result<ChainSummary> {
    let block = reader.get_value(&reader.tables.ledger, Prefix::Summary.to_key())?;
    let block: BlockSummary = require(block, "the summary of the confirmed block")?;
    let snapshots = block.snapshot_indexes().iter().map(|&index| {
        Ok((
            index,
            require(
                reader.get_stake_snapshot(index)?,
                format_args!("stake snapshot {index}"),
            )?,
        ))
    });
    Ok(ChainSummary {
        snapshots: snapshots.collect::<Result<_>>()?,
        block,
    })
}

fn read_node_state(reader: &Reader, confirmed: Arc<AppliedBlock>) -> Result<RecoveredState> {
    let live = &reader.tables.local.live;
    let signed: Vec<(Slot, ByteVec)> = reader.collect_values(live, Prefix::Signed)?;
    Ok(RecoveredState {
        confirmed,
        headers: reader.collect_values(&reader.tables.unconfirmed, Prefix::Header)?,
        committed_ebs: Default::default(),
        admissions: reader.collect_values(live, Prefix::Admission)?,
        era_id: reader.get_value(live, Prefix::Era.to_key())?,
        justified: reader.get_value(live, Prefix::Justified.to_key())?,
        finalized: reader.get_finality_proof(Height::MAX)?,
        peer_addresses: reader
            .get_value(live, Prefix::PeerAddresses.to_key())?
            .unwrap_or_default(),
        backfill_heights: reader.get_backfill_heights()?,
        history_gap: reader.get_history_gap()?,
        unlinked_history: reader.get_unlinked_history()?,
        last_signed_slot: signed.iter().map(|(slot, _)| *slot).max(),
    })
}

fn find_first_delta(reader: &Reader) -> Result<Option<Height>> {
    let entry = reader
        .scan_prefix(&reader.tables.ledger, Prefix::Delta.to_key())
        .next();
    let key = entry.map(fjall::Guard::key).transpose()?;
    Ok(key.and_then(|key| key[1..].first_chunk().copied().map(Height::from_be_bytes)))
}

/// Checks that every keyspace has every confirmation up to `confirmed_height`, and no other.
fn check_markers(reader: &Reader, confirmed_height: Height) -> Result<()> {
    for keyspace in reader.tables.all() {
        let markers = reader
            .scan_prefix(keyspace, MARKER_PREFIX)
            .map(fjall::Guard::key);
        if markers.collect::<fjall::Result<Vec<_>>>()? != [get_marker_key(confirmed_height)] {
            let name: &str = keyspace.name();
            return Err(StorageError::Corrupt(format!(
                "keyspace {name} is not at confirmed height {confirmed_height}"
            )));
        }
    }
    Ok(())
}
