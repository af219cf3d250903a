//! Where the time of a period went: the limit, the phases, the stages and the nodes' use of resources.
//!
//! The limit counts five crossings of the network: for the row, its EB, the votes, the block, and
//! the spacing of one block.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{
    Phase, Spread, Stage, Usage, chain::Analysis, phases::compute_phases, stages::compute_stages,
    usage::compute_usage, window::Window,
};
use crate::{network::NetworkPlan, record::Counter};

/// The transaction, its EB, the votes and the block each cross the network, and a block must have
/// spread before it can have a child.
const CROSSING_COUNT: f64 = 5.0;

/// Where the time went.
#[derive(Clone, Debug, Serialize)]
pub struct TimeFigures {
    pub limit: LatencyLimit,
    pub phases: Vec<Phase>,
    pub stages: Vec<Stage>,
    pub node_usage: BTreeMap<Usage, Spread>,
    /// The share of the EBs that honest nodes saw announced that they also saw certified.
    pub certified_eb_fraction: Option<f64>,
}

/// The least latency of a transaction in an EB that this network permits.
#[derive(Clone, Debug, Serialize)]
pub struct LatencyLimit {
    /// If each crossing takes as long as the median block took to reach 90% of the nodes.
    pub flood_s: Option<f64>,
    /// If each crossing takes the longest one-way delay.
    pub propagation_s: f64,
    /// How both are counted.
    pub method: String,
}

impl TimeFigures {
    pub(super) fn new(analysis: &Analysis, window: &Window) -> Self {
        let phases = compute_phases(analysis, window);
        Self {
            limit: LatencyLimit::new(analysis.plan, &phases),
            phases,
            stages: compute_stages(analysis.plan, analysis.timeline, window),
            node_usage: compute_usage(analysis.plan, window),
            certified_eb_fraction: window
                .compute_counter_ratio(Counter::EbsCertified, Counter::EbsAnnounced),
        }
    }
}

impl LatencyLimit {
    fn new(plan: &NetworkPlan, phases: &[Phase]) -> Self {
        let nodes = 0..plan.nodes.len();
        let delays = itertools::iproduct!(nodes.clone(), nodes)
            .map(|(sender, receiver)| plan.get_delay(sender, receiver));
        let delay_s = delays.max().unwrap_or_default().as_secs_f64();
        let adoption = phases.iter().find(|phase| phase.name == "block_adopted");
        let flood_s = adoption.map(|phase| phase.median.ninety_percent_s);
        let flood = flood_s.map_or(String::new(), |seconds| {
            format!(", and the median block took {seconds:.2} s to reach 90% of the nodes")
        });
        Self {
            flood_s: flood_s.map(|seconds| CROSSING_COUNT * seconds),
            propagation_s: CROSSING_COUNT * delay_s,
            method: format!(
                "{CROSSING_COUNT} crossings of the network: the transaction, its EB, the votes, the block, \
                 and the spacing of one block. The longest one-way delay is {delay_s:.2} s{flood}."
            ),
        }
    }
}
