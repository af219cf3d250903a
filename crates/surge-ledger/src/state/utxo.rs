//! The UTxO set as a persistent map below a chain of shared diffs.

use std::iter;
use std::sync::Arc;

use imbl::OrdMap;
use parking_lot::{Mutex, RwLock};

use super::LedgerDiff;
use super::diff::OutputTotals;
use super::filter::FilterKey;
use super::output_map::{OutputMap, sort_updates};
use crate::{Coin, Credential, EncodedOutput, Output, OutputReference, TransactionId};

/// Layers whose updates are sorted and applied together. Each pass copies most pages of the map.
const LAYERS_PER_PASS: usize = 8;
/// Updates after which the pages that they replace are released.
pub(super) const UPDATES_PER_STEP: usize = 2_048;

/// A UTxO set without layers. Clones share structure.
#[derive(Clone, Default)]
pub(super) struct FlatUtxo {
    pub outputs: OutputMap,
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
}

#[derive(Clone)]
enum Representation {
    /// Has layers only while [`UtxoSet::flatten`] runs.
    Root(UtxoView),
    Layered {
        parent: Arc<UtxoSet>,
        diff: Arc<LedgerDiff>,
    },
}

/// An immutable set of outputs. Only its representation changes, in [`Self::flatten`].
pub(super) struct UtxoSet {
    representation: RwLock<Representation>,
    /// Makes concurrent callers of [`Self::flatten`] share one result.
    flatten_lock: Mutex<()>,
}

impl UtxoSet {
    pub fn new(flat: FlatUtxo) -> Arc<Self> {
        Self::with_representation(Representation::Root(flat.into()))
    }

    fn with_representation(representation: Representation) -> Arc<Self> {
        Arc::new(Self {
            representation: RwLock::new(representation),
            flatten_lock: Mutex::default(),
        })
    }

    /// Returns the set after `diff`.
    pub fn add_layer(self: &Arc<Self>, diff: &Arc<LedgerDiff>) -> Arc<Self> {
        if diff.transaction_ids().is_empty() {
            return self.clone();
        }
        Self::with_representation(Representation::Layered {
            parent: self.clone(),
            diff: diff.clone(),
        })
    }

    /// Collects the layers, so that lookups take no lock.
    pub fn get_view(&self) -> UtxoView {
        let mut diffs = Vec::new();
        let mut representation = self.representation.read().clone();
        loop {
            match representation {
                Representation::Root(root) => {
                    diffs.extend(root.diffs);
                    return UtxoView {
                        diffs,
                        base: root.base,
                    };
                }
                Representation::Layered { parent, diff } => {
                    diffs.push(diff);
                    representation = parent.representation.read().clone();
                }
            }
        }
    }

    pub fn flatten(&self) {
        let _guard = self.flatten_lock.lock();
        let publish_view = |view| {
            // The old layers and pages are freed after the lock is released.
            let _old = std::mem::replace(
                &mut *self.representation.write(),
                Representation::Root(view),
            );
        };
        // Publishing each step avoids two copies of the whole map.
        publish_view(self.get_view().into_flat(publish_view).into());
    }

    fn take_parent(&mut self) -> Option<Arc<Self>> {
        match std::mem::replace(
            self.representation.get_mut(),
            Representation::Root(UtxoView::default()),
        ) {
            Representation::Root(_) => None,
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
#[derive(Clone, Default)]
pub(super) struct UtxoView {
    /// Newest first.
    pub diffs: Vec<Arc<LedgerDiff>>,
    base: FlatUtxo,
}

impl From<FlatUtxo> for UtxoView {
    fn from(base: FlatUtxo) -> Self {
        Self {
            diffs: Vec::new(),
            base,
        }
    }
}

impl UtxoView {
    pub fn get_output(&self, reference: &OutputReference) -> Option<EncodedOutput<'_>> {
        let key = FilterKey::new(reference);
        self.diffs
            .iter()
            .filter(|diff| diff.get_filter().may_contain(key))
            .find_map(|diff| diff.get_effect(reference))
            .unwrap_or_else(|| self.base.outputs.get(reference))
    }

    /// Returns the output at `reference` if it is unspent after a further, unsealed `diff`.
    pub fn get_output_after(
        &self,
        diff: &LedgerDiff,
        reference: &OutputReference,
    ) -> Option<Output> {
        diff.get_effect(reference)
            .unwrap_or_else(|| self.get_output(reference))
            .map(EncodedOutput::to_output)
    }

    /// Iterates, from `start` upward, over the transactions that have an output below all layers.
    pub fn iter_base_ids(&self, start: TransactionId) -> impl Iterator<Item = TransactionId> {
        let find_next_id = |id: TransactionId| {
            let reference = self.base.outputs.find_next(&id.get_output_reference(0))?;
            Some(reference.transaction_id)
        };
        iter::successors(find_next_id(start), move |id| {
            find_next_id(increment_id(*id)?)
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

    /// Merges the layers into the base. `report_step` receives views that are equivalent to this
    /// one, because the layers hide every entry of the base that has changed so far.
    pub fn into_flat(mut self, report_step: impl Fn(Self)) -> FlatUtxo {
        for diffs in self.diffs.rchunks(LAYERS_PER_PASS) {
            let mut updates = Vec::from_iter(diffs.iter().flat_map(|diff| diff.iter_updates()));
            sort_updates(&mut updates);
            for step in updates.chunks(UPDATES_PER_STEP) {
                self.base.outputs.apply_updates(step);
                report_step(self.clone());
            }
        }
        for diff in self.diffs.iter().rev() {
            self.base.add_stake(&diff.totals);
        }
        self.base
    }
}

/// Returns the least id above `id`.
fn increment_id(mut id: TransactionId) -> Option<TransactionId> {
    let bytes = &mut id.0.0;
    let index = bytes.iter().rposition(|&byte| byte < u8::MAX)?;
    bytes[index] += 1;
    bytes[index + 1..].fill(0);
    Some(id)
}
