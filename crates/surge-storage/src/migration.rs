//! Converts the UTxO set of format 2, a snapshot file and the deltas since, to runs.
//!
//! The snapshot is deleted last, and until then nothing of format 2 changes. A start after a crash
//! therefore repeats the migration.

use std::fs::{self, File};
use std::io::BufReader;
use std::path::{Path, PathBuf};

use fjall::PersistMode;
use foldhash::HashSet;
use surge_consensus::{ChainConfig, ChainSummary, Height};
use surge_crypto::codec;
use surge_ledger::{Output, OutputReference};

use crate::directory::sync_parent;
use crate::error::Result;
use crate::frame::read_frame;
use crate::outputs::{OutputFiles, get_position};
use crate::reader::Reader;
use crate::recovery::{get_summary_height, restore_block};
use crate::schema::Prefix;

type Outputs = Vec<(OutputReference, Output)>;

pub fn get_snapshot_path(store_path: &Path) -> PathBuf {
    store_path.join("utxo")
}

/// Does nothing if the store has no snapshot file. `summary` is that of the confirmed block.
pub fn migrate_outputs(
    config: &ChainConfig,
    store_path: &Path,
    reader: &Reader,
    summary: &ChainSummary,
) -> Result<()> {
    let (path, height) = (get_snapshot_path(store_path), get_summary_height(summary));
    if !path.try_exists()? {
        return Ok(());
    }
    tracing::info!("migrating the UTxO set from disk format 2");
    finish_snapshot_import(&path, height)?;
    let outputs = read_outputs(&path, reader, height)?;
    let block = restore_block(config, summary.clone(), outputs.into_iter().into())?;

    let gap_start = reader.get_history_gap()?.first_height();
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
    let files = OutputFiles::new(store_path, reader.corruption.clone())?;
    let unpositioned_heights = gap_start.unwrap_or(height + 1)..height + 1;
    files.commit_version(&files.import_block(&block, unpositioned_heights, find_position)?)?;
    let hash = codec::encode(block.ledger.utxo_hash());
    reader
        .tables
        .ledger
        .insert(Prefix::UtxoHash.to_key(), hash)?;
    reader.tables.engine.persist(PersistMode::SyncData)?;
    fs::remove_file(&path)?;
    Ok(File::open(store_path)?.sync_all()?)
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

/// The frames of a snapshot may come from successive blocks. The deltas correct all of them.
fn read_outputs(path: &Path, reader: &Reader, confirmed_height: Height) -> Result<Outputs> {
    let mut file = BufReader::new(File::open(path)?);
    let snapshot_height: Height = read_frame(&mut file)?;
    let (mut spent, mut outputs) = (HashSet::<OutputReference>::default(), Outputs::new());
    let mut add_unspent = |spent: &HashSet<_>, entries: Outputs| {
        outputs.extend(
            entries
                .into_iter()
                .filter(|(reference, _)| !spent.contains(reference)),
        );
    };
    // Newest first, so that an output that was spent later is dropped as soon as it is read.
    for height in (snapshot_height + 1..=confirmed_height).rev() {
        let (references, created) = reader.read_delta(height)?;
        spent.extend(references);
        add_unspent(&spent, created);
    }
    while let Some(entries) = read_frame(&mut file)? {
        add_unspent(&spent, entries);
    }
    outputs.sort_unstable_by_key(|(reference, _)| *reference);
    outputs.dedup_by_key(|(reference, _)| *reference);
    Ok(outputs)
}
