//! The UTxO set as a persistent map below a chain of shared diffs.

use std::iter;
use std::ops::Bound;
use std::sync::Arc;

use imbl::OrdMap;
use parking_lot::RwLock;

use super::LedgerDiff;
use super::diff::OutputTotals;
use super::filter::FilterKey;
use crate::{Coin, Credential, Output, OutputReference, TransactionId};

/// A UTxO set without layers. Clones share structure.
#[derive(Clone, Default)]
pub(super) struct FlatUtxo {
    pub outputs: OrdMap<OutputReference, Output>,
    /// The lovelace in `outputs` by stake credential, registered or not. No entry is zero.
    stake: OrdMap<Credential, Coin>,
}

impl FlatUtxo {
    pub fn add_stake(&mut self, totals: &OutputTotals) {
        for (credential, &delta) in &totals.stake {
            match self.get_stake(credential).wrapping_add_signed(delta) {
                0 => self.stake.remove(credential),
                stake => self.stake.insert(*credential, stake),
            };
        }
    }

    fn get_stake(&self, credential: &Credential) -> Coin {
        self.stake.get(credential).copied().unwrap_or(0)
    }

    fn apply_diff(&mut self, diff: &LedgerDiff) {
        let removals = diff.spent().map(|(reference, _)| (reference, None));
        let insertions = diff
            .created()
            .map(|(reference, output)| (reference, Some(output)));
        let mut updates: Vec<_> = removals.chain(insertions).collect();
        // In key order, consecutive updates find their path through the tree in the CPU cache.
        updates.sort_unstable_by_key(|(reference, _)| *reference);
        for (reference, output) in updates {
            match output {
                Some(output) => self.outputs.insert(reference, output.clone()),
                None => self.outputs.remove(&reference),
            };
        }
        self.add_stake(&diff.totals);
    }
}

#[derive(Clone)]
enum Representation {
    Flat(FlatUtxo),
    Layered {
        parent: Arc<UtxoSet>,
        diff: Arc<LedgerDiff>,
    },
}

/// An immutable set of outputs. Only its representation changes, in [`Self::flatten`].
pub(super) struct UtxoSet(RwLock<Representation>);

impl UtxoSet {
    pub fn new(flat: FlatUtxo) -> Arc<Self> {
        Arc::new(Self(RwLock::new(Representation::Flat(flat))))
    }

    /// Returns the set after `diff`.
    pub fn add_layer(self: &Arc<Self>, diff: &Arc<LedgerDiff>) -> Arc<Self> {
        if diff.transaction_ids().is_empty() {
            return self.clone();
        }
        Arc::new(Self(RwLock::new(Representation::Layered {
            parent: self.clone(),
            diff: diff.clone(),
        })))
    }

    /// Collects the layers, so that lookups take no lock.
    pub fn get_view(&self) -> UtxoView {
        let mut diffs = Vec::new();
        let mut representation = self.0.read().clone();
        loop {
            match representation {
                Representation::Flat(base) => return UtxoView { diffs, base },
                Representation::Layered { parent, diff } => {
                    diffs.push(diff);
                    representation = parent.0.read().clone();
                }
            }
        }
    }

    pub fn flatten(&self) {
        let flat = Representation::Flat(self.get_view().into_flat());
        // The old layers are freed after the lock is released.
        let _layers = std::mem::replace(&mut *self.0.write(), flat);
    }

    fn take_parent(&mut self) -> Option<Arc<Self>> {
        match std::mem::replace(self.0.get_mut(), Representation::Flat(FlatUtxo::default())) {
            Representation::Flat(_) => None,
            Representation::Layered { parent, .. } => Some(parent),
        }
    }
}

impl Drop for UtxoSet {
    /// Frees ancestors in a loop, because recursion over thousands of layers overflows the stack.
    fn drop(&mut self) {
        let mut parent = self.take_parent();
        while let Some(mut ancestor) = parent.and_then(Arc::into_inner) {
            parent = ancestor.take_parent();
        }
    }
}

/// The layers of a UTxO set at one moment.
#[derive(Clone)]
pub(super) struct UtxoView {
    /// Newest first.
    pub diffs: Vec<Arc<LedgerDiff>>,
    base: FlatUtxo,
}

impl UtxoView {
    pub fn get_output(&self, reference: &OutputReference) -> Option<&Output> {
        let key = FilterKey::new(reference);
        self.diffs
            .iter()
            .filter(|diff| diff.filter.may_contain(key))
            .find_map(|diff| diff.get_effect(reference))
            .unwrap_or_else(|| self.base.outputs.get(reference))
    }

    /// Returns the output at `reference` if it is unspent after a further, unsealed `diff`.
    pub fn get_output_after<'a>(
        &'a self,
        diff: &'a LedgerDiff,
        reference: &OutputReference,
    ) -> Option<&'a Output> {
        diff.get_effect(reference)
            .unwrap_or_else(|| self.get_output(reference))
    }

    /// Iterates, from `start` upward, over the transactions that have an output below all layers.
    pub fn iter_base_ids(&self, start: TransactionId) -> impl Iterator<Item = TransactionId> {
        let mut bound = Bound::Included(start.get_output_reference(0));
        iter::from_fn(move || {
            let (reference, _) = self.base.outputs.range((bound, Bound::Unbounded)).next()?;
            bound = Bound::Excluded(reference.transaction_id.get_output_reference(u16::MAX));
            Some(reference.transaction_id)
        })
    }

    /// Returns the lovelace in all outputs whose address has the stake `credential`.
    pub fn get_stake(&self, credential: &Credential) -> Coin {
        let deltas = self
            .diffs
            .iter()
            .filter_map(|diff| diff.totals.stake.get(credential).copied());
        deltas.fold(self.base.get_stake(credential), Coin::wrapping_add_signed)
    }

    pub fn into_flat(mut self) -> FlatUtxo {
        self.diffs
            .iter()
            .rev()
            .for_each(|diff| self.base.apply_diff(diff));
        self.base
    }
}
