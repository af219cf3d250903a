//! Divides the rows of a large network into segments that share no output.
//!
//! A row that never lands can then invalidate only rows of its own segment, and a host builds only
//! the segments from which it sends. Transfers stay among the traders of about
//! [`NODES_PER_SEGMENT`] home nodes. All other kinds form one segment, with separate wallets.

use super::row::{Row, RowKind};

const NODES_PER_SEGMENT: usize = 25;

/// The assignment of rows to segments.
#[derive(Clone, Copy, Debug)]
pub(super) struct Segments {
    node_count: usize,
    /// Zero in a small network, which has only segment 0.
    transfer_segment_count: usize,
}

impl Segments {
    pub fn new(node_count: usize) -> Self {
        let transfer_segment_count = match node_count / NODES_PER_SEGMENT {
            1 => 0,
            count => count,
        };
        Self {
            node_count,
            transfer_segment_count,
        }
    }

    pub fn segment_count(self) -> usize {
        self.transfer_segment_count + 1
    }

    pub fn get_segment(self, row: &Row) -> usize {
        let home = row.trader as usize % self.node_count;
        match (row.kind, home.checked_rem(self.transfer_segment_count)) {
            (RowKind::Transfer, Some(index)) => index + 1,
            _ => 0,
        }
    }

    /// Returns which of its trader's two wallets pays for `row`.
    pub fn get_wallet_index(self, row: &Row) -> usize {
        self.get_segment(row).min(1)
    }
}
