//! Bitwise operations on byte strings (CIP-122, CIP-123). Bit 0 is the lowest of the last byte.
#![expect(
    clippy::arithmetic_side_effects,
    clippy::indexing_slicing,
    reason = "each index is first checked against, or clamped to, the length of its byte string"
)]

use super::{InvalidArgument, Result};
use crate::value::List;
use crate::{Arena, Value};

/// Combines two byte strings. The result has the length of the longer or of the shorter one.
pub fn combine_bytes<'a>(
    arena: &'a Arena,
    [is_padded, left, right]: [&Value<'_>; 3],
    combine: impl Fn(u8, u8) -> u8,
) -> Result<Value<'a>> {
    let mut operands = [left.to_bytes()?, right.to_bytes()?];
    operands.sort_by_key(|operand| operand.len());
    let [shorter, longer] = operands;
    let length = if is_padded.to_bool()? {
        longer.len()
    } else {
        shorter.len()
    };
    let result = arena.bump.alloc_slice_copy(&longer[..length]);
    for (byte, &other) in result.iter_mut().zip(shorter) {
        *byte = combine(*byte, other);
    }
    Ok(Value::Bytes(result))
}

/// Returns the byte index and the mask of a bit.
fn locate_bit(bytes: &[u8], bit_index: Value<'_>) -> Result<(usize, u8)> {
    let bit_index: usize = bit_index.to_primitive()?;
    let byte_index = bytes
        .len()
        .checked_sub(bit_index / 8 + 1)
        .ok_or(InvalidArgument("a bit index is out of bounds"))?;
    Ok((byte_index, 1 << (bit_index % 8)))
}

pub fn read_bit(bytes: &[u8], bit_index: Value<'_>) -> Result<bool> {
    locate_bit(bytes, bit_index).map(|(index, mask)| bytes[index] & mask != 0)
}

pub fn write_bits<'a>(
    arena: &'a Arena,
    bytes: &[u8],
    bit_indexes: List<'_>,
    is_set: bool,
) -> Result<Value<'a>> {
    if bytes.len() > 4_096 {
        return Err(InvalidArgument(
            "the argument of writeBits exceeds 4,096 bytes",
        ));
    }
    let result = arena.bump.alloc_slice_copy(bytes);
    for bit_index in bit_indexes.iter() {
        let (index, mask) = locate_bit(bytes, bit_index)?;
        result[index] = if is_set {
            result[index] | mask
        } else {
            result[index] & !mask
        };
    }
    Ok(Value::Bytes(result))
}

/// Shifts toward higher bit indexes by `distance`, which may be negative.
pub fn shift_bytes<'a>(arena: &'a Arena, bytes: &[u8], distance: i64) -> Value<'a> {
    let length = bytes.len();
    let byte_distance = distance.div_euclid(8);
    let dropped_count = byte_distance.clamp(0, length as i64) as usize;
    let zero_count = (-byte_distance).clamp(0, length as i64 + 1) as usize;
    let mut source = vec![0; zero_count];
    source.extend_from_slice(&bytes[dropped_count..]);
    source.resize(length + 1, 0);
    shift_within_bytes(arena, &source, distance)
}

/// Rotates toward higher bit indexes by `distance`, which may be negative.
pub fn rotate_bytes<'a>(arena: &'a Arena, bytes: &[u8], distance: i64) -> Value<'a> {
    let Some(start) = distance
        .div_euclid(8)
        .checked_rem_euclid(bytes.len() as i64)
    else {
        return Value::Bytes(&[]);
    };
    let source = [&bytes[start as usize..], &bytes[..=start as usize]].concat();
    shift_within_bytes(arena, &source, distance)
}

/// Shifts `source` by `distance` modulo 8, and drops its last byte.
fn shift_within_bytes<'a>(arena: &'a Arena, source: &[u8], distance: i64) -> Value<'a> {
    let bit_count = distance.rem_euclid(8);
    let shift_pair = |pair: &[u8; 2]| ((u16::from_be_bytes(*pair) << bit_count) >> 8) as u8;
    Value::Bytes(
        arena
            .bump
            .alloc_slice_fill_iter(source.array_windows().map(shift_pair)),
    )
}

pub fn count_set_bits(bytes: &[u8]) -> i64 {
    // The price assumes a count by words.
    let (words, suffix) = bytes.as_chunks();
    let word_counts = words
        .iter()
        .map(|word| u64::from_le_bytes(*word).count_ones());
    word_counts
        .chain(suffix.iter().map(|byte| byte.count_ones()))
        .map(i64::from)
        .fold(0, i64::wrapping_add)
}

/// Returns the lowest index of a set bit, or -1.
pub fn find_first_set_bit(bytes: &[u8]) -> i64 {
    // The price assumes a search by words.
    let (_, words) = bytes.as_rchunks::<8>();
    let skipped_count = 8 * words
        .iter()
        .rev()
        .take_while(|word| **word == [0; 8])
        .count();
    let mut remaining = bytes.iter().rev().enumerate().skip(skipped_count);
    remaining
        .find(|(_, byte)| **byte != 0)
        .map_or(-1, |(index, byte)| {
            8 * index as i64 + i64::from(byte.trailing_zeros())
        })
}
