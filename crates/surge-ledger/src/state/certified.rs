//! Applies a certified write set, with the same result as applying its transactions.

use std::sync::Arc;

use foldhash::HashMap;

use super::utxo::UtxoView;
use super::{CreatedOutput, Lane, LedgerDiff, LedgerState};
use crate::write_set::{ExpandedTransaction, IdIndex, decode_segment};
use crate::{WriteSetError, WriteSetSegment};

/// Segments that are decoded at once. A false one can take about 1 MB, and each pass reads the
/// transaction ids of all layers.
const SEGMENTS_PER_PASS: usize = 64;

impl LedgerState {
    /// Applies the endorser-lane transactions that `segments` describe. It checks each segment
    /// against its hash, and that each input is unspent. The hashes must vouch for all other rules.
    pub fn apply_write_set(
        &self,
        segments: &[WriteSetSegment],
    ) -> Result<(Self, Arc<LedgerDiff>), WriteSetError> {
        let view = self.utxo.get_view();
        let mut diff = LedgerDiff::default();
        for segments in segments.chunks(SEGMENTS_PER_PASS) {
            push_segments(&view, &mut diff, segments)?;
        }
        Ok(self.finish_diff(diff, Lane::Endorser))
    }
}

fn push_segments(
    view: &UtxoView,
    diff: &mut LedgerDiff,
    segments: &[WriteSetSegment],
) -> Result<(), WriteSetError> {
    let create_mismatch = |segment: &WriteSetSegment| WriteSetError::Mismatch(segment.clone());
    let decode = |segment: &WriteSetSegment| {
        decode_segment(&segment.bytes).ok_or_else(|| create_mismatch(segment))
    };
    let packed_segments: Vec<_> = segments.iter().map(decode).collect::<Result<_, _>>()?;
    let mut id_index = IdIndex::new(&packed_segments);
    for layer in view.diffs.iter().map(AsRef::as_ref).chain([&*diff]) {
        id_index.insert_ids(layer.transaction_ids().iter().copied());
    }
    id_index.insert_missing_ids(|bounds| view.iter_base_ids(bounds));

    for (segment, packed) in segments.iter().zip(packed_segments) {
        // Only now, so that the ids of an invalid segment cannot make an earlier one mismatch.
        id_index.insert_ids(packed.iter_ids());
        let references = packed.list_references(&id_index);
        let outputs = HashMap::from_iter(
            references
                .iter()
                .copied()
                .zip(view.get_outputs(&references)),
        );
        let find_output = |input: &_| outputs.get(input)?.as_ref();
        let get_output = |input: &_| match diff.get_effect(input) {
            Some(effect) => effect.map(CreatedOutput::to_output),
            None => Some(find_output(input)?.output.clone()),
        };
        let transactions = packed
            .expand(segment.hash, &id_index, get_output)
            .ok_or_else(|| create_mismatch(segment))?;
        for transaction in &transactions {
            push_transaction(diff, transaction)?;
        }
        diff.record_final_positions(|input| find_output(input)?.final_position);
    }
    Ok(())
}

fn push_transaction(
    diff: &mut LedgerDiff,
    transaction: &ExpandedTransaction,
) -> Result<(), WriteSetError> {
    let writes = transaction.as_writes();
    let dependencies = writes.inputs.iter().chain(writes.reference_inputs);
    let outputs = dependencies
        .zip(&transaction.resolved)
        .map(|(input, output)| {
            let unspent = output.clone().filter(|_| diff.get_spender(input).is_none());
            unspent.ok_or(WriteSetError::MissingInput(*input))
        });
    let mut spent: Vec<_> = outputs.collect::<Result<_, _>>()?;
    spent.truncate(writes.inputs.len());
    diff.push(writes, spent);
    Ok(())
}
