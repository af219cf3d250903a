//! Arithmetic, and conversions between integers and byte strings.

use num_bigint::{BigInt, Sign};

use super::division::{divide_flooring, divide_truncating};
use super::{InvalidArgument, Result, check_result_length};
use crate::Builtin::{self, *};
use crate::value::Integer;
use crate::{Arena, EvaluationError};

const NOT_ARITHMETIC: EvaluationError = InvalidArgument("the builtin is not an arithmetic one");

#[expect(
    clippy::arithmetic_side_effects,
    reason = "no divisor is 0, and no operation on two 64-bit operands overflows 128 bits"
)]
pub fn compute_arithmetic<'a>(
    arena: &'a Arena,
    builtin: Builtin,
    left: Integer<'_>,
    right: Integer<'_>,
) -> Result<Integer<'a>> {
    let is_division = (DivideInteger..=ModInteger).contains(&builtin);
    Ok(match (left, right) {
        (_, Integer::Small(0)) if is_division => return Err(InvalidArgument("division by zero")),
        (Integer::Small(left), Integer::Small(right)) => {
            let (left, right) = (i128::from(left), i128::from(right));
            arena.store_i128(match builtin {
                AddInteger => left + right,
                SubtractInteger => left - right,
                MultiplyInteger => left * right,
                QuotientInteger => left / right,
                RemainderInteger => left % right,
                DivideInteger => num_integer::div_floor(left, right),
                ModInteger => num_integer::mod_floor(left, right),
                _ => return Err(NOT_ARITHMETIC),
            })
        }
        _ => {
            let (left, right) = (&*left.to_big_int(), &*right.to_big_int());
            arena.store_big_int(match builtin {
                AddInteger => left + right,
                SubtractInteger => left - right,
                MultiplyInteger => left * right,
                QuotientInteger => divide_truncating(left, right).0,
                RemainderInteger => divide_truncating(left, right).1,
                DivideInteger => divide_flooring(left, right).0,
                ModInteger => divide_flooring(left, right).1,
                _ => return Err(NOT_ARITHMETIC),
            })
        }
    })
}

/// Encodes `integer` in `width` bytes, or in as few as possible if `width` is 0.
pub fn encode_integer(is_big_endian: bool, width: usize, integer: Integer<'_>) -> Result<Vec<u8>> {
    let integer = integer.to_big_int();
    let min_width = integer.bits().div_ceil(8) as usize;
    let width = check_result_length(if width == 0 { min_width } else { width })?;
    if integer.sign() == Sign::Minus || width < min_width {
        return Err(InvalidArgument(
            "the integer is negative or exceeds the width",
        ));
    }
    let mut bytes = integer.magnitude().to_bytes_le();
    bytes.resize(width, 0);
    if is_big_endian {
        bytes.reverse();
    }
    Ok(bytes)
}

pub fn decode_integer(is_big_endian: bool, bytes: &[u8]) -> BigInt {
    match is_big_endian {
        true => BigInt::from_bytes_be(Sign::Plus, bytes),
        false => BigInt::from_bytes_le(Sign::Plus, bytes),
    }
}
