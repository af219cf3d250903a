//! The keys of a load and its genesis outputs.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use itertools::Itertools;
use rayon::prelude::*;
use surge_crypto::{Hash28, Hash32, ed25519};
use surge_ledger::{
    Address, AssetId, Coin, Credential, GenesisOutput, LedgerParameters, Output, OutputReference,
    TEST_NETWORK_ID, Value,
};

use super::{
    ExchangeConfig, LoadConfig, MAX_REVISION,
    row::{Row, RowKind},
    row_groups::RowGroups,
};

/// A trader has enough outputs never to spend its change sooner than this. An open-loop load
/// cannot wait for a transaction to land, and the change may next be spent at another node.
const CHANGE_MATURITY_MS: u32 = 60_000;
/// Covers the minimum coin of any output that the load creates without a reference script.
pub(super) const MIN_OUTPUT_COIN: Coin = 3_000_000;
pub(super) const REFERENCE_SCRIPT_COIN: Coin = 10_000_000;
/// What the order validator demands for an order's token.
pub(super) const ORDER_PRICE: Coin = 1_000_000;

/// Upper bound on the stablecoins of one payment.
pub(super) const MAX_STABLECOIN_PAYMENT: u64 = 5_000_000_000;

const MAX_SCRIPT_FEE: Coin = 2_000_000;
const OUTPUTS_PER_IDLE_ACCOUNT: usize = 1_000;

/// A key and the genesis entries that it owns.
#[derive(Debug)]
pub(super) struct Account {
    pub key: ed25519::SecretKey,
    pub key_hash: Hash28,
    pub address: Address,
    genesis_entries: Range<usize>,
}

#[derive(Debug)]
pub(super) struct Funds {
    pub genesis_outputs: Vec<GenesisOutput>,
    pub traders: BTreeMap<u32, Account>,
    /// By trader: how many of its genesis outputs each of its wallets has.
    pub wallet_output_counts: BTreeMap<u32, [usize; 2]>,
    /// By market. Each owns that market's pool output.
    pub batchers: BTreeMap<u32, Account>,
    /// By market. Each owns one position per row that spends one.
    pub liquidators: BTreeMap<u32, Account>,
    /// By market. Each is its oracle, borrower and lender, and owns one output per setup row.
    pub operators: BTreeMap<u32, Account>,
    /// By key hash: an output that no row spends, for those who run the order validator.
    pub collateral: BTreeMap<Hash28, OutputReference>,
    /// The coin of a payment, order or position. It can pay the largest fee of the load.
    pub unit_coin: Coin,
    /// The coin with which a batcher of `[load.exchange]` opens its pool. It can buy every order.
    pub pool_coin: Coin,
    pub token: AssetId,
    /// Without padding, each output of a trader holds it.
    pub stablecoin: AssetId,
}

impl Funds {
    pub fn new(rows: &[Row], groups: RowGroups, seed: u64, config: &LoadConfig) -> Self {
        let parameters = LedgerParameters::default();
        let max_fee_percent = rows
            .iter()
            .map(|row| row.compute_fee_percent(MAX_REVISION))
            .chain(
                config
                    .exchange
                    .as_ref()
                    .map(ExchangeConfig::get_settlement_fee_percent),
            )
            .map(u64::from)
            .max()
            .unwrap_or(0);
        let max_size = rows
            .iter()
            .map(|row| usize::from(row.size_bytes))
            .max()
            .unwrap_or(0);
        let script_fee = MAX_SCRIPT_FEE * u64::from(rows.iter().any(|row| row.kind.needs_plutus()));
        let unit_coin = MIN_OUTPUT_COIN
            + (parameters.compute_min_fee(max_size + 1_000, 0) + script_fee) * max_fee_percent / 50;
        let use_count = rows
            .last()
            .map_or(0, |row| u64::from(row.offset_ms / CHANGE_MATURITY_MS))
            + 2;
        let token = AssetId {
            policy: Hash28::digest(b"surge/load/token"),
            name: b"SURGE".to_vec(),
        };
        let mut trader_value = Value::from_coin(2 * unit_coin * use_count);
        if rows.iter().any(|row| row.kind == RowKind::Order) {
            trader_value = trader_value.with_asset(token.clone(), use_count);
        }

        let stablecoin = AssetId {
            policy: Hash28::digest(b"surge/load/stablecoin"),
            name: b"USD".to_vec(),
        };
        if !config.padding {
            trader_value =
                trader_value.with_asset(stablecoin.clone(), MAX_STABLECOIN_PAYMENT * use_count);
        }
        let keys = KeyDerivation {
            seed,
            has_stake_credentials: !config.padding,
        };

        let mut market_counts: BTreeMap<u32, usize> = BTreeMap::new();
        for row in rows.iter().filter(|row| row.kind != RowKind::Transfer) {
            *market_counts.entry(row.market.into()).or_default() +=
                usize::from(row.kind.spends_position());
        }
        let fill_coin = (unit_coin + ORDER_PRICE) * u64::from(config.use_validators);
        let settlement_coin: Coin = rows
            .iter()
            .filter(|row| row.kind.spends_pool_output())
            .map(|row| unit_coin + fill_coin * row.count_settled_orders() as u64)
            .sum();
        let order_count = rows.iter().filter(|row| row.kind == RowKind::Order).count() as u64;
        let pool_coin = MIN_OUTPUT_COIN + ORDER_PRICE * order_count;
        // A batcher of the exchange may settle each order by itself.
        let exchange_coin =
            (pool_coin + unit_coin * order_count) * u64::from(config.exchange.is_some());
        let pool_value = Value::from_coin(unit_coin + settlement_coin + exchange_coin);
        let setup_counts = rows
            .iter()
            .filter(|row| row.kind.is_setup())
            .counts_by(|row| u32::from(row.market));
        let operator_value = Value::from_coin(2 * unit_coin + 3 * REFERENCE_SCRIPT_COIN)
            .with_asset(token.clone(), 1);
        let pool_counts = market_counts.keys().map(|&market| (market, 1)).collect();

        let wallet_output_counts = count_wallet_outputs(rows, groups);
        let trader_counts = wallet_output_counts
            .iter()
            .map(|(&trader, counts)| (trader, counts.iter().sum()));

        let mut outputs = config.leading_outputs.clone();
        let idle_count = config.idle_output_count;
        let idle_counts = (0..idle_count)
            .step_by(OUTPUTS_PER_IDLE_ACCOUNT)
            .map(|first| {
                (
                    first,
                    OUTPUTS_PER_IDLE_ACCOUNT.min((idle_count - first) as usize),
                )
            });
        create_accounts(
            &mut outputs,
            keys,
            "idle",
            idle_counts.collect(),
            &Value::from_coin(MIN_OUTPUT_COIN),
        );
        let mut funds = Self {
            traders: create_accounts(
                &mut outputs,
                keys,
                "trader",
                trader_counts.collect(),
                &trader_value,
            ),
            batchers: create_accounts(&mut outputs, keys, "batcher", pool_counts, &pool_value),
            liquidators: create_accounts(
                &mut outputs,
                keys,
                "liquidator",
                market_counts,
                &Value::from_coin(unit_coin),
            ),
            operators: create_accounts(
                &mut outputs,
                keys,
                "operator",
                setup_counts.into_iter().collect(),
                &operator_value,
            ),
            collateral: BTreeMap::new(),
            genesis_outputs: outputs,
            wallet_output_counts,
            unit_coin,
            pool_coin,
            token,
            stablecoin,
        };
        if config.exchange.is_some() {
            rows.iter()
                .filter(|row| row.kind == RowKind::Order)
                .for_each(|row| {
                    funds.add_collateral(&Row {
                        kind: RowKind::Settle,
                        ..*row
                    })
                });
        }
        if config.runs_validators() {
            rows.iter()
                .filter(|row| matches!(row.kind, RowKind::Cancel | RowKind::Settle))
                .for_each(|row| funds.add_collateral(row));
        }
        funds
    }

    /// Gives the signer of `row` a collateral output, unless it has one.
    fn add_collateral(&mut self, row: &Row) {
        let signer = self.get_signer(row);
        if !self.collateral.contains_key(&signer.key_hash) {
            let (key_hash, value) = (signer.key_hash, Value::from_coin(self.unit_coin));
            let entry = GenesisOutput::new(signer.address.clone(), value, 1);
            let outputs = entry.iter_outputs(self.genesis_outputs.len());
            self.collateral
                .extend(outputs.map(|(reference, _)| (key_hash, reference)));
            self.genesis_outputs.push(entry);
        }
    }

    pub fn get_signer(&self, row: &Row) -> &Account {
        match row.kind {
            RowKind::Settle | RowKind::Chain | RowKind::Withdrawal | RowKind::Certificate => {
                &self.batchers[&row.market.into()]
            }
            RowKind::Liquidation
            | RowKind::DoubleSpend
            | RowKind::Costly
            | RowKind::Failing
            | RowKind::Forfeiture => &self.liquidators[&row.market.into()],
            RowKind::Deployment | RowKind::Position | RowKind::Price => {
                &self.operators[&row.market.into()]
            }
            RowKind::Transfer | RowKind::Order | RowKind::Cancel | RowKind::Endorsement => {
                &self.traders[&row.trader]
            }
        }
    }

    pub fn iter_genesis_outputs(
        &self,
        account: &Account,
    ) -> impl Iterator<Item = (OutputReference, Output)> + use<'_> {
        account
            .genesis_entries
            .clone()
            .flat_map(|index| self.genesis_outputs[index].iter_outputs(index))
    }
}

/// Returns how many genesis outputs each wallet needs in order to spend only mature change.
fn count_wallet_outputs(rows: &[Row], groups: RowGroups) -> BTreeMap<u32, [usize; 2]> {
    let trader_count = rows
        .iter()
        .map(|row| row.trader as usize + 1)
        .max()
        .unwrap_or(0);
    let mut wallets: Vec<Option<[VecDeque<u32>; 2]>> = vec![None; trader_count];
    for row in rows {
        let change_times =
            &mut wallets[row.trader as usize].get_or_insert_default()[groups.get_wallet_index(row)];
        if row.kind.spends_pool_output() || row.kind.spends_position() {
            continue;
        }
        change_times.pop_front_if(|time| *time + CHANGE_MATURITY_MS <= row.offset_ms);
        change_times.push_back(row.offset_ms);
    }
    (0..)
        .zip(wallets)
        .filter_map(|(trader, wallet)| Some((trader, wallet?.map(|times| times.len()))))
        .collect()
}

#[derive(Clone, Copy)]
struct KeyDerivation {
    seed: u64,
    has_stake_credentials: bool,
}

/// Derives one account per entry of `output_counts`, and appends that many outputs of `value`.
fn create_accounts(
    outputs: &mut Vec<GenesisOutput>,
    KeyDerivation {
        seed,
        has_stake_credentials,
    }: KeyDerivation,
    role: &str,
    output_counts: BTreeMap<u32, usize>,
    value: &Value,
) -> BTreeMap<u32, Account> {
    let derive_account = |(index, output_count): (u32, usize)| {
        let key_seed = Hash32::digest_parts(
            "surge/load/key",
            &[&seed.to_le_bytes(), role.as_bytes(), &index.to_le_bytes()],
        );
        (
            index,
            output_count,
            ed25519::SecretKey::from_seed(&key_seed.0),
        )
    };
    let keys: Vec<_> = output_counts.into_par_iter().map(derive_account).collect();
    let accounts = keys.into_iter().map(|(index, output_count, key)| {
        let key_hash = key.public_key().hash();
        // No row uses a stake key, so any hash serves.
        let stake = has_stake_credentials.then(|| Credential::Key(Hash28::digest(&key_hash.0)));
        let address = Address::new(TEST_NETWORK_ID, Credential::Key(key_hash), stake);
        let first_entry = outputs.len();
        let counts = (0..output_count)
            .step_by(u16::MAX.into())
            .map(|done| u16::try_from(output_count - done).unwrap_or(u16::MAX));
        outputs
            .extend(counts.map(|count| GenesisOutput::new(address.clone(), value.clone(), count)));
        (
            index,
            Account {
                key_hash,
                key,
                address,
                genesis_entries: first_entry..outputs.len(),
            },
        )
    });
    accounts.collect()
}
