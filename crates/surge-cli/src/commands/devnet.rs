//! `surge devnet`.

use std::path::PathBuf;

use anyhow::Result;
use surge_consensus::ChainRule;
use surge_testbed::devnet::{DevnetOptions, MANIFEST_FILE, run_devnet};

#[derive(clap::Args)]
pub struct DevnetCommand {
    /// Number of nodes [default: 3].
    #[arg(long, value_name = "N")]
    nodes: Option<usize>,
    /// Directory for keys, genesis, data and logs. An existing devnet in it resumes.
    #[arg(long, default_value = "devnet")]
    dir: PathBuf,
    /// cip164 or pipelined [default: pipelined].
    #[arg(long, value_name = "RULE")]
    chain_rule: Option<ChainRule>,
    /// Blocks that must follow a block before it is confirmed [default: 28, or 20 without a gap].
    #[arg(long, value_name = "K")]
    confirmation_depth: Option<u64>,
    /// Least slots between two blocks [default: 8, or 1 under cip164]. 1 selects plain Praos,
    /// with the defaults that docs/protocol.md lists for it.
    #[arg(long, value_name = "N")]
    min_gap_slots: Option<u64>,
    /// Mean slots between two blocks [default: the gap plus 3, or 20 without a gap].
    #[arg(long, value_name = "N")]
    slots_per_block: Option<u64>,
    /// The bound Δ on a block's delay [default: 5, or three quarters of a shorter gap].
    #[arg(long, value_name = "N")]
    delta_slots: Option<u64>,
    /// Duration of a checkpoint round [default: 5000, or 10000 under cip164].
    #[arg(long, value_name = "MS")]
    checkpoint_round_ms: Option<u64>,
    /// Time between two announcements of one producer [default: 250, or 500 without a gap].
    #[arg(long, value_name = "MS")]
    follow_up_interval_ms: Option<u64>,
    /// Slots per epoch [default: 864000, or 432000 under cip164].
    #[arg(long, value_name = "N")]
    epoch_length_slots: Option<u64>,
    /// Emulates a link of this capacity on each node [default: no limit].
    #[arg(long, value_name = "X")]
    link_mbit_s: Option<f64>,
    /// Emulates this round-trip time between any two nodes [default: 0].
    #[arg(long, value_name = "X")]
    rtt_ms: Option<f64>,
    /// Node INDEX uses port PORT + INDEX: TCP for its API and UDP for its peers [default: free ports].
    #[arg(long, value_name = "PORT")]
    first_port: Option<std::num::NonZeroU16>,
    /// Makes the nodes one pool of gateways, which act as one behind a load balancer. Their links use
    /// the N ports after those of --first-port.
    #[arg(long)]
    gateway_pool: bool,
}

impl DevnetCommand {
    pub fn run(self) -> Result<()> {
        let options = DevnetOptions {
            directory: self.dir,
            node_count: self.nodes,
            chain_rule: self.chain_rule,
            confirmation_depth: self.confirmation_depth,
            min_gap_slots: self.min_gap_slots,
            slots_per_block: self.slots_per_block,
            delta_slots: self.delta_slots,
            checkpoint_round_ms: self.checkpoint_round_ms,
            follow_up_interval_ms: self.follow_up_interval_ms,
            epoch_length_slots: self.epoch_length_slots,
            link_mbit_s: self.link_mbit_s,
            rtt_ms: self.rtt_ms,
            first_port: self.first_port,
            is_gateway_pool: self.gateway_pool,
        };
        surge_client::block_on(run_devnet(&options, |manifest| {
            for node in &manifest.nodes {
                println!("node {}: {}", node.index, node.api_url);
            }
            println!("faucet: {}", manifest.faucet.address);
            println!(
                "The devnet is ready; see {}. Ctrl-C stops it.",
                options.directory.join(MANIFEST_FILE).display()
            );
        }))
    }
}
