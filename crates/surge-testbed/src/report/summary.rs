//! The report as labelled lines of text, for the terminal and for the HTML page.

use std::{cmp::Reverse, fmt};

use itertools::Itertools;

use super::{FaultFigures, Percentiles, PeriodFigures, Report, TradeFigures};
use crate::{record::Mode, workload::RowKind};

/// The terminal and the page show this many violations; `report.json` has them all.
const MAX_LISTED_VIOLATION_COUNT: usize = 20;
/// They omit message kinds with a smaller share of the link.
const MIN_LISTED_LINK_FRACTION: f64 = 0.002;

type Line = (&'static str, String);

impl Report {
    pub(super) fn format_title(&self) -> String {
        let nodes = match self.mode {
            Mode::Processes => "node processes",
            Mode::Simulation => "simulated nodes",
        };
        format!(
            "{} {nodes}, {} Mb/s links, chain rule {}, seed {}",
            self.node_count, self.link_mbit_s, self.chain_rule, self.seed
        )
    }

    pub(super) fn format_verdict(&self) -> String {
        match self.has_passed() {
            true if self.has_many_misses() => format!(
                "PASSED WITH MISSES: every promise held, but only {} of the load landed within 60 s",
                format_percent(self.load.within_60_s_fraction)
            ),
            true => "PASSED: every promise held".into(),
            false if self.violations.is_empty() && !self.inconclusive_checks.is_empty() => format!(
                "INCONCLUSIVE: the clients observed too little to check every promise; {} missed expectations",
                self.missed_expectations.len()
            ),
            false => format!(
                "FAILED: {} broken promises, {} missed expectations",
                self.violations.len(),
                self.missed_expectations.len()
            ),
        }
    }

    pub(super) fn list_failures(&self) -> Vec<String> {
        let violations = self.violations.iter().take(MAX_LISTED_VIOLATION_COUNT);
        let violations =
            violations.map(|violation| format!("{}: {}", violation.promise, violation.evidence));
        violations
            .chain(
                self.inconclusive_checks
                    .iter()
                    .map(|check| format!("inconclusive: {check}")),
            )
            .chain(self.missed_expectations.iter().cloned())
            .collect()
    }

    /// Returns the terminal summary, and where the time went in the whole load and in each period.
    pub(super) fn format_markdown(&self) -> String {
        let sections = self.list_time_sections().iter().join("\n");
        format!("# Summary\n\n```text\n{self}\n```\n\n{sections}")
    }

    /// Returns where the time went in the whole load, as Markdown.
    pub fn format_time_tables(&self) -> String {
        self.list_time_sections().iter().take(1).join("")
    }

    pub(super) fn list_lines(&self) -> Vec<Line> {
        [
            self.list_load_lines(),
            self.list_chain_lines(),
            self.list_resource_lines(),
            self.periods
                .iter()
                .flat_map(|figures| self.list_period_lines(figures))
                .collect(),
        ]
        .concat()
    }

    fn list_load_lines(&self) -> Vec<Line> {
        let load = &self.load;
        let counts = format!(
            "{} submitted, {} landed, {} refused, {} expired, {} unresolved",
            load.submitted_count,
            load.landed_count,
            load.refused_count,
            load.expired_count,
            load.unresolved_count
        );
        let rates = format!(
            "{:.0} tx/s offered, {:.0} landed while the load ran; {:.0} landed in the best minute",
            load.offered_tx_per_s, load.landed_tx_per_s, load.peak_minute_landed_tx_per_s
        );
        let latency = format!(
            "{}; {} within 60 s",
            load.latency_s,
            format_percent(load.within_60_s_fraction)
        );
        let mut lines = vec![
            ("Transactions", counts),
            ("Rate", rates),
            ("Latency", latency),
        ];
        if load.landed_latency_s != load.latency_s {
            lines.push(("Without misses", load.landed_latency_s.to_string()));
        }
        if load.failed_count > 0 {
            lines.push((
                "Failed",
                format!(
                    "{} of the landed rows only lost their collateral",
                    load.failed_count
                ),
            ));
        }
        if load.replaced_count > 0 {
            lines.push((
                "Replaced",
                format!(
                    "{} refused rows were sent again with a higher fee, and {} of them landed",
                    load.replaced_count, load.landed_replacement_count
                ),
            ));
        }
        if load.refused_count > 0 {
            lines.push(("Admitted", load.admitted_latency_s.to_string()));
        }
        if load.unavailable_count + load.unanswered_count > 0 {
            lines.push((
                "Retried",
                format!(
                    "{} rows got 503, and {} got no response from a running node",
                    load.unavailable_count, load.unanswered_count
                ),
            ));
        }
        if load.resent_count > 0 {
            lines.push((
                "Resent",
                format!(
                    "{} rows stayed pending, and were also sent to another node",
                    load.resent_count
                ),
            ));
        }
        if load.is_generator_limited {
            lines.push((
                "Send delay",
                format!(
                    "{}; the load generator, not the network, limited this run",
                    load.send_delay_s
                ),
            ));
        }
        if !self.truncated_nodes.is_empty() || load.unrecorded_count > 0 {
            let gaps = format!(
                "{} nodes have no complete record; {} rows are unrecorded, and {} were only seen to land",
                self.truncated_nodes.len(),
                load.unrecorded_count,
                load.witnessed_count
            );
            lines.push(("Lost records", gaps));
        }
        lines.extend(self.list_trade_lines(&self.trades));
        lines.push(("Confirmation", load.confirmation_latency_s.to_string()));
        let [p50, p99] = [load.answer_latency_s.p50, load.answer_latency_s.p99]
            .map(|seconds| format_number(seconds.map(|seconds| seconds * 1_000.0), 0, " ms"));
        lines.push(("Answer time", format!("p50 {p50}, p99 {p99}")));
        if load.withdrawn_inclusion_fraction > Some(0.0) {
            let share = format_number(
                load.withdrawn_inclusion_fraction
                    .map(|fraction| fraction * 100.0),
                2,
                "%",
            );
            lines.push((
                "Withdrawn",
                format!("{share} of the landed rows were included, and then pending again"),
            ));
        }
        lines
    }

    fn list_trade_lines(&self, trades: &TradeFigures) -> Vec<Line> {
        let has_kind = |kind: RowKind| self.load.latency_by_kind_s.contains_key(&kind.to_string());
        let mut lines = Vec::new();
        if has_kind(RowKind::Settle) {
            lines.extend(
                has_kind(RowKind::Transfer)
                    .then(|| ("Payment", trades.payment_latency_s.to_string())),
            );
            let orders = format!(
                "{}; of {} orders, {} were cancelled and {} missed",
                trades.order_to_settlement_s,
                trades.order_count,
                trades.cancelled_order_count,
                trades.missed_order_count
            );
            lines.push(("Order settled", orders));
        }
        if trades.superseded_settlement_count + trades.superseded_cancellation_count > 0 {
            let races = format!(
                "{} settlements and {} late cancellations lost; {} of {} early cancellations landed",
                trades.superseded_settlement_count,
                trades.superseded_cancellation_count,
                format_percent(trades.landed_early_cancellation_fraction),
                trades.early_cancellation_count
            );
            lines.push(("Races", races));
        }
        if has_kind(RowKind::Price) {
            let liquidations = format!(
                "{}, from the price update; {} landed",
                trades.price_to_liquidation_s,
                format_percent(trades.landed_liquidation_fraction)
            );
            lines.push(("Liquidated", liquidations));
        }
        lines
    }

    fn list_period_lines(&self, figures: &PeriodFigures) -> Vec<Line> {
        let period = &figures.period;
        let scope = if period.honest_nodes_only {
            " at honest nodes"
        } else {
            ""
        };
        let title = format!(
            "{}, from {} s to {} s: {} submitted{scope}, {} missed",
            period.name,
            period.start_s,
            period.end_s,
            figures.submitted_count,
            figures.missed_count
        );
        let delta = format!(
            "{}; block rate × Δ is {}; stake bound {}",
            format_percentile(figures.delta_s.p95),
            format_number(figures.block_rate_times_delta, 3, ""),
            format_percent(figures.stake_bound)
        );
        let mut lines = vec![
            ("PERIOD", title),
            ("Latency", figures.latency_s.to_string()),
            ("Δ", delta),
        ];
        lines.extend(self.list_trade_lines(&figures.trades));
        lines
    }

    fn list_chain_lines(&self) -> Vec<Line> {
        let chain = &self.chain;
        let blocks = format!(
            "{} on the chain, {} orphaned; their bodies carry {} of what landed",
            chain.block_count,
            format_percent(chain.orphaned_block_fraction),
            format_percent(self.load.ranking_block_fraction)
        );
        let endorser_blocks = format!(
            "{} announced, {} certified, {} committed; turnout {} of honest stake",
            chain.announced_eb_count,
            chain.certified_eb_count,
            chain.committed_eb_count,
            format_percent(chain.honest_turnout_fraction)
        );
        let delta = format!(
            "{}, max {}; block rate × Δ is {}; stake bound {}; {} leader slots lost",
            format_percentile(chain.delta_s.p95),
            format_percentile(chain.delta_s.max),
            format_number(chain.block_rate_times_delta, 3, ""),
            format_percent(chain.stake_bound),
            chain.lost_leader_slot_count
        );
        let execution = format!(
            "{}; it left {} of honest blocks empty; {} void blocks",
            chain.execution_lag_s,
            format_percent(chain.lag_empty_block_fraction),
            chain.void_block_count
        );
        let mut lines = vec![
            ("Ranking blocks", blocks),
            ("Block adoption", chain.block_adoption_s.to_string()),
            ("Δ", delta),
            ("Execution lag", execution),
            ("Endorser blocks", endorser_blocks),
        ];
        lines.extend(
            chain
                .faults
                .iter()
                .map(|fault| ("Fault", describe_fault(fault))),
        );
        if chain.backfill_spare_link_fraction.is_some() {
            lines.push((
                "Backfill",
                format!(
                    "{} of the spare link",
                    format_percent(chain.backfill_spare_link_fraction)
                ),
            ));
        }
        lines
    }

    fn list_resource_lines(&self) -> Vec<Line> {
        let resources = &self.resources;
        let link = format!(
            "{} received per payload byte; the busiest node sent {}",
            format_number(resources.wire_bytes_per_payload_byte, 3, " IP bytes"),
            format_number(resources.max_egress_mbit_s, 2, " Mb/s")
        );
        let total_bytes = resources
            .received_bytes_by_kind
            .values()
            .sum::<u64>()
            .max(1) as f64;
        let kinds = resources
            .received_bytes_by_kind
            .iter()
            .filter(|(_, bytes)| **bytes as f64 >= total_bytes * MIN_LISTED_LINK_FRACTION)
            .sorted_by_key(|(_, bytes)| Reverse(**bytes));
        let mut shares = kinds.map(|(kind, &bytes)| {
            format!(
                "{kind} {}",
                format_percent(Some(bytes as f64 / total_bytes))
            )
        });
        let mut lines = vec![("Link", link), ("Link by message", shares.join(", "))];
        if self.mode == Mode::Processes {
            let usage = [
                format_number(resources.cpu_cores_per_node, 2, " cores"),
                format_number(resources.peak_rss_mib, 0, " MiB"),
            ];
            lines.push(("Busiest node", usage.join(", ")));
            let warning = if resources.is_host_cpu_limited {
                "; the host's CPU, not the network, limited this run"
            } else {
                ""
            };
            lines.push((
                "Host CPU",
                format!(
                    "{} at peak{warning}",
                    format_percent(resources.host_cpu_fraction)
                ),
            ));
        }
        lines
    }
}

fn describe_fault(fault: &FaultFigures) -> String {
    let recovery = match fault.convergence_s {
        Some(seconds) => format!("; converged {seconds:.1} s later"),
        None if fault.kind.is_outage() => "; did not converge".into(),
        None => String::new(),
    };
    let backfill = match fault.backfill_s {
        _ if fault.backfill_s == fault.convergence_s => String::new(),
        Some(seconds) => format!(", backfilled after {seconds:.1} s"),
        None => ", did not finish its backfill".into(),
    };
    format!(
        "{} of {} of stake (node count {}) from {:.0} s to {:.0} s{recovery}{backfill}",
        fault.kind,
        format_percent(Some(fault.stake_fraction)),
        fault.nodes.len(),
        fault.start_s,
        fault.end_s
    )
}

pub(super) fn format_number(value: Option<f64>, precision: usize, unit: &str) -> String {
    value.map_or("n/a".into(), |value| format!("{value:.precision$}{unit}"))
}

pub(super) fn format_percent(fraction: Option<f64>) -> String {
    // Rounding down keeps a run with a few misses from showing 100%.
    format_number(
        fraction.map(|fraction| (fraction * 1_000.0 + 1e-6).floor() / 10.0),
        1,
        "%",
    )
}

pub(super) fn format_percentile(seconds: Option<f64>) -> String {
    match seconds {
        Some(..10.0) => format_number(seconds, 2, " s"),
        Some(_) => format_number(seconds, 1, " s"),
        None => "missed".into(),
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p95, p99, max] = [self.p50, self.p95, self.p99, self.max].map(format_percentile);
        write!(formatter, "p50 {p50}, p95 {p95}, p99 {p99}, max {max}")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", self.format_title())?;
        for (label, text) in self.list_lines() {
            writeln!(formatter, "  {label:<16} {text}")?;
        }
        write!(formatter, "{}", self.format_verdict())?;
        self.list_failures()
            .iter()
            .try_for_each(|failure| write!(formatter, "\n  {failure}"))
    }
}
