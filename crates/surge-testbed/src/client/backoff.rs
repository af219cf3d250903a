//! How long a retry waits, and when a refused row is replaced with a higher fee.

use super::{Client, SubmissionKey};
use crate::{
    record::{Answer, Attempt, RunTime},
    workload::{MAX_DEFERRAL_MS, MAX_REVISION, RowFeedback},
};

/// Bounds on the delay of each retry but the first, which is immediate.
const MIN_RETRY_DELAY_MS: RunTime = 1_000;
const MAX_RETRY_DELAY_MS: RunTime = 4_000;

/// The state of a transaction whose last attempt failed.
#[derive(Default)]
pub(super) struct Backoff {
    retry_ms: RunTime,
    next_delay_ms: RunTime,
}

impl Client {
    /// A prepared load cannot be rebuilt, and its chains must be retried together.
    pub(super) fn uses_backoff(&self) -> bool {
        !self.is_backoff_disabled && !self.is_prepared()
    }

    pub(super) fn update_backoff(&mut self, key: SubmissionKey, attempt: &Attempt) {
        if attempt.answer == Answer::Admitted {
            self.backoffs.remove(&key);
        } else if self.uses_backoff() {
            let backoff = self.backoffs.entry(key).or_default();
            backoff.retry_ms = attempt.sent_ms + backoff.next_delay_ms;
            backoff.next_delay_ms =
                (2 * backoff.next_delay_ms).clamp(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
        }
    }

    pub(super) fn is_backing_off(&self, key: SubmissionKey, now: RunTime) -> bool {
        self.backoffs
            .get(&key)
            .is_some_and(|backoff| now < backoff.retry_ms)
    }

    /// Requests a replacement of the refused `row` if it got 425 or was never sent. After a request
    /// without a response, both revisions could land.
    pub(super) fn request_replacement(&mut self, row: u32) {
        let record = &self.rows[row as usize];
        let has_answer = |answer| {
            record
                .iter_attempts()
                .any(|attempt| attempt.answer == answer)
        };
        if self.uses_backoff()
            && record.get_revision() < MAX_REVISION
            && !record.kind.is_setup()
            && !(self.is_racing(record) && record.kind.spends_pool_output())
            && (has_answer(Answer::Overloaded) || record.iter_attempts().next().is_none())
            && !has_answer(Answer::NoResponse)
        {
            self.awaited_rows.insert(row);
            self.add_feedback(row, RowFeedback::ReplacementRequested);
        }
    }

    /// Whether the generator may still yield a deferred row or a replacement.
    pub(super) fn is_awaiting_rows(&self, now: RunTime) -> bool {
        self.awaited_rows
            .last()
            .is_some_and(|&row| now <= self.rows[row as usize].scheduled_ms + MAX_DEFERRAL_MS)
    }
}
