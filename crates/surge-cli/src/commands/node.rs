//! `surge node`, and the testbed's `surge faulty-node`.

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use surge_node::{DriverHooks, read_json, run_node};
use surge_testbed::{
    faulty,
    process::{delay_sync, exit_with_parent},
    record::FaultRecord,
};

use crate::allocator;

#[derive(clap::Args)]
pub struct NodeCommand {
    /// The node's TOML configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Ends the node when its parent process, which has this id, ends.
    #[arg(long, hide = true)]
    parent_pid: Option<u32>,
}

impl NodeCommand {
    pub fn run(self) -> Result<()> {
        self.run_with_hooks(DriverHooks::default())
    }

    fn run_with_hooks(self, hooks: DriverHooks) -> Result<()> {
        if let Some(pid) = self.parent_pid {
            exit_with_parent(pid)?;
        }
        allocator::configure_allocator(0);
        let hooks = DriverHooks {
            observe_budget_rate: allocator::configure_allocator,
            ..hooks
        };
        Ok(run_node(&self.config, hooks)?)
    }
}

#[derive(clap::Args)]
pub struct FaultyNodeCommand {
    #[command(flatten)]
    node: NodeCommand,
    /// A JSON array of the faults to inject.
    #[arg(long, value_name = "FILE")]
    faults: PathBuf,
}

impl FaultyNodeCommand {
    pub fn run(self) -> Result<()> {
        let faults: Vec<FaultRecord> = read_json(&self.faults)?;
        let disk_faults = faults.clone();
        self.node.run_with_hooks(DriverHooks {
            before_sync: Arc::new(move |config| delay_sync(config, &disk_faults)),
            wrap_node: Arc::new(move |node, config, keys| {
                faulty::wrap_node(node, config.clone(), keys.clone(), faults.clone())
            }),
            ..DriverHooks::default()
        })
    }
}
