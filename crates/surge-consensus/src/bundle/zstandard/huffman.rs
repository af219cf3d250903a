//! Huffman codes (RFC 8878, section 4.2).

use super::bit_reader::BitReader;
use super::fse::{FseTable, read_counts};
use super::read_integer;

/// The longest code that RFC 8878 permits. libzstd accepts one more bit.
const MAX_CODE_BITS: u8 = 11;

#[derive(Clone, Copy, Default)]
#[repr(align(2))]
struct Code {
    symbol: u8,
    bit_count: u8,
}

pub(super) struct HuffmanTable {
    /// Indexed by the next `max_bit_count` bits.
    codes: Vec<Code>,
    max_bit_count: u8,
    /// Whether libzstd decodes two symbols per lookup, which matters only in an inexact stream.
    decodes_pairs: bool,
}

impl HuffmanTable {
    /// Removes a tree description from `input`.
    pub fn read_table(
        input: &mut &[u8],
        decodes_pairs: bool,
        is_conforming: &mut bool,
    ) -> Option<Self> {
        let count_entries = |weight: u8| (1usize << weight) / 2;
        let mut weights = read_weights(input, is_conforming)?;
        let mut entry_counts = [0; MAX_CODE_BITS as usize + 2];
        for &weight in &weights {
            let count = entry_counts.get_mut(usize::from(weight))?;
            *count += count_entries(weight);
        }
        // The last weight is implied: it fills the table up to a power of two.
        let total: usize = entry_counts.iter().sum();
        let max_bit_count = total.checked_ilog2()? as u8 + 1;
        let missing_count = (1usize << max_bit_count) - total;
        let last_weight = missing_count.trailing_zeros() as u8 + 1;
        weights.push(last_weight);
        *entry_counts.get_mut(usize::from(last_weight))? += missing_count;
        if !missing_count.is_power_of_two()
            || max_bit_count > MAX_CODE_BITS + 1
            || entry_counts[1] == 0
        {
            return None;
        }
        let mut codes = vec![Code::default(); 1 << max_bit_count];
        let mut unassigned = &mut codes[..];
        let mut ranges =
            entry_counts.map(|count| unassigned.split_off_mut(..count).unwrap_or_default());
        for (symbol, weight) in weights.into_iter().enumerate() {
            let code = Code {
                symbol: symbol as u8,
                bit_count: max_bit_count + 1 - weight,
            };
            let range = ranges.get_mut(usize::from(weight))?;
            range.split_off_mut(..count_entries(weight))?.fill(code);
        }
        let table = Self {
            codes,
            max_bit_count,
            decodes_pairs,
        };
        *is_conforming &= table.has_conforming_lengths();
        Some(table)
    }

    pub fn has_conforming_lengths(&self) -> bool {
        self.max_bit_count <= MAX_CODE_BITS
    }

    #[inline]
    fn get_code(&self, bits: u64) -> Option<Code> {
        self.codes
            .get((bits >> (64 - self.max_bit_count)) as usize)
            .copied()
    }

    /// Fills `output`. Returns `None` unless that consumes exactly `stream`.
    pub fn decode_stream(&self, stream: &[u8], output: &mut [u8]) -> Option<()> {
        let mut reader = BitReader::from_padded(stream)?;
        for chunk in output.chunks_mut(4) {
            reader.refill_buffer();
            for byte in chunk {
                let code = self.get_code(reader.peek_bits())?;
                reader.skip_bits(code.bit_count);
                *byte = code.symbol;
            }
        }
        (reader.count_remaining_bits() == 0).then_some(())
    }

    /// Fills `output` as libzstd does where it omits the check of [`Self::decode_stream`]. It ignores
    /// surplus bits, and after the start of `source` it reads the first 8 bytes again.
    pub fn decode_inexact_stream(&self, source: &[u8], mut output: &mut [u8]) -> Option<()> {
        let first_word: [u8; 8] =
            std::array::from_fn(|index| source.get(index).copied().unwrap_or(0));
        let mut reader = BitReader::from_padded(source).unwrap_or(BitReader::new(source));
        while let Some(byte) = output.split_off_first_mut() {
            if let Ok(excess_count) = u8::try_from(-reader.count_remaining_bits()) {
                reader = BitReader::new(&first_word);
                reader.read_bits(excess_count);
            }
            reader.refill_buffer();
            let first = self.get_code(reader.peek_bits())?;
            reader.skip_bits(first.bit_count);
            *byte = first.symbol;
            let second = self.get_code(reader.peek_bits())?;
            if self.decodes_pairs
                && first.bit_count + second.bit_count <= self.max_bit_count.max(MAX_CODE_BITS)
                && let Some(byte) = output.split_off_first_mut()
            {
                reader.skip_bits(second.bit_count);
                *byte = second.symbol;
            }
        }
        Some(())
    }
}

/// Reads the weights of all symbols but the last.
fn read_weights(input: &mut &[u8], is_conforming: &mut bool) -> Option<Vec<u8>> {
    const MAX_WEIGHT_COUNT: usize = 255;
    const MAX_ACCURACY_LOG: usize = 6;
    let header = read_integer(input, 1)?;
    if let Some(count @ 1..) = header.checked_sub(127) {
        let bytes = input.split_off(..count.div_ceil(2))?.iter();
        return Some(
            bytes
                .flat_map(|byte| [byte >> 4, byte & 15])
                .take(count)
                .collect(),
        );
    }
    let mut stream = input.split_off(..header)?;
    let counts = read_counts(&mut stream, MAX_ACCURACY_LOG, 256, is_conforming)?;
    *is_conforming &= counts.len() <= usize::from(MAX_CODE_BITS) + 1;
    let (table, mut reader) = (
        FseTable::from_counts(&counts)?,
        BitReader::from_padded(stream)?,
    );
    let mut state = table.read_first_state(&mut reader)?;
    let mut other_state = table.read_first_state(&mut reader)?;
    let mut weights = Vec::with_capacity(MAX_WEIGHT_COUNT + 1);
    while reader.count_remaining_bits() >= 0 && weights.len() < MAX_WEIGHT_COUNT {
        weights.push(state.symbol);
        (state, other_state) = (other_state, table.read_next_state(&mut reader, state)?);
    }
    weights.push(state.symbol);
    (2..=MAX_WEIGHT_COUNT)
        .contains(&weights.len())
        .then_some(weights)
}
