//! The index from a transaction's id to its location: a list of runs, and in memory the confirmed
//! blocks that those lack. The tasks of the [UTxO set](crate::outputs) write and merge the runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::RwLock;
use surge_consensus::{AppliedBlock, Height};
use surge_core::TransactionLocation;
use surge_crypto::{Hash32, codec};
use surge_ledger::TransactionId;

use crate::error::Result;
use crate::reader::require;
use crate::runs::{RunBuilder, RunList};

/// Precedes the id in a key.
const LOCATION_TAG: u8 = 0;

/// Returns the index of a transaction in one block.
type BlockLookup = Arc<dyn Fn(&TransactionId) -> Option<usize> + Send + Sync>;

#[derive(Clone, Default)]
struct Content {
    runs: RunList,
    lookups: Vec<(Height, BlockLookup)>,
}

/// It only grows, and has each block before that block's batch is visible.
#[derive(Default)]
pub struct LocationIndex(RwLock<Arc<Content>>);

impl LocationIndex {
    /// Adds `block` in constant time, through the sets of ids that its diffs have.
    pub fn add_block(&self, block: &AppliedBlock) {
        let mut offset = 0;
        for diff in block.diffs() {
            let count = diff.transaction_ids().len();
            if count > 0 {
                let diff = diff.clone();
                let lookup = move |id: &_| Some(offset + diff.transaction_ids().get_index_of(id)?);
                self.add_lookup(block.height, Arc::new(lookup));
            }
            offset += count;
        }
    }

    /// Adds the block at `height`, which has `ids`.
    pub fn add_ids(&self, height: Height, ids: &[TransactionId]) {
        let indexes = HashMap::from_iter(ids.iter().copied().zip(0..));
        self.add_lookup(height, Arc::new(move |id| indexes.get(id).copied()));
    }

    fn add_lookup(&self, height: Height, lookup: BlockLookup) {
        let mut content = self.0.write();
        Arc::make_mut(&mut content).lookups.push((height, lookup));
    }

    /// Replaces the runs, and releases the blocks that they cover.
    pub fn set_runs(&self, runs: RunList, is_covered: impl Fn(Height) -> bool) {
        let mut content = self.0.write();
        // Released after the lock, because that frees diffs and closes deleted files.
        let previous = content.clone();
        let mut lookups = previous.lookups.clone();
        lookups.retain(|(height, _)| !is_covered(*height));
        *content = Arc::new(Content { runs, lookups });
        drop(content);
    }

    /// Returns the location of `id`, whose block may not be visible yet.
    pub fn find_location(&self, id: &TransactionId) -> Result<Option<TransactionLocation>> {
        let content = self.0.read().clone();
        for (height, find_index) in &content.lookups {
            if let Some(index) = find_index(id) {
                let (height, index) = (*height, index as u32);
                return Ok(Some(TransactionLocation { height, index }));
            }
        }
        read_location(&content.runs, id)
    }

    /// Reads all runs, and returns their ids of the block at `height` in ledger order.
    pub fn scan_block_ids(&self, height: Height) -> Result<Vec<TransactionId>> {
        let (content, mut ids) = (self.0.read().clone(), BTreeMap::new());
        for entry in content.runs.scan_prefix(&[LOCATION_TAG], false) {
            let entry = entry?;
            let location: TransactionLocation = codec::decode(&entry.value)?;
            if location.height == height {
                let id = require(entry.key.last_chunk(), "the id of a location")?;
                ids.insert(location.index, TransactionId(Hash32(*id)));
            }
        }
        Ok(ids.into_values().collect())
    }
}

pub fn read_location(runs: &RunList, id: &TransactionId) -> Result<Option<TransactionLocation>> {
    let key = [&[LOCATION_TAG], id.as_ref()].concat();
    let entry = runs.iter_entries(&key).next().transpose()?;
    Ok(entry.map(|entry| codec::decode(&entry.value)).transpose()?)
}

/// Adds the entries of the block at `height`, which has `ids`. Their weight is 0, so that a block
/// may be added twice.
pub fn write_locations<'a>(
    builder: &mut RunBuilder,
    height: Height,
    ids: impl IntoIterator<Item = &'a TransactionId>,
) -> Result<()> {
    ids.into_iter().zip(0..).try_for_each(|(id, index)| {
        let location = codec::encode(&TransactionLocation { height, index });
        builder.add_entry(&[&[LOCATION_TAG], id.as_ref()], 0, &[&location])
    })
}
