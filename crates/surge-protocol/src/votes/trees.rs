//! The trees along which votes travel to the nodes that aggregate them.
//!
//! A flood builds a tree of shortest paths: a node's upstream is the peer that first sent it the
//! message. A subject uses the flood of its announcement, or of a recent header, and the floods of
//! the headers before that. Its votes thus reach several roots, and the best placed one certifies.

use std::collections::BTreeMap;

use surge_consensus::{BlockHash, Timestamp};
use surge_core::PeerId;

/// The trees of one subject.
pub const TREE_COUNT: usize = 3;

/// Headers whose floods are remembered.
const MAX_FLOOD_COUNT: usize = 32;

/// This node's part in the flood of a header or announcement.
#[derive(Clone, Copy, Debug)]
pub struct Flood {
    /// The peer that first sent it, or `None` at its producer.
    pub source: Option<PeerId>,
    /// The parent of the header, or of the announcement's anchor.
    pub parent_hash: BlockHash,
}

/// For each tree, the next hop toward its root. `None` at the root, and if the flood is unknown.
pub(super) type Upstreams = [Option<PeerId>; TREE_COUNT];

/// The floods of the newest headers, by the start of their slots.
#[derive(Debug, Default)]
pub(super) struct FloodTable(BTreeMap<(Timestamp, BlockHash), Flood>);

impl FloodTable {
    pub fn insert(&mut self, slot_start: Timestamp, hash: BlockHash, flood: Flood) {
        self.0.insert((slot_start, hash), flood);
        if self.0.len() > MAX_FLOOD_COUNT {
            self.0.pop_first();
        }
    }

    /// Returns the flood of the newest header whose slot began by `max_slot_start`.
    pub fn find_newest(&self, max_slot_start: Timestamp) -> Option<Flood> {
        let mut floods = self.0.iter();
        let (_, flood) = floods.rfind(|((slot_start, _), _)| *slot_start <= max_slot_start)?;
        Some(*flood)
    }

    /// Returns the sources of `first` and of its ancestors, on which all nodes agree.
    pub fn list_upstreams(&self, first: Flood) -> Upstreams {
        let mut floods = std::iter::successors(Some(first), |flood| {
            let mut entries = self.0.iter();
            let (_, parent) = entries.rfind(|((_, hash), _)| *hash == flood.parent_hash)?;
            Some(*parent)
        });
        std::array::from_fn(|_| floods.next()?.source)
    }
}
