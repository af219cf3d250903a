//! A chain of empty blocks that a coalition extends in private.

use std::sync::Arc;

use surge_consensus::{
    AppliedBlock, BlockBody, BlockHash, ChainConfig, Header, HeaderDraft, Height, PoolKeys,
    apply_block, evaluate_leadership,
};
use surge_core::ChainView;
use surge_ledger::Slot;
use surge_protocol::chain::MAX_HEADER_BATCH_COUNT;

pub struct PrivateChain {
    /// The public blocks on which the chain began, and then the private ones.
    pub view: ChainView,
    /// The height of the last public block.
    pub base_height: Height,
    checked_slot: Slot,
}

impl PrivateChain {
    pub fn new(base: &ChainView) -> Self {
        Self {
            base_height: base.tip().height,
            checked_slot: base.tip().slot,
            view: base.clone(),
        }
    }

    /// Forges a block in every slot up to `current_slot` that one of `coalition_keys` leads.
    pub fn forge_blocks(
        &mut self,
        config: &ChainConfig,
        coalition_keys: &[PoolKeys],
        current_slot: Slot,
    ) {
        while self.checked_slot < current_slot {
            self.checked_slot += 1;
            let forge = |keys| forge_block(config, self.view.tip(), keys, self.checked_slot);
            let block = coalition_keys.iter().find_map(forge);
            self.view.unconfirmed.extend(block);
        }
    }
}

pub fn contains_block(view: &ChainView, hash: BlockHash) -> bool {
    view.confirmed.hash == hash
        || view
            .unconfirmed
            .iter()
            .rev()
            .any(|block| block.hash == hash)
}

/// Returns the reply to a request for the ancestry of `target`, if `view` has all its headers.
pub fn list_headers(
    view: &ChainView,
    from_height: Height,
    target: BlockHash,
) -> Option<Vec<Header>> {
    let start_index = from_height.checked_sub(view.confirmed.height + 1)? as usize;
    let end_index = view
        .unconfirmed
        .iter()
        .position(|block| block.hash == target)?;
    let blocks = view.unconfirmed.get(start_index..=end_index)?.iter();
    blocks
        .take(MAX_HEADER_BATCH_COUNT)
        .map(|block| block.header.clone())
        .collect()
}

fn forge_block(
    config: &ChainConfig,
    parent: &AppliedBlock,
    keys: &PoolKeys,
    slot: Slot,
) -> Option<Arc<AppliedBlock>> {
    let context = parent.praos.get_epoch_context(config, slot)?;
    let proof = evaluate_leadership(config, &context, &keys.pool_id, &keys.vrf, slot)?;
    let draft = HeaderDraft {
        next_validators_hash: None,
        slot,
        height: parent.height + 1,
        parent_hash: parent.hash,
        parent_state_hash: parent.get_header_state_hash(config, slot),
        eb_tip: parent.last_committed_eb.map(|eb| eb.id),
        proposal: None,
    };
    let body = BlockBody::default();
    let header = Header::sign(config, draft, &body, proof, &mut keys.clone()).ok()?;
    apply_block(config, parent, &header, &body, &[]).ok()
}
