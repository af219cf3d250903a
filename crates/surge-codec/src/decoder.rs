//! Inverts the encoder, for untrusted input.

use std::ops::Range;

use surge_crypto::Hash32;

use crate::Streams;
use crate::implied_hashes::TransactionParts;
use crate::syntax::{self, BREAK, CREDENTIAL_BYTES, Head, MIN_LONG_STRING_BYTES, Nesting};

/// Returns the transactions, or `None` if the input is malformed, has unused parts, or expands to over
/// `max_bytes`. `shared_strings` is ordered as [`crate::EncodedTransactions::shared_strings`].
pub fn decode_transactions<'a>(
    streams: Streams<&'a [u8]>,
    shared_strings: [&'a [&'a [u8]]; 2],
    max_bytes: usize,
) -> Option<Vec<Vec<u8>>> {
    let mut decoder = Decoder {
        streams,
        shared_strings,
        earlier_strings: Vec::new(),
        transactions: Vec::new(),
        ids: Vec::new(),
        output: Vec::new(),
        omitted_hashes: Vec::new(),
        remaining_bytes: max_bytes,
    };
    while *decoder.streams.symbols.first()? != BREAK {
        decoder.decode_transaction()?;
    }
    let exhausted = Streams {
        symbols: &[BREAK][..],
        ..Streams::default()
    };
    (decoder.streams == exhausted && decoder.shared_strings.iter().all(|list| list.is_empty()))
        .then_some(decoder.transactions)
}

struct Decoder<'a> {
    streams: Streams<&'a [u8]>,
    shared_strings: [&'a [&'a [u8]]; 2],
    earlier_strings: Vec<&'a [u8]>,
    transactions: Vec<Vec<u8>>,
    /// The id of each of `transactions`, once an input has needed it.
    ids: Vec<Option<Hash32>>,
    /// The current transaction.
    output: Vec<u8>,
    /// The marker, the operand and the position in `output` of each implied hash.
    omitted_hashes: Vec<(u8, u8, Range<usize>)>,
    remaining_bytes: usize,
}

impl Decoder<'_> {
    fn decode_transaction(&mut self) -> Option<()> {
        let mut nesting = Nesting::default();
        self.output.clear();
        while self.output.is_empty() || nesting.depth() > 0 {
            let (head, head_bytes) = Head::split_from(&mut self.streams.symbols)?;
            self.output.extend(head_bytes);
            let (length, mut child_count) = (head.get_content_length(), head.count_children());
            if length > self.remaining_bytes.checked_sub(self.output.len())? as u64 {
                return None;
            } else if length < MIN_LONG_STRING_BYTES {
                (self.output).extend(self.streams.symbols.split_off(..length as usize)?);
            } else {
                match self.read_symbol()? {
                    syntax::EMBEDDED_ITEM => child_count = 1,
                    syntax::ADDRESS => self.decode_address(length)?,
                    marker => self.decode_string(marker, length as usize)?,
                }
            }
            nesting.add_item(head, child_count, ());
        }
        self.restore_hashes(true)?;
        self.restore_hashes(false)?;
        self.remaining_bytes -= self.output.len();
        self.transactions.push(self.output.clone());
        self.ids.push(None);
        Some(())
    }

    fn read_symbol(&mut self) -> Option<u8> {
        self.streams.symbols.split_off_first().copied()
    }

    fn decode_address(&mut self, length: u64) -> Option<()> {
        let header = self.read_symbol()?;
        self.output.push(header);
        (0..syntax::count_credentials(length)?).try_for_each(|_| {
            let marker = self.read_symbol()?;
            self.decode_string(marker, CREDENTIAL_BYTES)
        })
    }

    fn decode_string(&mut self, marker: u8, length: usize) -> Option<()> {
        let operands =
            (self.streams.symbols).split_off(..syntax::count_operands(marker) as usize)?;
        let operand = (operands.iter()).fold(0, |value, &byte| value << 8 | usize::from(byte));
        let range = self.output.len()..self.output.len() + length;
        let new_string = match marker {
            syntax::LITERAL => Some(match syntax::is_random_length(length) {
                true => self.streams.random_literals.split_off(..length)?,
                false => self.streams.other_literals.split_off(..length)?,
            }),
            syntax::SHARED_ID | syntax::SHARED_STRING => {
                let list = &mut self.shared_strings[usize::from(marker - syntax::SHARED_ID)];
                Some(*list.split_off_first()?)
            }
            syntax::REPEATED_STRING => {
                self.output.extend(*self.earlier_strings.get(operand)?);
                None
            }
            syntax::EARLIER_TRANSACTION_ID => {
                let id = self.get_id(self.ids.len().checked_sub(operand + 1)?)?;
                self.output.extend(id.0);
                None
            }
            syntax::AUXILIARY_DATA_HASH | syntax::KEY_HASH | syntax::WITNESS_HASH => {
                self.output.resize(range.end, 0);
                (self.omitted_hashes).push((marker, operand as u8, range.clone()));
                None
            }
            _ => return None,
        };
        self.earlier_strings.extend(new_string);
        self.output.extend(new_string.unwrap_or_default());
        (self.output.len() == range.end).then_some(())
    }

    fn get_id(&mut self, index: usize) -> Option<Hash32> {
        if self.ids[index].is_none() {
            self.ids[index] = Some(Hash32::digest(
                TransactionParts::parse(&self.transactions[index])?.body,
            ));
        }
        self.ids[index]
    }

    /// Restores the omitted hashes of keys, or all others.
    fn restore_hashes(&mut self, is_key_hash: bool) -> Option<()> {
        let is_selected =
            |(marker, ..): &mut (u8, _, _)| (*marker == syntax::KEY_HASH) == is_key_hash;
        let mut omitted_hashes = self.omitted_hashes.extract_if(.., is_selected).peekable();
        if omitted_hashes.peek().is_none() {
            return Some(());
        }
        let parts = TransactionParts::parse(&self.output)?;
        let hashes: Vec<_> = match is_key_hash {
            true => parts.iter_key_hashes().collect(),
            false => parts.iter_body_hashes().collect(),
        };
        for (marker, index, range) in omitted_hashes {
            let hash = (hashes.iter()).find(|hash| (hash.marker, hash.index) == (marker, index))?;
            let bytes = Some(hash.as_bytes()).filter(|bytes| bytes.len() == range.len())?;
            self.output[range].copy_from_slice(bytes);
        }
        Some(())
    }
}
