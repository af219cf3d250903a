//! The header and the outcome of a block that a node does not execute.
//!
//! A block's link authenticates its parent's. So a node verifies links downward from a finalized
//! state, one at a time, and knows at once which peer has sent a false one.

use minicbor::{CborLen, Decode, Encode};
use surge_crypto::Hash32;

use crate::{AppliedBlock, BlockHash, BlockOutcome, Header};

/// All that a node needs of a skipped block until it fetches its transactions.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct BlockLink {
    /// The block's header.
    #[n(0)]
    pub header: Header,
    /// What executing the block yields.
    #[n(1)]
    pub outcome: BlockOutcome,
    /// See [`AppliedBlock::history_hash`].
    #[n(2)]
    pub history_hash: Option<Hash32>,
}

impl BlockLink {
    /// Returns `None` for genesis.
    pub fn from_block(block: &AppliedBlock) -> Option<Self> {
        Some(Self {
            header: block.header.clone()?,
            outcome: block.get_outcome(),
            history_hash: block.history_hash,
        })
    }

    /// Returns whether the parent of this block has `hash`, `outcome` and `history_hash`.
    pub fn has_parent(
        &self,
        hash: BlockHash,
        outcome: BlockOutcome,
        history_hash: Option<Hash32>,
    ) -> bool {
        self.header.parent_hash == hash
            && match self.header.parent_state_hash {
                None => self.history_hash == Some(outcome.extend_history(history_hash)),
                Some(state_hash) => {
                    let expected = BlockOutcome {
                        state_hash,
                        is_void: false,
                        applied_commit_count: None,
                    };
                    (outcome, history_hash) == (expected, None)
                }
            }
    }

    /// Returns whether `parent` is authentic, given that this link is.
    pub fn follows_link(&self, parent: &Self) -> bool {
        self.has_parent(parent.header.hash(), parent.outcome, parent.history_hash)
    }
}
