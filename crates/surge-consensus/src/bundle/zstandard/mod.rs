//! The Zstandard decoder that defines which packed bundles are valid.
//!
//! The verdict of libzstd on a malformed frame depends on the CPU and on the library's version, so
//! it only compresses. `journal/deterministic-validity.md` compares the alternatives.
//!
//! An input is *conforming* if it is one frame of RFC 8878 with a single segment, one block that is
//! no longer than its content, and no checksum or dictionary. Every decoder agrees on those. For the
//! history of protocol version 2, this one also decodes whatever else libzstd 1.6.0 accepts on a
//! CPU with BMI2, to the same content.
#![expect(
    clippy::arithmetic_side_effects,
    reason = "each operand is a field of at most 32 bits, or is bounded by the size of a table"
)]

mod bit_reader;
mod fse;
mod huffman;
mod literals;
mod sequences;
#[cfg(test)]
mod tests;

use self::{huffman::HuffmanTable, sequences::SequenceDecoder};

/// The start of a Zstandard frame, and of no transaction.
pub(super) const FRAME_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
const SINGLE_SEGMENT_FLAG: usize = 0x20;
const CHECKSUM_FLAG: usize = 0x04;

/// The result of [`decompress_bytes`].
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Decompressed {
    pub content: Vec<u8>,
    pub is_conforming: bool,
}

/// Returns `None` if `input` is malformed, or if its content exceeds `max_bytes`.
pub(super) fn decompress_bytes(mut input: &[u8], max_bytes: usize) -> Option<Decompressed> {
    let mut result = Decompressed {
        content: Vec::new(),
        is_conforming: input.starts_with(&FRAME_MAGIC),
    };
    while !input.is_empty() {
        match input.split_off(..4)? {
            magic if magic == FRAME_MAGIC => result.append_frame(&mut input, max_bytes)?,
            [0x50..=0x5f, 0x2a, 0x4d, 0x18] => {
                let skipped_bytes = read_integer(&mut input, 4)?;
                input.split_off(..skipped_bytes)?;
            }
            _ => return None,
        }
        result.is_conforming &= input.is_empty();
    }
    Some(result)
}

impl Decompressed {
    /// Decodes the frame whose magic number precedes `input`.
    fn append_frame(&mut self, input: &mut &[u8], max_bytes: usize) -> Option<()> {
        const RAW_BLOCK: usize = 0;
        const RUN_LENGTH_BLOCK: usize = 1;
        const COMPRESSED_BLOCK: usize = 2;
        let Self {
            content,
            is_conforming,
        } = self;
        let descriptor = read_integer(input, 1)?;
        let declared_size = read_content_size(input, descriptor)?;
        content.reserve(declared_size.min(max_bytes));
        let mut huffman_table: Option<HuffmanTable> = None;
        let mut sequences = SequenceDecoder::new();
        let mut is_last = false;
        while !is_last {
            let header = read_integer(input, 3)?;
            let (size, free_bytes) = (header >> 3, max_bytes.checked_sub(content.len())?);
            match header >> 1 & 3 {
                RAW_BLOCK if size <= free_bytes => content.extend(input.split_off(..size)?),
                RUN_LENGTH_BLOCK if size <= free_bytes => {
                    content.resize(content.len() + size, *input.split_off_first()?)
                }
                COMPRESSED_BLOCK => {
                    let mut block = input.split_off(..size)?;
                    let literals = literals::read_literals(
                        &mut block,
                        &mut huffman_table,
                        free_bytes,
                        is_conforming,
                    )?;
                    sequences.execute_section(
                        block,
                        &literals,
                        content,
                        max_bytes,
                        is_conforming,
                    )?;
                }
                _ => return None,
            }
            is_last = header & 1 == 1;
            *is_conforming &= is_last && size <= declared_size;
        }
        if descriptor & CHECKSUM_FLAG != 0 {
            input.split_off(..4)?;
        }
        *is_conforming &=
            descriptor & 0x3f == SINGLE_SEGMENT_FLAG && content.len() == declared_size;
        Some(())
    }
}

/// Reads the frame header after its `descriptor`. Returns the content size, or 0 if it is absent.
fn read_content_size(input: &mut &[u8], descriptor: usize) -> Option<usize> {
    let is_single_segment = descriptor & SINGLE_SEGMENT_FLAG != 0;
    let dictionary_id_bytes = (1 << (descriptor & 3)) / 2;
    input.split_off(..usize::from(!is_single_segment) + dictionary_id_bytes)?;
    match descriptor >> 6 {
        0 => read_integer(input, is_single_segment.into()),
        1 => Some(read_integer(input, 2)? + 256),
        flag => read_integer(input, 1 << flag),
    }
}

/// Removes a little-endian integer of `byte_count` bytes from `input`.
fn read_integer(input: &mut &[u8], byte_count: usize) -> Option<usize> {
    let bytes = input.split_off(..byte_count)?.iter();
    Some(bytes.rfold(0, |value, &byte| value << 8 | usize::from(byte)))
}
