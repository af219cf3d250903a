//! A binary arithmetic coder without carries, in integer arithmetic.

/// Probabilities are multiples of 2^-12, strictly between 0 and 1.
pub const PROBABILITY_BITS: u32 = 12;

/// One direction of the coder, so that both share one model.
pub trait BitCoder {
    /// Codes a bit that is 1 with `probability`, and returns it. A decoder ignores `bit`.
    fn code_bit(&mut self, probability: u32, bit: bool) -> bool;
}

/// Trains a model, and codes nothing.
pub struct NullCoder;

impl BitCoder for NullCoder {
    fn code_bit(&mut self, _: u32, bit: bool) -> bool {
        bit
    }
}

/// Inclusive bounds of the code values that remain possible.
struct Interval {
    low: u32,
    high: u32,
}

impl Interval {
    const FULL: Self = Self {
        low: 0,
        high: u32::MAX,
    };

    /// Returns the greatest value that stands for a 1.
    fn split(&self, probability: u32) -> u32 {
        let width = u64::from(self.high - self.low) * u64::from(probability);
        self.low + (width >> PROBABILITY_BITS) as u32
    }

    fn select_part(&mut self, middle: u32, bit: bool) {
        (self.low, self.high) = match bit {
            true => (self.low, middle),
            false => (middle + 1, self.high),
        };
    }

    /// Removes the first byte, if both bounds agree on it.
    fn shift_byte(&mut self) -> Option<u8> {
        let byte = (self.low >> 24) as u8;
        ((self.low ^ self.high) >> 24 == 0).then(|| {
            (self.low, self.high) = (self.low << 8, self.high << 8 | 0xff);
            byte
        })
    }
}

pub struct RangeEncoder {
    interval: Interval,
    output: Vec<u8>,
}

impl RangeEncoder {
    pub fn new() -> Self {
        Self {
            interval: Interval::FULL,
            output: Vec::new(),
        }
    }

    /// The decoder reads zeros after the end, so the first byte of the upper bound suffices.
    pub fn finish(mut self) -> Vec<u8> {
        self.output.push((self.interval.high >> 24) as u8);
        self.output
    }
}

impl BitCoder for RangeEncoder {
    fn code_bit(&mut self, probability: u32, bit: bool) -> bool {
        let middle = self.interval.split(probability);
        self.interval.select_part(middle, bit);
        while let Some(byte) = self.interval.shift_byte() {
            self.output.push(byte);
        }
        bit
    }
}

pub struct RangeDecoder<'a> {
    interval: Interval,
    value: u32,
    input: &'a [u8],
}

impl<'a> RangeDecoder<'a> {
    pub fn new(input: &'a [u8]) -> Self {
        let mut decoder = Self {
            interval: Interval::FULL,
            value: 0,
            input,
        };
        (0..size_of::<u32>()).for_each(|_| decoder.read_byte());
        decoder
    }

    fn read_byte(&mut self) {
        let byte = self.input.split_off_first().copied().unwrap_or(0);
        self.value = self.value << 8 | u32::from(byte);
    }
}

impl BitCoder for RangeDecoder<'_> {
    fn code_bit(&mut self, probability: u32, _: bool) -> bool {
        let middle = self.interval.split(probability);
        let bit = self.value <= middle;
        self.interval.select_part(middle, bit);
        while self.interval.shift_byte().is_some() {
            self.read_byte();
        }
        bit
    }
}
