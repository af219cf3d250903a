//! A consistent copy of a running node's store, as one stream of checksummed frames.

use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;

use fjall::PersistMode;
use itertools::Itertools;
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use surge_consensus::{ChainConfig, Height};

use crate::Database;
use crate::directory::{Directory, Format};
use crate::error::{Result, StorageError};
use crate::frame::{read_frame, write_frame};
use crate::migration::get_snapshot_path;
use crate::outputs::{Entry, OutputFiles, Progress};
use crate::reader::require;
use crate::recovery::Opener;
use crate::schema::Tables;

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
}

impl Database {
    /// Writes the store as of this call to `sink`. Writes continue meanwhile.
    pub fn write_backup(&self, mut sink: impl Write) -> Result<()> {
        // Only the writer deletes deltas, so under its lock the tables have all that the runs lack.
        let (version, reader) = self.run_writer(|writer, _, _| {
            Ok((writer.outputs.get_version(), writer.create_reader()))
        })?;
        write_frame(&mut sink, &Format::new(self.opener.config.genesis_hash))?;
        write_frame(&mut sink, &Frame::Outputs(version.progress))?;
        for entries in &version
            .table
            .scan_prefix(&[], false)
            .chunks(ENTRIES_PER_FRAME)
        {
            let entries: Vec<Entry> = reader.corruption.observe(entries.collect())?;
            write_frame(&mut sink, &entries)?;
        }
        write_frame(&mut sink, &Vec::<Entry>::new())?;
        for (index, keyspace) in reader.tables.iter_with_merged().enumerate() {
            for entry in reader.scan_prefix(keyspace, []) {
                let (key, value) = entry.into_inner()?;
                write_frame(
                    &mut sink,
                    &Frame::Entry(index, key.to_vec().into(), value.to_vec().into()),
                )?;
            }
        }
        write_frame(&mut sink, &Frame::End)?;
        Ok(sink.flush()?)
    }
}

/// Creates the data directory at `path` from a result of [`Database::write_backup`], checks its
/// state hash and returns its confirmed height. A failure leaves no store behind.
pub fn restore_backup(mut source: impl Read, path: &Path, config: &ChainConfig) -> Result<Height> {
    let opener = Opener {
        directory: Directory::new(path),
        config: config.clone(),
    };
    let format = Format::new(config.genesis_hash);
    let _lock = opener.directory.lock(&format)?;
    if opener.directory.store.try_exists()? || opener.directory.replica.try_exists()? {
        return Err(StorageError::NotEmpty(path.into()));
    }
    let result = opener.directory.create_store(|store_path| {
        format.check(&read_frame(&mut source)?)?;
        let files = OutputFiles::new(store_path, opener.create_corruption_flag())?;
        copy_frames(&mut source, store_path, &files)?;
        let confirmed = opener.load_store(store_path)?.1.confirmed;
        let is_intact = confirmed.ledger.verify_outputs();
        require(
            is_intact.then_some(confirmed.height),
            "a UTxO set that matches the state hash",
        )
    });
    result.map_err(|error| match error {
        StorageError::Corrupt(cause) => StorageError::InvalidBackup(cause),
        error => error,
    })
}

fn copy_frames(source: &mut impl Read, store_path: &Path, files: &OutputFiles) -> Result<()> {
    let tables = Tables::open(store_path)?;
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
            Frame::End => break,
        }
    }
    Ok(tables.engine.persist(PersistMode::SyncAll)?)
}
