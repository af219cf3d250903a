//! Replaces the replay of many blocks by the snapshot of a finalized one.
//!
//! The node verifies every header and certificate up to the snapshot. It adopts the snapshot once a
//! finalized checkpoint covers its block and a quorum has vouched for its state hash. That hash
//! covers the outcomes of all earlier blocks, so the node checks its executed blocks against it before
//! it confirms them. After any failure it replays, so peers can only delay it.

use std::{mem, sync::Arc, time::Duration};

use surge_consensus::{
    BlockError, BlockOutcome, ChainConfig, Checkpoint, Header, Height, Round, SnapshotBlock,
    Timestamp,
};
use tracing::warn;

use self::attempt::Attempt;
use super::outcomes::MAX_OUTCOME_COUNT;
use crate::{
    ChainPoint, Effects, Metric, PeerId, Priority, SnapshotImport,
    chain::{Chain, ReplayMode},
    diffusion::{Demand, Diffusion, SnapshotDemand, SnapshotStatus},
    finality::Finality,
    metric::list_metrics,
};

mod attempt;

/// If the justified checkpoint is more rounds old, no later one can be expected to finalize it.
const MAX_CHECKPOINT_AGE_ROUNDS: Round = 2;
/// Replay pauses for this long to leave the link to the bodies and to the offers of a snapshot.
const OFFER_WAIT: Duration = Duration::from_secs(4);

/// What snapshot sync needs from the other components after a tick.
pub(crate) struct SnapshotStep {
    pub replay_mode: ReplayMode,
    /// The height whose finality proof it lacks.
    pub unproved_height: Option<Height>,
    /// The blocks to confirm, once an attempt has succeeded.
    pub import: Option<Arc<SnapshotImport>>,
}

#[derive(Debug)]
pub(crate) struct SnapshotSync {
    config: Arc<ChainConfig>,
    threshold: Duration,
    /// The tip, and the last time at which it changed or no justified block awaited its replay.
    replay_progress: (Height, Timestamp),
    /// Set while the node asks for offers.
    offer_deadline: Option<Timestamp>,
    attempt: Option<Attempt>,
    /// After a failed attempt, the node replays for at least as long as that attempt took.
    next_attempt_time: Timestamp,
    /// Doubles when an attempt times out, so that a peer that is slower than the link suffices.
    timeout_factor: u32,
    /// The demand that [`Self::poll_demand`] has not returned yet.
    new_demand: Option<Demand>,
    has_demand: bool,
    imported_block_count: u64,
    failure_count: u64,
}

impl SnapshotSync {
    pub(super) fn new(config: Arc<ChainConfig>, threshold: Duration) -> Self {
        Self {
            config,
            threshold,
            replay_progress: Default::default(),
            offer_deadline: None,
            attempt: None,
            next_attempt_time: Timestamp::default(),
            timeout_factor: 1,
            new_demand: None,
            has_demand: false,
            imported_block_count: 0,
            failure_count: 0,
        }
    }

    /// Returns the bodies and the snapshot that the node needs, if they may have changed.
    pub fn poll_demand(&mut self) -> Option<Demand> {
        self.new_demand.take()
    }

    /// Starts, continues or ends an attempt.
    pub fn handle_tick(
        &mut self,
        effects: &mut Effects,
        chain: &Chain,
        finality: &Finality,
        diffusion: &Diffusion,
    ) -> SnapshotStep {
        self.attempt
            .take_if(|attempt| attempt.target.height <= chain.view().tip().height);
        let result = self.continue_attempt(effects, chain, finality, diffusion);
        let import = result.unwrap_or_else(|reason| {
            self.abandon_attempt(effects, &reason);
            None
        });
        let demand = match &self.attempt {
            Some(attempt) => Some(create_demand(chain, vec![attempt.target])),
            None => self.plan_attempt(effects, chain, finality, diffusion),
        };
        if mem::replace(&mut self.has_demand, demand.is_some()) || self.has_demand {
            self.new_demand = Some(demand.unwrap_or_default());
        }
        if let Some(import) = &import {
            self.imported_block_count += import.blocks.len() as u64;
            self.timeout_factor = 1;
        }
        SnapshotStep {
            replay_mode: self.select_replay_mode(effects.now, finality),
            unproved_height: self.attempt.as_ref().and_then(Attempt::get_unproved_height),
            import,
        }
    }

    pub(super) fn handle_verification(
        &mut self,
        effects: &Effects,
        target: ChainPoint,
        result: Result<Vec<SnapshotBlock>, Box<BlockError>>,
    ) {
        match (self.find_attempt(target), result) {
            (Some(attempt), Ok(blocks)) => attempt.set_blocks(blocks),
            (Some(_), Err(error)) => self.abandon_attempt(effects, &error.to_string()),
            (None, _) => {}
        }
    }

    pub(super) fn handle_stored_proof(&mut self, target: ChainPoint, source: Option<Checkpoint>) {
        if let Some(attempt) = self.find_attempt(target) {
            attempt.proved_ancestor = attempt.proved_ancestor.or(source);
        }
    }

    pub(super) fn handle_outcomes(
        &mut self,
        peer: PeerId,
        target: ChainPoint,
        outcomes: Vec<BlockOutcome>,
    ) {
        if let Some(attempt) = self.find_attempt(target) {
            attempt.handle_outcomes(peer, outcomes);
        }
    }

    pub(super) fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend(list_metrics! {
            /// Blocks confirmed through a snapshot
            skipped_blocks_total: self.imported_block_count,
            /// Snapshots that were invalid or did not arrive
            snapshot_failures_total: self.failure_count,
        });
    }

    fn find_attempt(&mut self, target: ChainPoint) -> Option<&mut Attempt> {
        self.attempt
            .as_mut()
            .filter(|attempt| attempt.target == target)
    }

    fn abandon_attempt(&mut self, effects: &Effects, reason: &str) {
        if let Some(attempt) = self.attempt.take() {
            let height = attempt.target.height;
            warn!(height, reason, "abandoned a snapshot; replaying the chain");
            self.next_attempt_time = effects.now
                + effects
                    .now
                    .duration_since(attempt.start_time)
                    .max(effects.limits.sync.replay_stall_timeout);
            self.failure_count += 1;
        }
    }

    fn continue_attempt(
        &mut self,
        effects: &mut Effects,
        chain: &Chain,
        finality: &Finality,
        diffusion: &Diffusion,
    ) -> Result<Option<Arc<SnapshotImport>>, String> {
        let max_height = self.get_max_target_height(effects.now, finality);
        // The confirmation may be that of the snapshot, which cannot be abandoned.
        let Some(attempt) = self.attempt.as_mut().filter(|_| !chain.is_confirming()) else {
            return Ok(None);
        };
        match diffusion.get_snapshot() {
            SnapshotStatus::Failed(reason) => Err(reason),
            _ if chain.has_state_mismatch() => {
                Err("an executed block has another state hash than the quorum's".into())
            }
            _ if attempt.compute_deadline(diffusion) <= effects.now => {
                self.timeout_factor *= 2;
                Err("the attempt timed out".into())
            }
            _ if attempt.target.height > max_height => Err("no checkpoint covers it".into()),
            SnapshotStatus::Complete(block) => {
                attempt.verify_snapshot(effects, &self.config, chain, finality, block)
            }
            SnapshotStatus::Missing => Ok(None),
        }
    }

    /// Fetches the bodies up to the justified block. Asks for a snapshot if they commit much data,
    /// or if replay has stalled, as it does when every peer has pruned that data.
    fn plan_attempt(
        &mut self,
        effects: &mut Effects,
        chain: &Chain,
        finality: &Finality,
        diffusion: &Diffusion,
    ) -> Option<Demand> {
        let (now, limits, tip_height) =
            (effects.now, effects.limits.sync, chain.view().tip().height);
        let offer_deadline = self.offer_deadline.take();
        // A snapshot must extend the confirmed block, and a diverged block is never confirmed.
        let ancestry = (chain.split_ancestry(&finality.justified().block))
            .filter(|_| !chain.has_state_mismatch());
        if ancestry.is_none() || self.replay_progress.0 != tip_height {
            self.replay_progress = (tip_height, now);
        }
        let has_stalled = now >= self.replay_progress.1 + limits.replay_stall_timeout;
        let (_, headers) = ancestry
            .filter(|_| now >= self.next_attempt_time && (has_stalled || !chain.is_restoring()))?;
        let get_body = |header: &Header| diffusion.get_body(&header.hash());
        let bodies: Vec<_> = headers.iter().filter_map(get_body).collect();
        let commits = bodies.iter().flat_map(|body| body.commits());
        let sizes = commits.map(|commit| commit.announcement.proposal.eb.referenced_bytes());
        let replay_time = diffusion.estimate_write_set_time(sizes.sum());

        let max_height = self.get_max_target_height(now, finality);
        let heights =
            tip_height + 1..=max_height.min(chain.view().confirmed.height + MAX_OUTCOME_COUNT);
        let points = headers.iter().rev().map(ChainPoint::from);
        let targets = points.filter(|target| heights.contains(&target.height));
        let targets = Vec::from_iter(targets.take(limits.snapshot_candidate_count));
        let mut demand = Demand::default();
        if (replay_time >= self.threshold || has_stalled) && !targets.is_empty() {
            let timeout = (replay_time + limits.checkpoint_timeout) * self.timeout_factor;
            self.attempt = (diffusion.get_snapshot_target())
                .filter(|target| targets.contains(target))
                .and_then(|target| {
                    Attempt::start(effects, &self.config, chain, diffusion, target, timeout)
                });
            if self.attempt.is_none() {
                self.offer_deadline = offer_deadline.or(Some(now + OFFER_WAIT));
            }
            demand = create_demand(chain, targets);
        }
        let headers = headers.into_iter();
        demand.bodies = Vec::from_iter(headers.map(|header| (header, Priority::Certified)));
        Some(demand)
    }

    /// After a round without a checkpoint, replay resumes beside the attempt, because the quorum that
    /// must finalize the snapshot may need this pool's vote.
    fn select_replay_mode(&self, now: Timestamp, finality: &Finality) -> ReplayMode {
        let has_missed_round = self
            .config
            .has_round_ended(finality.justified().round, 1, now);
        match &self.attempt {
            Some(attempt)
                if has_missed_round && attempt.target.height > get_covered_height(finality) =>
            {
                ReplayMode::Running
            }
            Some(attempt) => ReplayMode::AwaitingSnapshot {
                height: attempt.target.height,
                proved_ancestor: attempt.proved_ancestor,
            },
            None if self.offer_deadline.is_some_and(|deadline| now < deadline) => {
                ReplayMode::Paused
            }
            None => ReplayMode::Running,
        }
    }

    /// Returns the greatest height whose snapshot the checkpoints can be expected to vouch for.
    fn get_max_target_height(&self, now: Timestamp, finality: &Finality) -> Height {
        let justified = finality.justified();
        match self
            .config
            .has_round_ended(justified.round, MAX_CHECKPOINT_AGE_ROUNDS, now)
        {
            true => get_covered_height(finality),
            false => justified.height,
        }
    }
}

/// Returns the greatest height whose snapshot the checkpoints already vouch for.
fn get_covered_height(finality: &Finality) -> Height {
    let (finalized, justified) = (finality.finalized(), finality.justified());
    match finalized.state_hash {
        Some(_) => finalized.height,
        None => finalized.height.min(justified.height.saturating_sub(1)),
    }
}

fn create_demand(chain: &Chain, targets: Vec<ChainPoint>) -> Demand {
    let base = chain.view().tip().clone();
    Demand {
        snapshot: Some(SnapshotDemand {
            preferred: targets[0],
            targets,
            base,
        }),
        ..Demand::default()
    }
}
