//! `report.html`: one page with no script and no outside asset.

use std::cmp::Reverse;

use anyhow::Result;
use itertools::Itertools;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::{
    LoadInterval, Report,
    load::INTERVAL_MS,
    plot::{Plot, Series},
    statistics::convert_to_seconds,
    summary::{format_percent, format_percentile},
};
use crate::client::TARGET_LATENCY_MS;

/// The link plot shows this many message kinds: those with the most bytes.
const PLOTTED_KIND_COUNT: usize = 7;
/// The class and the width in pixels of each copy of a plot. Scaling one copy would shrink its labels.
const PLOT_LAYOUTS: [(&str, u32); 2] = [("wide", 960), ("narrow", 380)];
const TERMS: [(&str, &str); 11] = [
    ("offered", "Scheduled for submission by the load."),
    ("landed", "Included in a block of the winning chain."),
    (
        "latency",
        "From the scheduled submission until the client's node reports the transaction in the block that wins.",
    ),
    (
        "p50, p99",
        "The value that 50% or 99% of all transactions did not exceed. Misses count as slowest.",
    ),
    (
        "miss",
        "A transaction that was refused, that expired, or that had not landed when the run ended (unresolved).",
    ),
    (
        "refused",
        "No node admitted it, usually because of overload.",
    ),
    (
        "expired",
        "A node admitted it, and it became invalid before it landed.",
    ),
    (
        "confirmed",
        "Final: deep enough, and covered by a finalized checkpoint.",
    ),
    (
        "RB, EB",
        "A ranking block extends the chain. An endorser block carries the load of a surge, and needs the votes of 75% of stake.",
    ),
    (
        "Δ",
        "The time from a block's slot until 95% of honest stake would forge on it.",
    ),
    (
        "PASSED",
        "No promise was broken and the scenario's thresholds were met. The promises allow a node to refuse or expire transactions.",
    ),
];

pub(super) fn render_page(report: &Report) -> Result<String> {
    let load = &report.load;
    let headlines = [
        (format_percentile(load.latency_s.p99), "p99 latency"),
        (format_percentile(load.latency_s.p50), "median latency"),
        (
            format_percent(load.within_60_s_fraction),
            "landed within 60 s",
        ),
        (
            format!("{:.0} tx/s", load.landed_tx_per_s),
            "landed while the load ran",
        ),
    ];
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "surge report" }
                style { (PreEscaped(include_str!("report.css"))) }
            }
            body {
                h1 { "surge report" }
                p { (report.format_title()) }
                div.verdict.warning[report.has_many_misses()].failed[!report.has_passed()] {
                    strong { (report.format_verdict()) }
                    @for failure in report.list_failures() { p { (failure) } }
                }
                div.headlines {
                    @for (value, label) in headlines { div { strong { (value) } (label) } }
                }
                @for plot in create_plots(report) { (render_plot(report, &plot)?) }
                h2 { "Figures" }
                table {
                    @for (label, text) in report.list_lines() { tr { th { (label) } td { (text) } } }
                }
                @for section in report.list_time_sections() {
                    h2 { (section.title) }
                    p { (section.sentences.join(" ")) }
                    @for table in section.tables {
                        div.scroll { table {
                            thead { tr { @for cell in &table.0[0] { th { (cell) } } } }
                            @for row in &table.0[1..] { tr { @for cell in row { td { (cell) } } } }
                        } }
                    }
                }
                h2 { "Latency by kind" }
                table {
                    @for (kind, latency) in &load.latency_by_kind_s {
                        tr { th { (kind) } td { (latency) } }
                    }
                }
                h2 { "Terms" }
                table { @for (term, meaning) in TERMS { tr { th { (term) } td { (meaning) } } } }
            }
        }
    };
    Ok(page.into_string())
}

/// Returns the latency plot as a file of its own.
pub(super) fn render_latency_svg(report: &Report) -> Result<String> {
    let [_, latency, _] = create_plots(report);
    latency.render_svg_file(get_plot_end_s(report), &report.chain.faults)
}

fn get_plot_end_s(report: &Report) -> f64 {
    let last_interval = report.load.load_intervals.last();
    last_interval.map_or(1.0, |interval| get_midpoint_s(interval.start_s))
}

fn render_plot(report: &Report, plot: &Plot) -> Result<Markup> {
    Ok(html! {
        h2 { (plot.title) }
        div.legend {
            @for (series, color) in plot.iter_colored_series() {
                span style={ "border-color: rgb(" (color.0) "," (color.1) "," (color.2) ")" } {
                    (series.label)
                }
            }
        }
        @for (class, width_px) in PLOT_LAYOUTS {
            div class=(class) {
                (PreEscaped(plot.render_svg(width_px, get_plot_end_s(report), &report.chain.faults)?))
            }
        }
    })
}

fn create_plots(report: &Report) -> [Plot; 3] {
    let create_series = |label: &str, get_value: fn(&LoadInterval) -> Option<f64>| {
        let intervals = report.load.load_intervals.iter();
        let points = intervals
            .filter_map(|interval| Some((get_midpoint_s(interval.start_s), get_value(interval)?)));
        Series {
            label: label.into(),
            points: points.collect(),
        }
    };
    let rates = vec![
        create_series("offered", |interval| Some(interval.offered_tx_per_s)),
        smooth_series(create_series("landed, mean of 30 s", |interval| {
            Some(interval.landed_tx_per_s)
        })),
        create_series("refused, expired or unresolved", |interval| {
            Some(interval.missed_tx_per_s)
        }),
    ];
    let latencies = vec![
        create_series("p50", |interval| interval.landed_latency_s.p50),
        create_series("p99", |interval| interval.landed_latency_s.p99),
    ];
    [
        Plot {
            title: "Offered and landed rate",
            unit: "tx/s",
            series: rates,
            limit: None,
        },
        Plot {
            title: "Latency of landed transactions, by time of submission",
            unit: "seconds",
            series: latencies,
            limit: Some(convert_to_seconds(TARGET_LATENCY_MS)),
        },
        Plot {
            title: "Downlink of the median node, by message kind",
            unit: "Mb/s",
            series: create_link_series(report),
            limit: Some(report.link_mbit_s),
        },
    ]
}

fn get_midpoint_s(interval_start_s: f64) -> f64 {
    interval_start_s + convert_to_seconds(INTERVAL_MS / 2)
}

/// Averages each point with its neighbours, because blocks land transactions in bursts.
fn smooth_series(series: Series) -> Series {
    let points = series
        .points
        .iter()
        .enumerate()
        .map(|(index, &(time_s, _))| {
            let window =
                &series.points[index.saturating_sub(1)..series.points.len().min(index + 2)];
            (
                time_s,
                window.iter().map(|point| point.1).sum::<f64>() / window.len() as f64,
            )
        });
    Series {
        points: points.collect(),
        label: series.label,
    }
}

fn create_link_series(report: &Report) -> Vec<Series> {
    let create_series = |kind: Option<&String>| {
        let intervals = report
            .resources
            .link_intervals
            .iter()
            .filter(|interval| interval.start_s >= 0.0);
        let points = intervals.map(|interval| {
            let rates = interval
                .received_mbit_s_by_kind
                .iter()
                .filter(|(name, _)| kind.is_none_or(|kind| kind == *name));
            (
                get_midpoint_s(interval.start_s),
                rates.map(|(_, rate)| rate).sum(),
            )
        });
        Series {
            label: kind.map_or("total", String::as_str).into(),
            points: points.collect(),
        }
    };
    let kinds = report
        .resources
        .received_bytes_by_kind
        .iter()
        .sorted_by_key(|(_, bytes)| Reverse(**bytes));
    let kinds = kinds.take(PLOTTED_KIND_COUNT).map(|(kind, _)| Some(kind));
    std::iter::once(None)
        .chain(kinds)
        .map(create_series)
        .collect()
}
