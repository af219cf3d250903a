//! A client of a node's HTTP API, and the files that it signs with. The operator commands and the
//! testbed share it.

pub mod key_file;

mod files;
mod node_api;

use anyhow::Result;

pub use self::{
    files::{replace_file, write_json},
    node_api::{NodeApi, REQUEST_TIMEOUT, UnknownOrder, UnknownOutcome},
};

/// Upper bound on the threads that send requests, so that the nodes keep most of a large machine.
const MAX_WORKER_THREAD_COUNT: usize = 4;

/// Runs `future` on the main thread, with worker threads for the tasks that it spawns.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let thread_count = std::thread::available_parallelism()?
        .get()
        .min(MAX_WORKER_THREAD_COUNT);
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .enable_all()
        .build()?
        .block_on(future)
}
