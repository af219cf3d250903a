//! Figures about links, processors and memory, from the nodes' counters.

use itertools::Itertools;
use serde::Serialize;

use super::{
    ByKind,
    statistics::{compute_ratio, convert_to_load_time_s},
    window::Window,
};
use crate::record::{CounterSample, Mode, NodeRecord};

/// Use of the host's CPU from which it, and not the network, limits a run.
const CPU_LIMIT_FRACTION: f64 = 0.9;
/// Converts bytes per millisecond to Mb/s.
pub(super) const MBIT_S_PER_BYTE_MS: f64 = 0.008;

/// What the run cost.
#[derive(Clone, Debug, Serialize)]
pub struct ResourceFigures {
    /// IP bytes that the median node received per landed byte. A node does not receive what it
    /// admitted itself, so a small network can stay below 1.
    pub wire_bytes_per_payload_byte: Option<f64>,
    /// Share of the transaction bytes in all bundles that are second or later copies. Simulations
    /// only.
    pub duplicate_bundle_byte_fraction: Option<f64>,
    /// IP bytes received by the median node. `transport` is what QUIC, UDP and IP add.
    pub received_bytes_by_kind: ByKind<u64>,
    /// The mean while the load ran, of the busiest node.
    pub max_egress_mbit_s: Option<f64>,
    /// The mean while the load ran, of the busiest node.
    pub cpu_cores_per_node: Option<f64>,
    /// The same for the CPU model of a simulation.
    pub simulated_cpu_cores_per_node: Option<f64>,
    pub peak_rss_mib: Option<f64>,
    /// Of the busiest 30 s, including other programs. From 90%, `is_host_cpu_limited` is true.
    pub host_cpu_fraction: Option<f64>,
    pub is_host_cpu_limited: bool,
    pub link_intervals: Vec<LinkInterval>,
}

/// The downlink of the median node between two samples.
#[derive(Clone, Debug, Serialize)]
pub struct LinkInterval {
    /// From the start of the load.
    pub start_s: f64,
    pub received_mbit_s_by_kind: ByKind<f64>,
}

impl ResourceFigures {
    pub(super) fn new(load_window: &Window, landed_bytes: u64) -> Self {
        let record = load_window.record;
        let get_received_bytes =
            |node: &&NodeRecord| node.samples.last().map(|sample| sample.received_ip_bytes);
        let median_node = record
            .nodes
            .iter()
            .sorted_by_key(get_received_bytes)
            .nth(record.nodes.len() / 2);
        let median_samples = median_node.map_or(&[][..], |node| &node.samples);
        let compute_max_rate = |get_value: fn(&CounterSample) -> u64| {
            let spans = (0..record.nodes.len()).filter_map(|node| load_window.find_span(node));
            let rates = spans.filter_map(|span| span.compute_rate_per_ms(get_value));
            rates.max_by(f64::total_cmp)
        };
        let peak_rss_bytes = record
            .nodes
            .iter()
            .flat_map(|node| &node.samples)
            .map(|sample| sample.peak_rss_bytes)
            .max();
        let has_processes = record.mode == Mode::Processes;
        Self {
            wire_bytes_per_payload_byte: median_samples.last().and_then(|sample| {
                compute_ratio(sample.received_ip_bytes as f64, landed_bytes as f64)
            }),
            duplicate_bundle_byte_fraction: record.duplicate_bundle_byte_fraction,
            received_bytes_by_kind: median_samples
                .last()
                .map(split_received_bytes)
                .unwrap_or_default(),
            max_egress_mbit_s: compute_max_rate(|sample| sample.sent_ip_bytes)
                .map(|rate| rate * MBIT_S_PER_BYTE_MS),
            cpu_cores_per_node: compute_max_rate(|sample| sample.cpu_ms).filter(|_| has_processes),
            simulated_cpu_cores_per_node: compute_max_rate(|sample| sample.cpu_ms)
                .filter(|_| !has_processes),
            peak_rss_mib: peak_rss_bytes
                .filter(|_| has_processes)
                .map(|bytes| bytes as f64 / f64::from(1 << 20)),
            host_cpu_fraction: record.host_cpu_fraction,
            is_host_cpu_limited: record.host_cpu_fraction >= Some(CPU_LIMIT_FRACTION),
            link_intervals: median_samples
                .iter()
                .tuple_windows()
                .map(|(start, end)| compute_interval(start, end))
                .collect(),
        }
    }
}

fn split_received_bytes(sample: &CounterSample) -> ByKind<u64> {
    let mut bytes_by_kind = sample.received_bytes_by_kind.clone();
    let message_bytes = bytes_by_kind.values().sum();
    bytes_by_kind.insert(
        "transport".into(),
        sample.received_ip_bytes.saturating_sub(message_bytes),
    );
    bytes_by_kind
}

fn compute_interval(start: &CounterSample, end: &CounterSample) -> LinkInterval {
    let start_bytes = split_received_bytes(start);
    let duration_ms = f64::from(end.at_ms.saturating_sub(start.at_ms).max(1));
    let rates = split_received_bytes(end).into_iter().map(|(kind, bytes)| {
        let increase = bytes.saturating_sub(start_bytes.get(&kind).copied().unwrap_or(0));
        (kind, increase as f64 / duration_ms * MBIT_S_PER_BYTE_MS)
    });
    LinkInterval {
        start_s: convert_to_load_time_s(start.at_ms),
        received_mbit_s_by_kind: rates.collect(),
    }
}
