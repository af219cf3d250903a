//! Fetches the transaction data that the store lacks, with spare capacity: that of blocks from
//! snapshot sync or write sets, and that of a damaged block.
//!
//! It only demands bodies and EBs. Diffusion reads what is intact from the disk, and fetches the rest.
//! A block that a snapshot has skipped is kept and indexed only once its certificates are verified.

use std::{collections::VecDeque, mem, ops::Range, sync::Arc, time::Duration};

use surge_consensus::{BlockBody, ChainConfig, EbCommit, EpochContext, Header, Height, Timestamp};
use surge_core::{
    BlockData, ChainView, ConfirmedBlock, ENTRY_OVERHEAD_BYTES, HistoryGap, JobPriority, Metric,
    NO_EXPIRY_SLOT, Object, Priority, Problem, Record, RecoveredState, SnapshotImport, WriteTicket,
    cost, list_metrics,
};

use super::skipped_commits::{CommitVerdict, create_verification_job};
use super::{SyncJobResult, history::HistorySync};
use crate::diffusion::{Demand, Diffusion, EbDemand, EbStatus};
use crate::{Effects, Job, Notification};

/// Blocks that are demanded at once, so that the link stays busy between two of them.
const WINDOW_BLOCK_COUNT: usize = 4;

const READ_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The verification of a block's commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum CommitState {
    /// A job may start from this time on.
    Unverified(Timestamp),
    Verifying,
    Valid,
    Invalid,
}

/// A block whose data the store may lack.
#[derive(Debug)]
struct IncompleteBlock {
    header: Header,
    is_void: bool,
    applied_commit_count: usize,
    /// False for a body that is void by the order of its commits. No node keeps its EBs. A link does not tell that.
    needs_ebs: Option<bool>,
    commit_state: CommitState,
}

impl IncompleteBlock {
    fn from_entry(block: ConfirmedBlock) -> Option<Self> {
        let applied_commit_count = block.get_outcome().applied_commit_count.unwrap_or(0);
        let needs_ebs = match !block.is_void()
            || applied_commit_count > 0
            || block.iter_eb_hashes().next().is_some()
        {
            false if block.linked_outcome.is_some() => None,
            needs_ebs => Some(needs_ebs),
        };
        Some(Self {
            is_void: block.is_void(),
            applied_commit_count,
            needs_ebs,
            commit_state: match block.linked_outcome {
                Some(_) => CommitState::Unverified(Timestamp::default()),
                None => CommitState::Valid,
            },
            header: block.header?,
        })
    }

    fn get_required_commits<'a>(&self, body: &'a BlockBody) -> &'a [EbCommit] {
        if self.needs_ebs == Some(true) {
            body.commits()
        } else {
            &[]
        }
    }
}

#[derive(Debug)]
pub(crate) struct Backfill {
    config: Arc<ChainConfig>,
    view: Arc<ChainView>,
    /// The epochs of the last verified block.
    contexts: Vec<Arc<EpochContext>>,
    /// The stored range of heights that may lack bundles. A height leaves it only when it is
    /// confirmed, because another fork may commit other EBs there.
    heights: Range<Height>,
    /// The heights among them whose transactions the store must also index.
    gap: HistoryGap,
    fetches_gap: bool,
    /// The first height that waits for [`HistorySync`], and the number of links that it lacks.
    unlinked: Option<(Height, u64)>,
    /// The selected chain is complete below this height.
    next_height: Height,
    /// The blocks from `next_height` on.
    window: VecDeque<IncompleteBlock>,
    /// The damaged block under repair, and the deadline.
    repair: Option<(IncompleteBlock, Timestamp)>,
    /// Since when the block at `next_height` has been the next to complete.
    progress_time: Option<Timestamp>,
    /// The completed blocks that are not durable, with their sizes. Blocks that are read from the
    /// disk would otherwise complete faster than they are written.
    pending_writes: VecDeque<(WriteTicket, u64)>,
    is_reading_header: bool,
    reported_block_count: u64,
    needs_advance: bool,
}

impl Backfill {
    pub(super) fn new(
        config: Arc<ChainConfig>,
        view: Arc<ChainView>,
        recovered: &RecoveredState,
        fetches_gap: bool,
    ) -> Self {
        let mut heights = recovered.backfill_heights.clone();
        // An earlier run may have passed the gap without fetching it.
        if fetches_gap {
            heights = recovered.history_gap.extend_heights(heights);
        }
        Self {
            config,
            contexts: Vec::new(),
            fetches_gap,
            unlinked: (recovered.unlinked_history.first())
                .map(|history| (history.heights.start, 0)),
            gap: recovered.history_gap.clone(),
            view,
            next_height: heights.start,
            heights,
            repair: None,
            progress_time: None,
            window: VecDeque::new(),
            pending_writes: VecDeque::new(),
            is_reading_header: false,
            reported_block_count: 0,
            needs_advance: true,
        }
    }

    /// Records that the block at `height` lacks bundles. This write precedes those of the block.
    pub fn add_height(&mut self, effects: &mut Effects, height: Height) {
        let Range { mut start, mut end } = self.heights;
        if self.heights.is_empty() {
            (start, end, self.next_height) = (height, height, height);
        }
        self.rewind_to(height);
        self.store_heights(effects, start.min(height)..end.max(height + 1));
    }

    /// Records that the blocks of `import` lack their transactions. This write precedes that of `import`.
    pub fn add_snapshot_import(&mut self, effects: &mut Effects, import: &SnapshotImport) {
        self.add_height(effects, import.heights().start);
        self.add_height(effects, import.target.height);
        self.gap.add_snapshot_import(import);
    }

    pub fn set_chain(&mut self, effects: &mut Effects, view: Arc<ChainView>) {
        let previous = mem::replace(&mut self.view, view.clone());
        if self.heights.is_empty() {
            return;
        }
        let undone_block = view.get_undone_blocks(&previous).first();
        if let Some(block) = undone_block.filter(|block| block.height < self.heights.end) {
            self.add_height(effects, block.height);
            self.add_height(effects, view.tip().height);
        }
        self.needs_advance = true;
    }

    /// Tells the backfill that a body or an EB has arrived.
    pub fn handle_data_progress(&mut self) {
        self.needs_advance |= !self.window.is_empty();
    }

    /// Reads the damaged block at `height` in order to repair it.
    pub fn handle_damage(&self, effects: &mut Effects, height: Height) {
        if self.may_repair(height) {
            effects.spawn(create_read_job(height, SyncJobResult::DamagedBlockRead));
        }
    }

    /// A newer block replaces the one under repair, which every peer may have pruned.
    fn may_repair(&self, height: Height) -> bool {
        (self.repair.as_ref()).is_none_or(|(block, _)| block.header.height < height)
    }

    pub(super) fn start_repair(&mut self, effects: &Effects, block: Option<ConfirmedBlock>) {
        if let Some(mut block) = block.and_then(IncompleteBlock::from_entry)
            && self.may_repair(block.header.height)
            && !self.gap.contains(block.header.height)
        {
            block.commit_state = CommitState::Valid;
            self.repair = Some((block, effects.now + effects.limits.sync.repair_timeout));
        }
    }

    pub(super) fn handle_verdict(
        &mut self,
        effects: &Effects,
        height: Height,
        verdict: CommitVerdict,
    ) {
        let Some(block) = (self.window.iter_mut()).find(|block| block.header.height == height)
        else {
            return;
        };
        self.needs_advance = true;
        block.commit_state = match verdict {
            CommitVerdict::Valid(contexts) => {
                self.contexts = contexts;
                CommitState::Valid
            }
            CommitVerdict::Invalid(reason) => {
                tracing::error!(height, reason, "a finalized block has an invalid commit");
                CommitState::Invalid
            }
            CommitVerdict::Unknown => CommitState::Unverified(effects.now + READ_RETRY_INTERVAL),
        };
    }

    fn verify_commits(&mut self, effects: &mut Effects, diffusion: &Diffusion) {
        for block in &mut self.window {
            if matches!(block.commit_state, CommitState::Unverified(time) if time <= effects.now)
                && let Some(body) = diffusion.get_body(&block.header.hash())
            {
                block.commit_state = CommitState::Valid;
                if !body.commits().is_empty() {
                    block.commit_state = CommitState::Verifying;
                    let (config, header) = (self.config.clone(), block.header.clone());
                    effects.spawn(create_verification_job(
                        config,
                        header,
                        body,
                        self.contexts.clone(),
                    ));
                }
            }
        }
    }

    pub fn find_problem(&self, effects: &Effects) -> Option<Problem> {
        if let Some(block) =
            (self.window.iter()).find(|block| block.commit_state == CommitState::Invalid)
        {
            return Some(Problem::InvalidHistory(block.header.height));
        }
        let deadline = self.progress_time? + effects.limits.sync.backfill_stall_timeout;
        (deadline <= effects.now).then_some(Problem::BackfillStalled(self.next_height))
    }

    pub(super) fn handle_tick(&mut self, effects: &Effects, history: &HistorySync) {
        let unlinked = history
            .get_first_height()
            .map(|height| (height, history.count_blocks()));
        if mem::replace(&mut self.unlinked, unlinked) != unlinked {
            (self.progress_time, self.needs_advance) = (None, true);
        }
        self.progress_time =
            (self.count_blocks() > 0).then(|| self.progress_time.unwrap_or(effects.now));
        let has_failed_read = |block: &IncompleteBlock| matches!(block.commit_state, CommitState::Unverified(time) if time > Timestamp::default());
        self.needs_advance |= self.repair.is_some() || self.window.iter().any(has_failed_read);
        let is_durable = |(ticket, _): &mut (WriteTicket, u64)| *ticket <= effects.written_ticket;
        while self.pending_writes.pop_front_if(is_durable).is_some() {
            self.needs_advance = true;
        }
        self.repair
            .take_if(|(_, deadline)| *deadline <= effects.now);
    }

    /// A block that could not be read is read again at the next change of the chain.
    pub(super) fn handle_stored_block(&mut self, block: Option<ConfirmedBlock>) {
        self.is_reading_header = false;
        self.needs_advance |= block.is_some();
        let height = self.get_window_end();
        let entry = block.and_then(IncompleteBlock::from_entry);
        self.window
            .extend(entry.filter(|block| block.header.height == height));
    }

    /// Returns the demand if it may have changed.
    pub fn update_demand(
        &mut self,
        effects: &mut Effects,
        diffusion: &Diffusion,
    ) -> Option<Demand> {
        if !mem::take(&mut self.needs_advance) {
            return None;
        }
        if !self.fetches_gap
            && self.window.is_empty()
            && let Some(heights) = self.gap.find_range(self.next_height)
        {
            (self.next_height, self.needs_advance) = (heights.end, true);
        }
        if let Some(block) = self.window.front_mut()
            && block.needs_ebs.is_none()
            && let Some(body) = diffusion.get_body(&block.header.hash())
        {
            block.needs_ebs =
                Some(self.gap.is_commit_in_order(block.header.height, &body) == Some(true));
        }
        self.verify_commits(effects, diffusion);
        let pending_bytes: u64 = self.pending_writes.iter().map(|(_, bytes)| bytes).sum();
        if pending_bytes < effects.limits.sync.max_backfill_write_bytes
            && let Some(block) = self.window.front()
            && let Some((mut data, ticket)) = store_complete_block(effects, block, diffusion)
        {
            let commits = block.get_required_commits(&data.body).iter();
            let sizes = commits.map(|commit| commit.announcement.proposal.eb.referenced_bytes());
            let size = u64::from(data.body.size()) + ENTRY_OVERHEAD_BYTES as u64;
            self.pending_writes
                .push_back((ticket, size + sizes.sum::<u64>()));
            if block.is_void {
                data.endorser_blocks.truncate(block.applied_commit_count);
            }
            if self.gap.remove_first(&data) {
                effects.write(vec![Record::IndexSnapshotBlock(data)]);
            }
            self.window.pop_front();
            self.next_height += 1;
            self.progress_time = None;
            self.needs_advance = true;
        }
        self.extend_window(effects);
        let complete_height = self.next_height.min(self.view.confirmed.height + 1);
        self.store_heights(
            effects,
            self.heights.start.max(complete_height)..self.heights.end,
        );
        let block_count = self.count_blocks();
        if mem::replace(&mut self.reported_block_count, block_count) != block_count {
            effects.notify(Notification::BackfillChanged { block_count });
        }
        self.repair
            .take_if(|(block, _)| store_complete_block(effects, block, diffusion).is_some());
        let damaged = self.repair.iter().map(|(block, _)| block);
        Some(create_demand(damaged.chain(&self.window), diffusion))
    }

    pub(super) fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend(list_metrics! {
            /// Applied blocks that may lack bundles
            backfill_blocks: self.count_blocks(),
        });
    }

    fn count_blocks(&self) -> u64 {
        self.heights.end.saturating_sub(self.next_height)
    }

    fn get_window_end(&self) -> Height {
        self.next_height + self.window.len() as Height
    }

    fn rewind_to(&mut self, height: Height) {
        self.next_height = self.next_height.min(height);
        self.window.retain(|block| block.header.height < height);
        self.needs_advance = true;
    }

    fn store_heights(&mut self, effects: &mut Effects, heights: Range<Height>) {
        if mem::replace(&mut self.heights, heights.clone()) != heights {
            effects.write(vec![Record::BackfillHeights(heights)]);
        }
    }

    fn extend_window(&mut self, effects: &mut Effects) {
        let height = self.get_window_end();
        let is_deferred = match self.fetches_gap {
            true => self
                .unlinked
                .is_some_and(|(first_height, _)| height >= first_height),
            false => self.gap.contains(height),
        };
        if self.window.len() == WINDOW_BLOCK_COUNT || height >= self.heights.end || is_deferred {
            return;
        }
        // The confirmed block may be restored, and only the store then knows a void body's EBs, and whether it is verified.
        let block = (self.view.get_block(height))
            .filter(|block| !block.is_void() || height > self.view.confirmed.height)
            .filter(|_| !self.gap.contains(height));
        if let Some(entry) = block.and_then(|block| IncompleteBlock::from_entry((&**block).into()))
        {
            self.window.push_back(entry);
            self.needs_advance = true;
        } else if height <= self.view.confirmed.height
            && !mem::replace(&mut self.is_reading_header, true)
        {
            effects.spawn(create_read_job(height, SyncJobResult::BackfillBlockRead));
        }
    }
}

fn create_read_job(
    height: Height,
    wrap_result: fn(Option<ConfirmedBlock>) -> SyncJobResult,
) -> Job {
    Job::new(
        "read_confirmed_header",
        JobPriority::History,
        cost::READ_RECORD,
        move |context| wrap_result(context.store.get_confirmed_block(height).ok().flatten()),
    )
}

/// Demands the bodies of `blocks`, and the EBs of those that have arrived, as history.
fn create_demand<'a>(
    blocks: impl Iterator<Item = &'a IncompleteBlock>,
    diffusion: &Diffusion,
) -> Demand {
    let (mut demand, priority) = (Demand::default(), Priority::History);
    for block in blocks {
        let header = &block.header;
        demand.bodies.push((header.clone(), priority));
        let body = diffusion.get_body(&header.hash()).unwrap_or_default();
        demand
            .endorser_blocks
            .extend(
                block
                    .get_required_commits(&body)
                    .iter()
                    .map(|commit| EbDemand {
                        eb: commit.announcement.proposal.eb,
                        slot: header.slot,
                        priority,
                    }),
            );
    }
    demand
}

/// Stores the objects of a block for good once all have arrived, and then returns them.
/// The store would otherwise delete those that arrived after the block's confirmation.
fn store_complete_block(
    effects: &mut Effects,
    block: &IncompleteBlock,
    diffusion: &Diffusion,
) -> Option<(BlockData, WriteTicket)> {
    let header = &block.header;
    let body = (diffusion.get_body(&header.hash()))
        .filter(|_| block.commit_state == CommitState::Valid)?;
    let mut endorser_blocks = Vec::new();
    let mut objects = vec![Object::Body(header.hash(), body.clone())];
    for commit in block.get_required_commits(&body) {
        let EbStatus::Complete { data, .. } =
            diffusion.get_endorser_block(&commit.announcement.proposal.eb)
        else {
            return None;
        };
        objects.push(Object::Manifest(data.manifest.clone()));
        objects.extend(
            data.bundles
                .iter()
                .map(|verified| Object::Bundle(verified.bundle.clone())),
        );
        endorser_blocks.push(data);
    }
    let records = objects.into_iter().map(|object| Record::Object {
        object,
        expiry_slot: NO_EXPIRY_SLOT,
    });
    let data = BlockData {
        height: header.height,
        body,
        is_void: block.is_void,
        endorser_blocks,
    };
    Some((data, effects.write(records.collect())))
}
