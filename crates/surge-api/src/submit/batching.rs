//! Groups overlapping submissions.

#[cfg(test)]
mod tests;

use std::{iter, sync::Arc};

use surge_core::TICK_INTERVAL;
use tokio::{
    sync::mpsc::Receiver,
    time::{Instant, sleep_until},
};

/// A larger batch saves little more, so this one never waits.
const MAX_BATCH_COUNT: usize = 1_024;

/// Exists while a submission is unanswered.
pub type UnansweredToken = Arc<()>;

pub struct Batcher {
    is_batching: bool,
    last_batch_time: Instant,
    token: UnansweredToken,
}

impl Batcher {
    pub fn new() -> Self {
        Self {
            is_batching: false,
            last_batch_time: Instant::now(),
            token: Arc::default(),
        }
    }

    pub fn create_token(&self) -> UnansweredToken {
        self.token.clone()
    }

    /// Records whether a submission has arrived before an earlier one was answered.
    pub fn record_overlap(&mut self, has_overlap: bool) {
        self.is_batching |= has_overlap;
    }

    /// Returns `None` once `queue` is closed. A tick with one submission ends the batching.
    pub async fn receive_batch<T>(&mut self, queue: &mut Receiver<T>) -> Option<Vec<T>> {
        let first = queue.recv().await?;
        self.record_overlap(Arc::strong_count(&self.token) > 1);
        if self.is_batching && queue.len() + 1 < MAX_BATCH_COUNT {
            sleep_until(self.last_batch_time + TICK_INTERVAL).await;
            self.is_batching = !queue.is_empty();
        }
        if self.is_batching {
            crate::reactor::coalesce_wakeups(2 * TICK_INTERVAL);
        }
        self.last_batch_time = Instant::now();
        let others = iter::from_fn(|| queue.try_recv().ok());
        Some(
            iter::once(first)
                .chain(others)
                .take(MAX_BATCH_COUNT)
                .collect(),
        )
    }
}
