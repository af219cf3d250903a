//! Runs a scenario on real node processes on this machine, or against nodes on other hosts.

mod sizing;
mod stalled_clients;

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};

use crate::{
    checker::{Promise, ReplaySummary, check_history, check_live_chain},
    client::{Client, Progress, is_honest},
    driver::{HttpDriver, LoadSource, NodeApi, RunClock, get_unix_time_s},
    hosts::apply_fault_times,
    network::{LOAD_START_MS, NetworkPlan},
    process::{self, Endpoint, FaultInjector, NetworkLayout, NodeFiles, NodeProcess},
    record::{FaultRecord, Mode, RunRecord, Violation},
    report::{Report, write_report},
};
pub use sizing::create_builtin_scenario;

/// The subdirectory of the output directory that holds the nodes' files.
pub const NETWORK_DIRECTORY: &str = "network";
/// Marks a network directory as one that a later run may delete.
const MARKER_FILE: &str = "created-by-surge-bench";

/// Starts the nodes, sends the load, injects the faults, drains, checks and writes the report.
/// Calls `on_progress` every second.
pub async fn run_bench(
    plan: &NetworkPlan,
    output_directory: &Path,
    on_progress: impl FnMut(Progress),
) -> Result<Report> {
    let shutdown = process::listen_for_shutdown()?;
    let _lock = process::lock_directory(output_directory)?;
    let directory = output_directory.join(NETWORK_DIRECTORY);
    reset_directory(&directory)?;
    sizing::check_free_space(plan, &directory)?;

    let endpoints =
        process::allocate_loopback_endpoints(plan.nodes.iter().map(|node| node.region))?;
    let clock = RunClock {
        start_time_s: get_unix_time_s() + sizing::estimate_start_duration_s(plan),
    };
    let layout = NetworkLayout {
        directory: &directory,
        settings: &plan.scenario.network,
        endpoints: &endpoints,
        is_emulated: true,
    };
    layout.write_plan(plan, clock.start_time_s, 0..endpoints.len())?;
    stalled_clients::configure_token(&plan.faults, &directory)?;
    let start_node = |index| NodeProcess::start(NodeFiles::new(&directory, index));
    let mut nodes = (0..endpoints.len())
        .map(start_node)
        .collect::<Result<Vec<_>>>()?;

    let injector = FaultInjector::new(&plan.faults, &endpoints, &mut nodes);
    let result = tokio::select! {
        result = run_and_check(plan, clock, &endpoints, injector, None, on_progress) => result,
        () = shutdown => Err(process::Interrupted.into()),
    };
    process::stop_nodes(&mut nodes).await?;

    let (record, violations) = result?;
    let report = write_report(plan, &record, violations, output_directory)?;
    if report.has_passed() {
        for node in &nodes {
            fs::remove_dir_all(&node.files.data_directory)?;
        }
    }
    Ok(report)
}

/// Like [`run_bench`], but `surge hosts start` runs the nodes at `endpoints` and injects their faults.
/// Once the load has drained, it reads from `fault_times_file` when faults from outside took place.
pub async fn run_remote_bench(
    plan: &NetworkPlan,
    start_time_s: u64,
    endpoints: &[Endpoint],
    fault_times_file: Option<&Path>,
    output_directory: &Path,
    on_progress: impl FnMut(Progress),
) -> Result<Report> {
    let clock = RunClock { start_time_s };
    ensure!(
        clock.now() < LOAD_START_MS,
        "--start-time {start_time_s} was {} ms ago, but the load starts {LOAD_START_MS} ms after it",
        clock.now()
    );
    let _lock = process::lock_directory(output_directory)?;
    if let Some(path) = fault_times_file {
        read_fault_times(plan, clock, path)?;
    }
    let injector = FaultInjector::new(&plan.faults, endpoints, &mut []);
    let (record, violations) = run_and_check(
        plan,
        clock,
        endpoints,
        injector,
        fault_times_file,
        on_progress,
    )
    .await?;
    write_report(plan, &record, violations, output_directory)
}

async fn run_and_check(
    plan: &NetworkPlan,
    clock: RunClock,
    endpoints: &[Endpoint],
    mut injector: FaultInjector<'_>,
    fault_times_file: Option<&Path>,
    on_progress: impl FnMut(Progress),
) -> Result<(RunRecord, Vec<Violation>)> {
    let mut apis = NodeApi::connect_all(endpoints.iter().map(Endpoint::api_url))?;
    for &node in stalled_clients::iter_faults(&plan.faults).flat_map(|fault| &fault.nodes) {
        apis[node] = NodeApi::connect(
            &endpoints[node].api_url(),
            Some(stalled_clients::LOAD_TOKEN),
        )?;
    }
    let _connections = stalled_clients::spawn_connections(&plan.faults, endpoints, clock)?;
    let load = LoadSource::Generated {
        workload: plan.workload.clone(),
        config: plan.create_genesis(clock.start_time_s).build_config()?,
    };
    let driver = HttpDriver::start(Client::new(plan), clock, load, apis.clone(), 0..apis.len())?;
    let (mut record, mut violations) = run_load(driver, &mut injector, on_progress).await?;
    match fault_times_file.map(|path| read_fault_times(plan, clock, path)) {
        Some(Ok(faults)) => record.faults = faults,
        // The record of a long run is worth more than these times.
        Some(Err(error)) => violations.push(Violation {
            promise: Promise::CompleteRecord.into(),
            evidence: format!("{error:#}"),
        }),
        None => {}
    }
    let replay = replay_chain(plan, &record, apis).await?;
    record.replayed_blocks = replay.blocks;
    violations.extend(check_history(plan, &record));
    violations.extend(stalled_clients::check_answer_times(&record));
    violations.extend(replay.violations);
    Ok((record, violations))
}

/// Returns the faults of `plan` with the times in the file at `path`.
fn read_fault_times(plan: &NetworkPlan, clock: RunClock, path: &Path) -> Result<Vec<FaultRecord>> {
    let read_faults = || {
        let times: Vec<_> = fs::read_to_string(path)?
            .split_whitespace()
            .map(str::parse)
            .collect::<Result<_>>()?;
        apply_fault_times(plan.faults.clone(), &times, clock)
    };
    read_faults().with_context(|| format!("cannot read the fault times in {}", path.display()))
}

/// Runs until the load has drained, or until a node crashes.
async fn run_load(
    mut driver: HttpDriver,
    injector: &mut FaultInjector<'_>,
    mut on_progress: impl FnMut(Progress),
) -> Result<(RunRecord, Vec<Violation>)> {
    let clock = driver.clock;
    let drain_load = async {
        while !driver.is_drained() {
            driver.run_until_tick().await;
            on_progress(driver.client.get_progress(clock.now()));
        }
    };
    let mut violations = Vec::new();
    tokio::select! {
        () = drain_load => {}
        crash = injector.run_until_crash(clock) => violations.push(Violation { promise: "no_crash", evidence: crash? }),
    }
    driver.query_final_statuses().await;
    let record = RunRecord {
        faults: injector.faults.clone(),
        host_cpu_fraction: driver.cpu.get_peak_fraction(),
        ..driver
            .client
            .finish(Mode::Processes, clock.start_time_s, clock.now())
    };
    Ok((record, violations))
}

/// Replays the confirmed chain of the honest nodes that still serve.
async fn replay_chain(
    plan: &NetworkPlan,
    record: &RunRecord,
    apis: Vec<NodeApi>,
) -> Result<ReplaySummary> {
    let mut sources = Vec::new();
    for (node, api) in apis.into_iter().enumerate() {
        if is_honest(&record.faults, node)
            && api.get_status().await.is_ok_and(|status| status.synced)
        {
            sources.push(api);
        }
    }
    let genesis = plan.create_genesis(record.start_time_s);
    check_live_chain(&genesis, &sources, Some(record)).await
}

/// Deletes the nodes of an earlier run, and nothing else.
fn reset_directory(directory: &Path) -> Result<()> {
    let marker = directory.join(MARKER_FILE);
    if directory.exists() {
        ensure!(
            marker.exists(),
            "{} exists and is not from an earlier run; choose another --output-dir",
            directory.display()
        );
        fs::remove_dir_all(directory)
            .with_context(|| format!("cannot delete {}", directory.display()))?;
    }
    fs::create_dir(directory)
        .and_then(|()| fs::write(marker, ""))
        .with_context(|| format!("cannot create {}", directory.display()))
}
