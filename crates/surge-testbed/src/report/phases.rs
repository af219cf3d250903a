//! When the honest online nodes finished each phase of a block or an EB, and which of them were last.

use std::{cmp::Reverse, collections::BTreeMap};

use itertools::Itertools;
use serde::Serialize;

use super::{
    chain::Analysis,
    statistics::{convert_to_seconds, select_percentile},
    usage::Usage,
    window::Window,
};
use crate::{
    network::NetworkPlan,
    record::{EbPhase, EbTimes, RunTime},
};

/// The last nodes of an object are one in this many of those that finished it.
const LAST_NODE_DIVISOR: usize = 20;
/// A group that is defined by a [`Usage`] holds at most one in this many nodes.
const GROUP_DIVISOR: usize = 10;
/// Its members exceed the median node by this share or number of cores, so that noise forms no group.
const MIN_USAGE_EXCESS: f64 = 0.05;
/// A group explains the tail if its share of the last nodes is this many times its share of all nodes.
const MIN_EXPLAINING_FACTOR: f64 = 2.0;
/// A fault's target is in the group of faults until this long after the fault.
const FAULT_EFFECT_MS: RunTime = 120_000;
const LISTED_NODE_COUNT: usize = 3;

/// One phase, over the winning blocks or the certified EBs of a period.
#[derive(Clone, Debug, Serialize)]
pub struct Phase {
    pub name: &'static str,
    /// The number of blocks or EBs.
    pub object_count: usize,
    /// The mean share of the honest online nodes that finished the phase at all.
    pub finished_fraction: f64,
    /// Each is the median over the objects.
    #[serde(flatten)]
    pub median: FinishTimes,
    /// Each is the 95th percentile over the objects.
    pub p95: FinishTimes,
    /// The nodes that were most often among the last 5%.
    pub last_nodes: Vec<usize>,
    pub last_groups: Vec<GroupShare>,
    /// The group that best explains who was last. Without one, they waited for others.
    pub last_cause: Option<String>,
}

/// From the start of an object's slot until a share of the nodes that finished the phase had done so.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct FinishTimes {
    pub half_s: f64,
    pub ninety_percent_s: f64,
    pub all_s: f64,
}

/// How much of the tail of a phase a group of nodes makes up.
#[derive(Clone, Debug, Serialize)]
pub struct GroupShare {
    pub name: String,
    /// Its share of the honest nodes.
    pub node_fraction: f64,
    /// Its share of the last 5% of each object.
    pub last_fraction: f64,
}

/// The nodes that finished one phase of one object.
struct Completion {
    /// Each node with its delay from the slot, in ascending order of delay.
    delays_ms: Vec<(RunTime, usize)>,
    online_count: usize,
}

struct NodeGroup {
    name: String,
    nodes: Vec<usize>,
}

/// Omits a phase that no node finished.
pub(super) fn compute_phases(analysis: &Analysis, window: &Window) -> Vec<Phase> {
    let (plan, timeline) = (analysis.plan, analysis.timeline);
    let groups = list_groups(analysis, window);
    let honest_count = analysis.honest_nodes.len();
    let ebs = list_certified_ebs(analysis, window);
    let describe_eb_phase = |name, phase| {
        let completions = ebs.iter().map(|(slot, times_by_node)| {
            let nodes = analysis.honest_nodes.iter().copied();
            let nodes = nodes.filter(|&node| phase != EbPhase::Voted || plan.nodes[node].stake > 0);
            Completion::new(analysis, *slot, nodes, |node| {
                times_by_node[node]?.get_time_ms(phase)
            })
        });
        Phase::new(name, completions, &groups, honest_count)
    };
    let describe_block_phase = |name, get_time_ms: &dyn Fn(usize, u64) -> Option<RunTime>| {
        let points = window.record.chain.iter().map(|block| block.point);
        let points =
            points.filter(|point| window.contains_time(plan.get_slot_start_ms(point.slot)));
        let completions = points.map(|point| {
            let nodes = analysis.honest_nodes.iter().copied();
            Completion::new(analysis, point.slot, nodes, |node| {
                get_time_ms(node, point.height)
            })
        });
        Phase::new(name, completions, &groups, honest_count)
    };
    let phases = [
        describe_eb_phase("announcement_received", EbPhase::Announced),
        describe_eb_phase("eb_validated", EbPhase::Validated),
        describe_eb_phase("voted", EbPhase::Voted),
        describe_eb_phase("certificate_received", EbPhase::Certified),
        describe_block_phase("block_adopted", &|node, height| {
            timeline.get_adoption_time(node, height)
        }),
        describe_block_phase("block_executed", &|node, height| {
            timeline.get_execution_time(node, height)
        }),
    ];
    phases.into_iter().flatten().collect()
}

/// Returns the slot of each EB whose certificate most honest nodes received, and its times by node.
fn list_certified_ebs<'a>(
    analysis: &Analysis,
    window: &Window<'a>,
) -> Vec<(u64, Vec<Option<&'a EbTimes>>)> {
    let nodes = &window.record.nodes;
    let mut ebs = BTreeMap::new();
    for &node in &analysis.honest_nodes {
        for eb in &nodes[node].ebs {
            if window.contains_time(analysis.plan.get_slot_start_ms(eb.slot.into())) {
                let times_by_node = ebs.entry((eb.slot, eb.id_prefix));
                times_by_node.or_insert_with(|| vec![None; nodes.len()])[node] = Some(eb);
            }
        }
    }
    let is_certified = |times_by_node: &[Option<&EbTimes>]| {
        let ebs = times_by_node.iter().flatten();
        2 * ebs
            .filter_map(|eb| eb.get_time_ms(EbPhase::Certified))
            .count()
            > analysis.honest_nodes.len()
    };
    (ebs.into_iter())
        .filter(|(_, times_by_node)| is_certified(times_by_node))
        .map(|((slot, _), times_by_node)| (slot.into(), times_by_node))
        .collect()
}

/// Returns the groups of honest nodes that have a reason to be last.
fn list_groups(analysis: &Analysis, window: &Window) -> Vec<NodeGroup> {
    let plan: &NetworkPlan = analysis.plan;
    let honest_nodes = analysis.honest_nodes.iter().copied();
    let nodes_by_region = honest_nodes
        .clone()
        .into_group_map_by(|&node| plan.nodes[node].region);
    let regions = nodes_by_region.into_iter().sorted();
    let mut groups =
        Vec::from_iter(regions.map(|(region, nodes)| (format!("region {region}"), nodes)));
    for (name, usage) in [
        (
            "the nodes that other tenants slowed most",
            Usage::HostStealFraction,
        ),
        ("the nodes that waited most for a core", Usage::CpuWaitCores),
        ("the nodes that computed most", Usage::CpuFraction),
        (
            "the nodes with the fullest downlinks",
            Usage::ReceiveFraction,
        ),
        ("the nodes with the busiest disks", Usage::DiskFraction),
    ] {
        let mut values = usage.measure_nodes(plan, window);
        values.sort_by(|left, right| left.1.total_cmp(&right.1));
        let median = select_percentile(&values, 50).map_or(0.0, |(_, value)| value);
        let highest = values
            .iter()
            .rev()
            .take(values.len().div_ceil(GROUP_DIVISOR));
        let outliers = highest.filter(|(_, value)| *value >= median + MIN_USAGE_EXCESS);
        groups.push((name.into(), outliers.map(|&(node, _)| node).collect()));
    }
    let recent_faults = window.record.faults.iter().filter(|fault| {
        window.overlaps(fault.start_ms..fault.end_ms.saturating_add(FAULT_EFFECT_MS))
    });
    let is_target = |node: &usize| {
        recent_faults
            .clone()
            .any(|fault| fault.nodes.contains(node))
    };
    groups.push((
        "the targets of a fault".into(),
        honest_nodes.filter(is_target).collect(),
    ));
    (groups.into_iter())
        .filter(|(_, nodes)| !nodes.is_empty())
        .map(|(name, nodes)| NodeGroup { name, nodes })
        .collect()
}

impl Completion {
    fn new(
        analysis: &Analysis,
        slot: u64,
        nodes: impl Iterator<Item = usize>,
        get_time_ms: impl Fn(usize) -> Option<RunTime>,
    ) -> Self {
        let start_ms = analysis.plan.get_slot_start_ms(slot);
        let times = (nodes.map(|node| (get_time_ms(node), node)))
            // A node may skip a phase of an EB, and is then offline only if it was so at the slot.
            .filter(|&(time_ms, node)| {
                !analysis.was_offline(node, start_ms, time_ms.unwrap_or(start_ms))
            })
            .collect_vec();
        let delays_ms = times
            .iter()
            .filter_map(|&(time_ms, node)| Some((time_ms?.saturating_sub(start_ms), node)));
        Self {
            delays_ms: delays_ms.sorted_unstable().collect(),
            online_count: times.len(),
        }
    }
}

impl Phase {
    fn new(
        name: &'static str,
        completions: impl Iterator<Item = Completion>,
        groups: &[NodeGroup],
        honest_count: usize,
    ) -> Option<Self> {
        let completions = completions
            .filter(|completion| !completion.delays_ms.is_empty())
            .collect_vec();
        let [half_ms, ninety_ms, all_ms] = [50, 90, 100].map(|percent| {
            let delays = completions
                .iter()
                .filter_map(|completion| select_percentile(&completion.delays_ms, percent));
            delays
                .map(|(delay_ms, _)| delay_ms)
                .sorted_unstable()
                .collect_vec()
        });
        let select_times = |percent| {
            let select_s =
                |delays_ms| select_percentile(delays_ms, percent).map(convert_to_seconds);
            Some(FinishTimes {
                half_s: select_s(&half_ms)?,
                ninety_percent_s: select_s(&ninety_ms)?,
                all_s: select_s(&all_ms)?,
            })
        };
        let last_counts = (completions.iter())
            .flat_map(|Completion { delays_ms, .. }| {
                delays_ms
                    .iter()
                    .rev()
                    .take(delays_ms.len().div_ceil(LAST_NODE_DIVISOR))
            })
            .counts_by(|&(_, node)| node);
        let last_total: usize = last_counts.values().sum();
        let last_groups = Vec::from_iter(groups.iter().map(|group| {
            let counts = group.nodes.iter().filter_map(|node| last_counts.get(node));
            GroupShare {
                name: group.name.clone(),
                node_fraction: group.nodes.len() as f64 / honest_count as f64,
                last_fraction: counts.sum::<usize>() as f64 / last_total as f64,
            }
        }));
        let get_excess = |group: &GroupShare| group.last_fraction - group.node_fraction;
        // Of equal groups, the first has the more fundamental cause.
        let cause = (last_groups.iter().rev())
            .filter(|group| group.last_fraction >= MIN_EXPLAINING_FACTOR * group.node_fraction)
            .max_by(|left, right| get_excess(left).total_cmp(&get_excess(right)));
        let finished_fractions = (completions.iter())
            .map(|completion| completion.delays_ms.len() as f64 / completion.online_count as f64);
        Some(Self {
            name,
            object_count: completions.len(),
            finished_fraction: finished_fractions.sum::<f64>() / completions.len() as f64,
            median: select_times(50)?,
            p95: select_times(95)?,
            last_nodes: (last_counts.iter())
                .k_smallest_by_key(LISTED_NODE_COUNT, |&(&node, &count)| (Reverse(count), node))
                .map(|(&node, _)| node)
                .collect(),
            last_cause: cause.map(|group| group.name.clone()),
            last_groups,
        })
    }
}
