//! Reads an entropy-coded stream, from its last bit to its first.

/// Bits before the start of the stream read as 0.
pub(super) struct BitReader<'a> {
    /// The part of the stream that is not yet counted in `bit_count`.
    bytes: &'a [u8],
    /// The next bit is the most significant one.
    buffer: u64,
    /// The number of unread bits in `buffer`. It is negative after a read beyond the stream.
    bit_count: i64,
}

impl<'a> BitReader<'a> {
    /// Starts at the last bit of `bytes`.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self {
            bytes,
            buffer: 0,
            bit_count: 0,
        }
    }

    /// Starts after the highest set bit of the last byte. Returns `None` if it has none.
    pub fn from_padded(bytes: &'a [u8]) -> Option<Self> {
        let mut reader = Self::new(bytes);
        reader.read_bits(8 - bytes.last()?.checked_ilog2()? as u8);
        Some(reader)
    }

    /// Buffers at least 56 bits, or the rest of the stream.
    #[inline]
    pub fn refill_buffer(&mut self) {
        if let Some(word) = self.bytes.last_chunk() {
            self.buffer |= u64::from_le_bytes(*word).wrapping_shr(self.bit_count as u32);
            let byte_count = (63 - self.bit_count) >> 3;
            (self.bytes, _) = self.bytes.split_at(self.bytes.len() - byte_count as usize);
            self.bit_count |= 56;
            return;
        }
        while self.bit_count < 56
            && let Some(&byte) = self.bytes.split_off_last()
        {
            self.buffer |= u64::from(byte) << (56 - self.bit_count);
            self.bit_count += 8;
        }
    }

    /// Returns the buffered bits without consuming them.
    #[inline]
    pub fn peek_bits(&self) -> u64 {
        self.buffer
    }

    /// Consumes `count` bits, which [`Self::refill_buffer`] must have covered.
    #[inline]
    pub fn skip_bits(&mut self, count: u8) {
        self.buffer = self.buffer.wrapping_shl(count.into());
        self.bit_count = self.bit_count.wrapping_sub(count.into());
    }

    /// Consumes and returns `count` bits, at most 32.
    #[inline]
    pub fn read_bits(&mut self, count: u8) -> usize {
        if self.bit_count < count.into() {
            self.refill_buffer();
        }
        let value = (self.buffer >> 32).wrapping_shl(count.into()) >> 32;
        self.skip_bits(count);
        value as usize
    }

    /// Returns the number of unread bits, which is negative after a read beyond the stream.
    pub fn count_remaining_bits(&self) -> i64 {
        self.bit_count + 8 * self.bytes.len() as i64
    }
}
