//! Sends one host's shard of the load, observes its nodes and saves what it sees.
//!
//! The load is signed in advance, so it cannot have `[load.exchange]`, does not suit an overload,
//! and needs a minute or two before the start time. Three hosts hold each row. A backup takes over
//! about 4 s after a failure, and latency still counts from the scheduled time. After a power loss,
//! `hosts start` and `hosts load` resume.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::Result;
use surge_client::NodeApi;
use surge_crypto::Hash32;
use tokio::task::spawn_blocking;

use super::{
    Deployment, failover::Failover, record_file::HostRecord, shard::ShardMap, status::HostStatus,
};
use crate::{
    client::{Client, Progress},
    driver::{HttpDriver, LoadSource, RunClock},
    process::{self, Endpoint},
    record::{NodeEvent, NodeEventKind, RunTime},
};

/// Under the host's directory: the full record from which a restart resumes, and the status line.
pub(super) const STATE_DIRECTORY: &str = "load";
const STATE_FILE: &str = "state";
const STATUS_INTERVAL_TICKS: usize = 5;
const SAVE_INTERVAL_MS: RunTime = 5_000;
/// Saves are further apart by a millisecond per this many rows, which keeps the cost
/// of saving near 1% of a core.
const ROWS_PER_SAVE_DELAY_MS: usize = 20;
/// Period at which the reduced record is written while the run goes on.
const EXPORT_INTERVAL_MS: RunTime = 30_000;
const FAST_COMPRESSION: i32 = 3;
const BEST_COMPRESSION: i32 = 19;

/// The options of `surge hosts load`.
#[derive(Clone, Debug)]
pub struct LoadOptions {
    pub host_index: usize,
    pub start_time_s: u64,
    pub directory: PathBuf,
    /// Receives the reduced record.
    pub record_file: PathBuf,
}

impl LoadOptions {
    fn clock(&self) -> RunClock {
        RunClock {
            start_time_s: self.start_time_s,
        }
    }
}

/// Runs the host's clients until they have drained. Resumes the state of an earlier process.
pub async fn run_load(
    deployment: &Deployment,
    options: &LoadOptions,
    mut on_progress: impl FnMut(Progress),
) -> Result<()> {
    anyhow::ensure!(
        !deployment.plan.workload.has_exchange(),
        "load.exchange reacts to pending feeds, so it cannot be signed in advance; send it with `surge hosts bench`"
    );
    let state_directory = options.directory.join(STATE_DIRECTORY);
    let _lock = process::lock_directory(&state_directory)?;
    let state_file = state_directory.join(STATE_FILE);
    let hosts = &deployment.hosts;
    let nodes = hosts.get_nodes(options.host_index)?;
    let shard_map = ShardMap::new(&hosts.list_node_hosts());
    let mut failover = Failover::bind(
        hosts,
        shard_map.clone(),
        options.host_index,
        options.clock(),
    )?;
    HostStatus::Preparing.write(&options.directory)?;
    let (mut driver, genesis_hash) = start_driver(deployment, options, &shard_map, &state_file)?;
    let create_record = |driver: &HttpDriver, is_complete| HostRecord {
        genesis_hash,
        start_time_s: options.start_time_s,
        host_index: options.host_index,
        end_ms: driver.clock.now(),
        is_complete,
        cpu_fraction: driver.cpu.get_peak_fraction(),
        history: driver.client.get_history(),
    };
    let (mut next_save_ms, mut next_export_ms) = (0, 0);
    let mut status_ticks = (0..STATUS_INTERVAL_TICKS).cycle();
    let mut save = spawn_blocking(|| Ok(()));
    while !driver.is_drained() {
        driver.wait_for_tick().await;
        failover.handle_tick(&mut driver.client)?;
        driver.handle_tick();
        if status_ticks.next() == Some(0) {
            HostStatus::measure(&driver, nodes.clone()).write(&options.directory)?;
        }
        let now = driver.clock.now();
        let progress = driver.client.get_progress(now);
        if now >= next_save_ms && save.is_finished() {
            save.await??;
            next_save_ms = now
                + SAVE_INTERVAL_MS
                + (progress.submitted_count / ROWS_PER_SAVE_DELAY_MS) as RunTime;
            let record_file = (now >= next_export_ms).then(|| {
                next_export_ms = now + EXPORT_INTERVAL_MS;
                options.record_file.clone()
            });
            let (record, state_file) = (create_record(&driver, false), state_file.clone());
            save = spawn_blocking(move || save_record(record, &state_file, record_file.as_deref()));
        }
        on_progress(progress);
    }
    save.await??;
    driver.query_final_statuses().await;
    save_record(
        create_record(&driver, true),
        &state_file,
        Some(&options.record_file),
    )?;
    HostStatus::Complete.write(&options.directory)
}

fn start_driver(
    deployment: &Deployment,
    options: &LoadOptions,
    shard_map: &ShardMap,
    state_file: &Path,
) -> Result<(HttpDriver, Hash32)> {
    let Deployment { plan, hosts } = deployment;
    let nodes = hosts.get_nodes(options.host_index)?;
    let config = plan.create_genesis(options.start_time_s).build_config()?;
    let genesis_hash = config.genesis_hash;
    let mut client = Client::new(plan);
    client.active_entry_nodes = Some(BTreeSet::new());
    let mut stored_rows = Vec::new();
    if state_file.exists() {
        let record = HostRecord::read(state_file)?;
        record.check_genesis(genesis_hash)?;
        stored_rows = client.restore_history(record.history);
        // The nodes may have failed with the earlier process.
        let event = NodeEvent {
            at_ms: options.clock().now(),
            kind: NodeEventKind::Unreachable,
        };
        nodes
            .clone()
            .for_each(|node| client.handle_node_event(node, event));
    }
    let load = LoadSource::Prepared(shard_map.prepare_rows(
        options.host_index,
        &plan.workload,
        &config,
        &state_file.with_file_name(format!("rows-{genesis_hash}")),
    )?);
    let apis = NodeApi::connect_all(
        deployment
            .resolve_endpoints()?
            .iter()
            .map(Endpoint::api_url),
    )?;
    let mut driver = HttpDriver::start(client, options.clock(), load, apis, nodes)?;
    driver.stored_rows = stored_rows.into();
    Ok((driver, genesis_hash))
}

fn save_record(
    mut record: HostRecord,
    state_file: &Path,
    record_file: Option<&Path>,
) -> Result<()> {
    record.write(state_file, FAST_COMPRESSION)?;
    if let Some(path) = record_file {
        record.history.reduce();
        record.write(
            path,
            if record.is_complete {
                BEST_COMPRESSION
            } else {
                FAST_COMPRESSION
            },
        )?;
    }
    Ok(())
}
