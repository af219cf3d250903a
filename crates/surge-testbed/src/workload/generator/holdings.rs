//! The wallets and order books that the rows so far imply.

use std::collections::VecDeque;

use foldhash::HashMap;
use smallvec::{SmallVec, smallvec};
use surge_consensus::ChainRule;
use surge_ledger::{Output, OutputReference};

use super::{
    contracts::Loans,
    order_book::{Order, OrderBook, Visibility},
    row_states::{RowFeedback, RowState, RowStates},
};
use crate::workload::{
    Workload,
    funds::Account,
    row::{Row, RowKind},
};

/// A batcher may keep one more settlement in flight for each this many consecutive admissions.
const ADMISSIONS_PER_PIPELINED_SETTLEMENT: usize = 4;
const MAX_PIPELINED_SETTLEMENT_COUNT: usize = 32;

/// An output that exists unless the row that creates it fails.
#[derive(Clone)]
pub(super) struct ExpectedOutput {
    pub reference: OutputReference,
    pub output: Output,
    /// `None` for a genesis output.
    pub row_index: Option<u32>,
    pub revision: u8,
}

/// The successive versions of one output, such as a wallet's change, oldest first.
pub(super) struct OutputHistory(SmallVec<[ExpectedOutput; 2]>);

impl OutputHistory {
    pub fn add_output(&mut self, output: ExpectedOutput) {
        self.0.push(output);
    }

    /// Returns the newest version whose row has not failed, and drops those that cannot return.
    fn select_output(&mut self, states: &RowStates) -> ExpectedOutput {
        let get_state = |output: &ExpectedOutput| states.get_output_state(output);
        let resolved_states = self
            .0
            .iter()
            .map(get_state)
            .take_while(|state| !state.is_open());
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

/// Outputs of which each row spends one. All revisions of a row spend the same.
#[derive(Default)]
pub(super) struct OutputQueue {
    pub unassigned: VecDeque<ExpectedOutput>,
    assigned: HashMap<usize, ExpectedOutput>,
}

impl OutputQueue {
    pub fn assign_output(&mut self, row_index: usize) -> ExpectedOutput {
        let take_next = || {
            self.unassigned
                .pop_front()
                .expect("the load has one position per row")
        };
        self.assigned
            .entry(row_index)
            .or_insert_with(take_next)
            .clone()
    }
}

pub(super) struct Wallet {
    /// Rows spend them in rotation.
    outputs: Vec<OutputHistory>,
    assigned_count: u32,
    pub receipts: VecDeque<ExpectedOutput>,
}

pub(super) struct Market {
    pub open_orders: OrderBook,
    pub pool: OutputHistory,
    /// Admissions of settlements since one last failed.
    admitted_settlement_count: usize,
    pub positions: OutputQueue,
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
        match feedback {
            RowFeedback::Admitted { entry_node } => {
                self.states.add_admission(row_index);
                if let Some(market) = self.find_market(row_index, RowKind::spends_pool_output) {
                    market.admitted_settlement_count += 1;
                }
                self.add_visibility(row_index, Visibility::EntryNode(entry_node));
            }
            RowFeedback::StateChanged(state) => self.set_state(row_index, state),
            RowFeedback::ReplacementRequested => self.states.start_revision(row_index),
        }
    }

    fn set_state(&mut self, row_index: u32, state: RowState) {
        if state.has_landed() {
            self.add_visibility(row_index, Visibility::Chain);
        }
        if state == RowState::Settled {
            self.spent_orders.remove(&row_index);
        }
        for failed_row in self.states.set_state(row_index, state) {
            if let Some(market) = self.find_market(failed_row, RowKind::spends_pool_output) {
                market.admitted_settlement_count = 0;
            }
            if let Some(orders) = self.find_order_book(failed_row) {
                orders.remove_order(failed_row);
            }
            for mut order in self.spent_orders.remove(&failed_row).into_iter().flatten() {
                if self.states.get_state(failed_row) == RowState::Refused {
                    // Its next revision may spend other orders.
                    order.spenders.retain(|spender| *spender != failed_row);
                }
                self.open_order(order);
            }
        }
    }

    /// Returns the row's market, if `is_selected` accepts its kind.
    fn find_market(
        &mut self,
        row_index: u32,
        is_selected: fn(RowKind) -> bool,
    ) -> Option<&mut Market> {
        let row = &self.workload.table.rows[row_index as usize];
        is_selected(row.kind).then(|| self.get_market(row.market))
    }

    fn find_order_book(&mut self, row_index: u32) -> Option<&mut OrderBook> {
        Some(
            &mut self
                .find_market(row_index, |kind| kind == RowKind::Order)?
                .open_orders,
        )
    }

    /// Returns the settlement whose answer the batcher of `market` must wait for. One settlement per
    /// round trip would be too few for a busy market, so it pipelines while none fails.
    pub fn find_blocking_settlement(&mut self, market: u16) -> Option<u32> {
        let market = get_market(&mut self.markets, self.workload, market);
        let max_count = (market.admitted_settlement_count / ADMISSIONS_PER_PIPELINED_SETTLEMENT)
            .min(MAX_PIPELINED_SETTLEMENT_COUNT);
        let get_state = |output| self.states.get_output_state(output);
        let versions = market
            .pool
            .0
            .iter()
            .rev()
            .filter(|output| !get_state(output).has_failed());
        versions
            .take_while(|output| get_state(output) == RowState::Sent)
            .nth(max_count)?
            .row_index
    }

    fn add_visibility(&mut self, row_index: u32, visibility: Visibility) {
        if let Some(orders) = self.find_order_book(row_index) {
            orders.add_visibility(row_index, visibility);
        }
    }

    pub fn open_order(&mut self, order: Order) {
        let (row_index, state) = (order.row_index, self.states.get_output_state(&order.output));
        if let Some(orders) = self
            .find_order_book(row_index)
            .filter(|_| !state.has_failed())
        {
            orders.insert_order(order);
            if state.has_landed() {
                orders.add_visibility(row_index, Visibility::Chain);
            }
        }
    }

    /// Returns the wallet output that the row spends, and the index of its history.
    pub fn select_wallet_output(&mut self, row_index: usize) -> (ExpectedOutput, usize) {
        let row = &self.workload.table.rows[row_index];
        let wallet = get_wallet(&mut self.wallets, self.workload, row.trader, row);
        let slot = self.states.get_or_assign_wallet_slot(row_index, || {
            wallet.assigned_count += 1;
            (wallet.assigned_count - 1) % wallet.outputs.len() as u32
        }) as usize;
        (wallet.outputs[slot].select_output(&self.states), slot)
    }

    pub fn add_change(&mut self, row: &Row, slot: usize, change: ExpectedOutput) {
        self.get_wallet(row.trader, row).outputs[slot].add_output(change);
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
        let get_state = |receipt: &ExpectedOutput| self.states.get_output_state(receipt);
        let key = (row.trader, self.workload.groups.get_wallet_index(row));
        let receipts = &mut self.wallets.get_mut(&key)?.receipts;
        loop {
            let index = receipts
                .iter()
                .take_while(is_mature)
                .position(|receipt| !get_state(receipt).is_open())?;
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
        self.take_order(row_index, |orders| orders.find_oldest_visible(node))
    }

    /// Returns the newest open order of the trader of `row_index` in its market.
    pub fn take_own_order(&mut self, row_index: usize) -> Option<(u32, ExpectedOutput)> {
        let trader = self.workload.table.rows[row_index].trader;
        self.take_order(row_index, |orders| orders.find_newest_of_trader(trader))
    }

    fn take_order(
        &mut self,
        row_index: usize,
        find_order: impl Fn(&OrderBook) -> Option<u32>,
    ) -> Option<(u32, ExpectedOutput)> {
        let (market, spender) = (self.workload.table.rows[row_index].market, row_index as u32);
        let orders = &mut get_market(&mut self.markets, self.workload, market).open_orders;
        let states = &self.states;
        let is_unspent = |order: &Order| {
            !order
                .spenders
                .iter()
                .any(|&spender| states.get_state(spender).has_landed())
        };
        let mut order =
            std::iter::from_fn(|| orders.remove_order(find_order(orders)?)).find(is_unspent)?;
        let taken = (order.trader, order.output.clone());
        if states.get_state(spender).is_open() {
            order.spenders.push(spender);
            self.spent_orders.entry(spender).or_default().push(order);
        }
        Some(taken)
    }

    /// Returns the wallet of `trader` in the group of `row`.
    pub fn get_wallet(&mut self, trader: u32, row: &Row) -> &mut Wallet {
        get_wallet(&mut self.wallets, self.workload, trader, row)
    }

    pub fn get_market(&mut self, market: u16) -> &mut Market {
        get_market(&mut self.markets, self.workload, market)
    }
}

fn get_wallet<'a>(
    wallets: &'a mut HashMap<(u32, usize), Wallet>,
    workload: &Workload,
    trader: u32,
    row: &Row,
) -> &'a mut Wallet {
    let Workload { funds, groups, .. } = workload;
    let index = groups.get_wallet_index(row);
    wallets.entry((trader, index)).or_insert_with(|| {
        let counts = funds.wallet_output_counts[&trader];
        let outputs = iter_genesis_outputs(workload, &funds.traders[&trader])
            .skip(counts[..index].iter().sum())
            .take(counts[index]);
        Wallet {
            outputs: outputs
                .map(|output| OutputHistory(smallvec![output]))
                .collect(),
            assigned_count: 0,
            receipts: VecDeque::new(),
        }
    })
}

fn get_market<'a>(
    markets: &'a mut HashMap<u16, Market>,
    workload: &Workload,
    market: u16,
) -> &'a mut Market {
    let funds = &workload.funds;
    markets.entry(market).or_insert_with(|| Market {
        open_orders: OrderBook::default(),
        admitted_settlement_count: 0,
        pool: OutputHistory(
            iter_genesis_outputs(workload, &funds.batchers[&market.into()]).collect(),
        ),
        positions: OutputQueue {
            unassigned: iter_genesis_outputs(workload, &funds.liquidators[&market.into()])
                .collect(),
            assigned: HashMap::default(),
        },
        operator_funds: funds
            .operators
            .get(&market.into())
            .into_iter()
            .flat_map(|operator| iter_genesis_outputs(workload, operator))
            .collect(),
        loans: Loans::default(),
    })
}

pub(super) fn iter_genesis_outputs(
    workload: &Workload,
    account: &Account,
) -> impl Iterator<Item = ExpectedOutput> {
    let outputs = workload.funds.iter_genesis_outputs(account);
    outputs.map(|(reference, output)| ExpectedOutput {
        reference,
        output,
        row_index: None,
        revision: 0,
    })
}
