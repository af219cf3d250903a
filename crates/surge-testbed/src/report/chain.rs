//! Figures about blocks: adoption, orphans, endorser blocks and recovery from faults.

use std::ops::Range;

use itertools::Itertools;
use serde::Serialize;

use super::{
    Percentiles, backfill,
    lost_slots::list_lost_slot_counts,
    recovery::{Recovery, list_recoveries},
    stake_bound::{compute_stake_bound, list_forging_delays_ms},
    statistics::{compute_ratio, convert_to_load_time_s},
};
use crate::{
    client::{NodeView, Timeline, is_honest},
    network::{LOAD_START_MS, NetworkPlan},
    record::{
        BlockPoint, ChainBlock, Counter, FaultRecord, NodeEventKind, RowRecord, RunRecord, RunTime,
        Submission,
    },
    scenario::FaultKind,
};

/// The share of honest online stake that must have adopted a block.
const ADOPTION_PERCENT: u64 = 95;

/// How the chain grew.
#[derive(Clone, Debug, Serialize)]
pub struct ChainFigures {
    pub block_count: usize,
    /// Of the winning blocks that were forged while the load ran.
    /// It lasts from the start of a block's slot until 95% of honest online stake has adopted the
    /// block.
    pub block_adoption_s: Percentiles,
    /// Like `block_adoption_s`, for the blocks of honest pools. Its 95th percentile is Δ.
    pub delta_s: Percentiles,
    pub block_rate_times_delta: Option<f64>,
    /// The adversary's tolerated share of stake, at the delays of those blocks.
    pub stake_bound: Option<f64>,
    /// From an honest online node's adoption of such a block until it has executed it.
    pub execution_lag_s: Percentiles,
    /// Share of the honest pools' blocks that were empty because their parent was not executed.
    pub lag_empty_block_fraction: Option<f64>,
    /// Slots that a running honest pool led, but forged no block in.
    pub lost_leader_slot_count: u64,
    pub void_block_count: usize,
    #[serde(flatten)]
    pub bodies: BodyFigures,
    /// The most blocks that an honest node rolled back at once.
    pub max_rollback_block_count: usize,
    /// Share of the blocks that some node adopted, but that did not win.
    pub orphaned_block_fraction: Option<f64>,
    /// As counted by the node that saw the most. A node that restarts may miss a few.
    pub announced_eb_count: u64,
    pub certified_eb_count: u64,
    pub committed_eb_count: u32,
    /// The share of honest online stake that was ready to vote in time, averaged over live EBs.
    pub honest_turnout_fraction: Option<f64>,
    /// `None` without an outage, or if a node never converged.
    /// It lasts from the end of an outage until the slowest node is synced and has the common tip.
    pub max_convergence_s: Option<f64>,
    /// Like `max_convergence_s`, until the history is complete.
    pub max_backfill_s: Option<f64>,
    /// The share of the otherwise unused downlink that backfill took, after convergence.
    pub backfill_spare_link_fraction: Option<f64>,
    pub faults: Vec<FaultFigures>,
    pub blocks: Vec<BlockFigures>,
}

/// How much of the load the bodies of the honest pools' winning blocks hold.
#[derive(Clone, Debug, Serialize)]
pub struct BodyFigures {
    /// The mean share of `max_body_bytes`.
    pub body_fill_fraction: Option<f64>,
    pub empty_body_fraction: Option<f64>,
}

/// One block of the winning chain.
#[derive(Clone, Debug, Serialize)]
pub struct BlockFigures {
    /// The start of its slot, from the start of the load.
    pub forged_s: f64,
    /// Size of the load's transactions in its body.
    pub body_bytes: u32,
    /// Its sample of `block_adoption_s`.
    pub adoption_ms: Option<RunTime>,
    /// Whether that sample also counts for `delta_s`.
    pub is_honest: bool,
    /// Until 95% of honest online stake would forge on it, or on a block that permits as early a
    /// child: from its slot if it is honest, and otherwise from its first honest adoption.
    pub forging_delay_ms: Option<RunTime>,
    /// From the first election of an honest online pool that its parent permitted, until its own slot.
    /// A faulty parent counts from its first honest adoption. `None` after epoch 0.
    pub lost_slot_count: Option<u64>,
}

/// One fault and the recovery from it.
#[derive(Clone, Debug, Serialize)]
pub struct FaultFigures {
    pub kind: FaultKind,
    /// From the start of the load.
    pub start_s: f64,
    pub end_s: f64,
    pub nodes: Vec<usize>,
    pub stake_fraction: f64,
    /// Of the slowest node. `None` if the fault is no outage, or if a node never converged.
    pub convergence_s: Option<f64>,
    /// Like `convergence_s`, until the history is complete.
    pub backfill_s: Option<f64>,
}

/// A run, with when each of its nodes was online.
pub(super) struct Analysis<'a> {
    pub plan: &'a NetworkPlan,
    pub record: &'a RunRecord,
    pub timeline: &'a Timeline,
    pub honest_nodes: Vec<usize>,
    /// By node.
    recoveries: Vec<Vec<Recovery<'a>>>,
}

impl ChainFigures {
    pub(super) fn new(analysis: &Analysis) -> Self {
        let Analysis { plan, record, .. } = *analysis;
        let load_times = LOAD_START_MS..=plan.load_end_ms();
        let loaded_blocks = record
            .chain
            .iter()
            .filter(|block| load_times.contains(&plan.get_slot_start_ms(block.point.slot)));
        let last_samples = record.nodes.iter().filter_map(|node| node.samples.last());
        let get_max_count = |counter| {
            last_samples
                .clone()
                .map(|sample| sample.get_counter(counter))
                .max()
                .unwrap_or(0)
        };
        let get_adoption_delay =
            |block: &ChainBlock| analysis.compute_adoption_delay_ms(&block.point);
        let delta_s: Percentiles = loaded_blocks
            .clone()
            .filter(|block| analysis.is_honest_block(&block.point))
            .map(get_adoption_delay)
            .collect();
        let forged_count = record.sum_honest_counter(Counter::ForgedBlocks);
        let blocks = analysis.describe_blocks();
        let load_times_s = 0.0..convert_to_load_time_s(plan.load_end_ms());
        Self {
            bodies: BodyFigures::from_blocks(plan, &blocks, &load_times_s),
            stake_bound: compute_stake_bound(analysis, &blocks, &load_times_s),
            block_count: record.chain.len(),
            block_adoption_s: loaded_blocks.clone().map(get_adoption_delay).collect(),
            delta_s,
            block_rate_times_delta: multiply_by_block_rate(plan, delta_s),
            execution_lag_s: loaded_blocks
                .flat_map(|block| analysis.iter_execution_lags_ms(block.point))
                .collect(),
            lag_empty_block_fraction: compute_ratio(
                record.sum_honest_counter(Counter::LagEmptyBlocks) as f64,
                forged_count as f64,
            ),
            lost_leader_slot_count: record
                .sum_honest_counter(Counter::LeaderSlots)
                .saturating_sub(forged_count),
            void_block_count: record
                .replayed_blocks
                .iter()
                .filter(|block| block.is_void)
                .count(),
            max_rollback_block_count: compute_max_rollback(record),
            orphaned_block_fraction: compute_orphaned_fraction(record),
            announced_eb_count: get_max_count(Counter::EbsAnnounced),
            certified_eb_count: get_max_count(Counter::EbsCertified),
            committed_eb_count: record.chain.iter().map(|block| block.eb_count).sum(),
            honest_turnout_fraction: compute_honest_turnout(plan, record),
            max_convergence_s: analysis
                .compute_max_delay_s(|_| true, |recovery| recovery.converged_ms),
            max_backfill_s: analysis
                .compute_max_delay_s(|_| true, |recovery| recovery.backfilled_ms),
            backfill_spare_link_fraction: analysis.compute_backfill_fraction(),
            blocks,
            faults: record
                .faults
                .iter()
                .map(|fault| analysis.describe_fault(fault))
                .collect(),
        }
    }
}

/// Returns Δ, the p95 of `delta_s`, divided by the mean block interval.
pub(super) fn multiply_by_block_rate(plan: &NetworkPlan, delta_s: Percentiles) -> Option<f64> {
    Some(delta_s.p95? * 1_000.0 / plan.block_interval_ms() as f64)
}

/// Returns, for each winning block, the bytes in its body of the transactions that `is_counted` accepts.
pub(super) fn sum_body_bytes(
    record: &RunRecord,
    is_counted: impl Fn(&RowRecord, &Submission) -> bool,
) -> Vec<u32> {
    let mut body_sizes = vec![0; record.chain.len()];
    for row in &record.rows {
        let mut submissions = row.submissions.iter();
        if let Some((submission, landing)) =
            submissions.find_map(|submission| Some((submission, submission.landing?)))
            && landing.is_in_body
            && is_counted(row, submission)
            && let Some(size_bytes) = body_sizes.get_mut(landing.position.height as usize - 1)
        {
            *size_bytes += submission.size_bytes;
        }
    }
    body_sizes
}

impl BodyFigures {
    pub(super) fn new(plan: &NetworkPlan, body_sizes: impl Iterator<Item = u32>) -> Self {
        let body_sizes = body_sizes.map(f64::from).collect_vec();
        let block_count = body_sizes.len() as f64;
        let capacity_bytes = block_count * plan.genesis().parameters.max_body_bytes as f64;
        let empty_count = body_sizes.iter().filter(|&&size| size == 0.0).count();
        Self {
            body_fill_fraction: compute_ratio(body_sizes.iter().sum(), capacity_bytes),
            empty_body_fraction: compute_ratio(empty_count as f64, block_count),
        }
    }

    /// Describes those of `blocks` that honest pools forged in `times_s`.
    pub(super) fn from_blocks(
        plan: &NetworkPlan,
        blocks: &[BlockFigures],
        times_s: &Range<f64>,
    ) -> Self {
        let blocks =
            (blocks.iter()).filter(|block| block.is_honest && times_s.contains(&block.forged_s));
        Self::new(plan, blocks.map(|block| block.body_bytes))
    }
}

impl<'a> Analysis<'a> {
    pub fn new(plan: &'a NetworkPlan, record: &'a RunRecord, timeline: &'a Timeline) -> Self {
        let nodes = 0..record.nodes.len();
        Self {
            plan,
            record,
            timeline,
            honest_nodes: nodes
                .clone()
                .filter(|&node| is_honest(&record.faults, node))
                .collect(),
            recoveries: nodes
                .map(|node| list_recoveries(plan, record, node))
                .collect(),
        }
    }

    /// Whether an outage delayed something that began at `start_ms`, and that `node` finished at `end_ms`.
    pub fn was_offline(&self, node: usize, start_ms: RunTime, end_ms: RunTime) -> bool {
        let mut recoveries = self.recoveries[node].iter();
        recoveries.any(|recovery| recovery.has_delayed(start_ms, end_ms))
    }

    /// Whether `node` had an outage at `time_ms` or within the next second, or still recovered from one.
    pub fn is_in_outage(&self, node: usize, time_ms: RunTime) -> bool {
        self.recoveries[node].iter().any(|recovery| {
            recovery.fault.start_ms <= time_ms + 1_000
                && (recovery.converged_ms).is_none_or(|converged_ms| time_ms <= converged_ms)
        })
    }

    /// Returns when the first honest node adopted the winning block at `height`.
    pub fn find_first_adoption_time(&self, height: u64) -> Option<RunTime> {
        let nodes = self.honest_nodes.iter();
        (nodes.filter_map(|&node| self.timeline.get_adoption_time(node, height))).min()
    }

    pub fn is_honest_block(&self, point: &BlockPoint) -> bool {
        let replayed = self.record.replayed_blocks.get(point.height as usize - 1);
        replayed.is_none_or(|replayed| self.plan.is_honest_pool(replayed.issuer))
    }

    fn describe_blocks(&self) -> Vec<BlockFigures> {
        let body_sizes = sum_body_bytes(self.record, |_, _| true);
        let forging_delays_ms = list_forging_delays_ms(self);
        let lost_slot_counts = list_lost_slot_counts(self);
        let describe_block = |ChainBlock { point, .. }: &ChainBlock| BlockFigures {
            forged_s: convert_to_load_time_s(self.plan.get_slot_start_ms(point.slot)),
            body_bytes: body_sizes[point.height as usize - 1],
            adoption_ms: self.compute_adoption_delay_ms(point),
            is_honest: self.is_honest_block(point),
            forging_delay_ms: forging_delays_ms[point.height as usize - 1],
            lost_slot_count: lost_slot_counts[point.height as usize - 1],
        };
        self.record.chain.iter().map(describe_block).collect()
    }

    fn describe_fault(&self, fault: &FaultRecord) -> FaultFigures {
        let total_stake: u64 = self.plan.nodes.iter().map(|node| node.stake).sum();
        let stake: u64 = fault
            .nodes
            .iter()
            .map(|&node| self.plan.nodes[node].stake)
            .sum();
        FaultFigures {
            kind: fault.kind,
            start_s: convert_to_load_time_s(fault.start_ms),
            end_s: convert_to_load_time_s(fault.end_ms),
            nodes: fault.nodes.clone(),
            stake_fraction: stake as f64 / total_stake as f64,
            convergence_s: self
                .compute_max_delay_s(|other| other == fault, |recovery| recovery.converged_ms),
            backfill_s: self
                .compute_max_delay_s(|other| other == fault, |recovery| recovery.backfilled_ms),
        }
    }

    /// Returns the longest time from the end of a selected fault until `get_time_ms` of a recovery.
    fn compute_max_delay_s(
        &self,
        is_selected: impl Fn(&FaultRecord) -> bool,
        get_time_ms: fn(&Recovery) -> Option<RunTime>,
    ) -> Option<f64> {
        let recoveries = self
            .recoveries
            .iter()
            .flatten()
            .filter(|recovery| is_selected(recovery.fault));
        let delays =
            recoveries.map(|recovery| Some(get_time_ms(recovery)? - recovery.fault.end_ms));
        delays.collect::<Percentiles>().max
    }

    fn compute_backfill_fraction(&self) -> Option<f64> {
        let nodes = self.record.nodes.iter().zip(&self.recoveries);
        let backfills = nodes.flat_map(|(node, recoveries)| {
            recoveries.iter().filter_map(move |recovery| {
                Some((
                    node,
                    recovery.converged_ms?..recovery.backfilled_ms.unwrap_or(RunTime::MAX),
                ))
            })
        });
        backfill::compute_spare_link_fraction(backfills, self.plan.scenario.network.link_mbit_s)
    }

    /// Returns each honest online node with the time at which it had a block that was forged at
    /// `forged_ms`, or with `RunTime::MAX`.
    pub fn iter_online_times(
        &self,
        forged_ms: RunTime,
        get_time_ms: impl Fn(usize) -> Option<RunTime>,
    ) -> impl Iterator<Item = (RunTime, usize)> {
        self.honest_nodes.iter().filter_map(move |&node| {
            let time_ms = get_time_ms(node).unwrap_or(RunTime::MAX);
            let is_unknown =
                time_ms == RunTime::MAX && self.record.nodes[node].truncated_at_ms.is_some();
            (!self.was_offline(node, forged_ms, time_ms) && !is_unknown).then_some((time_ms, node))
        })
    }

    /// Returns when the nodes with 95% of the stake of `times` had finished.
    pub fn find_adoption_time(
        &self,
        times: impl Iterator<Item = (RunTime, usize)>,
    ) -> Option<RunTime> {
        let adoptions = times
            .map(|(time_ms, node)| (time_ms, self.plan.nodes[node].stake))
            .sorted()
            .collect_vec();
        let mut missing_stake =
            adoptions.iter().map(|(_, stake)| stake).sum::<u64>() * ADOPTION_PERCENT / 100;
        for (adopted_ms, stake) in adoptions {
            missing_stake = missing_stake.saturating_sub(stake);
            if missing_stake == 0 {
                return (adopted_ms != RunTime::MAX).then_some(adopted_ms);
            }
        }
        None
    }

    fn iter_adoptions(&self, point: BlockPoint) -> impl Iterator<Item = (RunTime, usize)> {
        self.iter_online_times(self.plan.get_slot_start_ms(point.slot), move |node| {
            self.timeline.get_adoption_time(node, point.height)
        })
    }

    fn iter_execution_lags_ms(&self, point: BlockPoint) -> impl Iterator<Item = Option<RunTime>> {
        self.iter_adoptions(point)
            .filter_map(move |(adopted_ms, node)| {
                let executed_ms = self.timeline.get_execution_time(node, point.height);
                let was_offline =
                    self.was_offline(node, adopted_ms, executed_ms.unwrap_or(RunTime::MAX));
                (!was_offline).then(|| Some(executed_ms? - adopted_ms))
            })
    }

    /// Returns the time from the start of the block's slot until enough stake had adopted it.
    fn compute_adoption_delay_ms(&self, point: &BlockPoint) -> Option<RunTime> {
        let adopted_ms = self.find_adoption_time(self.iter_adoptions(*point))?;
        Some(adopted_ms.saturating_sub(self.plan.get_slot_start_ms(point.slot)))
    }
}

fn compute_max_rollback(record: &RunRecord) -> usize {
    let mut max_count = 0;
    for node in (0..record.nodes.len()).filter(|&node| is_honest(&record.faults, node)) {
        let mut view = NodeView::default();
        for event in &record.nodes[node].events {
            if let NodeEventKind::Rollback(point) = event.kind {
                max_count = max_count.max(view.chain.len().saturating_sub(point.height as usize));
            }
            view.apply_event(&event.kind);
        }
    }
    max_count
}

fn compute_orphaned_fraction(record: &RunRecord) -> Option<f64> {
    let events = record.nodes.iter().flat_map(|node| &node.events);
    let hashes = events.filter_map(|event| match event.kind {
        NodeEventKind::Block { point, .. } if point.height as usize <= record.chain.len() => {
            Some(point.hash)
        }
        _ => None,
    });
    let adopted_count = hashes.unique().count();
    compute_ratio(
        adopted_count.saturating_sub(record.chain.len()) as f64,
        adopted_count as f64,
    )
}

/// Certificates cannot show the turnout, because nodes stop gathering votes at the quorum.
fn compute_honest_turnout(plan: &NetworkPlan, record: &RunRecord) -> Option<f64> {
    let (mut approving_stake, mut eligible_stake) = (0.0, 0.0);
    for node in (0..record.nodes.len()).filter(|&node| is_honest(&record.faults, node)) {
        if let Some(sample) = record.nodes[node].samples.last() {
            let stake = plan.nodes[node].stake as f64;
            let approved_count = sample.get_counter(Counter::EbsApproved);
            approving_stake += stake * approved_count as f64;
            eligible_stake +=
                stake * (approved_count + sample.get_counter(Counter::EbsMissed)) as f64;
        }
    }
    compute_ratio(approving_stake, eligible_stake)
}
