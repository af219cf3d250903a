//! How the honest nodes spent their time in a period: on the CPU, the link and the disk.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::Serialize;

use super::{
    resources::MBIT_S_PER_BYTE_MS,
    statistics::{compute_ratio, select_percentile},
    window::{SampleSpan, Window},
};
use crate::{
    network::NetworkPlan,
    record::{Counter, CounterSample, Mode},
};

/// One figure of each node.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display, strum::EnumIter,
)]
#[serde(rename_all = "snake_case")]
pub enum Usage {
    #[strum(to_string = "Computing, of its cores")]
    CpuFraction,
    #[strum(to_string = "Its state machine's thread is busy")]
    EventLoopFraction,
    #[strum(to_string = "Threads that wait for a core")]
    CpuWaitCores,
    #[strum(to_string = "Receiving, of its link")]
    ReceiveFraction,
    #[strum(to_string = "Sending, of its link")]
    SendFraction,
    #[strum(to_string = "Writing and syncing")]
    DiskFraction,
    #[strum(to_string = "Its machine is busy")]
    HostBusyFraction,
    #[strum(to_string = "Other tenants have its machine")]
    HostStealFraction,
    #[strum(to_string = "Bundles received per second")]
    BundlesPerS,
    #[strum(to_string = "Votes received, kB/s")]
    VoteKbS,
    #[strum(to_string = "EBs announced per second")]
    AnnouncedEbsPerS,
    #[strum(to_string = "EBs certified per second")]
    CertifiedEbsPerS,
}

/// The distribution of one [`Usage`] over the honest nodes.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Spread {
    pub median: f64,
    pub p90: f64,
    pub max: f64,
}

impl Usage {
    /// Returns the value of each honest node. It is empty if a run of this mode does not measure it.
    pub(super) fn measure_nodes(self, plan: &NetworkPlan, window: &Window) -> Vec<(usize, f64)> {
        let needs_processes = matches!(
            self,
            Self::EventLoopFraction
                | Self::CpuWaitCores
                | Self::HostBusyFraction
                | Self::HostStealFraction
        );
        (window.iter_honest_spans())
            .filter(|_| !needs_processes || window.record.mode == Mode::Processes)
            .filter_map(|span| Some((span.node, self.measure_node(plan, span)?)))
            .collect()
    }

    fn measure_node(self, plan: &NetworkPlan, span: SampleSpan) -> Option<f64> {
        let network = &plan.scenario.network;
        let get_rate = |counter| span.compute_rate_per_ms(|sample| sample.get_counter(counter));
        let get_link_fraction = |get_bytes: fn(&CounterSample) -> u64| {
            let mbit_s = span.compute_rate_per_ms(get_bytes)? * MBIT_S_PER_BYTE_MS;
            Some(mbit_s / network.get_link_mbit_s(span.node))
        };
        let get_host_fraction =
            |counter| compute_ratio(span.get_count(counter), span.get_count(Counter::HostMs));
        match self {
            Self::CpuFraction => {
                Some(span.compute_rate_per_ms(|sample| sample.cpu_ms)? / network.cores_per_node)
            }
            Self::EventLoopFraction => get_rate(Counter::EventLoopMs),
            Self::CpuWaitCores => get_rate(Counter::CpuWaitMs),
            Self::ReceiveFraction => get_link_fraction(|sample| sample.received_ip_bytes),
            Self::SendFraction => get_link_fraction(|sample| sample.sent_ip_bytes),
            Self::DiskFraction => get_rate(Counter::DiskMs),
            Self::HostBusyFraction => get_host_fraction(Counter::HostBusyMs),
            Self::HostStealFraction => get_host_fraction(Counter::HostStealMs),
            Self::BundlesPerS => Some(get_rate(Counter::FreshBundles)? * 1e3),
            Self::VoteKbS => span.compute_rate_per_ms(|sample| {
                let kinds = sample.received_bytes_by_kind.iter();
                kinds
                    .filter(|(kind, _)| kind.contains("vote"))
                    .map(|(_, bytes)| bytes)
                    .sum()
            }),
            Self::AnnouncedEbsPerS => Some(get_rate(Counter::EbsAnnounced)? * 1e3),
            Self::CertifiedEbsPerS => Some(get_rate(Counter::EbsCertified)? * 1e3),
        }
    }
}

pub(super) fn compute_usage(plan: &NetworkPlan, window: &Window) -> BTreeMap<Usage, Spread> {
    let compute_spread = |usage: Usage| {
        let values = usage
            .measure_nodes(plan, window)
            .into_iter()
            .map(|(_, value)| value);
        let values = values.sorted_by(f64::total_cmp).collect_vec();
        let spread = Spread {
            median: select_percentile(&values, 50)?,
            p90: select_percentile(&values, 90)?,
            max: select_percentile(&values, 100)?,
        };
        Some((usage, spread))
    };
    <Usage as strum::IntoEnumIterator>::iter()
        .filter_map(compute_spread)
        .collect()
}
