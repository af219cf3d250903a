//! Tracks the admissions that are only on disk, and reads them back: after a restart, a snapshot
//! sync or a deep rollback.
//!
//! One that a skipped block may include is deferred until the store has indexed that block. It looks
//! invalid, because its inputs are spent, so tracking it would expire it and its valid descendants.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use bytes::Bytes;
use foldhash::{HashMap, fast::RandomState};
use indexmap::IndexSet;
use surge_consensus::Timestamp;
use surge_core::{Admission, AdmissionStatus, HistoryGap, JobPriority, Store, cost};
use surge_ledger::{
    OutputReference, TransactionId, VerifiedTransaction, restore_transaction, verify_transactions,
};

use super::{
    JobOutput, Mempool, MempoolJobResult,
    batches::{AppliedBatch, BatchId, Change, Views, iter_block_batches},
    evicted::ExpiryLimits,
    evicted_index::ExpirySummary,
    expiry::{FinalOutcome, FinalityCheck, Outcomes},
    lifecycle::RECHECK_INTERVAL,
    local::{Entry, Stage},
    lost_ancestors::{CommittedEbs, read_lost_ancestors},
    pending::{TrackedTransactions, Verdict},
};
use crate::{Effects, Job};

/// Depth below which included transactions stay in memory. A deeper rollback reads them from disk.
const RETAINED_BLOCK_COUNT: usize = 2;

/// The admissions that are only on disk.
#[derive(Debug, Default)]
pub(super) struct StoredAdmissions {
    /// Those from before the start or a snapshot sync, until the node has caught up.
    recovered_ids: IndexSet<TransactionId, RandomState>,
    /// Those that an unconfirmed block includes, by their index in the batch.
    included_indexes: BTreeMap<BatchId, BTreeSet<u32>>,
    /// The unconfirmed EBs that the previous run committed, until its admissions are loaded.
    committed_ebs: CommittedEbs,
    deferred_ids: Vec<TransactionId>,
    /// Set from a snapshot sync until the store has indexed the skipped blocks.
    pub has_gap: bool,
    next_check_time: Timestamp,
    load_job_count: usize,
    /// When to repeat a load that failed.
    retry_time: Option<Timestamp>,
    /// Whether the last load failed. The next one then skips the admissions that it cannot read.
    has_load_failed: bool,
    /// Those that a load has skipped. They are read again until that succeeds.
    pub unreadable_ids: IndexSet<TransactionId, RandomState>,
    /// The inputs of those among them that are pending.
    pub unreadable_spenders: Arc<HashMap<OutputReference, TransactionId>>,
    /// The inputs of pending ones that have not been read yet.
    spends: Vec<(OutputReference, TransactionId)>,
    /// The bytes of further such ones, which are decoded only if their read fails.
    encodings: Vec<(TransactionId, Bytes)>,
    is_rereading: bool,
    /// Those that are loaded, but await their first verdict.
    pub unverified_ids: Vec<TransactionId>,
    /// Those that a gateway pool has supplied, until all of them are written.
    pub imported: Vec<Admission>,
}

impl StoredAdmissions {
    /// Marks the admissions of removed batches for loading, and forgets those of confirmed ones.
    pub fn apply_change(&mut self, change: &Change) {
        for batch in iter_block_batches(&change.confirmed) {
            self.included_indexes.remove(&batch.id);
            if let BatchId::EndorserBlock(id) = batch.id {
                self.committed_ebs.remove(&id);
            }
        }
        for batch in change.iter_removed() {
            let Some(indexes) = self.included_indexes.remove(&batch.id) else {
                continue;
            };
            let ids = batch.diff.transaction_ids();
            self.recovered_ids
                .extend(indexes.iter().map(|index| ids[*index as usize]));
            let spends = (batch.diff.iter_spenders())
                .filter(|(_, index)| indexes.contains(&(*index as u32)));
            self.spends
                .extend(spends.map(|(input, index)| (*input, ids[index])));
        }
    }

    /// Returns whether transaction `id` of `batch` has an admission that is only on disk.
    pub fn is_included(&self, batch: AppliedBatch, id: &TransactionId) -> bool {
        let index = batch.diff.transaction_ids().get_index_of(id);
        (self.included_indexes.get(&batch.id).zip(index))
            .is_some_and(|(indexes, index)| indexes.contains(&(index as u32)))
    }

    fn update_unreadable_spenders(&mut self) {
        let is_unreadable = |id: &TransactionId| self.unreadable_ids.contains(id);
        for (id, bytes) in self.encodings.extract_if(.., |(id, _)| is_unreadable(id)) {
            if let Ok(transaction) = restore_transaction(&bytes) {
                self.spends
                    .extend(transaction.inputs().iter().map(|input| (*input, id)));
            }
        }
        let spends = Vec::from_iter(
            self.spends
                .iter()
                .copied()
                .filter(|(_, id)| is_unreadable(id)),
        );
        self.unreadable_spenders = Arc::new(spends.iter().copied().collect());
        if !self.is_loading() {
            (self.spends, self.encodings) = (spends, Vec::new());
        }
    }

    /// Iterates over those that will be read once the node has caught up.
    pub fn iter_recovered_ids(&self) -> impl Iterator<Item = TransactionId> {
        self.recovered_ids.iter().copied()
    }

    /// Whether no pending transaction is missing from memory.
    pub fn is_complete(&self) -> bool {
        !self.is_loading() && self.unreadable_ids.is_empty()
    }

    /// Whether a load is due or running.
    pub fn is_loading(&self) -> bool {
        self.is_reading() || !self.imported.is_empty()
    }

    /// Like [`Self::is_loading`], without the imported admissions.
    pub fn is_reading(&self) -> bool {
        self.load_job_count > 0 || !self.recovered_ids.is_empty()
    }
}

/// The error has the ids to read again.
pub(super) type LoadResult<T> = Result<T, Vec<TransactionId>>;

pub(super) type DecodedAdmissions = Vec<(Admission, Arc<VerifiedTransaction>)>;

/// Reads those of `ids` that are neither confirmed nor finally expired, in order of admission.
/// Adds those whose read fails to `unread_ids`.
pub(super) fn read_admissions<'a>(
    store: &dyn Store,
    ids: impl IntoIterator<Item = &'a TransactionId>,
    unread_ids: &mut Vec<TransactionId>,
) -> DecodedAdmissions {
    let read_record = |id| {
        store
            .get_admission(id)
            .inspect_err(|_| unread_ids.push(*id))
            .ok()?
    };
    let mut records = Vec::from_iter(ids.into_iter().filter_map(read_record));
    records.sort_by_key(|admission| admission.admitted_slot);
    let encodings = Vec::from_iter(records.iter().map(|record| record.bytes.clone()));
    let results = records.into_iter().zip(verify_transactions(&encodings));
    results
        .filter_map(|(admission, result)| Some((admission, result.ok()?)))
        .collect()
}

/// Returns the outcome of each of `admissions`. Moves those for which a read fails to `unread_ids`.
pub(super) fn read_outcomes(
    store: &dyn Store,
    check: &FinalityCheck,
    admissions: &mut DecodedAdmissions,
    unread_ids: &mut Vec<TransactionId>,
) -> Outcomes {
    let mut outcomes = Outcomes::new();
    admissions.retain(|(admission, transaction)| {
        (check.find_outcome(store, transaction))
            .map(|outcome| outcomes.push((admission.id, outcome)))
            .inspect_err(|_| unread_ids.push(admission.id))
            .is_ok()
    });
    outcomes
}

/// The result of reading admissions back.
#[derive(Clone, Debug)]
pub(super) struct LoadedAdmissions {
    admissions: DecodedAdmissions,
    outcomes: Outcomes,
    /// See [`read_lost_ancestors`].
    lost_ancestors: Vec<Arc<VerifiedTransaction>>,
    /// Whether the store had a history gap, which leaves every expiry undecided.
    had_gap: bool,
    /// The ids of the job, without `unread_ids`.
    read_ids: IndexSet<TransactionId, RandomState>,
    unread_ids: Vec<TransactionId>,
    deferred_ids: Vec<TransactionId>,
}

/// Removes the `admissions` that a block of `gap` may include, and returns their ids.
fn extract_undecided(
    admissions: &mut DecodedAdmissions,
    gap: &HistoryGap,
    Views { chain, branch }: &Views,
) -> Vec<TransactionId> {
    if gap.is_empty() {
        return Vec::new();
    }
    let transactions = admissions.iter().map(|(_, transaction)| transaction);
    let ledgers = [&chain.confirmed.ledger, &branch.ledger];
    let excluded_ids = HistoryGap::collect_excluded(transactions, &ledgers);
    let undecided = admissions.extract_if(.., |(admission, _)| {
        !excluded_ids.contains(&admission.id) && gap.may_include(Some(admission))
    });
    undecided.map(|(admission, _)| admission.id).collect()
}

impl Mempool {
    /// Marks the `admissions` of the previous run for loading, except the expiries without bytes or beyond their share of memory.
    pub(super) fn register_stored(&mut self, effects: &Effects, mut admissions: Vec<Admission>) {
        admissions.sort_by_key(|admission| admission.admitted_slot);
        let (limits, mut expired_bytes) = (
            ExpiryLimits::new(effects.limits().mempool.max_tracked_bytes),
            0,
        );
        for admission in admissions {
            let is_expired = admission.status != AdmissionStatus::Pending;
            expired_bytes += admission.bytes.len() as u64 * u64::from(is_expired);
            if is_expired && (expired_bytes > limits.memory_bytes || admission.bytes.is_empty()) {
                let index = &mut self.expiries.evicted.index;
                index.insert_summary(ExpirySummary::from_admission(&admission, effects.now()));
                index.mark_due(admission.id);
            } else {
                self.stored.recovered_ids.insert(admission.id);
            }
            if !is_expired {
                self.stored.encodings.push((admission.id, admission.bytes));
            }
        }
    }

    /// Starts to read back the imported admissions, which must be written.
    pub(super) fn load_imported(&mut self, effects: &mut Effects) {
        let admissions = mem::take(&mut self.stored.imported);
        self.register_stored(effects, admissions);
        self.load_admissions(effects);
    }

    /// Passes the unconfirmed EBs that the previous run committed, which may have ancestors of its admissions.
    pub fn register_committed_ebs(&mut self, committed_ebs: CommittedEbs) {
        if self.stored.is_loading() {
            self.stored.committed_ebs = committed_ebs;
        }
    }

    /// Tracks `transaction`, whose record `admission` was read from disk.
    pub(super) fn track_stored(
        &mut self,
        admission: &Admission,
        transaction: Arc<VerifiedTransaction>,
        stage: Stage,
        deadline: Timestamp,
    ) {
        let rank = self.rank_transaction(&transaction);
        (self.local).insert_entry(transaction, admission.admitted_slot, rank, stage, deadline);
        // The record does not tell whether it was released.
        self.local.mark_sent(&admission.id);
        if self.gateway_pool.has_admission(admission) {
            self.local.set_replicated(&admission.id, true);
        }
    }

    /// Records that the store lacks the transactions of skipped blocks. It leaves every admission to
    /// the disk, from which it is read again as after a restart.
    pub fn open_history_gap(&mut self) {
        self.stored.has_gap = true;
        // A skipped block may have any of their transactions.
        self.stored.committed_ebs.clear();
        for id in self.local.collect_ids(|_| true) {
            let entry = self.local.remove_entry(&id).filter(Entry::is_pending);
            (self.stored.encodings)
                .extend(entry.map(|entry| (id, entry.transaction.bytes().clone())));
            self.stored.recovered_ids.insert(id);
        }
    }

    pub(super) fn check_index(&mut self, effects: &mut Effects) {
        if self.stored.has_gap && self.stored.next_check_time <= effects.now() {
            self.stored.next_check_time = effects.now() + super::MAINTENANCE_INTERVAL;
            effects.spawn(Job::new(
                "check_index",
                JobPriority::History,
                cost::READ_RECORD,
                |store| {
                    let is_complete = store.has_complete_index() == Ok(true);
                    MempoolJobResult(JobOutput::IndexChecked { is_complete })
                },
            ));
        }
    }

    pub(super) fn close_history_gap(&mut self, effects: &mut Effects) {
        let stored = &mut self.stored;
        stored.has_gap = false;
        stored.recovered_ids.extend(stored.deferred_ids.drain(..));
        // A skipped block may have spent an input of those that were loaded meanwhile.
        let suspended_ids = self.local.collect_ids(|entry| entry.stage.is_suspended());
        self.expiries.unchecked_ids.extend(suspended_ids);
        self.expiries.evicted.index.mark_all_due();
        self.load_admissions(effects);
    }

    /// Evicts the transactions of deep blocks from memory, and reads back those of removed batches.
    pub(super) fn update_stored(&mut self, effects: &mut Effects) {
        let stored = &mut self.stored;
        let blocks = &self.views.chain.unconfirmed;
        let deep_blocks = &blocks[..blocks.len().saturating_sub(RETAINED_BLOCK_COUNT)];
        let deep_ids: HashMap<_, _> = iter_block_batches(deep_blocks)
            .map(|batch| (batch.id, batch.diff.transaction_ids()))
            .collect();
        let evicted = self.local.iter_entries().filter_map(|entry| {
            let Stage::Selected(batch) = entry.stage else {
                return None;
            };
            let index = deep_ids
                .get(&batch)?
                .get_index_of(&entry.transaction.id())?;
            Some((entry.transaction.id(), batch, index as u32))
        });
        for (id, batch, index) in Vec::from_iter(evicted) {
            self.local.remove_entry(&id);
            stored
                .included_indexes
                .entry(batch)
                .or_default()
                .insert(index);
        }
        self.load_admissions(effects);
    }

    /// Starts to read back the recovered admissions that no block includes, once the node is synced.
    pub(super) fn load_admissions(&mut self, effects: &mut Effects) {
        if !effects.readiness().may_report_chain() || self.stored.recovered_ids.is_empty() {
            return;
        }
        let mut ids = mem::take(&mut self.stored.recovered_ids);
        for batch in iter_block_batches(&self.views.chain.unconfirmed) {
            for (index, id) in (0..).zip(batch.diff.transaction_ids()) {
                if ids.swap_remove(id) {
                    self.stored
                        .included_indexes
                        .entry(batch.id)
                        .or_default()
                        .insert(index);
                }
            }
        }
        self.stored.load_job_count += 1;
        self.spawn_load(effects, ids, JobOutput::Admissions);
    }

    fn spawn_load(
        &self,
        effects: &mut Effects,
        mut ids: IndexSet<TransactionId, RandomState>,
        create_output: fn(LoadResult<LoadedAdmissions>) -> JobOutput,
    ) {
        let (check, views) = (self.create_finality_check(), self.views.clone());
        let committed_ebs = self.stored.committed_ebs.clone();
        let cost = (cost::READ_RECORD + cost::VERIFY_TRANSACTION) * ids.len() as u32;
        effects.spawn(Job::new(
            "load_admissions",
            JobPriority::Answer,
            cost,
            move |store| {
                let mut unread_ids = Vec::new();
                let Ok(gap) = store.get_history_gap() else {
                    return MempoolJobResult(create_output(Err(Vec::from_iter(ids))));
                };
                let mut admissions = read_admissions(store, &ids, &mut unread_ids);
                let deferred_ids = extract_undecided(&mut admissions, &gap, &views);
                let outcomes = read_outcomes(store, &check, &mut admissions, &mut unread_ids);
                let lost_ancestors = match gap.is_empty() {
                    true => {
                        let transactions = admissions.iter().map(|(_, transaction)| transaction);
                        read_lost_ancestors(
                            store,
                            &views,
                            &committed_ebs,
                            transactions,
                            &mut unread_ids,
                        )
                    }
                    false => Vec::new(),
                };
                for id in &unread_ids {
                    ids.swap_remove(id);
                }
                MempoolJobResult(create_output(Ok(LoadedAdmissions {
                    outcomes,
                    lost_ancestors,
                    had_gap: !gap.is_empty(),
                    read_ids: ids,
                    unread_ids,
                    admissions,
                    deferred_ids,
                })))
            },
        ));
    }

    pub(super) fn retry_failed_load(&mut self, effects: &mut Effects) {
        let due_time = self
            .stored
            .retry_time
            .take_if(|time| *time <= effects.now());
        if due_time.is_none() {
            return;
        }
        self.load_admissions(effects);
        if !self.stored.unreadable_ids.is_empty() {
            self.stored.retry_time = Some(effects.now() + super::MAINTENANCE_INTERVAL);
            if !mem::replace(&mut self.stored.is_rereading, true) {
                let ids = self.stored.unreadable_ids.clone();
                self.spawn_load(effects, ids, JobOutput::RereadAdmissions);
            }
        }
    }

    /// Handles the result of [`Self::load_admissions`]. After a first error it repeats the whole
    /// load, so that a transient one lets no rival of an unread admission in.
    pub(super) fn finish_load(&mut self, effects: &Effects, loaded: LoadResult<LoadedAdmissions>) {
        self.stored.load_job_count -= 1;
        let is_repeated = mem::take(&mut self.stored.has_load_failed);
        let ids = match loaded {
            Ok(loaded) if is_repeated || loaded.unread_ids.is_empty() => {
                return self.resume_admissions(effects, loaded);
            }
            Ok(loaded) => loaded
                .read_ids
                .into_iter()
                .chain(loaded.unread_ids)
                .collect(),
            Err(ids) => ids,
        };
        self.stored.has_load_failed = true;
        self.stored.retry_time = Some(effects.now() + super::MAINTENANCE_INTERVAL);
        self.stored.recovered_ids.extend(ids);
    }

    pub(super) fn finish_reread(
        &mut self,
        effects: &Effects,
        loaded: LoadResult<LoadedAdmissions>,
    ) {
        self.stored.is_rereading = false;
        if let Ok(loaded) = loaded
            && !loaded.read_ids.is_empty()
        {
            self.resume_admissions(effects, loaded);
        }
    }

    /// Tracks admissions that were read from disk.
    fn resume_admissions(&mut self, effects: &Effects, loaded: LoadedAdmissions) {
        let (now, deadline) = (effects.now(), effects.now() + RECHECK_INTERVAL);
        (self.stored.unreadable_ids).retain(|id| !loaded.read_ids.contains(id));
        self.stored.unreadable_ids.extend(loaded.unread_ids);
        self.stored.update_unreadable_spenders();
        (self.stored.retry_time).get_or_insert(now + super::MAINTENANCE_INTERVAL);
        self.stored.has_gap |= loaded.had_gap;
        self.stored.deferred_ids.extend(loaded.deferred_ids);
        let suspended_ids = self.local.collect_ids(|entry| entry.stage.is_suspended());
        if !self.stored.is_loading() {
            self.stored.committed_ebs.clear();
        }
        let mut ancestors = loaded.lost_ancestors;
        ancestors.retain(|ancestor| !self.stored.has_gap && !self.local.is_tracked(&ancestor.id()));
        let ancestors = (ancestors.into_iter()).map(|ancestor| (ancestor, Verdict::Unchecked));
        let mut ids = self.track_ancestors(effects, ancestors);
        for (admission, transaction) in loaded.admissions {
            if self
                .local
                .get_entry(&admission.id)
                .is_none_or(|entry| !entry.is_recorded)
            {
                let stage = match admission.status {
                    AdmissionStatus::Pending => Stage::Suspended(now),
                    AdmissionStatus::Expired(_) => Stage::Expired(now),
                };
                self.track_stored(&admission, transaction, stage, deadline);
                ids.push(admission.id);
            }
        }
        for batch in self.views.clone().iter_unconfirmed() {
            self.mark_selected(batch);
        }
        // A confirmed transaction must not be revalidated. An expired one must, to find its descendants.
        let (confirmed, other): (Outcomes, Outcomes) = (loaded.outcomes.into_iter())
            .partition(|(_, outcome)| matches!(outcome, Some(FinalOutcome::Confirmed)));
        self.apply_outcomes(confirmed);
        // No ancestors were searched for the transactions that were suspended during the load.
        self.revalidate_transactions(effects, [&ids[..], &suspended_ids].concat());
        self.apply_outcomes(other);
        // The bundles of recent ones may still be in the pools of other nodes.
        let min_slot = self.config.get_slot(now - super::lane::MAX_WAIT);
        self.stored.unverified_ids.extend(&ids);
        for id in ids {
            let entry = self.local.get_entry(&id);
            if entry.is_some_and(|entry| {
                entry.stage == Stage::Queued && entry.admitted_slot >= min_slot
            }) {
                self.local.set_stage(&id, Stage::Held, deadline);
            }
        }
    }
}
