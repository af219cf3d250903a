//! Finds the unspent outputs of an address, a credential, an asset or a reference script.

use std::hash::BuildHasher;
use std::ops::Range;

use itertools::{Either, Itertools};

use super::filter::{BloomFilter, FilterKey, HASHER};
use super::{CreatedOutput, LedgerState};
use crate::{Address, AssetId, Credential, Output, OutputReference};
use surge_crypto::Hash28;

// The first byte of a prefix. Stores keep these values.
const PAYMENT_TAG: u8 = 0;
const STAKE_TAG: u8 = 2;
const ASSET_TAG: u8 = 4;
const REFERENCE_SCRIPT_TAG: u8 = 5;

/// Selects outputs.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum OutputKey {
    Address(Address),
    Payment(Credential),
    Stake(Credential),
    Asset(AssetId),
    ReferenceScript(Hash28),
}

impl OutputKey {
    /// Returns the prefix under which [`Output::visit_index_entries`] lists the key's outputs. No
    /// prefix starts with another. An address has the prefix of its payment credential.
    pub fn to_prefix(&self) -> Vec<u8> {
        match self {
            Self::Address(address) => Self::Payment(address.payment_credential()).to_prefix(),
            Self::Payment(credential) => encode_credential(PAYMENT_TAG, credential),
            Self::Stake(credential) => encode_credential(STAKE_TAG, credential),
            Self::Asset(asset) => encode_asset((asset.policy, &asset.name)),
            Self::ReferenceScript(hash) => [&[REFERENCE_SCRIPT_TAG], &hash.0[..]].concat(),
        }
    }

    pub(super) fn hash_prefix(&self) -> u64 {
        HASHER.hash_one(&self.to_prefix()[..])
    }

    /// Returns whether the index entry with this key's prefix and `qualifier` belongs to the key.
    pub fn allows_qualifier(&self, qualifier: &[u8]) -> bool {
        !matches!(self, Self::Address(address) if encode_qualifier(address.bytes()) != qualifier)
    }

    /// Returns bytes that the CBOR of every output with this key contains.
    pub fn get_substring(&self) -> Vec<u8> {
        match self {
            Self::Address(address) => address.bytes().into(),
            Self::Payment(credential) | Self::Stake(credential) => credential.hash().0.into(),
            Self::Asset(asset) => asset.policy.0.into(),
            Self::ReferenceScript(_) => Vec::new(),
        }
    }

    pub fn matches_output(&self, output: &Output) -> bool {
        let (expected, mut is_match) = (self.to_prefix(), false);
        output.visit_index_entries(|prefix, qualifier| {
            is_match |= prefix == expected && self.allows_qualifier(qualifier);
        });
        is_match
    }
}

impl Output {
    /// Calls `visit` with the prefix and the qualifier of each index entry of the output.
    pub fn visit_index_entries(&self, mut visit: impl FnMut(&[u8], &[u8])) {
        let prefix = encode_credential(PAYMENT_TAG, &self.payment_credential());
        visit(&prefix, &encode_qualifier(self.address_bytes()));
        let stake = self.stake_credential().map(OutputKey::Stake);
        let script = self.reference_script_hash().map(OutputKey::ReferenceScript);
        for key in stake.into_iter().chain(script) {
            visit(&key.to_prefix(), &[]);
        }
        self.visit_assets(|entry| {
            if entry.quantity > 0 {
                visit(&encode_asset(entry.key), &[]);
            }
        });
    }
}

#[expect(
    clippy::arithmetic_side_effects,
    reason = "each tag is a small constant"
)]
fn encode_credential(tag: u8, credential: &Credential) -> Vec<u8> {
    let is_script = matches!(credential, Credential::Script(_));
    [&[tag + u8::from(is_script)], &credential.hash().0[..]].concat()
}

fn encode_asset((policy, name): (Hash28, &[u8])) -> Vec<u8> {
    [&[ASSET_TAG], &policy.0[..], &[name.len() as u8], name].concat()
}

/// Returns an address without its payment credential.
#[expect(
    clippy::arithmetic_side_effects,
    clippy::indexing_slicing,
    reason = "a valid address has a header and a hash"
)]
fn encode_qualifier(address_bytes: &[u8]) -> Vec<u8> {
    [
        &address_bytes[..1],
        &address_bytes[1 + size_of::<Hash28>()..],
    ]
    .concat()
}

/// Finds the outputs of a diff by the hashes of their prefixes.
#[derive(Clone, Debug)]
pub(super) struct KeyIndex {
    /// A part of each hash, with the index of its output, in ascending order.
    entries: Box<[(u32, u32)]>,
    /// Most of the hundreds of layers lack a key, and a search would take ten cache misses in each.
    filter: BloomFilter,
}

impl KeyIndex {
    pub fn new<'a>(outputs: impl Iterator<Item = CreatedOutput<'a>>) -> Self {
        let (mut entries, mut keys) = (Vec::new(), Vec::new());
        for (output, index) in outputs.zip(0..) {
            output.to_output().visit_index_entries(|prefix, _| {
                let hash = HASHER.hash_one(prefix);
                entries.push((hash as u32, index));
                keys.push(FilterKey::from_hash(hash));
            });
        }
        entries.sort_unstable();
        entries.dedup();
        let mut filter = BloomFilter::new(keys.len());
        filter.extend(keys);
        Self {
            entries: entries[..].into(),
            filter,
        }
    }

    /// Iterates in ascending order over the indexes of the outputs whose prefix may have `hash`.
    #[expect(
        clippy::indexing_slicing,
        reason = "a partition point is at most the length"
    )]
    pub fn iter_candidates(&self, hash: u64) -> impl Iterator<Item = usize> + use<'_> {
        let (entries, hash) = (&self.entries, hash as u32);
        let entries = entries[entries.partition_point(|entry| entry.0 < hash)..].iter();
        entries.map_while(move |entry| (entry.0 == hash).then_some(entry.1 as usize))
    }
}

impl LedgerState {
    /// Iterates lazily over the unspent outputs that have `key`, in chain order or its reverse.
    ///
    /// Outputs that are flattened in memory have no index, and are scanned. A node with a store has none.
    pub fn iter_references(
        &self,
        key: &OutputKey,
        is_reversed: bool,
    ) -> impl Iterator<Item = OutputReference> {
        self.iter_provisional_references(key, 0..0, is_reversed)
    }

    /// Like [`Self::iter_references`], but sorts the stored outputs of the blocks at
    /// `unordered_heights` by reference. If those include [`Self::get_unpositioned_heights`], the
    /// result never changes.
    pub fn iter_provisional_references(
        &self,
        key: &OutputKey,
        unordered_heights: Range<u64>,
        is_reversed: bool,
    ) -> impl Iterator<Item = OutputReference> {
        let view = self.utxo.get_shared_view();
        let base = match &view.base.table {
            Some(table) => table.iter_references(key, unordered_heights, is_reversed),
            None => {
                let outputs = view.base.clone().into_outputs();
                let matching = outputs.filter(|(.., output)| key.matches_output(output));
                let sorted = matching
                    .map(|(reference, position, _)| (position, reference))
                    .sorted_unstable();
                Box::new(iter_in_direction(
                    sorted.map(|(_, reference)| reference).collect(),
                    is_reversed,
                ))
            }
        };
        let filter_key = FilterKey::from_hash(key.hash_prefix());
        let diffs =
            (view.diffs.iter()).filter(|diff| diff.get_key_index().filter.may_contain(filter_key));
        let layered = iter_in_direction(diffs.cloned().collect(), !is_reversed)
            .flat_map(move |diff| iter_in_direction(diff.find_created(key), is_reversed));
        let references = match is_reversed {
            false => Either::Left(base.chain(layered)),
            true => Either::Right(layered.chain(base)),
        };
        references.filter(move |reference| !view.is_spent_by_layer(reference))
    }

    /// Returns whether the store will never give this state a better index or order of its outputs.
    pub fn has_final_index(&self) -> bool {
        let table = self.utxo.get_view().base.table;
        table.is_some_and(|table| table.has_index() && table.get_unpositioned_heights().is_empty())
    }

    /// Indexes the state's layers now, so that the next [`Self::iter_references`] need not.
    /// It does nothing on a table that has never been queried.
    pub fn index_layers(&self) {
        let view = self.utxo.get_view();
        if view.base.table.is_some_and(|table| !table.has_index()) {
            return;
        }
        for diff in view.diffs {
            diff.get_key_index();
        }
    }
}

fn iter_in_direction<T>(mut items: Vec<T>, is_reversed: bool) -> impl Iterator<Item = T> {
    if is_reversed {
        items.reverse();
    }
    items.into_iter()
}
