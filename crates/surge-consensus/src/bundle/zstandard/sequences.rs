//! The sequences section of a compressed block (RFC 8878, sections 3.1.1.3.2 to 3.1.1.5).

use std::{borrow::Cow, sync::LazyLock};

use super::bit_reader::BitReader;
use super::fse::{FseTable, read_counts};
use super::read_integer;

/// The codes of one of a sequence's three fields.
struct Alphabet {
    symbol_count: usize,
    max_accuracy_log: usize,
    default_table: LazyLock<Option<FseTable>>,
}

/// Literal lengths, offsets and match lengths.
#[rustfmt::skip]
static ALPHABETS: [Alphabet; 3] = [
    Alphabet {
        symbol_count: 36,
        max_accuracy_log: 9,
        default_table: LazyLock::new(|| FseTable::from_counts(&[
            4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 2,
            1, 1, 1, 1, 1, -1, -1, -1, -1,
        ])),
    },
    Alphabet {
        symbol_count: 32,
        max_accuracy_log: 8,
        default_table: LazyLock::new(|| FseTable::from_counts(&[
            1, 1, 1, 1, 1, 1, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1,
            -1, -1, -1, -1, -1,
        ])),
    },
    Alphabet {
        symbol_count: 53,
        max_accuracy_log: 9,
        default_table: LazyLock::new(|| {
            FseTable::from_counts(&[&[1, 4, 3][..], &[2; 6], &[1; 37], &[-1; 7]].concat())
        }),
    },
];

/// The baseline and the number of extra bits of each literal length code from 16.
#[rustfmt::skip]
const LONG_LITERAL_LENGTHS: [(usize, u8); 20] = [
    (16, 1), (18, 1), (20, 1), (22, 1), (24, 2), (28, 2), (32, 3), (40, 3), (48, 4), (64, 6),
    (128, 7), (256, 8), (512, 9), (1024, 10), (2048, 11), (4096, 12), (8192, 13), (16384, 14),
    (32768, 15), (65536, 16),
];
/// The same for each match length code from 32.
#[rustfmt::skip]
const LONG_MATCH_LENGTHS: [(usize, u8); 21] = [
    (35, 1), (37, 1), (39, 1), (41, 1), (43, 2), (47, 2), (51, 3), (59, 3), (67, 4), (83, 4),
    (99, 5), (131, 7), (259, 8), (515, 9), (1027, 10), (2051, 11), (4099, 12), (8195, 13),
    (16387, 14), (32771, 15), (65539, 16),
];

/// The state that the blocks of a frame share.
pub(super) struct SequenceDecoder {
    /// One per element of [`ALPHABETS`].
    tables: [Option<Cow<'static, FseTable>>; 3],
    recent_offsets: [usize; 3],
}

impl SequenceDecoder {
    pub fn new() -> Self {
        Self {
            tables: Default::default(),
            recent_offsets: [1, 4, 8],
        }
    }

    /// Appends the block's content to `output`, which may grow to `max_bytes`.
    pub fn execute_section(
        &mut self,
        mut section: &[u8],
        mut literals: &[u8],
        output: &mut Vec<u8>,
        max_bytes: usize,
        is_conforming: &mut bool,
    ) -> Option<()> {
        let mut max_match_bytes = max_bytes.checked_sub(output.len() + literals.len())?;
        let sequence_count = match read_integer(&mut section, 1)? {
            count @ ..128 => count,
            255 => read_integer(&mut section, 2)? + 0x7f00,
            high_byte => (high_byte - 128) << 8 | read_integer(&mut section, 1)?,
        };
        if sequence_count == 0 {
            return section.is_empty().then(|| output.extend(literals));
        }
        self.read_tables(&mut section, is_conforming)?;
        let [Some(literal_table), Some(offset_table), Some(match_table)] =
            self.tables.each_ref().map(Option::as_deref)
        else {
            return None;
        };
        let reader = &mut BitReader::from_padded(section)?;
        let mut literal_state = literal_table.read_first_state(reader)?;
        let mut offset_state = offset_table.read_first_state(reader)?;
        let mut match_state = match_table.read_first_state(reader)?;
        for remaining_count in (0..sequence_count).rev() {
            reader.refill_buffer();
            let offset_value = (1 << offset_state.symbol) + reader.read_bits(offset_state.symbol);
            let mut read_length =
                |&(baseline, bit_count): &(usize, u8)| baseline + reader.read_bits(bit_count);
            let match_length = match usize::from(match_state.symbol) {
                code @ ..32 => code + 3,
                code => read_length(LONG_MATCH_LENGTHS.get(code - 32)?),
            };
            let literal_length = match usize::from(literal_state.symbol) {
                code @ ..16 => code,
                code => read_length(LONG_LITERAL_LENGTHS.get(code - 16)?),
            };
            if remaining_count > 0 {
                literal_state = literal_table.read_next_state(reader, literal_state)?;
                match_state = match_table.read_next_state(reader, match_state)?;
                offset_state = offset_table.read_next_state(reader, offset_state)?;
            }
            let offset = resolve_offset(&mut self.recent_offsets, offset_value, literal_length)?;
            max_match_bytes = max_match_bytes.checked_sub(match_length)?;
            output.extend_from_slice(literals.split_off(..literal_length)?);
            let (start, end) = (
                output.len().checked_sub(offset)?,
                output.len() + match_length,
            );
            // A match may overlap its own output.
            while output.len() < end {
                output.extend_from_within(start..output.len().min(start + end - output.len()));
            }
        }
        (reader.count_remaining_bits() == 0).then(|| output.extend(literals))
    }

    fn read_tables(&mut self, section: &mut &[u8], is_conforming: &mut bool) -> Option<()> {
        const PREDEFINED: usize = 0;
        const RUN_LENGTH: usize = 1;
        const DESCRIBED: usize = 2;
        let modes = read_integer(section, 1).filter(|modes| modes & 3 == 0)?;
        for ((table, alphabet), shift) in self.tables.iter_mut().zip(&ALPHABETS).zip([6, 4, 2]) {
            *table = Some(match modes >> shift & 3 {
                PREDEFINED => Cow::Borrowed(alphabet.default_table.as_ref()?),
                RUN_LENGTH => {
                    let symbol = read_integer(section, 1)
                        .filter(|&symbol| symbol < alphabet.symbol_count)?;
                    Cow::Owned(FseTable::from_symbol(symbol as u8))
                }
                DESCRIBED => {
                    let counts = read_counts(
                        section,
                        alphabet.max_accuracy_log,
                        alphabet.symbol_count,
                        is_conforming,
                    )?;
                    Cow::Owned(FseTable::from_counts(&counts)?)
                }
                _ => continue,
            });
        }
        Some(())
    }
}

/// Returns the offset that `value` encodes, and moves it to the front of `recent_offsets`.
#[inline]
fn resolve_offset(
    recent_offsets: &mut [usize; 3],
    value: usize,
    literal_length: usize,
) -> Option<usize> {
    let [first, second, third] = *recent_offsets;
    *recent_offsets = match value + usize::from(literal_length == 0) {
        _ if value > 3 => [value - 3, first, second],
        1 => [first, second, third],
        2 => [second, first, third],
        3 => [third, first, second],
        _ => [first.checked_sub(1)?, first, second],
    };
    Some(recent_offsets[0]).filter(|&offset| offset > 0)
}
