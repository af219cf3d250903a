//! Bounds the expiries that are not final. They have paid nothing, and some never become final.
//!
//! Those that exceed their share of memory are *evicted*: only a summary stays. They are read back
//! from disk when an event concerns them, and otherwise in turn, until each one is valid again,
//! confirmed or finally expired. Beyond their share of the disk, the node deletes the bytes of
//! those that confirmed history has left undecided. Their summaries, which their records keep for a
//! restart, can still make them final.
//!
//! If the index of those summaries is full too, the transaction stays expired without `final`,
//! unless it lands or is admitted again. A record of about 200 B can retain a blob file that is
//! mostly obsolete, so by estimate a full index can occupy 1.5 GB in the store, and as much in the
//! replica.

use std::{cmp::Reverse, time::Duration};

use surge_consensus::Timestamp;
use surge_core::{Admission, JobPriority, Record, WriteTicket, cost};
use surge_ledger::TransactionId;

use super::{
    JobOutput, MAX_BATCH_COUNT, Mempool, MempoolJobResult,
    batches::{Change, iter_block_batches},
    evicted_index::{EvictedIndex, ExpirySummary},
    expiry::Outcomes,
    lifecycle::RECHECK_INTERVAL,
    local::Stage,
    recovery::{DecodedAdmissions, read_admissions, read_outcomes},
};
use crate::{Effects, Job};

/// Span of confirmed history after which an expiry that is still not final is evicted.
const EXPIRED_RETENTION: Duration = Duration::from_secs(3_600);

/// Total sizes of expiries, which derive from `max_tracked_bytes`.
pub(super) struct ExpiryLimits {
    /// In memory. Beyond it, the newest are evicted.
    pub memory_bytes: u64,
    /// In memory. Beyond it, those that are older than the confirmed block are evicted.
    old_memory_bytes: u64,
    /// Evicted. Beyond it, none is evicted.
    disk_bytes: u64,
    /// Evicted. Beyond it, the bytes of those that are older than the confirmed block are deleted.
    old_disk_bytes: u64,
}

impl ExpiryLimits {
    pub fn new(max_bytes: u64) -> Self {
        Self {
            memory_bytes: max_bytes / 2,
            old_memory_bytes: max_bytes / 8 * 3,
            disk_bytes: max_bytes.saturating_mul(4),
            old_disk_bytes: max_bytes.saturating_mul(2),
        }
    }
}

/// The expiries whose transactions are only on disk.
#[derive(Debug, Default)]
pub(super) struct EvictedExpiries {
    pub index: EvictedIndex,
    next_reload_time: Timestamp,
    reload: Option<Reload>,
}

/// A batch of evicted expiries that is being read back.
#[derive(Debug)]
struct Reload {
    /// Each with the sequence number of its summary, which every new admission of that id changes.
    ids: Vec<(TransactionId, u64)>,
    is_due: bool,
    /// The job starts after this write, which may have their statuses or those of their parents.
    awaited_ticket: Option<WriteTicket>,
}

impl EvictedExpiries {
    pub fn has_due_expiry(&self) -> bool {
        !self.index.due_ids().is_empty() || self.reload.as_ref().is_some_and(|reload| reload.is_due)
    }
}

/// The result of reading evicted expiries back.
#[derive(Clone, Debug)]
pub(super) struct ReloadedExpiries {
    admissions: DecodedAdmissions,
    /// One for each of `admissions`, as of the confirmed block of `confirmed_time`.
    outcomes: Outcomes,
    unread_ids: Vec<TransactionId>,
    /// Those of the expiries whose bytes are deleted.
    summary_outcomes: Outcomes,
    confirmed_time: Timestamp,
}

impl Mempool {
    fn evict_expiry(&mut self, id: TransactionId) {
        if let Some(Stage::Expired(time)) = self.local.get_stage(&id)
            && let Some(entry) = self.local.remove_entry(&id)
            && entry.is_recorded
        {
            (self.expiries.evicted.index).insert_summary(ExpirySummary::new(
                &entry.transaction,
                entry.admitted_slot,
                time,
            ));
        }
    }

    /// Returns whether the expiry `id` may be valid, and waits for its verdict or its readmission.
    fn awaits_readmission(&self, id: &TransactionId) -> bool {
        self.expiries.readmissible_ids.contains(id)
            || self.expiries.postponed_ids.contains(id)
            || self.validator.deferred_ids.contains(id)
    }

    /// Marks the evicted expiries that `change` may have made valid or final.
    pub(super) fn mark_affected_expiries(&mut self, change: &Change) {
        if self.expiries.evicted.index.memory_bytes() == 0 {
            return;
        }
        let check = self.create_finality_check();
        let index = &mut self.expiries.evicted.index;
        let spending_batches = change
            .iter_removed()
            .chain(iter_block_batches(&change.confirmed));
        let dependent_ids = spending_batches
            .flat_map(|batch| batch.diff.inputs())
            .flat_map(|input| index.iter_dependents(*input));
        let child_ids = (change.iter_added())
            .flat_map(|batch| batch.diff.transaction_ids())
            .flat_map(|id| index.iter_children(*id));
        for id in Vec::from_iter(dependent_ids.chain(child_ids)) {
            index.mark_due(id);
        }
        if !change.confirmed.is_empty() && !self.stored.has_gap {
            index.mark_ttls_due(|ttl| check.is_ttl_final(ttl));
        }
    }

    /// Marks the evicted children of `parent`, and then their evicted descendants.
    pub(super) fn mark_evicted_descendants(&mut self, parent: TransactionId) {
        let index = &mut self.expiries.evicted.index;
        let mut stack = Vec::from_iter(index.iter_children(parent));
        while let Some(id) = stack.pop() {
            // Those in memory are marked too, so that the next calls do not traverse them again.
            if index.mark_due(id) {
                stack.extend(index.iter_children(id).chain(self.local.iter_children(id)));
            }
        }
    }

    /// Evicts the newest expiries if there are too many, so that they never keep a payment out.
    pub(super) fn evict_excess_expiries(&mut self, effects: &Effects) {
        let limits = ExpiryLimits::new(effects.limits().mempool.max_tracked_bytes);
        if self.local.sizes().expired_bytes <= limits.memory_bytes
            || self.expiries.evicted.index.charged_bytes() >= limits.disk_bytes
        {
            return;
        }
        // Parents come first. The margin keeps this search from running at every tick.
        let mut ids = self.local.collect_ids(|entry| entry.stage.is_expired());
        // One that awaits its readmission must outlast every cheaper rival that awaits it too.
        ids.sort_by_cached_key(|id| {
            let entry = self
                .local
                .get_entry(id)
                .filter(|_| self.awaits_readmission(id));
            Reverse(entry.map(|entry| entry.transaction.fee()))
        });
        let mut total_bytes = 0;
        for id in ids {
            total_bytes +=
                (self.local.get_entry(&id)).map_or(0, |entry| entry.transaction.size() as u64);
            if total_bytes > limits.memory_bytes / 16 * 15 {
                self.evict_expiry(id);
            }
        }
    }

    /// Evicts those of `ids` that have been expired for too long, as of a check at `confirmed_time`.
    pub(super) fn evict_old_expiries(
        &mut self,
        effects: &Effects,
        ids: Vec<TransactionId>,
        confirmed_time: Timestamp,
    ) {
        let limits = ExpiryLimits::new(effects.limits().mempool.max_tracked_bytes);
        for id in ids {
            let has_space = self.local.sizes().expired_bytes <= limits.old_memory_bytes;
            if let Some(Stage::Expired(time)) = self.local.get_stage(&id)
                && time + EXPIRED_RETENTION * has_space.into() <= confirmed_time
                && self.expiries.evicted.index.charged_bytes() < limits.disk_bytes
                && !self.awaits_readmission(&id)
            {
                self.evict_expiry(id);
            }
        }
    }

    /// Chooses the due expiries, or periodically those that were examined least recently.
    fn select_reload(&mut self, effects: &mut Effects) -> Option<Reload> {
        let evicted = &mut self.expiries.evicted;
        let mut ids = evicted.index.take_due_ids(MAX_BATCH_COUNT);
        let is_due = !ids.is_empty();
        if !is_due {
            if evicted.index.memory_bytes() == 0 || effects.now() < evicted.next_reload_time {
                return None;
            }
            evicted.next_reload_time = effects.now() + RECHECK_INTERVAL;
            ids.extend(evicted.index.iter_periodic_ids().take(MAX_BATCH_COUNT));
        }
        let ids = ids
            .into_iter()
            .filter_map(|id| Some((id, evicted.index.get_sequence(&id)?)));
        Some(Reload {
            ids: ids.collect(),
            is_due,
            awaited_ticket: Some(self.answers.write_statuses(effects)),
        })
    }

    /// Starts to read back a batch of evicted expiries, unless one is being read.
    pub(super) fn reload_expiries(&mut self, effects: &mut Effects) {
        if self.expiries.evicted.reload.is_none() {
            self.expiries.evicted.reload = self.select_reload(effects);
        }
        let Some(reload) = &mut self.expiries.evicted.reload else {
            return;
        };
        let is_written = |ticket: &mut WriteTicket| *ticket <= effects.written_ticket();
        if reload.awaited_ticket.take_if(is_written).is_none() {
            return;
        }
        let (mut ids, mut summaries, count) = (Vec::new(), Vec::new(), reload.ids.len());
        for (id, _) in &reload.ids {
            match self.expiries.evicted.index.get_summary(id) {
                Some(summary) if !summary.has_bytes() => summaries.push(summary.clone()),
                _ => ids.push(*id),
            }
        }
        let check = self.create_finality_check();
        effects.spawn(Job::new(
            "reload_expiries",
            JobPriority::History,
            cost::READ_RECORD * count as u32 + cost::VERIFY_TRANSACTION * ids.len() as u32,
            move |store| {
                let mut unread_ids = Vec::new();
                let mut admissions = read_admissions(store, &ids, &mut unread_ids);
                let mut summary_outcomes = Outcomes::new();
                for ExpirySummary {
                    id,
                    ttl,
                    dependencies,
                    ..
                } in summaries
                {
                    match check.decide_outcome(store, id, ttl, dependencies.iter()) {
                        Ok(outcome) => summary_outcomes.push((id, outcome)),
                        Err(_) => unread_ids.push(id),
                    }
                }
                MempoolJobResult(JobOutput::Expiries(ReloadedExpiries {
                    summary_outcomes,
                    outcomes: read_outcomes(store, &check, &mut admissions, &mut unread_ids),
                    admissions,
                    unread_ids,
                    confirmed_time: check.get_confirmed_time(),
                }))
            },
        ));
    }

    /// Examines the `reloaded` expiries, and evicts the undecided ones again.
    pub(super) fn recheck_expiries(&mut self, effects: &Effects, reloaded: ReloadedExpiries) {
        let evicted = &mut self.expiries.evicted;
        let Some(reload) = evicted.reload.take() else {
            return;
        };
        let index = &mut evicted.index;
        let (count, previous_count) = (reload.ids.len(), index.iter_periodic_ids().len());
        let mut expiry_times = foldhash::HashMap::default();
        for (id, sequence) in reload.ids {
            if index.get_sequence(&id) == Some(sequence)
                && let Some(mut summary) = index.remove_summary(&id)
            {
                expiry_times.insert(id, summary.expiry_time);
                let is_unread = reloaded.unread_ids.contains(&id);
                let was_unread = std::mem::replace(&mut summary.has_read_failed, is_unread);
                if is_unread || !summary.has_bytes() {
                    index.insert_summary(summary);
                }
                if reload.is_due && is_unread && !was_unread {
                    index.mark_due(id);
                }
            }
        }
        let (mut admissions, mut outcomes) = (Vec::new(), Outcomes::new());
        for ((admission, transaction), outcome) in
            reloaded.admissions.into_iter().zip(reloaded.outcomes)
        {
            let Some(&time) = expiry_times.get(&admission.id) else {
                continue;
            };
            if self.views.find_batch(&admission.id).is_some() {
                (self.expiries.evicted.index).insert_summary(ExpirySummary::new(
                    &transaction,
                    admission.admitted_slot,
                    time,
                ));
            } else if (self.local.get_entry(&admission.id)).is_none_or(|entry| !entry.is_recorded) {
                let deadline = effects.now() + RECHECK_INTERVAL;
                self.track_stored(&admission, transaction, Stage::Expired(time), deadline);
                admissions.push(admission);
                outcomes.push(outcome);
            }
        }
        let ids = Vec::from_iter(outcomes.iter().map(|(id, _)| *id));
        outcomes.extend(reloaded.summary_outcomes);
        self.apply_outcomes(outcomes);
        self.revalidate_transactions(effects, ids);
        self.readmit_expired_transactions(effects);
        let limits = ExpiryLimits::new(effects.limits().mempool.max_tracked_bytes);
        admissions.retain(|admission| !self.awaits_readmission(&admission.id));
        for admission in admissions {
            let index = &mut self.expiries.evicted.index;
            if let Some(Stage::Expired(time)) = self.local.get_stage(&admission.id)
                && time <= reloaded.confirmed_time
                && index.charged_bytes() > limits.old_disk_bytes
                && !index.due_ids().contains(&admission.id)
                && let Some(entry) = self.local.remove_entry(&admission.id)
            {
                let mut conditions = None;
                if index.memory_bytes() < effects.limits().mempool.max_expiry_index_bytes {
                    let summary = ExpirySummary::new(&entry.transaction, entry.admitted_slot, time);
                    conditions = Some(summary.to_conditions());
                    index.insert_summary(ExpirySummary { size: 0, ..summary });
                }
                self.answers.unwritten.push(Record::Admission(Admission {
                    bytes: Default::default(),
                    conditions,
                    ..admission
                }));
            } else {
                self.evict_expiry(admission.id);
            }
        }
        // While reading removes most of them, it must keep up with a flood of admissions.
        let evicted = &mut self.expiries.evicted;
        if evicted.index.iter_periodic_ids().len() + count / 2 < previous_count {
            evicted.next_reload_time = effects.now() + super::MAINTENANCE_INTERVAL;
        }
    }
}
