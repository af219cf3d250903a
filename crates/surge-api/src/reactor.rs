//! The one thread that serves HTTP connections. Queries and verification run on further threads.

use std::{
    cell::Cell,
    io, thread,
    time::{Duration, Instant},
};

use surge_core::{TICK_INTERVAL, WorkerPool};
use tokio::runtime::{Builder, Runtime};

/// A wakeup costs more CPU than a request, so a busy reactor sleeps this long whenever it is idle.
const COALESCING_DELAY: Duration = Duration::from_millis(4);

thread_local! {
    static COALESCING_DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) };
    static SUSPENSION_DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub fn configure_runtime(thread_name: &str, thread_count: usize) -> Builder {
    let mut builder = Builder::new_multi_thread();
    builder
        .worker_threads(thread_count)
        .on_thread_start(|| surge_storage::lower_thread_priority(WorkerPool::API_NICE_VALUE))
        // Idle threads take turns, so those of one burst would stay, each with cold caches.
        .thread_keep_alive(3 * TICK_INTERVAL)
        .thread_name(thread_name)
        .enable_all();
    builder
}

pub fn build_runtime() -> io::Result<Runtime> {
    configure_runtime("api", 1)
        .on_thread_park(|| {
            let now = Some(Instant::now());
            if COALESCING_DEADLINE.get() > now && SUSPENSION_DEADLINE.get() <= now {
                thread::sleep(COALESCING_DELAY);
            }
        })
        .build()
}

/// Makes the calling task's reactor handle several requests per wakeup for `duration`.
pub fn coalesce_wakeups(duration: Duration) {
    COALESCING_DEADLINE.set(Some(Instant::now() + duration));
}

/// Makes the calling task's reactor wake for every request for `duration`, even if it is busy.
pub fn suspend_coalescing(duration: Duration) {
    SUSPENSION_DEADLINE.set(Some(Instant::now() + duration));
}
