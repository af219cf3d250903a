//! Exact arithmetic for rewards per unit of stake.

use minicbor::{CborLen, Decode, Encode};

/// A number with 64 integer and 64 fractional bits, modulo 2^64.
///
/// Intermediate results wrap by design. A reward balance is a sum of such terms whose true value is
/// below 2^64, so it is exact.
#[derive(Clone, Copy, Debug, Default, Encode, Decode, CborLen)]
pub(super) struct FixedPoint {
    #[n(0)]
    pub integer: u64,
    #[n(1)]
    fraction: u64,
}

impl FixedPoint {
    pub fn from_integer(integer: u64) -> Self {
        Self {
            integer,
            fraction: 0,
        }
    }

    /// Rounds down. A zero `denominator` gives zero.
    pub fn from_ratio(numerator: u64, denominator: u64) -> Self {
        Self::from_bits(
            Self::from_integer(numerator)
                .to_bits()
                .checked_div(denominator.into())
                .unwrap_or(0),
        )
    }

    pub fn wrapping_add(self, other: Self) -> Self {
        Self::from_bits(self.to_bits().wrapping_add(other.to_bits()))
    }

    pub fn wrapping_sub(self, other: Self) -> Self {
        Self::from_bits(self.to_bits().wrapping_sub(other.to_bits()))
    }

    pub fn wrapping_mul(self, factor: u64) -> Self {
        Self::from_bits(self.to_bits().wrapping_mul(factor.into()))
    }

    fn from_bits(bits: u128) -> Self {
        Self {
            integer: (bits >> 64) as u64,
            fraction: bits as u64,
        }
    }

    fn to_bits(self) -> u128 {
        u128::from(self.integer) << 64 | u128::from(self.fraction)
    }
}
