//! Each output pays for the space that it occupies in the UTxO set.

use minicbor::bytes::ByteSlice;

use crate::{Coin, LedgerParameters, Output, ProtocolVersion, TransactionError, value};

/// What Cardano charges for an entry of the UTxO set beyond the output's own encoding.
const UTXO_ENTRY_OVERHEAD_BYTES: u64 = 160;

impl LedgerParameters {
    /// Returns the least lovelace that an output with the encoded size of `output` must hold.
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "the size of a transaction bounds every operand"
    )]
    pub fn compute_min_coin(&self, output: &Output) -> Coin {
        self.coins_per_utxo_byte
            .saturating_mul(UTXO_ENTRY_OVERHEAD_BYTES + output.bytes().len() as u64)
    }
}

pub fn check_outputs(
    outputs: &[Output],
    parameters: &LedgerParameters,
    version: ProtocolVersion,
) -> Result<(), TransactionError> {
    for (index, output) in outputs.iter().enumerate() {
        let (mut actual, maximum) = (output.value_size(), parameters.max_value_bytes);
        if actual > maximum && version.rules().has_canonical_sizes {
            actual = compute_min_value_size(output);
        }
        if actual > maximum {
            return Err(TransactionError::ValueTooLarge {
                index,
                actual,
                maximum,
            });
        }
        let (actual, minimum) = (output.coin(), parameters.compute_min_coin(output));
        if actual < minimum {
            return Err(TransactionError::OutputTooSmall {
                index,
                actual,
                minimum,
            });
        }
    }
    Ok(())
}

/// Returns the size of the shortest encoding of the value, which is the one that Cardano limits.
#[expect(
    clippy::arithmetic_side_effects,
    clippy::indexing_slicing,
    reason = "the size of the output bounds the sum, and no chunk is empty"
)]
fn compute_min_value_size(output: &Output) -> u64 {
    // A longer map has indefinite length.
    let get_map_overhead = |length: usize| if length < 24 { 1 } else { 2 };
    let assets = value::list_assets(output.asset_bytes());
    let policies = assets.chunk_by(|left, right| left.key.0 == right.key.0);
    let mut size = minicbor::len(output.coin());
    if !assets.is_empty() {
        size += 1 + get_map_overhead(policies.clone().count());
    }
    for entries in policies {
        size += minicbor::len(entries[0].key.0) + get_map_overhead(entries.len());
        for entry in entries {
            size += minicbor::len(<&ByteSlice>::from(entry.key.1))
                + minicbor::len(entry.quantity as u64);
        }
    }
    size as u64
}
