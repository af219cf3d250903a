//! A background thread with a bounded queue.

use std::sync::mpsc::{self, SyncSender};
use std::thread::{self, JoinHandle};

use crate::error::Result;
use crate::lower_thread_priority;

/// A merge takes seconds of CPU and has no deadline, so on a busy core it yields to validation.
const NICE_INCREMENT: i32 = 17;

/// Handles requests in order. Dropping it waits for the queued ones.
pub struct Worker<T>(Option<(SyncSender<T>, JoinHandle<()>)>);

impl<T: Send + 'static> Worker<T> {
    pub fn spawn(
        name: &str,
        queue_capacity: usize,
        handle_request: impl FnMut(T) + Send + 'static,
    ) -> Result<Self> {
        let (sender, requests) = mpsc::sync_channel(queue_capacity);
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            lower_thread_priority(NICE_INCREMENT);
            requests.into_iter().for_each(handle_request)
        })?;
        Ok(Self(Some((sender, thread))))
    }

    /// Queues `request`, or drops it and returns false if the queue is full.
    pub fn try_send(&self, request: T) -> bool {
        (self.0.as_ref()).is_some_and(|(sender, _)| sender.try_send(request).is_ok())
    }
}

impl<T> Drop for Worker<T> {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.0.take() {
            drop(sender);
            thread
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        }
    }
}
