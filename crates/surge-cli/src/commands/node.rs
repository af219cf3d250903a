//! `surge node`, and the testbed's `surge faulty-node`.

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use surge_node::{DriverHooks, read_json, run_node};
use surge_testbed::{
    faulty,
    process::{delay_sync, exit_with_parent},
    record::FaultRecord,
};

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
        configure_allocator();
        Ok(run_node(&self.config, hooks)?)
    }
}

/// Returns freed memory at once, and turns off transparent huge pages, which add about 80 MiB to a
/// node. The simulator keeps them, because it is a sixth slower without.
fn configure_allocator() {
    use mimalloc::{option_set, sys};

    option_set(sys::mi_option_purge_delay, 0);
    option_set(sys::mi_option_arena_purge_mult, 1);
    // Most blocks are freed by another thread than their allocator, so no thread keeps a full page.
    option_set(sys::mi_option_page_full_retain, 0);
    option_set(sys::mi_option_page_reclaim_on_free, -1);
    option_set(sys::mi_option_allow_thp, 0);
    // This fails only on a kernel that has no such pages.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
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
        })
    }
}
