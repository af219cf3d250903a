//! The validators of the example exchange, and the rows that a load needs in order to run them.

use std::{collections::BTreeMap, sync::LazyLock};

use anyhow::{Result, ensure};
use surge_ledger::{Address, Credential, Language, Script, TEST_NETWORK_ID};

use super::row::{Row, RowKind, RowTable};

const BLUEPRINT: &str = include_str!("../../../../examples/exchange/contracts/plutus.json");
/// Time in which the deployment and a position must land, before a row uses them.
const SETUP_LEAD_MS: u32 = 20_000;
const PRICE_INTERVAL_MS: u32 = 1_000;
/// Least time from a price until a liquidation that reads it.
const REACTION_TIME_MS: u32 = 100;

pub(super) static ORDER_VALIDATOR: LazyLock<Validator> =
    LazyLock::new(|| Validator::from_blueprint("order", 0));
pub(super) static POSITION_VALIDATOR: LazyLock<Validator> =
    LazyLock::new(|| Validator::from_blueprint("position", 1));

pub(super) struct Validator {
    bytes: Vec<u8>,
    pub address: Address,
    /// Index of the deployment's output that has it as a reference script.
    pub output_index: usize,
}

impl Validator {
    fn from_blueprint(name: &str, output_index: usize) -> Self {
        let decode_script = || {
            let blueprint: serde_json::Value = serde_json::from_str(BLUEPRINT).ok()?;
            let title = format!("{name}.{name}.spend");
            let mut entries = blueprint["validators"].as_array()?.iter();
            hex::decode(entries.find(|entry| entry["title"] == title)?["compiledCode"].as_str()?)
                .ok()
        };
        let bytes = decode_script().expect("the blueprint has the validator");
        let credential = Credential::Script(Script::from_plutus(Language::V3, &bytes).hash());
        Self {
            bytes,
            address: Address::new(TEST_NETWORK_ID, credential, None),
            output_index,
        }
    }

    pub fn get_script(&self) -> Script<'_> {
        Script::from_plutus(Language::V3, &self.bytes)
    }
}

/// Adds the deployment, and the position and the price of each liquidation. A market's liquidations
/// move to the entry nodes of its oracle, where they can read a price that is still pending.
pub(super) fn insert_setup_rows(table: &mut RowTable) -> Result<()> {
    let (mut deployment, mut positions) = (None, Vec::new());
    let (mut prices, mut oracle_entry_sets) = (BTreeMap::new(), BTreeMap::new());
    let derive_row = |row: &Row, kind, offset_ms| Row {
        kind,
        offset_ms,
        size_bytes: 1,
        ..*row
    };
    for row in table.rows.iter_mut().filter(|row| {
        matches!(
            row.kind,
            RowKind::Cancel | RowKind::Settle | RowKind::Liquidation
        )
    }) {
        ensure!(
            row.offset_ms >= SETUP_LEAD_MS,
            "a {} row is at {} ms, but load.use_validators needs the first {SETUP_LEAD_MS} ms to deploy the validators",
            row.kind,
            row.offset_ms
        );
        deployment.get_or_insert(derive_row(row, RowKind::Deployment, 0));
        if row.kind == RowKind::Liquidation {
            row.entry_set = *oracle_entry_sets.entry(row.market).or_insert(row.entry_set);
            positions.push(derive_row(
                row,
                RowKind::Position,
                row.offset_ms - SETUP_LEAD_MS,
            ));
            let price_ms =
                (row.offset_ms - REACTION_TIME_MS) / PRICE_INTERVAL_MS * PRICE_INTERVAL_MS;
            let price = prices.entry((row.market, price_ms)).or_insert(derive_row(
                row,
                RowKind::Price,
                price_ms,
            ));
            // The price expires with its transaction's TTL, and no earlier than its readers.
            price.ttl_s = price
                .ttl_s
                .max(row.ttl_s + (row.offset_ms - price_ms).div_ceil(1_000));
        }
    }
    table.rows.extend(
        deployment
            .into_iter()
            .chain(positions)
            .chain(prices.into_values()),
    );
    table.rows.sort_by_key(|row| row.offset_ms);
    Ok(())
}

/// Returns whether the sender of `liquidation` has had time to see `price`.
pub(super) fn is_price_visible(price: &Row, liquidation: &Row) -> bool {
    price.offset_ms + REACTION_TIME_MS <= liquidation.offset_ms
}
