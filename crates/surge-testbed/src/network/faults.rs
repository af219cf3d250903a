//! Selects the targets of each fault.

use std::time::Duration;

use itertools::Itertools;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use surge_ledger::Coin;

use super::{LOAD_START_MS, PlannedNode};
use crate::{
    record::{FaultRecord, convert_to_run_time},
    scenario::Fault,
};

pub(super) fn plan_fault(
    fault: &Fault,
    earlier_faults: &[FaultRecord],
    nodes: &[PlannedNode],
    seed: u64,
    rng: &mut ChaCha8Rng,
) -> FaultRecord {
    let mut targets = match (fault.stake_fraction, &fault.nodes, fault.targets_of) {
        (Some(fraction), ..) => select_by_stake(nodes, fraction, rng),
        (_, Some(indexes), _) => indexes.clone(),
        (.., Some(index)) => earlier_faults[index].nodes.clone(),
        _ => nodes
            .iter()
            .positions(|node| {
                Some(node.region) == fault.region || (fault.relays && node.stake == 0)
            })
            .collect(),
    };
    targets.sort_unstable();
    targets.dedup();
    let convert_offset =
        |offset_s| LOAD_START_MS + convert_to_run_time(Duration::from_secs_f64(offset_s));
    FaultRecord {
        kind: fault.kind,
        nodes: targets,
        start_ms: convert_offset(fault.at_s),
        end_ms: convert_offset(fault.at_s + fault.duration_s),
        skew_ms: fault.skew_ms.unwrap_or(0),
        core_count: fault.core_count,
        sync_ms: fault.sync_ms,
        link_mbit_s: fault.link_mbit_s,
        seed,
    }
}

/// Selects random pools that hold at least `fraction` of the stake, and as little more as a fixed
/// number of draws finds. A fault is thus never weaker than the scenario states.
fn select_by_stake(nodes: &[PlannedNode], fraction: f64, rng: &mut ChaCha8Rng) -> Vec<usize> {
    const DRAW_COUNT: usize = 64;
    /// Absorbs rounding, so that a tenth of ten equal pools is one pool.
    const TOLERANCE: f64 = 1e-9;
    let total_stake: Coin = nodes.iter().map(|node| node.stake).sum();
    let required_stake = (total_stake as f64 * fraction * (1.0 - TOLERANCE)) as Coin;
    let mut pools: Vec<usize> = (0..nodes.len())
        .filter(|&index| nodes[index].stake > 0)
        .collect();
    let draw_selection = |_| {
        pools.shuffle(rng);
        let (mut stake, mut count) = (0, 0);
        while stake < required_stake {
            stake += nodes[pools[count]].stake;
            count += 1;
        }
        (stake, pools[..count].to_vec())
    };
    (0..DRAW_COUNT)
        .map(draw_selection)
        .min_by_key(|(stake, _)| *stake)
        .unwrap_or_default()
        .1
}
