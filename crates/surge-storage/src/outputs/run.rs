//! An immutable file of entries in key order.
//!
//! The file is a sequence of blocks, then their [`BlockIndex`], then the 8-byte offset of that index.
//! Each block, and the index, ends with its checksum. The index stays in memory, so a lookup costs
//! one read, which the kernel's page cache usually serves.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use itertools::{Either, Itertools};
use minicbor::{Decode, Decoder, Encode};
use surge_crypto::codec;
use xxhash_rust::xxh3::xxh3_64;

use super::entry::{Entry, is_output_key};
use crate::directory::replace_file;
use crate::error::Result;
use crate::reader::require;

/// A block ends with the entry that brings it to this size.
const BLOCK_BYTES: usize = if cfg!(test) { 256 } else { 3_072 };
/// Small syncs keep an urgent sync of the journal from queueing behind the whole file.
const BLOCKS_PER_SYNC: usize = 1_024;
/// The delay before each repetition of a failed read. A lookup that fails for good ends the process.
const READ_RETRY_DELAYS_MS: [u64; 4] = [1, 10, 100, 1_000];

/// Where the parts of one block end. Each starts at the end of its predecessor.
#[derive(Clone, Copy, Default, Encode, Decode)]
struct BlockEnds {
    #[n(0)]
    file: u64,
    #[n(1)]
    separator: u32,
    #[n(2)]
    fingerprints: u32,
}

#[derive(Default, Encode, Decode)]
struct BlockIndex {
    #[n(0)]
    blocks: Vec<BlockEnds>,
    /// For each block, the shortest prefix of its first key that is above all earlier keys.
    #[cbor(n(1), with = "minicbor::bytes")]
    separators: Vec<u8>,
    /// For each block, a hash of the key of each output.
    #[n(2)]
    fingerprints: Vec<u16>,
}

impl BlockIndex {
    fn get_bounds(&self, index: usize) -> [BlockEnds; 2] {
        let previous = index.checked_sub(1).map(|index| self.blocks[index]);
        [previous.unwrap_or_default(), self.blocks[index]]
    }

    /// Counts the blocks whose separator is at most `key`. Only the last of them can hold `key`.
    fn count_blocks_up_to(&self, key: &[u8]) -> usize {
        let (mut low, mut high) = (0, self.blocks.len());
        while low < high {
            let middle = usize::midpoint(low, high);
            let [start, end] = self.get_bounds(middle).map(|ends| ends.separator as usize);
            match self.separators[start..end] <= *key {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        low
    }

    fn find_block(&self, key: &[u8]) -> Option<usize> {
        let index = self.count_blocks_up_to(key).checked_sub(1)?;
        let [start, end] = self
            .get_bounds(index)
            .map(|ends| ends.fingerprints as usize);
        let may_contain = |fingerprint| self.fingerprints[start..end].contains(&fingerprint);
        compute_fingerprint(key)
            .is_none_or(may_contain)
            .then_some(index)
    }
}

fn compute_fingerprint(key: &[u8]) -> Option<u16> {
    is_output_key(key).then(|| xxh3_64(key) as u16)
}

/// An open run. It stays readable after its file is deleted.
pub struct Run {
    pub number: u64,
    file: File,
    index: BlockIndex,
}

pub fn get_run_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{number}.run"))
}

impl Run {
    /// Durably writes `entries`, whose keys must ascend strictly.
    pub fn create(
        directory: &Path,
        number: u64,
        entries: impl Iterator<Item = Result<Entry>>,
    ) -> Result<Arc<Self>> {
        let (path, mut index) = (get_run_path(directory, number), BlockIndex::default());
        replace_file(&path, |file| write_entries(file, &mut index, entries))?;
        index.blocks.shrink_to_fit();
        index.fingerprints.shrink_to_fit();
        let file = File::open(path)?;
        Ok(Arc::new(Self {
            number,
            file,
            index,
        }))
    }

    pub fn open(directory: &Path, number: u64) -> Result<Arc<Self>> {
        let path = get_run_path(directory, number);
        let file = require(
            path.try_exists()?.then(|| File::open(&path)),
            path.display(),
        )??;
        let (end, mut start) = (file.metadata()?.len().saturating_sub(8), [0; 8]);
        file.read_exact_at(&mut start, end)?;
        let index = codec::decode(&read_checked(&file, u64::from_be_bytes(start)..end)?)?;
        Ok(Arc::new(Self {
            number,
            file,
            index,
        }))
    }

    pub fn byte_count(&self) -> u64 {
        self.index.blocks.last().map_or(0, |ends| ends.file)
    }

    pub fn get_entry(&self, key: &[u8]) -> Result<Option<Entry>> {
        let Some(index) = self.index.find_block(key) else {
            return Ok(None);
        };
        let block = self.read_block(index)?;
        iter_block(&block, |other| other == key).next().transpose()
    }

    /// Iterates over the entries with these `keys`.
    pub fn scan_range(
        self: Arc<Self>,
        keys: Range<Vec<u8>>,
        is_reversed: bool,
    ) -> impl Iterator<Item = Result<Entry>> + Send + use<> {
        let [start, end] = [&keys.start, &keys.end].map(|key| self.index.count_blocks_up_to(key));
        let read_entries = move |index| -> Result<Vec<Entry>> {
            let is_selected = |key: &[u8]| (&keys.start[..]..&keys.end[..]).contains(&key);
            iter_block(&self.read_block(index)?, is_selected).collect()
        };
        let entries = (start.saturating_sub(1)..end)
            .map(read_entries)
            .flatten_ok();
        match is_reversed {
            false => Either::Left(entries),
            true => Either::Right(entries.rev()),
        }
    }

    fn read_block(&self, index: usize) -> Result<Bytes> {
        let [start, end] = self.index.get_bounds(index);
        Ok(read_checked(&self.file, start.file..end.file)?.into())
    }
}

fn iter_block(
    block: &Bytes,
    is_selected: impl Fn(&[u8]) -> bool,
) -> impl Iterator<Item = Result<Entry>> {
    let mut decoder = Decoder::new(block);
    let mut read_selected = move || {
        while decoder.position() < block.len() {
            decoder.array()?;
            let (key, weight, value) = (decoder.bytes()?, decoder.i64()?, decoder.bytes()?);
            if is_selected(key) {
                let [key, value] = [key, value].map(|bytes| block.slice_ref(bytes));
                return Ok(Some(Entry { key, weight, value }));
            }
        }
        Ok(None)
    };
    std::iter::from_fn(move || read_selected().transpose())
}

fn write_entries(
    file: &mut BufWriter<File>,
    index: &mut BlockIndex,
    entries: impl Iterator<Item = Result<Entry>>,
) -> Result<()> {
    let (mut block, mut previous_key, mut offset) = (Vec::new(), Bytes::new(), 0);
    let mut entries = entries.peekable();
    while let Some(entry) = entries.next().transpose()? {
        if block.is_empty() {
            let pairs = entry.key.iter().zip(&previous_key);
            let shared_count = pairs.take_while(|(left, right)| left == right).count();
            index.separators.extend(&entry.key[..=shared_count]);
        }
        index.fingerprints.extend(compute_fingerprint(&entry.key));
        minicbor::encode(&entry, &mut block).expect("writing to a vector does not fail");
        previous_key = entry.key;
        if block.len() >= BLOCK_BYTES || entries.peek().is_none() {
            offset += write_checked(file, &block)?;
            block.clear();
            index.blocks.push(BlockEnds {
                file: offset,
                separator: index.separators.len() as u32,
                fingerprints: index.fingerprints.len() as u32,
            });
            if index.blocks.len().is_multiple_of(BLOCKS_PER_SYNC) {
                file.get_ref().sync_data()?;
            }
        }
    }
    write_checked(file, &codec::encode(&*index))?;
    Ok(file.write_all(&offset.to_be_bytes())?)
}

/// Writes `bytes` and their checksum, and returns the total size.
fn write_checked(file: &mut impl Write, bytes: &[u8]) -> Result<u64> {
    file.write_all(bytes)?;
    file.write_all(&xxh3_64(bytes).to_be_bytes())?;
    Ok(bytes.len() as u64 + 8)
}

/// Repeats `read` while the operating system reports an error, up to a limit.
pub(super) fn retry_read(mut read: impl FnMut() -> io::Result<()>) -> io::Result<()> {
    for delay_ms in READ_RETRY_DELAYS_MS {
        match read() {
            Err(error) if error.raw_os_error().is_some() => {
                tracing::warn!(%error, delay_ms, "cannot read the UTxO set; retrying");
                thread::sleep(Duration::from_millis(delay_ms));
            }
            result => return result,
        }
    }
    read()
}

fn read_checked(file: &File, range: Range<u64>) -> Result<Vec<u8>> {
    let mut bytes = vec![0; range.end.saturating_sub(range.start) as usize];
    retry_read(|| file.read_exact_at(&mut bytes, range.start))?;
    let intact = bytes
        .split_last_chunk()
        .filter(|(content, checksum)| xxh3_64(content).to_be_bytes() == **checksum);
    let (content, _) = require(
        intact,
        format_args!("the checksum of bytes {range:?} of a run"),
    )?;
    bytes.truncate(content.len());
    Ok(bytes)
}
