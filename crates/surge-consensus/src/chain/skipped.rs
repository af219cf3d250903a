//! Checks the blocks between a node's chain and a snapshot, without their endorser blocks.

use super::apply::extend_anchors;
use super::commit::CommitSequence;
use crate::{Anchor, AppliedBlock, BlockBody, BlockError, ChainConfig, Header, VerifiedCommit};

/// A block whose header and certificates are valid, and whose transactions were not applied.
#[derive(Clone, Debug)]
pub struct SkippedBlock {
    /// The verified header.
    pub header: Header,
    /// The body that the header commits to.
    pub body: BlockBody,
    /// One element per commit of the body.
    pub commits: Vec<VerifiedCommit>,
}

/// Checks the commit rules and the certificates of `blocks`, whose verified headers must be
/// consecutive and extend `base`.
pub fn verify_skipped_blocks(
    config: &ChainConfig,
    base: &AppliedBlock,
    blocks: Vec<(Anchor, BlockBody)>,
) -> Result<Vec<SkippedBlock>, BlockError> {
    let mut anchors = base.anchors().to_vec();
    let mut last_id = base.last_committed_eb.map(|eb| eb.id);
    let verify_block = |(anchor, body): (Anchor, BlockBody)| {
        let header = anchor.header.clone();
        ensure!(body.matches(&header), BlockError::BodyMismatch);
        let mut sequence = CommitSequence {
            config,
            anchors: &anchors,
            slot: header.slot,
            last_id,
            referenced_bytes: 0,
        };
        let commits = sequence.verify_commits(body.commits())?;
        last_id = sequence.last_id;
        anchors = extend_anchors(config, &anchors, anchor);
        Ok(SkippedBlock {
            header,
            body,
            commits,
        })
    };
    blocks.into_iter().map(verify_block).collect()
}
