//! Conservation of lovelace and of every native asset.
//!
//! Sums have 128 bits, which the 64-bit quantities of one transaction cannot overflow.

use super::ResolvedTransaction;
use crate::stake::StakeFlows;
use crate::value::{self, AssetEntry};
use crate::{Output, TransactionError};

#[expect(
    clippy::arithmetic_side_effects,
    reason = "the sums and products of 64-bit amounts have 128 bits"
)]
pub fn check_balance(
    resolved: &ResolvedTransaction<'_>,
    created: &[Output],
    flows: StakeFlows,
) -> Result<(), TransactionError> {
    let transaction = resolved.transaction;
    let consumed = sum_coins(&resolved.spent) + flows.released;
    let produced = sum_coins(created) + u128::from(transaction.fee()) + flows.deposited;
    if consumed != produced {
        return Err(TransactionError::CoinNotConserved { consumed, produced });
    }
    check_asset_balance(&resolved.spent, &transaction.extras().mint, created)
}

pub fn sum_coins(outputs: &[Output]) -> u128 {
    outputs.iter().map(|output| u128::from(output.coin())).sum()
}

#[expect(
    clippy::arithmetic_side_effects,
    clippy::indexing_slicing,
    reason = "a quantity has 65 of its 128 bits, and no chunk is empty"
)]
pub fn check_asset_balance(
    spent: &[Output],
    mint: &[u8],
    created: &[Output],
) -> Result<(), TransactionError> {
    let mut entries = Vec::new();
    value::visit_assets(mint, |entry| entries.push(entry));
    for output in spent {
        output.visit_assets(|entry| entries.push(entry));
    }
    for output in created {
        output.visit_assets(|entry| {
            entries.push(AssetEntry {
                quantity: -entry.quantity,
                ..entry
            })
        });
    }
    entries.sort_unstable();
    for group in entries.chunk_by(|left, right| left.key == right.key) {
        let difference = group.iter().map(|entry| entry.quantity).sum();
        if difference != 0 {
            return Err(TransactionError::AssetNotConserved {
                asset: group[0].to_asset_id(),
                difference,
            });
        }
    }
    Ok(())
}
