//! Reports transactions as expired, and determines when an expiry is final.
//!
//! An expiry is final once a confirmed block spends one of the inputs or has reached the TTL, or
//! once an ancestor's expiry is final. Any other broken rule may be met again, so it makes nothing
//! final. Until then the transaction can still land, and is pending again once it is valid.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use foldhash::{HashSet, fast::RandomState};
use indexmap::IndexSet;
use surge_consensus::{AppliedBlock, ChainConfig, Timestamp};
use surge_core::{
    Admission, AdmissionStatus, Expiry, JobPriority, ReadResult, Record, Store, cost,
};
use surge_ledger::{OutputReference, Slot, TransactionId, VerifiedTransaction};

use super::{
    JobOutput, MAX_BATCH_COUNT, Mempool, MempoolJobResult,
    batches::AppliedBatch,
    evicted::EvictedExpiries,
    lifecycle::RECHECK_INTERVAL,
    local::{Entry, Stage, Verification},
};
use crate::{Effects, Job};

/// Number of unwritten statuses from which evicted descendants become final only in a later event.
const MAX_UNWRITTEN_COUNT: usize = 16 * MAX_BATCH_COUNT;

/// The expiries that are not final yet.
#[derive(Debug, Default)]
pub(super) struct UndecidedExpiries {
    /// Tracked transactions that wait for the next check against the confirmed history.
    pub unchecked_ids: IndexSet<TransactionId, RandomState>,
    /// Like `unchecked_ids`, but a confirmed block has passed their TTL. One check ends their
    /// tracking, so it may overtake bulk work, which the periodic checks must not.
    final_ttl_ids: IndexSet<TransactionId, RandomState>,
    /// The ids of each running check, without those that have become final since its start.
    running_checks: BTreeMap<JobPriority, HashSet<TransactionId>>,
    /// Those that are valid again, and wait for [`Mempool::readmit_expired_transactions`].
    pub readmissible_ids: IndexSet<TransactionId, RandomState>,
    /// Those whose readmission waits for the reading of evicted rivals.
    pub postponed_ids: IndexSet<TransactionId, RandomState>,
    pub evicted: EvictedExpiries,
}

/// `reason` describes `root`, which is transaction `id` or an ancestor.
fn create_expiry_status(
    id: TransactionId,
    root: TransactionId,
    reason: &str,
    is_final: bool,
) -> AdmissionStatus {
    let reason = match root == id {
        true => reason.to_owned(),
        false => format!("its ancestor {root} has expired: {reason}"),
    };
    AdmissionStatus::Expired(Expiry { reason, is_final })
}

impl Entry {
    pub fn create_record(&self, status: AdmissionStatus) -> Record {
        let is_final = matches!(
            status,
            AdmissionStatus::Expired(Expiry { is_final: true, .. })
        );
        let bytes = if is_final {
            Bytes::new()
        } else {
            self.transaction.bytes().clone()
        };
        Record::Admission(Admission {
            id: self.transaction.id(),
            admitted_slot: self.admitted_slot,
            status,
            bytes,
            conditions: None,
            is_replicated: self.is_replicated.then_some(true),
        })
    }

    /// `reason` describes `root`, which is this transaction or an ancestor.
    fn create_expiry_record(
        &self,
        root: TransactionId,
        reason: &str,
        is_final: bool,
    ) -> Option<Record> {
        let status = create_expiry_status(self.transaction.id(), root, reason, is_final);
        self.is_recorded.then(|| self.create_record(status))
    }
}

/// An outcome that no later block can change.
#[derive(Clone, Debug)]
pub(super) enum FinalOutcome {
    Confirmed,
    Expired(String),
}

/// The checked transactions, each with its outcome if that is final.
pub(super) type Outcomes = Vec<(TransactionId, Option<FinalOutcome>)>;

/// Decides from confirmed history whether any chain can still include a transaction.
pub(super) struct FinalityCheck {
    confirmed: Arc<AppliedBlock>,
    config: Arc<ChainConfig>,
}

impl FinalityCheck {
    pub fn get_confirmed_time(&self) -> Timestamp {
        self.config.get_slot_start(self.confirmed.slot)
    }

    pub fn is_ttl_final(&self, ttl: Slot) -> bool {
        // An EB that was announced under version 1 may be committed after its transactions' TTLs.
        let contexts = self
            .confirmed
            .anchors()
            .iter()
            .map(|anchor| &anchor.context);
        let has_v1_anchor = contexts
            .chain([self.confirmed.praos.context()])
            .any(|context| !context.parameters.rules().has_eb_validity_bounds);
        let commit_window_slots =
            self.config.count_slots(self.config.lane.max_commit_age_ms) * u64::from(has_v1_anchor);
        ttl.saturating_add(commit_window_slots) <= self.confirmed.slot
    }

    pub fn iter_outcomes<'a>(
        &self,
        store: &dyn Store,
        transactions: impl Iterator<Item = &'a Arc<VerifiedTransaction>>,
    ) -> impl Iterator<Item = ReadResult<(TransactionId, Option<FinalOutcome>)>> {
        transactions
            .map(move |transaction| Ok((transaction.id(), self.find_outcome(store, transaction)?)))
    }

    pub fn find_outcome(
        &self,
        store: &dyn Store,
        transaction: &VerifiedTransaction,
    ) -> ReadResult<Option<FinalOutcome>> {
        self.decide_outcome(
            store,
            transaction.id(),
            transaction.ttl(),
            transaction.iter_dependencies(),
        )
    }

    /// Does what [`Self::find_outcome`] does, without the bytes of transaction `id`.
    pub fn decide_outcome<'a>(
        &self,
        store: &dyn Store,
        id: TransactionId,
        ttl: Option<Slot>,
        mut dependencies: impl Iterator<Item = &'a OutputReference>,
    ) -> ReadResult<Option<FinalOutcome>> {
        // Read first, because the index may be completed between the two reads.
        let has_complete_index = store.has_complete_index()?;
        if store.get_transaction_location(&id)?.is_some() {
            return Ok(Some(FinalOutcome::Confirmed));
        }
        if !has_complete_index {
            return Ok(None);
        }
        let reason = match ttl {
            Some(ttl) if self.is_ttl_final(ttl) => {
                Some(format!("its validity interval ended at slot {ttl}"))
            }
            _ => dependencies
                .find_map(|input| self.explain_lost_input(store, input).transpose())
                .transpose()?,
        };
        Ok(reason.map(FinalOutcome::Expired))
    }

    /// Returns why `input` can never exist again, if that is so.
    fn explain_lost_input(
        &self,
        store: &dyn Store,
        input: &OutputReference,
    ) -> ReadResult<Option<String>> {
        if self.confirmed.ledger.get_output(input).is_some() {
            return Ok(None);
        }
        let parent = input.transaction_id;
        // The store may be ahead of `self.confirmed`.
        let was_created = store
            .get_transaction_location(&parent)?
            .is_some_and(|location| location.height <= self.confirmed.height);
        if was_created || self.config.is_genesis_transaction(&parent) {
            return Ok(Some(format!(
                "input {input} was spent by a confirmed transaction"
            )));
        }
        let parent_status = store.get_admission(&parent)?.map(|parent| parent.status);
        let has_expired = matches!(
            parent_status,
            Some(AdmissionStatus::Expired(Expiry { is_final: true, .. }))
        );
        Ok(has_expired.then(|| format!("its parent {parent} has expired")))
    }
}

impl Mempool {
    /// Reports `root` and its descendants as expired, although a chain may still include them.
    pub(super) fn expire_transaction(&mut self, now: Timestamp, root: TransactionId, reason: &str) {
        for id in self.local.collect_descendants([root], Stage::is_unselected) {
            self.local
                .set_stage(&id, Stage::Expired(now), now + RECHECK_INTERVAL);
            let entry = self.local.get_entry(&id);
            self.answers
                .unwritten
                .extend(entry.and_then(|entry| entry.create_expiry_record(root, reason, false)));
        }
    }

    pub(super) fn apply_outcomes(&mut self, outcomes: Outcomes) {
        for (id, outcome) in outcomes {
            let unrecorded = self.local.get_entry(&id).filter(|entry| {
                !entry.is_recorded
                    && matches!(
                        entry.verification,
                        Verification::Unverified | Verification::Passed
                    )
            });
            // An unrecorded ancestor without an outcome has no final status to overwrite, and its
            // descendants need it after a restart.
            match (outcome, unrecorded.map(|entry| entry.stage)) {
                (Some(outcome), _) => self.apply_outcome(id, outcome),
                (None, Some(Stage::Expired(_))) => {
                    let entry = self.local.set_recorded(&id, true);
                    let reason = "it is not valid on the selected chain";
                    self.answers.unwritten.extend(
                        entry.and_then(|entry| entry.create_expiry_record(id, reason, false)),
                    );
                }
                (None, Some(_)) => self.record_pending(&id),
                (None, None) => {}
            }
        }
    }

    /// Stops tracking `root`. If it has expired, so have its descendants.
    fn apply_outcome(&mut self, root: TransactionId, outcome: FinalOutcome) {
        let FinalOutcome::Expired(reason) = outcome else {
            self.expiries.evicted.index.remove_summary(&root);
            return drop(self.local.remove_entry(&root));
        };
        let (index, mut queue) = (&mut self.expiries.evicted.index, VecDeque::from([root]));
        while let Some(id) = queue.pop_front() {
            let (entry, summary) = (self.local.remove_entry(&id), index.remove_summary(&id));
            for ids in self.expiries.running_checks.values_mut() {
                ids.remove(&id);
            }
            if id != root && entry.is_none() && summary.is_none() {
                continue;
            }
            let admitted_slot = (entry.filter(|entry| entry.is_recorded))
                .map(|entry| entry.admitted_slot)
                .or(summary.map(|summary| summary.admitted_slot));
            if let Some(admitted_slot) = admitted_slot {
                self.answers.unwritten.push(Record::Admission(Admission {
                    id,
                    admitted_slot,
                    status: create_expiry_status(id, root, &reason, true),
                    bytes: Bytes::new(),
                    conditions: None,
                    is_replicated: None,
                }));
            }
            let is_unselected = |id: &_| !self.local.get_stage(id).is_some_and(Stage::is_selected);
            queue.extend(self.local.iter_children(id).filter(is_unselected));
            for child in Vec::from_iter(index.iter_children(id)) {
                match self.answers.unwritten.len() < MAX_UNWRITTEN_COUNT {
                    true => queue.push_back(child),
                    false => _ = index.mark_due(child),
                }
            }
        }
    }

    /// Applies the outcomes that the newly confirmed `batch` makes final.
    pub(super) fn finalize_batch(&mut self, batch: AppliedBatch) {
        let has_expired = self.local.sizes().expired_bytes > 0;
        let unselected = self.local.iter_batch(None).take_while(|_| has_expired);
        let entries = self.local.iter_batch(Some(batch.id)).chain(unselected);
        let outcomes = entries.filter_map(|entry| {
            let outcome = match entry.stage {
                Stage::Selected(_) => FinalOutcome::Confirmed,
                Stage::Expired(_) => {
                    FinalOutcome::Expired(batch.describe_conflict(&entry.transaction)?)
                }
                _ => return None,
            };
            Some((entry.transaction.id(), outcome))
        });
        for (id, outcome) in Vec::from_iter(outcomes) {
            self.apply_outcome(id, outcome);
        }
    }

    pub(super) fn create_finality_check(&self) -> FinalityCheck {
        FinalityCheck {
            confirmed: self.views.chain.confirmed.clone(),
            config: self.config.clone(),
        }
    }

    pub(super) fn enqueue_finality_check(&mut self, id: TransactionId, ttl: Option<Slot>) {
        let is_ttl_final = ttl.is_some_and(|ttl| self.create_finality_check().is_ttl_final(ttl));
        match is_ttl_final && !self.stored.has_gap {
            true => self.expiries.final_ttl_ids.insert(id),
            false => self.expiries.unchecked_ids.insert(id),
        };
    }

    /// Starts a search of the confirmed history for outcomes, at each priority that has none running.
    pub(super) fn check_finality(&mut self, effects: &mut Effects) {
        self.start_finality_check(effects, JobPriority::Answer, |expiries| {
            &mut expiries.final_ttl_ids
        });
        self.start_finality_check(effects, JobPriority::History, |expiries| {
            &mut expiries.unchecked_ids
        });
    }

    fn start_finality_check(
        &mut self,
        effects: &mut Effects,
        priority: JobPriority,
        get_queue: fn(&mut UndecidedExpiries) -> &mut IndexSet<TransactionId, RandomState>,
    ) {
        if self.expiries.running_checks.contains_key(&priority) {
            return;
        }
        let queue = get_queue(&mut self.expiries);
        let ids = Vec::from_iter(queue.drain(..queue.len().min(MAX_BATCH_COUNT)));
        let entries = ids.iter().filter_map(|id| self.local.get_entry(id));
        let transactions = Vec::from_iter(entries.map(|entry| entry.transaction.clone()));
        if transactions.is_empty() {
            return;
        }
        self.expiries
            .running_checks
            .insert(priority, HashSet::from_iter(ids));
        let check = self.create_finality_check();
        let cost = cost::READ_RECORD * transactions.len() as u32;
        effects.spawn(Job::new("check_expiries", priority, cost, move |store| {
            // A transaction whose lookup fails is checked again at its next deadline.
            let results = check.iter_outcomes(store, transactions.iter());
            let outcomes = results.filter_map(Result::ok).collect();
            MempoolJobResult(JobOutput::Outcomes(
                priority,
                outcomes,
                check.get_confirmed_time(),
            ))
        }));
    }

    pub(super) fn finish_finality_check(
        &mut self,
        effects: &Effects,
        priority: JobPriority,
        mut outcomes: Outcomes,
        confirmed_time: Timestamp,
    ) {
        let undecided_ids = self
            .expiries
            .running_checks
            .remove(&priority)
            .unwrap_or_default();
        outcomes.retain(|(id, _)| undecided_ids.contains(id));
        let ids = Vec::from_iter(outcomes.iter().map(|(id, _)| *id));
        self.apply_outcomes(outcomes);
        self.evict_old_expiries(effects, ids, confirmed_time);
    }
}
