//! Assigns each row of the load to the hosts that can send it.

use std::{fs, path::Path};

use anyhow::Result;
use itertools::Itertools;
use surge_client::replace_file;
use surge_consensus::ChainConfig;

use crate::{
    client::iter_failover_order,
    network::get_load_start,
    workload::{LoadItem, Workload},
};

/// Number of hosts that hold each row. With a tenth of the hosts down, one group in a thousand
/// has no member left.
const GROUP_SIZE: usize = 3;

/// A host that can send the rows of an entry node, and its own node to which it sends them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Member {
    pub host: usize,
    pub node: usize,
}

/// The sender group of each entry node.
#[derive(Clone, Debug)]
pub(super) struct ShardMap(Vec<Vec<Member>>);

impl ShardMap {
    /// `node_hosts` has the index of each node's host.
    pub fn new(node_hosts: &[usize]) -> Self {
        let create_group = |entry_node| {
            let members = iter_failover_order(entry_node, node_hosts.len()).map(|node| Member {
                host: node_hosts[node],
                node,
            });
            members
                .unique_by(|member| member.host)
                .take(GROUP_SIZE)
                .collect()
        };
        Self((0..node_hosts.len()).map(create_group).collect())
    }

    /// Returns the host of `entry_node`, and then its backups in the order in which a client
    /// fails over.
    pub fn get_group(&self, entry_node: usize) -> &[Member] {
        &self.0[entry_node]
    }

    /// Returns each group of which `host` is a member, with that member.
    pub fn iter_groups(&self, host: usize) -> impl Iterator<Item = (&[Member], Member)> {
        self.0.iter().filter_map(move |group| {
            let member = group.iter().find(|member| member.host == host)?;
            Some((group.as_slice(), *member))
        })
    }

    /// Returns the signed rows of every group of `host`, and keeps them at `path` for a restart.
    ///
    /// They depend on earlier rows of the whole load. Building those while the run goes on would
    /// take CPU from the host's node.
    pub fn prepare_rows(
        &self,
        host: usize,
        workload: &Workload,
        config: &ChainConfig,
        path: &Path,
    ) -> Result<Vec<LoadItem>> {
        if path.exists() {
            return Ok(postcard::from_bytes(&fs::read(path)?)?);
        }
        let items = workload.generate_shard(config, get_load_start(config), |node| {
            self.get_group(node)
                .iter()
                .any(|member| member.host == host)
        });
        replace_file(path, &postcard::to_stdvec(&items)?)?;
        Ok(items)
    }
}
