//! Injects outages, CPU limits and link rates into node processes. A node runs all other faults itself, on schedule.

use std::{collections::VecDeque, fs, os::unix::fs::FileExt, path::Path, time::Duration};

use anyhow::{Context, Result};
use itertools::Itertools;
use tokio::task::spawn_blocking;

use super::{Endpoint, NodeProcess};
use crate::{
    driver::RunClock,
    record::{FaultRecord, RunTime},
    scenario::FaultKind,
};

/// Period at which the nodes are checked for crashes.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    /// Takes the backup that `FaultKind::OldDisk` restores.
    Prepare,
    Start,
    End,
}

/// Starts and ends the outages of the nodes on this machine.
pub struct FaultInjector<'a> {
    /// Each scheduled time is replaced by the real one when it has passed.
    pub faults: Vec<FaultRecord>,
    is_active: Vec<bool>,
    /// The remaining steps in order, each with its time and the index of its fault.
    steps: VecDeque<(RunTime, usize, Step)>,
    endpoints: &'a [Endpoint],
    nodes: &'a mut [NodeProcess],
}

impl<'a> FaultInjector<'a> {
    /// `endpoints` covers the whole network, of which `nodes` may be a part.
    pub fn new(
        faults: &[FaultRecord],
        endpoints: &'a [Endpoint],
        nodes: &'a mut [NodeProcess],
    ) -> Self {
        let outages = faults.iter().enumerate().filter(|(_, fault)| {
            fault.kind.is_outage() || matches!(fault.kind, FaultKind::SlowCpu | FaultKind::SlowLink)
        });
        let steps = outages.flat_map(|(index, fault)| {
            [
                (fault.start_ms / 2, index, Step::Prepare),
                (fault.start_ms, index, Step::Start),
                (fault.end_ms, index, Step::End),
            ]
        });
        Self {
            steps: steps.sorted_by_key(|step| step.0).collect(),
            faults: faults.to_vec(),
            is_active: vec![false; faults.len()],
            endpoints,
            nodes,
        }
    }

    /// Starts and ends each outage on time. Returns only to describe a node that ended by itself.
    pub async fn run_until_crash(&mut self, clock: RunClock) -> Result<String> {
        loop {
            if let Some(crash) = self.nodes.iter_mut().find_map(NodeProcess::poll_exit) {
                return Ok(crash);
            }
            while let Some((_, index, step)) = self.steps.pop_front_if(|step| step.0 <= clock.now())
            {
                let result = self.run_step(index, step, clock).await;
                result.with_context(|| format!("cannot inject faults[{index}]"))?;
            }
            let remaining = self
                .steps
                .front()
                .map_or(POLL_INTERVAL, |step| clock.get_remaining(step.0));
            tokio::time::sleep(remaining.min(POLL_INTERVAL)).await;
        }
    }

    async fn run_step(&mut self, index: usize, step: Step, clock: RunClock) -> Result<()> {
        match step {
            Step::Prepare => {}
            Step::Start => self.faults[index].start_ms = clock.now(),
            Step::End => self.faults[index].end_ms = clock.now(),
        }
        self.is_active[index] = step == Step::Start;
        let FaultRecord { kind, nodes, .. } = self.faults[index].clone();
        if (step == Step::Start && kind.is_crash())
            || (step, kind) == (Step::Prepare, FaultKind::OldDisk)
        {
            // Suspending all targets first makes them fail, or be copied, at the same instant.
            let processes = self.nodes.iter_mut();
            let mut targets = processes
                .filter(|node| nodes.contains(&node.files.index))
                .collect_vec();
            targets
                .iter_mut()
                .try_for_each(|node| node.set_paused(true))?;
            for node in targets {
                if step == Step::Start {
                    node.kill().await?;
                }
                let data_directory = node.files.data_directory.clone();
                spawn_blocking(move || modify_disk(&data_directory, index, kind, step)).await??;
            }
        }
        self.update_processes()?;
        self.write_link_conditions()
    }

    /// Starts, suspends or resumes each node, as all active faults together demand.
    fn update_processes(&mut self) -> Result<()> {
        for node in 0..self.nodes.len() {
            let faults = self
                .iter_active()
                .filter(|fault| fault.nodes.contains(&self.nodes[node].files.index));
            let (kinds, core_counts): (Vec<_>, Vec<_>) =
                faults.map(|fault| (fault.kind, fault.core_count)).unzip();
            if !kinds.iter().any(|kind| kind.is_crash()) {
                self.nodes[node].ensure_started()?;
                let is_paused = kinds.contains(&FaultKind::Pause);
                self.nodes[node].set_paused(is_paused)?;
                let core_count = core_counts.into_iter().flatten().min_by(f64::total_cmp);
                self.nodes[node].set_cpu_limit(core_count.filter(|_| !is_paused), node)?;
            }
        }
        Ok(())
    }

    fn write_link_conditions(&self) -> Result<()> {
        for process in self.nodes.iter() {
            process
                .files
                .write_partition(self.endpoints, self.iter_active())?;
            process.files.write_link_rate(self.iter_active())?;
        }
        Ok(())
    }

    fn iter_active(&self) -> impl Iterator<Item = &FaultRecord> {
        self.faults
            .iter()
            .zip(&self.is_active)
            .filter_map(|(fault, &is_active)| is_active.then_some(fault))
    }
}

fn modify_disk(
    data_directory: &Path,
    fault_index: usize,
    kind: FaultKind,
    step: Step,
) -> Result<()> {
    let backup_directory = data_directory.with_extension(format!("backup-{fault_index}"));
    // An overlapping fault may have deleted it.
    fs::create_dir_all(data_directory)?;
    if step == Step::Prepare {
        dircpy::copy_dir(data_directory, &backup_directory)?;
    } else if kind.is_disk_loss() {
        fs::remove_dir_all(data_directory)?;
        if kind == FaultKind::OldDisk {
            fs::rename(&backup_directory, data_directory)?;
        }
    } else if kind == FaultKind::CorruptDisk {
        corrupt_files(&data_directory.join("store"))?;
    }
    Ok(())
}

/// Inverts one byte of each file under `directory`, if it exists.
fn corrupt_files(directory: &Path) -> Result<()> {
    /// Journals are preallocated, so only their start is certain to hold data.
    const MAX_OFFSET: u64 = 4_096;
    if !directory.exists() {
        return Ok(());
    }
    for entry in walkdir::WalkDir::new(directory) {
        let entry = entry?;
        let metadata = entry.metadata()?;
        if metadata.is_file() && metadata.len() > 0 {
            let file = fs::File::options()
                .read(true)
                .write(true)
                .open(entry.path())?;
            let (offset, mut byte) = (MAX_OFFSET.min(metadata.len() / 2), [0]);
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[!byte[0]], offset)?;
        }
    }
    Ok(())
}
