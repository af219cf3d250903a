//! The share of stake that the chain tolerates at the delays that a run measured.

use std::{ops::Range, time::Duration};

use foldhash::HashMap;
use itertools::Itertools;
use surge_consensus::{BlockDelays, BlockHash};

use super::{BlockFigures, chain::Analysis};
use crate::{
    record::{BlockPoint, Mode, NodeEventKind, NodeRecord, RunTime},
    simulator::MAX_CLOCK_OFFSET,
};

/// Returns the bound for those of `blocks` that were forged in `times_s`, or `None` without an honest one.
pub(super) fn compute_stake_bound(
    analysis: &Analysis,
    blocks: &[BlockFigures],
    times_s: &Range<f64>,
) -> Option<f64> {
    let Analysis { plan, record, .. } = *analysis;
    let blocks_by_timing = (blocks.iter().zip(&record.chain))
        .filter(|(block, _)| times_s.contains(&block.forged_s))
        .chunk_by(|(_, block)| plan.get_timing(block.point.slot));
    let bounds = blocks_by_timing.into_iter().filter_map(|(timing, blocks)| {
        let mut delays = BlockDelays::default();
        // A process states its times by its own clock, so they already include that clock's error.
        if record.mode == Mode::Simulation {
            delays.clock_error = MAX_CLOCK_OFFSET;
        }
        let mut lost_slot_counts = Vec::new();
        for (block, _) in blocks {
            lost_slot_counts.extend(block.lost_slot_count);
            let samples = if block.is_honest {
                &mut delays.honest
            } else {
                &mut delays.faulty
            };
            samples.extend(
                block
                    .forging_delay_ms
                    .map(|delay_ms| Duration::from_millis(delay_ms.into())),
            );
        }
        delays.mean_lost_slots =
            lost_slot_counts.iter().sum::<u64>() as f64 / lost_slot_counts.len().max(1) as f64;
        surge_consensus::compute_stake_bound(&timing, plan.slot_length_ms(), &delays)
    });
    bounds.reduce(f64::min)
}

/// Returns [`BlockFigures::forging_delay_ms`] of each winning block.
pub(super) fn list_forging_delays_ms(analysis: &Analysis) -> Vec<Option<RunTime>> {
    let Analysis { plan, record, .. } = *analysis;
    let executions = record.nodes.iter().flat_map(iter_executions);
    let points = executions.map(|(point, _)| (point.hash, point)).collect();
    let are_honest = Vec::from_iter(
        record
            .chain
            .iter()
            .map(|block| analysis.is_honest_block(&block.point)),
    );
    let ready_times_ms = (record.nodes.iter())
        .map(|node| list_ready_times_ms(analysis, node, &points, &are_honest))
        .collect_vec();
    let compute_delay_ms = |(index, point): (usize, BlockPoint)| {
        let forged_ms = plan.get_slot_start_ms(point.slot);
        let start_ms = match are_honest[index] {
            true => forged_ms,
            false => analysis.find_first_adoption_time(point.height)?,
        };
        let get_time_ms = |node: usize| Some(ready_times_ms[node][index]);
        let mut times = analysis
            .iter_online_times(forged_ms, get_time_ms)
            // A node that is cut off reaches this height on its own fork, before its outage ends.
            .filter(|&(_, node)| {
                let adopted_ms = analysis.timeline.get_adoption_time(node, point.height);
                !analysis.was_offline(node, forged_ms, adopted_ms.unwrap_or(RunTime::MAX))
            })
            .peekable();
        times.peek()?;
        let end_ms = analysis.find_adoption_time(times).unwrap_or(record.end_ms);
        Some(end_ms.saturating_sub(start_ms))
    };
    let winning_points = record.chain.iter().map(|block| block.point);
    winning_points.enumerate().map(compute_delay_ms).collect()
}

fn iter_executions(node: &NodeRecord) -> impl Iterator<Item = (BlockPoint, RunTime)> {
    node.events.iter().filter_map(|event| match event.kind {
        NodeEventKind::Block { point, .. } => Some((point, event.at_ms)),
        _ => None,
    })
}

/// Returns, for each winning block, from when `node` would have forged on it or on a block that
/// permits as early a child. `RunTime::MAX` means never.
fn list_ready_times_ms(
    analysis: &Analysis,
    node: &NodeRecord,
    points: &HashMap<BlockHash, BlockPoint>,
    are_honest: &[bool],
) -> Vec<RunTime> {
    let Analysis { plan, record, .. } = *analysis;
    let mut times_ms = vec![RunTime::MAX; record.chain.len()];
    let adoptions = node
        .adoptions
        .iter()
        .filter_map(|(hash, at_ms)| Some((*points.get(hash)?, *at_ms)));
    for (point, at_ms) in adoptions.chain(iter_executions(node)) {
        let index = (point.height as usize - 1).min(times_ms.len());
        let lower_times_ms = times_ms[..index].iter_mut().rev();
        // The times rise with the height, because a block also counts for all lower heights.
        for time_ms in lower_times_ms.take_while(|time_ms| **time_ms > at_ms) {
            *time_ms = at_ms;
        }
        let Some(winner) = record.chain.get(index) else {
            continue;
        };
        let timing = plan.get_timing(point.slot);
        let ready_ms = if point.slot <= winner.point.slot {
            at_ms
        } else if timing.has_gap() && !are_honest[index] {
            // From then on, the node keeps its own tip.
            at_ms.max(plan.get_slot_start_ms(point.slot + timing.min_gap_slots))
        } else {
            continue;
        };
        times_ms[index] = times_ms[index].min(ready_ms);
    }
    times_ms
}
