//! Holds an admission until its scripts have run, behind the earlier parents, rivals and readers from its source.

use std::{sync::Arc, time::Duration};

use surge_core::{MAX_BACKLOG, Priority, SubmitError};
use surge_ledger::{TransactionError, TransactionId, VerifiedTransaction, Work};

use super::{QueueKind, Request, ScriptChecks, Submitter, estimate_work, is_flag_mismatch};
use crate::{
    Effects, Mempool, MempoolMessage, admission::OVERLOADED, fees::WORK_PER_BYTE,
    postponement::Submission,
};

/// Longest wait of a client for its check, including a job that has started or waits for a worker.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

impl ScriptChecks {
    /// Returns whether `transaction` cannot be judged before its scripts have run, or before the
    /// admission of a parent or an earlier rival from the same source.
    fn is_blocked(&self, submitter: Submitter, transaction: &VerifiedTransaction) -> bool {
        self.is_unchecked(transaction)
            || (transaction.iter_dependencies()).any(|input| {
                self.unadmitted
                    .contains_key(&(submitter.into(), input.transaction_id))
            })
            || self
                .order
                .has_parent_or_rival(submitter.get_position(), transaction)
    }

    /// Returns whether an earlier parent, rival or reader from the same source awaits its admission.
    fn has_unadmitted_predecessor(
        &self,
        submitter: Submitter,
        transaction: &VerifiedTransaction,
    ) -> bool {
        self.order
            .has_predecessor(submitter.get_position(), transaction)
    }

    /// Returns whether the client of a queued or running admission has left the queue at its timeout.
    fn is_answered(&self, submitter: Submitter, transaction_id: TransactionId) -> bool {
        match submitter {
            Submitter::Client(_, id, _) => !self.unanswered.contains_key(&(id, transaction_id)),
            Submitter::Peer(..) => false,
        }
    }

    fn insert_unadmitted(&mut self, submitter: Submitter, transaction: &Arc<VerifiedTransaction>) {
        self.unadmitted
            .insert((submitter.into(), transaction.id()), transaction.clone());
        self.order
            .insert_transaction(submitter.get_position(), transaction);
    }

    pub(super) fn remove_unadmitted(
        &mut self,
        submitter: Submitter,
        transaction: &VerifiedTransaction,
    ) {
        self.unadmitted
            .remove(&(submitter.into(), transaction.id()));
        self.order
            .remove_transaction(submitter.get_position(), transaction);
    }
}

impl Mempool {
    /// Returns true if `transaction` must wait for its scripts or for those of a predecessor. Its
    /// admission then resumes, or is refused, without the caller.
    pub(crate) fn defer_admission(
        &mut self,
        effects: &mut Effects,
        submitter: Submitter,
        transaction: &Arc<VerifiedTransaction>,
    ) -> bool {
        // A known transaction must not be refused, even after the result of its check is forgotten.
        if self.is_already_pending(transaction) {
            return false;
        }
        let ancestors = self.list_unchecked_ancestors(effects, transaction);
        let is_blocked = !ancestors.is_empty() || self.scripts.is_blocked(submitter, transaction);
        let has_predecessor = (self.scripts).has_unadmitted_predecessor(submitter, transaction);
        if !is_blocked && !has_predecessor || self.views.find_batch(&transaction.id()).is_some() {
            return false;
        }
        let rank = self.rank_transaction(transaction).omit_ancestors();
        let wait = self.flow.check_admission(rank, self.local.sizes());
        let key = (submitter.into(), rank.is_urgent && !has_predecessor);
        // Charging by size also bounds the memory of the queue.
        let work = estimate_work(transaction).max(transaction.size() as Work * WORK_PER_BYTE);
        let ancestor_work: Work = ancestors
            .iter()
            .map(|ancestor| estimate_work(ancestor))
            .sum();
        let queue = &mut self.scripts.queues[QueueKind::Admissions as usize];
        let can_wait = wait.is_some() && queue.has_capacity(&key, work + ancestor_work);
        // Readers never cause the refusal of a spend.
        if !can_wait && !is_blocked {
            return false;
        }
        if let Submitter::Client(client, id, arrival) = submitter {
            let submission = Submission {
                id,
                client,
                arrival,
                transaction: transaction.clone(),
            };
            (self.scripts.unanswered.entry((id, transaction.id())))
                .or_insert((effects.now() + ANSWER_TIMEOUT, submission));
        }
        if can_wait {
            for ancestor in ancestors {
                let work = estimate_work(&ancestor);
                queue.push_request(key, Request::Ancestor(submitter, ancestor), work);
            }
            queue.push_request(
                key,
                Request::Admission(submitter, transaction.clone(), effects.now() + MAX_BACKLOG),
                work,
            );
            self.scripts.insert_unadmitted(submitter, transaction);
            self.start_script_jobs(effects);
        } else {
            self.counters.refused += 1;
            self.resume_admission(effects, submitter, Err((transaction.clone(), OVERLOADED)));
        }
        true
    }

    /// Ends the wait of the clients whose [`ANSWER_TIMEOUT`] has passed.
    pub(super) fn answer_overdue_submissions(&mut self, effects: &mut Effects) {
        let overdue =
            (self.scripts.unanswered).extract_if(.., |_, (time, _)| *time <= effects.now());
        let mut overdue = Vec::from_iter(overdue.map(|(_, (_, submission))| submission));
        overdue.sort_by_key(|submission| submission.arrival);
        for submission in overdue {
            let (submitter, transaction) = (submission.to_submitter(), &submission.transaction);
            if self.scripts.is_blocked(submitter, transaction) {
                self.counters.refused += 1;
                self.refuse_submission(effects, submission.id, transaction, OVERLOADED);
            } else {
                // It has waited only for readers.
                self.scripts.remove_unadmitted(submitter, transaction);
                self.finish_submission(effects, submission);
            }
        }
    }

    /// Resumes the admission of `transaction` after the `result` of its check, or repeats that check.
    pub(super) fn finish_admission_check(
        &mut self,
        effects: &mut Effects,
        submitter: Submitter,
        transaction: Arc<VerifiedTransaction>,
        result: Result<(), TransactionError>,
    ) {
        self.scripts.remove_unadmitted(submitter, &transaction);
        // The successors of a repeated check follow it to the end of the queue.
        let has_predecessor = !result.as_ref().is_err_and(is_flag_mismatch)
            && self
                .scripts
                .has_unadmitted_predecessor(submitter, &transaction);
        if (has_predecessor || self.has_input_arrived(&result))
            && !self.scripts.is_answered(submitter, transaction.id())
            && self.defer_admission(effects, submitter, &transaction)
        {
            return;
        }
        // Admission finds any other error again, and knows what it means for the client.
        let refusal = result
            .err()
            .filter(is_flag_mismatch)
            .map(|error| (transaction.clone(), error.into()));
        self.resume_admission(effects, submitter, refusal.map_or(Ok(transaction), Err));
    }

    /// Returns whether a check lacked an input whose transaction has been admitted since.
    fn has_input_arrived(&self, result: &Result<(), TransactionError>) -> bool {
        let Err(TransactionError::MissingInput(input)) = result else {
            return false;
        };
        let parent = self.local.get_entry(&input.transaction_id);
        parent.is_some_and(|parent| parent.transaction.get_output(input.index).is_some())
    }

    pub(super) fn resume_admission(
        &mut self,
        effects: &mut Effects,
        submitter: Submitter,
        result: Result<Arc<VerifiedTransaction>, (Arc<VerifiedTransaction>, SubmitError)>,
    ) {
        let (Ok(transaction) | Err((transaction, _))) = &result;
        if let Submitter::Client(_, id, _) = submitter
            && self
                .scripts
                .unanswered
                .remove(&(id, transaction.id()))
                .is_none()
        {
            return;
        }
        match (submitter, result) {
            (Submitter::Client(client, id, arrival), Ok(transaction)) => self.finish_submission(
                effects,
                Submission {
                    id,
                    client,
                    arrival,
                    transaction,
                },
            ),
            (Submitter::Client(_, id, _), Err((transaction, error))) => {
                self.refuse_submission(effects, id, &transaction, error)
            }
            (Submitter::Peer(..), Ok(transaction)) => {
                if let Err(error) = self.admit_transaction(effects, transaction.clone()) {
                    self.resume_admission(effects, submitter, Err((transaction.clone(), error)));
                }
                self.local.set_forwarded(&transaction.id(), true);
            }
            (Submitter::Peer(peer, _), Err((transaction, _))) => effects.send(
                peer,
                Priority::Committed,
                MempoolMessage::Refuse(vec![transaction.id()]),
            ),
        }
    }
}
