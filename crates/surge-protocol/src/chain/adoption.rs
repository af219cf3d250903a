//! Adoption: fetches the bodies of verified headers, checks their certificates, and tracks the
//! selected tip. Unless execution is deferred, a checked block is adopted only once it is executed.

use std::mem;

use surge_consensus::{BlockBody, BlockHash, Header, Height, PraosState, adopt_block};
use surge_core::{JobPriority, Priority, Problem, cost};

use super::{Chain, ChainJobResult, ChainPoint, tree::BlockTree};
use crate::{Effects, Job, Notification, diffusion::Diffusion, endorsement::Endorsement};

/// Blocks of one fork whose data is fetched ahead of validation.
pub(super) const MAX_PREFETCH_BLOCK_COUNT: usize = 32;

/// An unexecuted block that the node works on.
pub(super) struct Candidate {
    pub header: Header,
    /// The number of verified headers above it.
    pub depth: Height,
}

/// Lists the oldest unexecuted and the oldest unadopted ancestors of each of `targets` above
/// `snapshot_height`, parents before children. With one window, adoption would wait for execution.
pub(super) fn list_candidates(
    tree: &BlockTree,
    targets: impl Iterator<Item = BlockHash>,
    snapshot_height: Height,
) -> Vec<Candidate> {
    let (mut candidates, mut earlier_targets) = (Vec::new(), Vec::new());
    for target in targets.filter_map(|hash| tree.get_header(&hash)) {
        let unexecuted_height = find_partition_height(tree, target, |header| {
            header.height <= snapshot_height
                || tree.get_applied(&header.hash()).is_some()
                || (earlier_targets.iter()).any(|&earlier| tree.is_ancestor(header.hash(), earlier))
        });
        if unexecuted_height > target.height {
            continue;
        }
        let unadopted_height =
            find_partition_height(tree, target, |header| tree.is_adopted(&header.hash()))
                .max(unexecuted_height);
        let oldest = [
            unexecuted_height..unadopted_height,
            unadopted_height..target.height + 1,
        ]
        .into_iter()
        .flat_map(|heights| heights.take(MAX_PREFETCH_BLOCK_COUNT))
        .filter_map(|height| tree.find_ancestor(&target.hash(), height));
        candidates.extend(oldest.map(|header| Candidate {
            header: header.clone(),
            depth: target.height - header.height,
        }));
        earlier_targets.push(target.hash());
    }
    candidates
}

/// Returns the height after the ancestors of `target` that satisfy `is_in_prefix`, which must hold
/// for the parent of every header for which it holds.
fn find_partition_height(
    tree: &BlockTree,
    target: &Header,
    is_in_prefix: impl Fn(&Header) -> bool,
) -> Height {
    let (mut start, mut end) = (tree.root().height + 1, target.height + 1);
    while start < end {
        let middle = start.midpoint(end);
        if tree
            .find_ancestor(&target.hash(), middle)
            .is_some_and(&is_in_prefix)
        {
            start = middle + 1;
        } else {
            end = middle;
        }
    }
    start
}

impl Chain {
    /// Returns the header of the adopted tip, or `None` for genesis.
    pub fn get_adopted_header(&self) -> Option<&Header> {
        self.tree
            .get_header(&self.adopted_tip)
            .or(self.tree.root().header.as_ref())
    }

    /// Returns the state that validates a child of the adopted tip.
    pub fn get_adopted_praos_state(&self) -> &PraosState {
        self.tree
            .get_praos_state(&self.adopted_tip)
            .unwrap_or(&self.tree.root().praos)
    }

    pub fn get_adopted_point(&self) -> ChainPoint {
        self.get_adopted_header()
            .map_or(self.tree.root().into(), ChainPoint::from)
    }

    /// Reports that many blocks arrive too late for the stake bound of the minimum gap.
    pub fn find_delay_problem(&self) -> Option<Problem> {
        self.delays.is_near_gap().then_some(Problem::SlowBlocks)
    }

    /// Returns the most bytes of transactions with which a block of this node spreads within the gap.
    pub fn get_max_transaction_bytes(&self, effects: &Effects) -> u64 {
        self.delays.get_max_transaction_bytes(&effects.limits.chain)
    }

    /// Records the result of fork choice, and reports it if it has changed.
    pub(super) fn set_adopted_tip(&mut self, effects: &mut Effects, tip: BlockHash) {
        let previous_height = self.get_adopted_point().height;
        let previous_tip = mem::replace(&mut self.adopted_tip, tip);
        if previous_tip == tip {
            return;
        }
        if let Some(header) = self.tree.get_header(&tip)
            && header.height > previous_height
            && effects.readiness.may_report_chain()
        {
            let delay = (effects.now).duration_since(self.config.get_slot_start(header.slot));
            self.delays.record_delay(&effects.limits.chain, delay);
        }
        let ancestry = self.tree.iter_ancestry(&tip);
        let new_headers = Vec::from_iter(
            ancestry.take_while(|header| !self.tree.is_ancestor(header.hash(), previous_tip)),
        );
        for header in new_headers.into_iter().rev() {
            effects.notify(Notification::BlockAdopted(header.clone()));
        }
        self.header_sync
            .broadcast(effects, &self.create_tip_message(), None);
        if let Some(header) = self.tree.get_header(&tip) {
            self.header_sync.push_unflooded_header(effects, header);
        }
    }

    /// Spawns the check of each body whose parent is adopted. Returns the bodies that are needed.
    pub(super) fn advance_adoption(
        &mut self,
        effects: &mut Effects,
        diffusion: &Diffusion,
        endorsement: &Endorsement,
        candidates: &[Candidate],
    ) -> Vec<(Header, Priority)> {
        let mut demand = Vec::new();
        for Candidate { header, .. } in candidates {
            let hash = header.hash();
            demand.push((
                header.clone(),
                self.select_priority(effects, header, Priority::Block),
            ));
            let Some(body) = diffusion.get_body(&hash) else {
                continue;
            };
            // Diffusion checks only the chunk hashes, which do not fix the declared size.
            let (actual, expected) = (header.body_bytes, body.size());
            if actual != expected {
                self.invalidate_block(
                    hash,
                    &format!("body_bytes is {actual}; expected {expected}"),
                );
            } else if self.tree.get_checked(&hash).is_none()
                && !self.busy_blocks.contains(&hash)
                && let Some(job) = self.create_check_job(effects, endorsement, header, body)
            {
                self.busy_blocks.insert(hash);
                effects.spawn(job);
            }
        }
        demand
    }

    /// Returns `priority` for the data of a recent block. For an older one it returns the lowest
    /// priority that a busy peer does not starve.
    pub(super) fn select_priority(
        &self,
        effects: &Effects,
        header: &Header,
        priority: Priority,
    ) -> Priority {
        if self.is_recent(effects, header.slot) {
            priority
        } else {
            Priority::Certified
        }
    }

    pub fn is_recent(&self, effects: &Effects, slot: surge_ledger::Slot) -> bool {
        effects.now <= self.config.get_slot_start(slot) + effects.limits.chain.recent_block_age
    }

    /// Returns `None` if the parent is not adopted, or the unexecuted bodies fill their memory.
    fn create_check_job(
        &self,
        effects: &Effects,
        endorsement: &Endorsement,
        header: &Header,
        body: BlockBody,
    ) -> Option<Job> {
        let anchors = self.tree.get_adopted_anchors(&header.parent_hash)?.to_vec();
        let unexecuted = self.tree.iter_unexecuted(&header.parent_hash);
        let unexecuted_bytes: u64 = unexecuted.map(|block| u64::from(block.body.size())).sum();
        if unexecuted_bytes > effects.limits.chain.max_unexecuted_body_bytes {
            return None;
        }
        let (config, hash) = (self.config.clone(), header.hash());
        let anchor = self.get_anchor(&hash)?;
        let stakes = Vec::from_iter(
            body.commits()
                .iter()
                .map(|commit| endorsement.get_verified_stake(commit)),
        );
        let cost =
            cost::VERIFY_CERTIFICATE * stakes.iter().filter(|stake| stake.is_none()).count() as u32;
        let job = Job::new("adopt_block", JobPriority::Block, cost, move |_| {
            let result = adopt_block(&config, &anchors, anchor, body, &stakes).map_err(Box::new);
            ChainJobResult::BodyChecked { hash, result }
        });
        Some(job.with_key(&[hash.as_ref()]))
    }
}
