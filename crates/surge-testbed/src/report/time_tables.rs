//! Renders [`TimeFigures`] as tables, for the terminal, `summary.md` and the page.

use std::fmt;

use itertools::Itertools;

use super::{
    BodyFigures, Percentiles, Phase, Report, TimeFigures, Usage,
    summary::{format_number, format_percent, format_percentile},
};

/// The first row is the header. Its `Display` form is Markdown with aligned columns.
pub(super) struct Table(pub Vec<Vec<String>>);

/// Where the time went in one period. Its `Display` form is Markdown.
pub(super) struct TimeSection {
    pub title: String,
    pub sentences: Vec<String>,
    pub tables: Vec<Table>,
}

impl Report {
    /// Returns the section of the whole load, and then those of the periods.
    pub(super) fn list_time_sections(&self) -> Vec<TimeSection> {
        let load = TimeSection::new(
            "the whole load",
            self.load.latency_s,
            &self.time,
            &self.chain.bodies,
        );
        let periods = self.periods.iter().map(|figures| {
            TimeSection::new(
                &figures.period.name,
                figures.latency_s,
                &figures.time,
                &figures.bodies,
            )
        });
        std::iter::once(load).chain(periods).collect()
    }
}

impl TimeSection {
    fn new(name: &str, latency_s: Percentiles, time: &TimeFigures, bodies: &BodyFigures) -> Self {
        let sentences = vec![
            format!(
                "The typical transaction took {}, and the slowest 1% {}. The limit is {}, or {:.2} s by propagation alone.",
                format_percentile(latency_s.p50),
                format_percentile(latency_s.p99),
                format_number(time.limit.flood_s, 2, " s"),
                time.limit.propagation_s,
            ),
            format!("It counts {}", time.limit.method),
            format!(
                "Empty bodies: {}. Announced EBs that were certified: {}.",
                format_percent(bodies.empty_body_fraction),
                format_percent(time.certified_eb_fraction)
            ),
        ];
        let stages = time.stages.iter().map(|stage| {
            [
                stage.name.into(),
                format!("{:.2} s", stage.mean_s),
                format!("{:.2} s", stage.floor_s),
            ]
        });
        let usage = time.node_usage.iter().map(|(&usage, spread)| {
            let [median, p90, max] =
                [spread.median, spread.p90, spread.max].map(|value| format_usage(usage, value));
            [usage.to_string(), median, p90, max]
        });
        let phase_header = [
            "Phase, ms from the slot: median (p95)",
            "Count",
            "Half",
            "90%",
            "Last",
            "Finished",
            "The last 5% were",
        ];
        let tables = [
            Table::new(phase_header, time.phases.iter().map(list_phase_cells)),
            Table::new(["A transaction waits for", "Mean", "Floor"], stages),
            Table::new(["An honest node", "Median", "90%", "Highest"], usage),
        ];
        Self {
            title: format!("Where the time went: {name}"),
            sentences,
            tables: tables
                .into_iter()
                .filter(|table| table.0.len() > 1)
                .collect(),
        }
    }
}

fn list_phase_cells(phase: &Phase) -> [String; 7] {
    let format_times =
        |median_s: f64, p95_s: f64| format!("{:.0} ({:.0})", median_s * 1e3, p95_s * 1e3);
    let cause =
        (phase.last_groups.iter()).find(|group| Some(&group.name) == phase.last_cause.as_ref());
    let cause = cause.map_or("in no particular group".into(), |group| {
        let [last, all] =
            [group.last_fraction, group.node_fraction].map(|fraction| fraction * 100.0);
        format!("{last:.0}% in {} ({all:.0}% of nodes)", group.name)
    });
    [
        phase.name.replace('_', " "),
        phase.object_count.to_string(),
        format_times(phase.median.half_s, phase.p95.half_s),
        format_times(phase.median.ninety_percent_s, phase.p95.ninety_percent_s),
        format_times(phase.median.all_s, phase.p95.all_s),
        format_percent(Some(phase.finished_fraction)),
        format!("{cause}; most often {}", phase.last_nodes.iter().join(", ")),
    ]
}

fn format_usage(usage: Usage, value: f64) -> String {
    match usage {
        Usage::CpuWaitCores | Usage::AnnouncedEbsPerS | Usage::CertifiedEbsPerS => {
            format!("{value:.2}")
        }
        Usage::BundlesPerS | Usage::VoteKbS => format!("{value:.1}"),
        _ => format_percent(Some(value)),
    }
}

impl Table {
    fn new<const N: usize>(header: [&str; N], rows: impl Iterator<Item = [String; N]>) -> Self {
        let rows = std::iter::once(header.map(String::from)).chain(rows);
        Self(rows.map(Vec::from).collect())
    }
}

impl fmt::Display for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let get_width = |column: usize| self.0.iter().map(|row| row[column].chars().count()).max();
        let widths = (0..self.0[0].len()).filter_map(get_width).collect_vec();
        let rule = widths.iter().map(|&width| "-".repeat(width)).collect_vec();
        for row in [&self.0[0], &rule].into_iter().chain(&self.0[1..]) {
            let mut cells = row
                .iter()
                .zip(&widths)
                .map(|(cell, &width)| format!("{cell:<width$}"));
            writeln!(formatter, "| {} |", cells.join(" | "))?;
        }
        Ok(())
    }
}

impl fmt::Display for TimeSection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "## {}\n\n{}",
            self.title,
            self.sentences.join("\n")
        )?;
        self.tables
            .iter()
            .try_for_each(|table| write!(formatter, "\n{table}"))
    }
}
