//! Detects that the pool has switched to a fork that omits a block that it voted to nominate.

use std::{collections::BTreeSet, iter};

use surge_consensus::{BlockHash, Checkpoint, CheckpointCertificate};
use surge_core::{ChainView, RecoveredState};
use surge_ledger::PoolId;

use super::get_committee;

#[derive(Debug)]
pub(super) struct NomineeRollbackDetector {
    pool_id: Option<PoolId>,
    /// The stored blocks that no longest stored chain contains. They replace the view until the node
    /// has caught up, because the view also omits the blocks that it has yet to replay.
    orphaned_hashes: Option<BTreeSet<BlockHash>>,
}

impl NomineeRollbackDetector {
    pub fn new(pool_id: Option<PoolId>, recovered: &RecoveredState, justified: Checkpoint) -> Self {
        let base = match justified.height > recovered.confirmed.height {
            true => justified.block,
            false => recovered.confirmed.hash,
        };
        let mut hashes = BTreeSet::from([base]);
        let descendants =
            Vec::from_iter((recovered.headers.iter()).filter(|header| {
                hashes.contains(&header.parent_hash) && hashes.insert(header.hash())
            }));
        let max_height = descendants.last().map(|header| header.height);
        let mut selected = BTreeSet::from([base]);
        for header in descendants.into_iter().rev() {
            if Some(header.height) == max_height || selected.contains(&header.hash()) {
                selected.extend([header.hash(), header.parent_hash]);
            }
        }
        Self {
            pool_id,
            orphaned_hashes: Some(&hashes - &selected),
        }
    }

    pub fn finish_replay(&mut self) {
        self.orphaned_hashes = None;
    }

    /// Returns whether the pool signed `certificate`, and its chain omits the nominee.
    pub fn has_left_nominee(&self, view: &ChainView, certificate: &CheckpointCertificate) -> bool {
        let link = certificate.link;
        let seat = (self.pool_id).and_then(|id| get_committee(view, &link)?.find_seat(&id));
        let mut blocks = iter::once(&view.confirmed).chain(&view.unconfirmed);
        seat.is_some_and(|seat| certificate.certificate.signers.contains(seat.into()))
            && link.target.height >= view.confirmed.height
            && link
                .nominee
                .is_some_and(|nominee| match &self.orphaned_hashes {
                    Some(hashes) => hashes.contains(&nominee),
                    None => !blocks.any(|block| block.hash == nominee),
                })
    }
}
