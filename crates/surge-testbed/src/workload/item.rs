//! What the generator yields for each row.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use surge_ledger::TransactionId;

use super::RowKind;

/// One row, ready to send. A deferred or replaced row is yielded again, with a later `offset_ms`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoadItem {
    pub row_index: usize,
    pub offset_ms: u64,
    pub kind: RowKind,
    pub effects: RowEffects,
    /// Empty if the row is deferred until a node has admitted its parent.
    pub submissions: Vec<LoadSubmission>,
}

/// One transaction for one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoadSubmission {
    pub entry_node: usize,
    pub transaction_id: TransactionId,
    pub bytes: Bytes,
}

/// What a row does to the ledger if it lands.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowEffects {
    /// The number of outputs minus the number of inputs.
    pub output_growth: i16,
    /// The rows whose outputs it spends.
    pub parent_rows: SmallVec<[u32; 4]>,
    pub has_stake_action: bool,
    /// For a settlement, the rows of the orders that it spends.
    pub settled_rows: Box<[u32]>,
    /// For a liquidation, the row of the oracle price that it reads.
    pub price_row: Option<u32>,
    /// For a cancellation, the row of its order.
    pub cancelled_row: Option<u32>,
}

impl RowEffects {
    /// Iterates over the rows of the orders that it settles or cancels.
    pub fn iter_spent_orders(&self) -> impl Iterator<Item = u32> {
        self.settled_rows.iter().copied().chain(self.cancelled_row)
    }

    /// Iterates over every reference to another row.
    pub fn iter_rows_mut(&mut self) -> impl Iterator<Item = &mut u32> {
        self.parent_rows
            .iter_mut()
            .chain(&mut self.settled_rows)
            .chain(&mut self.price_row)
            .chain(&mut self.cancelled_row)
    }
}
