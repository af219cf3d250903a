//! The mempool of a member of a gateway pool.
//!
//! A submission changes nothing here. The leader validates it as a single node would, and *proposes*
//! the resulting [`PoolChange`]s. Once a majority has stored those, every member applies them. All
//! members follow each transaction on their own chain, but only the leader releases it.
//!
//! The driver must not submit a transaction while a proposal that shares an input with it, or has
//! its id or its parent, is neither applied nor discarded.

use std::{mem, sync::Arc, time::Duration};

use foldhash::HashSet;
use minicbor::{Decode, Encode};
use surge_core::{
    Admission, AdmissionStatus, ClientKey, Expiry, Record, SubmissionId, SubmitError, WriteTicket,
};
use surge_ledger::{Slot, TransactionId, VerifiedTransaction, restore_transaction};

use super::{
    Mempool,
    lifecycle::RECHECK_INTERVAL,
    local::{Entry, Rank, Stage, Verification},
    pending::TrackedTransactions,
    postponement::Submission,
    precedence::Resolution,
    validation::Ancestors,
};
use crate::{Effects, Output};

/// Age up to which no confirmed block can have decided a new transaction, so that the store need not be read.
const MAX_CHANGE_AGE: Duration = Duration::from_secs(5);
/// Time for which a new leader waits for the bundles of its predecessor.
const TAKEOVER_DELAY: Duration = Duration::from_secs(1);
/// Time for which a transaction is not released while its replacement awaits a majority.
const REPLACEMENT_HOLD: Duration = Duration::from_secs(10);

/// A new status of one transaction, which every member applies. Applying it again is harmless.
#[derive(Clone, Debug, Encode, Decode)]
pub struct PoolChange {
    #[n(0)]
    pub admission: Admission,
    /// Whether the leader has found these bytes valid, with their scripts.
    #[n(1)]
    pub is_validated: bool,
    /// Whether the transaction takes its inputs from rivals that it cannot replace.
    #[n(2)]
    pub suspends_rivals: bool,
    /// The value of the submitter's [`ClientKey`], unless this is an ancestor or a rival.
    #[n(3)]
    pub client: Option<u64>,
}

impl From<Admission> for PoolChange {
    fn from(admission: Admission) -> Self {
        Self {
            admission,
            is_validated: false,
            suspends_rivals: false,
            client: None,
        }
    }
}

/// An input from the node's member of a gateway pool.
#[derive(Debug)]
pub enum GatewayPoolEvent {
    /// Precedes the first submission. With `is_new`, the pool may have lost or replaced the stored
    /// admissions that it once had.
    Join { is_new: bool },
    /// This node has applied the pool's log or snapshot, so it releases what those lack.
    Synchronized,
    /// Whether this node releases the pool's transactions.
    SetLeader(bool),
    /// Answered at once by an [`Output::Propose`] for the first of `chain`, up to one that needs more
    /// than a plain admission. Each may spend the outputs of those before it.
    ProposeChain {
        id: SubmissionId,
        chain: Vec<(ClientKey, Arc<VerifiedTransaction>)>,
    },
    /// Answered by an [`Output::SubmitResult`] once `changes` are durable and visible to queries.
    Apply {
        id: SubmissionId,
        changes: Vec<PoolChange>,
        /// Whether they are an unordered part of a snapshot, which a later event completes.
        is_partial: bool,
    },
}

#[derive(Debug, Default)]
pub(super) struct GatewayPoolState {
    pub is_member: bool,
    /// The stored admissions of a new member that no change has named.
    unmatched_ids: HashSet<TransactionId>,
    is_synchronized: bool,
    /// Collects the proposal while a submission is validated.
    proposal: Option<Vec<PoolChange>>,
    /// Changes wait while a job reads admissions, which they could otherwise overtake. Each has
    /// the `is_partial` of its event.
    unapplied_changes: Vec<(PoolChange, bool)>,
    unanswered_ids: Vec<SubmissionId>,
    is_partial: bool,
    /// The newest write of an imported admission.
    import_ticket: WriteTicket,
}

impl GatewayPoolState {
    /// Returns whether the pool has the stored `admission`, or may have it.
    pub fn has_admission(&self, admission: &Admission) -> bool {
        admission.is_replicated == Some(true)
            && !(self.is_synchronized && self.unmatched_ids.contains(&admission.id))
    }

    /// Returns whether the current admission must only be proposed.
    pub fn is_proposing(&self) -> bool {
        self.proposal.is_some()
    }
}

/// Returns whether the admission of `transaction` needs no job, and no state beyond its inputs.
pub fn is_chainable(transaction: &VerifiedTransaction) -> bool {
    !transaction.has_plutus_scripts() && !transaction.has_stake_actions()
}

fn create_change(
    transaction: &VerifiedTransaction,
    admitted_slot: Slot,
    status: AdmissionStatus,
) -> PoolChange {
    PoolChange::from(Admission {
        id: transaction.id(),
        admitted_slot,
        status,
        bytes: transaction.bytes().clone(),
        conditions: None,
        is_replicated: None,
    })
}

impl Mempool {
    pub fn handle_gateway_pool_event(&mut self, effects: &mut Effects, event: GatewayPoolEvent) {
        match event {
            GatewayPoolEvent::Join { is_new } => {
                (self.gateway_pool.is_member, self.local.is_standby) = (true, true);
                if is_new {
                    self.gateway_pool.unmatched_ids = self.stored.iter_recovered_ids().collect();
                }
            }
            GatewayPoolEvent::Synchronized => self.release_unmatched(effects),
            GatewayPoolEvent::SetLeader(is_leader) => self.set_leader(effects, is_leader),
            GatewayPoolEvent::ProposeChain { id, chain } => {
                let changes = self.propose_chain(effects, chain);
                effects.emit(Output::Propose { id, changes });
            }
            GatewayPoolEvent::Apply {
                id,
                changes,
                is_partial,
            } => {
                let state = &mut self.gateway_pool;
                (state.unapplied_changes)
                    .extend(changes.into_iter().map(|change| (change, is_partial)));
                state.unanswered_ids.push(id);
                state.is_partial = is_partial;
                self.apply_pool_changes(effects);
            }
        }
    }

    fn set_leader(&mut self, effects: &Effects, is_leader: bool) {
        if mem::replace(&mut self.local.is_standby, !is_leader) != is_leader {
            return;
        }
        for id in self.local.collect_ids(|entry| entry.is_replicated) {
            // Another leader may have released it, or may do so, so nothing can replace it.
            self.local.mark_sent(&id);
            if matches!(self.local.get_stage(&id), Some(Stage::Queued | Stage::Held)) {
                (self.local).set_stage(&id, Stage::Held, effects.now() + TAKEOVER_DELAY);
            }
        }
    }

    fn release_unmatched(&mut self, effects: &mut Effects) {
        self.gateway_pool.is_synchronized = true;
        let unmatched_ids = &self.gateway_pool.unmatched_ids;
        let is_unmatched =
            |entry: &Entry| entry.is_replicated && unmatched_ids.contains(&entry.transaction.id());
        for id in self.local.collect_ids(is_unmatched) {
            self.release_replica(&id);
            self.store_replicated(&id, false);
        }
        self.answers.write_statuses(effects);
    }

    /// Sets whether the pool has transaction `id`, also in its record if it is pending.
    fn store_replicated(&mut self, id: &TransactionId, is_replicated: bool) {
        self.local.set_replicated(id, is_replicated);
        let entry = (self.local.get_entry(id)).filter(|entry| !entry.stage.is_expired());
        (self.answers.unwritten)
            .extend(entry.map(|entry| entry.create_record(AdmissionStatus::Pending)));
    }

    /// Queues transaction `id` if only the leader would release it, because a peer, such as that
    /// leader, relies on this node to do so.
    pub(super) fn release_replica(&mut self, id: &TransactionId) {
        if let Some(entry) = self.local.get_entry(id)
            && self.local.is_standby
            && entry.is_replicated
            && entry.stage == Stage::Held
        {
            let deadline = self.get_queue_deadline(&entry.transaction);
            (self.flow).record_admission(entry.rank, entry.transaction.size() as u64);
            self.local.set_replicated(id, false);
            self.local.set_stage(id, Stage::Queued, deadline);
        }
    }

    /// Does what [`Self::admit_transaction`] does, but emits an [`Output::Propose`] instead of admitting.
    pub(super) fn propose_admission(
        &mut self,
        effects: &mut Effects,
        submission: &Submission,
    ) -> Result<(), SubmitError> {
        let changes = self.create_proposal(effects, submission.client, &submission.transaction)?;
        effects.emit(Output::Propose {
            id: submission.id,
            changes,
        });
        Ok(())
    }

    /// Tracks each transaction for the validation of the next, but only within this call.
    fn propose_chain(
        &mut self,
        effects: &Effects,
        chain: Vec<(ClientKey, Arc<VerifiedTransaction>)>,
    ) -> Vec<PoolChange> {
        let (mut changes, mut ids) = (Vec::new(), Vec::new());
        for (client, transaction) in chain {
            let id = transaction.id();
            let is_plain = effects.readiness().may_admit()
                && is_chainable(&transaction)
                && !self.local.is_tracked(&id)
                && self.has_free_inputs(&transaction);
            let Some(Ok(proposal)) =
                is_plain.then(|| self.create_proposal(effects, client, &transaction))
            else {
                break;
            };
            changes.extend(proposal);
            let (slot, rank) = (
                self.get_slot(effects),
                self.rank_replica(effects, &transaction),
            );
            (self.local).insert_entry(transaction, slot, rank, Stage::Queued, None);
            self.local.set_verification(&id, Verification::Passed);
            self.local.set_replicated(&id, true);
            ids.push(id);
        }
        for id in ids.iter().rev() {
            self.local.remove_entry(id);
        }
        changes
    }

    fn create_proposal(
        &mut self,
        effects: &Effects,
        client: ClientKey,
        transaction: &Arc<VerifiedTransaction>,
    ) -> Result<Vec<PoolChange>, SubmitError> {
        if !self.gateway_pool.unapplied_changes.is_empty() {
            return Err(SubmitError::NotSynced);
        }
        self.gateway_pool.proposal = Some(Vec::new());
        let result = self.admit_transaction(effects, transaction.clone());
        let mut changes = self.gateway_pool.proposal.take().unwrap_or_default();
        result?;
        // The node already tracks it, perhaps only because a peer has forwarded it.
        if changes.is_empty() {
            changes = self.list_unreplicated(effects, [transaction.id()]);
        }
        if let Some(change) = changes.last_mut() {
            change.client = Some(client.0);
        }
        Ok(changes)
    }

    /// Makes the admission of `transaction`, which has passed every check, the current proposal.
    pub(super) fn record_proposal(
        &mut self,
        effects: &Effects,
        transaction: &VerifiedTransaction,
        resolution: Resolution,
        ancestors: &Ancestors,
    ) {
        let new_transactions = || ancestors.values().map(Arc::as_ref).chain([transaction]);
        let parent_ids = (new_transactions().flat_map(|child| child.iter_dependencies()))
            .map(|input| input.transaction_id);
        let mut changes = self.list_unreplicated(effects, parent_ids);
        if matches!(resolution, Resolution::Replace(_)) {
            for id in Vec::from_iter(self.local.iter_conflicts(transaction)) {
                let status = AdmissionStatus::Expired(Expiry {
                    reason: describe_replacement(transaction.id()),
                    is_final: false,
                });
                let rival = self.local.get_entry(&id);
                changes.extend(
                    rival.map(|rival| {
                        create_change(&rival.transaction, rival.admitted_slot, status)
                    }),
                );
                (self.local).set_stage(&id, Stage::Held, effects.now() + REPLACEMENT_HOLD);
            }
        }
        changes.extend(new_transactions().map(|new| PoolChange {
            is_validated: true,
            suspends_rivals: resolution == Resolution::SuspendRivals
                && new.id() == transaction.id(),
            ..create_change(new, self.get_slot(effects), AdmissionStatus::Pending)
        }));
        self.gateway_pool.proposal = Some(changes);
    }

    /// Returns the pending ones of `ids` and of their ancestors that the other members lack, in order
    /// of admission.
    fn list_unreplicated(
        &self,
        effects: &Effects,
        ids: impl IntoIterator<Item = TransactionId>,
    ) -> Vec<PoolChange> {
        let (mut stack, mut visited_ids) = (Vec::from_iter(ids), HashSet::default());
        let mut entries = Vec::new();
        while let Some(id) = stack.pop() {
            if let Some(entry) = self.local.get_entry(&id)
                && entry.is_pending()
                && !entry.is_replicated
                && visited_ids.insert(id)
            {
                let inputs = entry.transaction.iter_dependencies();
                stack.extend(inputs.map(|input| input.transaction_id));
                entries.push(entry);
            }
        }
        entries.sort_unstable_by_key(|entry| entry.sequence);
        let changes = entries.into_iter().map(|entry| PoolChange {
            is_validated: entry.verification == Verification::Passed,
            ..create_change(
                &entry.transaction,
                self.get_slot(effects),
                AdmissionStatus::Pending,
            )
        });
        changes.collect()
    }

    /// Applies the changes that have arrived, and acknowledges them once none is only on disk.
    pub(super) fn apply_pool_changes(&mut self, effects: &mut Effects) {
        if self.gateway_pool.unanswered_ids.is_empty() || self.stored.is_reading() {
            return;
        }
        let import_count = self.stored.imported.len();
        for (change, is_partial) in mem::take(&mut self.gateway_pool.unapplied_changes) {
            self.apply_pool_change(effects, change, is_partial);
        }
        let (state, ticket) = (&mut self.gateway_pool, self.answers.write_statuses(effects));
        if self.stored.imported.len() > import_count {
            state.import_ticket = ticket;
        }
        let is_partial = state.is_partial;
        if !is_partial && state.import_ticket <= effects.written_ticket() {
            self.load_imported(effects);
        }
        self.check_finality(effects);
        self.publish_pending(effects, Vec::new());
        if is_partial || !self.stored.is_loading() {
            for id in mem::take(&mut self.gateway_pool.unanswered_ids) {
                self.answer_submission(effects, id, Ok(()));
            }
        }
    }

    fn apply_pool_change(&mut self, effects: &Effects, mut change: PoolChange, is_partial: bool) {
        change.admission.is_replicated = Some(true);
        self.gateway_pool.unmatched_ids.remove(&change.admission.id);
        let (now, admission) = (effects.now(), &change.admission);
        let entry = (self.local.get_entry(&admission.id)).filter(|entry| entry.is_recorded);
        let age = now.duration_since(self.config.get_slot_start(admission.admitted_slot));
        let is_current = !is_partial
            && age <= MAX_CHANGE_AGE
            && effects.readiness().may_report_chain()
            && self.stored.imported.is_empty();
        let id = admission.id;
        match (&admission.status, entry.map(|entry| entry.stage)) {
            (AdmissionStatus::Expired(expiry), Some(stage)) if stage.is_unselected() => {
                self.counters.replaced += 1;
                self.expire_transaction(now, id, &expiry.reason)
            }
            (AdmissionStatus::Expired(_), Some(_)) => {}
            (AdmissionStatus::Pending, Some(stage)) if !stage.is_expired() => {
                if entry.is_some_and(|entry| !entry.is_replicated) {
                    self.store_replicated(&id, true)
                }
            }
            (AdmissionStatus::Pending, stage) if is_current || stage.is_some() => {
                if let Ok(transaction) = restore_transaction(&admission.bytes) {
                    self.track_replicated(effects, transaction, &change, is_current);
                }
            }
            // The chain may have decided it since, which the path of a restart finds out.
            _ => {
                self.expiries.evicted.index.remove_summary(&id);
                (self.answers.unwritten).push(Record::Admission(admission.clone()));
                if !admission.is_closed() {
                    self.stored.imported.push(change.admission);
                }
            }
        }
    }

    /// With `is_current`, the leader's validation stands if this node has the transaction's inputs.
    fn track_replicated(
        &mut self,
        effects: &Effects,
        transaction: Arc<VerifiedTransaction>,
        change: &PoolChange,
        is_current: bool,
    ) {
        let (now, id) = (effects.now(), transaction.id());
        if change.suspends_rivals {
            let rival_ids = Vec::from_iter(self.local.iter_conflicts(&transaction));
            for id in self.local.collect_descendants(rival_ids, Stage::is_active) {
                (self.local).set_stage(&id, Stage::Suspended(now), now + RECHECK_INTERVAL);
            }
        }
        let rank = self.rank_replica(effects, &transaction);
        let batch = self.views.find_batch(&id);
        let is_valid = is_current && change.is_validated && self.has_free_inputs(&transaction);
        let stage = batch.map_or(Stage::Suspended(now), Stage::Selected);
        let slot = self.get_slot(effects);
        (self.local).insert_entry(transaction.clone(), slot, rank, stage, None);
        self.local.set_verification(&id, Verification::Passed);
        self.local.set_replicated(&id, true);
        self.record_pending(&id);
        self.mark_evicted_descendants(id);
        self.counters.admitted += 1;
        if !change.is_validated {
            self.local.set_verification(&id, Verification::Unverified);
        }
        if let Some(client) = change.client {
            self.local.set_client(&id, ClientKey(client));
        }
        if batch.is_some() || self.has_bundled_copy(&transaction) {
            self.local.set_bundle_time(&id, now);
        } else if is_valid && self.local.iter_children(id).next().is_none() {
            let deadline = self.get_queue_deadline(&transaction);
            return self.local.set_stage(&id, Stage::Queued, deadline);
        }
        self.revalidate_transactions(effects, vec![id]);
    }

    fn rank_replica(&self, effects: &Effects, transaction: &VerifiedTransaction) -> Rank {
        let mut rank = self.rank_transaction(transaction);
        let speculative_root =
            self.find_speculative_root(effects.now(), transaction, &Default::default());
        rank.set_speculative_root(transaction, speculative_root);
        rank
    }

    /// Returns whether every output that `transaction` needs is listed, and no active rival spends one.
    fn has_free_inputs(&self, transaction: &VerifiedTransaction) -> bool {
        let is_listed = |input| self.get_output(input).is_some();
        transaction.iter_dependencies().all(is_listed)
            && !self.has_suspended_parent(transaction)
            && self.local.iter_conflicts(transaction).next().is_none()
    }
}

/// Returns the reason for the expiry of a transaction that `replacement_id` has replaced.
pub(super) fn describe_replacement(replacement_id: TransactionId) -> String {
    format!("it was replaced by transaction {replacement_id}, which pays a higher fee")
}
