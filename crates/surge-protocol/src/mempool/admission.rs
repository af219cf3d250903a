//! Decides whether a submitted transaction becomes pending.

use std::{sync::Arc, time::Duration};

use surge_consensus::Timestamp;
use surge_ledger::{Coin, TransactionError, VerifiedTransaction};

use super::{
    JobOutput, Mempool, MempoolJobResult,
    fees::{self, FeeLevel},
    local::{Rank, Stage},
    validation::Ancestors,
};
use crate::{Effects, Job, JobClass, Output, SubmissionId, SubmitError, cost};

/// Size of all tracked transactions above which ordinary ones are refused.
const MAX_ORDINARY_BYTES: u64 = 56_000_000;
/// Size of all tracked transactions above which urgent ones are refused too.
const MAX_TOTAL_BYTES: u64 = 64_000_000;
/// Most submissions that wait for the disk.
const MAX_UNANSWERED_SUBMISSIONS: usize = 65_536;
const OVERLOADED: SubmitError = SubmitError::Overloaded {
    retry_after: Duration::from_secs(5),
};

impl Mempool {
    /// Answers a client with [`Output::SubmitResult`]: `Ok` only once the transaction is durable.
    pub fn submit(
        &mut self,
        effects: &mut Effects,
        id: SubmissionId,
        transaction: Arc<VerifiedTransaction>,
    ) {
        if self.unanswered.len() >= MAX_UNANSWERED_SUBMISSIONS {
            let result = Err(OVERLOADED);
            return effects.emit(Output::SubmitResult { id, result });
        }
        match self.admit_transaction(effects, transaction.clone()) {
            // The transaction or its parent may be pending, but only on disk.
            Err(_) if self.stored.is_loading() => {
                self.answer_submission(effects, id, Err(SubmitError::NotSynced))
            }
            // The transaction itself may have spent the input, in a confirmed block.
            Err(SubmitError::Invalid(
                error @ (TransactionError::MissingInput(_) | TransactionError::Expired { .. }),
            )) => {
                let error = if self.stored.has_gap {
                    SubmitError::HistoryIncomplete(error)
                } else if self.has_chain_evidence {
                    SubmitError::Invalid(error)
                } else {
                    SubmitError::ChainUnverified(error)
                };
                effects.spawn(Job::new(
                    "find_submission",
                    JobClass::Lane,
                    cost::READ_RECORD,
                    move |context| {
                        let location = context.store.get_transaction_location(&transaction.id());
                        MempoolJobResult(JobOutput::Submission(id, location.map(drop).ok_or(error)))
                    },
                ));
            }
            // Stake actions depend on the chain in other ways than through their inputs.
            Err(SubmitError::Invalid(error))
                if transaction.is_ranking_block_only() && !self.has_chain_evidence =>
            {
                self.answer_submission(effects, id, Err(SubmitError::ChainUnverified(error)))
            }
            result => self.answer_submission(effects, id, result),
        }
    }

    /// Sends `result` once every earlier status is on disk, so that no later query contradicts it.
    pub(super) fn answer_submission(
        &mut self,
        effects: &mut Effects,
        id: SubmissionId,
        result: Result<(), SubmitError>,
    ) {
        self.write_statuses(effects);
        self.unanswered.push_back((self.status_ticket, id, result));
        if self.status_ticket <= effects.written_ticket {
            self.handle_written(effects);
        }
    }

    /// Makes `transaction` pending, unless it already is. On error nothing has changed.
    pub(super) fn admit_transaction(
        &mut self,
        effects: &Effects,
        transaction: Arc<VerifiedTransaction>,
    ) -> Result<(), SubmitError> {
        let id = transaction.id();
        let entry = self.local.get_entry(&id);
        if entry.is_some_and(|entry| entry.is_recorded && !entry.stage.is_expired()) {
            return Ok(());
        }
        let mut ancestors = Ancestors::default();
        if let Err(error) = self.validate_transaction(effects, &transaction, &ancestors) {
            // It is recorded even if a block has it, because that block may be rolled back.
            if let Some(segment) = self.views.find_segment(&id) {
                let rank = self.rank_transaction(&transaction);
                self.track_transaction(effects, transaction, rank, Stage::Selected(segment));
                self.local.set_bundle_time(&id, effects.now);
                return Ok(());
            }
            if !matches!(error, TransactionError::MissingInput(_)) {
                return Err(error.into());
            }
            let candidates = self.collect_untracked_ancestors(&transaction);
            ancestors = self.filter_valid(effects, candidates.ok_or(OVERLOADED)?);
            self.validate_transaction(effects, &transaction, &ancestors)?;
        }
        self.enqueue_transaction(effects, transaction, ancestors)
    }

    /// Ranks `transaction` no higher than its queued parents, so that it is released after them.
    pub(super) fn rank_transaction(&self, transaction: &VerifiedTransaction) -> Rank {
        let parameters = &self.get_parameters().ledger;
        let own_rank = Rank {
            level: FeeLevel::new(parameters, transaction),
            is_urgent: fees::is_urgent(parameters, transaction),
            speculative_root: None,
        };
        let queued_parents = self
            .local
            .iter_parents(transaction)
            .filter(|parent| parent.stage == Stage::Queued);
        queued_parents.fold(own_rank, |rank, parent| Rank {
            level: rank.level.min(parent.rank.level),
            is_urgent: rank.is_urgent && parent.rank.is_urgent,
            ..rank
        })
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
        ancestors: Ancestors,
    ) -> Result<(), SubmitError> {
        let (now, id) = (effects.now, transaction.id());
        let replaced_count = self.count_replaced(&transaction)?;
        let rank = match self.find_speculative_root(now, &transaction, &ancestors) {
            None => self.rank_transaction(&transaction),
            speculative_root => Rank {
                speculative_root,
                ..Rank::default()
            },
        };
        if self.exceeds_unpaid_limit(now, &transaction, rank, replaced_count > 0) {
            self.counters.refused += 1;
            return Err(OVERLOADED);
        }
        let memory_limit = if rank.is_urgent {
            MAX_TOTAL_BYTES
        } else {
            MAX_ORDINARY_BYTES
        };
        let has_pending_parent = self.local.iter_parents(&transaction).next().is_some();
        let sizes = self.local.sizes();
        let queue_limit = self
            .flow
            .get_queue_limit(sizes.in_flight, has_pending_parent);
        if sizes.total_bytes >= memory_limit || sizes.count_bytes_ahead(rank.level) >= queue_limit {
            self.counters.refused += 1;
            self.flow.record_refusal();
            return Err(OVERLOADED);
        }
        for conflicting_id in Vec::from_iter(self.local.iter_conflicts(&transaction)) {
            let reason = format!("it was replaced by transaction {id}, which pays a higher fee");
            self.expire_transaction(now, conflicting_id, &reason);
        }
        self.counters.replaced += replaced_count as u64;
        self.counters.admitted += 1;
        self.flow.record_admission(now, transaction.size() as u64);
        if ancestors.is_empty() && !self.has_suspended_parent(&transaction) {
            self.track_transaction(effects, transaction, rank, Stage::Queued);
        } else {
            let mut ids = self.track_ancestors(effects, ancestors.into_values().collect());
            ids.push(id);
            self.track_transaction(effects, transaction, rank, Stage::Suspended(now));
            self.revalidate_transactions(effects, ids);
        }
        Ok(())
    }

    /// Counts the active transactions that conflict with `transaction`, and their descendants.
    /// Fails if it may not replace them.
    fn count_replaced(&self, transaction: &VerifiedTransaction) -> Result<usize, SubmitError> {
        let conflicts = self.local.iter_conflicts(transaction);
        let ids = self
            .local
            .collect_descendants(conflicts, Stage::is_unselected);
        let Some(conflicting_id) = ids.first() else {
            return Ok(0);
        };
        let mut entries = ids.iter().filter_map(|id| self.local.get_entry(id));
        let replaced_fee = entries
            .clone()
            .map(|entry| entry.transaction.fee())
            .fold(0, Coin::saturating_add);
        let (fee, minimum_fee) = (
            transaction.fee(),
            fees::compute_replacement_fee(replaced_fee),
        );
        let obstacle = if entries
            .any(|entry| matches!(entry.stage, Stage::Forwarded(_) | Stage::Bundled(_)))
        {
            "it has already been sent to the network".to_owned()
        } else if transaction
            .iter_dependencies()
            .any(|input| ids.contains(&input.transaction_id))
        {
            "this transaction depends on it".to_owned()
        } else if fee < minimum_fee {
            format!("the fee is {fee} lovelace, and a replacement needs at least {minimum_fee}")
        } else {
            return Ok(ids.len());
        };
        Err(SubmitError::Conflict(format!(
            "pending transaction {conflicting_id} spends the same input: {obstacle}"
        )))
    }
}
