//! Decides whether a submitted transaction becomes pending.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use indexmap::IndexSet;
use surge_consensus::Timestamp;
use surge_ledger::{
    BatchContext, Coin, Epoch, Lane, LedgerState, TransactionError, TransactionId,
    VerifiedTransaction,
};

use super::{
    JobOutput, Mempool, MempoolJobResult,
    fees::{self, FeeLevel},
    local::{Admitted, Entry, Rank, Stage},
    speculation::BundledParents,
};
use crate::{AdmissionStatus, Effects, Job, JobClass, Output, SubmissionId, SubmitError, cost};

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
        let transaction_id = transaction.id();
        let result = if self.unanswered.len() < MAX_UNANSWERED_SUBMISSIONS {
            self.admit_transaction(effects, transaction)
        } else {
            Err(OVERLOADED)
        };
        match result {
            Ok(()) => {
                self.unanswered.push_back((self.admission_ticket, id));
                self.handle_written(effects);
            }
            // The parent may be a pending transaction that is only on disk.
            Err(SubmitError::Invalid(TransactionError::MissingInput(_)))
                if self.load_job_count > 0 =>
            {
                let result = Err(SubmitError::NotSynced);
                effects.emit(Output::SubmitResult { id, result });
            }
            // The transaction itself may have spent the input, in a confirmed block.
            Err(SubmitError::Invalid(
                error @ (TransactionError::MissingInput(_) | TransactionError::Expired { .. }),
            )) => {
                let error = match self.deferred.has_gap {
                    true => SubmitError::HistoryIncomplete(error),
                    false => SubmitError::Invalid(error),
                };
                effects.spawn(Job::new(
                    "find_submission",
                    JobClass::Lane,
                    cost::READ_RECORD,
                    move |context| {
                        let location = context.store.get_transaction_location(&transaction_id);
                        MempoolJobResult(JobOutput::Submission(id, location.map(drop).ok_or(error)))
                    },
                ));
            }
            result => effects.emit(Output::SubmitResult { id, result }),
        }
    }

    /// Makes `transaction` pending, unless it already is. On error nothing has changed.
    pub(super) fn admit_transaction(
        &mut self,
        effects: &mut Effects,
        transaction: Arc<VerifiedTransaction>,
    ) -> Result<(), SubmitError> {
        let id = transaction.id();
        if self.local.get_entry(&id).is_some_and(Entry::is_pending) {
            return Ok(());
        }
        let validity = self.validate_transaction(effects, &transaction);
        let admitted = Admitted {
            transaction,
            slot: self.get_slot(effects),
            was_selected: false,
            bundle_time: None,
        };
        let record = admitted.create_record(AdmissionStatus::Pending);
        match validity {
            Ok(parents) => self.enqueue_transaction(effects, admitted, parents)?,
            Err(error) => {
                // It is recorded even if a block has it, because that block may be rolled back.
                let segment = self
                    .views
                    .iter_unconfirmed()
                    .rfind(|segment| segment.contains(&id))
                    .ok_or(error)?;
                self.settlements.add_included(segment.id, admitted);
            }
        }
        self.admission_ticket = effects.write(vec![record]);
        Ok(())
    }

    /// Checks `transaction` on the live branch, plus the outputs of pending transactions.
    pub(super) fn validate_transaction(
        &mut self,
        effects: &Effects,
        transaction: &VerifiedTransaction,
    ) -> Result<BundledParents, TransactionError> {
        // The epoch may have begun since the last tick.
        self.update_parameters(effects);
        let slot = self.get_slot(effects);
        let context = BatchContext {
            slot,
            epoch: self.config.get_epoch(slot),
            lane: Lane::Ranking,
            protocol_version: self.get_parameters().protocol_version,
        };
        let batch = self
            .select_ledger(transaction, context.epoch)
            .begin_batch(&self.get_parameters().ledger, context);
        let mut pending_input = None;
        let mut bundled_parents = BTreeMap::new();
        batch.check_transaction(transaction, |reference| {
            if let Some(output) = self.local.get_output(reference) {
                pending_input = Some(*reference);
                return Some(output);
            }
            batch.get_output(reference).or_else(|| {
                pending_input = Some(*reference);
                // A loose bundle may hold a copy of a transaction that has landed, with its output spent.
                // In a skipped block, nothing would reveal that `transaction` is the spender.
                if self.deferred.has_gap {
                    return None;
                }
                let parent = self.pool.find_transaction(&reference.transaction_id)?;
                let output = parent.get_output(reference.index)?;
                bundled_parents.insert(parent.id(), parent.clone());
                let mut segments = self.views.iter_unconfirmed();
                segments
                    .all(|segment| segment.diff.get_spender(reference).is_none())
                    .then_some(output)
            })
        })?;
        // That spend may be `transaction` itself, confirmed. As pending, it could expire valid children.
        let has_landed = || {
            transaction
                .iter_outputs()
                .any(|(reference, _)| batch.get_output(&reference).is_some())
        };
        match pending_input {
            Some(input) if has_landed() => Err(TransactionError::MissingInput(input)),
            _ => {
                let parents = bundled_parents.values().map(Arc::as_ref);
                Ok(self.classify_parents(effects.now, &batch, parents))
            }
        }
    }

    /// Returns the live branch's state. Rewards and pools change at an epoch transition, so for
    /// stake actions it includes one that is due but that no block has applied yet.
    fn select_ledger(&mut self, transaction: &VerifiedTransaction, epoch: Epoch) -> LedgerState {
        let branch = &self.views.branch;
        if !transaction.is_ranking_block_only()
            || epoch <= self.views.chain.tip().praos.context().epoch
        {
            return branch.ledger.clone();
        }
        self.transitioned_ledger
            .take_if(|(cached_epoch, _)| *cached_epoch != epoch);
        self.transitioned_ledger
            .get_or_insert_with(|| (epoch, branch.ledger.begin_epoch(epoch)))
            .1
            .clone()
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
            .filter(|parent| parent.stage() == Stage::Queued);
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
        effects: &mut Effects,
        admitted: Admitted,
        bundled_parents: BundledParents,
    ) -> Result<(), SubmitError> {
        let transaction = &admitted.transaction;
        let replaced_ids = self.collect_replaced(transaction)?;
        let rank = match self.find_speculative_root(effects.now, transaction, bundled_parents) {
            None => self.rank_transaction(transaction),
            speculative_root => Rank {
                level: FeeLevel::default(),
                is_urgent: false,
                speculative_root,
            },
        };
        if self.exceeds_unpaid_limit(effects.now, transaction, rank, !replaced_ids.is_empty()) {
            self.counters.refused += 1;
            return Err(OVERLOADED);
        }
        let memory_limit = if rank.is_urgent {
            MAX_TOTAL_BYTES
        } else {
            MAX_ORDINARY_BYTES
        };
        let has_pending_parent = self.local.iter_parents(transaction).any(Entry::is_pending);
        let queue_limit = self
            .flow
            .get_queue_limit(self.local.in_flight(), has_pending_parent);
        if self.local.total_bytes() >= memory_limit
            || self.local.count_bytes_ahead(rank.level) >= queue_limit
        {
            self.counters.refused += 1;
            self.flow.record_refusal();
            return Err(OVERLOADED);
        }
        for id in &replaced_ids {
            let reason = format!(
                "it or an ancestor was replaced by transaction {}, which pays a higher fee",
                transaction.id()
            );
            self.expire_transaction(effects, id, reason);
        }
        self.counters.replaced += replaced_ids.len() as u64;
        self.counters.admitted += 1;
        self.flow
            .record_admission(effects.now, transaction.size() as u64);
        let deadline = self.get_queue_deadline(transaction);
        self.local
            .insert_entry(admitted, rank, Stage::Queued, deadline);
        Ok(())
    }

    /// Returns the pending rivals of `transaction` and their descendants, if it may replace them.
    fn collect_replaced(
        &self,
        transaction: &VerifiedTransaction,
    ) -> Result<IndexSet<TransactionId>, SubmitError> {
        let rivals = transaction
            .inputs()
            .iter()
            .filter_map(|input| self.local.get_spender(input));
        let ids = self.local.collect_descendants(rivals);
        let Some(rival) = ids.first() else {
            return Ok(ids);
        };
        let mut entries = ids.iter().filter_map(|id| self.local.get_entry(id));
        let replaced_fee = entries
            .clone()
            .map(|entry| entry.transaction().fee())
            .fold(0, Coin::saturating_add);
        let (fee, minimum_fee) = (
            transaction.fee(),
            fees::compute_replacement_fee(replaced_fee),
        );
        let obstacle = if entries
            .any(|entry| matches!(entry.stage(), Stage::Forwarded(_) | Stage::Bundled(_)))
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
            return Ok(ids);
        };
        Err(SubmitError::Conflict(format!(
            "pending transaction {rival} spends the same input: {obstacle}"
        )))
    }
}
