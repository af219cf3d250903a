//! The references of the unspent outputs at the tip, by address and in chain order.
//!
//! The index lives in memory and follows the chain through the diffs of adopted and rolled-back
//! blocks. An address's references are one vector, so a page at any offset costs the same.

use std::borrow::Cow;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use surge_consensus::AppliedBlock;
use surge_ledger::{Address, Credential, Output, OutputReference, TransactionId};
use surge_protocol::{ChainView, TransactionLocation};

use super::chain::{find_fork_height, get_blocks_after};
use super::outputs::Owner;

/// Orders transactions as the ledger does.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position(u64);

impl Position {
    /// Of an output that came from a ledger state or a rollback, which do not give its origin.
    /// It sorts last, so appending such an entry is detectable.
    const UNKNOWN: Self = Self(u64::MAX);
    pub const GENESIS: Self = Self(0);
}

impl From<TransactionLocation> for Position {
    fn from(location: TransactionLocation) -> Self {
        Self(location.height << 32 | u64::from(location.index))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    position: Position,
    pub reference: OutputReference,
}

struct AddressEntries {
    address: Address,
    /// Sorted unless `has_unknown_positions`.
    entries: Vec<Entry>,
    has_unknown_positions: bool,
}

#[derive(Default)]
pub struct AddressIndex {
    /// Whether outputs of skipped blocks may have the position of genesis, for lack of their own.
    pub has_provisional_positions: bool,
    view: Option<Arc<ChainView>>,
    by_credential: HashMap<Credential, Vec<AddressEntries>>,
}

impl AddressIndex {
    /// The first address query builds the index, so a node that serves none does not pay for it.
    pub fn is_built(&self) -> bool {
        self.view.is_some()
    }

    /// Moves the index to the tip of `view`.
    pub fn follow_chain(&mut self, view: &Arc<ChainView>) {
        let previous = self.view.replace(view.clone());
        let fork =
            previous.and_then(|previous| Some((find_fork_height(&previous, view)?, previous)));
        let fork_height = match fork {
            Some((height, previous)) => {
                get_blocks_after(&previous, height)
                    .iter()
                    .rev()
                    .for_each(|block| self.undo_block(&previous, block));
                height
            }
            None => {
                self.rebuild(&view.confirmed);
                view.confirmed.height
            }
        };
        get_blocks_after(view, fork_height)
            .iter()
            .for_each(|block| self.apply_block(view, block));
    }

    /// Returns the entries of `owner` in chain order, or the transactions whose positions
    /// [`Self::set_positions`] must supply first.
    pub fn get_entries(&self, owner: &Owner) -> Result<Cow<'_, [Entry]>, HashSet<TransactionId>> {
        let lists = self
            .by_credential
            .get(&owner.credential())
            .into_iter()
            .flatten();
        let lists: Vec<_> = lists
            .filter(|list| owner.allows_address(list.address.bytes()))
            .collect();
        let entries = lists.iter().flat_map(|list| &list.entries);
        if lists.iter().any(|list| list.has_unknown_positions) {
            let unknown = entries.filter(|entry| entry.position == Position::UNKNOWN);
            return Err(unknown
                .map(|entry| entry.reference.transaction_id)
                .collect());
        }
        if let [list] = lists[..] {
            return Ok(Cow::Borrowed(&list.entries));
        }
        let mut merged: Vec<Entry> = entries.copied().collect();
        merged.sort();
        Ok(Cow::Owned(merged))
    }

    pub fn set_positions(&mut self, owner: &Owner, positions: &HashMap<TransactionId, Position>) {
        let lists = self
            .by_credential
            .get_mut(&owner.credential())
            .into_iter()
            .flatten();
        for list in lists.filter(|list| list.has_unknown_positions) {
            for entry in list
                .entries
                .iter_mut()
                .filter(|entry| entry.position == Position::UNKNOWN)
            {
                entry.position = *positions
                    .get(&entry.reference.transaction_id)
                    .unwrap_or(&Position::UNKNOWN);
            }
            list.entries.sort();
            list.has_unknown_positions = list
                .entries
                .last()
                .is_some_and(|entry| entry.position == Position::UNKNOWN);
        }
    }

    fn rebuild(&mut self, block: &AppliedBlock) {
        self.by_credential.clear();
        for (reference, output) in block.ledger.iter_outputs() {
            self.insert_output(Position::UNKNOWN, reference, &output);
        }
    }

    fn apply_block(&mut self, view: &ChainView, block: &AppliedBlock) {
        let mut offset = 0;
        for diff in block.diffs() {
            let ids = diff.transaction_ids();
            for (reference, output) in diff.created() {
                let index = offset
                    + ids
                        .get_index_of(&reference.transaction_id)
                        .unwrap_or_default();
                let location = TransactionLocation {
                    height: block.height,
                    index: index as u32,
                };
                self.insert_output(location.into(), reference, &output.to_output());
            }
            offset += ids.len();
        }
        self.remove_outputs(list_spent_outputs(view, block).into_iter());
    }

    fn undo_block(&mut self, view: &ChainView, block: &AppliedBlock) {
        for (reference, output) in list_spent_outputs(view, block) {
            self.insert_output(Position::UNKNOWN, reference, &output);
        }
        let created = block.diffs().flat_map(|diff| diff.created());
        self.remove_outputs(created.map(|(reference, output)| (reference, output.to_output())));
    }

    fn insert_output(&mut self, position: Position, reference: OutputReference, output: &Output) {
        let lists = self
            .by_credential
            .entry(output.payment_credential())
            .or_insert_with(|| Vec::with_capacity(1));
        let index = lists
            .binary_search_by(|list| list.address.bytes().cmp(output.address_bytes()))
            .unwrap_or_else(|index| {
                lists.insert(
                    index,
                    AddressEntries {
                        address: output.address(),
                        entries: Vec::new(),
                        has_unknown_positions: false,
                    },
                );
                index
            });
        lists[index].entries.push(Entry {
            position,
            reference,
        });
        lists[index].has_unknown_positions |= position == Position::UNKNOWN;
    }

    /// Passes once over each affected address, however many of its outputs are removed.
    fn remove_outputs(&mut self, outputs: impl Iterator<Item = (OutputReference, Output)>) {
        let (references, credentials): (HashSet<_>, HashSet<_>) = outputs
            .map(|(reference, output)| (reference, output.payment_credential()))
            .unzip();
        for credential in credentials {
            let lists = self.by_credential.entry(credential).or_default();
            lists.retain_mut(|list| {
                list.entries
                    .retain(|entry| !references.contains(&entry.reference));
                list.entries.shrink_to(2 * list.entries.len());
                !list.entries.is_empty()
            });
            if lists.is_empty() {
                self.by_credential.remove(&credential);
            }
        }
    }
}

/// Returns the outputs that `block`, an unconfirmed block of `view`, spends.
fn list_spent_outputs(view: &ChainView, block: &AppliedBlock) -> Vec<(OutputReference, Output)> {
    let parent = view.get_block(block.height - 1).unwrap_or(&view.confirmed);
    let (mut ledger, mut outputs) = (parent.ledger.clone(), Vec::new());
    for diff in block.diffs() {
        outputs.extend(ledger.find_outputs(diff.spent()));
        ledger = ledger.assume_diff(diff);
    }
    outputs
}
