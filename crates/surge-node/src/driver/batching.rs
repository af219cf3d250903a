//! Defers concurrent submissions to the next tick.

#[cfg(test)]
mod tests;

use std::mem;

/// This many submissions are worth a sync of their own.
const FULL_BATCH_COUNT: usize = 128;
/// A tick that releases fewer submissions ends the batching.
const MIN_BATCH_COUNT: usize = 2;

/// Groups concurrent submissions, so that they share one sync. A single client never waits.
pub struct SubmissionBatcher<T> {
    deferred: Vec<T>,
    is_batching: bool,
}

impl<T> SubmissionBatcher<T> {
    pub fn new() -> Self {
        Self {
            deferred: Vec::new(),
            is_batching: false,
        }
    }

    /// Returns the submissions to process now, in order of arrival.
    pub fn add_submissions(&mut self, submissions: Vec<T>, has_unanswered: bool) -> Vec<T> {
        self.deferred.extend(submissions);
        self.is_batching |= has_unanswered;
        if self.is_batching && self.deferred.len() < FULL_BATCH_COUNT {
            return Vec::new();
        }
        mem::take(&mut self.deferred)
    }

    /// Returns the deferred submissions.
    pub fn handle_tick(&mut self) -> Vec<T> {
        self.is_batching = self.deferred.len() >= MIN_BATCH_COUNT;
        mem::take(&mut self.deferred)
    }
}
