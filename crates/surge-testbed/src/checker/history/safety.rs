//! Honest nodes agree on every block, and never undo a confirmation.

use std::collections::{BTreeMap, HashMap};

use surge_consensus::BlockHash;

use super::{
    EVENT_DELAY_MS, History, stops_process,
    timeline::{NodeState, Period, merge_periods},
};
use crate::{
    checker::findings::{Findings, Promise},
    record::{BlockPoint, NodeEvent, NodeEventKind},
};

pub(super) fn check_safety(history: &History, findings: &mut Findings) {
    for (height, block) in (1..).zip(&history.record.replayed_blocks) {
        if block.is_void && history.plan.is_honest_pool(block.issuer) {
            findings.add_violation(
                Promise::VoidOnlyIfInvalid,
                format_args!("block {height} of the honest pool {} is void", block.issuer),
            );
        }
    }
    let mut reports = BlockReports::default();
    for node in history.iter_honest_nodes() {
        reports.check_events(node, &history.record.nodes[node].events, findings);
        check_confirmed_heights(history, node, findings);
    }
    for (&height, (node, point)) in reports.confirmed.range(1..) {
        let winner = history
            .record
            .chain
            .get(height as usize - 1)
            .map(|block| block.point.hash);
        if winner != Some(point.hash) {
            findings.add_finding(Promise::ConfirmedIsFinal, winner.is_some(), format_args!(
                "node {node} confirmed block {} at height {height}, but the winning chain has {winner:?}", point.hash
            ));
        }
    }
}

/// The first report of each fact, with the node that made it.
#[derive(Default)]
struct BlockReports {
    blocks: HashMap<BlockHash, (usize, BlockPoint)>,
    confirmed: BTreeMap<u64, (usize, BlockPoint)>,
}

impl BlockReports {
    fn check_events(&mut self, node: usize, events: &[NodeEvent], findings: &mut Findings) {
        let (mut chain, mut confirmed_height) = (Vec::new(), 0);
        for &NodeEvent { at_ms, kind } in events {
            // The block that the event requires to be on the node's chain.
            let (point, base_height, base_hash) = match kind {
                NodeEventKind::Block { point, parent_hash } => {
                    (point, point.height.saturating_sub(1), parent_hash)
                }
                NodeEventKind::Rollback(point) | NodeEventKind::Confirmation(point) => {
                    (point, point.height, point.hash)
                }
                NodeEventKind::Connected => {
                    (chain, confirmed_height) = (Vec::new(), 0);
                    continue;
                }
                _ => continue,
            };
            self.check_state(node, point, findings);
            if base_height > 0 && chain.get(base_height as usize - 1) != Some(&base_hash) {
                findings.add_violation(Promise::ChainIsLinked, format_args!(
                    "node {node} reported {kind:?} at {at_ms} ms, but its chain lacks block {base_hash} at height {base_height}"
                ));
            }
            if base_height < confirmed_height {
                findings.add_violation(Promise::ConfirmedIsFinal, format_args!(
                    "node {node} reported {kind:?} at {at_ms} ms, after it had confirmed height {confirmed_height}"
                ));
            }
            if let NodeEventKind::Confirmation(_) = kind {
                confirmed_height = point.height;
                self.check_confirmation(node, point, findings);
            } else {
                chain.truncate(base_height as usize);
                chain.extend((point.height > base_height).then_some(point.hash));
            }
        }
    }

    fn check_state(&mut self, node: usize, point: BlockPoint, findings: &mut Findings) {
        let (first_node, first) = *self.blocks.entry(point.hash).or_insert((node, point));
        if first != point {
            findings.add_violation(
                Promise::OneStatePerBlock,
                format_args!(
                    "node {node} reported {point:?}, but node {first_node} reported {first:?}"
                ),
            );
        }
    }

    fn check_confirmation(&mut self, node: usize, point: BlockPoint, findings: &mut Findings) {
        let (first_node, first) = *self.confirmed.entry(point.height).or_insert((node, point));
        if first.hash != point.hash {
            findings.add_violation(Promise::ConfirmedIsFinal, format_args!(
                "at height {}, node {node} confirmed block {}, but node {first_node} confirmed block {}", point.height, point.hash, first.hash
            ));
        }
    }
}

fn check_confirmed_heights(history: &History, node: usize, findings: &mut Findings) {
    // A block is also confirmed with a descendant, whose epoch may require less.
    let get_depth = |state: &NodeState| {
        let get_block_depth = |height| history.get_timing(height).confirmation_depth;
        get_block_depth(state.confirmed_height).min(get_block_depth(state.max_tip_height))
    };
    let is_shallow = |state: &NodeState| {
        state.confirmed_height > state.max_tip_height.saturating_sub(get_depth(state))
    };
    if let Some((state, period, is_conclusive)) = find_lasting_state(history, node, is_shallow) {
        findings.add_finding(Promise::ConfirmedIsDeep, is_conclusive, format_args!(
            "node {node} had confirmed height {} with a tip at height {} during {period:?} ms; the required depth is {}",
            state.confirmed_height, state.max_tip_height, get_depth(&state)
        ));
    }
    let has_regressed = |state: &NodeState| state.confirmed_height < state.max_confirmed_height;
    if let Some((state, period, is_conclusive)) = find_lasting_state(history, node, has_regressed) {
        findings.add_finding(Promise::ConfirmedIsFinal, is_conclusive, format_args!(
            "node {node} was synced with confirmed height {} during {period:?} ms, after it had confirmed height {}",
            state.confirmed_height, state.max_confirmed_height
        ));
    }
}

/// Finds a period longer than [`EVENT_DELAY_MS`] in which `node` served in states that pass `is_selected`.
/// The flag is false if a delay of the event stream can explain the period.
fn find_lasting_state(
    history: &History,
    node: usize,
    is_selected: impl Fn(&NodeState) -> bool,
) -> Option<(NodeState, Period, bool)> {
    let timeline = &history.timelines[node];
    let states = timeline.iter_states(0..history.get_observation_end(node));
    let spans = states
        .filter(|(state, _)| state.is_serving && is_selected(state))
        .map(|(_, span)| span);
    let period = merge_periods(spans).find(|period| {
        let delivered_ms = period.start + EVENT_DELAY_MS;
        delivered_ms < period.end
            && !history.has_fault(node, period.start, delivered_ms, stops_process)
    })?;
    let delivered_ms = period.start + EVENT_DELAY_MS;
    let is_conclusive = is_selected(timeline.get_newest_possible_state(delivered_ms));
    Some((*timeline.get_state(delivered_ms), period, is_conclusive))
}
