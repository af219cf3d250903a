//! Arithmetic, and conversions between integers and byte strings.

use std::ops::{Add, Div, Mul, Rem, Sub};

use num_bigint::{BigInt, Sign};

use super::{InvalidArgument, Result, check_result_length};
use crate::value::Integer;
use crate::{Arena, Builtin};

pub fn compute_arithmetic<'a>(
    arena: &'a Arena,
    builtin: Builtin,
    left: Integer<'_>,
    right: Integer<'_>,
) -> Result<Integer<'a>> {
    let is_division = (Builtin::DivideInteger..=Builtin::ModInteger).contains(&builtin);
    Ok(match (left, right) {
        (_, Integer::Small(0)) if is_division => return Err(InvalidArgument("division by zero")),
        // No operation on two 64-bit operands overflows 128 bits.
        (Integer::Small(left), Integer::Small(right)) => {
            arena.store_i128(apply_operator::<i128>(builtin, &left.into(), &right.into()))
        }
        _ => arena.store_big_int(apply_operator::<BigInt>(
            builtin,
            &left.to_big_int(),
            &right.to_big_int(),
        )),
    })
}

fn apply_operator<T: num_integer::Integer>(builtin: Builtin, left: &T, right: &T) -> T
where
    for<'t> &'t T:
        Add<Output = T> + Sub<Output = T> + Mul<Output = T> + Div<Output = T> + Rem<Output = T>,
{
    match builtin {
        Builtin::AddInteger => left + right,
        Builtin::SubtractInteger => left - right,
        Builtin::MultiplyInteger => left * right,
        Builtin::QuotientInteger => left / right,
        Builtin::RemainderInteger => left % right,
        Builtin::DivideInteger => left.div_floor(right),
        Builtin::ModInteger => left.mod_floor(right),
        _ => unreachable!("{builtin:?} is not an arithmetic builtin"),
    }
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
