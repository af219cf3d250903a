//! Injects outages into node processes. A node runs all other faults itself, on schedule.

use std::time::Duration;

use anyhow::{Context, Result};
use itertools::Itertools;

use crate::{
    driver::RunClock,
    process::{Endpoint, NodeProcess, write_json},
    record::FaultRecord,
    scenario::FaultKind,
};

/// Period at which the nodes are checked for crashes.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct FaultInjector<'a> {
    /// Each scheduled time is replaced by the real one when it has passed.
    pub faults: Vec<FaultRecord>,
    is_active: Vec<bool>,
    endpoints: &'a [Endpoint],
    nodes: &'a mut [NodeProcess],
}

impl<'a> FaultInjector<'a> {
    pub fn new(
        faults: &[FaultRecord],
        endpoints: &'a [Endpoint],
        nodes: &'a mut [NodeProcess],
    ) -> Self {
        Self {
            faults: faults.to_vec(),
            is_active: vec![false; faults.len()],
            endpoints,
            nodes,
        }
    }

    /// Starts and ends each outage on time. Returns only to describe a node that ended by itself.
    pub async fn run_until_crash(&mut self, clock: RunClock) -> Result<String> {
        let outages = self
            .faults
            .iter()
            .enumerate()
            .filter(|(_, fault)| fault.kind.is_outage());
        let steps = outages.flat_map(|(index, fault)| {
            [(fault.start_ms, index, true), (fault.end_ms, index, false)]
        });
        let mut steps = steps.sorted_by_key(|step| step.0).peekable();
        loop {
            if let Some(crash) = self.nodes.iter_mut().find_map(NodeProcess::poll_exit) {
                return Ok(crash);
            }
            while let Some((_, index, is_active)) = steps.next_if(|step| step.0 <= clock.now()) {
                let fault = &mut self.faults[index];
                *(if is_active {
                    &mut fault.start_ms
                } else {
                    &mut fault.end_ms
                }) = clock.now();
                self.is_active[index] = is_active;
                self.apply_step(index)
                    .await
                    .with_context(|| format!("cannot inject faults[{index}]"))?;
            }
            let remaining = steps
                .peek()
                .map_or(POLL_INTERVAL, |step| clock.get_remaining(step.0));
            tokio::time::sleep(remaining.min(POLL_INTERVAL)).await;
        }
    }

    /// Brings the targets of one fault into the state that all active faults demand together.
    async fn apply_step(&mut self, index: usize) -> Result<()> {
        let fault = self.faults[index].clone();
        if fault.kind == FaultKind::Partition {
            return self.write_partitions();
        }
        for &node in &fault.nodes {
            let faults = self
                .iter_active()
                .filter(|fault| fault.nodes.contains(&node));
            let kinds: Vec<_> = faults.map(|fault| fault.kind).collect();
            let process = &mut self.nodes[node];
            if kinds.iter().any(|kind| kind.is_crash()) {
                // Suspending all targets first makes them fail at the same instant.
                process.set_paused(true)?;
            } else {
                process.ensure_started()?;
                process.set_paused(kinds.contains(&FaultKind::Pause))?;
            }
        }
        if fault.kind.is_crash() && self.is_active[index] {
            for &node in &fault.nodes {
                self.nodes[node].kill().await?;
                let data_directory = &self.nodes[node].files.data_directory;
                if fault.kind == FaultKind::WipeDisk && data_directory.exists() {
                    tokio::fs::remove_dir_all(data_directory).await?;
                }
            }
        }
        Ok(())
    }

    fn write_partitions(&self) -> Result<()> {
        for (node, process) in self.nodes.iter().enumerate() {
            let is_cut_off = |peer: &usize| {
                let mut partitions = self
                    .iter_active()
                    .filter(|fault| fault.kind == FaultKind::Partition);
                partitions.any(|fault| fault.nodes.contains(&node) != fault.nodes.contains(peer))
            };
            let peers = (0..self.nodes.len()).filter(is_cut_off);
            let addresses: Vec<_> = peers.map(|peer| self.endpoints[peer].address).collect();
            write_json(&process.files.partition_file, &addresses)?;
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
