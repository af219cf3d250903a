//! Compares the winning chain with the schedule of the honest leaders.
//!
//! A slow block is mostly orphaned, so the delays of winning blocks do not show what it cost.

use std::sync::Arc;

use rayon::prelude::*;
use surge_consensus::{ChainConfig, EpochContext, evaluate_leadership};
use surge_ledger::Slot;

use super::chain::Analysis;

/// Returns [`BlockFigures::lost_slot_count`](super::BlockFigures) of each winning block.
pub(super) fn list_lost_slot_counts(analysis: &Analysis) -> Vec<Option<u64>> {
    let Analysis { plan, record, .. } = *analysis;
    let first_epoch = create_first_epoch(analysis);
    let count_lost_slots = |index: usize| {
        let (config, context) = first_epoch.as_ref()?;
        let (parent, slot) = (
            record.chain.get(index.checked_sub(1)?)?.point,
            record.chain[index].point.slot,
        );
        // The record has no nonce of a later epoch.
        if config.get_epoch(slot) > 0 {
            return None;
        }
        let parent_slot = match analysis.is_honest_block(&parent) {
            true => parent.slot,
            false => u64::from(analysis.find_first_adoption_time(parent.height)?)
                .div_ceil(plan.slot_length_ms()),
        };
        let has_honest_leader = |&slot: &Slot| {
            let nodes = (analysis.honest_nodes.iter())
                .filter(|&&node| !analysis.is_in_outage(node, plan.get_slot_start_ms(slot)));
            nodes
                .filter_map(|&node| plan.nodes[node].keys.pool.as_ref())
                .any(|keys| {
                    evaluate_leadership(config, context, &keys.pool_id, &keys.vrf, slot).is_some()
                })
        };
        let first_slot =
            (parent_slot + plan.get_timing(slot).min_gap_slots..slot).find(has_honest_leader);
        Some(slot - first_slot.unwrap_or(slot))
    };
    let indexes = (0..record.chain.len()).into_par_iter();
    indexes.map(count_lost_slots).collect()
}

fn create_first_epoch(analysis: &Analysis) -> Option<(Arc<ChainConfig>, Arc<EpochContext>)> {
    let mut genesis = analysis.plan.create_genesis(analysis.record.start_time_s);
    let config = genesis.build_config().ok()?;
    // Elections depend on the outputs only through the genesis hash.
    genesis.ledger.outputs.clear();
    let context = genesis.build_block(&config).ok()?.praos.context().clone();
    Some((config, context))
}
