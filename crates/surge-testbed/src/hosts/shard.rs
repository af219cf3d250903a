//! Assigns each row of the load to the host that sends it.

use std::{fs, ops::RangeInclusive, path::Path};

use anyhow::Result;
use surge_consensus::ChainConfig;

use super::record_file::replace_file;
use crate::{
    client::iter_failover_order,
    network::{LOAD_START_MS, get_load_start},
    record::{FaultRecord, RunTime},
    scenario::FaultKind,
    workload::{LoadItem, Workload},
};

/// Another host takes over this long before an outage: long enough for the host's earlier rows to
/// land, since nobody would resubmit them.
const TAKEOVER_LEAD_MS: RunTime = 60_000;
/// It keeps sending this long after the outage, which may be injected late.
const TAKEOVER_LAG_MS: RunTime = 150_000;

/// The assignment of rows to hosts.
#[derive(Clone, Debug)]
pub struct ShardMap {
    node_hosts: Vec<usize>,
    /// By host: the periods in which another host sends its rows.
    takeovers: Vec<Vec<RangeInclusive<RunTime>>>,
}

/// The rows of one host.
#[derive(Clone, Debug)]
pub struct Shard {
    pub map: ShardMap,
    pub host_index: usize,
}

impl Shard {
    /// Returns the signed rows of the shard, and keeps them at `path` for a restart.
    ///
    /// They depend on every earlier row of the whole load. Building those while the run goes on
    /// would take CPU from the host's node.
    pub(super) fn prepare_rows(
        &self,
        workload: &Workload,
        config: &ChainConfig,
        path: &Path,
    ) -> Result<Vec<LoadItem>> {
        if path.exists() {
            return Ok(postcard::from_bytes(&fs::read(path)?)?);
        }
        let mut generator = workload.generate(config, get_load_start(config));
        generator
            .set_filter(|offset_ms, node| self.map.get_host(offset_ms, node) == self.host_index);
        let items: Vec<_> = generator.collect();
        replace_file(path, &postcard::to_stdvec(&items)?)?;
        Ok(items)
    }
}

impl ShardMap {
    /// Assumes that a crash or a pause of a node hits every process on its host.
    pub fn new(node_hosts: Vec<usize>, faults: &[FaultRecord]) -> Self {
        let mut takeovers = vec![Vec::new(); node_hosts.len()];
        for fault in faults
            .iter()
            .filter(|fault| fault.kind.is_crash() || fault.kind == FaultKind::Pause)
        {
            for &node in &fault.nodes {
                takeovers[node_hosts[node]].push(
                    fault.start_ms.saturating_sub(TAKEOVER_LEAD_MS)
                        ..=fault.end_ms + TAKEOVER_LAG_MS,
                );
            }
        }
        Self {
            node_hosts,
            takeovers,
        }
    }

    /// Returns the host of the row's first entry node, so that its requests stay off the peer
    /// link. Around an outage of that host, it is the host to which the row's client fails over.
    pub fn get_host(&self, offset_ms: u64, entry_node: usize) -> usize {
        let scheduled_ms = LOAD_START_MS + offset_ms as RunTime;
        let mut hosts = iter_failover_order(entry_node, self.node_hosts.len())
            .map(|node| self.node_hosts[node]);
        let is_running = |&host: &usize| {
            !self.takeovers[host]
                .iter()
                .any(|period| period.contains(&scheduled_ms))
        };
        hosts
            .find(is_running)
            .unwrap_or(self.node_hosts[entry_node])
    }
}
