//! The driver's small asynchronous tasks, which share the API's runtime.

use std::{
    io,
    path::PathBuf,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use surge_api::Submission;
use surge_consensus::{ChainConfig, Height};
use surge_protocol::Event;
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::{Semaphore, mpsc, watch},
};

use super::{Input, Shared};
use crate::files;

/// Bound on the submissions that the state machine has not answered. As many more may be queued.
pub const MAX_OUTSTANDING_SUBMISSION_COUNT: usize = 8192;
/// Most submissions in one input, which occupies the state machine for a few milliseconds.
pub const MAX_SUBMISSION_BATCH_COUNT: usize = 128;
/// Bounds the events that queries can cause.
const DAMAGE_REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// Time between two checks for damaged objects, and between two requests of their blocks.
const DAMAGE_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// Delay after a check that found a block, because such a check reads every retained manifest.
const DAMAGE_RETRY_DELAY: Duration = Duration::from_mins(5);
/// Time after a signal at which the process exits, even if a thread is still blocked on the disk.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(15);
const PRUNE_INTERVAL: Duration = Duration::from_secs(5);
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(30);
/// The node warns when its clock differs from the median of its peers' by more than this.
const MAX_CLOCK_OFFSET_S: f64 = 0.25;

/// Installs the handlers of SIGINT and SIGTERM, and returns a future that waits for either.
pub fn listen_for_signals() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        tracing::info!("shutting down");
        std::thread::spawn(exit_after_timeout);
    })
}

/// This equals a crash, which loses no acknowledged write.
fn exit_after_timeout() {
    std::thread::sleep(SHUTDOWN_TIMEOUT);
    tracing::error!(
        ?SHUTDOWN_TIMEOUT,
        "the shutdown timed out; exiting without a final sync"
    );
    surge_runtime::log_queue::flush_log();
    std::process::exit(1);
}

pub async fn forward_submissions(shared: Arc<Shared>, mut submissions: mpsc::Receiver<Submission>) {
    let permits = Arc::new(Semaphore::new(MAX_OUTSTANDING_SUBMISSION_COUNT));
    while let Ok(permit) = permits.clone().acquire_owned().await
        && let Some(submission) = submissions.recv().await
    {
        // One input for all that are ready, because each input wakes the state machine's thread.
        let mut batch = vec![(submission, permit)];
        while batch.len() < MAX_SUBMISSION_BATCH_COUNT
            && let Ok(permit) = permits.clone().try_acquire_owned()
            && let Ok(submission) = submissions.try_recv()
        {
            batch.push((submission, permit));
        }
        shared.send_input(Input::Submissions(batch));
    }
}

/// Asks the state machine to repair each confirmed block that the API could not read.
pub async fn forward_damaged_heights(shared: Arc<Shared>, mut heights: watch::Receiver<Height>) {
    while heights.changed().await.is_ok() {
        shared.send_event(Event::BlockDamaged(*heights.borrow_and_update()));
        tokio::time::sleep(DAMAGE_REPORT_INTERVAL).await;
    }
}

/// Keeps requesting each confirmed block in which a compaction or a backup has found damage.
pub async fn repair_damaged_blocks(shared: Arc<Shared>) {
    loop {
        tokio::time::sleep(DAMAGE_CHECK_INTERVAL).await;
        match tokio::task::block_in_place(|| shared.database.list_damaged_heights()) {
            Ok(heights) if heights.is_empty() => continue,
            // The store is being reopened.
            Err(surge_storage::StorageError::Closed) => continue,
            Ok(heights) => {
                for height in heights {
                    tracing::warn!(height, "requesting a damaged block from peers");
                    shared.send_event(Event::BlockDamaged(height));
                    tokio::time::sleep(DAMAGE_CHECK_INTERVAL).await;
                }
            }
            Err(error) => tracing::warn!(%error, "cannot list the damaged blocks"),
        }
        tokio::time::sleep(DAMAGE_RETRY_DELAY).await;
    }
}

/// Keeps deleting the transaction data below the newest `retained_block_count` confirmed blocks.
pub async fn prune_history(shared: Arc<Shared>, retained_block_count: u64) {
    loop {
        if let Err(error) =
            tokio::task::block_in_place(|| shared.database.prune_history(retained_block_count))
        {
            tracing::warn!(%error, "cannot prune the history");
        }
        if let Some(height) = shared.database.take_unreadable_height() {
            shared.send_event(Event::BlockDamaged(height));
        }
        tokio::time::sleep(PRUNE_INTERVAL).await;
    }
}

/// Warns of clock drift, and evolves the KES key on disk.
pub async fn run_maintenance(shared: Arc<Shared>, chain: Arc<ChainConfig>, keys_file: PathBuf) {
    loop {
        tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        let offset_s = shared.metrics.clock_offset_seconds.get();
        if offset_s.abs() > MAX_CLOCK_OFFSET_S {
            tracing::warn!(
                offset_s,
                "the local clock differs from the peers' median; check NTP"
            );
        }
        // Evolution is irreversible, so it follows the confirmed chain and not the local clock.
        let slot = shared.confirmed_slot.load(Ordering::Relaxed);
        if let Err(error) =
            tokio::task::block_in_place(|| files::evolve_key_file(&keys_file, &chain, slot))
        {
            tracing::warn!(%error, "cannot evolve the KES key on disk");
        }
    }
}
