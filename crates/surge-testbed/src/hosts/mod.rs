//! Runs a scenario on many hosts, without a coordinator.
//!
//! Every host derives the same [`Deployment`] from the scenario and the host list. It writes the
//! files of its own nodes, sends its shard of the load and saves a compact record. The records
//! merge into the usual report.

mod election;
mod failover;
mod host_list;
mod load;
mod merge;
mod nodes;
mod record_file;
mod shard;
mod status;

use std::{fs, path::Path};

use anyhow::{Result, ensure};
use surge_crypto::Hash32;

use crate::{
    network::NetworkPlan,
    process::{self, Endpoint, NetworkLayout},
    scenario::Scenario,
};
pub use host_list::HostList;
pub use load::{LoadOptions, run_load};
pub(crate) use merge::apply_fault_times;
pub use merge::{FaultTimes, merge_records};
use nodes::FaultSchedule;
pub use nodes::run_nodes;
pub use status::read_status;

/// A scenario placed on hosts.
pub struct Deployment {
    pub plan: NetworkPlan,
    pub hosts: HostList,
}

impl Deployment {
    /// Reads both files. The host list overrides the scenario's node count, and its regions if it has any.
    pub fn load(
        scenario_file: &Path,
        hosts_file: &Path,
        override_settings: impl FnOnce(&mut Scenario),
    ) -> Result<Self> {
        let hosts = HostList::load(hosts_file)?;
        let plan = NetworkPlan::load(scenario_file, |scenario| {
            override_settings(scenario);
            scenario.network.node_regions = hosts.list_node_regions();
            scenario.network.node_count = hosts.list_node_hosts().len();
        })?;
        Ok(Self { plan, hosts })
    }

    /// Returns the endpoint of each node.
    pub fn resolve_endpoints(&self) -> Result<Vec<Endpoint>> {
        let nodes = self
            .plan
            .nodes
            .iter()
            .zip(self.hosts.resolve_node_addresses()?);
        Ok(nodes
            .map(|(node, address)| Endpoint {
                gateway_pool_address: None,
                address,
                region: node.region,
            })
            .collect())
    }

    /// Writes the genesis, and the keys and configurations of the nodes of `host_index` or of all
    /// hosts. Returns the genesis hash, which is the same on every host.
    ///
    /// If `is_emulated`, the nodes emulate their links, and [`run_nodes`] injects their outages.
    pub fn write_files(
        &self,
        directory: &Path,
        start_time_s: u64,
        host_index: Option<usize>,
        is_emulated: bool,
    ) -> Result<Hash32> {
        let nodes = match host_index {
            Some(index) => self.hosts.get_nodes(index)?,
            None => 0..self.plan.nodes.len(),
        };
        ensure!(
            !fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some()),
            "--dir {} is not empty; each run needs a new directory",
            directory.display()
        );
        self.plan.scenario.network.check_no_gateway_pool()?;
        let endpoints = &self.resolve_endpoints()?;
        let _lock = process::lock_directory(directory)?;
        let layout = NetworkLayout {
            directory,
            settings: &self.plan.scenario.network,
            endpoints,
            is_emulated,
        };
        let config = layout.write_plan(&self.plan, start_time_s, nodes)?;
        let schedule = FaultSchedule {
            start_time_s,
            faults: if is_emulated {
                self.plan.faults.clone()
            } else {
                Vec::new()
            },
            endpoints: endpoints.clone(),
        };
        schedule.write(directory)?;
        // The files must survive a power loss.
        rustix::fs::sync();
        Ok(config.genesis_hash)
    }
}
