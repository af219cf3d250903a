//! The outputs of the genesis file, which queries can name long after they are spent.

use surge_ledger::{Coin, LedgerGenesis, Output, TransactionId};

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
}

impl GenesisOutputs {
    pub fn new(genesis: &LedgerGenesis) -> Self {
        let mut entries = Vec::with_capacity(genesis.outputs.len());
        let (mut bytes, mut supply) = (Vec::new(), 0);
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
            }
        }
        entries.sort_unstable_by_key(|entry| entry.id);
        Self {
            entries,
            bytes: bytes[..].into(),
            supply,
        }
    }

    /// Returns the outputs of the entry whose references have `id`.
    pub fn get_outputs(&self, id: &TransactionId) -> Option<Vec<Output>> {
        let index = self.entries.binary_search_by_key(id, |entry| entry.id);
        let entry = &self.entries[index.ok()?];
        let bytes = &self.bytes[entry.offset as usize..][..entry.length.into()];
        let output = Output::from_bytes(bytes).expect("the bytes are those of a valid output");
        Some(vec![output; entry.output_count.into()])
    }

    /// The lovelace in all outputs.
    pub fn supply(&self) -> Coin {
        self.supply
    }
}
