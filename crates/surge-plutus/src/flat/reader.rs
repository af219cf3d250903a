//! The primitives of the `flat` format.

use num_bigint::{BigInt, BigUint};
use surge_crypto::codec::{DecodeError, reject};

type Result<T> = std::result::Result<T, DecodeError>;

pub(super) struct BitReader<'b> {
    bytes: &'b [u8],
    bit_index: usize,
}

impl<'b> BitReader<'b> {
    pub fn new(bytes: &'b [u8]) -> Self {
        Self {
            bytes,
            bit_index: 0,
        }
    }

    /// Reads 1 to 8 bits, the most significant first.
    #[inline]
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "`count` is at most 8, and `bit_index` stays within `bytes`"
    )]
    pub fn read_bits(&mut self, count: usize) -> Result<u8> {
        if self.bit_index + count > self.bytes.len() * 8 {
            return reject("the script ends unexpectedly");
        }
        let get_byte = |offset| {
            self.bytes
                .get(self.bit_index / 8 + offset)
                .copied()
                .unwrap_or(0)
        };
        let window = u16::from_be_bytes([get_byte(0), get_byte(1)]) << (self.bit_index % 8);
        self.bit_index += count;
        Ok((window >> (16 - count)) as u8)
    }

    #[inline]
    pub fn read_bit(&mut self) -> Result<bool> {
        Ok(self.read_bits(1)? == 1)
    }

    /// Reads a natural number of at most 64 bits.
    #[inline]
    pub fn read_word(&mut self) -> Result<u64> {
        let mut word = 0u128;
        for shift in (0..u64::BITS).step_by(7) {
            let group = self.read_bits(8)?;
            word |= u128::from(group & 0x7f) << shift;
            if let (0..0x80, Ok(word)) = (group, u64::try_from(word)) {
                return Ok(word);
            }
        }
        reject("a number in the script exceeds 64 bits")
    }

    /// Reads a natural number of any size.
    #[expect(clippy::expect_used, reason = "each digit is masked to 7 bits")]
    pub fn read_natural(&mut self) -> Result<BigUint> {
        let mut digits = Vec::new();
        loop {
            let group = self.read_bits(8)?;
            digits.push(group & 0x7f);
            if group < 0x80 {
                break;
            }
        }
        Ok(BigUint::from_radix_le(&digits, 0x80).expect("each digit has 7 bits"))
    }

    /// Reads a zigzag-encoded integer of any size.
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "a `BigUint` does not overflow"
    )]
    pub fn read_integer(&mut self) -> Result<BigInt> {
        let zigzag = self.read_natural()?;
        let (is_negative, magnitude) = (zigzag.bit(0), BigInt::from(zigzag >> 1));
        Ok(if is_negative { !magnitude } else { magnitude })
    }

    pub fn read_byte_string(&mut self) -> Result<Vec<u8>> {
        self.read_padding()?;
        let mut bytes = Vec::new();
        while let chunk_bytes @ 1.. = self.read_bits(8)? {
            for _ in 0..chunk_bytes {
                bytes.push(self.read_bits(8)?);
            }
        }
        Ok(bytes)
    }

    /// Reads the final padding, which nothing may follow.
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "`bit_index` stays within `bytes`"
    )]
    pub fn read_end(&mut self) -> Result<()> {
        self.read_padding()?;
        match self.bytes.len() - self.bit_index / 8 {
            0 => Ok(()),
            count => reject(format!("{count} bytes follow the program")),
        }
    }

    fn read_padding(&mut self) -> Result<()> {
        while !self.read_bit()? {}
        match self.bit_index % 8 {
            0 => Ok(()),
            _ => reject("padding in the script does not end at a byte boundary"),
        }
    }
}
