//! Collateral pays for a transaction whose script fails.

use super::{ResolvedTransaction, balance};
use crate::plutus::PlutusFields;
use crate::{Credential, ExecutionParameters, PlutusError};

#[expect(
    clippy::arithmetic_side_effects,
    reason = "the sums and products of 64-bit amounts have 128 bits"
)]
pub fn check_collateral(
    resolved: &ResolvedTransaction<'_>,
    fields: &PlutusFields,
    parameters: &ExecutionParameters,
) -> Result<(), PlutusError> {
    let (collateral, returned) = (&resolved.collateral, fields.collateral_return.as_slice());
    let (actual, maximum) = (collateral.len() as u64, parameters.max_collateral_inputs);
    if actual > maximum {
        return Err(PlutusError::TooManyCollateralInputs { actual, maximum });
    }
    if fields.redeemers.is_empty() {
        return if fields.is_valid {
            Ok(())
        } else {
            Err(PlutusError::NoScriptFailed)
        };
    }
    if collateral.is_empty() {
        return Err(PlutusError::NoCollateral);
    }
    for (reference, output) in fields.collateral.iter().zip(collateral) {
        if let Credential::Script(_) = output.payment_credential() {
            return Err(PlutusError::CollateralLockedByScript(*reference));
        }
    }
    balance::check_asset_balance(collateral, &[], returned)
        .or(Err(PlutusError::CollateralAssetsNotReturned))?;
    let actual =
        balance::sum_coins(collateral).cast_signed() - balance::sum_coins(returned).cast_signed();
    let minimum = (u128::from(resolved.transaction.fee())
        * u128::from(parameters.collateral_percent))
    .div_ceil(100);
    if actual < minimum.cast_signed() {
        return Err(PlutusError::InsufficientCollateral { actual, minimum });
    }
    match fields.total_collateral {
        Some(declared) if i128::from(declared) != actual => {
            Err(PlutusError::TotalCollateralMismatch { declared, actual })
        }
        _ => Ok(()),
    }
}
