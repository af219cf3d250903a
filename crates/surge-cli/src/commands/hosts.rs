//! `surge hosts`: the steps of `surge bench` as separate commands.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use surge_client::block_on;
use surge_testbed::{
    bench::run_remote_bench,
    hosts::{self, Deployment, FaultTimes, LoadOptions},
    network::NetworkPlan,
    report::write_report,
};

use super::scenario::{Output, Overrides};
use crate::progress::create_progress_printer;

#[derive(clap::Subcommand)]
pub enum HostsCommand {
    /// Writes the genesis, test keys and node configurations, and prints the genesis hash.
    Genesis {
        #[command(flatten)]
        run: RunOptions,
        #[command(flatten)]
        host: HostDirectory,
        /// Writes only the nodes of this host [default: all hosts].
        #[arg(long, value_name = "INDEX")]
        host_index: Option<usize>,
        /// Makes the nodes emulate the scenario's link capacity, delay and loss, and `start` inject its outages.
        #[arg(long)]
        emulate_links: bool,
    },
    /// Runs the nodes that `genesis` wrote, until SIGINT or SIGTERM.
    Start(HostDirectory),
    /// Lists each fault's index, kind, seconds after --start-time and nodes, for injection from outside.
    Faults(DeploymentOptions),
    /// Sends the whole load from this machine, checks the promises and writes the report.
    /// It replaces `load` and `merge`.
    Bench {
        #[command(flatten)]
        run: RunOptions,
        /// Lists when faults were injected from outside, as lines of INDEX=START..END in Unix seconds.
        /// It may be empty at first, and is read again when the load has drained.
        #[arg(long, value_name = "FILE")]
        fault_times_file: Option<PathBuf>,
        #[command(flatten)]
        output: Output,
    },
    /// Sends this host's share of the load and records it. Resumes when it is started again.
    Load {
        #[command(flatten)]
        run: RunOptions,
        #[command(flatten)]
        host: HostDirectory,
        /// This host's line in the host list, from 0.
        #[arg(long, value_name = "INDEX")]
        host_index: usize,
        /// Receives the compact record for `merge`, every 30 s and at the end.
        #[arg(long, value_name = "FILE")]
        record_file: PathBuf,
    },
    /// Prints one line that names this host's problems, or nothing if it is healthy.
    Status {
        #[command(flatten)]
        host: HostDirectory,
        /// Also prints the progress of the load.
        #[arg(long)]
        verbose: bool,
    },
    /// Merges the records of all hosts, checks the promises and writes the report.
    Merge {
        #[command(flatten)]
        deployment: DeploymentOptions,
        /// The record files. Of several from one host, the newest counts.
        #[arg(required = true)]
        records: Vec<PathBuf>,
        /// When a fault was really injected, in Unix seconds. Repeat it for each fault.
        #[arg(long, value_name = "INDEX=START..END")]
        fault_times: Vec<FaultTimes>,
        #[command(flatten)]
        output: Output,
    },
}

#[derive(clap::Args)]
pub struct DeploymentOptions {
    /// A TOML scenario.
    scenario: PathBuf,
    /// CSV with the column address, and optionally region, node_count, first_port and heartbeat_port.
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    #[command(flatten)]
    overrides: Overrides,
}

impl DeploymentOptions {
    fn load(&self) -> Result<Deployment> {
        Deployment::load(&self.scenario, &self.hosts, |scenario| {
            self.overrides.apply(scenario)
        })
    }
}

#[derive(clap::Args)]
pub struct HostDirectory {
    /// Directory for this host's genesis, keys, data and logs.
    #[arg(long)]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct RunOptions {
    #[command(flatten)]
    deployment: DeploymentOptions,
    /// Unix time of slot 0, the same on every host. The load starts 15 s later.
    #[arg(long, value_name = "SECONDS")]
    start_time: u64,
}

fn print_faults(plan: &NetworkPlan) {
    for (index, fault) in plan.faults.iter().enumerate() {
        let [start_s, end_s] =
            [fault.start_ms, fault.end_ms].map(|time_ms| f64::from(time_ms) / 1_000.0);
        println!(
            "{index} {} {start_s}..{end_s} {:?}",
            fault.kind, fault.nodes
        );
    }
}

impl HostsCommand {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Genesis {
                run,
                host,
                host_index,
                emulate_links,
            } => {
                let deployment = run.deployment.load()?;
                println!(
                    "{}",
                    deployment.write_files(&host.dir, run.start_time, host_index, emulate_links)?
                );
            }
            Self::Start(host) => block_on(hosts::run_nodes(&host.dir))?,
            Self::Faults(deployment) => print_faults(&deployment.load()?.plan),
            Self::Bench {
                run,
                fault_times_file,
                output,
            } => {
                let deployment = run.deployment.load()?;
                let report = block_on(run_remote_bench(
                    &deployment.plan,
                    run.start_time,
                    &deployment.resolve_endpoints()?,
                    fault_times_file.as_deref(),
                    &output.directory,
                    create_progress_printer(),
                ))?;
                return Ok(output.print_report(&report));
            }
            Self::Load {
                run,
                host,
                host_index,
                record_file,
            } => {
                let options = LoadOptions {
                    host_index,
                    start_time_s: run.start_time,
                    directory: host.dir,
                    record_file,
                };
                block_on(hosts::run_load(
                    &run.deployment.load()?,
                    &options,
                    create_progress_printer(),
                ))?;
            }
            Self::Status { host, verbose } => {
                let status = hosts::read_status(&host.dir, verbose)?;
                if !status.is_empty() {
                    println!("{status}");
                }
            }
            Self::Merge {
                deployment,
                records,
                fault_times,
                output,
            } => {
                let deployment = deployment.load()?;
                let (record, violations) =
                    hosts::merge_records(&deployment, &records, &fault_times)?;
                let report =
                    write_report(&deployment.plan, &record, violations, &output.directory)?;
                return Ok(output.print_report(&report));
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}
