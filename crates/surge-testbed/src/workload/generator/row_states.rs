//! What the wallets know about the rows that they have sent.

use foldhash::HashMap;
use smallvec::SmallVec;

use super::holdings::ExpectedOutput;

/// News about a row, from the client that sent it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowFeedback {
    /// The node that serves the clients of `entry_node` has admitted the row.
    Admitted {
        entry_node: u16,
    },
    StateChanged(RowState),
    /// The client expects the refused row again, with a higher fee.
    ReplacementRequested,
}

/// What has become of a row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RowState {
    /// No node has admitted it yet.
    #[default]
    Sent,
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
    pub(super) fn is_open(self) -> bool {
        matches!(self, Self::Sent | Self::Pending)
    }

    pub(super) fn has_failed(self) -> bool {
        matches!(self, Self::Refused | Self::Expired)
    }

    pub(super) fn has_landed(self) -> bool {
        matches!(self, Self::Included | Self::Settled)
    }
}

#[derive(Clone, Copy, Default)]
struct TrackedRow {
    /// The state of the newest revision. All earlier ones were refused.
    state: RowState,
    revision: u8,
    wallet_slot: Option<u32>,
}

/// The default value tracks no row, and assumes that each one settles.
#[derive(Default)]
pub(super) struct RowStates {
    rows: Vec<TrackedRow>,
    /// The rows that spend the outputs of each row that has not settled, with their revisions.
    children: HashMap<u32, SmallVec<[(u32, u8); 2]>>,
}

impl RowStates {
    pub fn new(row_count: usize) -> Self {
        Self {
            rows: vec![TrackedRow::default(); row_count],
            ..Self::default()
        }
    }

    pub fn get_state(&self, row_index: u32) -> RowState {
        self.rows
            .get(row_index as usize)
            .map_or(RowState::Settled, |row| row.state)
    }

    pub fn get_revision(&self, row_index: u32) -> u8 {
        self.rows
            .get(row_index as usize)
            .map_or(0, |row| row.revision)
    }

    /// Returns the state of the transaction that creates `output`.
    pub fn get_output_state(&self, output: &ExpectedOutput) -> RowState {
        match output.row_index {
            None => RowState::Settled,
            Some(index) if self.get_revision(index) == output.revision => self.get_state(index),
            Some(_) => RowState::Refused,
        }
    }

    /// Returns the index of the wallet output that all revisions of the row spend.
    pub fn get_or_assign_wallet_slot(
        &mut self,
        row_index: usize,
        assign: impl FnOnce() -> u32,
    ) -> u32 {
        match self.rows.get_mut(row_index) {
            Some(row) => *row.wallet_slot.get_or_insert_with(assign),
            None => assign(),
        }
    }

    pub fn add_child(&mut self, parent: u32, child: u32) {
        if self.get_state(parent) != RowState::Settled {
            let revision = self.get_revision(child);
            self.children
                .entry(parent)
                .or_default()
                .push((child, revision));
        }
    }

    pub fn add_admission(&mut self, row_index: u32) {
        if self.get_state(row_index) == RowState::Sent {
            self.rows[row_index as usize].state = RowState::Pending;
        }
    }

    pub fn start_revision(&mut self, row_index: u32) {
        let row = &mut self.rows[row_index as usize];
        (row.state, row.revision) = (RowState::Sent, row.revision + 1);
    }

    /// Returns the rows that fail with this change: `row_index` and its open descendants.
    pub fn set_state(&mut self, row_index: u32, state: RowState) -> Vec<u32> {
        let (mut changes, mut failed_rows) = (vec![(row_index, state)], Vec::new());
        while let Some((index, state)) = changes.pop() {
            self.rows[index as usize].state = state;
            if state.has_failed() {
                failed_rows.push(index);
                let children = self.children.remove(&index).into_iter().flatten();
                let open = children.filter(|&(child, revision)| {
                    self.get_revision(child) == revision && self.get_state(child).is_open()
                });
                changes.extend(open.map(|(child, _)| (child, RowState::Expired)));
            } else if state == RowState::Settled {
                self.children.remove(&index);
            }
        }
        failed_rows
    }
}
