//! The entries of a run, and those that a created or a spent output causes.
//!
//! | First byte | Rest of the key | Weight | Value |
//! |---|---|---|---|
//! | 0 | Reference | 1 | Position, output |
//! | 1 | Prefix of an [`OutputKey`], position, reference | 1 | A zero byte, qualifier |
//! | 2 | Stake credential | Lovelace | |
//!
//! A run is a change: weights add up across runs, and the newest value holds. A removal has the
//! opposite weight and no value. It so vanishes in the first merge that includes its insertion.

use bytes::Bytes;
use itertools::Itertools;
use minicbor::{Decode, Encode};
use surge_consensus::Height;
use surge_crypto::Hash32;
use surge_ledger::{Credential, Output, OutputKey, OutputReference, TransactionId};

use crate::error::Result;
use crate::reader::require;

pub const OUTPUT_TAG: u8 = 0;
const INDEX_TAG: u8 = 1;
const STAKE_TAG: u8 = 2;

/// Orders transactions as the chain does.
pub type Position = [u8; 8];

/// Returns the position of the transaction at `index` in the block at `height`.
pub fn get_position(height: Height, index: u32) -> Position {
    (height << u32::BITS | u64::from(index)).to_be_bytes()
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Entry {
    #[cbor(n(0), with = "surge_crypto::codec::bytes")]
    pub key: Bytes,
    #[n(1)]
    pub weight: i64,
    #[cbor(n(2), with = "surge_crypto::codec::bytes")]
    pub value: Bytes,
}

impl Entry {
    /// Returns the reference at the end of the key.
    pub fn decode_reference(&self) -> Result<OutputReference> {
        let &[id @ .., high, low] = require(self.key.last_chunk::<34>(), "the reference of a key")?;
        Ok(TransactionId(Hash32(id)).get_output_reference(u16::from_be_bytes([high, low])))
    }

    /// Returns the position and the CBOR of an output.
    pub fn split_value(&self) -> Result<(&Position, &[u8])> {
        require(self.value.split_first_chunk(), "the position of an output")
    }
}

pub fn is_output_key(key: &[u8]) -> bool {
    key.first() == Some(&OUTPUT_TAG)
}

pub fn get_output_key(reference: &OutputReference) -> Vec<u8> {
    [
        &[OUTPUT_TAG],
        reference.transaction_id.as_ref(),
        &reference.index.to_be_bytes(),
    ]
    .concat()
}

pub fn get_index_prefix(key: &OutputKey) -> Vec<u8> {
    [&[INDEX_TAG], &key.to_prefix()[..]].concat()
}

pub fn get_stake_key(credential: Credential) -> Vec<u8> {
    [&[STAKE_TAG], &OutputKey::Stake(credential).to_prefix()[..]].concat()
}

/// Combines consecutive `entries` with one key, which are ordered newest first.
#[expect(
    clippy::result_large_err,
    reason = "`coalesce` returns an uncombined pair as `Err`"
)]
pub fn combine_entries(
    entries: impl Iterator<Item = Result<Entry>>,
) -> impl Iterator<Item = Result<Entry>> {
    let combined = entries.coalesce(|newer, older| match (newer, older) {
        (Ok(mut newer), Ok(older)) if newer.key == older.key => {
            newer.weight = newer.weight.wrapping_add(older.weight);
            Ok(Ok(newer))
        }
        pair => Err(pair),
    });
    combined.filter_ok(|entry| entry.weight != 0 || !entry.value.is_empty())
}

/// The entries of the next run, oldest first.
#[derive(Default)]
pub struct EntryBuffer {
    bytes: Vec<u8>,
    /// The start of the key, that of the value and its end in `bytes`, and the weight.
    entries: Vec<([usize; 3], i64)>,
}

impl EntryBuffer {
    /// Returns whether the buffer should become a run before it takes the next block or output.
    pub fn is_full(&self) -> bool {
        self.bytes.len() >= if cfg!(test) { 128 << 10 } else { 8 << 20 }
    }

    pub fn insert_output(
        &mut self,
        reference: &OutputReference,
        position: &Position,
        output: &Output,
    ) {
        self.push_output(1, reference, position, output);
    }

    pub fn remove_output(
        &mut self,
        reference: &OutputReference,
        position: &Position,
        output: &Output,
    ) {
        self.push_output(-1, reference, position, output);
    }

    pub fn into_sorted_entries(mut self) -> impl Iterator<Item = Result<Entry>> {
        let bytes = Bytes::from(self.bytes);
        self.entries.sort_unstable_by_key(|&([key, value, _], _)| {
            (&bytes[key..value], std::cmp::Reverse(key))
        });
        combine_entries(
            self.entries
                .into_iter()
                .map(move |([key, value, end], weight)| {
                    let [key, value] = [key..value, value..end].map(|range| bytes.slice(range));
                    Ok(Entry { key, weight, value })
                }),
        )
    }

    fn push_output(
        &mut self,
        weight: i64,
        reference: &OutputReference,
        position: &Position,
        output: &Output,
    ) {
        let key = get_output_key(reference);
        self.push_entry(&[&key], weight, &[position, output.bytes()]);
        output.visit_index_entries(|prefix, qualifier| {
            self.push_entry(
                &[&[INDEX_TAG], prefix, position, &key[1..]],
                weight,
                &[&[0], qualifier],
            );
        });
        if let Some(credential) = output.stake_credential() {
            self.push_entry(
                &[&get_stake_key(credential)],
                weight * output.coin().cast_signed(),
                &[],
            );
        }
    }

    fn push_entry(&mut self, key: &[&[u8]], weight: i64, value: &[&[u8]]) {
        let value = if weight > 0 { value } else { &[] };
        let offsets = [&[], key, value].map(|parts| {
            parts
                .iter()
                .for_each(|part| self.bytes.extend_from_slice(part));
            self.bytes.len()
        });
        self.entries.push((offsets, weight));
    }
}
