//! The threads of one class of queries, among which clients take turns.
//!
//! A thread takes the next task itself. If the reactor had to start it, as with a semaphore, each
//! thread would complete one query per turn of the reactor.

use std::collections::{BTreeMap, VecDeque, hash_map::Entry};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::error::{ApiError, ApiResult};

type Task = Box<dyn FnOnce() + Send>;

pub struct QueryThreads {
    max_thread_count: usize,
    max_client_thread_count: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    thread_count: usize,
    next_sequence: u64,
    /// The clients that have a turn or a running task.
    clients: HashMap<usize, ClientTasks>,
    /// Each element entitles its client to one task.
    turns: VecDeque<usize>,
}

#[derive(Default)]
struct ClientTasks {
    /// The client's turns and running tasks.
    active_count: usize,
    waiting: BTreeMap<u64, Task>,
}

/// Removes a task that has not started when its caller disconnects.
struct Cancellation<'a> {
    threads: &'a QueryThreads,
    client_key: usize,
    sequence: u64,
}

impl Drop for Cancellation<'_> {
    fn drop(&mut self) {
        let mut state = self.threads.state.lock();
        let client = state.clients.get_mut(&self.client_key);
        let task = client.and_then(|client| client.waiting.remove(&self.sequence));
        drop((state, task));
    }
}

impl QueryThreads {
    pub fn new(max_thread_count: usize, max_client_thread_count: usize) -> Arc<Self> {
        Arc::new(Self {
            max_thread_count,
            max_client_thread_count,
            state: Mutex::default(),
        })
    }

    /// Runs `task` after the earlier ones of `client_key`. At most `max_client_thread_count` tasks
    /// of each other client precede a client's oldest one.
    pub async fn run_task<T: Send + 'static>(
        self: &Arc<Self>,
        client_key: usize,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> ApiResult<T> {
        let (sender, receiver) = oneshot::channel();
        let _cancellation = Cancellation {
            threads: self,
            client_key,
            sequence: self.enqueue_task(client_key, Box::new(|| drop(sender.send(task())))),
        };
        (receiver.await).map_err(|_| ApiError::unavailable("the query's thread has failed"))
    }

    fn enqueue_task(self: &Arc<Self>, client_key: usize, task: Task) -> u64 {
        let mut state = self.state.lock();
        state.next_sequence += 1;
        let sequence = state.next_sequence;
        let client = state.clients.entry(client_key).or_default();
        client.waiting.insert(sequence, task);
        if client.active_count < self.max_client_thread_count {
            client.active_count += 1;
            state.turns.push_back(client_key);
            if state.thread_count < self.max_thread_count {
                state.thread_count += 1;
                drop(state);
                let threads = self.clone();
                tokio::task::spawn_blocking(move || threads.serve_turns());
            }
        }
        sequence
    }

    fn serve_turns(&self) {
        let mut state = self.state.lock();
        while let Some(client_key) = state.turns.pop_front() {
            let client = state.clients.get_mut(&client_key);
            if let Some((_, task)) = client.and_then(|client| client.waiting.pop_first()) {
                drop(state);
                // The caller learns of a panic from its closed channel.
                drop(catch_unwind(AssertUnwindSafe(task)));
                state = self.state.lock();
            }
            state.end_turn(client_key);
        }
        state.thread_count -= 1;
    }
}

impl State {
    fn end_turn(&mut self, client_key: usize) {
        let Entry::Occupied(mut client) = self.clients.entry(client_key) else {
            return;
        };
        if !client.get().waiting.is_empty() {
            return self.turns.push_back(client_key);
        }
        client.get_mut().active_count -= 1;
        if client.get().active_count == 0 {
            client.remove();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn clients_take_turns_without_the_reactor_and_a_cancelled_task_never_runs() {
        let threads = QueryThreads::new(1, 1);
        let ((release, released), (sender, receiver)) = (mpsc::channel::<()>(), mpsc::channel());
        let mut blocker = Box::pin(threads.run_task(0, move || released.recv()));
        assert!((&mut blocker).now_or_never().is_none());
        let mut queries = Vec::new();
        for (index, client_key) in [1, 1, 1, 1, 2, 2].into_iter().enumerate() {
            let sender = sender.clone();
            let mut query = Box::pin(threads.run_task(client_key, move || sender.send(index)));
            assert!((&mut query).now_or_never().is_none());
            queries.push(query);
        }
        drop((queries.remove(1), release, sender));
        // This blocks the only thread of the runtime.
        let order = std::iter::from_fn(|| receiver.recv_timeout(Duration::from_secs(30)).ok());
        assert_eq!(Vec::from_iter(order), [0, 4, 2, 5, 3]);
    }

    #[tokio::test]
    async fn a_panic_fails_only_its_own_task() {
        let threads = QueryThreads::new(1, 1);
        threads.run_task(0, || panic!()).await.unwrap_err();
        assert_eq!(threads.run_task(0, || 7).await.unwrap(), 7);
    }
}
