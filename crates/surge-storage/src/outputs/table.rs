//! Reads the UTxO set of one block from a list of runs.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use surge_ledger::{
    Coin, Credential, Output, OutputKey, OutputReference, OutputTable, TransactionId,
};

use super::entry::{
    Entry, Position, combine_entries, get_index_prefix, get_output_key, get_stake_key,
};
use super::run::Run;
use crate::error::Result;
use crate::reader::CorruptionFlag;

/// Appended to a prefix, it exceeds every key that starts with that prefix.
const KEY_SUFFIX_BOUND: [u8; 43] = [u8::MAX; 43];

#[derive(Clone)]
pub struct Table {
    /// Oldest first.
    pub(super) runs: Vec<Arc<Run>>,
    pub(super) corruption: Arc<CorruptionFlag>,
}

impl Table {
    /// Iterates in key order, or its reverse, over the combined entries whose keys have `prefix`.
    pub fn scan_prefix(
        &self,
        prefix: &[u8],
        is_reversed: bool,
    ) -> impl Iterator<Item = Result<Entry>> + Send + use<> {
        self.scan_range(
            prefix.into()..[prefix, &KEY_SUFFIX_BOUND].concat(),
            is_reversed,
        )
    }

    pub(super) fn find_output(
        &self,
        reference: &OutputReference,
    ) -> Result<Option<(Position, Output)>> {
        let key = get_output_key(reference);
        let newest = self.iter_entries(&key).next().transpose()?;
        let Some(entry) = newest.filter(|entry| !entry.value.is_empty()) else {
            return Ok(None);
        };
        let (position, bytes) = entry.split_value()?;
        Ok(Some((*position, Output::from_stored_bytes(bytes))))
    }

    /// Iterates over the entries with `key`, newest first.
    fn iter_entries(&self, key: &[u8]) -> impl Iterator<Item = Result<Entry>> {
        self.runs
            .iter()
            .rev()
            .filter_map(|run| run.get_entry(key).transpose())
    }

    fn scan_range(
        &self,
        keys: Range<Vec<u8>>,
        is_reversed: bool,
    ) -> impl Iterator<Item = Result<Entry>> + Send + use<> {
        let scan_run = move |(age, run): (usize, Arc<Run>)| {
            run.scan_range(keys.clone(), is_reversed)
                .map(move |entry| (entry, age))
        };
        let is_before = move |left: &(Result<Entry>, usize), right: &(Result<Entry>, usize)| match (
            &left.0, &right.0,
        ) {
            (Ok(first), Ok(second)) => match first.key.cmp(&second.key) {
                std::cmp::Ordering::Equal => left.1 < right.1,
                order => order.is_lt() != is_reversed,
            },
            // An error precedes every entry, so none is returned that the failed run might hide.
            (first, _) => first.is_err(),
        };
        let scans = self
            .runs
            .clone()
            .into_iter()
            .rev()
            .enumerate()
            .map(scan_run);
        combine_entries(scans.kmerge_by(is_before).map(|(entry, _)| entry))
    }

    /// Applies `decode_entry` to each of `entries`, and panics at the first error.
    fn expect_entries<T, I: Iterator<Item = Result<Entry>>, F: Fn(Entry) -> Result<T>>(
        &self,
        entries: I,
        decode_entry: F,
    ) -> impl Iterator<Item = T> + use<T, I, F> {
        let corruption = self.corruption.clone();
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
    fn get_output(&self, reference: &OutputReference) -> Option<Output> {
        expect_read(&self.corruption, self.find_output(reference)).map(|(_, output)| output)
    }

    fn iter_outputs(
        &self,
        start: OutputReference,
        last_id: TransactionId,
    ) -> Box<dyn Iterator<Item = (OutputReference, Vec<u8>)> + Send> {
        let mut end = get_output_key(&last_id.get_output_reference(u16::MAX));
        end.push(0);
        let entries = self.scan_range(get_output_key(&start)..end, false);
        Box::new(self.expect_entries(entries, |entry| {
            Ok((entry.decode_reference()?, entry.split_value()?.1.into()))
        }))
    }

    fn iter_references(
        &self,
        key: &OutputKey,
        is_reversed: bool,
    ) -> Box<dyn Iterator<Item = OutputReference> + Send> {
        let (entries, key) = (
            self.scan_prefix(&get_index_prefix(key), is_reversed),
            key.clone(),
        );
        let entries = entries.filter_ok(move |entry| key.allows_qualifier(&entry.value[1..]));
        Box::new(self.expect_entries(entries, |entry| entry.decode_reference()))
    }

    fn get_stake(&self, credential: &Credential) -> Coin {
        let key = get_stake_key(*credential);
        let stake = self
            .iter_entries(&key)
            .fold_ok(0, |sum: Coin, entry| sum.wrapping_add_signed(entry.weight));
        expect_read(&self.corruption, stake)
    }
}
