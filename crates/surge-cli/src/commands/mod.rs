//! The subcommands.

mod check;
mod devnet;
mod hosts;
mod node;
mod randomized;
mod scenario;

use std::process::ExitCode;

use anyhow::Result;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Runs one node.
    ///
    /// On SIGTERM or SIGINT, it answers the requests in progress, closes its connections and syncs
    /// its store. If that takes 15 s, it exits with 1. It never waits for the reader of its log:
    /// beyond 4,096 queued lines, it drops them.
    Node(node::NodeCommand),
    /// Creates a node's data directory from a backup.
    Restore(surge_operator::RestoreCommand),
    /// Continues a chain that has lost confirmed blocks or signing records, if 75% of stake agrees.
    #[command(subcommand)]
    Restart(surge_operator::RestartCommand),
    /// Runs a local network with a funded faucet, until SIGINT or SIGTERM.
    ///
    /// The nodes have equal stake, and DIR/devnet.json lists them. The options are fixed when DIR
    /// is created. A node that dies stays down until you run `surge node --config
    /// DIR/node-INDEX/config.toml`. A devnet has no cold keys, so it keeps the protocol version of
    /// its genesis.
    Devnet(devnet::DevnetCommand),
    /// Runs a scenario on real node processes, checks the promises and writes a report.
    Bench(scenario::BenchCommand),
    /// Runs a scenario in virtual time, checks the promises and writes a report.
    Simulate(scenario::SimulateCommand),
    /// Simulates many small networks whose parameters, load and faults each seed chooses.
    CheckSeeds(randomized::CheckSeedsCommand),
    /// Repeats one seed of check-seeds, and writes its scenario and report.
    ReplaySeed(randomized::ReplaySeedCommand),
    /// Replays the confirmed chain of running nodes, and verifies its ledger and certificates.
    Check(check::CheckCommand),
    /// Runs a scenario on many hosts.
    #[command(subcommand)]
    Hosts(hosts::HostsCommand),
    #[command(flatten)]
    Operator(surge_operator::OperatorCommand),
    /// Runs one node of a test network inside a wrapper that injects faults.
    #[command(hide = true)]
    FaultyNode(node::FaultyNodeCommand),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Node(command) => command.run()?,
            Self::FaultyNode(command) => command.run()?,
            Self::Restore(command) => command.run()?,
            Self::Restart(command) => command.run()?,
            Self::Devnet(command) => command.run()?,
            Self::Operator(command) => command.run()?,
            Self::Bench(command) => return command.run(),
            Self::Simulate(command) => return command.run(),
            Self::CheckSeeds(command) => return command.run(),
            Self::ReplaySeed(command) => return command.run(),
            Self::Check(command) => return command.run(),
            Self::Hosts(command) => return command.run(),
        }
        Ok(ExitCode::SUCCESS)
    }

    pub fn is_node(&self) -> bool {
        matches!(self, Self::Node(_) | Self::FaultyNode(_))
    }

    pub fn is_simulation(&self) -> bool {
        matches!(
            self,
            Self::Simulate(_) | Self::CheckSeeds(_) | Self::ReplaySeed(_)
        )
    }
}
