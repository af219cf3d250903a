//! The blocks that the node's chain must contain, and their ancestors.
//!
//! A header verifies only once a block of the previous epoch is executed, so header sync cannot
//! show that an old block leads to a required one that is epochs ahead. The node therefore first
//! follows the parent hashes down from that block, which needs no stake distribution.

use std::{collections::BTreeMap, time::Duration};

use surge_consensus::{BlockHash, ChainConfig, Header, Height, Timestamp};
use surge_core::{ChainPoint, HistorySource, PeerId, Priority, Problem};

use super::{ChainMessage, MAX_HEADER_BATCH_COUNT, tree::BlockTree};
use crate::Effects;

/// Without a useful response for this long, the next peer is asked too.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// A block without which the node follows no chain.
#[derive(Debug)]
pub(crate) struct RequiredBlock {
    source: HistorySource,
    point: ChainPoint,
    /// Whether a peer has named another block at that height.
    is_contradicted: bool,
}

impl RequiredBlock {
    pub fn new(source: HistorySource, point: ChainPoint) -> Self {
        Self {
            source,
            point,
            is_contradicted: false,
        }
    }
}

#[derive(Debug)]
pub(super) struct RequiredHistory {
    blocks: Vec<RequiredBlock>,
    /// The highest required block and some of its ancestors: one per response, and the last of each
    /// epoch, where header sync waits for execution.
    linked_hashes: BTreeMap<Height, BlockHash>,
    /// The `from_height` and the deadline of each peer's last request, unless it succeeded.
    requests: BTreeMap<PeerId, (Height, Timestamp)>,
    next_request_time: Timestamp,
    /// The last time at which a response named an older ancestor.
    pub progress_time: Timestamp,
}

impl RequiredHistory {
    /// `stored_headers` must be sorted by height.
    pub fn new(
        config: &ChainConfig,
        blocks: Vec<RequiredBlock>,
        stored_headers: &[Header],
    ) -> Self {
        let highest = (blocks.iter().map(|block| block.point)).max_by_key(|point| point.height);
        let mut history = Self {
            blocks,
            linked_hashes: BTreeMap::from_iter(highest.map(|point| (point.height, point.hash))),
            requests: BTreeMap::new(),
            next_request_time: Timestamp::default(),
            progress_time: Timestamp::default(),
        };
        history.link_ancestors(config, stored_headers);
        history
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = (HistorySource, ChainPoint)> {
        self.blocks.iter().map(|block| (block.source, block.point))
    }

    /// Returns the highest required block, if it is above `height`.
    pub fn find_block_above(&self, height: Height) -> Option<ChainPoint> {
        (self.linked_hashes.last_key_value().map(create_point))
            .filter(|point| point.height > height)
    }

    /// Returns the highest block of `tree` that is known to lead to every required block.
    pub fn find_linked_tip(&self, tree: &BlockTree) -> Option<BlockHash> {
        let max_height = tree.iter_from_height(0).next_back()?.height;
        let linked = self.linked_hashes.range(tree.root().height..=max_height);
        linked
            .map(|(_, &hash)| hash)
            .rfind(|hash| tree.contains(hash))
    }

    /// Returns whether `block` conflicts with a required one. No quorum can make the node follow it,
    /// but it may be an honest orphan, so it is not counted as invalid and costs no peer a ban.
    pub fn detect_conflict(&mut self, block: ChainPoint) -> bool {
        let conflicting = (self.blocks.iter_mut())
            .find(|required| required.point.height == block.height && required.point != block);
        conflicting
            .map(|required| required.is_contradicted = true)
            .is_some()
    }

    /// Names a required block that the node cannot reach. No peer's tip is above `peer_height`.
    pub fn find_problem(&self, tree: &BlockTree, peer_height: Height) -> Option<Problem> {
        let root = tree.root();
        let has_other_root =
            (self.linked_hashes.get(&root.height)).is_some_and(|hash| *hash != root.hash);
        self.blocks.iter().find_map(|block| {
            let ChainPoint { height, hash } = block.point;
            if height <= root.height || tree.contains(&hash) {
                None
            } else if block.is_contradicted || has_other_root {
                Some(Problem::HistoryConflict(block.source, height))
            } else {
                (peer_height < height).then_some(Problem::HistoryMissing(block.source, height))
            }
        })
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.requests.remove(&peer);
    }

    /// Requests the headers up to the oldest linked block, until `tree` contains that block.
    pub fn request_ancestors(
        &mut self,
        effects: &mut Effects,
        tree: &BlockTree,
        peer_tips: impl Iterator<Item = (PeerId, ChainPoint)>,
    ) {
        let (now, root_height) = (effects.now, tree.root().height);
        let Some(oldest) = self.get_oldest_linked().filter(|oldest| {
            now >= self.next_request_time
                && oldest.height > root_height
                && !tree.contains(&oldest.hash)
        }) else {
            return;
        };
        let get_deadline = |peer| self.requests.get(&peer).map(|&(_, deadline)| deadline);
        let candidates = peer_tips
            .filter(|&(peer, tip)| tip.height >= oldest.height && get_deadline(peer) <= Some(now));
        if let Some((peer, _)) = candidates.min_by_key(|&(peer, _)| get_deadline(peer)) {
            let batch_base = oldest
                .height
                .saturating_sub(MAX_HEADER_BATCH_COUNT as Height);
            let (from_height, target) = (batch_base.max(root_height) + 1, oldest.hash);
            self.requests
                .insert(peer, (from_height, now + effects.request_timeout));
            self.next_request_time = now + RETRY_INTERVAL;
            effects.send(
                peer,
                Priority::Control,
                ChainMessage::GetHeaders {
                    from_height,
                    target,
                },
            );
        }
    }

    /// Returns whether `headers` answer a request of [`Self::request_ancestors`].
    pub fn handle_response(
        &mut self,
        config: &ChainConfig,
        now: Timestamp,
        peer: PeerId,
        headers: &[Header],
    ) -> bool {
        let is_requested = headers.len() <= MAX_HEADER_BATCH_COUNT
            && (self.requests.get(&peer).zip(headers.first()))
                .is_some_and(|(&(from_height, _), first)| first.height == from_height);
        let has_advanced = is_requested && self.link_ancestors(config, headers);
        if has_advanced {
            self.requests.remove(&peer);
            (self.next_request_time, self.progress_time) = (now, now);
        }
        is_requested
    }

    /// Follows the parent hashes of `headers` down from the oldest linked block. Returns whether
    /// that linked an older one.
    fn link_ancestors(&mut self, config: &ChainConfig, headers: &[Header]) -> bool {
        let Some(mut oldest) = self.get_oldest_linked() else {
            return false;
        };
        let mut child_epoch = None;
        for header in headers.iter().rev() {
            if ChainPoint::from(header) != oldest || self.detect_conflict(oldest) {
                continue;
            }
            let epoch = config.get_epoch(header.slot);
            if child_epoch.replace(epoch) != Some(epoch) {
                self.linked_hashes.insert(oldest.height, oldest.hash);
            }
            (oldest.height, oldest.hash) = (header.height.saturating_sub(1), header.parent_hash);
        }
        self.linked_hashes.insert(oldest.height, oldest.hash);
        child_epoch.is_some()
    }

    fn get_oldest_linked(&self) -> Option<ChainPoint> {
        self.linked_hashes.first_key_value().map(create_point)
    }
}

fn create_point((&height, &hash): (&Height, &BlockHash)) -> ChainPoint {
    ChainPoint { height, hash }
}
