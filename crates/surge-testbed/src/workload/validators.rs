//! The validators of the example exchange, and the rows that a load needs in order to run them.

use std::{collections::BTreeMap, sync::LazyLock};

use anyhow::{Result, ensure};
use surge_crypto::Hash28;
use surge_ledger::{Address, Credential, Language, Script, TEST_NETWORK_ID};

use super::row::{Row, RowKind, RowTable};

const BLUEPRINT: &str = include_str!("../../../../examples/exchange/contracts/plutus.json");
/// Time in which the deployment and a position must land, before a row uses them.
pub(super) const SETUP_LEAD_MS: u32 = 20_000;
const PRICE_INTERVAL_MS: u32 = 1_000;
/// Least time from a price until a liquidation that reads it.
pub(super) const REACTION_TIME_MS: u32 = 100;

pub(super) static ORDER_VALIDATOR: LazyLock<Validator> =
    LazyLock::new(|| Validator::from_blueprint("order", 0));
pub(super) static POSITION_VALIDATOR: LazyLock<Validator> =
    LazyLock::new(|| Validator::from_blueprint("position", 1));
pub(super) static POOL_VALIDATOR: LazyLock<Validator> =
    LazyLock::new(|| Validator::from_blueprint("pool", 2));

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

    /// Returns its address in one market, whose stake part is the key hash of that market's batcher.
    pub fn get_market_address(&self, batcher: Hash28) -> Address {
        Address::new(
            TEST_NETWORK_ID,
            self.address.payment_credential(),
            Some(Credential::Key(batcher)),
        )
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
        check_setup_lead(row, "load.use_validators")?;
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

/// Fails if `row` is due before the validators, which the scenario's `key` asks for, are deployed.
pub(super) fn check_setup_lead(row: &Row, key: &str) -> Result<()> {
    ensure!(
        row.offset_ms >= SETUP_LEAD_MS,
        "a row of the kind {} is at {} ms, but {key} needs the first {SETUP_LEAD_MS} ms to deploy the validators",
        row.kind,
        row.offset_ms
    );
    Ok(())
}
