//! Node processes on this machine: their files, ports and lifetimes.

mod child;
#[cfg(target_os = "linux")]
mod cpu_limit;
mod faults;
mod files;
mod ports;
mod slow_disk;

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

pub use child::{NodeProcess, exit_with_parent, log_exits, stop_nodes};
pub use faults::FaultInjector;
pub use files::{
    Endpoint, NetworkLayout, NodeFiles, get_listen_address, lock_directory, write_transient_json,
};
pub use ports::allocate_loopback_endpoints;
pub(crate) use ports::probe_port;
pub use slow_disk::delay_sync;

/// Starts to catch SIGINT and SIGTERM, and returns a future that ends at the first of them.
pub fn listen_for_shutdown() -> Result<impl Future<Output = ()>> {
    let mut interrupts = signal(SignalKind::interrupt())?;
    let mut terminations = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupts.recv() => {}
            _ = terminations.recv() => {}
        }
    })
}

/// A run ended early because of SIGINT or SIGTERM.
#[derive(Debug, thiserror::Error)]
#[error("interrupted by a signal")]
pub struct Interrupted;
