//! The hashes in a transaction whose preimages are in its witnesses or its auxiliary data.

use std::iter;

use surge_crypto::{Hash28, Hash32};

use crate::syntax::{AUXILIARY_DATA_HASH, BREAK, Head, KEY_HASH, TAG, WITNESS_HASH};
use crate::tokens::split_item;

/// Most hashes of keys, and most of scripts and datums, that one transaction implies.
const MAX_HASH_COUNT: usize = 32;
const KEY_WITNESSES_FIELD: u8 = 0;
const NATIVE_SCRIPTS_FIELD: u8 = 1;
const DATUMS_FIELD: u8 = 4;
/// The fields of Plutus V1, V2 and V3.
const PLUTUS_SCRIPT_FIELDS: [u8; 3] = [3, 6, 7];
/// The position of the key in the encoding of a key witness.
const KEY_RANGE: std::ops::Range<usize> = 3..35;

/// A hash with the marker and the operand that stand for it.
pub struct ImpliedHash {
    pub marker: u8,
    pub index: u8,
    bytes: [u8; 32],
    length: usize,
}

impl ImpliedHash {
    fn new(marker: u8, index: u8, hash: &[u8]) -> Self {
        let mut bytes = [0; 32];
        bytes[..hash.len()].copy_from_slice(hash);
        Self {
            marker,
            index,
            bytes,
            length: hash.len(),
        }
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

/// Iterates over the children of an array or a map, which may have tags.
fn iter_children(mut container: &[u8]) -> impl Iterator<Item = &[u8]> {
    while Head::split_from(&mut container).is_some_and(|(head, _)| head.major_type() == TAG) {}
    iter::from_fn(move || {
        (container.first() != Some(&BREAK)).then(|| split_item(&mut container))?
    })
}

/// The fields of a transaction.
pub struct TransactionParts<'a> {
    pub body: &'a [u8],
    witnesses: &'a [u8],
    auxiliary_data: &'a [u8],
}

impl<'a> TransactionParts<'a> {
    pub fn parse(transaction: &'a [u8]) -> Option<Self> {
        let mut fields = iter_children(transaction);
        Some(Self {
            body: fields.next()?,
            witnesses: fields.next()?,
            auxiliary_data: fields.nth(1)?,
        })
    }

    /// Iterates over each witness, with the key of its field.
    fn iter_witnesses(&self) -> impl Iterator<Item = (u8, &'a [u8])> {
        let mut children = iter_children(self.witnesses);
        iter::from_fn(move || Some((*children.next()?.first()?, children.next()?)))
            .flat_map(|(field, list)| iter_children(list).map(move |item| (field, item)))
    }

    /// Iterates over the hashes that may be omitted anywhere.
    pub fn iter_key_hashes(&self) -> impl Iterator<Item = ImpliedHash> {
        let witnesses = self.iter_witnesses();
        let keys = witnesses.filter_map(|(field, item)| {
            item.get(KEY_RANGE).filter(|_| field == KEY_WITNESSES_FIELD)
        });
        (0..)
            .zip(keys.take(MAX_HASH_COUNT))
            .map(|(index, key)| ImpliedHash::new(KEY_HASH, index, &Hash28::digest(key).0))
    }

    /// Iterates over the hashes that only the body may omit, because their preimages may hold key hashes.
    pub fn iter_body_hashes(&self) -> impl Iterator<Item = ImpliedHash> {
        let create_hash = |hash: &[u8]| ImpliedHash::new(WITNESS_HASH, 0, hash);
        let hash_script = move |language: u8, script: &[u8]| {
            create_hash(&Hash28::digest(&[&[language], script].concat()).0)
        };
        let hashes = self.iter_witnesses().filter_map(move |(field, mut item)| {
            Some(match field {
                DATUMS_FIELD => create_hash(&Hash32::digest(item).0),
                NATIVE_SCRIPTS_FIELD => hash_script(0, item),
                _ => {
                    let mut languages = (1..).zip(PLUTUS_SCRIPT_FIELDS);
                    let (language, _) = languages.find(|(_, other)| *other == field)?;
                    Head::split_from(&mut item)?;
                    hash_script(language, item)
                }
            })
        });
        let data = Some(self.auxiliary_data).filter(|data| data.len() > 1);
        (0..)
            .zip(hashes.take(MAX_HASH_COUNT))
            .map(|(index, hash)| ImpliedHash { index, ..hash })
            .chain(
                data.map(|data| ImpliedHash::new(AUXILIARY_DATA_HASH, 0, &Hash32::digest(data).0)),
            )
    }
}
