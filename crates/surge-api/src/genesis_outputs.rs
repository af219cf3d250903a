//! The outputs of the genesis file, which queries can name long after they are spent.

use std::collections::BTreeMap;

use surge_ledger::{Address, AssetId, Coin, LedgerGenesis, Output, OutputReference, TransactionId};

struct Entry {
    /// The transaction id of the entry's references.
    id: TransactionId,
    /// The start of the entry's output in [`GenesisOutputs::bytes`].
    offset: u32,
    length: u16,
    output_count: u16,
}

/// A genesis can fund tens of thousands of addresses, so their outputs are packed in one buffer.
pub struct GenesisOutputs {
    /// Sorted by id.
    entries: Vec<Entry>,
    bytes: Box<[u8]>,
    supply: Coin,
    assets: BTreeMap<AssetId, (TransactionId, i128)>,
}

impl GenesisOutputs {
    pub fn new(genesis: &LedgerGenesis) -> Self {
        let mut entries = Vec::with_capacity(genesis.outputs.len());
        let (mut bytes, mut supply) = (Vec::new(), 0);
        let mut assets = BTreeMap::new();
        for (index, entry) in genesis.outputs.iter().enumerate() {
            if let Some((reference, output)) = entry.iter_outputs(index).next() {
                entries.push(Entry {
                    id: reference.transaction_id,
                    offset: bytes.len() as u32,
                    length: output.bytes().len() as u16,
                    output_count: entry.count,
                });
                bytes.extend_from_slice(output.bytes());
                supply += output.coin() * Coin::from(entry.count);
                for (asset, quantity) in output.value().assets {
                    let (_, total) = assets.entry(asset).or_insert((reference.transaction_id, 0));
                    *total += i128::from(quantity) * i128::from(entry.count);
                }
            }
        }
        entries.sort_unstable_by_key(|entry| entry.id);
        Self {
            entries,
            bytes: bytes[..].into(),
            supply,
            assets,
        }
    }

    pub fn get_output(&self, reference: &OutputReference) -> Option<Output> {
        let index = self
            .entries
            .binary_search_by_key(&reference.transaction_id, |entry| entry.id);
        let entry = &self.entries[index.ok()?];
        let bytes = &self.bytes[entry.offset as usize..][..entry.length.into()];
        (reference.index < entry.output_count)
            .then(|| Output::from_bytes(bytes).expect("the bytes are those of a valid output"))
    }

    /// Iterates over the outputs of the entry whose references have `id`, if there is one.
    pub fn iter_outputs(
        &self,
        id: TransactionId,
    ) -> impl Iterator<Item = (OutputReference, Output)> {
        let references = (0..=u16::MAX).map(move |index| id.get_output_reference(index));
        references.map_while(|reference| Some((reference, self.get_output(&reference)?)))
    }

    /// Iterates over the address of every output.
    pub fn iter_owners(&self) -> impl Iterator<Item = (OutputReference, Address)> {
        let outputs = self
            .entries
            .iter()
            .flat_map(|entry| self.iter_outputs(entry.id));
        outputs.map(|(reference, output)| (reference, output.address()))
    }

    /// For each native asset, the first entry that holds it, and its total quantity.
    pub fn assets(&self) -> &BTreeMap<AssetId, (TransactionId, i128)> {
        &self.assets
    }

    /// The lovelace in all outputs.
    pub fn supply(&self) -> Coin {
        self.supply
    }
}
