//! Merges runs into one sequence of entries, without an allocation per entry.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;
use std::sync::Arc;

use super::entry::{Entry, EntryBuffer};
use super::run::Run;
use crate::error::Result;

/// Each read of a run takes twice as many blocks as the previous one, up to this count.
const MAX_BLOCKS_PER_READ: usize = 32;

/// The remaining entries of one run.
#[derive(Default)]
struct Cursor {
    /// The next entry is on top.
    buffer: EntryBuffer,
    run: Option<Arc<Run>>,
    unread_blocks: Range<usize>,
    blocks_per_read: usize,
    /// Greater for a newer run.
    run_index: usize,
    is_reversed: bool,
}

impl Cursor {
    /// Reads until the buffer has an entry with one of `keys`. Returns false at the end.
    fn fill_buffer(&mut self, keys: &Range<Vec<u8>>) -> Result<bool> {
        while self.buffer.spans.is_empty() {
            let unread = &mut self.unread_blocks;
            let Some(run) = self.run.as_ref().filter(|_| unread.start < unread.end) else {
                return Ok(false);
            };
            let max_count = MAX_BLOCKS_PER_READ.min(unread.len());
            let count = (2 * self.blocks_per_read).clamp(1, max_count);
            // Only the first and the last block can have other keys.
            let is_interior = self.blocks_per_read > 0 && count < unread.len();
            self.blocks_per_read = count;
            let start = if self.is_reversed {
                unread.end -= count;
                unread.end
            } else {
                unread.start += count;
                unread.start - count
            };
            run.read_entries(start..start + count, &mut self.buffer, |key| {
                is_interior || (&keys.start[..]..&keys.end[..]).contains(&key)
            })?;
            if !self.is_reversed {
                self.buffer.spans.reverse();
            }
        }
        Ok(true)
    }

    fn get_key(&self) -> Option<&[u8]> {
        Some(self.buffer.spans.last()?.get_key(&self.buffer.bytes))
    }
}

/// The greatest cursor has the next entry of the scan.
impl Ord for Cursor {
    fn cmp(&self, other: &Self) -> Ordering {
        let get_prefix = |cursor: &Self| Some(cursor.buffer.spans.last()?.key_prefix);
        let order = (get_prefix(self).cmp(&get_prefix(other)))
            .then_with(|| self.get_key().cmp(&other.get_key()));
        match self.is_reversed {
            true => order,
            false => order.reverse(),
        }
        .then(self.run_index.cmp(&other.run_index))
    }
}

impl PartialOrd for Cursor {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Cursor {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Cursor {}

/// Yields one combined entry per key. An error precedes every entry that the failed read might have
/// changed, and the scan must not be used after it.
#[derive(Default)]
pub struct Scan {
    keys: Range<Vec<u8>>,
    unstarted: Vec<Cursor>,
    cursors: BinaryHeap<Box<Cursor>>,
}

impl Scan {
    pub(super) fn from_runs(runs: &[Arc<Run>], keys: Range<Vec<u8>>, is_reversed: bool) -> Self {
        let cursors = runs.iter().enumerate().map(|(run_index, run)| Cursor {
            run: Some(run.clone()),
            unread_blocks: run.find_blocks(&keys),
            run_index,
            is_reversed,
            ..Cursor::default()
        });
        Self {
            unstarted: cursors.collect(),
            keys,
            ..Self::default()
        }
    }

    pub(super) fn from_buffer(mut buffer: EntryBuffer) -> Self {
        buffer.sort_entries();
        Self {
            unstarted: vec![Cursor {
                buffer,
                ..Cursor::default()
            }],
            ..Self::default()
        }
    }

    /// Overwrites `entry` with the next one. Returns false at the end.
    pub fn read_entry(&mut self, entry: &mut Entry) -> Result<bool> {
        while let Some(mut cursor) = self.unstarted.pop() {
            if cursor.fill_buffer(&self.keys)? {
                self.cursors.push(Box::new(cursor));
            }
        }
        let has_effect = |entry: &Entry| entry.weight != 0 || !entry.value.is_empty();
        let mut key_prefix = None;
        while let Some(mut cursor) = self.cursors.peek_mut()
            && let EntryBuffer { bytes, spans } = &cursor.buffer
            && let Some(span) = spans.last()
        {
            if key_prefix == Some(span.key_prefix) && entry.key == span.get_key(bytes) {
                entry.weight = entry.weight.wrapping_add(span.weight);
            } else if key_prefix.is_some() && has_effect(entry) {
                return Ok(true);
            } else {
                span.get_key(bytes).clone_into(&mut entry.key);
                span.get_value(bytes).clone_into(&mut entry.value);
                (entry.weight, key_prefix) = (span.weight, Some(span.key_prefix));
            }
            cursor.buffer.spans.pop();
            if !cursor.fill_buffer(&self.keys)? {
                PeekMut::pop(cursor);
            }
        }
        Ok(key_prefix.is_some() && has_effect(entry))
    }
}

impl Iterator for Scan {
    type Item = Result<Entry>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut entry = Entry::default();
        let result = self.read_entry(&mut entry);
        result.map(|is_read| is_read.then_some(entry)).transpose()
    }
}
