//! Decides whether a submitted transaction becomes pending.

use std::{sync::Arc, time::Duration};

use itertools::Itertools;
use surge_consensus::Timestamp;
use surge_core::{ClientKey, SubmissionId, SubmitError};
use surge_ledger::{TransactionError, VerifiedTransaction, Work};

use super::{
    Mempool,
    backlog_lists::compute_backlog_key,
    fees::{self, FeeLevel, PackageFees},
    gateway_pool::describe_replacement,
    get_memory_limit,
    lifecycle::RECHECK_INTERVAL,
    local::{Entry, QueueClass, Rank, Stage},
    pending::{Conflict, Verdict},
    postponement::Submission,
    precedence::Resolution,
    validation::{Ancestors, Purpose},
};
use crate::{Effects, Output};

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
    /// Answers a client with [`Output::SubmitResult`]: `Ok` only once the transaction is durable.
    pub fn submit(
        &mut self,
        effects: &mut Effects,
        id: SubmissionId,
        client: ClientKey,
        transaction: Arc<VerifiedTransaction>,
    ) {
        if self.answers.is_full() {
            let result = Err(OVERLOADED);
            return effects.emit(Output::SubmitResult { id, result });
        }
        let submission = Submission {
            id,
            client,
            arrival: self.postponed.record_arrival(effects.now()),
            transaction,
        };
        if self.postponed.has_predecessor(&submission)
            || !self.defer_submission(effects, &submission)
        {
            self.finish_submission(effects, submission);
        }
    }

    /// See [`Self::defer_admission`].
    pub(super) fn defer_submission(
        &mut self,
        effects: &mut Effects,
        submission: &Submission,
    ) -> bool {
        self.defer_admission(effects, submission.to_submitter(), &submission.transaction)
    }

    /// Continues [`Self::submit`] once no script needs to run.
    pub(super) fn finish_submission(&mut self, effects: &mut Effects, submission: Submission) {
        if self.postponed.has_predecessor(&submission) || !self.try_submission(effects, &submission)
        {
            match self.postponed.is_full() {
                true => self.refuse_submission(
                    effects,
                    submission.id,
                    &submission.transaction,
                    OVERLOADED,
                ),
                false => self.postponed.push_submission(submission),
            }
        }
    }

    /// Answers `submission`, or returns false if it must wait for the work budget.
    pub(super) fn try_submission(
        &mut self,
        effects: &mut Effects,
        submission: &Submission,
    ) -> bool {
        let (id, transaction) = (submission.id, &submission.transaction);
        let result = match self.gateway_pool.is_member {
            true => self.propose_admission(effects, submission),
            false => self.admit_transaction(effects, transaction.clone()),
        };
        match result {
            Ok(()) if self.gateway_pool.is_member => {}
            Ok(()) => {
                self.local.set_client(&transaction.id(), submission.client);
                self.answer_submission(effects, id, Ok(()))
            }
            Err(SubmitError::Overloaded {
                retry_after: WORK_RETRY_DELAY,
            }) if effects.now() < submission.arrival.deadline && !self.postponed.is_full() => {
                // The attempt was counted as a refusal.
                self.counters.refused -= 1;
                self.announced.load_bundles(effects);
                return false;
            }
            Err(error) => self.refuse_submission(effects, id, transaction, error),
        }
        true
    }

    /// Answers submission `id` with `error`, as far as the node knows that the chain lacks `transaction`.
    pub(super) fn refuse_submission(
        &mut self,
        effects: &mut Effects,
        id: SubmissionId,
        transaction: &VerifiedTransaction,
        error: SubmitError,
    ) {
        if let SubmitError::Invalid(TransactionError::MissingInput(input)) = &error
            && let key = compute_backlog_key(&input.transaction_id)
            && self.may_be_in_backlog(key)
        {
            self.missing_parents.insert_key(effects.now(), None, key);
        }
        let is_unspent = |input| self.views.branch.ledger.get_output(input).is_some();
        let error = match error {
            // The transaction or its parent may be pending, but only on disk.
            _ if self.stored.is_loading() => {
                return self.answer_submission(effects, id, Err(SubmitError::NotSynced));
            }
            // Another copy of it may have been admitted while its scripts ran.
            _ if (self.local.get_entry(&transaction.id())).is_some_and(Entry::is_pending) => {
                return self.answer_submission(effects, id, Ok(()));
            }
            _ if (transaction
                .iter_dependencies()
                .map(|input| input.transaction_id))
            .chain([transaction.id()])
            .any(|id| self.stored.unreadable_ids.contains(&id)) =>
            {
                surge_core::ReadError.into()
            }
            // The API looks up the id of every transaction that is refused for overload.
            SubmitError::Overloaded { .. } | SubmitError::TtlTooShort { .. } => {
                if !self.load_applied_copy(effects, id, transaction.id()) {
                    self.answer_submission(effects, id, Err(error));
                }
                return;
            }
            // Queries report it as pending until its expiry is stored, and a rollback may come first.
            SubmitError::Invalid(error @ TransactionError::MissingInput(_))
                if matches!(
                    self.local.get_stage(&transaction.id()),
                    Some(Stage::Expired(time)) if self.answers.is_writing_status(effects, time)
                ) =>
            {
                SubmitError::ExecutionPending(error)
            }
            SubmitError::Invalid(error)
                if self.stored.has_gap && !transaction.iter_dependencies().all(is_unspent) =>
            {
                SubmitError::HistoryIncomplete(error)
            }
            SubmitError::Invalid(error) => match effects.readiness().create_refusal(error) {
                // This node may have refused a parent that is queued at another, for longer than a retry waits.
                SubmitError::Invalid(TransactionError::MissingInput(_))
                    if self.flow.has_common_floor() =>
                {
                    OVERLOADED
                }
                error => error,
            },
            // A block that the node lacks may have decided the conflict for this transaction.
            error => match effects.readiness().check_absence() {
                Ok(()) => error,
                Err(_) if effects.readiness().is_synced() => OVERLOADED,
                Err(problem) => SubmitError::Unavailable(problem),
            },
        };
        // The rules and the state may have changed since a confirmed block applied it.
        self.answers
            .push_lookup(effects, id, transaction.id(), error);
    }

    /// Sends `result` once every earlier status is on disk, so that no later query contradicts it.
    pub(super) fn answer_submission(
        &mut self,
        effects: &mut Effects,
        id: SubmissionId,
        result: Result<(), SubmitError>,
    ) {
        if self.answers.push_answer(effects, (id, result)) {
            self.handle_written(effects);
        }
    }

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

    pub(super) fn rank_transaction(&self, transaction: &VerifiedTransaction) -> Rank {
        let parameters = &self.get_parameters().ledger;
        self.rank_at_level(
            transaction,
            FeeLevel::new(
                parameters,
                transaction,
                transaction.get_stateless_work(),
                self.count_script_bytes(transaction),
            ),
        )
    }

    pub(super) fn count_script_bytes(&self, transaction: &VerifiedTransaction) -> u64 {
        fees::count_script_bytes(&self.get_parameters().ledger, transaction, |reference| {
            self.get_output(reference)
        })
    }

    /// Returns whether the fee of `transaction` itself is urgent, whatever its ancestors pay.
    pub(super) fn has_urgent_fee(&self, transaction: &VerifiedTransaction) -> bool {
        let script_bytes = self.count_script_bytes(transaction);
        fees::is_urgent(&self.get_parameters().ledger, transaction, script_bytes)
    }

    /// A transaction takes its queued ancestors along, so it ranks no higher than all of them together.
    fn rank_at_level(&self, transaction: &VerifiedTransaction, level: FeeLevel) -> Rank {
        let has_urgent_fee = self.has_urgent_fee(transaction);
        let mut rank = Rank {
            level,
            chain_level: level,
            package: PackageFees::new(transaction, level),
            is_ranking_only: !transaction.is_endorsable(self.get_parameters().protocol_version),
            has_scripts: transaction.has_plutus_scripts(),
            is_urgent: has_urgent_fee,
            own_level: level,
            has_urgent_fee,
            speculative_root: None,
        };
        let queued_parents = self
            .local
            .iter_parents(transaction)
            .filter(|parent| parent.stage == Stage::Queued);
        let mut are_parents_urgent = true;
        for parent in queued_parents.unique_by(|parent| parent.sequence) {
            rank.package.add_package(parent.rank.package);
            rank.chain_level = rank.chain_level.min(parent.rank.chain_level);
            are_parents_urgent &= parent.rank.is_urgent;
        }
        rank.level = level.min(rank.package.compute_level());
        rank.is_urgent &= are_parents_urgent || rank.package.is_urgent();
        rank
    }

    /// Returns when a queued transaction expires.
    pub(super) fn get_queue_deadline(&self, transaction: &VerifiedTransaction) -> Timestamp {
        self.config
            .get_slot_start(transaction.ttl().unwrap_or(u64::MAX))
    }

    fn enqueue_transaction(
        &mut self,
        effects: &Effects,
        transaction: Arc<VerifiedTransaction>,
        work: Work,
        ancestors: Ancestors,
    ) -> Result<(), SubmitError> {
        let (now, id) = (effects.now(), transaction.id());
        let level = FeeLevel::new(
            &self.get_parameters().ledger,
            &transaction,
            work,
            self.count_script_bytes(&transaction),
        );
        let mut rank = self.rank_at_level(&transaction, level);
        self.check_reservations(effects, &transaction, rank)?;
        let speculative_root = self.find_speculative_root(now, &transaction, &ancestors);
        rank.set_speculative_root(&transaction, speculative_root);
        let mut resolution = self.resolve_conflicts(now, &transaction, rank, &ancestors)?;
        self.check_ancestry(now, &transaction, &ancestors)?;
        let conflict = self.find_order_conflict(now, &transaction, Purpose::Admission);
        if let Some(Conflict { input, spender }) = conflict.map_err(|_| WORK_EXHAUSTED)? {
            if !self.has_bundled_copy(&transaction) {
                return Err(SubmitError::Conflict(format!(
                    "pending transaction {spender} must precede it, but spends {input}, which it reads"
                )));
            }
            resolution = Resolution::SuspendTransaction;
        }
        let has_rival = resolution == Resolution::SuspendTransaction;
        let replaced_count = match resolution {
            Resolution::Replace(count) => count,
            _ => 0,
        };
        self.evict_excess_expiries(effects);
        let sizes = self.local.sizes();
        let has_reserve = rank.is_urgent && self.flow.has_priority(rank);
        if sizes.total_bytes
            >= get_memory_limit(effects.limits().mempool.max_tracked_bytes, has_reserve)
            || self.exceeds_unpaid_limit(now, &transaction, rank, replaced_count > 0)
        {
            return Err(OVERLOADED);
        }
        let is_copy = !rank.is_urgent && self.backlog_lists.is_listed(compute_backlog_key(&id));
        // A pool has admitted a copy, so it is no further load. Keys can be false, so copies have a bound.
        let max_copy_bytes = effects.limits().mempool.max_tracked_bytes / 4;
        let wait = match is_copy {
            true => (sizes.get_queued_bytes(QueueClass::Copy) < max_copy_bytes)
                .then_some(Duration::ZERO),
            false => self.flow.check_admission(rank.omit_ancestors(), sizes),
        };
        let verdict =
            (wait.ok_or(OVERLOADED)).and_then(|wait| self.check_ttl(now, &transaction, wait));
        // One that a bundle already carries is pending anyway, and needs no release.
        let is_bundled = (has_rival || verdict.is_err() || self.flow.lane.has_backlog())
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
        let rival_ids = Vec::from_iter(self.local.iter_conflicts(&transaction));
        match resolution {
            Resolution::Replace(_) => {
                for rival_id in rival_ids {
                    self.expire_transaction(now, rival_id, &describe_replacement(id));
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
        self.counters.replaced += replaced_count as u64;
        self.counters.admitted += 1;
        if ancestors.is_empty() && !has_rival && !self.has_suspended_parent(&transaction) {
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
        if is_copy {
            self.local.set_class(id, QueueClass::Copy);
        }
        if is_bundled {
            self.local.mark_bundled(effects, &[transaction]);
        }
        Ok(())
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
