//! `surge check-seeds` and `surge replay-seed`.

use std::{
    fs,
    num::NonZeroUsize,
    process::ExitCode,
    sync::atomic::{AtomicU32, Ordering},
    thread,
};

use anyhow::Result;
use surge_testbed::{
    process::lock_directory,
    simulator::randomized::{Case, check_seeds},
};

use super::scenario::Output;

/// Number of seeds between two progress lines.
const PROGRESS_INTERVAL: u32 = 100;

#[derive(clap::Args)]
pub struct CheckSeedsCommand {
    #[arg(long, value_name = "SEED", default_value_t = 0)]
    first_seed: u32,
    #[arg(long, value_name = "N", default_value_t = 100)]
    seed_count: u32,
    /// Number of seeds that run at once [default: one per core].
    #[arg(long, value_name = "N")]
    thread_count: Option<NonZeroUsize>,
}

impl CheckSeedsCommand {
    pub fn run(self) -> Result<ExitCode> {
        let thread_count = self
            .thread_count
            .map_or_else(thread::available_parallelism, Ok)?;
        let seeds = self.first_seed..self.first_seed.saturating_add(self.seed_count);
        let failure_count = AtomicU32::new(0);
        check_seeds(seeds.clone(), thread_count.get(), |seed, violations| {
            if let Some(violation) = violations.first() {
                failure_count.fetch_add(1, Ordering::Relaxed);
                println!(
                    "seed {seed} FAILED {}: {}",
                    violation.promise, violation.evidence
                );
            } else if seed.is_multiple_of(PROGRESS_INTERVAL) {
                eprintln!("reached seed {seed}");
            }
        })?;
        let failure_count = failure_count.into_inner();
        println!(
            "{failure_count} of {} seeds failed. `surge replay-seed SEED` repeats one and writes its report.",
            seeds.len()
        );
        Ok(if failure_count == 0 {
            ExitCode::SUCCESS
        } else {
            ExitCode::FAILURE
        })
    }
}

#[derive(clap::Args)]
pub struct ReplaySeedCommand {
    seed: u32,
    #[command(flatten)]
    output: Output,
}

impl ReplaySeedCommand {
    pub fn run(self) -> Result<ExitCode> {
        let case = Case::from_seed(self.seed)?;
        let _lock = lock_directory(&self.output.directory)?;
        fs::write(
            self.output.directory.join("scenario.toml"),
            format!("# {:?}\n{}", case.settings, case.scenario_text),
        )?;
        let (plan, simulation) = case.run()?;
        self.output.write_simulation(&plan, simulation)
    }
}
