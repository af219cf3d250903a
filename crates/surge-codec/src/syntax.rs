//! The symbols that the two stages exchange, and the nesting of CBOR items.
//!
//! The symbols of a transaction are its bytes, except that a marker and its operands replace the
//! content of each string of at least [`MIN_LONG_STRING_BYTES`].
//!
//! A literal of 28, 32 or 64 bytes is the next of `random_literals`, and any other the next of
//! `other_literals`, which may be a conforming Zstandard frame. An address has 29 or 57 bytes. The
//! indexes of hashes cover the first 32 keys, and the first 32 scripts and datums, of the
//! witnesses.

pub const MIN_LONG_STRING_BYTES: u64 = 8;
pub const CREDENTIAL_BYTES: usize = 28;
pub const ID_BYTES: usize = 32;
pub const SIGNATURE_BYTES: usize = 64;

pub const UNSIGNED: u8 = 0;
pub const BYTE_STRING: u8 = 2;
pub const TEXT_STRING: u8 = 3;
pub const ARRAY: u8 = 4;
pub const MAP: u8 = 5;
pub const TAG: u8 = 6;
/// Ends a container of indefinite length. Outside any container, it ends the symbols.
pub const BREAK: u8 = 0xff;

/// The next bytes of a stream of literals.
pub const LITERAL: u8 = 0;
/// The next shared string of each kind.
pub const SHARED_ID: u8 = 1;
pub const SHARED_STRING: u8 = 2;
/// The content is one CBOR item, whose symbols follow.
pub const EMBEDDED_ITEM: u8 = 3;
pub const AUXILIARY_DATA_HASH: u8 = 4;
/// Operand: the header byte. A marker for each credential follows.
pub const ADDRESS: u8 = 5;
/// Operand: an index among the key witnesses of the same transaction.
pub const KEY_HASH: u8 = 6;
/// Operand: an index among the scripts and datums of the same transaction.
pub const WITNESS_HASH: u8 = 7;
/// Operand: the number of transactions in between.
pub const EARLIER_TRANSACTION_ID: u8 = 8;
/// Operands: an index among the earlier literals and shared strings, in two bytes.
pub const REPEATED_STRING: u8 = 9;

pub fn count_operands(marker: u8) -> u64 {
    match marker {
        ADDRESS..=EARLIER_TRANSACTION_ID => 1,
        REPEATED_STRING => 2,
        _ => 0,
    }
}

/// Returns the number of credentials of a Shelley address with `length` bytes.
pub fn count_credentials(length: u64) -> Option<usize> {
    match length {
        29 => Some(1),
        57 => Some(2),
        _ => None,
    }
}

/// Returns whether a literal of `length` bytes belongs to the stream that is not compressed.
pub fn is_random_length(length: usize) -> bool {
    matches!(length, CREDENTIAL_BYTES | ID_BYTES | SIGNATURE_BYTES)
}

/// The head of a CBOR item.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Head {
    pub initial_byte: u8,
    pub argument: u64,
}

impl Head {
    /// Returns a head without the bytes of its argument, and their number.
    pub fn begin(initial_byte: u8) -> (Self, usize) {
        let (argument, byte_count) = match initial_byte & 31 {
            value @ ..24 => (value.into(), 0),
            size @ 24..28 => (0, 1 << (size - 24)),
            _ => (0, 0),
        };
        let head = Self {
            initial_byte,
            argument,
        };
        (head, byte_count)
    }

    pub fn append_byte(&mut self, byte: u8) {
        self.argument = self.argument << 8 | u64::from(byte);
    }

    /// Removes a head from `input`, and also returns its encoding.
    pub fn split_from<'a>(input: &mut &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (mut head, byte_count) = Self::begin(*input.first()?);
        let bytes = input.split_off(..=byte_count)?;
        bytes
            .iter()
            .skip(1)
            .for_each(|&byte| head.append_byte(byte));
        Some((head, bytes))
    }

    pub fn major_type(self) -> u8 {
        self.initial_byte >> 5
    }

    /// Returns the length of the string's content, or 0 for any other item.
    pub fn get_content_length(self) -> u64 {
        match self.major_type() {
            BYTE_STRING | TEXT_STRING => self.argument,
            _ => 0,
        }
    }

    /// Returns the number of items that this one contains. An indefinite length is `u64::MAX`.
    pub fn count_children(self) -> u64 {
        match self.major_type() {
            BYTE_STRING..=MAP if self.initial_byte & 31 == 31 => u64::MAX,
            ARRAY => self.argument,
            MAP => self.argument.saturating_mul(2),
            TAG => 1,
            _ => 0,
        }
    }
}

/// The containers that are open, each with a value of the caller.
#[derive(Debug, Default)]
pub struct Nesting<T>(Vec<(u64, T)>);

impl<T> Nesting<T> {
    pub fn depth(&self) -> usize {
        self.0.len()
    }

    pub fn get_innermost(&mut self) -> Option<&mut T> {
        self.0.last_mut().map(|(_, value)| value)
    }

    /// Records an item that has `child_count` children, and closes the containers that it completes.
    pub fn add_item(&mut self, head: Head, child_count: u64, value: T) {
        if let Some((remaining_count, _)) = self.0.last_mut() {
            *remaining_count = match head.initial_byte {
                BREAK => 0,
                _ => remaining_count.saturating_sub(1),
            };
        }
        if child_count > 0 {
            return self.0.push((child_count, value));
        }
        while self.0.pop_if(|(count, _)| *count == 0).is_some() {}
    }
}
