//! Finite State Entropy tables (RFC 8878, section 4.1).

use super::bit_reader::BitReader;

/// The count of a symbol whose probability is below one state's.
const LOW_PROBABILITY: i16 = -1;

#[derive(Clone, Copy, Default)]
pub(super) struct State {
    pub symbol: u8,
    /// The next state is `baseline` plus an integer of this many bits.
    bit_count: u8,
    baseline: u16,
}

/// The number of states is a power of two.
#[derive(Clone)]
pub(super) struct FseTable(Vec<State>);

impl FseTable {
    /// Creates the table that always yields `symbol`.
    pub fn from_symbol(symbol: u8) -> Self {
        Self(vec![State {
            symbol,
            ..State::default()
        }])
    }

    /// Creates a table from each symbol's number of states. Their sum must be a power of two.
    pub fn from_counts(counts: &[i16]) -> Option<Self> {
        let mut ranks = Vec::from_iter(counts.iter().map(|count| count.unsigned_abs()));
        let size: u16 = ranks.iter().sum();
        let mut states = vec![State::default(); size.into()];
        let (mask, step) = (
            usize::from(size.checked_sub(1)?),
            usize::from(size / 2 + size / 8 + 3),
        );
        let mut free_states = &mut states[..];
        for (symbol, &count) in counts.iter().enumerate() {
            if count == LOW_PROBABILITY {
                free_states.split_off_last_mut()?.symbol = symbol as u8;
            }
        }
        let mut index = 0;
        for (symbol, &count) in counts.iter().enumerate() {
            for _ in 0..count {
                free_states.get_mut(index)?.symbol = symbol as u8;
                index = (index + step) & mask;
                while index >= free_states.len() {
                    index = (index + step) & mask;
                }
            }
        }
        for state in &mut states {
            let rank = ranks.get_mut(usize::from(state.symbol))?;
            state.bit_count = (rank.leading_zeros() - size.leading_zeros()) as u8;
            state.baseline = (*rank << state.bit_count) - size;
            *rank += 1;
        }
        Some(Self(states))
    }

    pub fn read_first_state(&self, reader: &mut BitReader) -> Option<State> {
        self.0
            .get(reader.read_bits(self.0.len().trailing_zeros() as u8))
            .copied()
    }

    #[inline]
    pub fn read_next_state(&self, reader: &mut BitReader, state: State) -> Option<State> {
        self.0
            .get(usize::from(state.baseline) + reader.read_bits(state.bit_count))
            .copied()
    }
}

/// Removes a table description from `input`, and returns the argument of [`FseTable::from_counts`].
pub(super) fn read_counts(
    input: &mut &[u8],
    max_accuracy_log: usize,
    max_symbol_count: usize,
    is_conforming: &mut bool,
) -> Option<Vec<i16>> {
    let peek_bits = |position: usize| {
        let bytes = input.iter().skip(position / 8).take(3);
        bytes.rfold(0, |value, &byte| value << 8 | usize::from(byte)) >> (position % 8)
    };
    // libzstd pads its input to 8 bytes. At the end, it reads the last 4 again instead of failing.
    let mut wrap_position = |position: &mut usize| {
        if *position >= 8 * input.len().max(8) {
            *position -= 32;
            *is_conforming = false;
        }
    };
    let accuracy_log = (peek_bits(0) & 15) + 5;
    if accuracy_log > max_accuracy_log {
        return None;
    }
    let (mut position, mut free_state_count) = (4, 1usize << accuracy_log);
    let mut counts = Vec::with_capacity(max_symbol_count);
    while free_state_count > 0 {
        if counts.len() >= max_symbol_count {
            return None;
        }
        wrap_position(&mut position);
        // Values from 0 to `max_value` have `short_width` bits if they are small, or else one more.
        let (bits, max_value) = (peek_bits(position), free_state_count + 1);
        let short_width = max_value.ilog2() as usize;
        let short_value_count = (2 << short_width) - 1 - max_value;
        let mut value = bits % (1 << short_width);
        position += short_width;
        if value >= short_value_count {
            value += (bits >> short_width & 1) * ((1 << short_width) - short_value_count);
            position += 1;
        }
        counts.push(value as i16 - 1);
        free_state_count = free_state_count.checked_sub(value.abs_diff(1))?;
        if value != 1 {
            continue;
        }
        for flag_index in 0..max_symbol_count {
            if flag_index % 12 == 0 {
                wrap_position(&mut position);
            }
            let zero_count = peek_bits(position) & 3;
            position += 2;
            counts.resize(counts.len() + zero_count, 0);
            if zero_count < 3 {
                break;
            }
        }
    }
    input.split_off(..position.div_ceil(8))?;
    Some(counts)
}
