//! The randomized mode: a seed chooses the network, the chain parameters, the load and the faults.
//!
//! Safety is checked over the whole run. Liveness is checked after the last fault has ended: every
//! admitted transaction must be confirmed or expire, on every honest node, before the drain timeout.

mod case;
mod checks;
mod stress;
#[cfg(test)]
mod tests;

use std::ops::Range;

use anyhow::Result;

pub use self::case::Case;
use super::{Simulation, simulate};
use crate::{network::NetworkPlan, record::Violation, scenario::Scenario};

impl Case {
    /// Simulates the case and checks its history.
    pub fn run(&self) -> Result<(NetworkPlan, Simulation)> {
        let plan = NetworkPlan::new(&Scenario::parse(&self.scenario_text, |_| {})?)?;
        let mut simulation = simulate(&plan, &self.settings, |_| {})?;
        let violations = checks::check_case(&plan, &simulation);
        simulation.violations.extend(violations);
        Ok((plan, simulation))
    }
}

/// Runs the cases of `seeds` on `thread_count` threads, and passes each one's violations to `on_result`.
pub fn check_seeds(
    seeds: Range<u32>,
    thread_count: usize,
    on_result: impl Fn(u32, Vec<Violation>) + Sync,
) -> Result<()> {
    let seeds = parking_lot::Mutex::new(seeds);
    let run_seeds = || {
        std::iter::from_fn(|| seeds.lock().next()).try_for_each(|seed| {
            Case::from_seed(seed)?
                .run()
                .map(|(_, simulation)| on_result(seed, simulation.violations))
        })
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_seeds)).collect();
        threads.into_iter().try_for_each(|thread| {
            thread
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    })
}
