//! The entries of a run, owned or packed into one buffer.

use std::cmp::Reverse;

use minicbor::{Decode, Encode};

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Entry {
    #[cbor(n(0), with = "minicbor::bytes")]
    pub key: Vec<u8>,
    #[n(1)]
    pub weight: i64,
    #[cbor(n(2), with = "minicbor::bytes")]
    pub value: Vec<u8>,
}

/// Returns the first bytes of `key`, padded with zeros.
pub(super) fn get_key_prefix<const N: usize>(key: &[u8]) -> [u8; N] {
    let pad_key = || std::array::from_fn(|index| key.get(index).copied().unwrap_or(0));
    key.first_chunk().copied().unwrap_or_else(pad_key)
}

/// The offsets of an entry in the bytes of an [`EntryBuffer`].
pub(super) struct Span {
    /// The first bytes of the key, which decide most comparisons.
    pub key_prefix: u64,
    key: [u32; 2],
    value: [u32; 2],
    pub weight: i64,
}

impl Span {
    /// `key` and `value` are subslices of `bytes`.
    pub fn locate_entry(bytes: &[u8], key: &[u8], weight: i64, value: &[u8]) -> Self {
        let locate_part = |part: &[u8]| {
            let start = part.as_ptr().addr() - bytes.as_ptr().addr();
            [start as u32, (start + part.len()) as u32]
        };
        Self {
            key_prefix: u64::from_be_bytes(get_key_prefix(key)),
            key: locate_part(key),
            value: locate_part(value),
            weight,
        }
    }

    pub fn get_key<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.key[0] as usize..self.key[1] as usize]
    }

    pub fn get_value<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.value[0] as usize..self.value[1] as usize]
    }
}

/// A stack of entries.
#[derive(Default)]
pub(super) struct EntryBuffer {
    pub bytes: Vec<u8>,
    pub spans: Vec<Span>,
}

impl EntryBuffer {
    /// Appends the entry whose key and value are the concatenations of these parts.
    pub fn push_entry(&mut self, key_parts: &[&[u8]], weight: i64, value_parts: &[&[u8]]) {
        let [key, value] = [key_parts, value_parts].map(|parts| {
            let start = self.bytes.len();
            for part in parts {
                self.bytes.extend_from_slice(part);
            }
            start..self.bytes.len()
        });
        let span = Span::locate_entry(&self.bytes, &self.bytes[key], weight, &self.bytes[value]);
        self.spans.push(span);
    }

    /// Puts the least key on top, and of equal keys the newest.
    pub fn sort_entries(&mut self) {
        let get_tiebreaker = |span: &Span| (Reverse(span.get_key(&self.bytes)), span.key[0]);
        self.spans.sort_unstable_by(|left, right| {
            (right.key_prefix.cmp(&left.key_prefix))
                .then_with(|| get_tiebreaker(left).cmp(&get_tiebreaker(right)))
        });
    }
}
