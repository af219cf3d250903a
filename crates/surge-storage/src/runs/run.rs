//! An immutable file of entries in key order.
//!
//! The file is a sequence of blocks, then their [`BlockIndex`], then the 8-byte offset of that index.
//! Each block, and the index, ends with its checksum. The index stays in memory, so a lookup costs
//! one read, which the kernel's page cache usually serves.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use minicbor::{Decode, Decoder, Encode};
use surge_crypto::codec;
use surge_ledger::{BloomFilter, FilterKey};
use xxhash_rust::xxh3::xxh3_64;

use super::entry::{Entry, EntryBuffer, Span, get_key_prefix};
use crate::directory::{open_required_file, replace_file};
use crate::error::Result;
use crate::reader::require;

/// Keys with this first byte are only scanned, so no filter has them.
pub const UNFILTERED_TAG: u8 = 1;
/// A larger run has no filter. Few runs are that large, and their filters would grow with the history.
const MAX_FILTERED_KEY_COUNT: u64 = if cfg!(test) { 512 } else { 4 << 20 };
const MIN_BLOCK_BYTES: u64 = if cfg!(test) { 256 } else { 1_024 };
/// Small syncs keep an urgent sync of the journal from queueing behind the whole file.
const BYTES_PER_SYNC: u64 = 4 << 20;
/// The delay before each repetition of a failed read. A lookup that fails for good ends the process.
const READ_RETRY_DELAYS_MS: [u64; 4] = [1, 10, 100, 1_000];

#[derive(Clone, Copy)]
pub(super) struct RunSize {
    pub byte_count: u64,
    pub filtered_key_count: u64,
}

impl RunSize {
    /// Returns the size at which a block ends. Both it and the index grow with the square root of the run.
    fn get_block_bytes(self) -> usize {
        (self.byte_count.isqrt() / 16).max(MIN_BLOCK_BYTES) as usize
    }
}

/// Where the parts of one block end. Each starts at the end of its predecessor.
#[derive(Clone, Copy, Default, Encode, Decode)]
struct BlockEnds {
    #[n(0)]
    file: u64,
    #[n(1)]
    separator: u32,
}

/// A run of disk format 3 has a field 2, and neither of the optional fields.
#[derive(Default, Encode, Decode)]
struct BlockIndex {
    #[n(0)]
    blocks: Vec<BlockEnds>,
    /// For each block, the shortest prefix of its first key that is above all earlier keys.
    #[cbor(n(1), with = "minicbor::bytes")]
    separators: Vec<u8>,
    #[n(3)]
    filtered_key_count: Option<u64>,
    #[n(4)]
    filter: Option<BloomFilter>,
    /// The first bytes of each separator. A search in them has fewer cache misses.
    #[cbor(skip)]
    prefixes: Vec<u32>,
}

impl BlockIndex {
    fn get_bounds(&self, index: usize) -> [BlockEnds; 2] {
        let previous = index.checked_sub(1).map(|index| self.blocks[index]);
        [previous.unwrap_or_default(), self.blocks[index]]
    }

    fn get_separator(&self, index: usize) -> &[u8] {
        let [start, end] = self.get_bounds(index).map(|ends| ends.separator as usize);
        &self.separators[start..end]
    }

    fn compute_prefixes(self) -> Self {
        let get_prefix = |index| u32::from_be_bytes(get_key_prefix(self.get_separator(index)));
        let prefixes = (0..self.blocks.len()).map(get_prefix).collect();
        Self { prefixes, ..self }
    }

    fn get_file_range(&self, blocks: Range<usize>) -> Range<u64> {
        self.get_bounds(blocks.start)[0].file..self.blocks[blocks.end - 1].file
    }

    /// Counts the blocks whose separator is at most `key`. Only the last of them can hold `key`.
    fn count_blocks_up_to(&self, key: &[u8]) -> usize {
        let prefix = u32::from_be_bytes(get_key_prefix(key));
        let mut low = self.prefixes.partition_point(|other| *other < prefix);
        let mut high = self.prefixes.partition_point(|other| *other <= prefix);
        while low < high {
            let middle = usize::midpoint(low, high);
            match self.get_separator(middle) <= key {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        low
    }
}

pub(super) fn is_filtered(key: &[u8]) -> bool {
    key.first() != Some(&UNFILTERED_TAG)
}

pub(super) fn compute_filter_key(key: &[u8]) -> Option<FilterKey> {
    is_filtered(key).then(|| FilterKey::from_hash(xxh3_64(key)))
}

/// An open run. It stays readable after its file is deleted.
pub struct Run {
    pub number: u64,
    file: File,
    index: BlockIndex,
}

impl Run {
    /// Durably writes `first` and the entries of `read_entry`, whose keys must ascend strictly.
    pub(super) fn create(
        path: &Path,
        number: u64,
        max_size: RunSize,
        first: Entry,
        read_entry: impl FnMut(&mut Entry) -> Result<bool>,
    ) -> Result<Arc<Self>> {
        let index = replace_file(path, |file| {
            write_entries(file, max_size, first, read_entry)
        })?;
        Ok(Arc::new(Self {
            number,
            file: File::open(path)?,
            index: index.compute_prefixes(),
        }))
    }

    pub(super) fn open(path: &Path, number: u64) -> Result<Arc<Self>> {
        let file = open_required_file(path)?;
        let (end, mut start) = (file.metadata()?.len().saturating_sub(8), [0; 8]);
        file.read_exact_at(&mut start, end)?;
        let mut bytes = Vec::new();
        read_range(&file, u64::from_be_bytes(start).min(end)..end, &mut bytes)?;
        Ok(Arc::new(Self {
            number,
            file,
            index: codec::decode::<BlockIndex>(verify_checksum(&bytes, number)?)?
                .compute_prefixes(),
        }))
    }

    pub(super) fn size(&self) -> RunSize {
        let byte_count = self.index.blocks.last().map_or(0, |ends| ends.file);
        RunSize {
            byte_count,
            // An estimate that is too low only adds false positives.
            filtered_key_count: self.index.filtered_key_count.unwrap_or(byte_count / 128),
        }
    }

    pub(super) fn may_contain(&self, key: Option<FilterKey>) -> bool {
        let filter = self.index.filter.as_ref().zip(key);
        filter.is_none_or(|(filter, key)| filter.may_contain(key))
    }

    pub fn get_entry(&self, key: &[u8]) -> Result<Option<Entry>> {
        let Some(index) = self.index.count_blocks_up_to(key).checked_sub(1) else {
            return Ok(None);
        };
        let mut buffer = EntryBuffer::default();
        // Neighbouring keys share their first bytes, and rarely their last ones.
        let is_match = |other: &[u8]| other.last_chunk::<8>() == key.last_chunk() && other == key;
        self.read_entries(index..index + 1, &mut buffer, is_match)?;
        Ok(buffer.spans.first().map(|span| Entry {
            key: key.into(),
            weight: span.weight,
            value: span.get_value(&buffer.bytes).into(),
        }))
    }

    /// Returns the blocks that may have any of `keys`.
    pub(super) fn find_blocks(&self, keys: &Range<Vec<u8>>) -> Range<usize> {
        let [start, end] = [&keys.start, &keys.end].map(|key| self.index.count_blocks_up_to(key));
        start.saturating_sub(1)..end
    }

    /// Fills `buffer`, which must have no entry, with the selected entries of `blocks`.
    pub(super) fn read_entries(
        &self,
        blocks: Range<usize>,
        EntryBuffer { bytes, spans }: &mut EntryBuffer,
        is_selected: impl Fn(&[u8]) -> bool,
    ) -> Result<()> {
        let range = self.index.get_file_range(blocks.clone());
        read_range(&self.file, range.clone(), bytes)?;
        for index in blocks {
            let bounds = self.index.get_bounds(index);
            let [start, end] = bounds.map(|ends| (ends.file - range.start) as usize);
            let block = verify_checksum(&bytes[start..end], self.number)?;
            let mut decoder = Decoder::new(block);
            while decoder.position() < block.len() {
                decoder.array()?;
                let (key, weight, value) = (decoder.bytes()?, decoder.i64()?, decoder.bytes()?);
                if is_selected(key) {
                    spans.push(Span::locate_entry(bytes, key, weight, value));
                }
            }
        }
        Ok(())
    }
}

fn write_entries(
    file: &mut BufWriter<File>,
    max_size: RunSize,
    mut entry: Entry,
    mut read_entry: impl FnMut(&mut Entry) -> Result<bool>,
) -> Result<BlockIndex> {
    let has_filter = max_size.filtered_key_count <= MAX_FILTERED_KEY_COUNT;
    let mut index = BlockIndex {
        filter: has_filter.then(|| BloomFilter::new(max_size.filtered_key_count as usize)),
        ..BlockIndex::default()
    };
    let (mut block, mut previous_key) = (Vec::new(), Vec::new());
    let (mut offset, mut synced_offset, mut key_count, mut has_entry) = (0, 0, 0, true);
    let block_bytes = max_size.get_block_bytes();
    while has_entry {
        let pairs = entry.key.iter().zip(&previous_key);
        let shared_count = pairs.take_while(|(left, right)| left == right).count();
        index.separators.extend(&entry.key[..=shared_count]);
        block.clear();
        while has_entry && block.len() < block_bytes {
            key_count += u64::from(is_filtered(&entry.key));
            if let Some(filter) = &mut index.filter {
                filter.extend(compute_filter_key(&entry.key));
            }
            minicbor::encode(&entry, &mut block).expect("writing to a vector does not fail");
            std::mem::swap(&mut previous_key, &mut entry.key);
            has_entry = read_entry(&mut entry)?;
        }
        offset += write_checked(file, &block)?;
        index.blocks.push(BlockEnds {
            file: offset,
            separator: index.separators.len() as u32,
        });
        if offset - synced_offset >= BYTES_PER_SYNC {
            file.get_ref().sync_data()?;
            synced_offset = offset;
        }
    }
    index.filtered_key_count = Some(key_count);
    index.blocks.shrink_to_fit();
    write_checked(file, &codec::encode(&index))?;
    file.write_all(&offset.to_be_bytes())?;
    Ok(index)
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
                tracing::warn!(%error, delay_ms, "cannot read a run; retrying");
                thread::sleep(Duration::from_millis(delay_ms));
            }
            result => return result,
        }
    }
    read()
}

fn read_range(file: &File, range: Range<u64>, bytes: &mut Vec<u8>) -> io::Result<()> {
    bytes.resize((range.end - range.start) as usize, 0);
    retry_read(|| file.read_exact_at(bytes, range.start))
}

/// Returns the content of a result of [`write_checked`].
fn verify_checksum(bytes: &[u8], run_number: u64) -> Result<&[u8]> {
    let intact = bytes
        .split_last_chunk()
        .filter(|(content, checksum)| xxh3_64(content).to_be_bytes() == **checksum);
    let name = format_args!("the checksum of a block of run {run_number}");
    Ok(require(intact, name)?.0)
}
