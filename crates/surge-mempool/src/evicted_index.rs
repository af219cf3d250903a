//! What stays in memory of the evicted expiries: enough to tell which of them an event concerns.
//!
//! Those are marked as *due*, and are read back first.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
};

use foldhash::{HashMap, fast::RandomState};
use indexmap::IndexSet;
use surge_consensus::Timestamp;
use surge_core::{Admission, ValidityConditions};
use surge_ledger::{Coin, OutputReference, Slot, TransactionId, VerifiedTransaction};

/// Least size with which an evicted expiry counts, which bounds the memory of the index.
const MIN_CHARGED_BYTES: usize = 1_024;
/// Least size with which each of its dependencies counts.
const MIN_DEPENDENCY_BYTES: usize = 256;

#[derive(Clone, Debug)]
pub(super) struct ExpirySummary {
    pub id: TransactionId,
    pub admitted_slot: Slot,
    pub expiry_time: Timestamp,
    pub fee: Coin,
    /// The outputs that it spends or reads.
    pub dependencies: Box<[OutputReference]>,
    pub has_read_failed: bool,
    pub ttl: Option<Slot>,
    /// 0 once its bytes are deleted.
    pub size: usize,
}

impl ExpirySummary {
    pub fn new(
        transaction: &VerifiedTransaction,
        admitted_slot: Slot,
        expiry_time: Timestamp,
    ) -> Self {
        Self {
            id: transaction.id(),
            admitted_slot,
            expiry_time,
            fee: transaction.fee(),
            dependencies: transaction.iter_dependencies().copied().collect(),
            has_read_failed: false,
            ttl: transaction.ttl(),
            size: transaction.size(),
        }
    }

    /// Creates the summary of a record that has not been decoded. The caller must mark it as due.
    pub fn from_admission(admission: &Admission, expiry_time: Timestamp) -> Self {
        let conditions = admission.conditions.as_deref();
        Self {
            id: admission.id,
            admitted_slot: admission.admitted_slot,
            expiry_time,
            fee: conditions.map_or(0, |conditions| conditions.fee),
            dependencies: (conditions.map(|conditions| conditions.dependencies[..].into()))
                .unwrap_or_default(),
            has_read_failed: false,
            ttl: conditions.and_then(|conditions| conditions.ttl),
            size: admission.bytes.len(),
        }
    }

    pub fn to_conditions(&self) -> Box<ValidityConditions> {
        Box::new(ValidityConditions {
            dependencies: self.dependencies.to_vec(),
            ttl: self.ttl,
            fee: self.fee,
        })
    }

    pub fn has_bytes(&self) -> bool {
        self.size > 0
    }

    fn get_charged_bytes(&self) -> u64 {
        let min_bytes = MIN_CHARGED_BYTES.max(MIN_DEPENDENCY_BYTES * self.dependencies.len());
        self.size.max(min_bytes) as u64 * u64::from(self.has_bytes())
    }

    /// Assumes that the maps of the index are half full.
    fn estimate_memory_bytes(&self) -> u64 {
        let dependency_bytes = size_of::<OutputReference>() + 2 * size_of::<Edge>();
        let entry_bytes = 2 * (size_of::<(u64, Self)>() + size_of::<(TransactionId, u64)>());
        (entry_bytes + dependency_bytes * self.dependencies.len()) as u64
    }

    fn iter_edges(&self, sequence: u64) -> impl Iterator<Item = Edge> {
        (self.dependencies.iter()).map(move |input| (get_output_key(input), self.fee, sequence))
    }
}

/// The key of an output, and the fee and the sequence number of an expiry that depends on it.
type Edge = (u64, Coin, u64);

/// Returns 48 bits of the id, followed by the index. A collision only causes a needless read.
fn get_output_key(reference: &OutputReference) -> u64 {
    let prefix = reference.transaction_id.as_ref()[..6].iter();
    prefix.fold(0, |key, byte| key << 8 | u64::from(*byte)) << 16 | u64::from(reference.index)
}

#[derive(Debug, Default)]
pub(super) struct EvictedIndex {
    /// By sequence number, which is the order of their last examination.
    summaries: BTreeMap<u64, ExpirySummary>,
    sequences: HashMap<TransactionId, u64>,
    /// Those that are read periodically: all with bytes, and any whose last read failed.
    periodic_sequences: BTreeSet<u64>,
    edges: BTreeSet<Edge>,
    ttls: BTreeSet<(Slot, u64)>,
    /// It may have ids without a summary.
    due_ids: IndexSet<TransactionId, RandomState>,
    charged_bytes: u64,
    memory_bytes: u64,
    next_sequence: u64,
}

impl EvictedIndex {
    pub fn charged_bytes(&self) -> u64 {
        self.charged_bytes
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    pub fn due_ids(&self) -> &IndexSet<TransactionId, RandomState> {
        &self.due_ids
    }

    pub fn get_sequence(&self, id: &TransactionId) -> Option<u64> {
        self.sequences.get(id).copied()
    }

    pub fn get_summary(&self, id: &TransactionId) -> Option<&ExpirySummary> {
        self.summaries.get(self.sequences.get(id)?)
    }

    /// Iterates from the expiry that was examined least recently.
    pub fn iter_periodic_ids(&self) -> impl ExactSizeIterator<Item = TransactionId> {
        (self.periodic_sequences.iter()).map(|sequence| self.summaries[sequence].id)
    }

    pub fn insert_summary(&mut self, summary: ExpirySummary) {
        self.remove_summary(&summary.id);
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        self.charged_bytes += summary.get_charged_bytes();
        self.memory_bytes += summary.estimate_memory_bytes();
        if summary.has_bytes() || summary.has_read_failed {
            self.periodic_sequences.insert(sequence);
        }
        self.edges.extend(summary.iter_edges(sequence));
        self.ttls.extend(summary.ttl.map(|ttl| (ttl, sequence)));
        self.sequences.insert(summary.id, sequence);
        self.summaries.insert(sequence, summary);
    }

    pub fn remove_summary(&mut self, id: &TransactionId) -> Option<ExpirySummary> {
        let sequence = self.sequences.remove(id)?;
        let summary = self.summaries.remove(&sequence)?;
        self.charged_bytes -= summary.get_charged_bytes();
        self.memory_bytes -= summary.estimate_memory_bytes();
        self.periodic_sequences.remove(&sequence);
        for edge in summary.iter_edges(sequence) {
            self.edges.remove(&edge);
        }
        if let Some(ttl) = summary.ttl {
            self.ttls.remove(&(ttl, sequence));
        }
        Some(summary)
    }

    /// Iterates over the expiries whose edges follow `start`, up to those of `last_output`.
    fn iter_range(
        &self,
        start: Bound<Edge>,
        last_output: OutputReference,
    ) -> impl Iterator<Item = TransactionId> {
        let end = Bound::Included((get_output_key(&last_output), Coin::MAX, u64::MAX));
        (self.edges.range((start, end))).map(|(.., sequence)| self.summaries[sequence].id)
    }

    pub fn iter_dependents(&self, output: OutputReference) -> impl Iterator<Item = TransactionId> {
        self.iter_range(Bound::Included((get_output_key(&output), 0, 0)), output)
    }

    pub fn iter_children(&self, parent: TransactionId) -> impl Iterator<Item = TransactionId> {
        let [first, last] = [0, u16::MAX].map(|index| parent.get_output_reference(index));
        self.iter_range(Bound::Included((get_output_key(&first), 0, 0)), last)
            .filter(move |id| {
                let mut inputs = self.summaries[&self.sequences[id]].dependencies.iter();
                inputs.any(|input| input.transaction_id == parent)
            })
    }

    /// Returns the dependent of `output` that follows transaction `id`, with `fee`, in the order of fees.
    pub fn find_next_rival(
        &self,
        output: OutputReference,
        fee: Coin,
        id: TransactionId,
    ) -> Option<TransactionId> {
        let sequence = self.get_sequence(&id).unwrap_or(u64::MAX);
        let start = Bound::Excluded((get_output_key(&output), fee, sequence));
        self.iter_range(start, output).next()
    }

    /// Returns false if `id` already was due.
    pub fn mark_due(&mut self, id: TransactionId) -> bool {
        self.due_ids.insert(id)
    }

    pub fn mark_all_due(&mut self) {
        (self.due_ids).extend(self.summaries.values().map(|summary| summary.id));
    }

    pub fn mark_ttls_due(&mut self, is_ttl_final: impl Fn(Slot) -> bool) {
        while let Some(&(ttl, sequence)) = self.ttls.first()
            && is_ttl_final(ttl)
        {
            self.ttls.pop_first();
            self.due_ids.insert(self.summaries[&sequence].id);
        }
    }

    pub fn take_due_ids(&mut self, max_count: usize) -> Vec<TransactionId> {
        let count = self.due_ids.len().min(max_count);
        self.due_ids.drain(..count).collect()
    }
}
