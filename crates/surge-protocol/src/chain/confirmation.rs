//! Writes the blocks that are deep enough and that a finalized checkpoint covers.

use std::{collections::VecDeque, ops::RangeInclusive, sync::Arc};

use surge_consensus::{AppliedBlock, Checkpoint, Height};
use surge_core::{ChainView, JobId, JobPriority, Record, SnapshotImport, WriteTicket, cost};

use crate::{Effects, Job};

/// Blocks share a group commit up to these totals, which take about as long to index as one block
/// of a surge.
const MAX_GROUP_TRANSACTION_COUNT: usize = 10_000;
const MAX_GROUP_BLOCK_COUNT: usize = 64;

/// The confirmation of consecutive blocks, while its writes are in progress.
#[derive(Debug)]
pub(super) struct Confirmation {
    newest_block: Arc<AppliedBlock>,
    is_snapshot_import: bool,
    transaction_count: usize,
    /// The latest write.
    ticket: WriteTicket,
    /// Writes are ordered, so these are issued in groups, and an admission or a checkpoint vote
    /// waits for at most one group.
    unwritten_blocks: VecDeque<Arc<AppliedBlock>>,
}

impl Confirmation {
    /// Returns the height up to which `finalized` confirms the blocks of `view`.
    pub fn find_height(view: &ChainView, finalized: Checkpoint, depth: u64) -> Option<Height> {
        let deep_height = view.tip().height.saturating_sub(depth);
        let block = view.get_block(finalized.height)?;
        // With another state, the node may have applied other transactions than the quorum.
        (block.hash == finalized.block
            && finalized
                .state_hash
                .is_none_or(|hash| hash == block.state_hash))
        .then_some(finalized.height.min(deep_height))
    }

    /// Issues the only write of `import`.
    pub fn start_snapshot_import(
        effects: &mut Effects,
        import: Arc<SnapshotImport>,
        history: Record,
    ) -> Self {
        Self {
            newest_block: import.target.clone(),
            is_snapshot_import: true,
            transaction_count: 0,
            ticket: effects.write_urgently(vec![history, Record::SnapshotImport(import)]),
            unwritten_blocks: VecDeque::new(),
        }
    }

    /// Issues the first group. Returns `None` if `view` has no unconfirmed block at `heights`.
    pub fn start(
        effects: &mut Effects,
        view: &ChainView,
        heights: RangeInclusive<Height>,
    ) -> Option<Self> {
        let blocks = view
            .unconfirmed
            .iter()
            .skip_while(|block| block.height < *heights.start())
            .take_while(|block| block.height <= *heights.end());
        let newest_block = blocks.clone().last()?.clone();
        let mut unwritten_blocks = blocks.clone().cloned().collect();
        Some(Self {
            newest_block,
            is_snapshot_import: false,
            transaction_count: blocks.map(|block| count_transactions(block)).sum(),
            ticket: write_group(effects, &mut unwritten_blocks)?,
            unwritten_blocks,
        })
    }

    /// Returns the newest block's height, if the writes of later blocks may be issued now.
    pub fn get_written_height(&self) -> Option<Height> {
        (self.unwritten_blocks.is_empty() && !self.is_snapshot_import)
            .then_some(self.newest_block.height)
    }

    /// Issues the next group if the previous one is durable. Returns whether all are durable.
    pub fn continue_writes(&mut self, effects: &mut Effects) -> bool {
        if self.ticket <= effects.written_ticket
            && let Some(ticket) = write_group(effects, &mut self.unwritten_blocks)
        {
            self.ticket = ticket;
        }
        self.ticket <= effects.written_ticket
    }

    /// Starts to merge the ledger layers of the confirmed blocks, and returns the newest block.
    /// That supersedes `flatten_job`, the merge of the previous confirmation.
    pub fn finish(self, effects: &mut Effects, flatten_job: &mut JobId) -> Arc<AppliedBlock> {
        let cost = cost::COMMIT_TRANSACTION * self.transaction_count as u32;
        let ledger = self.newest_block.ledger.clone();
        effects.jobs.cancel_job(*flatten_job);
        *flatten_job = effects.spawn(Job::new(
            "flatten_ledger",
            JobPriority::History,
            cost,
            move |_| ledger.flatten(),
        ));
        self.newest_block
    }
}

/// Writes a prefix of `blocks`, and returns the last ticket. Only that write requests a sync.
fn write_group(
    effects: &mut Effects,
    blocks: &mut VecDeque<Arc<AppliedBlock>>,
) -> Option<WriteTicket> {
    let totals = blocks.iter().scan(0, |total, block| {
        *total += count_transactions(block);
        (*total <= MAX_GROUP_TRANSACTION_COUNT).then_some(*total)
    });
    let block_count = totals.take(MAX_GROUP_BLOCK_COUNT).count().max(1);
    for block in blocks.drain(..block_count - 1) {
        effects.write(vec![Record::Confirm(block)]);
    }
    Some(effects.write_urgently(vec![Record::Confirm(blocks.pop_front()?)]))
}

fn count_transactions(block: &AppliedBlock) -> usize {
    block.diffs().map(|diff| diff.transaction_ids().len()).sum()
}
