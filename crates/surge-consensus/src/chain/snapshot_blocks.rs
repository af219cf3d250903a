//! Checks the blocks between a node's chain and a snapshot, without their endorser blocks.

use std::sync::Arc;

use crate::{AdoptedBlock, Anchor, AppliedBlock, BlockBody, BlockError, ChainConfig, adopt_block};

/// A block whose transactions were not applied.
pub type SnapshotBlock = AdoptedBlock;

/// Checks the bodies and the certificates of `blocks`, whose verified headers must be consecutive
/// and extend `base`.
pub fn verify_snapshot_blocks(
    config: &ChainConfig,
    base: &AppliedBlock,
    blocks: Vec<(Anchor, BlockBody)>,
) -> Result<Vec<SnapshotBlock>, BlockError> {
    let mut anchors: Arc<[Anchor]> = base.anchors.clone();
    let verify_block = |(anchor, body)| {
        let block = adopt_block(config, &anchors, anchor, body, &[])?;
        anchors = block.anchors.clone();
        Ok(block)
    };
    blocks.into_iter().map(verify_block).collect()
}
