//! Turns rows into transactions, keeping the wallets and order books that they imply.

use std::{
    collections::{HashMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use surge_consensus::{ChainConfig, ChainRule, Timestamp};
use surge_crypto::codec;
use surge_ledger::{
    Address, Credential, Datum, NativeScript, Output, OutputReference, TEST_NETWORK_ID,
    TransactionBuilder, TransactionId, UnsignedTransaction, Value,
};

use super::{
    Workload,
    funds::Account,
    row::{Row, RowKind},
};

/// Received payments that one transfer merges into its change. Merging bounds the UTxO set.
const MAX_MERGED_RECEIPT_COUNT: usize = 2;
/// Settlements of a market that a refusal can still undo.
const MAX_POOL_HISTORY_COUNT: usize = 1_024;
/// A prime. The row this many times further on names a transfer's recipient, so that traders
/// receive as often as they send.
const RECIPIENT_STRIDE: usize = 2_654_435_761;
const MIN_SIGNATURES_PER_THREAD: usize = 8;

/// One row, ready to send.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoadItem {
    pub row_index: usize,
    pub offset_ms: u64,
    pub kind: RowKind,
    pub submissions: Vec<LoadSubmission>,
}

/// One transaction for one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoadSubmission {
    pub entry_node: usize,
    pub transaction_id: TransactionId,
    pub bytes: Bytes,
}

/// An output that exists unless the row that creates it is refused.
#[derive(Clone)]
struct ExpectedOutput {
    reference: OutputReference,
    output: Output,
    /// `None` for a genesis output.
    row_index: Option<u32>,
}

#[derive(Default)]
struct Wallet {
    /// Oldest first: change, and the input to use instead if its row is refused.
    outputs: VecDeque<(ExpectedOutput, Option<Box<ExpectedOutput>>)>,
    receipts: VecDeque<ExpectedOutput>,
}

struct Market {
    /// Oldest first, with each order's trader.
    open_orders: VecDeque<(u32, ExpectedOutput)>,
    /// The recent pool outputs, oldest first.
    pool_history: VecDeque<ExpectedOutput>,
    positions: Vec<ExpectedOutput>,
}

struct UnsignedRow<'a> {
    row_index: usize,
    signer: &'a Account,
    /// One per entry node for a double spend, and otherwise one.
    transactions: Vec<UnsignedTransaction>,
}

/// Iterates over the rows of a [`Workload`] as signed transactions.
pub struct LoadGenerator<'a> {
    workload: &'a Workload,
    config: ChainConfig,
    load_start: Timestamp,
    is_selected: Box<dyn Fn(usize) -> bool + Send + Sync + 'a>,
    /// The index of the row that is built next.
    row_index: usize,
    is_refused: Vec<bool>,
    wallets: HashMap<u32, Wallet>,
    markets: HashMap<u16, Market>,
}

impl<'a> LoadGenerator<'a> {
    pub(super) fn new(workload: &'a Workload, config: &ChainConfig, load_start: Timestamp) -> Self {
        Self {
            workload,
            config: config.clone(),
            load_start,
            is_selected: Box::new(|_| true),
            row_index: 0,
            is_refused: vec![false; workload.row_count()],
            wallets: HashMap::new(),
            markets: HashMap::new(),
        }
    }

    /// Signs and returns only the rows whose first entry node `is_selected` accepts.
    pub fn set_filter(&mut self, is_selected: impl Fn(usize) -> bool + Send + Sync + 'a) {
        self.is_selected = Box::new(is_selected);
    }

    /// Returns the remaining rows with an offset below `end_ms`, signed in parallel.
    pub fn generate_until(&mut self, end_ms: u64) -> Vec<LoadItem> {
        let workload = self.workload;
        let rows: Vec<_> = std::iter::from_fn(|| self.build_next_row(end_ms)).collect();
        rows.into_par_iter()
            .with_min_len(MIN_SIGNATURES_PER_THREAD)
            .map(|row| row.sign(workload))
            .collect()
    }

    /// Makes later rows avoid the outputs of a row that no node admitted, as a wallet would.
    pub fn report_refusal(&mut self, row_index: usize) {
        self.is_refused[row_index] = true;
        let row = &self.workload.table.rows[row_index];
        if row.kind == RowKind::Settle {
            let history = &mut self.get_market(row.market).pool_history;
            let position = history
                .iter()
                .position(|output| output.row_index == Some(row_index as u32));
            history.truncate(position.map_or(usize::MAX, |position| position.max(1)));
        }
    }

    fn build_next_row(&mut self, end_ms: u64) -> Option<UnsignedRow<'a>> {
        let Workload { table, funds } = self.workload;
        loop {
            let row_index = self.row_index;
            let row = table
                .rows
                .get(row_index)
                .filter(|row| u64::from(row.offset_ms) < end_ms)?;
            let entry_nodes = &table.entry_sets[row.entry_set as usize];
            let signer = match row.kind {
                RowKind::Settle => &funds.batchers[&row.market.into()],
                RowKind::Liquidation | RowKind::DoubleSpend => {
                    &funds.liquidators[&row.market.into()]
                }
                _ => &funds.traders[&row.trader],
            };
            let transactions = match row.kind {
                RowKind::Transfer => vec![self.build_transfer(row, signer)],
                RowKind::Order => vec![self.build_order(row, signer)],
                RowKind::Cancel => vec![self.build_cancellation(row, signer)],
                RowKind::Settle => vec![self.build_settlement(row, signer)],
                RowKind::Liquidation => vec![self.build_liquidation(row, signer)],
                RowKind::DoubleSpend => self.build_double_spend(row, signer, entry_nodes.len()),
            };
            self.row_index += 1;
            if (self.is_selected)(entry_nodes[0].into()) {
                return Some(UnsignedRow {
                    row_index,
                    signer,
                    transactions,
                });
            }
        }
    }

    fn build_transfer(&mut self, row: &Row, trader: &Account) -> UnsignedTransaction {
        let Workload { table, funds } = self.workload;
        let recipient =
            table.rows[(self.row_index + 1) * RECIPIENT_STRIDE % table.rows.len()].trader;
        let payment = Output::new(
            &funds.traders[&recipient].address,
            &Value::from_coin(funds.unit_coin),
        );
        let receipts =
            std::iter::from_fn(|| self.take_mature_receipt(row)).take(MAX_MERGED_RECEIPT_COUNT);
        let builder = receipts.fold(TransactionBuilder::new().add_output(payment), add_input);
        let (transaction, payment) = self.fund_from_wallet(row, trader, builder);
        self.get_wallet(recipient).receipts.push_back(payment);
        transaction
    }

    fn build_order(&mut self, row: &Row, trader: &Account) -> UnsignedTransaction {
        let funds = &self.workload.funds;
        let script_hash = self.create_order_script(row.trader, row.market).hash();
        let address = Address::new(TEST_NETWORK_ID, Credential::Script(script_hash), None);
        let value = Value::from_coin(funds.unit_coin).with_asset(funds.token.clone(), 1);
        let datum = codec::encode(&(row.market, row.trader, row.offset_ms));
        let order = Output::with_attachments(&address, &value, Some(Datum::Inline(&datum)), None)
            .expect("a list of integers is valid Plutus data");
        let (transaction, order) =
            self.fund_from_wallet(row, trader, TransactionBuilder::new().add_output(order));
        self.get_market(row.market)
            .open_orders
            .push_back((row.trader, order));
        transaction
    }

    /// A trader without an open order in the market sends a transfer of the same size instead.
    fn build_cancellation(&mut self, row: &Row, trader: &Account) -> UnsignedTransaction {
        let Some((_, order)) = self.take_order(row.market, |orders| {
            orders.iter().rposition(|(owner, _)| *owner == row.trader)
        }) else {
            return self.build_transfer(row, trader);
        };
        let builder =
            TransactionBuilder::new().add_script(self.create_order_script(row.trader, row.market));
        let (transaction, outputs) = self.balance(row, trader, add_input(builder, order));
        self.get_wallet(row.trader).receipts.extend(outputs);
        transaction
    }

    fn build_settlement(&mut self, row: &Row, batcher: &Account) -> UnsignedTransaction {
        let pool = self.get_market(row.market).pool_history.back().cloned();
        let mut builder = pool.into_iter().fold(TransactionBuilder::new(), add_input);
        for _ in 0..row.count_settled_orders() {
            let Some((trader, order)) = self.take_order(row.market, |_| Some(0)) else {
                break;
            };
            builder =
                add_input(builder, order).add_script(self.create_order_script(trader, row.market));
        }
        let (transaction, outputs) = self.balance(row, batcher, builder);
        let history = &mut self.get_market(row.market).pool_history;
        if history.len() == MAX_POOL_HISTORY_COUNT {
            history.pop_front();
        }
        history.extend(outputs);
        transaction
    }

    fn build_liquidation(&mut self, row: &Row, liquidator: &Account) -> UnsignedTransaction {
        let builder = self.spend_position(row.market);
        self.balance(row, liquidator, builder).0
    }

    fn build_double_spend(
        &mut self,
        row: &Row,
        liquidator: &Account,
        rival_count: usize,
    ) -> Vec<UnsignedTransaction> {
        let builder = self.spend_position(row.market);
        let amounts = (self.workload.funds.unit_coin / 3..).take(rival_count);
        let outputs =
            amounts.map(|amount| Output::new(&liquidator.address, &Value::from_coin(amount)));
        outputs
            .map(|output| {
                self.balance(row, liquidator, builder.clone().add_output(output))
                    .0
            })
            .collect()
    }

    fn spend_position(&mut self, market: u16) -> TransactionBuilder {
        let position = self
            .get_market(market)
            .positions
            .pop()
            .expect("genesis funds one position per row");
        add_input(TransactionBuilder::new(), position)
    }

    /// Pays for the one output of `builder` from the trader's wallet, and returns that output.
    fn fund_from_wallet(
        &mut self,
        row: &Row,
        trader: &Account,
        builder: TransactionBuilder,
    ) -> (UnsignedTransaction, ExpectedOutput) {
        let input = self.take_wallet_output(row.trader);
        let (transaction, mut outputs) =
            self.balance(row, trader, add_input(builder, input.clone()));
        self.get_wallet(row.trader)
            .outputs
            .push_back((outputs.remove(1), Some(Box::new(input))));
        (transaction, outputs.remove(0))
    }

    fn balance(
        &self,
        row: &Row,
        signer: &Account,
        builder: TransactionBuilder,
    ) -> (UnsignedTransaction, Vec<ExpectedOutput>) {
        let expiry_time = self.load_start
            + Duration::from_millis(row.offset_ms.into())
            + Duration::from_secs(row.ttl_s.into());
        let transaction = builder
            .set_padding_seed(self.row_index as u64)
            .set_ttl(self.config.get_slot(expiry_time))
            .set_fee_percent(row.fee_percent.into())
            .pad_to(row.size_bytes.into())
            .balance(&self.config.initial_parameters.ledger, &signer.address, 1)
            .expect("genesis funds cover every row");
        let row_index = Some(self.row_index as u32);
        let outputs = transaction.get_outputs().into_iter();
        (
            transaction,
            outputs
                .map(|(reference, output)| ExpectedOutput {
                    reference,
                    output,
                    row_index,
                })
                .collect(),
        )
    }

    fn take_wallet_output(&mut self, trader: u32) -> ExpectedOutput {
        let (change, input) = self
            .get_wallet(trader)
            .outputs
            .pop_front()
            .expect("genesis funds cover every row");
        input
            .filter(|_| self.was_refused(&change))
            .map_or(change, |input| *input)
    }

    fn take_mature_receipt(&mut self, row: &Row) -> Option<ExpectedOutput> {
        // The payment entered at another node, so it must have landed by now.
        let maturity_ms = match self.config.chain_rule {
            ChainRule::Pipelined => 75_000,
            ChainRule::Cip164 => 600_000,
        };
        let rows = &self.workload.table.rows;
        let is_mature = |receipt: &mut ExpectedOutput| {
            receipt
                .row_index
                .is_none_or(|index| rows[index as usize].offset_ms + maturity_ms <= row.offset_ms)
        };
        loop {
            let receipt = self
                .get_wallet(row.trader)
                .receipts
                .pop_front_if(is_mature)?;
            if !self.was_refused(&receipt) {
                return Some(receipt);
            }
        }
    }

    fn take_order(
        &mut self,
        market: u16,
        find_position: impl Fn(&VecDeque<(u32, ExpectedOutput)>) -> Option<usize>,
    ) -> Option<(u32, ExpectedOutput)> {
        loop {
            let orders = &mut self.get_market(market).open_orders;
            let (trader, order) = orders.remove(find_position(orders)?)?;
            if !self.was_refused(&order) {
                return Some((trader, order));
            }
        }
    }

    fn was_refused(&self, output: &ExpectedOutput) -> bool {
        output
            .row_index
            .is_some_and(|index| self.is_refused[index as usize])
    }

    fn create_order_script(&self, trader: u32, market: u16) -> NativeScript {
        let funds = &self.workload.funds;
        NativeScript::require_any_key(&[
            funds.traders[&trader].key_hash,
            funds.batchers[&market.into()].key_hash,
        ])
    }

    fn get_wallet(&mut self, trader: u32) -> &mut Wallet {
        self.wallets.entry(trader).or_insert_with(|| {
            let outputs =
                iter_genesis_outputs(self.workload, &self.workload.funds.traders[&trader]);
            Wallet {
                outputs: outputs.map(|output| (output, None)).collect(),
                receipts: VecDeque::new(),
            }
        })
    }

    fn get_market(&mut self, market: u16) -> &mut Market {
        let funds = &self.workload.funds;
        self.markets.entry(market).or_insert_with(|| Market {
            open_orders: VecDeque::new(),
            pool_history: iter_genesis_outputs(self.workload, &funds.batchers[&market.into()])
                .collect(),
            positions: iter_genesis_outputs(self.workload, &funds.liquidators[&market.into()])
                .collect(),
        })
    }
}

impl Iterator for LoadGenerator<'_> {
    type Item = LoadItem;

    fn next(&mut self) -> Option<LoadItem> {
        Some(self.build_next_row(u64::MAX)?.sign(self.workload))
    }
}

impl UnsignedRow<'_> {
    fn sign(self, workload: &Workload) -> LoadItem {
        let row = &workload.table.rows[self.row_index];
        let signed: Vec<_> = self
            .transactions
            .into_iter()
            .map(|transaction| transaction.sign(&[&self.signer.key]))
            .collect();
        let entry_nodes = workload.table.entry_sets[row.entry_set as usize].iter();
        let submissions = entry_nodes
            .zip(signed.iter().cycle())
            .map(|(&node, transaction)| LoadSubmission {
                entry_node: node.into(),
                transaction_id: transaction.id,
                bytes: transaction.bytes.clone(),
            });
        LoadItem {
            row_index: self.row_index,
            offset_ms: row.offset_ms.into(),
            kind: row.kind,
            submissions: submissions.collect(),
        }
    }
}

fn add_input(builder: TransactionBuilder, input: ExpectedOutput) -> TransactionBuilder {
    builder.add_input(input.reference, &input.output)
}

fn iter_genesis_outputs(
    workload: &Workload,
    account: &Account,
) -> impl Iterator<Item = ExpectedOutput> {
    let outputs = workload.funds.iter_genesis_outputs(account);
    outputs.map(|(reference, output)| ExpectedOutput {
        reference,
        output,
        row_index: None,
    })
}
