//! Makes the engine's journals safe to append to after a failed sync or damage.
//!
//! Linux marks the pages of a failed writeback clean: they stay readable until they leave the page
//! cache, and no later sync writes them. It reports the error once to each open descriptor.
//!
//! So each start first replaces the journals with synced copies. It truncates one at its first
//! batch that is not intact, and moves the rest to a file `*.discarded`. It cannot tell a torn
//! write from later damage: the store is set aside only if the replica, a table or a run proves
//! that acknowledged writes are missing. On a full disk no copy of a torn last batch is kept, and
//! if intact batches follow, the start fails until their copy fits.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use fjall::SeqNo;

use super::journal_layout::{has_intact_successor, read_layout};
use crate::directory::{replace_file, sync_directory};
use crate::error::{Result, StorageError};
use crate::reader::require;

/// The engine starts the next journal only when the current one is longer than this.
const ROTATION_BYTES: u64 = 64_000_000;
/// A greater sequence number is damaged. The engine aborts when it reaches twice this.
const MAX_SEQUENCE: SeqNo = 1 << 62;
const READ_BUFFER_BYTES: usize = 128 << 10;

/// Returns the journals of the engine at `path`, oldest first.
fn list_journals(path: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(path)?.map(|entry| Ok(entry?.path()));
    let mut paths = entries.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "jnl"));
    paths.sort_by_key(|path| parse_journal_number(path));
    Ok(paths)
}

fn parse_journal_number(path: &Path) -> Option<u64> {
    path.file_stem()?.to_str()?.parse().ok()
}

/// Renames each `*.jnl` that the engine at `path` did not write, such as the `._0.jnl` of a copy
/// by macOS. The engine would refuse to open, which counts as corruption.
pub fn discard_foreign_files(path: &Path) -> io::Result<()> {
    for file in list_journals(path)? {
        if parse_journal_number(&file).is_none() {
            tracing::warn!(path = %file.display(), "setting aside a file that is no journal");
            fs::rename(&file, file.with_added_extension("discarded"))?;
        }
    }
    Ok(())
}

/// Replaces each journal of the closed engine at `path` with a synced copy, because a process
/// cannot know whether a sync of an earlier one failed. If `free_bytes` leaves no room for that, it
/// writes every page again in place, which risks synced pages if that write fails too.
///
/// The copy ends before the first batch that is not intact, since a power loss can tear any unsynced
/// one. The engine's owner must check that no acknowledged batch is missing.
///
/// The engine skips a batch whose sequence number a table has reached, and orders the others by
/// theirs. The copy therefore raises each number above its predecessor, and the first to just below
/// its successor. At worst the engine then replays, in order, batches that a table already has.
pub fn rewrite_journals(path: &Path, mut free_bytes: u64) -> Result<()> {
    let (journals, mut next_sequence) = (list_journals(path)?, None);
    for (index, journal) in journals.iter().enumerate() {
        let layout = read_layout(open_reader(journal, 0)?)?;
        let content_end = find_content_end(journal, layout.length)?;
        let has_tail = content_end > layout.length;
        // Only the newest journal has unsynced batches. Another's would be lost from the middle.
        let is_usable = index + 1 == journals.len() || layout.length > ROTATION_BYTES && !has_tail;
        require(
            is_usable.then_some(()),
            format_args!("the end of {}", journal.display()),
        )?;
        if has_tail {
            save_tail(journal, layout.length..content_end)?;
            free_bytes = free_bytes.saturating_sub(content_end - layout.length);
        }
        let second = layout
            .sequences
            .get(1)
            .filter(|field| field.value < MAX_SEQUENCE);
        let next_sequence =
            next_sequence.get_or_insert(second.map_or(0, |field| field.value.saturating_sub(1)));
        let mut write_batches = |copy: &mut BufWriter<File>| {
            copy_range(journal, 0..layout.length, copy)?;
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
        };
        if layout.length <= free_bytes / 2 {
            replace_file(journal, write_batches)?;
        } else {
            let mut file = BufWriter::new(File::options().write(true).open(journal)?);
            write_batches(&mut file)?;
            file.get_ref().set_len(layout.length)?;
            file.get_ref().sync_all()?;
            // An earlier process may have replaced the journal without syncing its directory.
            sync_directory(path)?;
        }
    }
    Ok(())
}

/// Copies `range` of `journal` to a `*.discarded` file, because it may have the only copy of intact
/// batches. A full disk is no error if it has none, as after the write that filled the disk.
fn save_tail(journal: &Path, range: Range<u64>) -> Result<()> {
    let tail_path = journal.with_extension(format!("{}-{}.discarded", range.start, range.end));
    tracing::warn!(path = %tail_path.display(), "a journal has a torn or damaged batch; setting its rest aside");
    let result = replace_file(&tail_path, |copy| {
        Ok(copy_range(journal, range.clone(), copy)?)
    });
    if let Err(StorageError::Io(error)) = &result
        && let io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded = error.kind()
    {
        let mut tail = Vec::new();
        copy_range(journal, range, &mut tail)?;
        if !has_intact_successor(&tail) {
            tracing::warn!(%error, path = %journal.display(), "discarding a journal's torn batch without a copy");
            return Ok(());
        }
    }
    result
}

fn open_reader(path: &Path, offset: u64) -> io::Result<BufReader<File>> {
    let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, File::open(path)?);
    reader.seek_relative(offset as i64).map(|()| reader)
}

/// Returns the offset, `min_offset` at least, from which the file has only zeros.
fn find_content_end(path: &Path, min_offset: u64) -> io::Result<u64> {
    static ZEROS: [u8; READ_BUFFER_BYTES] = [0; _];
    let mut reader = open_reader(path, min_offset)?;
    let (mut offset, mut content_end) = (min_offset, min_offset);
    while let bytes @ [_, ..] = reader.fill_buf()? {
        // The comparison is much faster than the search.
        if *bytes != ZEROS[..bytes.len()]
            && let Some(index) = bytes.iter().rposition(|byte| *byte != 0)
        {
            content_end = offset + index as u64 + 1;
        }
        let byte_count = bytes.len();
        reader.consume(byte_count);
        offset += byte_count as u64;
    }
    Ok(content_end)
}

/// Avoids `io::copy`, with which XFS and Btrfs share the extents that were never written.
fn copy_range(path: &Path, range: Range<u64>, copy: &mut impl Write) -> io::Result<()> {
    let mut reader = open_reader(path, range.start)?.take(range.end - range.start);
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
