//! The stored form of an endorser-lane diff, from which a restart rebuilds it without transactions.

use std::collections::BTreeMap;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use surge_crypto::LatticeHash;

use super::{IndexedSet, LedgerDiff, OutputTotals};
use crate::{
    Coin, Credential, LedgerState, Output, OutputReference, TransactionError, TransactionId,
};

/// A [`LedgerDiff`] without its indexes and the contents of the outputs that it spends.
///
/// Nothing validates it again, so it must come from this node's own store and never from a peer.
#[derive(Clone, Debug, Encode, Decode)]
pub struct StoredDiff {
    #[n(0)]
    transaction_ids: Vec<TransactionId>,
    #[n(1)]
    output_ends: Vec<u32>,
    #[n(2)]
    outputs: Vec<Option<Output>>,
    #[n(3)]
    inputs: Vec<OutputReference>,
    #[n(4)]
    reads: Vec<OutputReference>,
    #[n(5)]
    fees: Coin,
    #[n(6)]
    hash: LatticeHash,
    #[n(7)]
    stake: BTreeMap<Credential, i64>,
    #[n(8)]
    spender_indexes: Vec<u32>,
}

impl StoredDiff {
    /// The number of transactions whose effect it holds.
    pub fn transaction_count(&self) -> usize {
        self.transaction_ids.len()
    }
}

impl From<&LedgerDiff> for StoredDiff {
    fn from(diff: &LedgerDiff) -> Self {
        Self {
            transaction_ids: diff.transaction_ids.to_vec(),
            output_ends: diff.output_ends.clone(),
            outputs: diff.outputs.clone(),
            inputs: diff.inputs.to_vec(),
            spender_indexes: diff.spender_indexes.clone(),
            reads: diff.reads.to_vec(),
            fees: diff.fees,
            hash: diff.totals.hash.clone(),
            stake: diff.totals.stake.clone(),
        }
    }
}

impl LedgerState {
    /// Does what [`Self::apply_diff`] does for the diff from which `stored` was made, and also
    /// returns that diff.
    pub fn apply_stored_diff(
        &self,
        stored: &StoredDiff,
    ) -> Result<(Self, Arc<LedgerDiff>), TransactionError> {
        let view = self.utxo.get_view();
        let resolve_input = |reference: &OutputReference| {
            let output = view.get_output(reference).cloned();
            output.ok_or(TransactionError::MissingInput(*reference))
        };
        let mut diff = LedgerDiff {
            transaction_ids: IndexedSet::from_keys(&stored.transaction_ids),
            output_ends: stored.output_ends.clone(),
            outputs: stored.outputs.clone(),
            inputs: IndexedSet::from_keys(&stored.inputs),
            spender_indexes: stored.spender_indexes.clone(),
            spent_outputs: Vec::with_capacity(stored.inputs.len()),
            reads: IndexedSet::from_keys(&stored.reads),
            fees: stored.fees,
            totals: OutputTotals {
                hash: stored.hash.clone(),
                stake: stored.stake.clone(),
            },
            base_hash: Some(self.utxo_hash.clone()),
            ..LedgerDiff::default()
        };
        for reference in &stored.reads {
            resolve_input(reference)?;
        }
        for reference in &stored.inputs {
            let is_external = diff.find_output_index(reference).is_none();
            let output = is_external.then(|| resolve_input(reference));
            diff.spent_outputs.push(output.transpose()?);
        }
        diff.build_filter();
        let diff = Arc::new(diff);
        Ok((self.commit_diff(&diff), diff))
    }
}
