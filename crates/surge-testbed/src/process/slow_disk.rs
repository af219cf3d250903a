//! Delays the syncs of a node process, for `slow_disk`.

use std::{thread, time::Duration};

use surge_consensus::ChainConfig;

use crate::{driver::RunClock, record::FaultRecord};

/// Blocks for the duration of one sync under those of `faults` that are active now.
pub fn delay_sync(config: &ChainConfig, faults: &[FaultRecord]) {
    let start_time_s = Duration::from_micros(config.start_time.0).as_secs();
    let now_ms = RunClock { start_time_s }.now();
    let active_faults = faults
        .iter()
        .filter(|fault| (fault.start_ms..fault.end_ms).contains(&now_ms));
    if let Some(sync_ms) = active_faults.filter_map(|fault| fault.sync_ms).max() {
        thread::sleep(Duration::from_millis(sync_ms));
    }
}
