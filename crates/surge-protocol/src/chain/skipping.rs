//! Skips to the snapshot of a finalized block when replaying the chain would take too long.
//!
//! The node verifies every header and certificate up to the snapshot. It adopts the snapshot once a
//! finalized checkpoint covers its block, and a justified one covers the next header, which states
//! the hash of the snapshot's state. After any failure it replays, so peers can only delay it.

use std::{sync::Arc, time::Duration};

use surge_consensus::{
    AppliedBlock, BlockError, BlockHash, Header, Height, Round, SkippedBlock, Timestamp,
    verify_skipped_blocks,
};
use tracing::{info, warn};

use super::{Chain, ChainEvent, ChainJobResult, ChainPoint, confirmation::Confirmation};
use crate::{
    Effects, Job, JobClass, Priority, Skip, cost,
    diffusion::{Demand, Diffusion, SnapshotDemand, SnapshotStatus},
};

/// Peers may offer the snapshot of any of this many blocks, up to the justified one.
const CANDIDATE_BLOCK_COUNT: usize = 8;
/// Replay pauses for this long to leave the link to the bodies and to the offers of a snapshot.
const OFFER_WAIT: Duration = Duration::from_secs(4);
/// If the justified checkpoint is more rounds old, no later one can be expected to cover its child.
const MAX_CHECKPOINT_AGE_ROUNDS: Round = 2;
/// An attempt may take as long as the replay that it saves, plus this time for the checkpoints.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(45);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(10);

/// The state of the attempts to skip.
#[derive(Debug)]
pub(super) struct Skipping {
    threshold: Duration,
    /// Set while the node asks for offers.
    offer_deadline: Option<Timestamp>,
    attempt: Option<Attempt>,
    /// After a failed attempt, the node replays for at least as long as that attempt took.
    next_attempt_time: Timestamp,
    pub skipped_block_count: u64,
    pub failure_count: u64,
}

#[derive(Debug)]
struct Attempt {
    target: ChainPoint,
    start_time: Timestamp,
    deadline: Timestamp,
    /// The blocks up to `target`, once their certificates are verified.
    blocks: Option<Vec<SkippedBlock>>,
}

impl Skipping {
    pub fn new(threshold: Duration) -> Self {
        Self {
            threshold,
            offer_deadline: None,
            attempt: None,
            next_attempt_time: Timestamp::default(),
            skipped_block_count: 0,
            failure_count: 0,
        }
    }

    /// Returns the block whose snapshot is on its way.
    pub fn get_target(&self) -> Option<ChainPoint> {
        self.attempt.as_ref().map(|attempt| attempt.target)
    }

    pub fn is_awaiting_offers(&self, now: Timestamp) -> bool {
        self.offer_deadline.is_some_and(|deadline| now < deadline)
    }

    pub fn handle_verification(
        &mut self,
        now: Timestamp,
        target: ChainPoint,
        result: Result<Vec<SkippedBlock>, Box<BlockError>>,
    ) {
        if let Some(attempt) = self
            .attempt
            .as_mut()
            .filter(|attempt| attempt.target == target)
        {
            match result {
                Ok(blocks) => attempt.blocks = Some(blocks),
                Err(error) => self.abandon_attempt(now, &error.to_string()),
            }
        }
    }

    fn abandon_attempt(&mut self, now: Timestamp, reason: &str) {
        if let Some(attempt) = self.attempt.take() {
            warn!(
                height = attempt.target.height,
                reason, "abandoned a snapshot; replaying the chain"
            );
            self.next_attempt_time =
                now + now.duration_since(attempt.start_time).max(MIN_RETRY_DELAY);
            self.failure_count += 1;
        }
    }
}

impl Chain {
    /// Starts, continues or ends an attempt to skip. Returns the bodies and the snapshot it needs.
    pub(super) fn advance_skipping(
        &mut self,
        effects: &mut Effects,
        diffusion: &Diffusion,
    ) -> Demand {
        let Some(attempt) = &self.skipping.attempt else {
            return self.plan_attempt(effects, diffusion).unwrap_or_default();
        };
        let target = attempt.target;
        if target.height <= self.view.tip().height {
            self.skipping.attempt = None;
            return Demand::default();
        }
        // The confirmation may be that of the snapshot, which cannot be abandoned.
        if self.confirmation.is_none() {
            let result = match diffusion.get_snapshot() {
                SnapshotStatus::Failed(reason) => Err(reason),
                _ if attempt.deadline <= effects.now => Err("the attempt timed out".into()),
                _ if target.height > self.get_max_target_height(effects.now) => {
                    Err("no checkpoint covers it".into())
                }
                SnapshotStatus::Complete(block) => self.verify_snapshot(effects, block),
                _ => Ok(()),
            };
            if let Err(reason) = result {
                self.skipping.abandon_attempt(effects.now, &reason);
                self.select_chain(effects);
                return Demand::default();
            }
        }
        self.create_snapshot_demand(vec![target])
    }

    /// Returns the height up to which no block is replayed. After a round without a checkpoint, the
    /// attempt may fail, and cannot succeed within the next round, so replay resumes meanwhile.
    pub(super) fn get_skipped_height(&self, now: Timestamp) -> Height {
        let has_missed_round = self.config.get_round(now) > self.checkpoints.justified.round + 1;
        let height = self.skipping.get_target().map_or(0, |target| target.height);
        match has_missed_round && height > self.get_covered_height() {
            true => 0,
            false => height,
        }
    }

    /// Confirms the blocks of `skip`.
    pub fn write_skip(&mut self, effects: &mut Effects, skip: Arc<Skip>) {
        info!(heights = ?skip.heights(), "skipping to a snapshot");
        self.skipping.skipped_block_count += skip.blocks.len() as u64;
        self.confirmation = Some(Confirmation::start_skip(effects, skip));
    }

    fn create_snapshot_demand(&self, targets: Vec<ChainPoint>) -> Demand {
        let base = self.view.tip().clone();
        Demand {
            snapshot: Some(SnapshotDemand { targets, base }),
            ..Demand::default()
        }
    }

    /// Returns the newest applied ancestor of `hash`, and the headers after it, oldest first.
    fn split_ancestry(&self, hash: &BlockHash) -> Option<(Arc<AppliedBlock>, Vec<Header>)> {
        let ancestry = self.tree.iter_ancestry(hash);
        let unapplied =
            ancestry.take_while(|header| self.tree.get_applied(&header.hash()).is_none());
        let mut headers = Vec::from_iter(unapplied.cloned());
        headers.reverse();
        let base = self.tree.get_applied(&headers.first()?.parent_hash)?;
        Some((base.clone(), headers))
    }

    /// Fetches the bodies up to the justified block, and asks for a snapshot if they commit enough.
    fn plan_attempt(&mut self, effects: &mut Effects, diffusion: &Diffusion) -> Option<Demand> {
        let (now, offer_deadline) = (effects.now, self.skipping.offer_deadline.take());
        if now < self.skipping.next_attempt_time
            || self.header_sync.is_restoring(self.view.tip().height)
        {
            return None;
        }
        let (_, headers) = self.split_ancestry(&self.checkpoints.justified.block)?;
        let get_body = |header: &Header| diffusion.get_body(&header.hash());
        let bodies: Vec<_> = headers.iter().filter_map(get_body).collect();
        let commits = bodies.iter().flat_map(|body| body.commits());
        let sizes = commits.map(|commit| commit.announcement.proposal.eb.referenced_bytes());
        let replay_time = diffusion.estimate_write_set_time(sizes.sum());

        let mut demand = Demand::default();
        let targets = self.list_targets(now, &headers);
        if replay_time >= self.skipping.threshold && !targets.is_empty() {
            if let Some(target) = diffusion
                .get_snapshot_target()
                .filter(|target| targets.contains(target))
                && let Some(job) = self.create_verification_job(target, diffusion)
            {
                effects.spawn(job);
                self.skipping.attempt = Some(Attempt {
                    target,
                    start_time: now,
                    deadline: now + replay_time + CHECKPOINT_TIMEOUT,
                    blocks: None,
                });
                self.select_chain(effects);
            } else {
                self.skipping.offer_deadline = offer_deadline.or(Some(now + OFFER_WAIT));
            }
            demand = self.create_snapshot_demand(targets);
        }
        let headers = headers.into_iter();
        demand.bodies = headers
            .map(|header| (header, Priority::Certified))
            .collect();
        Some(demand)
    }

    /// Returns the greatest height whose snapshot the checkpoints already vouch for.
    fn get_covered_height(&self) -> Height {
        let parent_height = self.checkpoints.justified.height.saturating_sub(1);
        self.checkpoints.finalized.height.min(parent_height)
    }

    /// Returns the greatest height whose snapshot the checkpoints can be expected to vouch for.
    fn get_max_target_height(&self, now: Timestamp) -> Height {
        let justified = self.checkpoints.justified;
        let has_quorum = self.config.get_round(now) <= justified.round + MAX_CHECKPOINT_AGE_ROUNDS;
        match has_quorum {
            true => justified.height,
            false => self.get_covered_height(),
        }
    }

    /// Returns the blocks to skip to among `headers`, which end with the justified one, best first.
    fn list_targets(&self, now: Timestamp, headers: &[Header]) -> Vec<ChainPoint> {
        let candidates = headers.iter().rev().take(CANDIDATE_BLOCK_COUNT);
        let heights = self.view.tip().height + 1..=self.get_max_target_height(now);
        candidates
            .map(ChainPoint::from)
            .filter(|target| heights.contains(&target.height))
            .collect()
    }

    /// Returns `None` while a body is missing.
    fn create_verification_job(&self, target: ChainPoint, diffusion: &Diffusion) -> Option<Job> {
        let (base, headers) = self.split_ancestry(&target.hash)?;
        let get_block = |hash| Some((self.get_anchor(&hash)?, diffusion.get_body(&hash)?));
        let blocks: Vec<_> = headers
            .iter()
            .map(Header::hash)
            .map(get_block)
            .collect::<Option<_>>()?;
        let commit_count: usize = blocks.iter().map(|(_, body)| body.commits().len()).sum();
        let cost = cost::VERIFY_CERTIFICATE * commit_count as u32;
        let (config, base_hash) = (self.config.clone(), base.hash);
        let job = Job::new("verify_skipped_blocks", JobClass::Block, cost, move |_| {
            let result = verify_skipped_blocks(&config, &base, blocks).map_err(Box::new);
            ChainJobResult::SkippedBlocksVerified { target, result }
        });
        Some(job.with_key(&[base_hash.as_ref(), target.hash.as_ref()]))
    }

    /// Reports the skip to `target` once checkpoints vouch for it and all applied blocks are confirmed.
    fn verify_snapshot(
        &mut self,
        effects: &Effects,
        target: Arc<AppliedBlock>,
    ) -> Result<(), String> {
        let mut justified = self.tree.iter_ancestry(&self.checkpoints.justified.block);
        let Some(child) = justified.find(|header| header.parent_hash == target.hash) else {
            return Ok(());
        };
        let (actual, expected) = (
            target.state_hash,
            child
                .parent_state_hash
                .ok_or("no header states its state hash")?,
        );
        if actual != expected {
            return Err(format!("its state hash is {actual}; expected {expected}"));
        }
        let mut finalized = self.tree.iter_ancestry(&self.checkpoints.finalized.block);
        if finalized.any(|header| header.hash() == target.hash)
            && self.view.unconfirmed.is_empty()
            && let Some(mut blocks) = self
                .skipping
                .attempt
                .as_mut()
                .and_then(|attempt| attempt.blocks.take())
        {
            // A block that was being applied when the attempt began is confirmed by now.
            blocks.retain(|block| block.header.height > self.view.confirmed.height);
            let slot = self.config.get_slot(effects.now);
            let skip = Arc::new(Skip {
                blocks,
                target,
                slot,
            });
            self.events.push_back(ChainEvent::SkipVerified(skip));
        }
        Ok(())
    }
}
