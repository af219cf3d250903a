//! Reads the UTxO set of one block from a list of runs.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use itertools::Itertools;
use parking_lot::Mutex;
use surge_consensus::Height;
use surge_ledger::{
    Coin, Credential, Output, OutputKey, OutputReference, OutputTable, Position, TransactionId,
};

use super::keys::{OUTPUT_TAG, get_index_prefix, get_output_key, get_stake_key};
use super::order::sort_unordered;
use crate::error::Result;
use crate::reader::CorruptionFlag;
use crate::runs::{Entry, RunList};

/// What the tables of one open directory share.
pub(super) struct TableContext {
    pub corruption: Arc<CorruptionFlag>,
    /// Whether a query has found that its table has no index.
    pub is_index_requested: AtomicBool,
    /// Held during a query without the index, which bounds the CPU and the memory of such queries.
    scan_lock: Mutex<()>,
}

impl TableContext {
    pub fn new(corruption: Arc<CorruptionFlag>) -> Self {
        Self {
            corruption,
            is_index_requested: AtomicBool::default(),
            scan_lock: Mutex::default(),
        }
    }
}

#[derive(Clone)]
pub struct Table {
    pub runs: RunList,
    /// Whether the runs have the index entries of their outputs.
    pub has_index: bool,
    /// See [`Progress::get_unpositioned_heights`](super::Progress::get_unpositioned_heights).
    pub(super) unpositioned_heights: Range<Height>,
    pub(super) context: Arc<TableContext>,
}

impl Table {
    pub(super) fn find_output(
        &self,
        reference: &OutputReference,
    ) -> Result<Option<(Position, Output)>> {
        let key = get_output_key(reference);
        let newest = self.runs.iter_entries(&key).next().transpose()?;
        let Some(entry) = newest.filter(|entry| !entry.value.is_empty()) else {
            return Ok(None);
        };
        let (position, bytes) = entry.split_value()?;
        Ok(Some((*position, Output::from_stored_bytes(bytes))))
    }

    /// Calls `visit_output` with the CBOR of each output whose transaction id has `id_prefix`.
    pub(super) fn visit_outputs(
        &self,
        id_prefix: &[u8],
        mut visit_output: impl FnMut(&OutputReference, &Position, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let prefix = [&[OUTPUT_TAG], id_prefix].concat();
        let (mut scan, mut entry) = (self.runs.scan_prefix(&prefix, false), Entry::default());
        while scan.read_entry(&mut entry)? {
            let (position, bytes) = entry.split_value()?;
            visit_output(&entry.decode_reference()?, position, bytes)?;
        }
        Ok(())
    }

    /// Reads every output to find those that have `key`, and returns them in chain order.
    fn scan_references(&self, key: &OutputKey) -> Result<Vec<(Position, OutputReference)>> {
        let _guard = self.context.scan_lock.lock();
        let finder = memchr::memmem::Finder::new(&key.get_substring()).into_owned();
        let mut matches = Vec::new();
        self.visit_outputs(&[], |reference, position, bytes| {
            if finder.find(bytes).is_some() && key.matches_output(&Output::from_stored_bytes(bytes))
            {
                matches.push((*position, *reference));
            }
            Ok(())
        })?;
        matches.sort_unstable();
        Ok(matches)
    }

    /// Applies `decode_entry` to each of `entries`, and panics at the first error.
    fn expect_entries<T, I: Iterator<Item = Result<Entry>>, F: Fn(Entry) -> Result<T>>(
        &self,
        entries: I,
        decode_entry: F,
    ) -> impl Iterator<Item = T> + use<T, I, F> {
        let corruption = self.context.corruption.clone();
        entries.map(move |entry| expect_read(&corruption, entry.and_then(&decode_entry)))
    }
}

/// Panics after a failed read, as [`OutputTable`] requires. The next start replaces the store only
/// if its content is wrong: an I/O error proves nothing about that.
pub(super) fn expect_read<T>(corruption: &CorruptionFlag, result: Result<T>) -> T {
    corruption
        .observe(result)
        .unwrap_or_else(|error| panic!("cannot read the UTxO set: {error}"))
}

impl OutputTable for Table {
    fn get_output(&self, reference: &OutputReference) -> Option<(Position, Output)> {
        expect_read(&self.context.corruption, self.find_output(reference))
    }

    fn iter_outputs(
        &self,
        start: OutputReference,
        last_id: TransactionId,
    ) -> Box<dyn Iterator<Item = (OutputReference, Vec<u8>)> + Send> {
        let last = get_output_key(&last_id.get_output_reference(u16::MAX));
        let keys = get_output_key(&start).into()..[&last[..], &[0]].concat();
        let entries = self.runs.scan_range(keys, false);
        Box::new(self.expect_entries(entries, |entry| {
            entry.split_value()?;
            Ok((entry.decode_reference()?, entry.value))
        }))
    }

    fn iter_references(
        &self,
        key: &OutputKey,
        unordered_heights: Range<Height>,
        is_reversed: bool,
    ) -> Box<dyn Iterator<Item = OutputReference> + Send> {
        let context = &self.context;
        if !self.has_index {
            context.is_index_requested.store(true, Ordering::Relaxed);
            let mut matches = expect_read(&context.corruption, self.scan_references(key));
            if is_reversed {
                matches.reverse();
            }
            return Box::new(sort_unordered(
                matches.into_iter(),
                unordered_heights,
                is_reversed,
            ));
        }
        let entries = self.runs.scan_prefix(&get_index_prefix(key), is_reversed);
        let key = key.clone();
        let entries = entries.filter_ok(move |entry| key.allows_qualifier(&entry.value[1..]));
        let outputs = self.expect_entries(entries, |entry| {
            Ok((entry.decode_position()?, entry.decode_reference()?))
        });
        Box::new(sort_unordered(outputs, unordered_heights, is_reversed))
    }

    fn get_unpositioned_heights(&self) -> Range<Height> {
        self.unpositioned_heights.clone()
    }

    fn has_index(&self) -> bool {
        self.has_index
    }

    fn get_stake(&self, credential: &Credential) -> Coin {
        let key = get_stake_key(*credential);
        let stake = (self.runs.iter_entries(&key))
            .fold_ok(0, |sum: Coin, entry| sum.wrapping_add_signed(entry.weight));
        expect_read(&self.context.corruption, stake)
    }
}
