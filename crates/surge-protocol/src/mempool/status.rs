//! What clients can read of a transaction's state: its status, and the pending outputs. The HTTP API
//! and the simulator share this code.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use foldhash::HashSet;
use surge_consensus::Timestamp;
use surge_ledger::{TransactionId, VerifiedTransaction};

use super::{
    Mempool,
    batches::{Change, iter_block_batches},
    local::Stage,
};
use crate::{
    Admission, AdmissionStatus, ChainView, Effects, Expiry, HistoryGap, Notification,
    TransactionLocation,
};

/// The status of a transaction at one node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransactionState {
    /// The chain lacks it, and the node has not admitted it.
    Unknown,
    /// It may be in a block that the node cannot report yet.
    Unavailable,
    Pending,
    Included(TransactionLocation),
    Confirmed(TransactionLocation),
    Expired(Expiry),
}

/// Returns the status of transaction `id`. `gap` and the two lookups read a store that has every
/// block up to `view.confirmed`.
pub fn get_transaction_state<E>(
    view: &ChainView,
    gap: &HistoryGap,
    id: &TransactionId,
    get_location: impl FnOnce() -> Result<Option<TransactionLocation>, E>,
    get_admission: impl FnOnce() -> Result<Option<Admission>, E>,
) -> Result<TransactionState, E> {
    if let Some(location) = view.locate_transaction(id) {
        return Ok(TransactionState::Included(location));
    }
    if let Some(location) = get_location()? {
        // The confirmation of a later block may not be durable, but it has deleted the admission.
        return Ok(match location.height <= view.confirmed.height {
            true => TransactionState::Confirmed(location),
            false => TransactionState::Unavailable,
        });
    }
    let admission = get_admission()?;
    if gap.may_include(admission.as_ref()) {
        return Ok(TransactionState::Unavailable);
    }
    Ok(match admission.map(|admission| admission.status) {
        Some(AdmissionStatus::Pending) => TransactionState::Pending,
        Some(AdmissionStatus::Expired(expiry)) => TransactionState::Expired(expiry),
        None => TransactionState::Unknown,
    })
}

impl ChainView {
    /// Returns the position of transaction `id`, if an unconfirmed block applies it.
    pub fn locate_transaction(&self, id: &TransactionId) -> Option<TransactionLocation> {
        let block = self.find_transaction(id)?;
        let mut offset = 0;
        let index = block.diffs().find_map(|diff| {
            let index = diff
                .transaction_ids()
                .get_index_of(id)
                .map(|index| offset + index);
            offset += diff.transaction_ids().len();
            index
        })?;
        Some(TransactionLocation {
            height: block.height,
            index: index as u32,
        })
    }
}

/// Inserts or removes a listed transaction, by its sequence number in the order of admission.
pub(super) type ListingChange = (u64, Option<Arc<VerifiedTransaction>>);

/// A change to the node's transactions that are valid together on the live branch. Those whose
/// status is `pending` determine the pending outputs.
#[derive(Clone, Debug)]
pub struct PendingChange {
    pub changes: Vec<ListingChange>,
    /// `false` while the node reads pending transactions back from its disk.
    pub is_complete: bool,
    /// The time since its admission of each transaction that a new block includes.
    pub inclusion_latencies: Vec<Duration>,
}

impl PendingChange {
    /// Updates an observer's copy of the listed transactions.
    pub fn apply_to(&self, listed: &mut BTreeMap<u64, Arc<VerifiedTransaction>>) {
        for (sequence, transaction) in &self.changes {
            match transaction {
                Some(transaction) => listed.insert(*sequence, transaction.clone()),
                None => listed.remove(sequence),
            };
        }
    }
}

impl Mempool {
    /// Writes the statuses that have changed, atomically. Answers to clients wait for this write.
    pub(super) fn write_statuses(&mut self, effects: &mut Effects) {
        if !self.unwritten.is_empty() {
            self.status_ticket = effects.write_urgently(mem::take(&mut self.unwritten));
        }
    }

    /// Makes the current stages visible to queries.
    pub(super) fn publish_pending(
        &mut self,
        effects: &mut Effects,
        inclusion_latencies: Vec<Duration>,
    ) {
        self.write_statuses(effects);
        let (changes, is_complete) = (self.local.take_listing_changes(), !self.stored.is_loading());
        let was_complete = mem::replace(&mut self.is_listing_complete, is_complete);
        if !changes.is_empty() || !inclusion_latencies.is_empty() || was_complete != is_complete {
            effects.notify(Notification::PendingChanged(PendingChange {
                changes,
                is_complete,
                inclusion_latencies,
            }));
        }
    }

    /// Returns the time since the admission of each tracked transaction in the new blocks of `change`.
    pub(super) fn measure_latencies(&self, now: Timestamp, change: &Change) -> Vec<Duration> {
        let new_ids: HashSet<_> = iter_block_batches(&change.new.blocks)
            .map(|batch| batch.id)
            .collect();
        (self.local.iter_entries())
            .filter(|entry| matches!(entry.stage, Stage::Selected(id) if new_ids.contains(&id)))
            .map(|entry| now.duration_since(self.config.get_slot_start(entry.admitted_slot)))
            .collect()
    }
}
