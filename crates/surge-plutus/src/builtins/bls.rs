//! The groups of BLS12-381. `blst` has a safe interface only for signatures.
//!
//! Safety of each call below: every pointer comes from a reference to an initialized value of the
//! type that `blst` declares, or from a slice whose length is passed with it or fixed by its type.

#![allow(unsafe_code)]

use std::ptr;
use std::sync::LazyLock;

use blst::*;
use num_bigint::BigInt;
use num_integer::Integer as _;

use super::{InvalidArgument, Result};
use crate::value::Integer;

const SCALAR_BYTES: usize = 32;

#[expect(clippy::expect_used, reason = "the digits are constant")]
static GROUP_ORDER: LazyLock<BigInt> = LazyLock::new(|| {
    let digits = b"73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001";
    BigInt::parse_bytes(digits, 16).expect("the digits are hexadecimal")
});

macro_rules! define_group {
    ($name:ident, $compressed_bytes:literal, $point:ident, $affine:ident, $add:ident, $negate:ident,
     $multiply:ident, $compress:ident, $uncompress:ident, $from_affine:ident, $is_in_group:ident,
     $hash:ident) => {
        #[derive(Clone, Copy, Debug, Default, PartialEq)]
        pub struct $name($point);

        impl $name {
            pub(crate) fn add_point(&self, other: &Self) -> Self {
                let mut sum = Self::default();
                unsafe { $add(&mut sum.0, &self.0, &other.0) };
                sum
            }

            pub(crate) fn negate_point(mut self) -> Self {
                unsafe { $negate(&mut self.0, true) };
                self
            }

            pub(crate) fn multiply_point(&self, factor: Integer<'_>) -> Self {
                let (_, mut scalar) = factor.to_big_int().mod_floor(&GROUP_ORDER).to_bytes_le();
                scalar.resize(SCALAR_BYTES, 0);
                let mut product = Self::default();
                unsafe { $multiply(&mut product.0, &self.0, scalar.as_ptr(), 8 * SCALAR_BYTES) };
                product
            }

            pub(crate) fn to_compressed(self) -> [u8; $compressed_bytes] {
                let mut bytes = [0; $compressed_bytes];
                unsafe { $compress(bytes.as_mut_ptr(), &self.0) };
                bytes
            }

            pub(crate) fn from_compressed(bytes: &[u8]) -> Result<Self> {
                let (mut affine, mut point) = ($affine::default(), Self::default());
                let is_valid = bytes.len() == $compressed_bytes
                    && unsafe { $uncompress(&mut affine, bytes.as_ptr()) }
                        == BLST_ERROR::BLST_SUCCESS
                    && unsafe { $is_in_group(&affine) };
                if !is_valid {
                    return Err(InvalidArgument("bytes are not a point of the group"));
                }
                unsafe { $from_affine(&mut point.0, &affine) };
                Ok(point)
            }

            pub(crate) fn hash_to_group(message: &[u8], domain: &[u8]) -> Result<Self> {
                if domain.len() > 255 {
                    return Err(InvalidArgument("the domain tag exceeds 255 bytes"));
                }
                let mut point = Self::default();
                unsafe {
                    $hash(
                        &mut point.0,
                        message.as_ptr(),
                        message.len(),
                        domain.as_ptr(),
                        domain.len(),
                        ptr::null(),
                        0,
                    );
                }
                Ok(point)
            }
        }
    };
}

define_group!(
    G1,
    48,
    blst_p1,
    blst_p1_affine,
    blst_p1_add_or_double,
    blst_p1_cneg,
    blst_p1_mult,
    blst_p1_compress,
    blst_p1_uncompress,
    blst_p1_from_affine,
    blst_p1_affine_in_g1,
    blst_hash_to_g1
);
define_group!(
    G2,
    96,
    blst_p2,
    blst_p2_affine,
    blst_p2_add_or_double,
    blst_p2_cneg,
    blst_p2_mult,
    blst_p2_compress,
    blst_p2_uncompress,
    blst_p2_from_affine,
    blst_p2_affine_in_g2,
    blst_hash_to_g2
);

pub(crate) fn run_miller_loop(first: &G1, second: &G2) -> blst_fp12 {
    let (mut first_affine, mut second_affine) = Default::default();
    unsafe {
        blst_p1_to_affine(&mut first_affine, &first.0);
        blst_p2_to_affine(&mut second_affine, &second.0);
    }
    blst_fp12::miller_loop(&second_affine, &first_affine)
}
