//! Applies a certified write set, with the same result as applying its transactions.

use std::sync::Arc;

use super::{LedgerDiff, LedgerState};
use crate::write_set::{IdIndex, decode_segment};
use crate::{OutputReference, WriteSetError, WriteSetSegment};

impl LedgerState {
    /// Applies the endorser-lane transactions that `segments` describe. It checks each segment
    /// against its hash, and that each input is unspent. The hashes must vouch for all other rules.
    pub fn apply_write_set(
        &self,
        segments: &[WriteSetSegment],
    ) -> Result<(Self, Arc<LedgerDiff>), WriteSetError> {
        let create_mismatch = |segment: &WriteSetSegment| WriteSetError::Mismatch(segment.clone());
        let decode = |segment: &WriteSetSegment| {
            decode_segment(&segment.bytes).ok_or_else(|| create_mismatch(segment))
        };
        let packed_segments: Vec<_> = segments.iter().map(decode).collect::<Result<_, _>>()?;
        let view = self.utxo.get_view();
        let mut id_index = IdIndex::new(&packed_segments);
        id_index.insert_ids(
            view.diffs
                .iter()
                .flat_map(|diff| diff.transaction_ids())
                .copied(),
        );
        id_index.insert_sorted_ids(|start| view.iter_base_ids(start));

        let mut diff = LedgerDiff::default();
        for (segment, packed) in segments.iter().zip(packed_segments) {
            let transactions = packed
                .expand(segment.hash, &id_index, |input| {
                    view.get_output_after(&diff, input)
                })
                .ok_or_else(|| create_mismatch(segment))?;
            for writes in transactions
                .iter()
                .map(|transaction| transaction.as_writes())
            {
                let require_outputs = |inputs: &[OutputReference]| -> Result<Vec<_>, _> {
                    let require = |input| {
                        view.get_output_after(&diff, input)
                            .ok_or(WriteSetError::MissingInput(*input))
                    };
                    inputs.iter().map(require).collect()
                };
                require_outputs(writes.reference_inputs)?;
                let spent = require_outputs(writes.inputs)?;
                diff.push(writes, spent);
            }
        }
        diff.seal();
        diff.base_hash = Some((*self.utxo_hash).clone());
        let diff = Arc::new(diff);
        Ok((self.commit_diff(&diff), diff))
    }
}
