//! The open orders of one market, indexed so that no lookup scans them.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use super::holdings::ExpectedOutput;

/// Where a batcher can see an order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Visibility {
    Chain,
    EntryNode(u16),
}

pub(super) struct Order {
    pub row_index: u32,
    pub trader: u32,
    pub output: ExpectedOutput,
    /// The rows that were built to spend it.
    pub spenders: SmallVec<[u32; 2]>,
    visibilities: SmallVec<[Visibility; 4]>,
}

impl Order {
    pub fn new(row_index: u32, trader: u32, output: ExpectedOutput) -> Self {
        Self {
            row_index,
            trader,
            output,
            spenders: SmallVec::new(),
            visibilities: SmallVec::new(),
        }
    }
}

/// Identifies each order by the index of its row.
#[derive(Default)]
pub(super) struct OrderBook {
    orders: BTreeMap<u32, Order>,
    by_trader: BTreeSet<(u32, u32)>,
    by_visibility: BTreeSet<(Visibility, u32)>,
}

impl OrderBook {
    pub fn insert_order(&mut self, order: Order) {
        self.by_trader.insert((order.trader, order.row_index));
        for &visibility in &order.visibilities {
            self.by_visibility.insert((visibility, order.row_index));
        }
        self.orders.insert(order.row_index, order);
    }

    pub fn remove_order(&mut self, row_index: u32) -> Option<Order> {
        let order = self.orders.remove(&row_index)?;
        self.by_trader.remove(&(order.trader, row_index));
        for &visibility in &order.visibilities {
            self.by_visibility.remove(&(visibility, row_index));
        }
        Some(order)
    }

    pub fn add_visibility(&mut self, row_index: u32, visibility: Visibility) {
        if let Some(order) = self.orders.get_mut(&row_index)
            && self.by_visibility.insert((visibility, row_index))
        {
            order.visibilities.push(visibility);
        }
    }

    /// Returns the oldest order that is on the chain, or pending on `entry_node`.
    pub fn find_oldest_visible(&self, entry_node: u16) -> Option<u32> {
        let find_oldest = |visibility| {
            self.by_visibility
                .range((visibility, 0)..=(visibility, u32::MAX))
                .next()
        };
        [Visibility::Chain, Visibility::EntryNode(entry_node)]
            .into_iter()
            .filter_map(find_oldest)
            .map(|&(_, row_index)| row_index)
            .min()
    }

    pub fn find_newest_of_trader(&self, trader: u32) -> Option<u32> {
        let mut entries = self.by_trader.range((trader, 0)..=(trader, u32::MAX));
        entries.next_back().map(|&(_, row_index)| row_index)
    }
}
