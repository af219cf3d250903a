//! Size limits and the minimum fee.

use super::ResolvedTransaction;
use crate::{Coin, LedgerParameters, TransactionError};

/// The price of reference scripts rises by a factor of 6/5 after each tier of this size.
const REFERENCE_SCRIPT_TIER_BYTES: u64 = 25_600;

impl LedgerParameters {
    /// Returns the minimum fee of a transaction whose encoding has `size` bytes and whose spent and
    /// referenced outputs hold `reference_script_bytes` of scripts.
    pub fn compute_min_fee(&self, size: usize, reference_script_bytes: u64) -> Coin {
        self.fee_per_byte
            .saturating_mul(get_charged_size(size))
            .saturating_add(self.fee_constant)
            .saturating_add(self.compute_reference_script_fee(reference_script_bytes))
    }

    fn compute_reference_script_fee(&self, mut remaining_bytes: u64) -> Coin {
        // `total` and `price` are numerators over the common `denominator`.
        let (mut total, mut denominator) = (0u128, 1u128);
        let mut price = u128::from(self.fee_per_reference_script_byte);
        while remaining_bytes > 0 {
            let tier_bytes = remaining_bytes.min(REFERENCE_SCRIPT_TIER_BYTES);
            remaining_bytes -= tier_bytes;
            total = (total + price * u128::from(tier_bytes)) * 5;
            denominator *= 5;
            price *= 6;
        }
        Coin::try_from(total / denominator).unwrap_or(Coin::MAX)
    }
}

/// Cardano's size of a transaction excludes the one-byte `is_valid` flag.
fn get_charged_size(size: usize) -> u64 {
    size.saturating_sub(1) as u64
}

pub fn check_size_and_fee(
    resolved: &ResolvedTransaction<'_>,
    parameters: &LedgerParameters,
) -> Result<(), TransactionError> {
    let transaction = resolved.transaction;
    let (actual, maximum) = (
        get_charged_size(transaction.size()),
        parameters.max_transaction_bytes,
    );
    if actual > maximum {
        return Err(TransactionError::TooLarge { actual, maximum });
    }
    let script_bytes = resolved
        .iter_reference_scripts()
        .map(|script| script.len() as u64)
        .sum();
    if script_bytes > parameters.max_reference_script_bytes {
        return Err(TransactionError::ReferenceScriptsTooLarge {
            actual: script_bytes,
            maximum: parameters.max_reference_script_bytes,
        });
    }
    let minimum = parameters.compute_min_fee(transaction.size(), script_bytes);
    if transaction.fee() < minimum {
        return Err(TransactionError::FeeTooSmall {
            actual: transaction.fee(),
            minimum,
        });
    }
    Ok(())
}
