//! The state machine of a tracked transaction. Submission, status and pending outputs all follow its
//! [`Stage`]:
//!
//! | Stage | Status | Resubmission | Outputs |
//! |---|---|---|---|
//! | Active | `pending` | Accepted | Listed |
//! | `Selected` | `pending` or `included` | Accepted | Listed |
//! | `Suspended` | `pending` | Accepted | Not listed; a child is suspended too |
//! | `Expired` | `expired` | Validated as new | Not listed; a child is refused |
//!
//! One function, [`Mempool::revalidate_transactions`], derives the stage from the chain, the live
//! branch and the stages of the parents. Events only choose the transactions to which it is applied.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use foldhash::HashSet;
use surge_consensus::Timestamp;
use surge_core::AdmissionStatus;
use surge_ledger::{TransactionError, TransactionId, VerifiedTransaction};

use super::{
    MAX_BATCH_COUNT, Mempool,
    adoption::ADOPTION_CHECK_INTERVAL,
    batches::{AppliedBatch, Change, iter_block_batches},
    delegation::Delegation,
    lane::LaneState,
    local::{Rank, Stage, Verification},
    pacer::OwnBytes,
    pending::Verdict,
    validation::Purpose,
};
use crate::Effects;

/// Period at which an overdue, suspended or expired transaction is examined again.
pub(super) const RECHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Whether a transaction that no block or EB has can land.
enum Validity {
    Valid,
    /// It conflicts with an uncommitted EB or an active transaction, or its parent is suspended.
    Undecided,
    Invalid(String),
    /// The work budget did not suffice to tell, or its scripts have not run yet.
    Deferred,
}

/// Holds each id at most once, however many of its parents change.
#[derive(Default)]
struct RevalidationQueue {
    ids: VecDeque<TransactionId>,
    queued_ids: HashSet<TransactionId>,
}

impl RevalidationQueue {
    fn extend(&mut self, ids: impl IntoIterator<Item = TransactionId>) {
        (self.ids).extend(ids.into_iter().filter(|id| self.queued_ids.insert(*id)));
    }

    fn push_front(&mut self, id: TransactionId) {
        if self.queued_ids.insert(id) {
            self.ids.push_front(id);
        }
    }

    fn pop_front(&mut self) -> Option<TransactionId> {
        self.queued_ids.take(&self.ids.pop_front()?)
    }
}

/// Returns whether `error` holds for one encoding on every state, but not for every encoding of its id.
fn is_witness_error(error: &TransactionError) -> bool {
    matches!(
        error,
        TransactionError::MissingSignature(_)
            | TransactionError::MissingScript(_)
            | TransactionError::ExtraneousScript(_)
            | TransactionError::ScriptFailed(_)
    )
}

impl Mempool {
    /// Takes responsibility for `transaction`, and records it as pending.
    pub(super) fn track_transaction(
        &mut self,
        effects: &Effects,
        transaction: Arc<VerifiedTransaction>,
        rank: Rank,
        stage: Stage,
    ) {
        let deadline = (stage == Stage::Queued).then(|| self.get_queue_deadline(&transaction));
        let (id, slot) = (transaction.id(), self.get_slot(effects));
        self.local
            .insert_entry(transaction, slot, rank, stage, deadline);
        self.local.set_verification(&id, Verification::Passed);
        self.record_pending(&id);
        self.mark_evicted_descendants(id);
    }

    pub(super) fn record_pending(&mut self, id: &TransactionId) {
        self.expiries.evicted.index.remove_summary(id);
        let entry = self.local.set_recorded(id, true);
        self.answers
            .unwritten
            .extend(entry.map(|entry| entry.create_record(AdmissionStatus::Pending)));
    }

    /// Tracks `ancestors`, which other nodes admitted, so that their descendants share their outcome.
    /// The valid ones are recorded in the same write as those descendants.
    /// Returns their ids, which the caller must revalidate.
    pub(super) fn track_ancestors(
        &mut self,
        effects: &Effects,
        ancestors: impl IntoIterator<Item = (Arc<VerifiedTransaction>, Verdict)>,
    ) -> Vec<TransactionId> {
        let ids = ancestors.into_iter().map(|(ancestor, verdict)| {
            let (id, rank) = (ancestor.id(), self.rank_transaction(&ancestor));
            let (slot, stage) = (self.get_slot(effects), Stage::Suspended(effects.now()));
            self.local
                .insert_entry(ancestor, slot, rank, stage, effects.now());
            if verdict == Verdict::Valid {
                self.local.set_verification(&id, Verification::Passed);
                self.record_pending(&id);
            } else {
                // It may have a final status, which a record must not overwrite.
                self.local.set_recorded(&id, false);
                self.expiries.unchecked_ids.insert(id);
            }
            self.local.set_bundle_time(&id, effects.now());
            id
        });
        ids.collect()
    }

    /// Updates the transactions that the added and the removed batches of `change` affect.
    pub(super) fn follow_change(&mut self, effects: &mut Effects, change: &Change) {
        let now = effects.now();
        for batch in change.iter_removed() {
            for id in self.local.collect_batch_ids(Some(batch.id), |_| true) {
                self.local.set_stage(&id, Stage::Suspended(now), now);
            }
        }
        for batch in change.iter_added() {
            self.mark_selected(batch);
        }
        let batches: Vec<_> = change.iter_removed().chain(change.iter_added()).collect();
        let is_ttl_binding = self
            .views
            .get_context()
            .parameters
            .rules()
            .has_eb_validity_bounds;
        let has_passed = |ttl| is_ttl_binding && ttl <= self.views.chain.tip().slot;
        let has_new_tip = !change.new.blocks.is_empty() || !change.old.blocks.is_empty();
        let affected_ids = self
            .local
            .collect_batch_ids(None, |entry| match entry.stage {
                stage if !stage.is_expired() && entry.transaction.ttl().is_some_and(has_passed) => {
                    true
                }
                _ if has_new_tip && entry.transaction.has_stake_actions() => true,
                // A commit decides a conflict without adding a batch.
                Stage::Suspended(_) if !change.new.blocks.is_empty() => true,
                _ => batches
                    .iter()
                    .any(|batch| batch.affects(&entry.transaction)),
            });
        self.revalidate_transactions(effects, affected_ids);
    }

    /// Revalidates the stake actions once per epoch, because rewards and pools change with the slot,
    /// even without a block.
    pub(super) fn follow_epoch(&mut self, effects: &Effects) {
        let epoch = self.config.get_epoch(self.get_slot(effects));
        if std::mem::replace(&mut self.revalidated_epoch, epoch) != epoch {
            let ids = (self.local).collect_ids(|entry| entry.transaction.has_stake_actions());
            self.revalidate_transactions(effects, ids);
        }
    }

    pub(super) fn mark_selected(&mut self, batch: AppliedBatch) {
        let ids = self.local.collect_unselected_ids(|id| batch.contains(id));
        let entries = ids.iter().filter_map(|id| self.local.get_entry(id));
        let mut own_bytes = OwnBytes::default();
        for entry in entries.filter(|entry| entry.delegation != Some(Delegation::Received)) {
            *match entry.was_copied {
                true => &mut own_bytes.copied,
                false => &mut own_bytes.released,
            } += entry.transaction.size() as u64;
        }
        if let Some(manifest) = batch.manifest {
            let (bytes, wait_s) = (
                (own_bytes, batch.bundle_bytes),
                self.pool.find_median_wait(manifest),
            );
            (self.flow.pacer).record_selection(&self.flow.lane, bytes, wait_s);
        }
        for id in ids {
            let entry = self.local.get_entry(&id);
            if entry.is_some_and(|entry| !entry.is_pending()) {
                self.record_pending(&id);
            }
            self.local.set_stage(&id, Stage::Selected(batch.id), None);
        }
    }

    /// Derives the stage of each of `ids` again, and of the children of those that change.
    pub(super) fn revalidate_transactions(&mut self, effects: &Effects, ids: Vec<TransactionId>) {
        self.derive_stages(effects, ids, None);
    }

    /// Of the expired transactions, only `readmitted_id` may become pending.
    pub(super) fn derive_stages(
        &mut self,
        effects: &Effects,
        ids: Vec<TransactionId>,
        readmitted_id: Option<TransactionId>,
    ) {
        let (now, mut queue) = (effects.now(), RevalidationQueue::default());
        let mut propagated_ids = HashSet::default();
        queue.extend(ids);
        while let Some(id) = queue.pop_front() {
            let Some(entry) = self
                .local
                .get_entry(&id)
                .filter(|entry| !entry.stage.is_selected())
            else {
                continue;
            };
            let (transaction, stage) = (entry.transaction.clone(), entry.stage);
            let is_pending = entry.is_pending();
            let (active_stage, deadline) = match entry.bundle_time {
                Some(_) if self.is_adoptable(&id) => {
                    (Stage::Bundled(now), now + ADOPTION_CHECK_INTERVAL)
                }
                // Producers may still hold that bundle.
                Some(_) => (
                    Stage::Bundled(now),
                    now + effects.limits().mempool.diffusion_timeout,
                ),
                None => (Stage::Queued, self.get_queue_deadline(&transaction)),
            };
            match self.check_validity(effects, &transaction, stage, &mut queue) {
                Validity::Deferred => {
                    self.validator.deferred_ids.insert(id);
                    if is_pending && stage.is_suspended() {
                        let inputs = transaction.inputs().iter();
                        (self.validator.deferred_spenders).extend(inputs.map(|input| (*input, id)));
                        // They are suspended only for lack of this verdict, so they hold their inputs too.
                        if propagated_ids.insert(id) {
                            let children = self.local.iter_children(id);
                            queue.extend(
                                children.filter(|id| !self.validator.deferred_ids.contains(id)),
                            );
                        }
                    }
                }
                Validity::Valid if stage.is_active() => {}
                Validity::Valid if stage.is_expired() && readmitted_id != Some(id) => {
                    self.expiries.readmissible_ids.insert(id);
                }
                Validity::Valid => {
                    self.local.set_stage(&id, active_stage, deadline);
                    if !is_pending {
                        self.record_pending(&id);
                    }
                    self.mark_evicted_descendants(id);
                    queue.extend(self.local.iter_children(id));
                }
                Validity::Invalid(_) if self.adopt_bundled_copy(effects, id) => {
                    queue.push_front(id)
                }
                _ if stage.is_expired() => {}
                Validity::Invalid(reason) => self.expire_transaction(now, id, &reason),
                Validity::Undecided if stage.is_suspended() => {
                    self.local.set_stage(&id, stage, now + RECHECK_INTERVAL)
                }
                Validity::Undecided => {
                    self.local
                        .set_stage(&id, Stage::Suspended(now), now + RECHECK_INTERVAL);
                    queue.extend(self.local.iter_children(id));
                }
            }
        }
    }

    /// Adds to `queue` the ancestors that it begins to track.
    fn check_validity(
        &mut self,
        effects: &Effects,
        transaction: &Arc<VerifiedTransaction>,
        stage: Stage,
        queue: &mut RevalidationQueue,
    ) -> Validity {
        let purpose = Purpose::Revalidation;
        let result = self.validate_transaction(effects, transaction, &Default::default(), purpose);
        let error = match result {
            Ok(_) => return self.check_applicable(effects.now(), transaction, stage),
            Err(
                error @ (TransactionError::MissingInput(_)
                | TransactionError::BatchWorkExceeded { .. }),
            ) => error,
            Err(error) => {
                if is_witness_error(&error) {
                    (self.local).set_verification(&transaction.id(), Verification::Failed);
                }
                return Validity::Invalid(error.to_string());
            }
        };
        let mut is_deferred = !matches!(error, TransactionError::MissingInput(_));
        if !is_deferred && !stage.is_expired() && !self.stored.has_gap && !self.stored.is_loading()
        {
            // A rollback or a cut can remove a parent that another node admitted.
            match self.collect_untracked_ancestors(effects, transaction, purpose) {
                Ok(ancestors) => queue.extend(self.track_ancestors(effects, ancestors)),
                Err(_) => is_deferred = true,
            }
        }
        let mut blocks = iter_block_batches(&self.views.chain.unconfirmed).rev();
        if let Some(reason) = blocks.find_map(|batch| batch.describe_conflict(transaction)) {
            return Validity::Invalid(reason);
        }
        let mut parents = self.local.iter_parents(transaction);
        if let Some(parent) = parents.find(|parent| parent.stage.is_expired()) {
            return Validity::Invalid(format!(
                "its parent {} has expired",
                parent.transaction.id()
            ));
        }
        // An uncommitted EB is cut more easily than a block is rolled back, so it expires nothing.
        let mut uncommitted = self.views.iter_uncommitted();
        if uncommitted.any(|batch| batch.find_spent_input(transaction).is_some()) {
            return Validity::Undecided;
        }
        let deferred_ids = &self.validator.deferred_ids;
        let mut parents = self.local.iter_parents(transaction);
        match stage {
            _ if parents.any(|parent| deferred_ids.contains(&parent.transaction.id())) => {
                Validity::Deferred
            }
            _ if is_deferred && !self.has_suspended_parent(transaction) => Validity::Deferred,
            Stage::Suspended(time)
                if !is_deferred
                    && self.stored.is_complete()
                    && time + effects.limits().mempool.orphan_timeout <= effects.now() =>
            {
                Validity::Invalid(error.to_string())
            }
            _ => Validity::Undecided,
        }
    }

    /// Continues [`Self::check_validity`] for a transaction that meets the ledger's rules.
    fn check_applicable(
        &mut self,
        now: Timestamp,
        transaction: &Arc<VerifiedTransaction>,
        stage: Stage,
    ) -> Validity {
        match self.verify_tracked(transaction) {
            Verification::Unverified | Verification::RunningScripts => Validity::Deferred,
            Verification::Failed => {
                Validity::Invalid("its Plutus scripts contradict its is_valid flag".into())
            }
            Verification::Passed
                if stage.is_suspended() && self.has_deferred_parent(transaction) =>
            {
                Validity::Deferred
            }
            Verification::Passed
                if self.has_suspended_parent(transaction)
                    || self.local.iter_conflicts(transaction).next().is_some() =>
            {
                Validity::Undecided
            }
            Verification::Passed if stage.is_active() => Validity::Valid,
            Verification::Passed => {
                match self.find_order_conflict(now, transaction, Purpose::Revalidation) {
                    Ok(None) => Validity::Valid,
                    Ok(Some(_)) => Validity::Undecided,
                    Err(_) => Validity::Deferred,
                }
            }
        }
    }

    fn has_deferred_parent(&self, transaction: &VerifiedTransaction) -> bool {
        self.local.iter_parents(transaction).any(|parent| {
            parent.stage.is_suspended()
                && self
                    .validator
                    .deferred_ids
                    .contains(&parent.transaction.id())
        })
    }

    pub(super) fn has_suspended_parent(&self, transaction: &VerifiedTransaction) -> bool {
        let mut parents = self.local.iter_parents(transaction);
        parents.any(|parent| parent.stage.is_suspended())
    }

    fn revalidate_deferred(&mut self, effects: &Effects) {
        // The remaining ids stay in `deferred_ids`, because other verdicts depend on theirs.
        let mut ids = Vec::from_iter(self.validator.deferred_ids.iter().copied()).into_iter();
        while self
            .validator
            .has_budget(effects.now(), Purpose::Revalidation)
            && let Some(id) = ids.next()
        {
            self.validator.deferred_ids.swap_remove(&id);
            self.revalidate_transactions(effects, vec![id]);
        }
        let deferred_ids = &mut self.validator.deferred_ids;
        *deferred_ids = ids.chain(deferred_ids.drain(..)).collect();
        (self.validator.deferred_spenders).retain(|_, id| deferred_ids.contains(id));
    }

    /// Revalidates the transactions whose deadline has passed, and queues the active ones again.
    pub(super) fn handle_deadlines(&mut self, effects: &mut Effects) {
        let now = effects.now();
        self.revalidate_deferred(effects);

        for _ in 0..MAX_BATCH_COUNT {
            let Some(entry) = self.local.peek_due(now) else {
                break;
            };
            let (id, stage, bundle_time) = (entry.transaction.id(), entry.stage, entry.bundle_time);
            let (ttl_time, delegation) = (
                self.get_queue_deadline(&entry.transaction),
                entry.delegation,
            );
            // Congestion may have grown since the denial.
            let awaits_copy = entry
                .denial_time
                .is_some_and(|time| now < time + self.get_denial_timeout());
            // The `bundle_time` of a copy can be much later than the sealing of its expired bundle.
            let is_lost = self.flow.lane.state() != LaneState::Working
                && !self.has_bundled_copy(&entry.transaction);
            self.local.set_stage(&id, stage, now + RECHECK_INTERVAL);
            match stage {
                Stage::Held if awaits_copy => continue,
                Stage::Forwarded(_) if self.extend_delegation(now, &id) => continue,
                Stage::Forwarded(peer) => {
                    self.forwarder.record_timeout(effects, peer);
                    self.local.mark_sent(&id);
                }
                Stage::Bundled(_) if self.try_adopt(now, &id) => {}
                Stage::Bundled(time) => {
                    let bundle_time = bundle_time.unwrap_or(time);
                    if self.is_selectable(now, time, bundle_time, ttl_time) && !is_lost {
                        // Aligned deadlines return a parent to the queue before its children.
                        let interval = match self.is_adoptable(&id) {
                            true => ADOPTION_CHECK_INTERVAL,
                            false => RECHECK_INTERVAL,
                        };
                        let recheck_time = super::get_next_multiple(now, interval);
                        self.local.set_stage(&id, stage, recheck_time);
                        continue;
                    }
                    if let Some(Delegation::Sent(peer, _)) = delegation {
                        self.delegator.record_failure(now, peer);
                    }
                }
                _ => {}
            }
            self.revalidate_transactions(effects, vec![id]);
            match self.local.get_entry(&id) {
                Some(entry) if !entry.is_pending() => {
                    self.enqueue_finality_check(id, entry.transaction.ttl())
                }
                Some(entry) if entry.stage.is_active() && stage.is_active() => {
                    self.counters.rebundled += u64::from(matches!(stage, Stage::Bundled(_)));
                    self.local.set_stage(&id, Stage::Queued, ttl_time);
                }
                _ => {}
            }
        }
        self.check_finality(effects);
    }

    /// Returns whether producers may still select a transaction from the bundle that has it.
    fn is_selectable(
        &self,
        now: Timestamp,
        selectable_time: Timestamp,
        bundle_time: Timestamp,
        ttl_time: Timestamp,
    ) -> bool {
        let (lane, timing) = (
            &self.config.lane,
            self.config.get_block_timing(self.views.chain.tip()),
        );
        let (horizon, timeout) = (
            self.pool.selection_horizon(),
            self.flow.limits().diffusion_timeout,
        );
        // Producers that are behind receive bundles in different orders, and copies would only add load.
        // But peers may not fetch the bundles of an origin near its limit at all.
        let margin =
            self.flow.lane.get_retry_timeout() * (!self.bundler.is_near_origin_limit).into();
        // Producers that return from an outage lack the older bundles at first.
        let selectable_time = selectable_time.max(self.flow.lane.resume_time());
        let is_skipped = selectable_time + timeout + margin < horizon && now < horizon + timeout;
        !is_skipped
            && now <= bundle_time + Duration::from_millis(lane.bundle_lifetime_ms)
            // An EB announced just before the TTL may arrive until its vote deadline.
            && now <= ttl_time + Duration::from_millis(timing.vote_deadline_ms)
    }
}
