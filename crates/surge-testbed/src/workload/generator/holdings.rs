//! The wallets and order books that the rows so far imply.

use std::collections::{HashMap, VecDeque};

use surge_consensus::ChainRule;
use surge_ledger::{Output, OutputReference};

use crate::workload::{
    Workload,
    funds::Account,
    row::{Row, RowKind},
};

/// Settlements of a market that a refusal can still undo.
const MAX_POOL_HISTORY_COUNT: usize = 1_024;

/// An output that exists unless the row that creates it is refused.
#[derive(Clone)]
pub(super) struct ExpectedOutput {
    pub reference: OutputReference,
    pub output: Output,
    /// `None` for a genesis output.
    pub row_index: Option<u32>,
}

pub(super) struct Wallet {
    /// Oldest first: change, and the input to use instead if its row is refused.
    pub outputs: VecDeque<(ExpectedOutput, Option<Box<ExpectedOutput>>)>,
    pub receipts: VecDeque<ExpectedOutput>,
}

pub(super) struct Market {
    /// Oldest first, with each order's trader.
    pub open_orders: VecDeque<(u32, ExpectedOutput)>,
    /// The recent pool outputs, oldest first.
    pub pool_history: VecDeque<ExpectedOutput>,
    pub positions: Vec<ExpectedOutput>,
}

impl Market {
    pub fn add_pool_output(&mut self, output: ExpectedOutput) {
        if self.pool_history.len() == MAX_POOL_HISTORY_COUNT {
            self.pool_history.pop_front();
        }
        self.pool_history.push_back(output);
    }
}

/// The outputs that later rows can spend.
pub(super) struct Holdings<'a> {
    workload: &'a Workload,
    /// Age from which a received payment is spent. It entered at another node, so it must have landed.
    receipt_maturity_ms: u32,
    is_refused: Vec<bool>,
    /// By trader and wallet index.
    wallets: HashMap<(u32, usize), Wallet>,
    markets: HashMap<u16, Market>,
}

impl<'a> Holdings<'a> {
    pub fn new(workload: &'a Workload, chain_rule: ChainRule) -> Self {
        Self {
            workload,
            receipt_maturity_ms: match chain_rule {
                ChainRule::Pipelined => 75_000,
                ChainRule::Cip164 => 600_000,
            },
            is_refused: vec![false; workload.row_count()],
            wallets: HashMap::new(),
            markets: HashMap::new(),
        }
    }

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

    pub fn take_wallet_output(&mut self, row: &Row) -> ExpectedOutput {
        let (change, input) = self
            .get_wallet(row.trader, row)
            .outputs
            .pop_front()
            .expect("genesis funds cover every row");
        input
            .filter(|_| self.was_refused(&change))
            .map_or(change, |input| *input)
    }

    pub fn take_mature_receipt(&mut self, row: &Row) -> Option<ExpectedOutput> {
        let maturity_ms = self.receipt_maturity_ms;
        let rows = &self.workload.table.rows;
        let is_mature = |receipt: &mut ExpectedOutput| {
            receipt
                .row_index
                .is_none_or(|index| rows[index as usize].offset_ms + maturity_ms <= row.offset_ms)
        };
        loop {
            let receipt = self
                .get_wallet(row.trader, row)
                .receipts
                .pop_front_if(is_mature)?;
            if !self.was_refused(&receipt) {
                return Some(receipt);
            }
        }
    }

    pub fn take_order(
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

    /// Returns the wallet of `trader` in the segment of `row`.
    pub fn get_wallet(&mut self, trader: u32, row: &Row) -> &mut Wallet {
        let Workload {
            funds, segments, ..
        } = self.workload;
        let index = segments.get_wallet_index(row);
        self.wallets.entry((trader, index)).or_insert_with(|| {
            let counts = funds.wallet_output_counts[&trader];
            let outputs = iter_genesis_outputs(self.workload, &funds.traders[&trader])
                .skip(counts[..index].iter().sum())
                .take(counts[index]);
            Wallet {
                outputs: outputs.map(|output| (output, None)).collect(),
                receipts: VecDeque::new(),
            }
        })
    }

    pub fn get_market(&mut self, market: u16) -> &mut Market {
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
