//! Fits a run to this machine: the built-in scenario, disk space and start-up time.

use std::{num::NonZeroUsize, path::Path, thread};

use anyhow::{Result, ensure};

use crate::{network::NetworkPlan, scenario::Scenario};

/// Disk bytes that a node needs per payload byte, with indexes and room for compaction.
const DISK_BYTES_PER_PAYLOAD_BYTE: f64 = 1.5;
/// Disk bytes that a node needs regardless of the load.
const FIXED_DISK_BYTES: f64 = 100e6;
/// Memory that the built-in scenario allows for each node.
const NODE_MEMORY_BYTES: u64 = 700 << 20;

/// Returns a short surge, with as many nodes and transactions as this machine can run.
pub fn create_builtin_scenario(override_settings: impl FnOnce(&mut Scenario)) -> Result<Scenario> {
    let mut system = sysinfo::System::new()?;
    system.refresh_memory();
    let memory_limit = system
        .cgroup_limits()
        .map_or(u64::MAX, |limits| limits.total_memory);
    let max_node_count = system.available_memory().min(memory_limit) / NODE_MEMORY_BYTES;
    let node_count = count_cores().min(max_node_count as usize).clamp(4, 20);
    let scale = count_cores().min(4) as f64 / 4.0;
    let text = format!(
        include_str!("builtin.toml.in"),
        node_count = node_count,
        tx_per_s = 1_820.0 * scale,
        urgent_tx_per_s = 30.0 * scale
    );
    Scenario::parse(&text, override_settings)
}

/// Returns the seconds that the nodes need to load the genesis.
pub(super) fn estimate_start_duration_s(plan: &NetworkPlan) -> u64 {
    const OUTPUTS_PER_S: usize = 100_000;
    let load_s = plan.scenario.load.idle_output_count as usize / OUTPUTS_PER_S;
    1 + (2 * plan.nodes.len() / count_cores() + load_s * plan.nodes.len().div_ceil(count_cores()))
        as u64
}

pub(super) fn check_free_space(plan: &NetworkPlan, directory: &Path) -> Result<()> {
    // Under overload, a node stores no more than its link can carry.
    let link_bytes =
        plan.scenario.network.link_mbit_s * 125.0 * f64::from(plan.load_end_ms() + 60_000);
    let payload_bytes = link_bytes.min(plan.workload.total_bytes() as f64);
    let required_bytes =
        plan.nodes.len() as f64 * (FIXED_DISK_BYTES + DISK_BYTES_PER_PAYLOAD_BYTE * payload_bytes);
    let file_system = rustix::fs::statvfs(directory)?;
    let free_bytes = file_system.f_bavail as f64 * file_system.f_frsize as f64;
    ensure!(
        required_bytes <= free_bytes,
        "{} nodes need about {:.1} GB for this load, but {} has {:.1} GB free; lower --node-count or choose another --output-dir",
        plan.nodes.len(),
        required_bytes / 1e9,
        directory.display(),
        free_bytes / 1e9
    );
    Ok(())
}

fn count_cores() -> usize {
    thread::available_parallelism().map_or(1, NonZeroUsize::get)
}
