//! A Merkle mountain range: an append-only list of leaves, as perfect binary trees of falling height.

use minicbor::{CborLen, Decode, Encode};
use surge_crypto::Hash32;

/// Names the root of the `2^level` leaves from `index × 2^level` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodePosition {
    /// 0 for a leaf.
    pub level: u32,
    /// Counts the nodes of that level.
    pub index: u64,
}

impl NodePosition {
    /// Returns the position of the leaf at `index`.
    pub fn from_leaf(index: u64) -> Self {
        Self { level: 0, index }
    }

    /// Returns the other child of this node's parent.
    pub fn get_sibling(self) -> Self {
        Self {
            index: self.index ^ 1,
            ..self
        }
    }

    /// Returns whether the sibling is complete once this node is.
    pub fn is_right_child(self) -> bool {
        !self.index.is_multiple_of(2)
    }

    /// Returns the position and the hash of the parent, given the hashes of this node and its sibling.
    pub fn compute_parent(self, hash: Hash32, sibling_hash: Hash32) -> (Self, Hash32) {
        let [left, right] = match self.is_right_child() {
            true => [sibling_hash, hash],
            false => [hash, sibling_hash],
        };
        let position = Self {
            level: self.level.saturating_add(1),
            index: self.index / 2,
        };
        let parts = [left.as_ref(), right.as_ref()];
        (position, Hash32::digest_parts("surge/tree/node", &parts))
    }
}

/// Commits to a list of leaves. A decoded value must be authenticated by a hash of its encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct MountainRange {
    #[n(0)]
    leaf_count: u64,
    /// The root of one tree per set bit of `leaf_count`, highest first.
    #[n(1)]
    peaks: Vec<Hash32>,
}

impl MountainRange {
    /// The number of leaves.
    pub fn leaf_count(&self) -> u64 {
        self.leaf_count
    }

    /// Appends `leaf`.
    pub fn push_leaf(&mut self, leaf: Hash32) {
        let (mut position, mut hash) = (NodePosition::from_leaf(self.leaf_count), leaf);
        while let Some(peak) = self.peaks.pop_if(|_| position.is_right_child()) {
            (position, hash) = position.compute_parent(hash, peak);
        }
        self.peaks.push(hash);
        self.leaf_count = self.leaf_count.saturating_add(1);
    }

    /// Iterates over the roots of the trees.
    pub fn iter_peaks(&self) -> impl Iterator<Item = (NodePosition, Hash32)> {
        let positions = (0..u64::BITS).rev().filter_map(|level| {
            let node_count = self.leaf_count >> level;
            let index = node_count.checked_sub(1)?;
            (index.is_multiple_of(2)).then_some(NodePosition { level, index })
        });
        positions.zip(self.peaks.iter().copied())
    }

    /// Iterates over the nodes whose hashes prove the leaf at `index`, from its sibling upward.
    pub fn iter_path_positions(&self, index: u64) -> impl Iterator<Item = NodePosition> {
        let peak_level = (self.leaf_count ^ index).checked_ilog2().unwrap_or(0);
        (0..peak_level).map(move |level| NodePosition {
            level,
            index: (index >> level) ^ 1,
        })
    }

    /// Returns whether `path`, the hashes at [`Self::iter_path_positions`], proves `leaf` at `index`.
    pub fn contains_leaf(&self, index: u64, leaf: Hash32, path: &[Hash32]) -> bool {
        let root = (path.iter()).fold(
            (NodePosition::from_leaf(index), leaf),
            |(position, hash), sibling_hash| position.compute_parent(hash, *sibling_hash),
        );
        self.iter_peaks().any(|peak| peak == root)
    }
}
