//! Follows admitted transactions from the segment that decides them until it is confirmed.
//!
//! A segment decides a transaction by including it or by spending one of its inputs. If a rollback
//! or a cut removes the segment, exactly those transactions become pending again.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use foldhash::fast::RandomState;
use indexmap::{IndexMap, IndexSet};
use surge_ledger::{TransactionId, VerifiedTransaction, verify_transactions};

use super::{
    JobOutput, Mempool, MempoolJobResult,
    deferral::extract_undecided,
    expiry::FinalOutcome,
    local::{Admitted, SELECTION_TIMEOUT, Stage},
    release::HOLD_TIMEOUT,
    segments::{Change, Segment, SegmentId, Views, iter_block_segments},
};
use crate::{Admission, AdmissionStatus, Effects, Job, JobClass, Record, cost};

/// Depth below which included transactions stay in memory. A deeper rollback reads them from disk.
const RETAINED_BLOCK_COUNT: usize = 2;

/// The admitted transactions that one segment decides.
#[derive(Debug, Default)]
struct Settlement {
    included: IndexMap<TransactionId, Admitted, RandomState>,
    /// The index in the segment of each included transaction that is only on disk.
    stored_indexes: BTreeSet<u32>,
    /// Transactions that the segment invalidates, each with the reason.
    conflicting: Vec<(Admitted, String)>,
}

impl Settlement {
    fn create_expiry_records(&self, is_final: bool) -> impl Iterator<Item = Record> {
        self.conflicting
            .iter()
            .map(move |(admitted, reason)| admitted.create_expiry_record(reason.clone(), is_final))
    }
}

/// The settlements of all unconfirmed segments.
#[derive(Debug, Default)]
pub(super) struct Settlements(BTreeMap<SegmentId, Settlement>);

impl Settlements {
    pub fn add_included(&mut self, segment: SegmentId, admitted: Admitted) {
        self.0
            .entry(segment)
            .or_default()
            .included
            .insert(admitted.transaction.id(), admitted);
    }

    /// Returns the records that report the losers of a segment that is now in a block.
    fn report_conflicts(&self, segment: SegmentId) -> impl Iterator<Item = Record> {
        self.0
            .get(&segment)
            .into_iter()
            .flat_map(|settlement| settlement.create_expiry_records(false))
    }

    /// Counts the transactions that only the live branch has decided, which are still pending.
    pub fn count_uncommitted(&self, views: &Views) -> usize {
        let settlements = views
            .iter_uncommitted()
            .filter_map(|segment| self.0.get(&segment.id));
        settlements
            .map(|settlement| settlement.included.len() + settlement.conflicting.len())
            .sum()
    }
}

/// The admissions that were on disk when the node started.
pub(super) type RecoveredIds = IndexSet<TransactionId, RandomState>;

impl Mempool {
    pub(super) fn settle_transactions(&mut self, effects: &mut Effects, change: &Change) {
        let mut records = Vec::new();
        let mut revived_ids = Vec::new();
        for segment in change.iter_removed() {
            let settlement = self.settlements.0.remove(&segment.id).unwrap_or_default();
            let conflicting = settlement.conflicting.iter();
            records.extend(
                conflicting.map(|(admitted, _)| admitted.create_record(AdmissionStatus::Pending)),
            );
            revived_ids.extend(self.revive_settlement(effects, segment, settlement));
        }
        for segment in change.iter_added() {
            let ids = self
                .local
                .collect_ids(|entry| segment.find_spent_input(entry.transaction()).is_some());
            self.settle_in_segment(effects, segment, &ids);
        }
        records.extend(self.settle_in_history(effects, &revived_ids));
        // A conflict is reported once a block has it, because a pending EB is cut more easily.
        for segment in iter_block_segments(&change.new.blocks) {
            records.extend(self.settlements.report_conflicts(segment.id));
        }
        for segment in iter_block_segments(&change.confirmed) {
            records.extend(
                self.settlements
                    .0
                    .remove(&segment.id)
                    .unwrap_or_default()
                    .create_expiry_records(true),
            );
        }
        self.release_buried_transactions(change.new.blocks.len());
        write_records(effects, records);
    }

    /// Reads back the admissions from before the start that the chain does not include.
    pub(super) fn recover_admissions(&mut self, effects: &mut Effects, mut ids: RecoveredIds) {
        if ids.is_empty() {
            return;
        }
        for segment in self.views.iter_unconfirmed() {
            for (index, id) in (0..).zip(segment.diff.transaction_ids()) {
                if ids.swap_remove(id) {
                    let settlement = self.settlements.0.entry(segment.id).or_default();
                    settlement.stored_indexes.insert(index);
                }
            }
        }
        self.load_admissions(effects, ids.into_iter().collect());
    }

    /// Tracks admissions that were read from disk. Their bundles may still be in other nodes'
    /// pools, so they are held before they are bundled again.
    pub(super) fn resume_admissions(
        &mut self,
        effects: &mut Effects,
        admissions: Vec<(Admission, Arc<VerifiedTransaction>, Option<FinalOutcome>)>,
    ) {
        self.load_job_count -= 1;
        let mut ids = Vec::new();
        let mut outcomes = Vec::new();
        for (
            Admission {
                id,
                admitted_slot,
                status,
                ..
            },
            transaction,
            outcome,
        ) in admissions
        {
            if self.local.get_entry(&id).is_some() {
                continue;
            }
            let stage = match status {
                AdmissionStatus::Pending => Stage::Held,
                AdmissionStatus::Expired(_) => Stage::Expired(effects.now),
            };
            let rank = self.rank_transaction(&transaction);
            let admitted = Admitted {
                transaction,
                slot: admitted_slot,
                was_selected: false,
                bundle_time: None,
            };
            self.local
                .insert_entry(admitted, rank, stage, effects.now + HOLD_TIMEOUT / 2);
            ids.push(id);
            outcomes.extend(outcome.map(|outcome| (id, outcome)));
        }
        self.apply_outcomes(effects, outcomes);
        let records = self.settle_in_history(effects, &ids);
        write_records(effects, records);
    }

    /// Makes the transactions of a removed segment pending, and returns those that were in memory.
    fn revive_settlement(
        &mut self,
        effects: &mut Effects,
        segment: Segment,
        settlement: Settlement,
    ) -> Vec<TransactionId> {
        let stored_ids = settlement
            .stored_indexes
            .iter()
            .map(|&index| segment.diff.transaction_ids()[index as usize])
            .filter(|id| !settlement.included.contains_key(id));
        self.load_admissions(effects, stored_ids.collect());
        let conflicting = settlement
            .conflicting
            .into_iter()
            .map(|(admitted, _)| admitted);
        let mut ids = Vec::new();
        for admitted in settlement.included.into_values().chain(conflicting) {
            ids.push(admitted.transaction.id());
            // Producers still hold its bundle, or that of its rival.
            let rank = self.rank_transaction(&admitted.transaction);
            self.local.insert_entry(
                admitted,
                rank,
                Stage::Bundled(effects.now),
                effects.now + SELECTION_TIMEOUT,
            );
        }
        ids
    }

    /// Settles transactions that were not tracked while the current segments were added, and
    /// returns the records of those that lost a conflict in a block.
    fn settle_in_history(&mut self, effects: &Effects, ids: &[TransactionId]) -> Vec<Record> {
        let views = self.views.clone();
        let mut records = Vec::new();
        if ids.is_empty() {
            return records;
        }
        for segment in iter_block_segments(&views.chain.unconfirmed) {
            self.settle_in_segment(effects, segment, ids);
            records.extend(self.settlements.report_conflicts(segment.id));
        }
        for segment in views.iter_uncommitted() {
            self.settle_in_segment(effects, segment, ids);
        }
        records
    }

    /// Moves those of `ids` that `segment` decides into its settlement.
    fn settle_in_segment(&mut self, effects: &Effects, segment: Segment, ids: &[TransactionId]) {
        for id in ids {
            if segment.contains(id) {
                if let Some(admitted) = self.remove_decided(effects, id) {
                    self.settlements.add_included(segment.id, admitted);
                }
                continue;
            }
            let entry = self.local.get_entry(id);
            let Some((input, spender)) =
                entry.and_then(|entry| segment.find_spent_input(entry.transaction()))
            else {
                continue;
            };
            for invalid_id in self.local.collect_descendants([*id]) {
                let reason = if invalid_id == *id {
                    format!("input {input} was spent by transaction {spender}")
                } else {
                    format!("input {input} of its ancestor {id} was spent by transaction {spender}")
                };
                let conflicting = self
                    .remove_decided(effects, &invalid_id)
                    .map(|admitted| (admitted, reason));
                self.settlements
                    .0
                    .entry(segment.id)
                    .or_default()
                    .conflicting
                    .extend(conflicting);
            }
        }
    }

    fn remove_decided(&mut self, effects: &Effects, id: &TransactionId) -> Option<Admitted> {
        let is_urgent = self.local.get_entry(id)?.rank.is_urgent;
        let admitted = self.local.remove_entry(id)?;
        if !admitted.was_selected {
            self.flow
                .record_selection(effects.now, is_urgent, admitted.transaction.size() as u64);
        }
        Some(Admitted {
            was_selected: true,
            ..admitted
        })
    }

    /// Keeps only the indexes of the transactions that `new_block_count` blocks have just buried.
    fn release_buried_transactions(&mut self, new_block_count: usize) {
        let blocks = &self.views.chain.unconfirmed;
        let end = blocks.len().saturating_sub(RETAINED_BLOCK_COUNT);
        for segment in iter_block_segments(&blocks[end.saturating_sub(new_block_count)..end]) {
            if let Some(settlement) = self.settlements.0.get_mut(&segment.id) {
                let ids = mem::take(&mut settlement.included).into_keys();
                let indexes = ids.filter_map(|id| segment.diff.transaction_ids().get_index_of(&id));
                settlement
                    .stored_indexes
                    .extend(indexes.map(|index| index as u32));
            }
        }
    }

    fn load_admissions(&mut self, effects: &mut Effects, ids: Vec<TransactionId>) {
        if ids.is_empty() {
            return;
        }
        self.load_job_count += 1;
        let (check, views) = (self.create_finality_check(), self.views.clone());
        let cost = (cost::READ_RECORD + cost::VERIFY_TRANSACTION) * ids.len() as u32;
        effects.spawn(Job::new(
            "load_admissions",
            JobClass::Background,
            cost,
            move |context| {
                let gap = context.store.get_history_gap();
                // The store deletes the admission of a confirmed transaction.
                let mut admissions: Vec<_> = ids
                    .iter()
                    .filter_map(|id| context.store.get_admission(id))
                    .collect();
                admissions.sort_by_key(|admission| admission.admitted_slot);
                let encodings: Vec<_> = admissions
                    .iter()
                    .map(|admission| admission.bytes.clone())
                    .collect();
                let results = admissions.into_iter().zip(verify_transactions(&encodings));
                let mut loaded: Vec<_> = results
                    .filter_map(|(admission, result)| Some((admission, result.ok()?)))
                    .collect();
                let deferred_ids = extract_undecided(&mut loaded, gap, &views);
                let loaded = loaded.into_iter().map(|(admission, transaction)| {
                    let outcome = check.find_outcome(context.store, &transaction);
                    (admission, transaction, outcome)
                });
                MempoolJobResult(JobOutput::Admissions(loaded.collect(), deferred_ids))
            },
        ));
    }
}

pub(super) fn write_records(effects: &mut Effects, records: Vec<Record>) {
    if !records.is_empty() {
        effects.write(records);
    }
}
