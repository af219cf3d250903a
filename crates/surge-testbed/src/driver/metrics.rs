//! Reads a node's Prometheus metrics.

use anyhow::Result;
use itertools::Itertools;
use prometheus_parse::{Sample, Scrape, Value};
use surge_client::NodeApi;

use crate::{
    metric_series::MetricValues,
    record::{Counter, CounterSample, RunTime},
};

/// Metrics with these prefixes would enlarge the record, and add little to the counters.
const OMITTED_PREFIXES: [&str; 3] = [
    "messages_total",
    "message_bytes_total.received",
    "datagrams_total",
];

/// Returns the node's metrics without the buckets of its histograms.
pub(super) async fn fetch_metrics(api: &NodeApi) -> Result<Scrape> {
    let body = api.get_bytes("/metrics").await?;
    let lines = str::from_utf8(&body)?
        .lines()
        .filter(|line| !line.contains("_bucket{"));
    Ok(Scrape::parse(lines.map(|line| Ok(line.into())))?)
}

/// Returns the metrics that a record keeps for diagnosis.
pub(super) fn extract_values(scrape: &Scrape) -> MetricValues {
    scrape.samples.iter().filter_map(convert_sample).collect()
}

/// Appends the label values to the name, and converts seconds and byte totals to integral units.
fn convert_sample(sample: &Sample) -> Option<(String, i64)> {
    let (Value::Counter(value) | Value::Gauge(value) | Value::Untyped(value)) = sample.value else {
        return None;
    };
    let labels = sample
        .labels
        .iter()
        .sorted()
        .map(|(_, value)| value.as_str());
    let name = std::iter::once(sample.metric.trim_start_matches("surge_"))
        .chain(labels)
        .join(".");
    if name.contains("_seconds_count")
        || OMITTED_PREFIXES
            .iter()
            .any(|prefix| name.starts_with(prefix))
    {
        return None;
    }
    let units = [
        ("_seconds", "_ms", 1e3),
        ("_bytes_total", "_kb_total", 1e-3),
    ];
    let (name, value) = units.iter().fold(
        (name, value),
        |(name, value), (unit, new_unit, factor)| match name.contains(unit) {
            true => (name.replace(unit, new_unit), value * factor),
            false => (name, value),
        },
    );
    Some((name, value as i64))
}

/// Returns the counters from which the report computes its figures.
pub(super) fn extract_counters(scrape: &Scrape, at_ms: RunTime) -> CounterSample {
    let mut sample = CounterSample {
        at_ms,
        ..CounterSample::default()
    };
    for metric in &scrape.samples {
        let (Value::Counter(value) | Value::Gauge(value) | Value::Untyped(value)) = metric.value
        else {
            continue;
        };
        let count = value as u64;
        match (
            metric.metric.as_str(),
            metric.labels.get("direction"),
            metric.labels.get("kind"),
        ) {
            ("surge_ip_bytes_total", Some("received"), _) => sample.received_ip_bytes = count,
            ("surge_ip_bytes_total", Some("sent"), _) => sample.sent_ip_bytes = count,
            ("surge_message_bytes_total", Some("received"), Some(kind)) => {
                sample.received_bytes_by_kind.insert(kind.into(), count);
            }
            ("surge_disk_seconds_sum", ..) => {
                sample.add_count(Counter::DiskMs, (value * 1e3) as u64)
            }
            ("surge_event_seconds_sum", ..) => {
                sample.add_count(Counter::EventLoopMs, (value * 1e3) as u64)
            }
            ("surge_host_cpu_ms_total", ..) => {
                sample.add_count(Counter::HostMs, count);
                match metric.labels.get("mode") {
                    Some("busy") => sample.add_count(Counter::HostBusyMs, count),
                    Some("steal") => sample.add_count(Counter::HostStealMs, count),
                    _ => {}
                }
            }
            ("process_cpu_seconds_total", ..) => sample.cpu_ms = (value * 1_000.0) as u64,
            ("process_resident_memory_bytes", ..) => sample.peak_rss_bytes = count,
            (name, ..) => sample.add_metric(name.trim_start_matches("surge_"), count),
        }
    }
    sample
}
