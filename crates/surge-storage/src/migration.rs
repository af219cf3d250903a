//! Converts a store of disk format 2 or 3, and completes the block records of formats 2 to 5.
//!
//! The first two have the transaction index in the LSM tree, and deltas of another encoding. The UTxO set of
//! format 2 is a snapshot file; the runs of format 3 stay as they are.
//!
//! Nothing that the older program reads changes until the new runs are durable and match the state
//! hash. So after a failure that program still starts, and this one repeats the migration. The format
//! file is replaced next, then the manifest, and the old data is deleted last.
//!
//! The migration needs 128 MiB of free space, plus 68 B per confirmed transaction, plus four times
//! the stored deltas and the snapshot file. With less it refuses before any change, and names the
//! amount.

use std::fs::{self, File};
use std::io::BufReader;
use std::iter;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fjall::Keyspace;
use itertools::Itertools;
use surge_consensus::{AppliedBlock, ChainSummary, Height};
use surge_crypto::codec;
use surge_ledger::{Output, OutputReference, OutputSet, get_position};

use crate::directory::sync_parent;
use crate::error::{Result, StorageError};
use crate::frame::read_frame;
use crate::locations::{read_location, write_locations};
use crate::outputs::{OutputFiles, OutputOrder, Progress, Version, apply_updates};
use crate::reader::{Reader, require};
use crate::recovery::{Opener, get_summary_height, restore_block};
use crate::runs::{RunBuilder, RunDirectory, RunList};
use crate::schema::{Prefix, Tables, create_options};

/// Bytes of runs, with their indexes, for each byte of the snapshot and the deltas.
const OUTPUT_EXPANSION_FACTOR: u64 = 4;
/// Bytes of runs for each byte of the lists of transaction ids.
const LOCATION_EXPANSION_FACTOR: u64 = 2;
/// Space for the journals of the store and the replica.
const RESERVED_BYTES: u64 = 128 << 20;
const RECORDS_PER_BATCH: usize = 1_024;
const OLD_KEYSPACE_NAMES: [&str; 2] = ["transactions", "merged_transactions"];

/// Spent references and created outputs.
type OldDelta = (Vec<OutputReference>, Vec<(OutputReference, Output)>);

pub fn get_snapshot_path(store_path: &Path) -> PathBuf {
    store_path.join("utxo")
}

/// Returns whether the store needs a migration. Fails if the space does not suffice for its snapshot
/// file and `additional_bytes`. It first deletes the runs of an interrupted conversion of that file.
pub fn prepare_migration(store_path: &Path, additional_bytes: u64) -> Result<bool> {
    let (path, mut required_bytes) = (get_snapshot_path(store_path), RESERVED_BYTES);
    if path.try_exists()? {
        OutputFiles::remove_all(store_path)?;
        required_bytes += path.metadata()?.len() * OUTPUT_EXPANSION_FACTOR;
    } else if !OutputFiles::has_format_3_manifest(store_path)? {
        return Ok(false);
    }
    required_bytes += additional_bytes;
    match fs4::available_space(store_path)? {
        free_bytes if free_bytes < required_bytes => Err(StorageError::InsufficientSpace {
            required_mib: required_bytes.div_ceil(1 << 20),
            free_mib: free_bytes >> 20,
        }),
        _ => Ok(true),
    }
}

impl Opener {
    /// Does nothing to a store of the current format. `summary` is that of the confirmed block.
    pub fn migrate_store(&self, reader: &Reader, summary: &ChainSummary) -> Result<()> {
        let tables = &reader.tables;
        if prepare_migration(&tables.store_path, 0)? {
            tracing::info!("migrating the store to the current disk format");
            let path = get_snapshot_path(&tables.store_path);
            let snapshot_path = path.try_exists()?.then_some(path.as_path());
            let result = self.convert_store(reader, summary, snapshot_path);
            match (&result, snapshot_path) {
                (Ok(()), Some(path)) => {
                    fs::remove_file(path)?;
                    File::open(&tables.store_path)?.sync_all()?;
                }
                // The program of format 3 deletes surplus runs by itself.
                (Err(_), Some(_)) => OutputFiles::remove_all(&tables.store_path)?,
                (_, None) => {}
            }
            result?;
        }
        remove_old_keyspaces(tables)
    }

    fn convert_store(
        &self,
        reader: &Reader,
        summary: &ChainSummary,
        snapshot_path: Option<&Path>,
    ) -> Result<()> {
        let (tables, height) = (&reader.tables, get_summary_height(summary));
        let open_files = || OutputFiles::new(&tables.store_path, reader.corruption.clone());
        match snapshot_path {
            Some(path) => finish_snapshot_import(path, height)?,
            // This frees the space of an interrupted migration.
            None => drop(open_files()?.recover_version(height)?),
        }
        let delta_bytes = sum_value_bytes(reader, &tables.ledger, Prefix::Delta)?;
        let id_bytes = sum_value_bytes(reader, &tables.objects, Prefix::TransactionIds)?;
        prepare_migration(
            &tables.store_path,
            delta_bytes * OUTPUT_EXPANSION_FACTOR + id_bytes * LOCATION_EXPANSION_FACTOR,
        )?;

        let files = open_files()?;
        let snapshot = snapshot_path.map(File::open).transpose()?;
        let mut snapshot = snapshot.map(BufReader::new);
        let mut version = match &mut snapshot {
            None => files.recover_version(height)?,
            Some(file) => {
                let gap_start = reader.get_history_gap()?.first_height();
                if gap_start.is_some() {
                    OutputOrder::store_from_genesis(&tables.store_path, height + 1)?;
                }
                Version {
                    progress: Progress {
                        height: read_frame(file)?,
                        unindexed_heights: gap_start.unwrap_or(height + 1)..height + 1,
                        has_positions: None,
                    },
                    table: files.create_empty_table(true),
                    locations: RunList::default(),
                }
            }
        };
        version.locations = index_transactions(reader, &files.directory, height)?;
        // The frames of a snapshot may come from successive blocks, so some updates are repeated.
        let frames = iter::from_fn(|| read_frame::<Option<_>>(snapshot.as_mut()?).transpose());
        let deltas = (version.progress.height + 1..=height).map(|at| read_old_delta(reader, at));
        let deltas = frames.map_ok(|outputs| (Vec::new(), outputs)).chain(deltas);
        apply_old_deltas(&mut version, &files.directory, deltas)?;
        version.progress.height = height;

        let outputs = OutputSet::hash_table(Arc::new(version.table.clone()));
        let block = restore_block(&self.config, summary.clone(), outputs)?;
        let hash = codec::encode(block.ledger.utxo_hash());
        tables.ledger.insert(Prefix::UtxoHash.to_key(), hash)?;
        tables.engine.sync_journal()?;
        self.directory.write_format()?;
        files.commit_manifest(&(&version).into())
    }
}

/// Adds the history hash, with which peers authenticate a block, to the records up to `confirmed`.
/// Older programs ignore it. The last record is written last, so an interruption repeats this.
pub fn add_history_hashes(reader: &Reader, confirmed: &AppliedBlock) -> Result<()> {
    let tables = &reader.tables;
    if reader.require_block(confirmed.height)?.block.history_hash == confirmed.history_hash() {
        return Ok(());
    }
    let mut parent = reader.require_block(0)?.block;
    for heights in &(1..=confirmed.height).chunks(RECORDS_PER_BATCH) {
        // One reader for all blocks would keep every flushed write buffer in memory.
        let (reader, mut batch) = (
            Reader::new(tables.clone(), reader.corruption.clone()),
            tables.engine.batch(),
        );
        for height in heights {
            let mut record = reader.require_block(height)?;
            let is_deferred = (record.block.header.as_ref())
                .is_some_and(|header| header.parent_state_hash.is_none());
            record.block.history_hash =
                is_deferred.then(|| parent.get_outcome().extend_history(parent.history_hash));
            batch.insert(
                &tables.chain,
                Prefix::Block.join_number(height),
                codec::encode(&record),
            );
            parent = record.block;
        }
        batch.commit()?;
        tables.engine.maintain_keyspace(&tables.chain)?;
    }
    tables.engine.sync_journal()
}

fn sum_value_bytes(reader: &Reader, keyspace: &Keyspace, prefix: Prefix) -> Result<u64> {
    let entries = reader.scan_prefix(keyspace, prefix.to_key());
    let sizes = entries.map(|entry| entry.size().map(u64::from));
    Ok(sizes.sum::<fjall::Result<_>>()?)
}

/// Builds the transaction index from the lists of ids, which pruning never deletes.
fn index_transactions(
    reader: &Reader,
    directory: &RunDirectory,
    confirmed_height: Height,
) -> Result<RunList> {
    let (mut builder, gap) = (RunBuilder::new(directory), reader.get_history_gap()?);
    for height in (0..=confirmed_height).filter(|height| !gap.contains(*height)) {
        let name = format_args!("the list of transactions of block {height}");
        let ids = require(reader.get_transaction_ids(height)?, name)?;
        write_locations(&mut builder, height, &ids)?;
    }
    builder.write_runs()
}

fn apply_old_deltas(
    version: &mut Version,
    directory: &RunDirectory,
    deltas: impl Iterator<Item = Result<OldDelta>>,
) -> Result<()> {
    let updates = deltas.map_ok(|(spent, created)| {
        let insertions = created
            .into_iter()
            .map(|(reference, output)| (reference, Some(output)));
        insertions.chain(spent.into_iter().map(|reference| (reference, None)))
    });
    // An output of genesis or of the history gap has no location.
    let find_position = |reference: &OutputReference| {
        let location = read_location(&version.locations, &reference.transaction_id)?;
        Ok(location.map_or(get_position(0, 0), |location| {
            get_position(location.height, location.index)
        }))
    };
    let updates = updates.flatten_ok();
    apply_updates(&mut version.table, directory, updates, find_position)
}

fn read_old_delta(reader: &Reader, height: Height) -> Result<OldDelta> {
    let mut delta = None::<OldDelta>;
    for part in reader.scan_prefix(&reader.tables.ledger, Prefix::Delta.join_number(height)) {
        let (spent, created): OldDelta = codec::decode(&part.value()?)?;
        let delta = delta.get_or_insert_default();
        delta.0.extend(spent);
        delta.1.extend(created);
    }
    require(delta, format_args!("the UTxO delta of height {height}"))
}

/// Installs the snapshot of an interrupted import if its batch is durable, and deletes it otherwise.
fn finish_snapshot_import(path: &Path, confirmed_height: Height) -> Result<()> {
    let next_path = path.with_file_name("next-utxo");
    if next_path.try_exists()? {
        match read_frame::<Height>(&mut File::open(&next_path)?)? == confirmed_height {
            true => fs::rename(next_path, path)?,
            false => fs::remove_file(next_path)?,
        }
    }
    Ok(sync_parent(path)?)
}

fn remove_old_keyspaces(Tables { engine, .. }: &Tables) -> Result<()> {
    for name in OLD_KEYSPACE_NAMES {
        if engine.keyspace_exists(name) {
            engine.delete_keyspace(engine.keyspace(name, create_options)?)?;
        }
    }
    Ok(())
}
