//! The chunks of a snapshot, one file each, until its import.
//!
//! A file is named by its key and checked against it, so none needs a sync. In the LSM tree, each
//! would be written twice, and its space would return only with a compaction.

use std::fs;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use surge_core::ChunkKey;
use surge_crypto::codec;
use surge_ledger::{
    Coin, Credential, Output, OutputChunk, OutputKey, OutputReference, OutputTable, Position,
    TransactionId,
};

use crate::directory::remove_directory;
use crate::error::Result;

const DIRECTORY_NAME: &str = "snapshot";

#[derive(Clone)]
pub struct StagedChunks {
    path: PathBuf,
}

impl StagedChunks {
    pub fn new(store_path: &Path) -> Self {
        let path = store_path.join(DIRECTORY_NAME);
        Self { path }
    }

    pub fn write_chunk(&self, key: &ChunkKey, bytes: &[u8]) -> Result<()> {
        fs::create_dir_all(&self.path)?;
        Ok(fs::write(self.get_chunk_path(key), bytes)?)
    }

    pub fn read_chunk(&self, key: &ChunkKey) -> Result<Option<Bytes>> {
        match fs::read(self.get_chunk_path(key)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => Ok(Some(Bytes::from(result?)).filter(|bytes| key.matches_bytes(bytes))),
        }
    }

    pub fn list_keys(&self) -> Result<Vec<ChunkKey>> {
        let mut keys = Vec::new();
        if self.path.try_exists()? {
            for entry in fs::read_dir(&self.path)? {
                let bytes = hex::decode(entry?.file_name().as_encoded_bytes()).ok();
                keys.extend(bytes.and_then(|bytes| codec::decode::<ChunkKey>(&bytes).ok()));
            }
        }
        Ok(keys)
    }

    pub fn remove_all(&self) -> Result<()> {
        Ok(remove_directory(&self.path)?)
    }

    /// Returns the UTxO set of the chunks with `keys`, which must ascend.
    pub fn open_table(self, keys: &[ChunkKey]) -> Arc<dyn OutputTable> {
        Arc::new(StagedTable {
            chunks: self,
            keys: keys.into(),
        })
    }

    fn get_chunk_path(&self, key: &ChunkKey) -> PathBuf {
        self.path.join(hex::encode(codec::encode(key)))
    }
}

/// The import reads it once in order, and replaces it before any block or client does. So it has
/// no index, and every other query is a scan.
#[derive(Clone)]
struct StagedTable {
    chunks: StagedChunks,
    keys: Arc<[ChunkKey]>,
}

impl StagedTable {
    /// Panics after a failed read, as [`OutputTable`] requires. The next start downloads that chunk again.
    fn read_entries(&self, index: usize) -> Vec<(OutputReference, Vec<u8>)> {
        let bytes = (self.chunks.read_chunk(&self.keys[index]))
            .unwrap_or_else(|error| panic!("cannot read a chunk of the snapshot: {error}"));
        let entries = (bytes.as_deref().and_then(OutputChunk::decode_entries))
            .expect("a chunk of the snapshot is missing or damaged");
        Vec::from_iter((entries.into_iter()).map(|(reference, value)| (reference, value.into())))
    }

    fn iter_decoded(
        &self,
        start: OutputReference,
    ) -> impl Iterator<Item = (OutputReference, Position, Output)> {
        let last_id = TransactionId(surge_crypto::Hash32([u8::MAX; 32]));
        self.iter_outputs(start, last_id)
            .filter_map(|(reference, value)| {
                let (position, bytes) = value.split_first_chunk()?;
                Some((reference, *position, Output::from_stored_bytes(bytes)))
            })
    }

    fn find_output(&self, reference: &OutputReference) -> Option<(Position, Output)> {
        let (found, position, output) = self.iter_decoded(*reference).next()?;
        (found == *reference).then_some((position, output))
    }
}

impl OutputTable for StagedTable {
    fn get_output(&self, reference: &OutputReference) -> Option<(Position, Output)> {
        self.find_output(reference)
    }

    fn iter_outputs(
        &self,
        start: OutputReference,
        last_id: TransactionId,
    ) -> Box<dyn Iterator<Item = (OutputReference, Vec<u8>)> + Send> {
        let first_index = (self.keys.partition_point(|key| key.start <= start)).saturating_sub(1);
        let table = self.clone();
        let entries =
            (first_index..self.keys.len()).flat_map(move |index| table.read_entries(index));
        Box::new(
            (entries.skip_while(move |(reference, _)| *reference < start))
                .take_while(move |(reference, _)| reference.transaction_id <= last_id),
        )
    }

    fn iter_references(
        &self,
        key: &OutputKey,
        _: Range<u64>,
        is_reversed: bool,
    ) -> Box<dyn Iterator<Item = OutputReference> + Send> {
        let outputs = self.iter_decoded(OutputReference::default());
        let matching = outputs.filter(|(.., output)| key.matches_output(output));
        let mut entries =
            Vec::from_iter(matching.map(|(reference, position, _)| (position, reference)));
        entries.sort_unstable();
        if is_reversed {
            entries.reverse();
        }
        Box::new(entries.into_iter().map(|(_, reference)| reference))
    }

    fn get_unpositioned_heights(&self) -> Range<u64> {
        0..0
    }

    fn has_index(&self) -> bool {
        false
    }

    fn get_stake(&self, credential: &Credential) -> Coin {
        let outputs = self.iter_decoded(OutputReference::default());
        (outputs.filter(|(.., output)| output.stake_credential() == Some(*credential)))
            .map(|(.., output)| output.coin())
            .sum()
    }
}
