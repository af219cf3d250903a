//! The UTxO set as a flat set below a chain of shared diffs.

#[cfg(test)]
mod tests;

use std::iter;
use std::sync::{Arc, OnceLock};

use itertools::Itertools;
use parking_lot::{Mutex, RwLock};

use super::diff::LayerUpdate;
use super::filter::FilterKey;
use super::flat::{FlatUtxo, FoundOutput};
use super::output_map::sort_updates;
use super::position::{Position, advance_position};
use super::shared_view::SharedView;
use super::{CreatedOutput, LedgerDiff};
use crate::{Coin, Credential, Output, OutputReference, TransactionId};

/// Most updates that are sorted and applied together, unless one layer has more. Each takes about
/// 100 bytes meanwhile, and each pass copies most pages of the map.
const MAX_UPDATES_PER_PASS: usize = if cfg!(test) { 16 } else { 131_072 };
/// Updates after which the pages that they replace are released.
pub(super) const UPDATES_PER_STEP: usize = 2_048;

#[derive(Clone)]
enum Representation {
    /// Has layers only while [`UtxoSet::flatten`] runs.
    Root(UtxoView),
    Layered {
        parent: Arc<UtxoSet>,
        diff: Arc<LedgerDiff>,
        first_position: Position,
    },
}

/// An immutable set of outputs. Only its representation changes.
pub(super) struct UtxoSet {
    representation: RwLock<Representation>,
    /// Makes concurrent callers of [`Self::flatten`] share one result.
    flatten_lock: Mutex<()>,
    /// Present in a result of [`Self::share_view`].
    shared_view: Option<OnceLock<Arc<SharedView>>>,
}

impl UtxoSet {
    pub fn new(flat: FlatUtxo) -> Arc<Self> {
        Self::with_representation(Representation::Root(flat.into()))
    }

    fn with_representation(representation: Representation) -> Arc<Self> {
        Arc::new(Self {
            representation: RwLock::new(representation),
            flatten_lock: Mutex::default(),
            shared_view: None,
        })
    }

    /// Returns an equal set whose first [`Self::get_shared_view`] serves all later ones.
    pub fn share_view(&self) -> Arc<Self> {
        Arc::new(Self {
            representation: self.representation.read().clone().into(),
            flatten_lock: Mutex::default(),
            shared_view: Some(OnceLock::new()),
        })
    }

    pub fn get_shared_view(&self) -> Arc<SharedView> {
        let create_view = || Arc::new(self.get_view().into());
        (self.shared_view.as_ref())
            .map_or_else(create_view, |view| view.get_or_init(create_view).clone())
    }

    /// Returns the set after `diff`, whose first transaction has `first_position`.
    pub fn add_layer(
        self: &Arc<Self>,
        diff: &Arc<LedgerDiff>,
        first_position: Position,
    ) -> Arc<Self> {
        if diff.transaction_ids().is_empty() {
            return self.clone();
        }
        Self::with_representation(Representation::Layered {
            parent: self.clone(),
            diff: diff.clone(),
            first_position,
        })
    }

    /// Collects the layers, so that lookups take no lock.
    pub fn get_view(&self) -> UtxoView {
        let (mut diffs, mut first_positions) = (Vec::new(), Vec::new());
        let mut representation = self.representation.read().clone();
        loop {
            match representation {
                Representation::Root(root) => {
                    diffs.extend(root.diffs);
                    first_positions.extend(root.first_positions);
                    return UtxoView {
                        diffs,
                        first_positions,
                        base: root.base,
                    };
                }
                Representation::Layered {
                    parent,
                    diff,
                    first_position,
                } => {
                    diffs.push(diff);
                    first_positions.push(first_position);
                    representation = parent.representation.read().clone();
                }
            }
        }
    }

    /// Does nothing to a set on a table, whose store calls [`Self::replace_base`] instead.
    pub fn flatten(&self) {
        let _guard = self.flatten_lock.lock();
        let view = self.get_view();
        if view.base.table.is_none() {
            // Publishing each step avoids two copies of the whole map.
            self.publish_view(view.into_flat(|step| self.publish_view(step)).into());
        }
    }

    /// `base` must have the same outputs as this set.
    pub fn replace_base(&self, base: FlatUtxo) {
        let _guard = self.flatten_lock.lock();
        self.publish_view(base.into());
    }

    fn publish_view(&self, view: UtxoView) {
        // The old layers and pages are freed after the lock is released.
        let _old = std::mem::replace(
            &mut *self.representation.write(),
            Representation::Root(view),
        );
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
    /// Parallel to `diffs`: the position of the first transaction.
    first_positions: Vec<Position>,
    pub base: FlatUtxo,
}

impl From<FlatUtxo> for UtxoView {
    fn from(base: FlatUtxo) -> Self {
        Self {
            base,
            ..Self::default()
        }
    }
}

impl UtxoView {
    pub fn get_output(&self, reference: &OutputReference) -> Option<Output> {
        match self.find_effect(reference) {
            Some(effect) => effect.map(CreatedOutput::to_output),
            None => self.base.get_output(reference),
        }
    }

    pub fn contains(&self, reference: &OutputReference) -> bool {
        match self.find_effect(reference) {
            Some(effect) => effect.is_some(),
            None => self.base.get_output(reference).is_some(),
        }
    }

    /// Returns the position of each of `references`, which are known to be unspent.
    pub fn get_positions(&self, references: &[OutputReference]) -> Vec<Option<Position>> {
        iter::zip(references, self.get_layer_positions(references))
            .map(|(reference, position)| position.or_else(|| self.base.get_position(reference)))
            .collect()
    }

    /// Like [`Self::get_positions`], for the outputs that a layer has created.
    #[expect(
        clippy::indexing_slicing,
        reason = "the lists of layers are parallel, and `positions` has one element per reference"
    )]
    pub fn get_layer_positions(&self, references: &[OutputReference]) -> Vec<Option<Position>> {
        let mut positions = vec![None; references.len()];
        for (layer_index, index) in self.probe_filters(references) {
            positions[index] = positions[index].or_else(|| {
                let offset = self.diffs[layer_index].find_creator_index(&references[index])?;
                Some(advance_position(self.first_positions[layer_index], offset))
            });
        }
        positions
    }

    /// Returns the index of each layer, newest first, with that of each of `references` that it may affect.
    fn probe_filters(&self, references: &[OutputReference]) -> Vec<(usize, usize)> {
        let mut keys = Vec::from_iter(references.iter().map(FilterKey::new).zip(0usize..));
        // Each filter is then read in ascending order, which the processor prefetches.
        keys.sort_unstable_by_key(|(key, _)| key.position());
        let mut matches = Vec::with_capacity(references.len());
        for (layer_index, diff) in self.diffs.iter().enumerate() {
            let filter = diff.get_filter();
            for &(key, index) in &keys {
                if filter.may_contain(key) {
                    matches.push((layer_index, index));
                }
            }
        }
        matches
    }

    pub fn is_spent_by_layer(&self, reference: &OutputReference) -> bool {
        matches!(self.find_effect(reference), Some(None))
    }

    /// Returns the effect of the newest layer that affects `reference`.
    fn find_effect(&self, reference: &OutputReference) -> Option<Option<CreatedOutput<'_>>> {
        let key = FilterKey::new(reference);
        self.diffs
            .iter()
            .filter(|diff| diff.get_filter().may_contain(key))
            .find_map(|diff| diff.get_effect(reference))
    }

    /// Returns [`Self::get_output`] for each of `references`, with overlapping cache misses.
    #[expect(
        clippy::indexing_slicing,
        reason = "the indexes are those of layers and of references"
    )]
    pub fn get_outputs(&self, references: &[OutputReference]) -> Vec<Option<FoundOutput>> {
        let mut effects = vec![None; references.len()];
        for (layer_index, index) in self.probe_filters(references) {
            let diff = &self.diffs[layer_index];
            effects[index] = effects[index].or_else(|| diff.get_effect(&references[index]));
        }
        let unaffected = iter::zip(references, &effects).filter(|(_, effect)| effect.is_none());
        let mut base_outputs = self
            .base
            .get_outputs(unaffected.map(|(reference, _)| reference));
        let get_output = |effect: Option<Option<_>>| match effect {
            Some(effect) => effect.map(|output| CreatedOutput::to_output(output).into()),
            None => base_outputs.next()?,
        };
        effects.iter().copied().map(get_output).collect()
    }

    /// Iterates, from `first` to `last`, over the transactions that have an output below all layers.
    pub fn iter_base_ids(
        &self,
        [first, last]: [TransactionId; 2],
    ) -> impl Iterator<Item = TransactionId> {
        let outputs = self.base.iter_range(first.get_output_reference(0), last);
        outputs
            .map(|(reference, _)| reference.transaction_id)
            .dedup()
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
        let mut remaining = &self.diffs[..];
        while !remaining.is_empty() {
            for step in
                take_oldest_updates(&mut remaining, &self.first_positions).chunks(UPDATES_PER_STEP)
            {
                self.base.apply_updates(step);
                report_step(self.clone());
            }
        }
        for diff in self.diffs.iter().rev() {
            self.base.add_stake(&diff.totals);
        }
        self.base
    }
}

/// Removes the layers of one pass from the end of `diffs`, and returns their sorted updates.
#[expect(
    clippy::arithmetic_side_effects,
    clippy::indexing_slicing,
    reason = "`start` falls from the length to 0, and the updates are in memory"
)]
fn take_oldest_updates<'a>(
    diffs: &mut &'a [Arc<LedgerDiff>],
    first_positions: &[Position],
) -> Vec<LayerUpdate<'a>> {
    let (mut start, mut update_count) = (diffs.len(), 0);
    while let Some(diff) = diffs[..start].last()
        && (update_count == 0 || update_count + diff.count_updates() <= MAX_UPDATES_PER_PASS)
    {
        start -= 1;
        update_count += diff.count_updates();
    }
    let oldest;
    (*diffs, oldest) = diffs.split_at(start);
    let mut updates = Vec::with_capacity(update_count);
    let layers = iter::zip(oldest, &first_positions[start..]);
    updates.extend(layers.flat_map(|(diff, position)| diff.iter_updates(*position)));
    sort_updates(&mut updates);
    updates
}
