//! An incremental hash of a multiset (LtHash with 1,024 lanes of 16 bits, on BLAKE3).

mod expansion;

use crate::{CryptoError, Hash32, codec, impl_byte_formats};

const LANE_COUNT: usize = 1024;
const STATE_BYTES: usize = 2 * LANE_COUNT;

/// The hash of a multiset of byte strings, independent of the order of updates. The default is
/// the hash of the empty set.
///
/// It is collision resistant only while each element's multiplicity is small: 2^16 copies of an
/// element cancel. Callers make elements unique by including their key.
#[derive(Clone, PartialEq, Eq)]
pub struct LatticeHash([u16; LANE_COUNT]);

impl LatticeHash {
    /// Adds `element` to the multiset.
    pub fn insert(&mut self, element: &[u8]) {
        self.add(&Self::from_element(element));
    }

    /// Removes `element`. It may be absent, in which case this value is a difference that
    /// [`Self::add`] can apply to a hash that contains the element.
    pub fn remove(&mut self, element: &[u8]) {
        self.combine(&Self::from_element(element), u16::wrapping_sub);
    }

    /// Applies every insertion and removal that was applied to `other`.
    pub fn add(&mut self, other: &Self) {
        self.combine(other, u16::wrapping_add);
    }

    /// Compresses the state to 32 bytes.
    pub fn digest(&self) -> Hash32 {
        Hash32::digest(&self.to_bytes())
    }

    fn combine(&mut self, other: &Self, operation: impl Fn(u16, u16) -> u16) {
        for (lane, other_lane) in self.0.iter_mut().zip(&other.0) {
            *lane = operation(*lane, *other_lane);
        }
    }

    fn from_element(element: &[u8]) -> Self {
        let mut bytes = [0; STATE_BYTES];
        expansion::expand_element(element, &mut bytes);
        Self::from_bytes(&bytes)
    }

    fn from_bytes(bytes: &[u8; STATE_BYTES]) -> Self {
        let (lanes, _) = bytes.as_chunks();
        Self(std::array::from_fn(|index| {
            u16::from_le_bytes(lanes[index])
        }))
    }

    fn to_bytes(&self) -> Vec<u8> {
        self.0.map(u16::to_le_bytes).as_flattened().to_vec()
    }
}

impl Default for LatticeHash {
    fn default() -> Self {
        Self([0; LANE_COUNT])
    }
}

impl TryFrom<&[u8]> for LatticeHash {
    type Error = CryptoError;

    fn try_from(bytes: &[u8]) -> Result<Self, CryptoError> {
        codec::check_length("LatticeHash", bytes).map(Self::from_bytes)
    }
}

impl_byte_formats!(LatticeHash, |hash| &hash.to_bytes());
