//! The state of a chain after each ranking block, and the transition from one to the next.
//!
//! A block passes [`adopt_block`], which verifies its certificates, and then [`execute_block`].
//! If execution is deferred, the first step alone decides validity, and a body that fails the second
//! is void. [`apply_block`] runs both.
//!
//! Deferring execution is safe for these reasons:
//!
//! 1. Validity depends only on the block, its ancestors' headers and a stake snapshot of the
//!    previous epoch. So Δ covers one body and its certificates, whatever an adversary withholds.
//! 2. An EB's id fixes the state on which a quorum validated it, and outputs never change, so it
//!    can fail later only by a missing input. Bundles, a write set and an earlier validation all
//!    give that same verdict.
//! 3. A voter keeps an EB's data until its confirmed chain has passed the commit window, or for
//!    good if a block lists the EB.
//! 4. A void body changes the ledger like a valid one that has only the commits before its failure.
//!    Its header, announcement and epoch transition count, and later blocks may commit its other
//!    EBs. Nodes store it with the EBs that it lists, because a replay needs them for the same
//!    verdict, unless its first commit does not follow the last committed EB.
//! 5. Each state hash covers the state hash, the voidness and the applied commits of every
//!    ancestor.

mod adoption;
mod apply;
mod commit;
mod error;
mod link;
mod outcome;

mod summary;

use std::sync::Arc;

use minicbor::{CborLen, Decode, Encode};
use surge_crypto::Hash32;
use surge_ledger::{Coin, LedgerDiff, LedgerState, Slot};

pub use self::adoption::{AdoptedBlock, adopt_block};
pub use self::apply::{EbInput, apply_block, execute_block};
pub use self::commit::{VerifiedCommit, check_eb_order, count_committable, verify_commits};
pub use self::error::{BlockError, CommitError};
pub use self::link::BlockLink;
pub use self::outcome::{BlockOutcome, VoidBody};
pub(crate) use self::summary::StateFields;
pub use self::summary::{BlockSummary, ChainSummary, RestoreError};
use crate::{
    Announcement, AnnouncementId, BlockBody, BlockHash, ChainConfig, Committee, EpochContext,
    Header, Height, MountainRange, PraosState, ValidatedEb,
};

/// The newest endorser block in the ledger. The next commit must be its child.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct CommittedEb {
    /// Its announcement.
    #[n(0)]
    pub id: AnnouncementId,
    /// The announcement's slot.
    #[n(1)]
    pub slot: Slot,
    /// Level of the token bucket after it.
    #[n(2)]
    pub budget_level: u64,
    /// The anchor's height and the announcement's index. Absent if a version 1 block committed it.
    #[n(3)]
    pub position: Option<(Height, u16)>,
    /// Level of the work budget after it. Absent if its anchor has protocol version 1.
    #[n(4)]
    pub work_level: Option<u64>,
}

/// An endorser block that a ranking block has committed.
#[derive(Clone, Debug)]
pub struct AppliedEb {
    /// The id of `announcement`.
    pub id: AnnouncementId,
    /// The certified announcement.
    pub announcement: Announcement,
    /// The announcement's slot.
    pub slot: Slot,
    /// The stake snapshot that seats `committee`.
    pub snapshot_index: u64,
    /// The manifest and its effect on the ledger.
    pub eb: Arc<ValidatedEb>,
    /// Stake of the certificate's signers.
    pub signer_stake: Coin,
    /// All active stake in the anchor's epoch.
    pub total_stake: Coin,
    /// The committee of the anchor's epoch.
    pub committee: Arc<Committee>,
}

/// A recent block of a chain, whose announcements may still be committed.
#[derive(Clone, Debug)]
pub struct Anchor {
    /// The block's header.
    pub header: Header,
    /// Gives the committee and the parameters of all its announcements.
    pub context: Arc<EpochContext>,
}

impl Anchor {
    /// Returns the slot of this block's announcement `index`.
    pub fn get_announcement_slot(&self, config: &ChainConfig, index: u16) -> Slot {
        config.get_announcement_slot(&self.context.parameters, self.header.slot, index)
    }
}

/// A valid block and the complete state after it. It holds neither its parent nor any bundle.
#[derive(Clone, Debug)]
pub struct AppliedBlock {
    /// The header's hash, or the genesis hash.
    pub hash: BlockHash,
    /// 0 for genesis.
    pub height: Height,
    /// 0 for genesis.
    pub slot: Slot,
    /// `None` for genesis.
    pub header: Option<Header>,
    /// Empty for genesis, and if the signed body is void.
    pub body: BlockBody,
    /// The signed body, if it failed deferred execution.
    pub void_body: Option<VoidBody>,
    /// Covers all state that the validity of later blocks depends on.
    pub state_hash: Hash32,
    /// The ledger after the endorser blocks and the body's transactions.
    pub ledger: LedgerState,
    /// Validates the next header.
    pub praos: PraosState,
    /// `None` before the chain's first commit.
    pub last_committed_eb: Option<CommittedEb>,
    /// One element per commit that took effect.
    pub endorser_blocks: Vec<AppliedEb>,
    /// The effect of the body's own transactions.
    pub body_diff: Arc<LedgerDiff>,
    /// Consecutive blocks, oldest first, ending with this one.
    anchors: Arc<[Anchor]>,
    /// Hash chain over the outcomes of the ancestors. `None` unless execution is deferred.
    history_hash: Option<Hash32>,
    /// One leaf for each block of protocol version 5 or later, ending with this one.
    block_tree: Option<MountainRange>,
}

impl AppliedBlock {
    /// Creates the block at the tip of `praos`, with an empty body and no recorded effects.
    pub(crate) fn from_state(
        ledger: LedgerState,
        praos: PraosState,
        last_committed_eb: Option<CommittedEb>,
        anchors: Arc<[Anchor]>,
        history_hash: Option<Hash32>,
        void_body: Option<VoidBody>,
        block_tree: Option<MountainRange>,
    ) -> Self {
        let mut block = Self {
            hash: praos.hash,
            height: praos.height,
            slot: praos.slot,
            header: anchors.last().map(|anchor| anchor.header.clone()),
            body: BlockBody::default(),
            state_hash: Hash32::default(),
            ledger,
            praos,
            last_committed_eb,
            endorser_blocks: Vec::new(),
            body_diff: Arc::default(),
            anchors,
            history_hash,
            void_body,
            block_tree,
        };
        block.state_hash = block.collect_state_fields().compute_hash();
        block
    }

    /// Iterates over the block's effects in ledger order: its endorser blocks, then its body.
    pub fn diffs(&self) -> impl Iterator<Item = &Arc<LedgerDiff>> {
        let eb_diffs = self.endorser_blocks.iter().map(|applied| &applied.eb.diff);
        eb_diffs.chain([&self.body_diff])
    }

    /// Returns the tree of the blocks up to this one, unless its protocol version has none.
    pub fn block_tree(&self) -> Option<&MountainRange> {
        self.block_tree.as_ref()
    }

    /// Returns the state on which a child at `slot` applies: the ledger after any epoch transition.
    pub fn get_ledger_at(&self, config: &ChainConfig, slot: Slot) -> LedgerState {
        let epoch = config.get_epoch(slot);
        if epoch > self.praos.context().epoch {
            self.ledger.begin_epoch(epoch)
        } else {
            self.ledger.clone()
        }
    }

    /// Returns the `parent_state_hash` in the header of a child at `slot`.
    pub fn get_header_state_hash(&self, config: &ChainConfig, slot: Slot) -> Option<Hash32> {
        let parameters = self.praos.get_parameters(config, slot);
        (!config.is_execution_deferred(parameters)).then_some(self.state_hash)
    }

    /// Returns the recent blocks of this chain, oldest first, ending with this one.
    ///
    /// A block stays an anchor until its successor is older than `max_commit_age_ms`. That covers
    /// every announcement that was signed while it was the tip.
    pub fn anchors(&self) -> &[Anchor] {
        &self.anchors
    }

    /// Looks up one of [`AppliedBlock::anchors`].
    pub fn get_anchor(&self, hash: &BlockHash) -> Option<&Anchor> {
        find_anchor(&self.anchors, hash)
    }
}

fn find_anchor<'a>(anchors: &'a [Anchor], hash: &BlockHash) -> Option<&'a Anchor> {
    anchors.iter().rfind(|anchor| anchor.header.hash() == *hash)
}
