//! The chain of ranking blocks: header sync, block adoption, fork choice and confirmation.
//!
//! Fork choice is the longest adopted chain through the newest justified checkpoint. A block is
//! confirmed once it is `confirmation_depth` deep, a finalized checkpoint covers it, and its
//! effects are on disk. It then becomes the root of the block tree and can never be rolled back.

mod adoption;
mod confirmation;
mod execution;
mod fork_choice;
mod header_server;
mod header_sync;
mod message;
mod metrics;
mod peer_chain;
mod skipping;
mod sync_status;
mod tree;

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use surge_consensus::{
    AdoptedBlock, Anchor, AppliedBlock, BlockError, BlockHash, ChainConfig, Checkpoint, Header,
    Height, Round, SkippedBlock, Timestamp, is_preferred,
};
use surge_ledger::{PoolId, WriteSetSegment};
use tracing::{error, warn};

pub use self::message::{ChainMessage, ChainPoint, MAX_HEADER_BATCH_COUNT};
use self::{
    confirmation::Confirmation, execution::Execution, header_server::HeaderServer,
    header_sync::HeaderSync, skipping::Skipping, sync_status::SyncStatus, tree::BlockTree,
};
use crate::{
    ChainView, Effects, NodeSettings, PeerId, Priority, RecoveredState, Skip,
    diffusion::{Demand, Diffusion},
    lane::Lane,
};

/// How often headers that nothing refers to are removed from the tree.
const PRUNE_INTERVAL: Duration = Duration::from_secs(5);

/// Finalizing a block takes this many rounds. If the disk's justified checkpoint, or genesis, is
/// more recent, the node has missed no confirmed block.
const FINALIZATION_ROUND_COUNT: Round = 2;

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
    SkippedBlocksVerified {
        target: ChainPoint,
        result: Result<Vec<SkippedBlock>, Box<BlockError>>,
    },
}

/// What the chain reports to the other components.
#[derive(Debug)]
pub(crate) enum ChainEvent {
    /// A verified header entered the tree. Its block may still be invalid.
    HeaderVerified(Anchor),
    ViewChanged(Arc<ChainView>),
    /// [`Chain::is_synced`] or [`Chain::is_serving`] changed.
    SyncChanged,
    /// The block at this height is being applied without all its bundles.
    BundlesPostponed(Height),
    /// The blocks are ready for [`Chain::write_skip`].
    SkipVerified(Arc<Skip>),
    SegmentMismatch(WriteSetSegment),
}

/// The checkpoints that constrain fork choice and confirmation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Checkpoints {
    pub justified: Checkpoint,
    pub finalized: Checkpoint,
    /// Confirms blocks until the chain reaches `finalized`.
    pub older_finalized: Checkpoint,
}

#[derive(Debug)]
pub(crate) struct Chain {
    config: Arc<ChainConfig>,
    pool_id: Option<PoolId>,
    tree: BlockTree,
    /// The end of the selected chain. A producer extends it.
    adopted_tip: BlockHash,
    /// The executed part of the selected chain.
    view: Arc<ChainView>,
    checkpoints: Checkpoints,
    /// The newest justified block that has been adopted. The selected chain contains it.
    base: BlockHash,
    header_sync: HeaderSync,
    header_server: HeaderServer,
    /// The blocks with a running job.
    busy_blocks: BTreeSet<BlockHash>,
    execution: Execution,
    skipping: Skipping,
    sync_status: SyncStatus,
    /// The round in which the node started, until it has evidence that it follows the live network:
    /// a checkpoint justified in a later round, or the same tip as a peer that has such evidence.
    unproven_start_round: Option<Round>,
    /// Set until the node has applied `confirmation_depth` blocks after the one that it skipped to.
    has_shallow_confirmation: bool,
    confirmation: Option<Confirmation>,
    next_prune_time: Timestamp,
    is_dirty: bool,
    events: VecDeque<ChainEvent>,
    rolled_back_count: u64,
    invalid_count: u64,
}

impl Chain {
    pub fn new(
        config: Arc<ChainConfig>,
        settings: &NodeSettings,
        pool_id: Option<PoolId>,
        recovered: &RecoveredState,
        checkpoints: Checkpoints,
        now: Timestamp,
    ) -> Self {
        let confirmed = recovered.confirmed.clone();
        let active_round = checkpoints.justified.round;
        let mut tree = BlockTree::new(config.clone(), confirmed.clone());
        let mut header_sync = HeaderSync::new(config.clone());
        header_sync.restore_headers(&mut tree, recovered.headers.clone());
        Self {
            pool_id,
            tree,
            checkpoints,
            base: confirmed.hash,
            adopted_tip: confirmed.hash,
            view: Arc::new(ChainView {
                confirmed,
                unconfirmed: Vec::new(),
            }),
            header_sync,
            header_server: HeaderServer::default(),
            busy_blocks: BTreeSet::new(),
            execution: Execution::new(recovered),
            skipping: Skipping::new(settings.snapshot_threshold),
            sync_status: SyncStatus::new(now),
            unproven_start_round: Some(config.get_round(now))
                .filter(|&round| round >= active_round + FINALIZATION_ROUND_COUNT),
            has_shallow_confirmation: false,
            confirmation: None,
            next_prune_time: now,
            is_dirty: true,
            events: VecDeque::new(),
            rolled_back_count: 0,
            invalid_count: 0,
            config,
        }
    }

    pub fn view(&self) -> &Arc<ChainView> {
        &self.view
    }

    /// Returns whether the node may answer clients. Agreeing with its peers is not enough, because
    /// they may all have restarted on old or empty disks too.
    pub fn is_serving(&self) -> bool {
        self.is_synced() && self.unproven_start_round.is_none() && !self.has_shallow_confirmation
    }

    /// Returns whether the node has caught up with its peers, and so may sign.
    pub fn is_synced(&self) -> bool {
        self.sync_status.is_synced()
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
        for header in self.header_sync.take_new_headers() {
            self.events.extend(
                self.get_anchor(&header.hash())
                    .map(ChainEvent::HeaderVerified),
            );
            self.is_dirty = true;
        }
        self.events.pop_front()
    }

    pub fn add_peer(&mut self, effects: &mut Effects, peer: PeerId) {
        self.header_sync.add_peer(peer);
        effects.send(peer, Priority::Control, self.create_tip_message());
        if self.unproven_start_round.is_none() {
            effects.send(peer, Priority::Control, ChainMessage::Live);
        }
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.header_sync.remove_peer(peer);
        self.header_server.remove_peer(peer);
    }

    pub fn handle_message(&mut self, effects: &mut Effects, peer: PeerId, message: ChainMessage) {
        let tree = &mut self.tree;
        match message {
            ChainMessage::Header(header) => {
                self.header_sync.handle_header(effects, tree, peer, header)
            }
            ChainMessage::Tip(tip) => self.header_sync.handle_tip(effects, tree, peer, tip),
            ChainMessage::Live => self.header_sync.handle_live(peer),
            ChainMessage::GetTip => {
                if self.header_server.admit_tip_request(effects.now, peer) {
                    effects.send(peer, Priority::Vote, self.create_tip_message());
                }
            }
            ChainMessage::GetHeaders {
                from_height,
                target,
            } => {
                self.header_server.handle_request(
                    effects,
                    tree,
                    &self.view,
                    peer,
                    from_height,
                    target,
                );
            }
            ChainMessage::Headers(headers) => {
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
            ChainJobResult::SkippedBlocksVerified { target, result } => {
                self.is_dirty = true;
                return self
                    .skipping
                    .handle_verification(effects.now, target, result);
            }
            ChainJobResult::BodyChecked { hash, result } => (
                hash,
                result.map(|block| self.insert_checked(effects, block)),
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
        if let Some(confirmation) = self
            .confirmation
            .take_if(|confirmation| confirmation.continue_writes(effects))
        {
            self.tree.advance_root(confirmation.finish(effects));
            self.select_chain(effects);
        }
    }

    /// `has_peer_checkpoints` tells whether the node has the checkpoints that most peers claim.
    pub fn handle_tick(&mut self, effects: &mut Effects, has_peer_checkpoints: bool) {
        self.header_sync.handle_tick(effects, &mut self.tree);
        let justified = self.checkpoints.justified;
        // The chain through a missing justified block wins even if it is shorter.
        let min_height = if self.has_justified_block() {
            self.get_adopted_point().height
        } else {
            justified.height
        };
        self.header_sync
            .request_headers(effects, &self.tree, &self.view, min_height);
        if effects.now >= self.next_prune_time {
            self.next_prune_time = effects.now + PRUNE_INTERVAL;
            self.tree.prune_unapplied(
                self.header_sync
                    .iter_referenced_blocks()
                    .chain([justified.block]),
            );
            self.is_dirty = true;
        }
        self.is_dirty |= self
            .skipping
            .is_awaiting_offers(effects.now - 2 * crate::TICK_INTERVAL);
        self.update_sync_status(effects, has_peer_checkpoints);
    }

    /// Discards what the node believed about its peers before it was suspended.
    pub fn handle_resume(&mut self, effects: &mut Effects) {
        self.header_sync.refresh_tips(effects);
        self.update_sync_status(effects, false);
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
    pub fn advance(
        &mut self,
        effects: &mut Effects,
        diffusion: &Diffusion,
        lane: &Lane,
    ) -> Option<Demand> {
        if !mem::take(&mut self.is_dirty) {
            return None;
        }
        // Only a certificate of invalid data, which takes 75% of stake, invalidates an adopted block.
        if !self.tree.contains(&self.adopted_tip) {
            self.select_chain(effects);
        }
        let skip_demand = self.advance_skipping(effects, diffusion);
        if self.skipping.is_awaiting_offers(effects.now) {
            return Some(skip_demand);
        }
        let justified = self.checkpoints.justified.block;
        let (base, tip) = match self.tree.get_header(&justified) {
            Some(_) if justified != self.base => (justified, None),
            _ => (self.base, self.get_adopted_header()),
        };
        let descendants = self.tree.collect_descendants(base).into_iter().rev();
        let preferred = descendants.filter(|header| is_preferred(&self.config, header, tip));
        let adopted_tip = tip.map(Header::hash).into_iter();
        let targets = adopted_tip
            .chain(preferred.map(Header::hash))
            .chain([base])
            .chain(self.header_sync.iter_horizon_blocks());
        // The blocks after a snapshot cannot be applied yet, but their data can arrive meanwhile.
        let skipped_height = self.get_skipped_height(effects.now);
        let candidates = adoption::list_candidates(&self.tree, targets, skipped_height);
        let mut bodies = self.advance_adoption(effects, diffusion, &candidates);
        bodies.extend(skip_demand.bodies);
        Some(Demand {
            bodies,
            endorser_blocks: self.advance_execution(effects, diffusion, lane, &candidates),
            snapshot: skip_demand.snapshot,
        })
    }

    fn create_tip_message(&self) -> ChainMessage {
        ChainMessage::Tip(self.get_adopted_point())
    }
}
