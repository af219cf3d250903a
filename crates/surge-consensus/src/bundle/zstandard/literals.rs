//! The literals section of a compressed block (RFC 8878, section 3.1.1.3.1).

use std::borrow::Cow;

use super::{huffman::HuffmanTable, read_integer};

const RAW: u8 = 0;
const RUN_LENGTH: u8 = 1;
const WITH_TREE: u8 = 2;
const JUMP_TABLE_BYTES: usize = 6;

/// Removes the section from `block`. `table` is that of the frame's previous blocks.
pub(super) fn read_literals<'a>(
    block: &mut &'a [u8],
    table: &mut Option<HuffmanTable>,
    max_bytes: usize,
    is_conforming: &mut bool,
) -> Option<Cow<'a, [u8]>> {
    let (kind, size_format) = (block.first()? & 3, usize::from(block.first()? >> 2 & 3));
    if let RAW | RUN_LENGTH = kind {
        let size = match size_format {
            1 => read_integer(block, 2)? >> 4,
            3 => read_integer(block, 3)? >> 4,
            _ => read_integer(block, 1)? >> 3,
        };
        return match kind {
            _ if size > max_bytes => None,
            RAW => Some(block.split_off(..size)?.into()),
            _ => Some(vec![*block.split_off_first()?; size].into()),
        };
    }
    let field_bits = 6 + 4 * size_format.max(1);
    let fields = read_integer(block, 2 + size_format.max(1))? >> 4;
    let (size, mut input) = (
        fields % (1 << field_bits),
        block.split_off(..fields >> field_bits)?,
    );
    let has_four_streams = size_format > 0;
    let min_bytes = if has_four_streams { 6 } else { 0 };
    if !(min_bytes..=max_bytes).contains(&size) {
        return None;
    }
    if kind == WITH_TREE {
        let decodes_pairs = has_four_streams && selects_pair_decoder(size, input.len())?;
        *table = Some(HuffmanTable::read_table(
            &mut input,
            decodes_pairs,
            is_conforming,
        )?);
    }
    let (table, mut literals) = (table.as_ref()?, vec![0; size]);
    if has_four_streams {
        decode_four_streams(table, input, &mut literals, is_conforming)?;
    } else if table.decode_stream(input, &mut literals).is_none() {
        *is_conforming = false;
        table.decode_inexact_stream(input, &mut literals)?;
    }
    Some(literals.into())
}

fn decode_four_streams(
    table: &HuffmanTable,
    input: &[u8],
    mut output: &mut [u8],
    is_conforming: &mut bool,
) -> Option<()> {
    let (mut jump_table, mut remaining) = input.split_at_checked(JUMP_TABLE_BYTES)?;
    let mut split_stream = || remaining.split_off(..read_integer(&mut jump_table, 2)?);
    let streams = [split_stream()?, split_stream()?, split_stream()?, remaining];
    let segment_bytes = output.len().div_ceil(4);
    // Under these conditions, libzstd lets a stream continue in the bytes that precede it.
    let may_overlap = table.has_conforming_lengths()
        && streams.iter().all(|stream| stream.len() >= 8)
        && 3 * segment_bytes < output.len();
    let mut stream_end = JUMP_TABLE_BYTES;
    for stream in streams {
        stream_end += stream.len();
        let segment = output.split_off_mut(..segment_bytes.min(output.len()))?;
        if table.decode_stream(stream, segment).is_none() {
            *is_conforming = false;
            let source = if may_overlap {
                input.get(..stream_end)?
            } else {
                stream
            };
            table.decode_inexact_stream(source, segment)?;
        }
    }
    Some(())
}

/// Returns whether libzstd 1.6.0 expects its two-symbol decoder to be the faster one.
fn selects_pair_decoder(size: usize, compressed_size: usize) -> Option<bool> {
    /// By compression ratio in 16ths: the fixed cost and that of 256 symbols, for each decoder.
    #[rustfmt::skip]
    const COSTS: [[usize; 4]; 16] = [
        [0, 0, 1, 1], [0, 0, 1, 1], [150, 216, 381, 119], [170, 205, 514, 112],
        [177, 199, 539, 110], [197, 194, 644, 107], [221, 192, 735, 107], [256, 189, 881, 106],
        [359, 188, 1167, 109], [582, 187, 1570, 114], [688, 187, 1712, 122], [825, 186, 1965, 136],
        [976, 185, 2131, 150], [1180, 186, 2070, 175], [1377, 185, 1731, 202], [1412, 185, 1695, 202],
    ];
    let ratio = (16 * compressed_size).checked_div(size)?.min(15);
    let [single_setup, single_cost, pair_setup, pair_cost] = COSTS.get(ratio)?;
    let pair_total = pair_setup + pair_cost * (size / 256);
    Some(pair_total + pair_total / 32 < single_setup + single_cost * (size / 256))
}
