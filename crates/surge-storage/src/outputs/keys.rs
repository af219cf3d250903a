//! The keys and values in the runs of the UTxO set.
//!
//! | First byte | Rest of the key | Weight | Value |
//! |---|---|---|---|
//! | 0 | Reference | 1 | Position, output |
//! | 1 | Prefix of an [`OutputKey`], position, reference | 1 | A zero byte, qualifier |
//! | 2 | Stake credential | Lovelace | |
//!
//! A node keeps no entries with the first byte 1 until a query needs them, so a pool without
//! clients does not pay for them. A query for an address passes the entries of all addresses with
//! its payment credential.

use surge_crypto::Hash32;
use surge_ledger::{Credential, OutputKey, OutputReference, Position, TransactionId};

use crate::error::Result;
use crate::reader::require;
use crate::runs::{Entry, UNFILTERED_TAG};

pub const OUTPUT_TAG: u8 = 0;
pub const INDEX_TAG: u8 = UNFILTERED_TAG;
const STAKE_TAG: u8 = 2;

impl Entry {
    /// Returns the reference at the end of the key.
    pub fn decode_reference(&self) -> Result<OutputReference> {
        let &[id @ .., high, low] = require(self.key.last_chunk::<34>(), "the reference of a key")?;
        Ok(TransactionId(Hash32(id)).get_output_reference(u16::from_be_bytes([high, low])))
    }

    /// Returns the position in the key of an index entry.
    pub fn decode_position(&self) -> Result<Position> {
        let suffix = self.key.last_chunk::<42>();
        require(
            suffix.and_then(|suffix| suffix.first_chunk().copied()),
            "the position of a key",
        )
    }

    /// Returns the position and the CBOR of an output.
    pub fn split_value(&self) -> Result<(&Position, &[u8])> {
        require(self.value.split_first_chunk(), "the position of an output")
    }
}

pub fn get_output_key(reference: &OutputReference) -> [u8; 35] {
    let mut key = [OUTPUT_TAG; 35];
    key[1..33].copy_from_slice(reference.transaction_id.as_ref());
    key[33..].copy_from_slice(&reference.index.to_be_bytes());
    key
}

pub fn get_index_prefix(key: &OutputKey) -> Vec<u8> {
    [&[INDEX_TAG], &key.to_prefix()[..]].concat()
}

pub fn get_stake_key(credential: Credential) -> Vec<u8> {
    [&[STAKE_TAG], &OutputKey::Stake(credential).to_prefix()[..]].concat()
}
