//! `surge bench` and `surge simulate`.

use std::{num::NonZeroUsize, path::PathBuf, process::ExitCode};

use anyhow::Result;
use surge_consensus::ChainRule;
use surge_testbed::{
    bench::{create_builtin_scenario, run_bench},
    network::NetworkPlan,
    process::lock_directory,
    report::{Report, write_report},
    scenario::Scenario,
    simulator,
};

use crate::progress::create_progress_printer;

/// Options that override a scenario file.
#[derive(clap::Args)]
pub struct Overrides {
    /// cip164 or pipelined. Overrides the scenario.
    #[arg(long, value_name = "RULE")]
    chain_rule: Option<ChainRule>,
    /// Overrides the scenario.
    #[arg(long)]
    seed: Option<u64>,
}

impl Overrides {
    pub fn apply(&self, scenario: &mut Scenario) {
        scenario.chain.rule = self.chain_rule.unwrap_or(scenario.chain.rule);
        scenario.seed = self.seed.unwrap_or(scenario.seed);
    }
}

#[derive(clap::Args)]
pub struct Output {
    /// Receives report.json, report.html and transactions.csv.
    #[arg(
        long = "output-dir",
        value_name = "DIR",
        default_value = "surge-report"
    )]
    pub directory: PathBuf,
}

impl Output {
    /// Writes the report and the metrics of `simulation`, prints the summary, and returns the exit code.
    pub fn write_simulation(
        &self,
        plan: &NetworkPlan,
        simulation: simulator::Simulation,
    ) -> Result<ExitCode> {
        let report = write_report(
            plan,
            &simulation.record,
            simulation.violations,
            &self.directory,
        )?;
        std::fs::write(
            self.directory.join("metrics.txt"),
            simulation.metrics.to_string(),
        )?;
        Ok(self.print_report(&report))
    }

    /// Prints the summary, and returns the run's exit code.
    pub fn print_report(&self, report: &Report) -> ExitCode {
        println!(
            "\n{}\n{report}\nReport: {}",
            report.format_time_tables(),
            self.directory.join("report.html").display()
        );
        if report.has_passed() {
            ExitCode::SUCCESS
        } else {
            ExitCode::FAILURE
        }
    }
}

#[derive(clap::Args)]
struct RunOptions {
    #[command(flatten)]
    output: Output,
    /// Overrides the scenario.
    #[arg(long, value_name = "N")]
    node_count: Option<usize>,
    #[command(flatten)]
    overrides: Overrides,
}

impl RunOptions {
    fn create_plan(&self, scenario_file: Option<PathBuf>) -> Result<NetworkPlan> {
        let override_settings = |scenario: &mut Scenario| {
            scenario.network.node_count = self.node_count.unwrap_or(scenario.network.node_count);
            self.overrides.apply(scenario);
        };
        let plan = match scenario_file {
            Some(path) => NetworkPlan::load(&path, override_settings)?,
            None => NetworkPlan::new(&create_builtin_scenario(override_settings)?)?,
        };
        eprintln!(
            "Sending {} transactions over {} s to {} nodes, then waiting until they are confirmed.",
            plan.workload.row_count(),
            plan.workload.duration().as_secs(),
            plan.nodes.len()
        );
        Ok(plan)
    }
}

#[derive(clap::Args)]
pub struct BenchCommand {
    /// A TOML scenario [default: a surge sized for this machine].
    scenario: Option<PathBuf>,
    #[command(flatten)]
    options: RunOptions,
}

impl BenchCommand {
    pub fn run(self) -> Result<ExitCode> {
        let plan = self.options.create_plan(self.scenario)?;
        let output = &self.options.output;
        let report = surge_client::block_on(run_bench(
            &plan,
            &output.directory,
            create_progress_printer(),
        ))?;
        Ok(output.print_report(&report))
    }
}

#[derive(clap::Args)]
pub struct SimulateCommand {
    /// A TOML scenario.
    scenario: PathBuf,
    #[command(flatten)]
    options: RunOptions,
    /// Has no effect on the result [default: chosen from the node count].
    #[arg(long, value_name = "N")]
    thread_count: Option<NonZeroUsize>,
    /// Time of slot 0. With that of a real run, the same pools lead the same slots.
    #[arg(long, value_name = "UNIX_S", default_value_t = simulator::Settings::default().start_time_s)]
    start_time: u64,
}

impl SimulateCommand {
    pub fn run(self) -> Result<ExitCode> {
        let plan = self.options.create_plan(Some(self.scenario))?;
        let output = &self.options.output;
        let _lock = lock_directory(&output.directory)?;
        let settings = simulator::Settings {
            start_time_s: self.start_time,
            thread_count: self.thread_count,
            ..Default::default()
        };
        let simulation = simulator::simulate(&plan, &settings, create_progress_printer())?;
        output.write_simulation(&plan, simulation)
    }
}
