//! Sets of peers, as bit masks.

use derive_more::{BitAnd, BitAndAssign, BitOr, BitOrAssign, Not};

use crate::peers::MAX_PEERS;

/// Index of a peer in the [`Mesh`](super::mesh::Mesh). It is reused after the peer leaves.
pub(crate) type PeerIndex = usize;

/// A set of peer indexes.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BitAnd, BitAndAssign, BitOr, BitOrAssign, Not,
)]
pub(crate) struct PeerSet(u64);

const _: () = assert!(MAX_PEERS <= u64::BITS as usize);

impl PeerSet {
    pub fn from_index(index: PeerIndex) -> Self {
        Self(1 << index)
    }

    pub fn insert(&mut self, index: PeerIndex) {
        self.0 |= 1 << index;
    }

    pub fn remove(&mut self, index: PeerIndex) {
        self.0 &= !(1 << index);
    }

    pub fn contains(self, index: PeerIndex) -> bool {
        self.0 >> index & 1 == 1
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    pub fn iter(mut self) -> impl Iterator<Item = PeerIndex> {
        std::iter::from_fn(move || {
            let index = (!self.is_empty()).then(|| self.0.trailing_zeros() as usize)?;
            self.remove(index);
            Some(index)
        })
    }
}

impl FromIterator<PeerIndex> for PeerSet {
    fn from_iter<I: IntoIterator<Item = PeerIndex>>(indexes: I) -> Self {
        Self(indexes.into_iter().fold(0, |bits, index| bits | 1 << index))
    }
}
