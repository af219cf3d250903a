//! Lets a costly submission wait for the work budget, so that a burst is no overload.

use std::{collections::VecDeque, sync::Arc};

use foldhash::HashMap;
use surge_consensus::Timestamp;
use surge_ledger::{OutputReference, TransactionId, VerifiedTransaction};

use super::{MAX_BATCH_COUNT, Mempool, validation::Purpose};
use crate::{ClientKey, Effects, SubmissionId, jobs::MAX_BACKLOG};

/// Total size of the submissions that wait.
const MAX_POSTPONED_BYTES: usize = 8_000_000;

#[derive(Debug)]
pub(super) struct Submission {
    pub id: SubmissionId,
    pub client: ClientKey,
    pub transaction: Arc<VerifiedTransaction>,
    /// The end of its wait for the work budget.
    pub deadline: Timestamp,
}

impl Submission {
    pub fn new(
        now: Timestamp,
        id: SubmissionId,
        client: ClientKey,
        transaction: Arc<VerifiedTransaction>,
    ) -> Self {
        Self {
            id,
            client,
            transaction,
            deadline: now + MAX_BACKLOG,
        }
    }

    fn iter_keys(&self) -> impl Iterator<Item = (ClientKey, OrderKey)> {
        let inputs = self.transaction.inputs().iter().copied();
        (inputs.map(OrderKey::Input))
            .chain([OrderKey::Parent(self.transaction.id())])
            .map(|key| (self.client, key))
    }
}

/// What makes a later submission a child or a rival of a waiting one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum OrderKey {
    Parent(TransactionId),
    Input(OutputReference),
}

#[derive(Debug, Default)]
pub(super) struct PostponedSubmissions {
    queue: VecDeque<Submission>,
    key_counts: HashMap<(ClientKey, OrderKey), usize>,
    total_bytes: usize,
}

impl PostponedSubmissions {
    pub fn is_full(&self) -> bool {
        self.queue.len() >= MAX_BATCH_COUNT || self.total_bytes >= MAX_POSTPONED_BYTES
    }

    /// Returns whether a parent or a rival of `submission` from the same client waits.
    pub fn has_predecessor(&self, submission: &Submission) -> bool {
        (submission.transaction.iter_dependencies())
            .flat_map(|input| {
                [
                    OrderKey::Input(*input),
                    OrderKey::Parent(input.transaction_id),
                ]
            })
            .any(|key| self.key_counts.contains_key(&(submission.client, key)))
    }

    pub fn push_submission(&mut self, submission: Submission) {
        self.insert_submission(self.queue.len(), submission);
    }

    fn insert_submission(&mut self, index: usize, submission: Submission) {
        for key in submission.iter_keys() {
            *self.key_counts.entry(key).or_default() += 1;
        }
        self.total_bytes += submission.transaction.size();
        self.queue.insert(index, submission);
    }

    fn pop_submission_if(
        &mut self,
        is_due: impl FnOnce(&mut Submission) -> bool,
    ) -> Option<Submission> {
        let submission = self.queue.pop_front_if(is_due)?;
        for key in submission.iter_keys() {
            if let Some(count @ 2..) = self.key_counts.remove(&key) {
                self.key_counts.insert(key, count - 1);
            }
        }
        self.total_bytes -= submission.transaction.size();
        Some(submission)
    }
}

impl Mempool {
    /// Continues the waiting submissions in order, as far as the budget permits or their wait has ended.
    pub(super) fn resume_submissions(&mut self, effects: &mut Effects) {
        while let Some(submission) = (self.postponed).pop_submission_if(|next| {
            self.validator.has_budget(effects.now, Purpose::Admission)
                || next.deadline <= effects.now
        }) {
            if let Err(problem) = effects.readiness.check_admission() {
                let error = crate::SubmitError::Unavailable(problem);
                self.answer_submission(effects, submission.id, Err(error));
            } else if !self.defer_submission(effects, &submission)
                && !self.try_submission(effects, &submission)
            {
                return self.postponed.insert_submission(0, submission);
            }
        }
    }
}
