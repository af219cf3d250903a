//! Follows the blocks that carry this pool's signature.

use std::{collections::BTreeMap, time::Duration};

use surge_consensus::{BlockHash, ChainConfig, Header, Height, Timestamp};
use surge_core::{ChainView, Metric, list_metrics};
use surge_ledger::Slot;

use super::Problem;
use crate::Effects;

/// Time for which a foreign block with this pool's signature is reported.
const DUPLICATE_REPORT_DURATION: Duration = Duration::from_secs(3_600);

#[derive(Debug, Default)]
pub(crate) struct OwnBlocks {
    /// An earlier process of this node may have signed for slots up to this one.
    start_slot: Slot,
    /// Whether each forged block above the confirmed one is on the selected chain.
    unconfirmed: BTreeMap<(Height, BlockHash), bool>,
    orphaned_count: u64,
    duplicate_seen_at: Option<Timestamp>,
}

impl OwnBlocks {
    pub fn new(start_slot: Slot) -> Self {
        Self {
            start_slot,
            ..Self::default()
        }
    }

    pub fn record_forged(&mut self, header: &Header) {
        self.unconfirmed
            .insert((header.height, header.hash()), false);
    }

    /// Takes a newly verified header whose issuer is this pool.
    pub fn check_header(&mut self, now: Timestamp, header: &Header) {
        if header.slot > self.start_slot
            && !self
                .unconfirmed
                .contains_key(&(header.height, header.hash()))
        {
            self.duplicate_seen_at = Some(now);
        }
    }

    pub fn set_chain(&mut self, view: &ChainView) {
        self.unconfirmed.retain(|&(height, hash), is_selected| {
            if height >= view.confirmed.height {
                *is_selected = view
                    .get_block(height)
                    .is_some_and(|block| block.hash == hash);
            }
            let is_decided = height <= view.confirmed.height;
            if is_decided && !*is_selected {
                tracing::warn!(height, %hash, "a block of this pool was orphaned");
                self.orphaned_count += 1;
            }
            !is_decided
        });
    }

    pub fn find_problem(&self, now: Timestamp) -> Option<Problem> {
        let is_recent = now < self.duplicate_seen_at? + DUPLICATE_REPORT_DURATION;
        is_recent.then_some(Problem::DuplicateProducer)
    }

    /// Reports a pool that cannot sign, because an earlier process signed with a later time.
    pub fn find_future_signature(
        &self,
        config: &ChainConfig,
        effects: &Effects,
    ) -> Option<Problem> {
        // A pool with a correct clock signs at most Δ early, and the floor is the slot after that.
        (self.start_slot
            > config.get_slot(effects.now) + effects.limits.base.timing.delta_slots + 1)
            .then_some(Problem::FutureSlotSigned(self.start_slot))
    }

    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend(list_metrics! {
            /// Blocks of this pool that the confirmed chain omits
            orphaned_own_blocks_total: self.orphaned_count,
        });
    }
}
