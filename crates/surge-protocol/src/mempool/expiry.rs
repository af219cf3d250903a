//! Handles transactions that no block has decided by their deadline: retries them, expires them,
//! and determines when an expiry is final.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use surge_consensus::{AppliedBlock, ChainConfig, ChainRule, Timestamp};
use surge_ledger::{OutputReference, TransactionError, TransactionId, VerifiedTransaction};

use super::{
    JobOutput, Mempool, MempoolJobResult,
    local::{Admitted, SELECTION_TIMEOUT, Stage},
    settlement::write_records,
};
use crate::{Admission, AdmissionStatus, Effects, Expiry, Job, JobClass, Record, Store, cost};

/// Period at which an overdue, orphaned or expired transaction is examined again.
const RECHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Wait for a producer that signals congestion. Until then, release continues: the links have little
/// spare capacity, so a surge would need minutes to make up for an idle period.
const STALL_TIMEOUT: Duration = Duration::from_secs(35);
/// A bundle counts as lost once producers select bundles that arrived this much later.
const REBUNDLE_LAG: Duration = Duration::from_secs(20);
/// Wait for a missing parent to land again, before its child is reported as expired.
const ORPHAN_TIMEOUT: Duration = Duration::from_secs(60);
/// Time for which an expiry that is not final stays in memory. It is examined again after a restart.
const EXPIRED_RETENTION: Duration = Duration::from_secs(3_600);
/// Most deadlines handled per service interval, which bounds the pause of the state machine.
const MAX_DEADLINES_PER_SERVICE: usize = 2_000;

impl Admitted {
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
            admitted_slot: self.slot,
            status,
            bytes,
        })
    }

    pub fn create_expiry_record(&self, reason: String, is_final: bool) -> Record {
        self.create_record(AdmissionStatus::Expired(Expiry { reason, is_final }))
    }
}

/// An outcome that no later block can change.
#[derive(Clone, Debug)]
pub(super) enum FinalOutcome {
    Confirmed,
    Expired(String),
}

/// Decides from confirmed history whether any chain can still include a transaction.
pub(super) struct FinalityCheck {
    confirmed: Arc<AppliedBlock>,
    config: Arc<ChainConfig>,
}

impl FinalityCheck {
    pub fn find_outcome(
        &self,
        store: &dyn Store,
        transaction: &VerifiedTransaction,
    ) -> Option<FinalOutcome> {
        // Read first, because the index may be completed between the two reads.
        let has_complete_index = store.has_complete_index();
        if store.get_transaction_location(&transaction.id()).is_some() {
            return Some(FinalOutcome::Confirmed);
        }
        if !has_complete_index {
            return None;
        }
        let commit_window_slots = self.config.count_slots(self.config.lane.max_commit_age_ms);
        let reason = match transaction.ttl() {
            Some(ttl) if ttl.saturating_add(commit_window_slots) <= self.confirmed.slot => {
                format!("its validity interval ended at slot {ttl}")
            }
            _ => transaction
                .iter_dependencies()
                .find_map(|input| self.explain_lost_input(store, input))?,
        };
        Some(FinalOutcome::Expired(reason))
    }

    /// Returns why `input` can never exist again, if that is so.
    fn explain_lost_input(&self, store: &dyn Store, input: &OutputReference) -> Option<String> {
        if self.confirmed.ledger.get_output(input).is_some() {
            return None;
        }
        let parent = input.transaction_id;
        // The store may be ahead of `self.confirmed`.
        let was_created = store
            .get_transaction_location(&parent)
            .is_some_and(|location| location.height <= self.confirmed.height);
        if was_created || self.config.is_genesis_transaction(&parent) {
            return Some(format!(
                "input {input} was spent by a confirmed transaction"
            ));
        }
        let parent_status = store.get_admission(&parent)?.status;
        matches!(
            parent_status,
            AdmissionStatus::Expired(Expiry { is_final: true, .. })
        )
        .then(|| format!("its parent {parent} has expired"))
    }
}

impl Mempool {
    pub(super) fn handle_deadlines(&mut self, effects: &mut Effects) {
        let now = effects.now;
        let mut expired = Vec::new();
        let mut is_stalled = false;
        // In an overload, a longer wait would only move the queue to where fees no longer order it.
        let stall_timeout = match self.config.chain_rule {
            ChainRule::Pipelined if !self.flow.is_overloaded() => STALL_TIMEOUT,
            _ => SELECTION_TIMEOUT,
        };
        for _ in 0..MAX_DEADLINES_PER_SERVICE {
            let Some(entry) = self.local.peek_due(now) else {
                break;
            };
            let (transaction, stage) = (entry.transaction().clone(), entry.stage());
            let bundle_time = entry.admitted.bundle_time;
            self.local
                .set_stage(&transaction.id(), stage, now + RECHECK_INTERVAL);
            match stage {
                Stage::Expired(time) if time + EXPIRED_RETENTION <= now => {
                    drop(self.local.remove_entry(&transaction.id()))
                }
                Stage::Expired(_) => expired.push(transaction),
                Stage::Bundled(time) => {
                    let bundle_time = bundle_time.unwrap_or(time);
                    is_stalled |= bundle_time + stall_timeout <= now;
                    self.handle_overdue(effects, &transaction, time, bundle_time)
                }
                Stage::Forwarded(peer) => {
                    self.forwarder.record_timeout(now, peer);
                    self.retry_transaction(effects, &transaction, now);
                }
                Stage::Orphaned(time) => self.retry_transaction(effects, &transaction, time),
                Stage::Queued | Stage::Staged | Stage::Held => {
                    self.retry_transaction(effects, &transaction, now)
                }
            }
        }
        // Under CIP-164, only a ranking block selects, so a long wait is normal. Throttling
        // before the backlog can fill the next EBs would leave them short.
        if is_stalled
            && (self.config.chain_rule == ChainRule::Pipelined
                || self.pool.count_loose_bytes() > 2 * self.get_parameters().max_eb_bytes)
        {
            self.flow.record_congestion();
        }
        self.check_finality(effects, expired);
    }

    /// Reports a transaction as expired, although a chain may still include it.
    pub(super) fn expire_transaction(
        &mut self,
        effects: &mut Effects,
        id: &TransactionId,
        reason: String,
    ) {
        if let Some(entry) = self.local.get_entry(id) {
            effects.write(vec![entry.admitted.create_expiry_record(reason, false)]);
            self.local.set_stage(
                id,
                Stage::Expired(effects.now),
                effects.now + RECHECK_INTERVAL,
            );
        }
    }

    pub(super) fn apply_outcomes(
        &mut self,
        effects: &mut Effects,
        outcomes: Vec<(TransactionId, FinalOutcome)>,
    ) {
        let records = outcomes.into_iter().filter_map(|(id, outcome)| {
            match (self.local.remove_entry(&id)?, outcome) {
                (admitted, FinalOutcome::Expired(reason)) => {
                    Some(admitted.create_expiry_record(reason, true))
                }
                (_, FinalOutcome::Confirmed) => None,
            }
        });
        write_records(effects, records.collect());
    }

    pub(super) fn create_finality_check(&self) -> FinalityCheck {
        FinalityCheck {
            confirmed: self.views.chain.confirmed.clone(),
            config: self.config.clone(),
        }
    }

    /// Leaves a bundled transaction to the producers for as long as they may still select it.
    fn handle_overdue(
        &mut self,
        effects: &mut Effects,
        transaction: &VerifiedTransaction,
        selectable_time: Timestamp,
        bundle_time: Timestamp,
    ) {
        let (now, lane) = (effects.now, &self.config.lane);
        let is_lost = selectable_time + REBUNDLE_LAG < self.pool.selection_horizon()
            || bundle_time + Duration::from_millis(lane.bundle_lifetime_ms) < now;
        // An EB announced just before the TTL may arrive until its vote deadline.
        let is_past_ttl = self.get_queue_deadline(transaction)
            + Duration::from_millis(lane.vote_deadline_ms)
            < now;
        if is_lost || is_past_ttl {
            self.retry_transaction(effects, transaction, now);
            self.counters.rebundled +=
                u64::from(self.local.get_stage(&transaction.id()) == Some(Stage::Queued));
        }
    }

    /// Queues `transaction` again if it is valid. An input has been missing since `orphan_time`, if any is.
    fn retry_transaction(
        &mut self,
        effects: &mut Effects,
        transaction: &VerifiedTransaction,
        orphan_time: Timestamp,
    ) {
        let id = transaction.id();
        let error = match self.validate_transaction(effects, transaction) {
            Ok(_) => {
                return self.local.set_stage(
                    &id,
                    Stage::Queued,
                    self.get_queue_deadline(transaction),
                );
            }
            Err(TransactionError::MissingInput(_))
                if effects.now < orphan_time + ORPHAN_TIMEOUT =>
            {
                return self.local.set_stage(
                    &id,
                    Stage::Orphaned(orphan_time),
                    effects.now + RECHECK_INTERVAL,
                );
            }
            Err(error) => error,
        };
        for invalid_id in self.local.collect_descendants([id]) {
            let reason = if invalid_id == id {
                error.to_string()
            } else {
                format!("its ancestor {id} has expired: {error}")
            };
            self.expire_transaction(effects, &invalid_id, reason);
        }
    }

    fn check_finality(&self, effects: &mut Effects, transactions: Vec<Arc<VerifiedTransaction>>) {
        if transactions.is_empty() {
            return;
        }
        let check = self.create_finality_check();
        let cost = cost::READ_RECORD * transactions.len() as u32;
        effects.spawn(Job::new(
            "check_expiries",
            JobClass::Background,
            cost,
            move |context| {
                let outcomes = transactions.iter().filter_map(|transaction| {
                    Some((
                        transaction.id(),
                        check.find_outcome(context.store, transaction)?,
                    ))
                });
                MempoolJobResult(JobOutput::Outcomes(outcomes.collect()))
            },
        ));
    }
}
