//! A consistent copy of a running node's store, as one stream of checksummed frames.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::Path;
use std::sync::Arc;

use fjall::PersistMode;
use itertools::Itertools;
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use surge_consensus::{ChainConfig, Height};

use crate::directory::{get_history_path, remove_directory};
use crate::error::{Result, StorageError};
use crate::frame::{read_frame, write_frame};
use crate::migration::get_snapshot_path;
use crate::outputs::{Entry, OutputFiles, Progress};
use crate::reader::require;
use crate::recovery::Opener;
use crate::schema::Tables;
use crate::{Database, HistoryIndex};

/// Most entries of the UTxO set in a frame. An entry has at most 64 kB.
const ENTRIES_PER_FRAME: usize = 1_024;

/// The frames that follow the [`Format`].
#[derive(Encode, Decode)]
enum Frame {
    /// The next bytes of the UTxO snapshot. Only format 2 has it.
    #[n(0)]
    SnapshotPart(#[n(0)] ByteVec),
    /// An index into [`Tables::iter_with_merged`], a key and its value.
    #[n(1)]
    Entry(#[n(0)] usize, #[n(1)] ByteVec, #[n(2)] ByteVec),
    #[n(2)]
    End,
    /// The UTxO set. Frames with lists of its entries follow, up to an empty one.
    #[n(3)]
    Outputs(#[n(0)] Progress),
    /// A key of the history index and its value.
    #[n(4)]
    HistoryEntry(#[n(0)] ByteVec, #[n(1)] ByteVec),
}

impl Database {
    /// Writes the store as of this call to `sink`, and then the history index, if `get_history`
    /// returns one. Writes continue meanwhile, and memory does not depend on them or on the speed
    /// of `sink`. It fails if a failed write makes the store reopen.
    pub fn write_backup(
        &self,
        mut sink: impl Write,
        get_history: impl FnOnce() -> Result<Option<Arc<HistoryIndex>>>,
    ) -> Result<()> {
        // Only the writer deletes deltas, so under its lock the tables have all that the runs lack.
        let (version, scan) = self.run_writer(|writer, _, _| {
            let tables = &writer.tables;
            let scan = tables.engine.start_detached_scan(tables.iter_with_merged());
            Ok((writer.outputs.get_version(), scan))
        })?;
        write_frame(&mut sink, &self.opener.directory.format)?;
        write_frame(&mut sink, &Frame::Outputs(version.progress))?;
        for entries in &version
            .table
            .scan_prefix(&[], false)
            .chunks(ENTRIES_PER_FRAME)
        {
            let entries: Vec<Entry> = self.corruption.observe(entries.collect())?;
            write_frame(&mut sink, &entries)?;
        }
        write_frame(&mut sink, &Vec::<Entry>::new())?;
        drop(version.table);
        for entry in scan {
            let (index, key, value) = entry?;
            write_frame(
                &mut sink,
                &Frame::Entry(index, key.to_vec().into(), value.to_vec().into()),
            )?;
        }
        // This scan starts after that of the store, so it covers every block that the store has pruned.
        let history_scan = get_history()?.map(|index| index.start_scan());
        for entry in history_scan.into_iter().flatten() {
            let (_, key, value) = entry?;
            write_frame(
                &mut sink,
                &Frame::HistoryEntry(key.to_vec().into(), value.to_vec().into()),
            )?;
        }
        write_frame(&mut sink, &Frame::End)?;
        Ok(sink.flush()?)
    }
}

/// Creates the data directory at `path` from a result of [`Database::write_backup`], checks its
/// state hash and returns its confirmed height. A failure leaves no store behind.
pub fn restore_backup(mut source: impl Read, path: &Path, config: &ChainConfig) -> Result<Height> {
    let opener = Opener::new(path, config);
    let _lock = opener.directory.lock()?;
    if opener.directory.store.try_exists()? || opener.directory.replica.try_exists()? {
        return Err(StorageError::NotEmpty(path.into()));
    }
    let result = opener.directory.create_store(|store_path| {
        opener.directory.format.check(&read_frame(&mut source)?)?;
        let files = OutputFiles::new(store_path, opener.create_corruption_flag())?;
        copy_frames(&mut source, store_path, &files)?;
        let confirmed = opener.load_store(store_path)?.1.confirmed;
        let is_intact = confirmed.ledger.verify_outputs();
        require(
            is_intact.then_some(()),
            "a UTxO set that matches the state hash",
        )?;
        let [restored_path, history_path] = [store_path, path].map(get_history_path);
        if restored_path.try_exists()? {
            remove_directory(&history_path)?;
            fs::rename(restored_path, history_path)?;
        }
        Ok(confirmed.height)
    });
    result.map_err(|error| match error {
        StorageError::Corrupt(cause) => StorageError::InvalidBackup(cause),
        error => error,
    })
}

fn copy_frames(source: &mut impl Read, store_path: &Path, files: &OutputFiles) -> Result<()> {
    let (tables, mut history) = (Tables::open(store_path)?, None);
    loop {
        match read_frame(source)? {
            // It needs no sync, because its migration ends before the store gets its name.
            Frame::SnapshotPart(bytes) => File::options()
                .create(true)
                .append(true)
                .open(get_snapshot_path(store_path))?
                .write_all(&bytes)?,
            Frame::Outputs(progress) => {
                let lists = std::iter::repeat_with(|| read_frame::<Vec<Entry>>(source));
                let lists = lists.take_while(|list| !list.as_ref().is_ok_and(Vec::is_empty));
                files.commit_version(&files.import_entries(progress, lists.flatten_ok())?)?;
            }
            Frame::Entry(index, key, value) => {
                let keyspace = require(
                    tables.iter_with_merged().nth(index),
                    format_args!("keyspace {index}"),
                )?;
                tables.engine.insert_entry(keyspace, &key, &value)?;
            }
            Frame::HistoryEntry(key, value) => {
                let open_index = || HistoryIndex::open(&get_history_path(store_path));
                let index = history.take().map_or_else(open_index, Ok)?;
                history.insert(index).insert_entry(&key, &value)?;
            }
            Frame::End => break,
        }
    }
    history.iter().try_for_each(HistoryIndex::sync)?;
    Ok(tables.engine.persist(PersistMode::SyncAll)?)
}
