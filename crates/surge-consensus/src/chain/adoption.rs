//! The checks that admit a block to fork choice. They need no ledger state and no endorser block.

use std::sync::Arc;

use surge_ledger::Coin;

use super::commit::{CommitSequence, check_eb_order};
use crate::{
    Anchor, BlockBody, BlockError, ChainConfig, CommittedEb, EpochContext, Header, VerifiedCommit,
};

/// A block whose header, body and certificates are valid. Cloning it is cheap.
#[derive(Clone, Debug)]
pub struct AdoptedBlock {
    /// The verified header.
    pub header: Header,
    /// The context of the header's epoch.
    pub context: Arc<EpochContext>,
    /// The body that the header commits to.
    pub body: BlockBody,
    /// One element per commit of the body.
    pub commits: Arc<[VerifiedCommit]>,
    /// Equal to [`AppliedBlock::anchors`](crate::AppliedBlock::anchors) of this block.
    pub anchors: Arc<[Anchor]>,
}

impl AdoptedBlock {
    /// Checks that the first commit follows `previous`, the parent's last committed EB. A block
    /// that fails this is executed without the data of its EBs, and no node has to keep that data.
    pub fn check_commit_order(&self, previous: Option<CommittedEb>) -> Result<(), BlockError> {
        let first = self.body.commits().first().zip(self.commits.first());
        first.map_or(Ok(()), |(commit, verified)| {
            check_eb_order(previous, &commit.announcement, &verified.committed)
                .map_err(|error| BlockError::Commit { index: 0, error })
        })
    }

    /// Returns whether the first commit is too old to follow `committed` or any later EB.
    pub fn has_stale_commit(&self, committed: CommittedEb) -> bool {
        let position = self
            .commits
            .first()
            .and_then(|commit| commit.committed.position);
        position.is_some() && position <= committed.position
    }
}

/// Checks `body` against the verified header of `block`, whose parent has `parent_anchors`.
///
/// `verified_stakes[i]` is the signers' stake if the caller has verified exactly the certificate of
/// commit `i` for that announcement's id. Every other certificate is verified here.
pub fn adopt_block(
    config: &ChainConfig,
    parent_anchors: &[Anchor],
    block: Anchor,
    body: BlockBody,
    verified_stakes: &[Option<Coin>],
) -> Result<AdoptedBlock, BlockError> {
    let Anchor { header, context } = block.clone();
    ensure!(body.matches(&header), BlockError::BodyMismatch);
    let commits = CommitSequence::new(config, parent_anchors, &context.parameters, header.slot)
        .verify_commits(body.commits(), verified_stakes)?;
    Ok(AdoptedBlock {
        header,
        context,
        body,
        commits: commits.into(),
        anchors: extend_anchors(config, parent_anchors, block),
    })
}

/// Appends `newest` and drops each anchor whose successor is older than the commit window.
fn extend_anchors(config: &ChainConfig, anchors: &[Anchor], newest: Anchor) -> Arc<[Anchor]> {
    let max_age_slots = config.count_slots(config.lane.max_commit_age_ms);
    let window_start = newest.header.slot.saturating_sub(max_age_slots);
    let old_count = anchors.partition_point(|anchor| anchor.header.slot < window_start);
    let retained = anchors.iter().skip(old_count.saturating_sub(1));
    retained.cloned().chain([newest]).collect()
}
