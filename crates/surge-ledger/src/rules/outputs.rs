//! Each output pays for the space that it occupies in the UTxO set.

use crate::{Coin, LedgerParameters, Output, TransactionError};

/// What Cardano charges for an entry of the UTxO set beyond the output's own encoding.
const UTXO_ENTRY_OVERHEAD_BYTES: u64 = 160;

impl LedgerParameters {
    /// Returns the least lovelace that an output with the encoded size of `output` must hold.
    pub fn compute_min_coin(&self, output: &Output) -> Coin {
        self.coins_per_utxo_byte
            .saturating_mul(UTXO_ENTRY_OVERHEAD_BYTES + output.bytes().len() as u64)
    }
}

pub fn check_outputs(
    outputs: &[Output],
    parameters: &LedgerParameters,
) -> Result<(), TransactionError> {
    for (index, output) in outputs.iter().enumerate() {
        let (actual, maximum) = (output.value_size(), parameters.max_value_bytes);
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
