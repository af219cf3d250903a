//! Turns a [`RunRecord`] into `report.json`, `transactions.csv`, `report.html`, `summary.md` and a
//! terminal summary.
//!
//! The fields of [`Report`] and of its parts define the figures. Counts are rows of the load. A
//! *miss* is a row that was refused, expired, unrecorded or still pending at the end. A refused row
//! stays a miss even if its replacement lands, but then counts in the landed rates.

mod backfill;
mod chain;
mod expectations;
mod html;
mod load;
mod lost_slots;
mod metrics;
mod periods;
mod phases;
mod plot;
mod recovery;
mod resources;
mod stages;
mod stake_bound;
mod statistics;
mod summary;
mod time_tables;
mod timing;
mod trades;
mod transactions;
mod usage;
mod window;

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result};
use itertools::Itertools;
use serde::Serialize;
use surge_consensus::ChainRule;

use self::{chain::Analysis, statistics::convert_to_load_time_s, window::Window};
use crate::{
    client::Timeline,
    network::NetworkPlan,
    record::{Mode, RunRecord, Violation},
};
pub use chain::{BlockFigures, BodyFigures, ChainFigures, FaultFigures};
pub use expectations::Expectations;
pub use load::{LoadFigures, LoadInterval};
pub use periods::{Period, PeriodFigures};
pub use phases::{FinishTimes, GroupShare, Phase};
pub use resources::{LinkInterval, ResourceFigures};
pub use stages::Stage;
pub use statistics::Percentiles;
pub use timing::{LatencyLimit, TimeFigures};
pub use trades::TradeFigures;
pub use usage::{Spread, Usage};

/// Values by message kind or row kind.
pub type ByKind<T> = BTreeMap<String, T>;

/// The contents of `report.json`. Its `Display` form is the terminal summary.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub mode: Mode,
    pub chain_rule: ChainRule,
    pub node_count: usize,
    pub seed: u64,
    /// Unix time of slot 0.
    pub start_time_s: u64,
    pub link_mbit_s: f64,
    pub violations: Vec<Violation>,
    /// What the clients could not observe, and the checker therefore could not decide.
    pub inconclusive_checks: Vec<String>,
    /// One sentence per threshold of the scenario's `[expect]` table that the run missed.
    pub missed_expectations: Vec<String>,
    /// Nodes whose host left no complete record. The checks cover them until their record ends.
    pub truncated_nodes: Vec<usize>,
    /// Of the time in which the load ran.
    #[serde(flatten)]
    pub time: TimeFigures,
    pub periods: Vec<PeriodFigures>,
    #[serde(flatten)]
    pub trades: TradeFigures,
    #[serde(flatten)]
    pub chain: ChainFigures,
    #[serde(flatten)]
    pub load: LoadFigures,
    #[serde(flatten)]
    pub resources: ResourceFigures,
}

impl Report {
    /// Computes every figure of `record`.
    pub fn new(plan: &NetworkPlan, record: &RunRecord, violations: Vec<Violation>) -> Self {
        let timeline = Timeline::new(record);
        let load = LoadFigures::new(plan, record, &timeline);
        let (gaps, violations): (Vec<_>, _) =
            violations.into_iter().partition(Violation::is_inconclusive);
        let analysis = Analysis::new(plan, record, &timeline);
        let chain = ChainFigures::new(&analysis);
        let load_window = Window {
            record,
            times_s: 0.0..convert_to_load_time_s(plan.load_end_ms()),
            honest_nodes_only: false,
        };
        let mut report = Self {
            mode: record.mode,
            chain_rule: plan.scenario.chain.rule,
            node_count: plan.nodes.len(),
            seed: plan.scenario.seed,
            start_time_s: record.start_time_s,
            link_mbit_s: plan.scenario.network.link_mbit_s,
            violations,
            inconclusive_checks: gaps.into_iter().map(|gap| gap.evidence).collect(),
            missed_expectations: Vec::new(),
            truncated_nodes: record
                .nodes
                .iter()
                .positions(|node| node.truncated_at_ms.is_some())
                .collect(),
            time: TimeFigures::new(&analysis, &load_window),
            periods: plan
                .scenario
                .periods
                .iter()
                .map(|period| PeriodFigures::new(period, &analysis, &chain))
                .collect(),
            trades: TradeFigures::new(record, &timeline, |_| true),
            chain,
            resources: ResourceFigures::new(&load_window, load.landed_bytes),
            load,
        };
        report.missed_expectations = plan
            .scenario
            .expect
            .list_misses(&report, plan, record, &timeline);
        report
    }

    /// Writes the files that derive from the report alone, which are small.
    pub fn write_files(&self, output_directory: &Path) -> Result<()> {
        let files = [
            ("report.json", serde_json::to_string_pretty(self)?),
            ("summary.md", self.format_markdown()),
            ("report.html", html::render_page(self)?),
            ("latency.svg", html::render_latency_svg(self)?),
        ];
        let write_file = |(name, text)| fs::write(output_directory.join(name), text);
        fs::create_dir_all(output_directory)
            .and_then(|()| files.into_iter().try_for_each(write_file))
            .with_context(|| format!("cannot write the report to {}", output_directory.display()))
    }

    fn compute_min_stake_bound(&self) -> Option<f64> {
        let period_bounds = self
            .periods
            .iter()
            .filter_map(|figures| figures.stake_bound);
        Some(period_bounds.fold(self.chain.stake_bound?, f64::min))
    }

    /// Whether every promise held and every threshold was met.
    pub fn has_passed(&self) -> bool {
        self.violations.is_empty()
            && self.inconclusive_checks.is_empty()
            && self.missed_expectations.is_empty()
    }

    /// Whether more than 1% of the load did not land within 60 s. No promise forbids that.
    pub fn has_many_misses(&self) -> bool {
        self.load
            .within_60_s_fraction
            .is_some_and(|fraction| fraction < 0.99)
    }
}

/// Writes the report files into `output_directory`.
pub fn write_report(
    plan: &NetworkPlan,
    record: &RunRecord,
    violations: Vec<Violation>,
    output_directory: &Path,
) -> Result<Report> {
    let report = Report::new(plan, record, violations);
    report.write_files(output_directory)?;
    metrics::write_metrics(record, &output_directory.join("metrics.csv"))
        .and_then(|()| {
            transactions::write_transactions(record, &output_directory.join("transactions.csv"))
        })
        .with_context(|| format!("cannot write the record to {}", output_directory.display()))?;
    Ok(report)
}
