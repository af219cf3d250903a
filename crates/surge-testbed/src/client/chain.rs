//! Follows the winning chain, and marks where each transaction lands on it.

use surge_consensus::BlockHash;
use surge_ledger::TransactionId;

use super::{Client, NodeView, SubmissionKey};
use crate::{
    record::{BlockPoint, ChainBlock, Landing, Position, RowRecord, RunTime},
    workload::{RowFeedback, RowState},
};

/// What one ranking block applies.
#[derive(Clone, Debug)]
pub struct BlockContents {
    pub height: u64,
    pub eb_count: usize,
    /// Number of leading `transaction_ids` that come from endorser blocks.
    pub eb_transaction_count: usize,
    /// In ledger order.
    pub transaction_ids: Vec<TransactionId>,
}

/// The part of a block's contents that concerns these clients.
pub(super) struct ObservedBlock {
    eb_count: u32,
    /// Includes the transactions of other hosts' clients.
    pub has_transactions: bool,
    pub row_count: usize,
    landings: Vec<(SubmissionKey, Landing)>,
}

impl ObservedBlock {
    pub fn new(eb_count: u32) -> Self {
        Self {
            eb_count,
            has_transactions: false,
            row_count: 0,
            landings: Vec::new(),
        }
    }

    pub fn add_landing(&mut self, key: SubmissionKey, landing: Landing) {
        self.row_count += usize::from(
            self.landings
                .last()
                .is_none_or(|(last, _)| last.row != key.row),
        );
        self.has_transactions = true;
        self.landings.push((key, landing));
    }

    /// Returns the index in `Client::rows` of each row that lands in the block.
    pub fn iter_rows(&self) -> impl Iterator<Item = usize> {
        let rows = self
            .landings
            .chunk_by(|left, right| left.0.row == right.0.row);
        rows.map(|landings| landings[0].0.row as usize)
    }
}

impl Client {
    /// Whether [`Self::add_block_contents`] was called for the block.
    pub fn has_block_contents(&self, hash: &BlockHash) -> bool {
        self.blocks.contains_key(hash)
    }

    /// Records the contents of a block that some node adopted.
    pub fn add_block_contents(&mut self, hash: BlockHash, contents: BlockContents) {
        let mut block = ObservedBlock::new(contents.eb_count as u32);
        block.has_transactions = !contents.transaction_ids.is_empty();
        for (index, id) in contents.transaction_ids.iter().enumerate() {
            let Some(&row) = self.rows_by_transaction.get(id) else {
                continue;
            };
            let landing = Landing {
                position: Position {
                    height: contents.height as u32,
                    index: index as u32,
                },
                is_in_body: index >= contents.eb_transaction_count,
            };
            let mut copies = (0..).zip(&self.rows[row as usize].submissions);
            if let Some((submission, _)) = copies.find(|(_, copy)| copy.transaction_id == *id) {
                block.add_landing(SubmissionKey { row, submission }, landing);
            }
        }
        self.blocks.entry(hash).or_insert(block);
    }

    /// Returns the node whose chain wins, and its view: the highest confirmed block, then the
    /// longest chain, preferring honest nodes.
    pub fn find_leading_node(&self) -> Option<(usize, &NodeView)> {
        let nodes = self
            .nodes
            .iter()
            .enumerate()
            .filter(|(_, node)| node.is_observed());
        let (index, node) = nodes.max_by_key(|(_, node)| {
            (
                node.is_honest,
                node.view.confirmed_height,
                node.view.is_serving(),
                node.view.chain.len(),
            )
        })?;
        Some((index, &node.view))
    }

    /// Returns an available node that no fault targets and that has the block at `point`. The choice varies with `now`.
    pub fn select_block_source(&self, point: &BlockPoint, now: RunTime) -> Option<usize> {
        super::iter_failover_order(now as usize, self.nodes.len()).find(|&index| {
            let node = &self.nodes[index];
            node.is_available(now)
                && node.view.get_depth(point).is_some()
                && self
                    .faults
                    .iter()
                    .all(|fault| !fault.nodes.contains(&index))
        })
    }

    pub(super) fn follow_winning_chain(&mut self) {
        let Some((leader, _)) = self.find_leading_node() else {
            return;
        };
        let points = &self.nodes[leader].view.chain;
        let pairs = self.chain.iter().zip(points);
        let common_height = pairs
            .take_while(|(block, point)| block.point == **point)
            .count();
        if common_height == points.len() {
            // A node that replays its chain after a restart has rolled nothing back.
            return;
        }
        for block in self.chain.drain(common_height..) {
            for (key, _) in &self.blocks[&block.point.hash].landings {
                set_landing(&mut self.rows, *key, None);
            }
        }
        for &point in &points[common_height..] {
            let Some(block) = self.blocks.get(&point.hash) else {
                return;
            };
            for &(key, landing) in &block.landings {
                set_landing(&mut self.rows, key, Some(landing));
            }
            for row in block.iter_rows() {
                self.unsettled_landed_rows.push(row as u32);
                let feedback = RowFeedback::StateChanged(RowState::Included);
                self.feedback
                    .push_back((self.rows[row].row_index, feedback));
            }
            self.chain.push(ChainBlock {
                point,
                eb_count: block.eb_count,
            });
        }
    }
}

/// Sets the landing of every copy of the transaction of `key`.
fn set_landing(rows: &mut [RowRecord], key: SubmissionKey, landing: Option<Landing>) {
    let id = key.get(rows).transaction_id;
    let submissions = rows[key.row as usize].submissions.iter_mut();
    for copy in submissions.filter(|copy| copy.transaction_id == id) {
        copy.landing = landing;
    }
}
