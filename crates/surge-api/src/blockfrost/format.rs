//! Values that several of Blockfrost's responses contain.

use std::collections::BTreeMap;

use bech32::{Bech32, Hrp};
use serde::Serialize;
use surge_consensus::ChainConfig;
use surge_crypto::{Hash28, Hash32};
use surge_ledger::{Address, AssetId, Output, OutputReference, Slot, TransactionId};

use crate::scripts::get_inline_datum;
use crate::state::to_unix_ms;

/// Returns the start of `slot` in Unix seconds.
pub fn get_slot_time(config: &ChainConfig, slot: Slot) -> u64 {
    to_unix_ms(config.get_slot_start(slot)) / 1_000
}

pub fn encode_bech32(prefix: &str, hash: &[u8]) -> String {
    bech32::encode::<Bech32>(Hrp::parse_unchecked(prefix), hash)
        .expect("a hash is within bech32's length limit")
}

#[derive(Serialize)]
pub struct Amount {
    unit: String,
    quantity: String,
}

impl Amount {
    /// Without `asset`, the unit is lovelace.
    pub fn new(asset: Option<&AssetId>, quantity: u128) -> Self {
        Self {
            unit: asset.map_or("lovelace".into(), AssetId::to_string),
            quantity: quantity.to_string(),
        }
    }
}

/// A page has a hundred of these, for which a `serde_json::Value` is too slow.
#[derive(Serialize)]
pub struct OutputDescription {
    address: Address,
    tx_hash: TransactionId,
    tx_index: u16,
    output_index: u16,
    amount: Vec<Amount>,
    data_hash: Option<Hash32>,
    inline_datum: Option<String>,
    reference_script_hash: Option<Hash28>,
}

/// Returns the total of `outputs` for each unit, lovelace first.
pub fn sum_amounts(outputs: impl IntoIterator<Item = Output>) -> Vec<Amount> {
    let mut totals = BTreeMap::<Option<AssetId>, u128>::from([(None, 0)]);
    for output in outputs {
        let assets = output.value().assets.into_iter();
        for (asset, quantity) in assets
            .map(|(asset, quantity)| (Some(asset), quantity))
            .chain([(None, output.coin())])
        {
            *totals.entry(asset).or_default() += u128::from(quantity);
        }
    }
    let amounts = (totals.iter()).map(|(asset, quantity)| Amount::new(asset.as_ref(), *quantity));
    amounts.collect()
}

pub fn describe_output(reference: &OutputReference, output: &Output) -> OutputDescription {
    OutputDescription {
        address: output.address(),
        tx_hash: reference.transaction_id,
        tx_index: reference.index,
        output_index: reference.index,
        amount: sum_amounts([output.clone()]),
        data_hash: output.datum().map(|datum| datum.hash()),
        inline_datum: get_inline_datum(output).map(hex::encode),
        reference_script_hash: output.reference_script_hash(),
    }
}
