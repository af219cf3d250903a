//! The chain of ranking blocks: header sync, block adoption, fork choice and confirmation.
//!
//! Fork choice is the longest adopted chain through the newest justified checkpoint, with a bonus
//! for the newest nominee. A block is confirmed once it is `confirmation_depth` deep, a finalized checkpoint covers it, and its
//! effects are on disk. It then becomes the root of the block tree and can never be rolled back.

mod adoption;
mod catch_up;
mod confirmation;
mod delays;
mod execution;
mod fork_choice;
mod header_server;
mod header_sync;
mod message;
mod metrics;
mod peer_chain;
mod required_history;
mod tree;
mod view_retention;

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use surge_consensus::{
    AdoptedBlock, Anchor, AppliedBlock, BlockError, BlockHash, ChainConfig, Checkpoint, Header,
    Height, Timestamp,
};
use surge_ledger::WriteSetSegment;
use tracing::{error, warn};

pub use self::message::{ChainMessage, MAX_HEADER_BATCH_COUNT};
pub(crate) use self::{catch_up::ReplayMode, required_history::RequiredBlock};
use surge_core::{ChainPoint, ChainView, JobId, PeerId, Priority, RecoveredState};

use self::{
    confirmation::Confirmation, delays::BlockDelayMonitor, execution::Execution,
    header_server::HeaderServer, header_sync::HeaderSync, required_history::RequiredHistory,
    tree::BlockTree, view_retention::RetainedTip,
};
use crate::{
    Effects,
    diffusion::{Demand, Diffusion},
    endorsement::Endorsement,
    peers::PeerClass,
};

/// How often headers that nothing refers to are removed from the tree.
const PRUNE_INTERVAL: Duration = Duration::from_secs(5);

/// The result of a job of the chain component.
#[derive(Clone, Debug)]
pub enum ChainJobResult {
    HeadersRead {
        peer: PeerId,
        headers: Vec<Header>,
    },
    BodyChecked {
        hash: BlockHash,
        result: Result<AdoptedBlock, Box<BlockError>>,
    },
    BlockApplied {
        hash: BlockHash,
        result: Result<Arc<AppliedBlock>, Box<BlockError>>,
    },
}

/// What the chain reports to the other components.
#[derive(Debug)]
pub(crate) enum ChainEvent {
    /// A verified header entered the tree, flooded by this peer. Its block may still be invalid.
    HeaderVerified(Anchor, Option<PeerId>),
    ViewChanged(Arc<ChainView>),
    /// The block at this height is being applied without all its bundles.
    BundlesPostponed(Height),
    SegmentMismatch(WriteSetSegment),
}

/// The checkpoints that constrain fork choice and confirmation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Checkpoints {
    pub justified: Checkpoint,
    pub finalized: Checkpoint,
    /// Like `finalized`, but its certificate may still be being written. Writes are ordered, so
    /// its blocks can share that group commit.
    pub pending_finalized: Checkpoint,
    /// Confirms blocks until the chain reaches `finalized`.
    pub older_finalized: Checkpoint,
    pub nominee: Option<BlockHash>,
}

#[derive(Debug)]
pub(crate) struct Chain {
    config: Arc<ChainConfig>,
    tree: BlockTree,
    /// The end of the selected chain. A producer extends it.
    adopted_tip: BlockHash,
    /// The executed part of the selected chain, or the chain of `retained_tip`.
    view: Arc<ChainView>,
    checkpoints: Checkpoints,
    /// The newest justified block that has been adopted. The selected chain contains it.
    base: BlockHash,
    header_sync: HeaderSync,
    header_server: HeaderServer,
    /// The blocks with a running job.
    busy_blocks: BTreeSet<BlockHash>,
    execution: Execution,
    replay_mode: ReplayMode,
    /// The blocks of the restart, the signing record and the trusted checkpoint.
    required_history: RequiredHistory,
    /// The nominee, while the selected chain omits it.
    missing_nominee: Option<BlockHash>,
    /// The greatest height at which a checkpoint had another state hash than the executed block.
    mismatch_height: Option<Height>,
    /// Oldest first.
    confirmations: VecDeque<Confirmation>,
    flatten_job: JobId,
    next_prune_time: Timestamp,
    is_dirty: bool,
    events: VecDeque<ChainEvent>,
    rolled_back_count: u64,
    invalid_count: u64,
    delays: BlockDelayMonitor,
    retained_tip: Option<RetainedTip>,
}

impl Chain {
    pub fn new(
        config: Arc<ChainConfig>,
        required_blocks: Vec<RequiredBlock>,
        recovered: &RecoveredState,
        checkpoints: Checkpoints,
        now: Timestamp,
    ) -> Self {
        let confirmed = recovered.confirmed.clone();
        let mut tree = BlockTree::new(config.clone(), confirmed.clone());
        let mut header_sync = HeaderSync::new(config.clone());
        header_sync.restore_headers(&mut tree, recovered.headers.clone());
        Self {
            tree,
            checkpoints,
            base: confirmed.hash,
            adopted_tip: confirmed.hash,
            view: Arc::new(ChainView::new(confirmed)),
            header_sync,
            header_server: HeaderServer::default(),
            busy_blocks: BTreeSet::new(),
            execution: Execution::new(recovered),
            replay_mode: ReplayMode::Running,
            required_history: RequiredHistory::new(&config, required_blocks, &recovered.headers),
            missing_nominee: None,
            mismatch_height: None,
            confirmations: VecDeque::new(),
            flatten_job: JobId::default(),
            next_prune_time: now,
            is_dirty: true,
            events: VecDeque::new(),
            rolled_back_count: 0,
            invalid_count: 0,
            delays: BlockDelayMonitor::default(),
            retained_tip: None,
            config,
        }
    }

    pub fn view(&self) -> &Arc<ChainView> {
        &self.view
    }

    /// Looks up a verified header on any fork, or a recent confirmed one.
    pub fn get_anchor(&self, hash: &BlockHash) -> Option<Anchor> {
        match self
            .tree
            .get_header(hash)
            .zip(self.tree.get_praos_state(hash))
        {
            Some((header, praos)) => Some(Anchor {
                header: header.clone(),
                context: praos.context().clone(),
            }),
            None => self.view.confirmed.get_anchor(hash).cloned(),
        }
    }

    pub fn poll_event(&mut self) -> Option<ChainEvent> {
        for (header, source) in self.header_sync.take_new_headers() {
            if self.required_history.detect_conflict((&header).into()) {
                self.tree.invalidate(header.hash());
            }
            self.events.extend(
                self.get_anchor(&header.hash())
                    .map(|anchor| ChainEvent::HeaderVerified(anchor, source)),
            );
            self.is_dirty = true;
        }
        self.events.pop_front()
    }

    pub fn add_peer(&mut self, effects: &mut Effects, peer: PeerId) {
        self.header_sync.add_peer(peer);
        effects.send(peer, Priority::Control, self.create_tip_message());
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.header_sync.remove_peer(peer);
        self.header_server.remove_peer(peer);
        self.required_history.remove_peer(peer);
    }

    pub fn handle_message(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        class: PeerClass,
        message: ChainMessage,
    ) {
        if matches!(message, ChainMessage::Tip(tip) if self.required_history.detect_conflict(tip)) {
            return;
        }
        let tree = &mut self.tree;
        match message {
            ChainMessage::Header(header) => {
                self.header_sync.handle_header(effects, tree, peer, header)
            }
            ChainMessage::Tip(tip) => self.header_sync.handle_tip(effects, tree, peer, tip),
            ChainMessage::Live | ChainMessage::GenesisRefuted => {}
            ChainMessage::GetTip => {
                if self.header_server.admit_tip_request(effects.now, peer) {
                    effects.send(peer, Priority::Vote, self.create_tip_message());
                }
            }
            ChainMessage::GetHeaders {
                from_height,
                target,
            } => {
                let allowances = self.header_server.list_allowances(
                    effects.now,
                    peer,
                    class,
                    effects.limits.chain.headers_per_s,
                );
                if !allowances.is_empty() {
                    header_server::serve_headers(
                        effects,
                        allowances,
                        tree,
                        &self.view,
                        peer,
                        from_height,
                        target,
                    );
                }
            }
            ChainMessage::Headers(headers) => {
                // Header sync may have asked the same peer for the same range, if that extends the tree.
                if self
                    .required_history
                    .handle_response(&self.config, effects.now, peer, &headers)
                    && headers
                        .first()
                        .is_some_and(|first| !tree.contains(&first.parent_hash))
                {
                    self.is_dirty = true;
                    return;
                }
                self.header_sync
                    .handle_response(effects, tree, peer, &headers);
                self.is_dirty = true;
            }
        }
    }

    /// Floods a header that this node has signed and stored.
    pub fn publish_header(&mut self, effects: &mut Effects, header: Header) {
        if let Err(error) = self
            .header_sync
            .flood_header(effects, &mut self.tree, None, header)
        {
            error!(?error, "the forged header was rejected");
            self.invalid_count += 1;
        }
    }

    pub fn handle_job_result(&mut self, effects: &mut Effects, result: ChainJobResult) {
        let (hash, result) = match result {
            ChainJobResult::HeadersRead { peer, headers } => {
                return effects.send(peer, Priority::Vote, ChainMessage::Headers(headers));
            }
            ChainJobResult::BodyChecked { hash, result } => (
                hash,
                result.map(|block| {
                    self.tree.insert_checked(block);
                    self.select_chain(effects);
                }),
            ),
            ChainJobResult::BlockApplied { hash, result } => (
                hash,
                result.map(|block| self.insert_applied(effects, block)),
            ),
        };
        self.busy_blocks.remove(&hash);
        self.is_dirty = true;
        if let Err(error) = result {
            if let Some(segment) = error.get_mismatched_segment() {
                return self
                    .events
                    .push_back(ChainEvent::SegmentMismatch(segment.clone()));
            }
            assert!(
                !error.is_input_mismatch(),
                "block {hash} was applied to the wrong inputs: {error}"
            );
            self.invalidate_block(hash, &error.to_string());
        }
    }

    pub fn handle_written(&mut self, effects: &mut Effects) {
        while let Some(confirmation) = self
            .confirmations
            .pop_front_if(|confirmation| confirmation.continue_writes(effects))
        {
            self.tree
                .advance_root(confirmation.finish(effects, &mut self.flatten_job));
            self.select_chain(effects);
        }
    }

    pub fn handle_tick(&mut self, effects: &mut Effects) {
        self.header_sync.handle_tick(effects, &mut self.tree);
        self.release_view(effects, false);
        let justified = self.checkpoints.justified;
        // The chain through a required block, or a missing justified block or nominee, can win even
        // if it is shorter.
        let required_block = self.find_unconfirmed_required_block();
        let min_height = if let Some(block) = required_block {
            block.height
        } else if self.has_justified_block() && self.missing_nominee.is_none() {
            self.get_adopted_point().height
        } else {
            justified.height
        };
        let is_tip_executed = self.is_tip_executed();
        self.header_sync.request_headers(
            effects,
            &self.tree,
            &self.view,
            min_height,
            is_tip_executed,
            required_block.is_some(),
        );
        if !self.is_awaiting_snapshot() {
            self.required_history.request_ancestors(
                effects,
                &self.tree,
                self.header_sync.iter_peer_tips(),
            );
        }
        if effects.now >= self.next_prune_time {
            self.next_prune_time = effects.now + PRUNE_INTERVAL;
            self.tree.prune_unapplied(
                self.header_sync
                    .iter_referenced_blocks()
                    .chain([justified.block])
                    .chain(self.required_history.find_linked_tip(&self.tree))
                    .chain(self.missing_nominee),
            );
            self.is_dirty = true;
        }
    }

    /// Discards what the node believed about its peers before it was suspended.
    pub fn handle_resume(&mut self, effects: &mut Effects) {
        self.header_sync.refresh_tips(effects);
    }

    /// Tells the chain that a body or an EB has arrived or been validated.
    pub fn handle_data_progress(&mut self) {
        self.is_dirty = true;
    }

    pub fn invalidate_block(&mut self, hash: BlockHash, reason: &str) {
        warn!(%hash, reason, "rejected an invalid block");
        self.tree.invalidate(hash);
        self.invalid_count += 1;
        self.is_dirty = true;
    }

    /// Starts the validation of every block that is ready. Returns the demand if it may have changed.
    pub fn update_demand(
        &mut self,
        effects: &mut Effects,
        diffusion: &Diffusion,
        endorsement: &Endorsement,
    ) -> Option<Demand> {
        if !mem::take(&mut self.is_dirty) {
            return None;
        }
        // Only a certificate of invalid data, which takes 75% of stake, invalidates an adopted block.
        if !self.tree.contains(&self.adopted_tip) {
            self.select_chain(effects);
        }
        let snapshot_height = match self.replay_mode {
            ReplayMode::Paused => return Some(Demand::default()),
            ReplayMode::AwaitingSnapshot { height, .. } => height,
            _ => 0,
        };
        let justified = self.checkpoints.justified.block;
        let (base, tip) = match self.tree.get_header(&justified) {
            Some(_) if justified != self.base => (justified, None),
            _ => (self.base, self.get_adopted_header()),
        };
        let leaves = self.tree.iter_leaves(tip.map_or(0, |header| header.height));
        let current_slot = self.config.get_slot(effects.now);
        let competing = leaves.filter(|header| {
            self.tree.is_ancestor(base, header.hash())
                && self.tree.is_worth_fetching(header, tip, current_slot)
        });
        let adopted_tip = tip.map(Header::hash).into_iter();
        let targets = adopted_tip
            .chain(competing.map(Header::hash))
            .chain([base])
            .chain(self.list_nominee_targets())
            .chain(self.header_sync.iter_horizon_blocks())
            .filter(|hash| self.is_linked(hash))
            .chain(self.required_history.find_linked_tip(&self.tree));
        let candidates = adoption::list_candidates(&self.tree, targets, snapshot_height);
        let bodies = self.advance_adoption(effects, diffusion, endorsement, &candidates);
        Some(Demand {
            bodies,
            endorser_blocks: self.advance_execution(effects, diffusion, endorsement, &candidates),
            snapshot: None,
        })
    }

    fn create_tip_message(&self) -> ChainMessage {
        ChainMessage::Tip(self.get_adopted_point())
    }
}
