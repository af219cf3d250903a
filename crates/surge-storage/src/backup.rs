//! A consistent copy of a running node's store, as one stream of checksummed frames.

use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;

use fjall::PersistMode;
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use surge_consensus::{ChainConfig, Height};

use crate::Database;
use crate::directory::{Directory, Format};
use crate::error::{Result, StorageError};
use crate::frame::{read_frame, write_frame};
use crate::reader::require;
use crate::recovery::Opener;
use crate::schema::Tables;
use crate::utxo::get_snapshot_path;

const SNAPSHOT_PART_BYTES: u64 = 1 << 20;

/// The frames that follow the [`Format`].
#[derive(Encode, Decode)]
enum Frame {
    /// The next bytes of the UTxO snapshot.
    #[n(0)]
    SnapshotPart(#[n(0)] ByteVec),
    /// An index into [`Tables::iter_with_merged`], a key and its value.
    #[n(1)]
    Entry(#[n(0)] usize, #[n(1)] ByteVec, #[n(2)] ByteVec),
    #[n(2)]
    End,
}

impl Database {
    /// Writes the store as of this call to `sink`. Writes continue meanwhile.
    pub fn write_backup(&self, mut sink: impl Write) -> Result<()> {
        // Only the writer deletes deltas, so under its lock the tables have all that the file lacks.
        let snapshot_path = get_snapshot_path(&self.opener.directory.store);
        let (snapshot, reader) = self
            .run_writer(|writer, _, _| Ok((File::open(snapshot_path)?, writer.create_reader())))?;
        write_frame(&mut sink, &Format::new(self.opener.config.genesis_hash))?;
        let mut part = Vec::new();
        while (&snapshot)
            .take(SNAPSHOT_PART_BYTES)
            .read_to_end(&mut part)?
            > 0
        {
            write_frame(
                &mut sink,
                &Frame::SnapshotPart(std::mem::take(&mut part).into()),
            )?;
        }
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
        copy_frames(&mut source, store_path)?;
        Ok(opener.load_store(store_path)?.1.confirmed.height)
    });
    result.map_err(|error| match error {
        StorageError::Corrupt(cause) => StorageError::InvalidBackup(cause),
        error => error,
    })
}

fn copy_frames(source: &mut impl Read, store_path: &Path) -> Result<()> {
    let tables = Tables::open(store_path)?;
    let mut snapshot = File::create(get_snapshot_path(store_path))?;
    loop {
        match read_frame(source)? {
            Frame::SnapshotPart(bytes) => snapshot.write_all(&bytes)?,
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
    snapshot.sync_all()?;
    Ok(tables.engine.persist(PersistMode::SyncAll)?)
}
