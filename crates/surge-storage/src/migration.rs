//! Converts the UTxO set of format 2, a snapshot file and the deltas since, to runs.
//!
//! Nothing of format 2 changes until the runs are durable and match the state hash, so after a
//! failure the older program still starts, and this one repeats the migration. The format file is
//! then replaced, and the snapshot is deleted last.

use std::fs::{self, File};
use std::io::BufReader;
use std::iter;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fjall::PersistMode;
use itertools::Itertools;
use surge_consensus::{ChainSummary, Height};
use surge_crypto::codec;
use surge_ledger::{Output, OutputReference, OutputSet};

use crate::directory::sync_parent;
use crate::error::{Result, StorageError};
use crate::frame::read_frame;
use crate::outputs::{OutputFiles, Progress, get_position};
use crate::reader::Reader;
use crate::recovery::{Opener, get_summary_height, restore_block};
use crate::schema::Prefix;

/// Bytes of runs, with their indexes, for each byte of the snapshot and the deltas.
const EXPANSION_FACTOR: u64 = 4;
/// Space for the journals of the store and the replica.
const RESERVED_BYTES: u64 = 128 << 20;

pub fn get_snapshot_path(store_path: &Path) -> PathBuf {
    store_path.join("utxo")
}

/// Fails if the store has a snapshot file, and no space to convert it and `delta_bytes` of deltas.
/// It deletes the runs of an interrupted migration first.
pub fn prepare_migration(store_path: &Path, delta_bytes: u64) -> Result<()> {
    let path = get_snapshot_path(store_path);
    if !path.try_exists()? {
        return Ok(());
    }
    OutputFiles::remove_all(store_path)?;
    let required_bytes = (path.metadata()?.len() + delta_bytes) * EXPANSION_FACTOR + RESERVED_BYTES;
    match fs4::available_space(store_path)? {
        free_bytes if free_bytes < required_bytes => Err(StorageError::InsufficientSpace {
            required_mib: required_bytes.div_ceil(1 << 20),
            free_mib: free_bytes >> 20,
        }),
        _ => Ok(()),
    }
}

impl Opener {
    /// Does nothing if the store has no snapshot file. `summary` is that of the confirmed block.
    pub fn migrate_outputs(
        &self,
        store_path: &Path,
        reader: &Reader,
        summary: &ChainSummary,
    ) -> Result<()> {
        let path = get_snapshot_path(store_path);
        if !path.try_exists()? {
            return Ok(());
        }
        tracing::info!("migrating the UTxO set from disk format 2");
        finish_snapshot_import(&path, get_summary_height(summary))?;
        let deltas = reader.scan_prefix(&reader.tables.ledger, Prefix::Delta.to_key());
        let delta_sizes = deltas.map(|part| part.size().map(u64::from));
        prepare_migration(store_path, delta_sizes.sum::<fjall::Result<_>>()?)?;
        if let Err(error) = self.convert_outputs(store_path, reader, summary) {
            OutputFiles::remove_all(store_path)?;
            return Err(error);
        }
        self.directory.write_format()?;
        fs::remove_file(&path)?;
        Ok(File::open(store_path)?.sync_all()?)
    }

    fn convert_outputs(
        &self,
        store_path: &Path,
        reader: &Reader,
        summary: &ChainSummary,
    ) -> Result<()> {
        let mut previous = None;
        // An output of genesis or of the history gap has no location.
        let find_position = |reference: &OutputReference| {
            let id = reference.transaction_id;
            let location = match previous {
                Some((previous_id, location)) if previous_id == id => location,
                _ => {
                    previous
                        .insert((id, reader.get_transaction_location(&id)?))
                        .1
                }
            };
            Ok(location.map_or(get_position(0, 0), |location| {
                get_position(location.height, location.index)
            }))
        };
        let height = get_summary_height(summary);
        let gap_start = reader.get_history_gap()?.first_height();
        let progress = Progress {
            height,
            unpositioned_heights: gap_start.unwrap_or(height + 1)..height + 1,
        };
        let files = OutputFiles::new(store_path, reader.corruption.clone())?;
        let updates = iter_updates(&get_snapshot_path(store_path), reader, height)?;
        let version = files.import_updates(progress, updates, find_position)?;
        let outputs = OutputSet::hash_table(Arc::new(version.table.clone()));
        let block = restore_block(&self.config, summary.clone(), outputs)?;
        files.commit_version(&version)?;
        let (tables, hash) = (&reader.tables, codec::encode(block.ledger.utxo_hash()));
        tables.ledger.insert(Prefix::UtxoHash.to_key(), hash)?;
        Ok(tables.engine.persist(PersistMode::SyncData)?)
    }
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

/// Iterates over the outputs of the snapshot, and then over what each later block creates and
/// spends. The frames of a snapshot may come from successive blocks, so some updates are repeated.
fn iter_updates<'a>(
    path: &Path,
    reader: &'a Reader,
    confirmed_height: Height,
) -> Result<impl Iterator<Item = Result<(OutputReference, Option<Output>)>> + use<'a>> {
    let mut file = BufReader::new(File::open(path)?);
    let snapshot_height: Height = read_frame(&mut file)?;
    let frames = iter::from_fn(move || read_frame::<Option<_>>(&mut file).transpose());
    let deltas = (snapshot_height + 1..=confirmed_height).map(|height| reader.read_delta(height));
    let parts = frames.map_ok(|outputs| (Vec::new(), outputs)).chain(deltas);
    let updates = parts.map_ok(|(spent, created)| {
        let insertions = created
            .into_iter()
            .map(|(reference, output)| (reference, Some(output)));
        insertions.chain(spent.into_iter().map(|reference| (reference, None)))
    });
    Ok(updates.flatten_ok())
}
