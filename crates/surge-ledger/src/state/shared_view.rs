//! One view of a UTxO set for many lookups on several threads.

use std::iter;
use std::ops::Deref;

use foldhash::HashMap;
use parking_lot::RwLock;

use super::LedgerState;
use super::utxo::UtxoView;
use crate::{Output, OutputReference};

/// Several times the inputs of the submissions that can be on their way to the state machine.
const MAX_CACHED_OUTPUT_COUNT: usize = 8_192;

pub(super) struct SharedView {
    view: UtxoView,
    /// The results of [`LedgerState::cache_outputs`]. They stay true, because `view` never changes.
    cached_outputs: RwLock<HashMap<OutputReference, Option<Output>>>,
}

impl From<UtxoView> for SharedView {
    fn from(view: UtxoView) -> Self {
        Self {
            view,
            cached_outputs: RwLock::default(),
        }
    }
}

impl Deref for SharedView {
    type Target = UtxoView;

    fn deref(&self) -> &UtxoView {
        &self.view
    }
}

impl SharedView {
    pub fn get_output(&self, reference: &OutputReference) -> Option<Output> {
        // The writer may have a lower priority, so nobody waits for it.
        let cached = (self.cached_outputs.try_read()).and_then(|map| map.get(reference).cloned());
        cached.unwrap_or_else(|| self.view.get_output(reference))
    }
}

impl LedgerState {
    /// Returns an equal state that lists its layers only once, for all its clones and batches.
    ///
    /// It keeps those layers in memory even after a store has merged them, so it should live for
    /// seconds, and be the parent of no chain's state.
    pub fn share_layers(&self) -> Self {
        Self {
            utxo: self.utxo.share_view(),
            ..self.clone()
        }
    }

    /// Looks up `references` together, so that any thread's next lookups of them in this result of
    /// [`Self::share_layers`] read neither the layers nor the disk.
    pub fn cache_outputs(&self, references: &[OutputReference]) {
        let view = self.utxo.get_shared_view();
        let outputs = view.get_outputs(references);
        let mut cached = view.cached_outputs.write();
        if cached.len() >= MAX_CACHED_OUTPUT_COUNT {
            cached.clear();
        }
        let outputs = outputs.into_iter().map(|found| Some(found?.output));
        cached.extend(iter::zip(references.iter().copied(), outputs));
    }
}
