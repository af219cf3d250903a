//! What the wallets know about the rows that they have sent.

use foldhash::HashMap;
use smallvec::SmallVec;

/// News about a row, from the client that sent it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowFeedback {
    /// The node that serves the clients of `entry_node` has admitted the row, which is an order.
    OrderAdmitted {
        entry_node: u16,
    },
    StateChanged(RowState),
}

/// What has become of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowState {
    Pending,
    /// No node admitted it.
    Refused,
    /// It expired, or spends an output of a row that failed. A rollback may still let it land.
    Expired,
    Included,
    /// It is so deep in the chain that its client no longer follows it.
    Settled,
}

impl RowState {
    pub(super) fn has_failed(self) -> bool {
        matches!(self, Self::Refused | Self::Expired)
    }

    pub(super) fn has_landed(self) -> bool {
        matches!(self, Self::Included | Self::Settled)
    }
}

/// The default value tracks no row, and assumes that each one settles.
#[derive(Default)]
pub(super) struct RowStates {
    states: Vec<RowState>,
    /// The rows that spend the outputs of each row that has not settled.
    children: HashMap<u32, SmallVec<[u32; 2]>>,
    /// The entry nodes that have admitted each pending order.
    admitting_nodes: HashMap<u32, SmallVec<[u16; 4]>>,
}

impl RowStates {
    pub fn new(row_count: usize) -> Self {
        Self {
            states: vec![RowState::Pending; row_count],
            ..Self::default()
        }
    }

    /// `None` stands for the genesis.
    pub fn get_state(&self, row_index: Option<u32>) -> RowState {
        let state = row_index.and_then(|index| self.states.get(index as usize));
        state.copied().unwrap_or(RowState::Settled)
    }

    /// Whether the order of `row_index` is on the chain, or pending on `entry_node`.
    pub fn is_order_visible(&self, row_index: Option<u32>, entry_node: u16) -> bool {
        let nodes = row_index.and_then(|index| self.admitting_nodes.get(&index));
        self.get_state(row_index).has_landed()
            || nodes.is_some_and(|nodes| nodes.contains(&entry_node))
    }

    pub fn add_child(&mut self, parent: u32, child: u32) {
        if self.get_state(Some(parent)) != RowState::Settled {
            self.children.entry(parent).or_default().push(child);
        }
    }

    pub fn add_admission(&mut self, row_index: u32, entry_node: u16) {
        if self.get_state(Some(row_index)) == RowState::Pending {
            self.admitting_nodes
                .entry(row_index)
                .or_default()
                .push(entry_node);
        }
    }

    /// Returns the rows that fail with this change: `row_index` and its pending descendants.
    pub fn set_state(&mut self, row_index: u32, state: RowState) -> Vec<u32> {
        let (mut changes, mut failed_rows) = (vec![(row_index, state)], Vec::new());
        while let Some((index, state)) = changes.pop() {
            self.states[index as usize] = state;
            self.admitting_nodes.remove(&index);
            if state.has_failed() {
                failed_rows.push(index);
                let children = self.children.remove(&index).into_iter().flatten();
                let pending =
                    children.filter(|&child| self.states[child as usize] == RowState::Pending);
                changes.extend(pending.map(|child| (child, RowState::Expired)));
            } else if state == RowState::Settled {
                self.children.remove(&index);
            }
        }
        failed_rows
    }
}
