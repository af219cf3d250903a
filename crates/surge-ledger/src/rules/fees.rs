//! Size limits and the minimum fee.

use std::num::Saturating;

use super::ResolvedTransaction;
use crate::{
    Coin, EX_UNIT_PRICE_DENOMINATOR, ExUnits, LedgerParameters, ProtocolVersion, TransactionError,
    Work,
};

/// The price of reference scripts rises by a factor of 6/5 after each tier of this size.
pub const REFERENCE_SCRIPT_TIER_BYTES: u64 = 25_600;

impl LedgerParameters {
    /// Returns the minimum fee of a transaction whose encoding has `size` bytes and whose spent and
    /// referenced outputs hold `reference_script_bytes` of scripts. Redeemers add [`Self::compute_execution_fee`].
    pub fn compute_min_fee(&self, size: usize, reference_script_bytes: u64) -> Coin {
        self.fee_per_byte
            .saturating_mul(get_charged_size(size))
            .saturating_add(self.fee_constant)
            .saturating_add(self.compute_reference_script_fee(reference_script_bytes))
    }

    /// Returns the price of the execution `units` that a transaction's redeemers declare.
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "each price is at most MAX_PRICE, so the sum fits 128 bits"
    )]
    pub fn compute_execution_fee(&self, units: ExUnits) -> Coin {
        let numerator = self.execution.as_ref().map_or(0, |execution| {
            u128::from(units.memory) * u128::from(execution.memory_price)
                + u128::from(units.steps) * u128::from(execution.step_price)
        });
        Coin::try_from(numerator.div_ceil(EX_UNIT_PRICE_DENOMINATOR.into())).unwrap_or(Coin::MAX)
    }

    /// Returns the least fee of a transaction with `work`. It exceeds Cardano's minimum fee only
    /// if the transaction reads far more bytes than it has.
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "valid parameters have a positive `work_per_fee_byte`"
    )]
    pub fn compute_work_fee(&self, work: Work) -> Coin {
        let byte_count = self
            .execution
            .as_ref()
            .map_or(0, |execution| work / execution.work_per_fee_byte);
        self.fee_per_byte.saturating_mul(byte_count)
    }

    #[expect(
        clippy::arithmetic_side_effects,
        reason = "`denominator` is positive and at most `total`, which saturates first"
    )]
    fn compute_reference_script_fee(&self, mut remaining_bytes: u64) -> Coin {
        // `total` and `price` are numerators over the common `denominator`.
        let (mut total, mut denominator) = (Saturating(0u128), 1u128);
        let mut price = Saturating(u128::from(self.fee_per_reference_script_byte));
        while remaining_bytes > 0 && price.0 > 0 {
            let tier_bytes = remaining_bytes.min(REFERENCE_SCRIPT_TIER_BYTES);
            remaining_bytes -= tier_bytes;
            total = (total + price * Saturating(tier_bytes.into())) * Saturating(5);
            if total.0 == u128::MAX {
                return Coin::MAX;
            }
            denominator *= 5;
            price *= 6;
        }
        Coin::try_from(total.0 / denominator).unwrap_or(Coin::MAX)
    }
}

/// Cardano's size of a transaction excludes the one-byte `is_valid` flag.
fn get_charged_size(size: usize) -> u64 {
    size.saturating_sub(1) as u64
}

pub fn check_size_and_fee(
    resolved: &ResolvedTransaction<'_>,
    parameters: &LedgerParameters,
    version: ProtocolVersion,
    work: Work,
) -> Result<(), TransactionError> {
    let transaction = resolved.transaction;
    // Cardano counts one byte for the array header, however it is encoded.
    let size = match version.rules().has_canonical_sizes {
        true => usize::from(transaction.content_bytes) + 2,
        false => transaction.size(),
    };
    let (actual, maximum) = (get_charged_size(size), parameters.max_transaction_bytes);
    if actual > maximum {
        return Err(TransactionError::TooLarge { actual, maximum });
    }
    let script_bytes = resolved
        .iter_reference_scripts()
        .map(|script| script.bytes.len() as u64)
        .sum();
    if transaction.is_valid() && script_bytes > parameters.max_reference_script_bytes {
        return Err(TransactionError::ReferenceScriptsTooLarge {
            actual: script_bytes,
            maximum: parameters.max_reference_script_bytes,
        });
    }
    let minimum = parameters
        .compute_min_fee(size, script_bytes)
        .saturating_add(parameters.compute_execution_fee(transaction.get_execution_units()))
        .max(parameters.compute_work_fee(work));
    if transaction.fee() < minimum {
        return Err(TransactionError::FeeTooSmall {
            actual: transaction.fee(),
            minimum,
        });
    }
    Ok(())
}
