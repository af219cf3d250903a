//! A consistent copy of a running node's store, as one stream of checksummed frames.
//!
//! It holds the store as of the request, without the unconfirmed blocks that lack data, and the
//! history index. It has no keys. A restore checks every frame, the genesis hash, the state hash
//! and a checksum of the stream, which detects damage but not forgery. A backup of an earlier
//! release lacks that checksum, so its indexes are checked for completeness and its spends are
//! derived again.

mod complete_blocks;
mod table_copy;

use std::fs::{self, File};
use std::io::{Read, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use itertools::Itertools;
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use surge_consensus::{ChainConfig, Height};
use surge_core::RecoveredState;

use self::table_copy::TableCopy;
use crate::committed_ebs::CONFIRMED_DIRECTORY_NAME;
use crate::damaged_objects::find_damaged_blocks;
use crate::directory::{create_directory, get_history_path, set_directory_aside};
use crate::error::{Result, StorageError};
use crate::frame::{HashedStream, read_frame, write_frame};
use crate::migration::get_snapshot_path;
use crate::outputs::{Manifest, OutputFiles, Progress, Version};
use crate::reader::{Reader, require};
use crate::recovery::Opener;
use crate::runs::{Entry, RunList};
use crate::schema::Tables;
use crate::spenders::rebuild_spends;
use crate::{Database, HistoryIndex};

/// Most entries of a run in a frame. An entry has at most 64 kB.
const ENTRIES_PER_FRAME: usize = 1_024;
const FILE_PART_BYTES: u64 = if cfg!(test) { 1 << 10 } else { 1 << 20 };
/// The number of each of [`Tables::all`] in a [`Frame::Entry`].
const KEYSPACE_NUMBERS: [usize; 7] = [0, 1, 3, 4, 5, 6, 7];
/// The transaction index of formats 2 and 3, which their migration does not read.
const IGNORED_KEYSPACE_NUMBERS: [usize; 2] = [2, 8];

/// The frames that follow the format.
#[derive(Encode, Decode)]
enum Frame {
    /// The next bytes of the UTxO snapshot. Only format 2 has it.
    #[n(0)]
    SnapshotPart(#[n(0)] ByteVec),
    /// The number of a keyspace, a key and its value.
    #[n(1)]
    Entry(#[n(0)] usize, #[n(1)] ByteVec, #[n(2)] ByteVec),
    /// The checksum of all earlier bytes. Earlier releases omit it.
    #[n(2)]
    End(#[n(0)] Option<u64>),
    /// The UTxO set of format 3. Frames with lists of its entries follow, up to an empty one.
    #[n(3)]
    Outputs(#[n(0)] Progress),
    /// A key of the history index and its value.
    #[n(4)]
    HistoryEntry(#[n(0)] ByteVec, #[n(1)] ByteVec),
    /// Like [`Self::Outputs`], with whether the set has its index. The entries of the transaction
    /// index follow those of the set in the same form.
    #[n(5)]
    Runs(#[n(0)] Progress, #[n(1)] bool),
    /// The name and the next bytes of the file of a confirmed EB.
    #[n(6)]
    EbFilePart(#[n(0)] String, #[n(1)] ByteVec),
}

/// What [`restore_backup`] has restored.
#[derive(Debug)]
pub struct RestoredBackup {
    pub confirmed_height: Height,
    /// The confirmed blocks whose transactions only a peer can supply.
    pub incomplete_heights: Range<Height>,
    /// The same for the blocks that were damaged on the node that wrote the backup.
    pub damaged_heights: Vec<Height>,
}

impl Reader {
    /// Returns the confirmed blocks that the backfill has not completed. They include the history gap.
    pub fn get_incomplete_heights(&self) -> Result<Range<Height>> {
        let mut heights = self.get_backfill_heights()?;
        // A node that fetches no history has passed its gap.
        heights = self.get_history_gap()?.extend_heights(heights);
        Ok(heights.start..heights.end.min(self.get_confirmed_height()? + 1))
    }

    /// Fails if a backup would lack the transactions of a confirmed block.
    pub fn require_complete_history(&self) -> Result<()> {
        match self.get_incomplete_heights()? {
            heights if heights.is_empty() => Ok(()),
            heights => Err(StorageError::IncompleteHistory(heights)),
        }
    }
}

impl Database {
    /// Writes the store as of this call to `sink`, and then the history index, if `get_history`
    /// returns one. Writes continue meanwhile, and memory does not depend on them or on the speed
    /// of `sink`. It fails during a backfill, or if a failed write makes the store reopen.
    pub fn write_backup(
        &self,
        sink: impl Write,
        get_history: impl FnOnce() -> Result<Option<Arc<HistoryIndex>>>,
    ) -> Result<()> {
        self.write_backup_with(sink, get_history, false, |_| {})
    }

    /// Like [`Self::write_backup`], but asks `request_block` to fetch each damaged block. With
    /// `allows_incomplete` it also succeeds during a backfill, or if such a block does not arrive.
    pub fn write_backup_with(
        &self,
        sink: impl Write,
        get_history: impl FnOnce() -> Result<Option<Arc<HistoryIndex>>>,
        allows_incomplete: bool,
        request_block: impl Fn(Height),
    ) -> Result<()> {
        // Before the scan starts, so that it has the objects of these blocks.
        let header_keys = self.read()?.list_complete_header_keys()?;
        // Only the writer deletes deltas, so under its lock the tables have all that the runs lack.
        let (completeness, pruned_height, version, eb_files, stake_snapshots, scan) = self
            .run_writer(|writer, _, _| {
                let (tables, version) = (&writer.tables, writer.outputs.get_version());
                let eb_files = writer
                    .committed_ebs
                    .open_confirmed_files(version.progress.height)?;
                Ok((
                    writer.create_reader().require_complete_history(),
                    writer.create_reader().get_pruned_height(),
                    version,
                    eb_files,
                    writer.stake_snapshots.clone(),
                    tables.engine.start_detached_scan(tables.all()),
                ))
            })?;
        if !allows_incomplete {
            completeness?;
        }
        let mut sink = HashedStream::new(sink);
        write_frame(&mut sink, &self.opener.directory.format)?;
        write_frame(
            &mut sink,
            &Frame::Runs(version.progress, version.table.has_index),
        )?;
        for runs in [version.table.runs, version.locations] {
            self.write_runs(&mut sink, &runs)?;
        }
        for (name, file) in eb_files {
            for _ in 0..file.metadata()?.len().div_ceil(FILE_PART_BYTES) {
                let mut bytes = Vec::new();
                (&file).take(FILE_PART_BYTES).read_to_end(&mut bytes)?;
                write_frame(&mut sink, &Frame::EbFilePart(name.clone(), bytes.into()))?;
            }
        }
        let copy = TableCopy {
            database: self,
            sink: &mut sink,
            stake_snapshots,
            pruned_height: pruned_height?,
            header_keys,
            allows_incomplete,
        };
        copy.write_entries(scan, request_block)?;
        // This scan starts after that of the store, so it covers every block that the store has pruned.
        let history_scan = get_history()?.map(|index| index.start_scan());
        for entry in history_scan.into_iter().flatten() {
            let (_, key, value) = entry?;
            write_frame(
                &mut sink,
                &Frame::HistoryEntry(key.to_vec().into(), value?.to_vec().into()),
            )?;
        }
        let end = Frame::End(Some(sink.get_checksum()));
        write_frame(&mut sink, &end)?;
        Ok(sink.flush()?)
    }

    fn write_runs(&self, sink: &mut impl Write, runs: &RunList) -> Result<()> {
        for entries in &runs.scan_prefix(&[], false).chunks(ENTRIES_PER_FRAME) {
            let entries: Vec<Entry> = self.corruption.observe(entries.collect())?;
            write_frame(sink, &entries)?;
        }
        write_frame(sink, &Vec::<Entry>::new())
    }
}

/// Creates the data directory at `path` from a result of [`Database::write_backup`], and checks its
/// state hash. A failure leaves no file behind.
pub fn restore_backup(
    source: impl Read,
    path: &Path,
    config: &ChainConfig,
) -> Result<RestoredBackup> {
    let mut source = HashedStream::new(source);
    let opener = Opener::new(path, config);
    let (_lock, _) = opener.directory.lock_without_binding()?;
    if opener.directory.store.try_exists()? || opener.directory.replica.try_exists()? {
        return Err(StorageError::NotEmpty(path.into()));
    }
    let result = opener.directory.create_store(|store_path| {
        opener.directory.format.check(&read_frame(&mut source)?)?;
        let files = OutputFiles::new(store_path, opener.create_corruption_flag())?;
        let has_checksum = copy_frames(&mut source, store_path, &files)?;
        let (writer, RecoveredState { confirmed, .. }) = opener.load_store(store_path)?;
        if !has_checksum {
            check_block_index(&writer.create_reader(), &writer.outputs.get_version())?;
            rebuild_spends(&writer)?;
        }
        let is_intact = confirmed.ledger.verify_outputs();
        require(
            is_intact.then_some(()),
            "a UTxO set that matches the state hash",
        )?;
        let damaged_keys = writer.create_reader().list_damaged_objects()?;
        let pruned_height = writer.create_reader().get_pruned_height()?;
        let damaged_blocks =
            find_damaged_blocks(|| Ok(writer.create_reader()), pruned_height, damaged_keys)?;
        let [restored_path, history_path] = [store_path, path].map(get_history_path);
        if restored_path.try_exists()? {
            // It may have the only copy of pruned history.
            if history_path.try_exists()? {
                let destination = set_directory_aside(&history_path)?;
                tracing::warn!(path = %destination.display(), "the backup has a history index; set the existing one aside");
            }
            fs::rename(restored_path, history_path)?;
        }
        Ok(RestoredBackup {
            confirmed_height: confirmed.height,
            incomplete_heights: writer.create_reader().get_incomplete_heights()?,
            damaged_heights: damaged_blocks.into_keys().collect(),
        })
    });
    result.map_err(|error| match error {
        StorageError::Corrupt(cause) => StorageError::InvalidBackup(cause),
        error => error,
    })
}

/// Checks that each block has its records, which a backup without a final checksum does not prove.
fn check_block_index(reader: &Reader, version: &Version) -> Result<()> {
    let (gap, mut transaction_count) = (reader.get_history_gap()?, 0);
    for height in 0..=version.progress.height {
        let block = reader.require_block(height)?.block;
        let is_indexed = reader.get_block_height(&block.hash)? == Some(height)
            && (gap.contains(height) || reader.get_transaction_ids(height)?.is_some());
        require(
            is_indexed.then_some(()),
            format_args!("a record of block {height}"),
        )?;
        if version.progress.has_locations(height) {
            transaction_count += block.transaction_count;
        }
    }
    let mut locations = version.locations.scan_prefix(&[], false);
    let location_count = locations.fold_ok(0u64, |count, _| count + 1)?;
    require(
        (location_count >= transaction_count).then_some(()),
        "a part of the transaction index",
    )
}

/// Returns whether the last frame has a checksum of the stream.
fn copy_frames(
    source: &mut HashedStream<impl Read>,
    store_path: &Path,
    files: &OutputFiles,
) -> Result<bool> {
    let (tables, mut history) = (Tables::open(store_path)?, None);
    let has_checksum = loop {
        let checksum = source.get_checksum();
        match read_frame(source)? {
            Frame::SnapshotPart(bytes) => append_to_file(&get_snapshot_path(store_path), &bytes)?,
            Frame::EbFilePart(name, bytes) => {
                let name = require(Path::new(&name).file_name(), "the name of an EB file")?;
                let directory = create_directory(store_path, CONFIRMED_DIRECTORY_NAME)?;
                append_to_file(&directory.join(name), &bytes)?;
            }
            Frame::Outputs(progress) => files.commit_manifest(&Manifest {
                progress,
                output_runs: copy_runs(source, files)?,
                location_runs: None,
                has_index: None,
            })?,
            Frame::Runs(progress, has_index) => files.commit_manifest(&Manifest {
                progress,
                output_runs: copy_runs(source, files)?,
                location_runs: Some(copy_runs(source, files)?),
                has_index: Some(has_index),
            })?,
            Frame::Entry(number, ..) if IGNORED_KEYSPACE_NUMBERS.contains(&number) => {}
            Frame::Entry(number, key, value) => {
                let index = KEYSPACE_NUMBERS.iter().position(|known| *known == number);
                let keyspace = tables.all()[require(index, format_args!("keyspace {number}"))?];
                tables.engine.insert_entry(keyspace, &key, &value)?;
            }
            Frame::HistoryEntry(key, value) => {
                let open_index = || HistoryIndex::open(&get_history_path(store_path));
                let index = history.take().map_or_else(open_index, Ok)?;
                history.insert(index).insert_entry(&key, &value)?;
            }
            Frame::End(Some(expected)) if expected != checksum => {
                let cause = "a frame is missing, repeated or out of order";
                return Err(StorageError::Corrupt(cause.into()));
            }
            Frame::End(checksum) => break checksum.is_some(),
        }
    };
    if let Some(index) = history {
        if !has_checksum {
            index.check_blocks()?;
        }
        index.sync()?;
    }
    tables.engine.sync_journal()?;
    Ok(has_checksum)
}

/// Reads a result of [`Database::write_runs`], and returns the numbers of its new runs.
fn copy_runs(source: &mut impl Read, files: &OutputFiles) -> Result<Vec<u64>> {
    let lists = std::iter::repeat_with(|| read_frame::<Vec<Entry>>(source));
    let lists = lists.take_while(|list| !list.as_ref().is_ok_and(Vec::is_empty));
    let runs = files.directory.import_entries(lists.flatten_ok())?;
    Ok(runs.list_numbers())
}

/// The file needs no sync, because its content reaches the runs before the store gets its name.
fn append_to_file(path: &Path, bytes: &[u8]) -> Result<()> {
    let mut file = File::options().create(true).append(true).open(path)?;
    Ok(file.write_all(bytes)?)
}
