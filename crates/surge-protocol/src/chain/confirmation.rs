//! Writes the blocks that are deep enough and that a finalized checkpoint covers.

use std::{collections::VecDeque, sync::Arc};

use surge_consensus::{AppliedBlock, Checkpoint, Height};

use crate::{
    ChainView, Effects, Job, JobId, JobPriority, Record, SnapshotImport, WriteTicket, cost,
};

/// The confirmation of consecutive blocks, while its writes are in progress.
#[derive(Debug)]
pub(super) struct Confirmation {
    newest_block: Arc<AppliedBlock>,
    transaction_count: usize,
    /// The latest write.
    ticket: WriteTicket,
    /// Writes are ordered, so these are issued one at a time, and a forged header or a vote waits
    /// for at most one of them.
    remaining_steps: VecDeque<Record>,
}

impl Confirmation {
    /// Returns the height up to which `finalized` confirms the blocks of `view`.
    pub fn find_height(view: &ChainView, finalized: Checkpoint, depth: u64) -> Option<Height> {
        let deep_height = view.tip().height.saturating_sub(depth);
        (view.get_block(finalized.height)?.hash == finalized.block)
            .then_some(finalized.height.min(deep_height))
    }

    /// Issues the only write of `import`.
    pub fn start_snapshot_import(effects: &mut Effects, import: Arc<SnapshotImport>) -> Self {
        Self {
            newest_block: import.target.clone(),
            transaction_count: 0,
            ticket: effects.write_urgently(vec![Record::SnapshotImport(import)]),
            remaining_steps: VecDeque::new(),
        }
    }

    /// Issues the first write. Returns `None` if `view` has no unconfirmed block up to `height`.
    pub fn start(effects: &mut Effects, view: &ChainView, height: Height) -> Option<Self> {
        let blocks = view
            .unconfirmed
            .iter()
            .take_while(|block| block.height <= height);
        let newest_block = blocks.clone().last()?.clone();
        let diffs = blocks.clone().flat_map(|block| block.diffs());
        let mut remaining_steps: VecDeque<_> = blocks.cloned().map(Record::Confirm).collect();
        Some(Self {
            newest_block,
            transaction_count: diffs.map(|diff| diff.transaction_ids().len()).sum(),
            ticket: effects.write_urgently(vec![remaining_steps.pop_front()?]),
            remaining_steps,
        })
    }

    /// Issues the next write if the previous one is durable. Returns whether all are durable.
    pub fn continue_writes(&mut self, effects: &mut Effects) -> bool {
        if self.ticket <= effects.written_ticket
            && let Some(record) = self.remaining_steps.pop_front()
        {
            self.ticket = effects.write_urgently(vec![record]);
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
