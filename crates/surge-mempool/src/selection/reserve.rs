//! Chooses the transactions that an EB leaves to ranking blocks.
//!
//! Any block that could commit an EB could also carry its transactions, so a body is never the
//! later path for what fits into it.

use std::time::Duration;

use foldhash::HashSet;
use surge_consensus::{ChainConfig, ChainRule, EpochContext};
use surge_core::BranchView;
use surge_ledger::{TransactionId, VerifiedTransaction};

use super::{
    BACKLOG_BLOCK_COUNT, Candidate, MempoolSnapshot, Slot,
    body::{BodyBuilder, Ranked},
    selector::Selector,
};

impl MempoolSnapshot {
    /// Returns a snapshot whose EBs omit what the next ranking blocks will carry sooner, and the cheaper
    /// transactions that conflict with it.
    pub fn reserve_for_bodies(
        &self,
        config: &ChainConfig,
        context: &EpochContext,
        slot: Slot,
        pending: &BranchView,
    ) -> Self {
        let mut snapshot = self.clone();
        // Under CIP-164, the block that commits an EB has no transactions.
        if config.chain_rule == ChainRule::Pipelined {
            let mut candidates = self.collect_unselected(pending);
            // The next leader may lack the newest children, and would then carry their urgent parents too.
            if config.get_timing(&context.parameters).has_gap()
                && !self.is_load_low
                && self.can_avoid_future_ebs(config, slot, pending)
            {
                let min_age =
                    Duration::from_millis(config.get_delta_ms(&context.parameters) * 3 / 5);
                let max_time = config.get_slot_start(slot) - min_age;
                let min_ttl = config.get_min_eb_ttl(&context.parameters, slot);
                candidates.retain(|candidate| {
                    let needs_body =
                        candidate.ranking_only != 0 || candidate.summary.min_ttl < min_ttl;
                    candidate.summary.has_urgent || needs_body || candidate.arrival_time <= max_time
                });
            }
            for (position, level) in
                self.select_reserved(config, context, slot, pending, &candidates)
            {
                let transaction = position.get_transaction(&candidates);
                snapshot.reserved_inputs.extend(
                    transaction
                        .inputs()
                        .iter()
                        .map(|input| (*input, (level, transaction.id()))),
                );
            }
        }
        snapshot
    }

    /// Selects one body of urgent transactions, or several bodies of any fee while ranking blocks
    /// carry the whole load or the quorum is missing.
    pub(super) fn select_reserved<'a>(
        &'a self,
        config: &ChainConfig,
        context: &'a EpochContext,
        slot: Slot,
        pending: &'a BranchView,
        candidates: &'a [Candidate],
    ) -> Vec<Ranked> {
        let is_quorum_missing = self.is_quorum_missing(config, slot, pending);
        let body_count = if is_quorum_missing {
            // Bodies need enough until this EB fails.
            let vote_period =
                Duration::from_millis(config.get_timing(&context.parameters).vote_deadline_ms);
            (self.limits.body_bytes_per_s * vote_period.as_secs())
                .div_ceil(context.parameters.max_body_bytes)
                .max(BACKLOG_BLOCK_COUNT)
        } else if self.is_load_low {
            BACKLOG_BLOCK_COUNT
        } else {
            1
        };
        let ledger = &pending.ledger;
        let max_bytes = body_count * context.parameters.max_body_bytes;
        let selector =
            self.create_body_selector(config, context, slot, ledger, candidates, body_count);
        // What depends on a pending EB lands in the block that commits that EB.
        let mut builder = BodyBuilder::new(selector, context, None, max_bytes);
        let is_left_to_bodies =
            |candidate: &Candidate| is_quorum_missing || !self.is_skipped(config, candidate);
        builder.add_transactions(max_bytes, |candidate, summary| {
            summary.has_urgent && is_left_to_bodies(candidate)
        });
        let always_reserved_count = builder.selected.len() * usize::from(is_quorum_missing);
        if is_quorum_missing || self.is_load_low {
            builder.add_transactions(max_bytes, |candidate, _| is_left_to_bodies(candidate));
        }
        let mut reserved = builder.selected.split_off(always_reserved_count);
        // A chain that starts in a body is confined to bodies, which it can outgrow. It could also
        // leave nothing for the EB whose certificate ends a stall.
        if !reserved.is_empty() {
            let ancestor_ids = collect_backlog_ancestors(&reserved, &builder.selector);
            reserved.retain(|(position, _)| {
                !ancestor_ids.contains(&position.get_transaction(candidates).id())
            });
        }
        let min_ttl = config.get_min_eb_ttl(&context.parameters, slot);
        builder.add_transactions(max_bytes, |_, summary| summary.min_ttl < min_ttl);
        [reserved, builder.selected].concat()
    }
}

/// Returns ids that include those of `reserved` with a descendant that `selector` has not selected.
fn collect_backlog_ancestors(reserved: &[Ranked], selector: &Selector) -> HashSet<TransactionId> {
    let mut ancestor_ids: HashSet<_> = (0..selector.candidates.len())
        .flat_map(|index| selector.read_ready(index))
        .take(selector.snapshot.limits.max_eb_transactions)
        .flat_map(|(_, transaction)| iter_parent_ids(transaction))
        .collect();
    for (position, _) in reserved.iter().rev() {
        let transaction = selector.get_transaction(*position);
        if ancestor_ids.contains(&transaction.id()) {
            ancestor_ids.extend(iter_parent_ids(transaction));
        }
    }
    ancestor_ids
}

fn iter_parent_ids(transaction: &VerifiedTransaction) -> impl Iterator<Item = TransactionId> {
    transaction
        .iter_dependencies()
        .map(|input| input.transaction_id)
}
