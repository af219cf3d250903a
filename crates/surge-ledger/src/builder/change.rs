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
        // The largest amount has the longest encoding.
        let mut half = Value {
            coin: Coin::MAX,
            assets: change.assets.split_off(&median),
        };
        outputs.extend(split_off_outputs(&mut half, address, parameters));
        half.coin = parameters.compute_min_coin(&Output::new(address, &half));
        outputs.push(Output::new(address, &half));
    }
    outputs
}
