//! What clients can read of a transaction's state: its status, and the pending outputs. The HTTP API
//! and the simulator share this code.

use std::{sync::Arc, time::Duration};

use surge_consensus::Timestamp;
use surge_core::{
    Admission, AdmissionStatus, ChainView, Expiry, HistoryGap, Readiness, TransactionLocation,
};
use surge_ledger::TransactionId;

use super::{
    Mempool,
    batches::{Change, Views, iter_block_batches},
    local::Verification,
    pending::PendingChange,
};
use crate::{Effects, Output};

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

impl TransactionState {
    /// Withholds a state that claims absence from the chain, unless `readiness` permits that claim.
    pub fn restrict_to(self, readiness: &Readiness) -> Self {
        match self {
            Self::Unknown
            | Self::Expired(Expiry {
                is_final: false, ..
            }) if !readiness.may_report_absence() => Self::Unavailable,
            state => state,
        }
    }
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

/// What observers last received in a [`PendingChange`].
#[derive(Debug)]
pub(super) struct Publication {
    views: Views,
    is_complete: bool,
    unreadable_count: usize,
}

impl Mempool {
    /// Makes the current stages visible to queries.
    pub(super) fn publish_pending(
        &mut self,
        effects: &mut Effects,
        inclusion_latencies: Vec<Duration>,
    ) {
        self.answers.write_statuses(effects);
        let (tracked, groups) = (self.local.take_changes(), self.pool.take_index_changes());
        // Only emptiness matters, so the search ends at the first that still lacks a verdict.
        let has_verdict = |id: &mut TransactionId| {
            !self.validator.deferred_ids.contains(id)
                || (self.local.get_entry(id)).is_none_or(|entry| {
                    !entry.is_pending() || entry.verification == Verification::Passed
                })
        };
        while self.stored.unverified_ids.pop_if(has_verdict).is_some() {}
        let is_complete = !self.is_loading_admissions();
        let unreadable_count = self.stored.unreadable_ids.len();
        let is_current = self.publication.as_ref().is_some_and(|last| {
            last.is_complete == is_complete
                && last.unreadable_count == unreadable_count
                && Arc::ptr_eq(&last.views.chain, &self.views.chain)
                && Arc::ptr_eq(&last.views.branch, &self.views.branch)
        });
        if !is_current || !tracked.is_empty() || !groups.is_empty() {
            let views = self.views.clone();
            self.publication = Some(Publication {
                views: views.clone(),
                is_complete,
                unreadable_count,
            });
            effects.emit(Output::PendingChanged(PendingChange {
                views,
                tracked,
                groups: groups.into_iter().collect(),
                unreadable_spenders: self.stored.unreadable_spenders.clone(),
                is_complete,
                inclusion_latencies,
            }));
        }
    }

    /// Returns the time since the admission of each tracked transaction in the new blocks of `change`.
    pub(super) fn measure_latencies(&self, now: Timestamp, change: &Change) -> Vec<Duration> {
        iter_block_batches(&change.new.blocks)
            .flat_map(|batch| self.local.iter_batch(Some(batch.id)))
            .map(|entry| now.duration_since(self.config.get_slot_start(entry.admitted_slot)))
            .collect()
    }
}
