//! Fetches the bundles of the blocks that the node skipped or applied from write sets, with spare
//! capacity.

use std::{collections::VecDeque, mem, ops::Range, sync::Arc};

use surge_consensus::{Header, Height};

use crate::diffusion::{Demand, Diffusion};
use crate::repair::{complete_block, create_demand, create_header_job};
use crate::{ChainView, Effects, HistoryGap, JobResult, Metric, Notification, Record, Skip};

/// Blocks that are demanded at once, so that the link stays busy between two of them.
const WINDOW_BLOCK_COUNT: usize = 4;

#[derive(Debug)]
pub struct Backfill {
    view: Arc<ChainView>,
    /// The stored range of heights that may lack bundles. A height leaves it only when it is
    /// confirmed, because another fork may commit other EBs there.
    heights: Range<Height>,
    /// The heights among them whose transactions the store must also index.
    gap: HistoryGap,
    /// The selected chain is complete below this height.
    next_height: Height,
    /// The headers from `next_height` on.
    window: VecDeque<Header>,
    is_reading_header: bool,
    reported_block_count: u64,
    needs_advance: bool,
}

impl Backfill {
    pub fn new(view: Arc<ChainView>, heights: Range<Height>, gap: HistoryGap) -> Self {
        Self {
            gap,
            view,
            next_height: heights.start,
            heights,
            window: VecDeque::new(),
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

    /// Records that the blocks of `skip` lack their transactions. This write precedes that of `skip`.
    pub fn add_skip(&mut self, effects: &mut Effects, skip: &Skip) {
        self.add_height(effects, skip.heights().start);
        self.add_height(effects, skip.target.height);
        self.gap.add_skip(skip);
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

    /// A header that could not be read is read again at the next change of the chain.
    pub fn handle_header(&mut self, header: Option<Header>) {
        self.is_reading_header = false;
        self.needs_advance |= header.is_some();
        let height = self.get_window_end();
        self.window
            .extend(header.filter(|header| header.height == height));
    }

    /// Returns the demand if it may have changed.
    pub fn advance(&mut self, effects: &mut Effects, diffusion: &Diffusion) -> Option<Demand> {
        if !mem::take(&mut self.needs_advance) {
            return None;
        }
        if let Some(header) = self.window.front()
            && let Some(data) = complete_block(effects, header, diffusion)
        {
            if self.gap.remove_first(data.height) {
                effects.write(vec![Record::IndexSkipped(data)]);
            }
            self.window.pop_front();
            self.next_height += 1;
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
        Some(create_demand(&self.window, diffusion))
    }

    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.push(Metric::new(
            "backfill_blocks",
            "Applied blocks that may lack bundles",
            self.count_blocks(),
        ));
    }

    fn count_blocks(&self) -> u64 {
        self.heights.end.saturating_sub(self.next_height)
    }

    fn get_window_end(&self) -> Height {
        self.next_height + self.window.len() as Height
    }

    fn rewind_to(&mut self, height: Height) {
        self.next_height = self.next_height.min(height);
        self.window.retain(|header| header.height < height);
        self.needs_advance = true;
    }

    fn store_heights(&mut self, effects: &mut Effects, heights: Range<Height>) {
        if mem::replace(&mut self.heights, heights.clone()) != heights {
            effects.write(vec![Record::BackfillHeights(heights)]);
        }
    }

    fn extend_window(&mut self, effects: &mut Effects) {
        let height = self.get_window_end();
        if self.window.len() == WINDOW_BLOCK_COUNT || height >= self.heights.end {
            return;
        }
        if let Some(header) = self
            .view
            .get_block(height)
            .and_then(|block| block.header.clone())
        {
            self.window.push_back(header);
            self.needs_advance = true;
        } else if height < self.view.confirmed.height
            && !mem::replace(&mut self.is_reading_header, true)
        {
            effects.spawn(create_header_job(height, JobResult::BackfillHeader));
        }
    }
}
