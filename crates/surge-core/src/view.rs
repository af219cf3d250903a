//! Immutable snapshots of the selected chain and of the pending EBs on top of it.

use std::sync::Arc;

use minicbor::{CborLen, Decode, Encode};
use surge_consensus::{AnnouncementId, AppliedBlock, BlockHash, Header, Height, ValidatedEb};
use surge_ledger::{LedgerState, TransactionId};

use crate::TransactionLocation;

/// A position in the block tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct ChainPoint {
    #[n(0)]
    pub height: Height,
    #[n(1)]
    pub hash: BlockHash,
}

impl From<&Header> for ChainPoint {
    fn from(header: &Header) -> Self {
        Self {
            height: header.height,
            hash: header.hash(),
        }
    }
}

impl From<&AppliedBlock> for ChainPoint {
    fn from(block: &AppliedBlock) -> Self {
        Self {
            height: block.height,
            hash: block.hash,
        }
    }
}

/// The selected chain from the newest confirmed block to the tip.
#[derive(Clone, Debug)]
pub struct ChainView {
    /// The newest confirmed block. It and all its ancestors are durable in the store.
    pub confirmed: Arc<AppliedBlock>,
    /// The blocks after `confirmed`, oldest first.
    pub unconfirmed: Vec<Arc<AppliedBlock>>,
}

impl ChainView {
    /// Creates a view whose tip is `confirmed`.
    pub fn new(confirmed: Arc<AppliedBlock>) -> Self {
        Self {
            confirmed,
            unconfirmed: Vec::new(),
        }
    }

    pub fn tip(&self) -> &Arc<AppliedBlock> {
        self.unconfirmed.last().unwrap_or(&self.confirmed)
    }

    /// Returns the block at `height`, if it lies between `confirmed` and the tip, inclusive.
    pub fn get_block(&self, height: Height) -> Option<&Arc<AppliedBlock>> {
        match height.checked_sub(self.confirmed.height)? {
            0 => Some(&self.confirmed),
            offset => self.unconfirmed.get(usize::try_from(offset - 1).ok()?),
        }
    }

    /// Returns whether `block` lies between `confirmed` and the tip, inclusive.
    pub fn contains_block(&self, block: &AppliedBlock) -> bool {
        self.get_block(block.height)
            .is_some_and(|own| own.hash == block.hash)
    }

    /// Returns the ledger of `anchor` after the EBs that later blocks have committed, but without those
    /// blocks' own transactions. An EB of that anchor is valid on it, after its uncommitted ancestors.
    pub fn build_endorser_ledger(&self, anchor: &AppliedBlock) -> LedgerState {
        (self.unconfirmed.iter())
            .filter(|block| block.height > anchor.height)
            .flat_map(|block| &block.endorser_blocks)
            .fold(anchor.ledger.clone(), |ledger, applied| {
                ledger.assume_diff(&applied.eb.diff)
            })
    }

    /// Returns the blocks of an earlier view that a fork switch has undone, oldest first.
    pub fn get_undone_blocks<'a>(&self, previous: &'a Self) -> &'a [Arc<AppliedBlock>] {
        let common_count = (previous.unconfirmed).partition_point(|block| {
            block.height <= self.confirmed.height || self.contains_block(block)
        });
        &previous.unconfirmed[common_count..]
    }

    /// Returns the unconfirmed block that applies the transaction. For a transaction that is not
    /// found here, a later [`Store`](crate::Store) lookup covers the rest of the chain.
    pub fn find_transaction(&self, id: &TransactionId) -> Option<&Arc<AppliedBlock>> {
        self.unconfirmed.iter().rfind(|block| {
            block
                .diffs()
                .any(|diff| diff.transaction_ids().contains(id))
        })
    }

    /// Returns the position of transaction `id`, if an unconfirmed block applies it.
    pub fn locate_transaction(&self, id: &TransactionId) -> Option<TransactionLocation> {
        let block = self.find_transaction(id)?;
        let mut offset = 0;
        let index = block.diffs().find_map(|diff| {
            let index = diff
                .transaction_ids()
                .get_index_of(id)
                .map(|index| offset + index);
            offset += diff.transaction_ids().len();
            index
        })?;
        Some(TransactionLocation {
            height: block.height,
            index: index as u32,
        })
    }
}

/// The validated, uncommitted EBs of the live branch.
#[derive(Clone, Debug)]
pub struct BranchView {
    /// In ledger order, starting after the tip's `last_committed_eb`.
    pub endorser_blocks: Vec<(AnnouncementId, Arc<ValidatedEb>)>,
    /// The tip's ledger state after those EBs.
    pub ledger: LedgerState,
}

impl BranchView {
    /// Stacks `endorser_blocks`, which must be valid in this order, on `base`.
    pub fn new(
        base: &LedgerState,
        endorser_blocks: Vec<(AnnouncementId, Arc<ValidatedEb>)>,
    ) -> Self {
        let ledger = endorser_blocks
            .iter()
            .fold(base.clone(), |ledger, (_, eb)| ledger.assume_diff(&eb.diff));
        Self {
            endorser_blocks,
            ledger: ledger.share_layers(),
        }
    }
}
