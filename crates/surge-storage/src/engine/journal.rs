//! Makes the engine's journals safe to append to after a failed sync or damage.
//!
//! Linux marks the pages of a failed writeback clean: they stay readable until they leave the page
//! cache, and no later sync writes them. It reports the error once to each open descriptor.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use fjall::SeqNo;

use crate::directory::replace_file;
use crate::error::Result;
use crate::reader::require;

/// The engine starts the next journal only when the current one is longer than this.
const ROTATION_BYTES: u64 = 64_000_000;
/// A greater sequence number is damaged. The engine aborts when it reaches twice this.
const MAX_SEQUENCE: SeqNo = 1 << 62;
const READ_BUFFER_BYTES: usize = 128 << 10;

const START_TAG: u8 = 1;
const ITEM_TAG: u8 = 2;
const END_TAG: u8 = 3;
/// Follows the checksum of a batch.
const END_MAGIC: &[u8] = b"FJL\x03";

/// The sequence number of a batch, which the batch's checksum omits.
struct SequenceField {
    offset: u64,
    value: SeqNo,
}

/// The well-formed entries at the start of a journal.
#[derive(Default)]
struct Layout {
    sequences: Vec<SequenceField>,
    length: u64,
}

/// Returns the journals of the engine at `path`, oldest first.
fn list_journals(path: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(path)?.map(|entry| Ok(entry?.path()));
    let mut paths = entries.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "jnl"));
    paths.sort_by_key(|path| path.file_stem()?.to_str()?.parse::<u64>().ok());
    Ok(paths)
}

/// Replaces each journal of the closed engine at `path` with a synced copy, because a process
/// cannot know whether a sync of an earlier one failed.
///
/// The engine skips a batch whose sequence number a table has reached, and orders the others by
/// theirs. The copy therefore raises each number above its predecessor, and the first to just below
/// its successor. At worst the engine then replays, in order, batches that a table already has.
pub fn rewrite_journals(path: &Path) -> Result<()> {
    let (journals, mut next_sequence) = (list_journals(path)?, None);
    for (index, journal) in journals.iter().enumerate() {
        let layout = read_layout(journal)?;
        // The engine would drop the rest of this journal, and still replay the next one.
        let is_complete = index + 1 == journals.len()
            || layout.length > ROTATION_BYTES && is_padding(journal, layout.length)?;
        require(
            is_complete.then_some(()),
            format_args!("the end of {}", journal.display()),
        )?;
        let second = layout
            .sequences
            .get(1)
            .filter(|field| field.value < MAX_SEQUENCE);
        let next_sequence =
            next_sequence.get_or_insert(second.map_or(0, |field| field.value.saturating_sub(1)));
        replace_file(journal, |copy| {
            copy_prefix(journal, layout.length, copy)?;
            for field in &layout.sequences {
                if (*next_sequence..MAX_SEQUENCE).contains(&field.value) {
                    *next_sequence = field.value;
                } else {
                    copy.get_ref()
                        .write_all_at(&next_sequence.to_le_bytes(), field.offset)?;
                }
                *next_sequence += 1;
            }
            Ok(())
        })?;
    }
    Ok(())
}

fn read_layout(path: &Path) -> io::Result<Layout> {
    let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, File::open(path)?);
    let mut layout = Layout::default();
    loop {
        match read_entry(&mut reader, &mut layout) {
            Ok(Some(entry_bytes)) => layout.length += entry_bytes,
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
            _ => return Ok(layout),
        }
    }
}

/// Reads the entry that follows `layout`, and returns its size unless it is malformed.
fn read_entry(reader: &mut impl Read, layout: &mut Layout) -> io::Result<Option<u64>> {
    let mut entry = reader.take(u64::MAX);
    let skipped_bytes = match read_array(&mut entry)? {
        [START_TAG] => {
            let _item_count: [u8; 4] = read_array(&mut entry)?;
            let offset = layout.length + (u64::MAX - entry.limit());
            let value = SeqNo::from_le_bytes(read_array(&mut entry)?);
            layout.sequences.push(SequenceField { offset, value });
            0
        }
        [ITEM_TAG] => {
            // A value or a tombstone, without compression, and then the number of its keyspace.
            let [0 | 1, 0, ..] = read_array::<10>(&mut entry)? else {
                return Ok(None);
            };
            let key_bytes = u16::from_le_bytes(read_array(&mut entry)?);
            let _uncompressed_bytes: [u8; 4] = read_array(&mut entry)?;
            u64::from(key_bytes) + u64::from(u32::from_le_bytes(read_array(&mut entry)?))
        }
        [END_TAG] if read_array::<12>(&mut entry)?.ends_with(END_MAGIC) => 0,
        _ => return Ok(None),
    };
    let actual_bytes = io::copy(&mut entry.by_ref().take(skipped_bytes), &mut io::sink())?;
    Ok((actual_bytes == skipped_bytes).then(|| u64::MAX - entry.limit()))
}

fn read_array<const N: usize>(reader: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes).map(|()| bytes)
}

/// Returns whether the file has only zeros from `offset` on.
fn is_padding(path: &Path, offset: u64) -> io::Result<bool> {
    let mut reader = BufReader::new(File::open(path)?);
    reader.seek_relative(offset as i64)?;
    let content = reader.bytes().find(|byte| !matches!(byte, Ok(0)));
    Ok(content.transpose()?.is_none())
}

/// Avoids `io::copy`, with which XFS and Btrfs share the extents that were never written.
fn copy_prefix(path: &Path, length: u64, copy: &mut impl Write) -> io::Result<()> {
    let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, File::open(path)?).take(length);
    while let bytes @ [_, ..] = reader.fill_buf()? {
        copy.write_all(bytes)?;
        let byte_count = bytes.len();
        reader.consume(byte_count);
    }
    copy.flush()
}

/// A second descriptor of the active journal.
///
/// The engine's flush thread syncs the journal through the writer's descriptor. If it receives the
/// error, a sync of the writer succeeds until that thread has marked the engine as failed.
pub struct JournalMonitor {
    engine_path: PathBuf,
    journal_path: PathBuf,
    pub(super) file: File,
}

impl JournalMonitor {
    pub fn open(engine_path: &Path) -> Result<Self> {
        let journal_path = require(list_journals(engine_path)?.pop(), "the journal")?;
        Ok(Self {
            engine_path: engine_path.into(),
            file: File::open(&journal_path)?,
            journal_path,
        })
    }

    /// Moves to the active journal if the engine has started another.
    pub fn follow_rotation(&mut self) -> Result<()> {
        if list_journals(&self.engine_path)?.last() != Some(&self.journal_path) {
            self.file.sync_data()?;
            *self = Self::open(&self.engine_path)?;
        }
        Ok(())
    }

    /// Fails if a writeback has failed since the previous call.
    pub fn check_writeback(&mut self) -> Result<()> {
        self.follow_rotation()?;
        Ok(self.file.sync_data()?)
    }
}
