//! Divides the rows of a large network into groups that share no output.
//!
//! A row that never lands can then invalidate only rows of its own group, and a host builds only
//! the groups from which it sends. Transfers stay among the traders of about
//! [`NODES_PER_GROUP`] home nodes. All other kinds form one group, with separate wallets.

use super::row::{Row, RowKind};

const NODES_PER_GROUP: usize = 25;

/// The assignment of rows to groups.
#[derive(Clone, Copy, Debug)]
pub(super) struct RowGroups {
    node_count: usize,
    /// Zero in a small network, which has only group 0.
    transfer_group_count: usize,
}

impl RowGroups {
    pub fn new(node_count: usize) -> Self {
        let transfer_group_count = match node_count / NODES_PER_GROUP {
            1 => 0,
            count => count,
        };
        Self {
            node_count,
            transfer_group_count,
        }
    }

    pub fn group_count(self) -> usize {
        self.transfer_group_count + 1
    }

    pub fn get_group(self, row: &Row) -> usize {
        let home = row.trader as usize % self.node_count;
        match (row.kind, home.checked_rem(self.transfer_group_count)) {
            (RowKind::Transfer, Some(index)) => index + 1,
            _ => 0,
        }
    }

    /// Returns which of its trader's two wallets pays for `row`.
    pub fn get_wallet_index(self, row: &Row) -> usize {
        self.get_group(row).min(1)
    }
}
