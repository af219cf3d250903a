//! Bounds the expiries that are not final. They have paid nothing, and some never become final.
//!
//! Those that exceed their share of memory are *evicted*: only their ids stay, and they are read
//! back from disk in turn, until each one is valid again, confirmed or finally expired. Beyond their
//! share of the disk, the node keeps only the status of those that confirmed history has left undecided.

use std::{collections::VecDeque, time::Duration};

use foldhash::HashMap;
use surge_consensus::Timestamp;
use surge_ledger::TransactionId;

use super::{
    JobOutput, MAX_BATCH_COUNT, Mempool, MempoolJobResult,
    expiry::Outcomes,
    lifecycle::RECHECK_INTERVAL,
    local::Stage,
    recovery::{DecodedAdmissions, read_admissions, read_outcomes},
};
use crate::{Admission, AdmissionStatus, Effects, Job, JobPriority, Record, cost};

/// Span of confirmed history after which an expiry that is still not final is evicted.
const EXPIRED_RETENTION: Duration = Duration::from_secs(3_600);
/// Least size with which an evicted expiry counts, which bounds the memory of their ids.
const MIN_CHARGED_BYTES: usize = 1_024;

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
    pub fn new(effects: &Effects) -> Self {
        let max_bytes = effects.limits.mempool.max_tracked_bytes;
        Self {
            memory_bytes: max_bytes / 2,
            old_memory_bytes: max_bytes / 8 * 3,
            disk_bytes: max_bytes.saturating_mul(4),
            old_disk_bytes: max_bytes.saturating_mul(2),
        }
    }
}

#[derive(Debug)]
struct EvictedExpiry {
    id: TransactionId,
    expiry_time: Timestamp,
    charged_bytes: u64,
}

/// The round-robin queue of the expiries whose transactions are only on disk.
#[derive(Debug, Default)]
pub(super) struct EvictedExpiries {
    queue: VecDeque<EvictedExpiry>,
    charged_bytes: u64,
    next_reload_time: Timestamp,
    /// The length of the prefix of `queue` that a job is reading.
    reloading_count: usize,
}

impl EvictedExpiries {
    pub fn push_expiry(&mut self, id: TransactionId, size: usize, expiry_time: Timestamp) {
        let charged_bytes = size.max(MIN_CHARGED_BYTES) as u64;
        self.charged_bytes += charged_bytes;
        self.queue.push_back(EvictedExpiry {
            id,
            expiry_time,
            charged_bytes,
        });
    }
}

/// The result of reading evicted expiries back.
#[derive(Clone, Debug)]
pub(super) struct ReloadedExpiries {
    admissions: DecodedAdmissions,
    /// One for each of `admissions`, as of the confirmed block of `confirmed_time`.
    outcomes: Outcomes,
    unread_ids: Vec<TransactionId>,
    confirmed_time: Timestamp,
}

impl Mempool {
    fn evict_expiry(&mut self, id: TransactionId) {
        if let Some(Stage::Expired(time)) = self.local.get_stage(&id)
            && let Some(entry) = self.local.remove_entry(&id)
            && entry.is_recorded
        {
            (self.expiries.evicted).push_expiry(id, entry.transaction.size(), time);
        }
    }

    /// Evicts the newest expiries if there are too many, so that they never keep a payment out.
    pub(super) fn evict_excess_expiries(&mut self, effects: &Effects) {
        let limits = ExpiryLimits::new(effects);
        if self.local.sizes().expired_bytes <= limits.memory_bytes
            || self.expiries.evicted.charged_bytes >= limits.disk_bytes
        {
            return;
        }
        // Parents come first. The margin keeps this search from running at every tick.
        let mut total_bytes = 0;
        for id in self.local.collect_ids(|entry| entry.stage.is_expired()) {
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
        let limits = ExpiryLimits::new(effects);
        for id in ids {
            let has_space = self.local.sizes().expired_bytes <= limits.old_memory_bytes;
            if let Some(Stage::Expired(time)) = self.local.get_stage(&id)
                && time + EXPIRED_RETENTION * has_space.into() <= confirmed_time
                && self.expiries.evicted.charged_bytes < limits.disk_bytes
            {
                self.evict_expiry(id);
            }
        }
    }

    /// Starts to read back the evicted expiries that were examined least recently.
    pub(super) fn reload_expiries(&mut self, effects: &mut Effects) {
        let evicted = &mut self.expiries.evicted;
        if evicted.queue.is_empty()
            || evicted.reloading_count > 0
            || effects.now < evicted.next_reload_time
        {
            return;
        }
        let count = evicted.queue.len().min(MAX_BATCH_COUNT);
        evicted.reloading_count = count;
        evicted.next_reload_time = effects.now + RECHECK_INTERVAL;
        // The record of one that is tracked again may change while the job runs.
        let ids = (evicted.queue.range(..count))
            .map(|expiry| expiry.id)
            .filter(|id| {
                self.local
                    .get_entry(id)
                    .is_none_or(|entry| !entry.is_recorded)
            });
        let (ids, check) = (Vec::from_iter(ids), self.create_finality_check());
        effects.spawn(Job::new(
            "reload_expiries",
            JobPriority::History,
            (cost::READ_RECORD + cost::VERIFY_TRANSACTION) * count as u32,
            move |context| {
                let mut unread_ids = Vec::new();
                let mut admissions = read_admissions(context.store, &ids, &mut unread_ids);
                // A resubmitted transaction is tracked as any other pending one.
                admissions.retain(|(admission, _)| admission.status != AdmissionStatus::Pending);
                MempoolJobResult(JobOutput::Expiries(ReloadedExpiries {
                    outcomes: read_outcomes(
                        context.store,
                        &check,
                        &mut admissions,
                        &mut unread_ids,
                    ),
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
        let count = std::mem::take(&mut evicted.reloading_count);
        let previous_count = evicted.queue.len();
        let mut expiry_times = HashMap::default();
        for expiry in Vec::from_iter(evicted.queue.drain(..count)) {
            expiry_times.insert(expiry.id, expiry.expiry_time);
            match reloaded.unread_ids.contains(&expiry.id) {
                true => evicted.queue.push_back(expiry),
                false => evicted.charged_bytes -= expiry.charged_bytes,
            }
        }
        let (mut admissions, mut outcomes) = (Vec::new(), Outcomes::new());
        for ((admission, transaction), outcome) in
            reloaded.admissions.into_iter().zip(reloaded.outcomes)
        {
            let time = expiry_times[&admission.id];
            // It may have been admitted again since the read, and be only on disk.
            let may_be_stale =
                self.stored.is_loading() || self.views.find_batch(&admission.id).is_some();
            match self.local.get_entry(&admission.id) {
                Some(entry) if entry.is_recorded => {}
                // The outcome of an entry that is only tracked as an ancestor is not written.
                entry if entry.is_some() || may_be_stale => {
                    (self.expiries.evicted).push_expiry(admission.id, transaction.size(), time)
                }
                _ => {
                    self.track_stored(
                        &admission,
                        transaction,
                        Stage::Expired(time),
                        effects.now + RECHECK_INTERVAL,
                    );
                    admissions.push(admission);
                    outcomes.push(outcome);
                }
            }
        }
        self.revalidate_transactions(effects, outcomes.iter().map(|(id, _)| *id).collect());
        self.apply_outcomes(outcomes);
        let limits = ExpiryLimits::new(effects);
        admissions.retain(|admission| !self.expiries.revivable_ids.contains(&admission.id));
        for admission in admissions {
            if let Some(Stage::Expired(time)) = self.local.get_stage(&admission.id)
                && time <= reloaded.confirmed_time
                && self.expiries.evicted.charged_bytes > limits.old_disk_bytes
            {
                self.local.remove_entry(&admission.id);
                self.answers.unwritten.push(Record::Admission(Admission {
                    bytes: Default::default(),
                    ..admission
                }));
            } else {
                self.evict_expiry(admission.id);
            }
        }
        // While reading removes most of them, it must keep up with a flood of admissions.
        let evicted = &mut self.expiries.evicted;
        if evicted.queue.len() + count / 2 < previous_count {
            evicted.next_reload_time = effects.now + super::MAINTENANCE_INTERVAL;
        }
    }
}
