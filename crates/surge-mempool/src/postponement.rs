//! Lets a costly submission wait for the work budget, so that a burst is no overload.

use std::{collections::BTreeMap, sync::Arc};

use surge_consensus::Timestamp;
use surge_core::{ClientKey, MAX_BACKLOG, SubmissionId};
use surge_ledger::VerifiedTransaction;

use super::{
    MAX_BATCH_COUNT, Mempool, arrival_order::OrderIndex, scripts::Submitter, validation::Purpose,
};
use crate::Effects;

/// Total size of the submissions that wait.
const MAX_POSTPONED_BYTES: usize = 8_000_000;

/// A submission keeps it while it moves between this queue and that of the scripts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Arrival {
    pub sequence: u64,
    /// The end of its wait for the work budget.
    pub deadline: Timestamp,
}

#[derive(Debug)]
pub(super) struct Submission {
    pub id: SubmissionId,
    pub client: ClientKey,
    pub arrival: Arrival,
    pub transaction: Arc<VerifiedTransaction>,
}

impl Submission {
    pub fn to_submitter(&self) -> Submitter {
        Submitter::Client(self.client, self.id, self.arrival)
    }

    fn get_position(&self) -> (ClientKey, u64) {
        (self.client, self.arrival.sequence)
    }
}

#[derive(Debug, Default)]
pub(super) struct PostponedSubmissions {
    queue: BTreeMap<Arrival, Submission>,
    order: OrderIndex<ClientKey>,
    total_bytes: usize,
    last_sequence: u64,
}

impl PostponedSubmissions {
    pub fn record_arrival(&mut self, now: Timestamp) -> Arrival {
        self.last_sequence += 1;
        Arrival {
            sequence: self.last_sequence,
            deadline: now + MAX_BACKLOG,
        }
    }

    pub fn is_full(&self) -> bool {
        self.queue.len() >= MAX_BATCH_COUNT || self.total_bytes >= MAX_POSTPONED_BYTES
    }

    /// Returns whether an earlier submission of the same client waits that is a parent or a rival of
    /// `submission`, or reads what it spends.
    pub fn has_predecessor(&self, submission: &Submission) -> bool {
        (self.order).has_predecessor(submission.get_position(), &submission.transaction)
    }

    pub fn push_submission(&mut self, submission: Submission) {
        (self.order).insert_transaction(submission.get_position(), &submission.transaction);
        self.total_bytes += submission.transaction.size();
        self.queue.insert(submission.arrival, submission);
    }

    fn pop_submission_if(&mut self, is_due: impl FnOnce(&Arrival) -> bool) -> Option<Submission> {
        let entry = self
            .queue
            .first_entry()
            .filter(|entry| is_due(entry.key()))?;
        let submission = entry.remove();
        (self.order).remove_transaction(submission.get_position(), &submission.transaction);
        self.total_bytes -= submission.transaction.size();
        Some(submission)
    }
}

impl Mempool {
    /// Continues the waiting submissions in order, as far as the budget permits or their wait has ended.
    pub(super) fn resume_submissions(&mut self, effects: &mut Effects) {
        while let Some(submission) = (self.postponed).pop_submission_if(|next| {
            self.validator.has_budget(effects.now(), Purpose::Admission)
                || next.deadline <= effects.now()
        }) {
            if let Err(problem) = effects.readiness().check_admission() {
                let error = surge_core::SubmitError::Unavailable(problem);
                self.answer_submission(effects, submission.id, Err(error));
            } else if !self.defer_submission(effects, &submission)
                && !self.try_submission(effects, &submission)
            {
                return self.postponed.push_submission(submission);
            }
        }
    }
}
