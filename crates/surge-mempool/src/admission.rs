//! Decides whether a submitted transaction becomes pending.
//!
//! A transaction whose TTL is too short for an EB is admitted if ranking blocks can carry the whole
//! load, or if it is urgent and they can carry all that are. Otherwise the refusal names a TTL that
//! would be accepted.

use std::{sync::Arc, time::Duration};

use surge_consensus::Timestamp;
use surge_core::SubmitError;
use surge_ledger::{TransactionError, VerifiedTransaction, Work};

use super::{
    Mempool,
    backlog_lists::compute_backlog_key,
    gateway_pool::describe_replacement,
    get_memory_limit,
    lifecycle::RECHECK_INTERVAL,
    local::{QueueClass, Rank, Stage},
    pending::{Conflict, Verdict},
    precedence::Resolution,
    validation::{Ancestors, Purpose},
};
use crate::Effects;

pub(super) const OVERLOADED: SubmitError = SubmitError::Overloaded {
    retry_after: Duration::from_secs(5),
};

/// The refusal for lack of the work budget, which refills within a second, of a bundle that is being read,
/// or of a script's result. A submission first waits for them.
pub(super) const WORK_EXHAUSTED: SubmitError = SubmitError::Overloaded {
    retry_after: WORK_RETRY_DELAY,
};
pub(super) const WORK_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Mempool {
    /// Makes `transaction` pending, unless it already is. On error nothing has changed, except that
    /// some of its announced ancestors may be tracked.
    pub(super) fn admit_transaction(
        &mut self,
        effects: &Effects,
        transaction: Arc<VerifiedTransaction>,
    ) -> Result<(), SubmitError> {
        let id = transaction.id();
        if self.is_already_pending(&transaction) {
            return Ok(());
        }
        // It may conflict with an admission that is only on disk.
        if self.stored.is_loading() {
            return Err(SubmitError::NotSynced);
        }
        let entry = self.local.get_entry(&id);
        if entry.is_some_and(|entry| entry.is_pending() && entry.stage.is_suspended()) {
            if !self.scripts.is_unchecked(&transaction)
                && self.adopt_copy(effects, transaction, Purpose::Admission)
            {
                self.revalidate_transactions(effects, vec![id]);
            }
            return Ok(());
        }
        let mut ancestors = Ancestors::default();
        let mut result =
            self.validate_transaction(effects, &transaction, &ancestors, Purpose::Admission);
        if let Err(error) = &result {
            if let Some(batch) = self.views.find_applied_batch(&id) {
                let copy = self.find_applied_copy(batch, &id).ok_or(OVERLOADED)?;
                let result = self.track_applied_copy(effects, copy, batch.id);
                self.counters.refused += u64::from(result.is_err());
                return result;
            }
            if matches!(error, TransactionError::MissingInput(_)) {
                ancestors = self
                    .find_valid_ancestors(effects, &transaction)
                    .ok_or(OVERLOADED)?;
                result = self.validate_transaction(
                    effects,
                    &transaction,
                    &ancestors,
                    Purpose::Admission,
                );
            }
        }
        let result = match result {
            // It was invalid when its scripts were due to run, so the submission repeats that check.
            Ok(_) if self.scripts.is_unchecked(&transaction) => Err(WORK_EXHAUSTED),
            Ok(work) => self.enqueue_transaction(effects, transaction, work, ancestors),
            Err(TransactionError::BatchWorkExceeded { .. }) => Err(WORK_EXHAUSTED),
            Err(error) => Err(error.into()),
        };
        self.counters.refused += u64::from(matches!(
            result,
            Err(SubmitError::Overloaded { .. } | SubmitError::TtlTooShort { .. })
        ));
        result
    }

    /// Returns when a queued transaction expires.
    pub(super) fn get_queue_deadline(&self, transaction: &VerifiedTransaction) -> Timestamp {
        self.config
            .get_slot_start(transaction.ttl().unwrap_or(u64::MAX))
    }

    /// Admits a `transaction` that is valid with `work`, unless a conflict or the load prevents it.
    fn enqueue_transaction(
        &mut self,
        effects: &Effects,
        transaction: Arc<VerifiedTransaction>,
        work: Work,
        ancestors: Ancestors,
    ) -> Result<(), SubmitError> {
        let (now, id) = (effects.now(), transaction.id());
        let mut rank = self.rank_with_work(&transaction, work);
        self.check_reservations(effects, &transaction, rank)?;
        let speculative_root = self.find_speculative_root(now, &transaction, &ancestors);
        rank.set_speculative_root(&transaction, speculative_root);
        let resolution = self.check_conflicts(now, &transaction, rank, &ancestors)?;
        self.check_memory(effects, &transaction, rank, resolution)?;
        let is_copy = !rank.is_urgent && self.backlog_lists.is_listed(compute_backlog_key(&id));
        let verdict = (self.predict_wait(effects, rank, is_copy).ok_or(OVERLOADED))
            .and_then(|wait| self.check_ttl(now, &transaction, wait));
        // One that a bundle already carries is pending anyway, and needs no release.
        let is_bundled = (resolution == Resolution::SuspendTransaction
            || verdict.is_err()
            || self.flow.lane.has_backlog())
            && self.has_bundled_copy(&transaction);
        if !is_bundled {
            verdict?;
        }
        for descendant in ancestors.values().chain([&transaction]) {
            self.track_announced_ancestors(effects, descendant.clone())?;
        }
        if !is_copy {
            (self.flow).record_admission(rank.omit_ancestors(), transaction.size() as u64);
        }
        if self.gateway_pool.is_proposing() {
            self.record_proposal(effects, &transaction, resolution, &ancestors);
            return Ok(());
        }
        self.displace_rivals(now, &transaction, resolution);
        self.counters.admitted += 1;
        self.insert_admitted(effects, &transaction, rank, ancestors, resolution);
        if is_copy {
            self.local.set_class(id, QueueClass::Copy);
        }
        if is_bundled {
            self.local.mark_bundled(effects, &[transaction]);
        }
        Ok(())
    }

    /// Fails if `transaction` conflicts with a tracked one that prevails, or with its own ancestors.
    fn check_conflicts(
        &mut self,
        now: Timestamp,
        transaction: &VerifiedTransaction,
        rank: Rank,
        ancestors: &Ancestors,
    ) -> Result<Resolution, SubmitError> {
        let resolution = self.resolve_conflicts(now, transaction, rank, ancestors)?;
        self.check_ancestry(now, transaction, ancestors)?;
        let conflict = self.find_order_conflict(now, transaction, Purpose::Admission);
        if let Some(Conflict { input, spender }) = conflict.map_err(|_| WORK_EXHAUSTED)? {
            if !self.has_bundled_copy(transaction) {
                return Err(SubmitError::Conflict(format!(
                    "pending transaction {spender} must precede it, but spends {input}, which it reads"
                )));
            }
            return Ok(Resolution::SuspendTransaction);
        }
        Ok(resolution)
    }

    /// Evicts expiries, and fails if the memory for tracked transactions still has no room for `transaction`.
    fn check_memory(
        &mut self,
        effects: &Effects,
        transaction: &VerifiedTransaction,
        rank: Rank,
        resolution: Resolution,
    ) -> Result<(), SubmitError> {
        let is_replacement = matches!(resolution, Resolution::Replace(1..));
        self.evict_excess_expiries(effects);
        let sizes = self.local.sizes();
        let has_reserve = rank.is_urgent && self.flow.has_priority(rank);
        if sizes.total_bytes
            >= get_memory_limit(effects.limits().mempool.max_tracked_bytes, has_reserve)
            || self.exceeds_unpaid_limit(effects.now(), transaction, rank, is_replacement)
        {
            return Err(OVERLOADED);
        }
        Ok(())
    }

    /// Returns the wait in the queue at `rank`, or `None` if the load is too high for that rank.
    fn predict_wait(&self, effects: &Effects, rank: Rank, is_copy: bool) -> Option<Duration> {
        let sizes = self.local.sizes();
        // A pool has admitted a copy, so it is no further load. Keys can be false, so copies have a bound.
        let max_copy_bytes = effects.limits().mempool.max_tracked_bytes / 4;
        match is_copy {
            true => (sizes.get_queued_bytes(QueueClass::Copy) < max_copy_bytes)
                .then_some(Duration::ZERO),
            false => self.flow.check_admission(rank.omit_ancestors(), sizes),
        }
    }

    /// Expires or suspends the active spenders of the inputs of `transaction`.
    fn displace_rivals(
        &mut self,
        now: Timestamp,
        transaction: &VerifiedTransaction,
        resolution: Resolution,
    ) {
        let rival_ids = Vec::from_iter(self.local.iter_conflicts(transaction));
        match resolution {
            Resolution::Replace(count) => {
                self.counters.replaced += count as u64;
                for rival_id in rival_ids {
                    self.expire_transaction(now, rival_id, &describe_replacement(transaction.id()));
                }
            }
            Resolution::SuspendRivals => {
                for id in self.local.collect_descendants(rival_ids, Stage::is_active) {
                    self.local
                        .set_stage(&id, Stage::Suspended(now), now + RECHECK_INTERVAL);
                }
            }
            Resolution::SuspendTransaction => {}
        }
    }

    /// Tracks `transaction` and its `ancestors`. It is queued at once unless it depends on a revalidation.
    fn insert_admitted(
        &mut self,
        effects: &Effects,
        transaction: &Arc<VerifiedTransaction>,
        rank: Rank,
        ancestors: Ancestors,
        resolution: Resolution,
    ) {
        let (now, id) = (effects.now(), transaction.id());
        let has_rival = resolution == Resolution::SuspendTransaction;
        if ancestors.is_empty() && !has_rival && !self.has_suspended_parent(transaction) {
            self.track_transaction(effects, transaction.clone(), rank, Stage::Queued);
        } else {
            let ancestors = ancestors
                .into_values()
                .map(|ancestor| (ancestor, Verdict::Valid));
            let mut ids = self.track_ancestors(effects, ancestors);
            ids.push(id);
            self.track_transaction(effects, transaction.clone(), rank, Stage::Suspended(now));
            if has_rival {
                self.local.set_bundle_time(&id, now);
            }
            self.revalidate_transactions(effects, ids);
        }
    }

    pub(super) fn has_bundled_copy(&self, transaction: &VerifiedTransaction) -> bool {
        (self.pool.index().iter_copies(transaction.id()))
            .any(|copy| copy.transaction.bytes() == transaction.bytes())
    }

    /// Fails if ranking blocks have no room for `transaction`, and its TTL will be too close for an EB
    /// after `max_wait`.
    fn check_ttl(
        &self,
        now: Timestamp,
        transaction: &VerifiedTransaction,
        max_wait: Duration,
    ) -> Result<(), SubmitError> {
        let (config, parameters) = (&self.config, self.get_parameters());
        let get_min_ttl =
            |delay| config.get_min_eb_ttl(parameters, config.get_slot(now + max_wait + delay));
        let ttl = transaction.ttl().unwrap_or(u64::MAX);
        let certification_delay = self.flow.limits().certification_delay;
        if ttl >= get_min_ttl(certification_delay)
            || !parameters.rules().has_eb_validity_bounds
            || !transaction.is_endorsable(parameters.protocol_version)
            || self.fits_ranking_blocks(transaction)
        {
            return Ok(());
        }
        // The client needs time to sign and submit again.
        let min_ttl = get_min_ttl(2 * certification_delay);
        Err(SubmitError::TtlTooShort {
            ttl,
            min_ttl,
            min_lifetime: config.get_slot_start(min_ttl).duration_since(now),
        })
    }

    fn fits_ranking_blocks(&self, transaction: &VerifiedTransaction) -> bool {
        let has_backlog = self.flow.lane.has_backlog();
        // Spam raises the arrival rate, but does not switch the lane on.
        let is_lane_off = !self.pool.is_lane_active(&self.views)
            && !self.pool.is_lane_stalled()
            && !self.flow.lane.is_saturated();
        let is_urgent = self.has_urgent_fee(transaction);
        let awaits_parent = has_backlog && self.local.iter_parents(transaction).next().is_some();
        is_lane_off || !awaits_parent && self.traffic.fits_bodies(self.flow.limits(), is_urgent)
    }
}
