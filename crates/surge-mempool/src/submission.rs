//! Takes a client's submission to its admission or its postponement, and answers it.
//!
//! Every refusal that depends on the chain or the load follows a lookup of the id, so a confirmed
//! transaction is accepted whichever rule it breaks now. A node that cannot vouch for a refusal
//! answers that it is unavailable instead.

use std::sync::Arc;

use surge_core::{ClientKey, SubmissionId, SubmitError};
use surge_ledger::{TransactionError, VerifiedTransaction};

use crate::{
    Effects, Mempool, Output,
    admission::{OVERLOADED, WORK_RETRY_DELAY},
    backlog_lists::compute_backlog_key,
    local::{Entry, Stage},
    postponement::Submission,
};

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
}
