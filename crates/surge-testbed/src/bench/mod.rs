//! Runs a scenario on real node processes on this machine, or against nodes on other hosts.

mod sizing;
mod stalled_clients;

use std::{fs, path::Path, pin::pin, time::Duration};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use surge_client::NodeApi;
use surge_runtime::clock::get_unix_time_s;

use crate::{
    checker::{Promise, ReplaySummary, check_history, check_live_chain},
    client::{Client, Progress, is_honest},
    driver::{HttpDriver, LoadSource, RunClock},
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
/// Time for which the replay repeats a request that times out or is answered with `Retry-After`.
const REPLAY_RETRY_TIMEOUT: Duration = Duration::from_secs(30);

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

    let mut endpoints =
        process::allocate_loopback_endpoints(plan.nodes.iter().map(|node| node.region))?;
    let members = &plan.scenario.network.gateway_pool_nodes;
    let pool_endpoints = process::allocate_loopback_endpoints(members.iter().map(|_| 0))?;
    for (index, pool_endpoint) in members.iter().zip(pool_endpoints) {
        endpoints[*index].gateway_pool_address = Some(pool_endpoint.address);
    }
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
    layout.write_gateway_pool()?;
    stalled_clients::configure_token(&plan.faults, &directory)?;
    let start_node = |index| NodeProcess::start(NodeFiles::new(&directory, index));
    let mut nodes = (0..endpoints.len())
        .map(start_node)
        .collect::<Result<Vec<_>>>()?;

    let injector = FaultInjector::new(&plan.faults, &endpoints, &mut nodes);
    let run = Run {
        plan,
        clock,
        endpoints: &endpoints,
        fault_times_file: None,
        output_directory,
    };
    // A signal from the terminal also ends the nodes, so their last moments would only mislead.
    let result = tokio::select! {
        result = run.run_and_report(injector, std::future::pending(), on_progress) => result,
        () = shutdown => Err(process::Interrupted.into()),
    };
    process::stop_nodes(&mut nodes).await?;

    let report = result?;
    if report.has_passed() {
        for node in &nodes {
            fs::remove_dir_all(&node.files.data_directory)?;
        }
    }
    Ok(report)
}

/// Like [`run_bench`], but `surge hosts start` runs the nodes at `endpoints` and injects their faults.
/// Once the load has drained, it reads from `fault_times_file` when faults from outside took place.
/// SIGINT or SIGTERM ends the run with an unchecked report.
pub async fn run_remote_bench(
    plan: &NetworkPlan,
    start_time_s: u64,
    endpoints: &[Endpoint],
    fault_times_file: Option<&Path>,
    output_directory: &Path,
    on_progress: impl FnMut(Progress),
) -> Result<Report> {
    let shutdown = process::listen_for_shutdown()?;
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
    let run = Run {
        plan,
        clock,
        endpoints,
        fault_times_file,
        output_directory,
    };
    run.run_and_report(injector, shutdown, on_progress).await
}

/// A run whose nodes have been started.
struct Run<'a> {
    plan: &'a NetworkPlan,
    clock: RunClock,
    endpoints: &'a [Endpoint],
    fault_times_file: Option<&'a Path>,
    output_directory: &'a Path,
}

impl Run<'_> {
    /// Writes the report before the checks and again after them, so that their failure loses no
    /// figure. If `shutdown` ends first, the report stays unchecked.
    async fn run_and_report(
        &self,
        mut injector: FaultInjector<'_>,
        shutdown: impl Future<Output = ()>,
        on_progress: impl FnMut(Progress),
    ) -> Result<Report> {
        let Self {
            plan,
            clock,
            endpoints,
            output_directory,
            ..
        } = *self;
        let apis = self.connect_apis()?;
        let _connections = stalled_clients::spawn_connections(&plan.faults, endpoints, clock)?;
        let load = LoadSource::Generated {
            workload: plan.workload.clone(),
            config: plan.create_genesis(clock.start_time_s).build_config()?,
        };
        let mut driver =
            HttpDriver::start(Client::new(plan), clock, load, apis.clone(), 0..apis.len())?;
        let mut shutdown = pin!(shutdown);
        let (mut violations, is_interrupted) = tokio::select! {
            violations = run_load(&mut driver, &mut injector, on_progress) => (violations?, false),
            () = &mut shutdown => (Vec::new(), true),
        };
        let mut record = RunRecord {
            faults: injector.faults.clone(),
            host_cpu_fraction: driver.cpu.get_peak_fraction(),
            ..driver
                .into_client()
                .finish(Mode::Processes, clock.start_time_s, clock.now())
        };
        match self
            .fault_times_file
            .map(|path| read_fault_times(plan, clock, path))
        {
            Some(Ok(faults)) => record.faults = faults,
            Some(Err(error)) => violations.push(create_inconclusive_check(format!("{error:#}"))),
            None => {}
        }
        let unchecked = create_inconclusive_check("the run ended before its checks".into());
        let unchecked_violations = violations.iter().cloned().chain([unchecked]).collect();
        let unchecked_report = write_report(plan, &record, unchecked_violations, output_directory)?;
        if is_interrupted {
            return Ok(unchecked_report);
        }
        let replay = tokio::select! {
            replay = replay_chain(plan, &record, apis) => replay,
            () = shutdown => return Ok(unchecked_report),
        };
        let replay = replay.unwrap_or_else(|error| {
            violations.push(create_inconclusive_check(format!(
                "the replay failed: {error:#}"
            )));
            ReplaySummary::default()
        });
        record.replayed_blocks = replay.blocks;
        violations.extend(check_history(plan, &record));
        violations.extend(stalled_clients::check_answer_times(&record));
        violations.extend(replay.violations);
        let report = Report::new(plan, &record, violations);
        report.write_files(output_directory)?;
        Ok(report)
    }

    fn connect_apis(&self) -> Result<Vec<NodeApi>> {
        let mut apis = NodeApi::connect_all(self.endpoints.iter().map(Endpoint::api_url))?;
        for &node in stalled_clients::iter_faults(&self.plan.faults).flat_map(|fault| &fault.nodes)
        {
            apis[node] = NodeApi::connect(
                &self.endpoints[node].api_url(),
                Some(stalled_clients::LOAD_TOKEN),
            )?;
        }
        Ok(apis)
    }
}

fn create_inconclusive_check(evidence: String) -> Violation {
    Violation {
        promise: Promise::CompleteRecord.into(),
        evidence,
    }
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
    driver: &mut HttpDriver,
    injector: &mut FaultInjector<'_>,
    mut on_progress: impl FnMut(Progress),
) -> Result<Vec<Violation>> {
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
    Ok(violations)
}

/// Replays the confirmed chain of the honest nodes that still serve and do not prune.
async fn replay_chain(
    plan: &NetworkPlan,
    record: &RunRecord,
    apis: Vec<NodeApi>,
) -> Result<ReplaySummary> {
    let probe_source = async |(node, api): (usize, NodeApi)| {
        let is_source = is_honest(&record.faults, node)
            && plan
                .scenario
                .network
                .get_retained_block_count(node)
                .is_none()
            && api.get_status().await.is_ok_and(|status| status.synced);
        is_source.then(|| api.with_retry_timeout(REPLAY_RETRY_TIMEOUT))
    };
    let sources = join_all(apis.into_iter().enumerate().map(probe_source)).await;
    let sources = Vec::from_iter(sources.into_iter().flatten());
    ensure!(
        !sources.is_empty(),
        "no honest node that keeps all blocks is synced"
    );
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
