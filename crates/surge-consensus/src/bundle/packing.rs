//! The reversible transform that precedes the compression of a bundle's transactions.
//!
//! Keys, signatures and hashes interrupt a transaction's CBOR structure every few bytes, which
//! leaves a compressor only short matches. So the long byte strings move to a second stream. The
//! hashes that a transaction implies, of its verification keys and its auxiliary data, are omitted.
//! `docs/wire.cddl` specifies the format.

use std::ops::Range;

use minicbor::Decoder;
use surge_crypto::{Hash28, Hash32};

/// Byte strings of at least this length move to the second stream.
const MIN_STRING_BYTES: usize = 28;
/// Most verification keys of one transaction whose hashes are omitted.
const MAX_KEY_COUNT: usize = 8;
/// Marks a byte string that contains no implied hash.
const NO_HASH: u8 = u8::MAX;
/// The CBOR heads of a key witness up to its key.
const WITNESS_PREFIX: [u8; 3] = [0x82, 0x58, 0x20];

/// The two streams.
#[derive(Default)]
pub(super) struct Streams<T> {
    pub structure: T,
    pub strings: T,
}

/// Splits one CBOR token off `input`: a head, and the content of a text or a short byte string.
/// Also returns the length of the long byte string that the head begins, if it does.
fn split_token<'a>(input: &mut &'a [u8]) -> Option<(&'a [u8], Option<usize>)> {
    const BYTE_STRING: u8 = 2;
    const TEXT_STRING: u8 = 3;
    let (major_type, additional_info) = (input.first()? >> 5, input.first()? & 31);
    let (head_bytes, argument) = match additional_info {
        ..24 => (1, usize::from(additional_info)),
        24..28 => {
            let bytes = input.get(1..=1 << additional_info.checked_sub(24)?)?;
            let argument = (bytes.iter()).fold(0, |value, &byte| value << 8 | usize::from(byte));
            (bytes.len().checked_add(1)?, argument)
        }
        _ => (1, 0),
    };
    let (token_bytes, string_bytes) = match major_type {
        BYTE_STRING if argument >= MIN_STRING_BYTES => (head_bytes, Some(argument)),
        BYTE_STRING | TEXT_STRING => (argument.checked_add(head_bytes)?, None),
        _ => (head_bytes, None),
    };
    Some((input.split_off(..token_bytes)?, string_bytes))
}

/// Returns the end of the transaction's body, and the hashes that the bytes after it imply.
fn list_implied_hashes(transaction: &[u8]) -> Option<(usize, Vec<Vec<u8>>)> {
    let mut decoder = Decoder::new(transaction);
    decoder.array().ok()?;
    let mut skip_item = || -> Option<Range<usize>> {
        let start = decoder.position();
        decoder.skip().ok()?;
        Some(start..decoder.position())
    };
    let (body, witness_set, _is_valid, auxiliary_data) =
        (skip_item()?, skip_item()?, skip_item()?, skip_item()?);
    let keys = transaction
        .get(witness_set)?
        .windows(WITNESS_PREFIX.len().checked_add(32)?)
        .filter_map(|window| window.strip_prefix(&WITNESS_PREFIX))
        .take(MAX_KEY_COUNT);
    let mut hashes = vec![Hash32::digest(transaction.get(auxiliary_data)?).0.to_vec()];
    hashes.extend(keys.map(|key| Hash28::digest(key).0.to_vec()));
    Some((body.end, hashes))
}

/// Returns the index of one of `hashes` that `string` contains, and its offset.
fn find_hash(string: &[u8], hashes: &[Vec<u8>]) -> Option<(u8, u8)> {
    (0..).zip(hashes).find_map(|(index, hash)| {
        let mut windows = (0..=u8::MAX).zip(string.windows(hash.len()));
        let (offset, _) = windows.find(|(_, window)| window == hash)?;
        Some((index, offset))
    })
}

impl Streams<Vec<u8>> {
    /// Appends `transaction`. Returns `None` if it is not a CBOR array of four items.
    pub fn pack_transaction(&mut self, transaction: &[u8]) -> Option<()> {
        let (body_end, hashes) = list_implied_hashes(transaction)?;
        self.structure
            .extend(u16::try_from(transaction.len()).ok()?.to_be_bytes());
        let mut input = transaction;
        while !input.is_empty() {
            let (token, string_bytes) = split_token(&mut input)?;
            self.structure.extend(token);
            let Some(string_bytes) = string_bytes else {
                continue;
            };
            let string = input.split_off(..string_bytes)?;
            let is_in_body = transaction.len().checked_sub(input.len())? <= body_end;
            if is_in_body && let Some((index, offset)) = find_hash(string, &hashes) {
                let (prefix, rest) = string.split_at(offset.into());
                self.structure.extend([index, offset]);
                self.strings.extend(prefix);
                self.strings
                    .extend(rest.get(hashes.get(usize::from(index))?.len()..)?);
            } else {
                self.structure.push(NO_HASH);
                self.strings.extend(string);
            }
        }
        Some(())
    }
}

impl Streams<&[u8]> {
    /// Removes the first transaction. Returns `None` if the streams are malformed.
    pub fn unpack_transaction(&mut self) -> Option<Vec<u8>> {
        let size = u16::from_be_bytes(self.structure.split_off(..2)?.try_into().ok()?).into();
        let mut transaction = Vec::with_capacity(size);
        let mut omitted_hashes = Vec::new();
        while transaction.len() < size {
            let (token, string_bytes) = split_token(&mut self.structure)?;
            transaction.extend(token);
            let Some(mut remaining_bytes) = string_bytes else {
                continue;
            };
            let index = *self.structure.split_off_first()?;
            if index != NO_HASH {
                let offset = usize::from(*self.structure.split_off_first()?);
                let hash_bytes = if index == 0 { 32 } else { 28 };
                remaining_bytes = remaining_bytes
                    .checked_sub(offset)?
                    .checked_sub(hash_bytes)?;
                transaction.extend(self.strings.split_off(..offset)?);
                let range = transaction.len()..transaction.len().checked_add(hash_bytes)?;
                transaction.resize(range.end, 0);
                omitted_hashes.push((usize::from(index), range));
            }
            transaction.extend(self.strings.split_off(..remaining_bytes)?);
        }
        let (_, hashes) = list_implied_hashes(&transaction)?;
        for (index, range) in omitted_hashes {
            transaction
                .get_mut(range)?
                .copy_from_slice(hashes.get(index)?);
        }
        (transaction.len() == size).then_some(transaction)
    }
}
