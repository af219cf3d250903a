//! The wallets and order books that the rows so far imply.

use std::collections::VecDeque;

use foldhash::HashMap;
use smallvec::{SmallVec, smallvec};
use surge_consensus::ChainRule;
use surge_ledger::{Output, OutputReference};

use super::{
    contracts::Loans,
    row_states::{RowFeedback, RowState, RowStates},
};
use crate::workload::{Workload, funds::Account, row::Row};

/// An output that exists unless the row that creates it fails.
#[derive(Clone)]
pub(super) struct ExpectedOutput {
    pub reference: OutputReference,
    pub output: Output,
    /// `None` for a genesis output.
    pub row_index: Option<u32>,
}

/// The successive versions of one output, such as a wallet's change, oldest first.
pub(super) struct OutputHistory(SmallVec<[ExpectedOutput; 2]>);

impl OutputHistory {
    pub fn add_output(&mut self, output: ExpectedOutput) {
        self.0.push(output);
    }

    /// Returns the newest version whose row has not failed, and drops those that cannot return.
    fn select_output(&mut self, states: &RowStates) -> ExpectedOutput {
        let get_state = |output: &ExpectedOutput| states.get_state(output.row_index);
        let resolved_states = self
            .0
            .iter()
            .map(get_state)
            .take_while(|state| *state != RowState::Pending);
        let settled_index = resolved_states
            .enumerate()
            .filter(|(_, state)| *state == RowState::Settled)
            .last();
        self.0.drain(..settled_index.map_or(0, |(index, _)| index));
        let find_last = |is_selected: fn(RowState) -> bool| {
            self.0
                .iter()
                .map(get_state)
                .rposition(is_selected)
                .unwrap_or(0)
        };
        let index = find_last(|state| !state.has_failed());
        self.0
            .truncate(find_last(|state| state != RowState::Refused) + 1);
        self.0[index].clone()
    }
}

pub(super) struct Wallet {
    /// The least recently spent first.
    pub outputs: VecDeque<OutputHistory>,
    pub receipts: VecDeque<ExpectedOutput>,
}

pub(super) struct Order {
    trader: u32,
    output: ExpectedOutput,
    /// The rows that were built to spend it.
    spenders: SmallVec<[u32; 2]>,
}

impl Order {
    pub fn new(trader: u32, output: ExpectedOutput) -> Self {
        Self {
            trader,
            output,
            spenders: SmallVec::new(),
        }
    }
}

pub(super) struct Market {
    /// Oldest first.
    pub open_orders: VecDeque<Order>,
    pub pool: OutputHistory,
    pub positions: Vec<ExpectedOutput>,
    pub operator_funds: Vec<ExpectedOutput>,
    pub loans: Loans,
}

/// The outputs that later rows can spend.
pub(super) struct Holdings<'a> {
    workload: &'a Workload,
    /// Age from which a received payment is spent. It entered at another node, so it must have landed.
    receipt_maturity_ms: u32,
    pub states: RowStates,
    /// The orders that each row spends, until it settles.
    spent_orders: HashMap<u32, Vec<Order>>,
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
            states: RowStates::default(),
            spent_orders: HashMap::default(),
            wallets: HashMap::default(),
            markets: HashMap::default(),
        }
    }

    pub fn apply_feedback(&mut self, row_index: u32, feedback: RowFeedback) {
        let state = match feedback {
            RowFeedback::OrderAdmitted { entry_node } => {
                return self.states.add_admission(row_index, entry_node);
            }
            RowFeedback::StateChanged(state) => state,
        };
        if state == RowState::Settled {
            self.spent_orders.remove(&row_index);
        }
        for failed_row in self.states.set_state(row_index, state) {
            for order in self.spent_orders.remove(&failed_row).into_iter().flatten() {
                let market = self.workload.table.rows[failed_row as usize].market;
                let orders = &mut self.get_market(market).open_orders;
                let index =
                    orders.partition_point(|open| open.output.row_index < order.output.row_index);
                orders.insert(index, order);
            }
        }
    }

    /// Returns the output that `row` spends, and the history to put back with its change.
    pub fn take_wallet_output(&mut self, row: &Row) -> (ExpectedOutput, OutputHistory) {
        let history = self.get_wallet(row.trader, row).outputs.pop_front();
        let mut history = history.expect("genesis funds cover every row");
        (history.select_output(&self.states), history)
    }

    pub fn select_pool_output(&mut self, market: u16) -> ExpectedOutput {
        get_market(&mut self.markets, self.workload, market)
            .pool
            .select_output(&self.states)
    }

    pub fn take_mature_receipt(&mut self, row: &Row) -> Option<ExpectedOutput> {
        let rows = &self.workload.table.rows;
        let is_mature = |receipt: &&ExpectedOutput| {
            let get_maturity_ms =
                |index: u32| rows[index as usize].offset_ms + self.receipt_maturity_ms;
            receipt.row_index.map_or(0, get_maturity_ms) <= row.offset_ms
        };
        let get_state = |receipt: &ExpectedOutput| self.states.get_state(receipt.row_index);
        let key = (row.trader, self.workload.groups.get_wallet_index(row));
        let receipts = &mut self.wallets.get_mut(&key)?.receipts;
        loop {
            let index = receipts
                .iter()
                .take_while(is_mature)
                .position(|receipt| get_state(receipt) != RowState::Pending)?;
            let receipt = receipts.remove(index)?;
            if get_state(&receipt).has_landed() {
                return Some(receipt);
            }
        }
    }

    /// Returns the oldest open order that the batcher's node has seen, with its trader.
    pub fn take_visible_order(&mut self, row_index: usize) -> Option<(u32, ExpectedOutput)> {
        let table = &self.workload.table;
        let node = table.get_entry_nodes(&table.rows[row_index])[0];
        self.take_order(row_index, |orders, states| {
            orders
                .iter()
                .map(|order| order.output.row_index)
                .position(|index| {
                    states.get_state(index).has_failed() || states.is_order_visible(index, node)
                })
        })
    }

    /// Returns the newest open order of the trader of `row_index` in its market.
    pub fn take_own_order(&mut self, row_index: usize) -> Option<(u32, ExpectedOutput)> {
        let trader = self.workload.table.rows[row_index].trader;
        self.take_order(row_index, |orders, _| {
            orders.iter().rposition(|order| order.trader == trader)
        })
    }

    fn take_order(
        &mut self,
        row_index: usize,
        find_index: impl Fn(&VecDeque<Order>, &RowStates) -> Option<usize>,
    ) -> Option<(u32, ExpectedOutput)> {
        let (market, spender) = (self.workload.table.rows[row_index].market, row_index as u32);
        let orders = &mut get_market(&mut self.markets, self.workload, market).open_orders;
        let states = &self.states;
        let exists = |order: &Order| {
            let has_landed = |&spender: &u32| states.get_state(Some(spender)).has_landed();
            !states.get_state(order.output.row_index).has_failed()
                && !order.spenders.iter().any(has_landed)
        };
        let mut order =
            std::iter::from_fn(|| orders.remove(find_index(orders, states)?)).find(exists)?;
        let taken = (order.trader, order.output.clone());
        if states.get_state(Some(spender)) == RowState::Pending {
            order.spenders.push(spender);
            self.spent_orders.entry(spender).or_default().push(order);
        }
        Some(taken)
    }

    /// Returns the wallet of `trader` in the group of `row`.
    pub fn get_wallet(&mut self, trader: u32, row: &Row) -> &mut Wallet {
        let Workload { funds, groups, .. } = self.workload;
        let index = groups.get_wallet_index(row);
        self.wallets.entry((trader, index)).or_insert_with(|| {
            let counts = funds.wallet_output_counts[&trader];
            let outputs = iter_genesis_outputs(self.workload, &funds.traders[&trader])
                .skip(counts[..index].iter().sum())
                .take(counts[index]);
            Wallet {
                outputs: outputs
                    .map(|output| OutputHistory(smallvec![output]))
                    .collect(),
                receipts: VecDeque::new(),
            }
        })
    }

    pub fn get_market(&mut self, market: u16) -> &mut Market {
        get_market(&mut self.markets, self.workload, market)
    }
}

fn get_market<'a>(
    markets: &'a mut HashMap<u16, Market>,
    workload: &Workload,
    market: u16,
) -> &'a mut Market {
    let funds = &workload.funds;
    markets.entry(market).or_insert_with(|| Market {
        open_orders: VecDeque::new(),
        pool: OutputHistory(
            iter_genesis_outputs(workload, &funds.batchers[&market.into()]).collect(),
        ),
        positions: iter_genesis_outputs(workload, &funds.liquidators[&market.into()]).collect(),
        operator_funds: funds
            .operators
            .get(&market.into())
            .into_iter()
            .flat_map(|operator| iter_genesis_outputs(workload, operator))
            .collect(),
        loans: Loans::default(),
    })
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
