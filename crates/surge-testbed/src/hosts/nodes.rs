//! Runs the nodes of one host, and injects their outages.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{
    driver::RunClock,
    process::{self, Endpoint, FaultInjector, NodeFiles, NodeProcess},
    record::FaultRecord,
    scenario::MAX_NODE_COUNT,
};

const SCHEDULE_FILE: &str = "fault-schedule.json";

/// What a host needs to inject outages. `faults` is empty if they come from outside.
#[derive(Serialize, Deserialize)]
pub(super) struct FaultSchedule {
    pub start_time_s: u64,
    pub faults: Vec<FaultRecord>,
    /// Of every node of the network.
    pub endpoints: Vec<Endpoint>,
}

impl FaultSchedule {
    pub fn write(&self, directory: &Path) -> Result<()> {
        surge_client::write_json(&directory.join(SCHEDULE_FILE), self)
    }

    fn read(directory: &Path) -> Result<Self> {
        let path = directory.join(SCHEDULE_FILE);
        let decode_file = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        decode_file().with_context(|| format!("cannot read {}", path.display()))
    }
}

/// Runs every node that has files in `directory`, until SIGINT or SIGTERM.
pub async fn run_nodes(directory: &Path) -> Result<()> {
    let shutdown = process::listen_for_shutdown()?;
    let _lock = process::lock_directory(directory)?;
    let files = (0..MAX_NODE_COUNT)
        .map(|index| NodeFiles::new(directory, index))
        .filter(|files| files.config_file.exists())
        .collect_vec();
    ensure!(
        !files.is_empty(),
        "{} holds no node; run `surge hosts genesis` first",
        directory.display()
    );
    let schedule = FaultSchedule::read(directory)?;
    let mut nodes: Vec<_> = files.into_iter().map(NodeProcess::start).try_collect()?;
    let result = tokio::select! {
        result = inject_outages(schedule, &mut nodes) => result,
        () = shutdown => Ok(()),
    };
    process::stop_nodes(&mut nodes).await.and(result)
}

/// Returns only on an error. Logs each node that ends by itself.
async fn inject_outages(mut schedule: FaultSchedule, nodes: &mut [NodeProcess]) -> Result<()> {
    let clock = RunClock {
        start_time_s: schedule.start_time_s,
    };
    // A host that restarts must not repeat the outages that are over.
    schedule.faults.retain(|fault| fault.end_ms > clock.now());
    let mut injector = FaultInjector::new(&schedule.faults, &schedule.endpoints, nodes);
    loop {
        let crash = injector.run_until_crash(clock).await?;
        tracing::warn!("{crash}");
    }
}
