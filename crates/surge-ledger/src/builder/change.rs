//! Distributes change whose assets do not fit one output.

use crate::{Address, Coin, LedgerParameters, Output, Value};

/// Moves assets from `change` to outputs with the minimum lovelace, until every value fits
/// `max_value_bytes`.
pub fn split_off_outputs(
    change: &mut Value,
    address: &Address,
    parameters: &LedgerParameters,
) -> Vec<Output> {
    let mut outputs = Vec::new();
    while change.assets.len() > 1
        && Output::new(address, change).value_size() > parameters.max_value_bytes
        && let Some(median) = change.assets.keys().nth(change.assets.len() / 2).cloned()
    {
        let half = Value {
            coin: 0,
            assets: change.assets.split_off(&median),
        };
        outputs.extend(create_asset_outputs(half, address, parameters));
    }
    outputs
}

/// Returns outputs that hold the assets of `value`, each with the minimum lovelace.
pub fn create_asset_outputs(
    mut value: Value,
    address: &Address,
    parameters: &LedgerParameters,
) -> Vec<Output> {
    // The largest amount has the longest encoding.
    value.coin = Coin::MAX;
    let mut outputs = split_off_outputs(&mut value, address, parameters);
    value.coin = parameters.compute_min_coin(&Output::new(address, &value));
    outputs.push(Output::new(address, &value));
    outputs
}

/// Returns the sum of `values` with each asset's quantity saturated at 64 bits, and values with the
/// quantities beyond that. Returns `None` if the lovelace overflows.
pub fn sum_with_excess(values: Vec<Value>) -> Option<(Value, Vec<Value>)> {
    let (mut sum, mut excess_values) = (Value::default(), Vec::new());
    for value in values {
        sum.coin = sum.coin.checked_add(value.coin)?;
        let mut excess = Value::default();
        for (asset, quantity) in value.assets {
            let previous = sum.get_quantity(&asset);
            let remaining_capacity = u64::MAX.abs_diff(previous);
            sum = sum.with_asset(asset.clone(), previous.saturating_add(quantity));
            excess = excess.with_asset(asset, quantity.saturating_sub(remaining_capacity));
        }
        if !excess.assets.is_empty() {
            excess_values.push(excess);
        }
    }
    Some((sum, excess_values))
}
