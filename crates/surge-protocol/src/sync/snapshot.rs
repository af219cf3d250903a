//! Replaces the replay of many blocks by the snapshot of a finalized one.
//!
//! The node adopts the snapshot once a finalized checkpoint covers its block and a quorum has vouched
//! for its state hash. That hash covers the outcomes of all earlier blocks, so the node checks its
//! executed blocks against it before it confirms them. After any failure it replays, so peers can only delay it.
//!
//! The link bounds convergence. If unspent outputs accumulate at `w` bytes a second, a link of `c`
//! bytes a second needs `t` × `w` / (`c` − `w`) seconds for an outage of `t` seconds. A plain
//! output takes about 40 B, and the index and the unfinalized blocks of a surge about 35 MB.

use std::{mem, sync::Arc, time::Duration};

use surge_consensus::{BlockBody, ChainConfig, Checkpoint, Header, Height, Timestamp};
use tracing::warn;

pub(crate) use self::attempt::Import;
use surge_core::{ChainPoint, ChainView, Metric, NodeSettings, Priority, list_metrics};

use self::attempt::{Attempt, Failure};
use super::committees::{CommitteeSync, MAX_CHECKPOINT_AGE_ROUNDS};
use super::links::{LinkDownload, LinkJobResult};
use crate::{
    Effects,
    chain::{Chain, ReplayMode},
    diffusion::{Demand, Diffusion, SnapshotDemand, SnapshotStatus},
    finality::Finality,
};

mod attempt;

/// Replay pauses for this long to leave the link to the bodies and to the offers of a snapshot.
const OFFER_WAIT: Duration = Duration::from_secs(4);
const MIN_CONFLICT_BACKOFF: Duration = Duration::from_secs(30);
const MAX_CONFLICT_BACKOFF: Duration = Duration::from_secs(600);
/// The executed blocks from whose sizes the node estimates a replay beyond its headers.
const SAMPLE_BLOCK_COUNT: usize = 16;
/// Peers serve about this multiple of one allowance of headers.
const HEADER_RATE_FACTOR: u64 = 4;

/// What snapshot sync needs from the other components after a tick.
pub(crate) struct SnapshotStep {
    pub replay_mode: ReplayMode,
    /// The height whose finality proof it lacks.
    pub unproved_height: Option<Height>,
    /// The blocks to confirm, once an attempt has succeeded.
    pub import: Option<Import>,
    /// The block that the snapshot's chain has at the height of another, required one.
    pub conflicting_block: Option<ChainPoint>,
}

#[derive(Debug)]
pub(crate) struct SnapshotSync {
    config: Arc<ChainConfig>,
    threshold: Duration,
    pub(super) committees: CommitteeSync,
    /// The tip, and the last time at which it changed or no proved block awaited its replay.
    replay_progress: (Height, Timestamp),
    /// Set while the node asks for offers.
    offer_deadline: Option<Timestamp>,
    attempt: Option<Attempt>,
    /// After a failed attempt, the node replays for at least as long as that attempt took.
    next_attempt_time: Timestamp,
    failure_time: Timestamp,
    /// The minimum time from `failure_time` to the next attempt. It doubles with each conflict, which
    /// recurs until the operator corrects a setting or another peer connects.
    conflict_backoff: Duration,
    /// Doubles when an attempt times out, so that a peer that is slower than the link suffices.
    timeout_factor: u32,
    /// The demand that [`Self::poll_demand`] has not returned yet.
    new_demand: Option<Demand>,
    has_demand: bool,
    imported_block_count: u64,
    failure_count: u64,
}

impl SnapshotSync {
    pub(super) fn new(config: Arc<ChainConfig>, settings: &NodeSettings, view: &ChainView) -> Self {
        Self {
            committees: CommitteeSync::new(config.clone(), settings, &view.confirmed),
            config,
            threshold: settings.snapshot_threshold,
            replay_progress: (Height::MAX, Timestamp::default()),
            offer_deadline: None,
            attempt: None,
            next_attempt_time: Timestamp::default(),
            failure_time: Timestamp::default(),
            conflict_backoff: Duration::ZERO,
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
        diffusion: &mut Diffusion,
    ) -> SnapshotStep {
        (self.attempt).take_if(|attempt| attempt.target.height <= chain.view().tip().height);
        // An attempt's headers are verified against the origin that it started from.
        if (self.attempt.as_ref()).is_none_or(|attempt| attempt.certificate.is_none()) {
            self.committees.handle_tick(effects, chain.view(), finality);
        }
        let result = self.continue_attempt(effects, chain, finality, diffusion);
        let conflicting_block = match result {
            Err(Failure::Conflict(block)) => Some(block),
            _ => None,
        };
        let import = result.unwrap_or_else(|failure| {
            self.abandon_attempt(effects, chain, diffusion, failure);
            None
        });
        let demand = match &self.attempt {
            Some(attempt) => Some(create_demand(chain, attempt.target, vec![attempt.target])),
            None => self.plan_attempt(effects, chain, finality, diffusion),
        };
        if mem::replace(&mut self.has_demand, demand.is_some()) || self.has_demand {
            self.new_demand = Some(demand.unwrap_or_default());
        }
        if let Some(import) = &import {
            self.imported_block_count += import.snapshot.heights().count() as u64;
            self.timeout_factor = 1;
        }
        SnapshotStep {
            replay_mode: self.select_replay_mode(effects.now, finality),
            unproved_height: self.attempt.as_ref().and_then(Attempt::get_unproved_height),
            import,
            conflicting_block,
        }
    }

    pub(super) fn get_link_download(&mut self) -> Option<&mut LinkDownload> {
        Some(&mut self.attempt.as_mut()?.linking.as_mut()?.download)
    }

    pub(super) fn handle_link_result(
        &mut self,
        effects: &mut Effects,
        chain: &Chain,
        id: u64,
        result: &LinkJobResult,
    ) {
        if let Some(attempt) = &mut self.attempt {
            attempt.handle_link_result(effects, chain, id, result);
        }
    }

    pub(super) fn handle_stored_proof(&mut self, chain: &Chain, source: Option<Checkpoint>) {
        if let Some((attempt, source)) = self.attempt.as_mut().zip(source) {
            attempt.handle_stored_proof(chain, source);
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

    fn abandon_attempt(
        &mut self,
        effects: &mut Effects,
        chain: &Chain,
        diffusion: &mut Diffusion,
        failure: Failure,
    ) {
        let Some(attempt) = self.attempt.take() else {
            return;
        };
        if let Failure::Invalid(reason) = &failure {
            diffusion.reject_snapshot(effects, reason);
        }
        if attempt.linking.is_some() || matches!(failure, Failure::Invalid(_)) {
            self.committees.reset(&chain.view().confirmed);
        }
        let backoff = mem::take(&mut self.conflict_backoff);
        let reason = match failure {
            Failure::Invalid(reason) | Failure::Abandoned(reason) => reason,
            Failure::Conflict(ChainPoint { height, hash }) => {
                self.conflict_backoff =
                    (2 * backoff).clamp(MIN_CONFLICT_BACKOFF, MAX_CONFLICT_BACKOFF);
                format!(
                    "its chain has block {hash} at height {height}, where trusted_checkpoint, the signing record or the restart statement names another"
                )
            }
        };
        warn!(
            height = attempt.target.height,
            reason, "abandoned a snapshot; replaying the chain"
        );
        let duration = effects.now.duration_since(attempt.start_time);
        self.next_attempt_time =
            effects.now + duration.max(effects.limits.sync.replay_stall_timeout);
        self.failure_time = effects.now;
        self.failure_count += 1;
    }

    fn continue_attempt(
        &mut self,
        effects: &mut Effects,
        chain: &Chain,
        finality: &Finality,
        diffusion: &Diffusion,
    ) -> Result<Option<Import>, Failure> {
        let max_height = self.get_max_target_height(effects.now, finality);
        // The confirmation may be that of the snapshot, which cannot be abandoned.
        let Some(attempt) = self.attempt.as_mut().filter(|_| !chain.is_confirming()) else {
            return Ok(None);
        };
        let reason = match diffusion.get_snapshot() {
            SnapshotStatus::Failed(reason) => reason,
            _ if chain.has_state_mismatch() => {
                "an executed block has another state hash than the quorum's".into()
            }
            _ if attempt.compute_deadline(effects, diffusion) <= effects.now => {
                self.timeout_factor *= 2;
                "the attempt timed out".into()
            }
            _ if attempt.certificate.is_none() && attempt.target.height > max_height => {
                "no checkpoint covers it".into()
            }
            SnapshotStatus::Complete(block) => {
                return attempt.verify_snapshot(
                    effects,
                    &self.config,
                    (chain, finality, &self.committees),
                    block,
                );
            }
            SnapshotStatus::Missing => return Ok(None),
        };
        Err(Failure::Abandoned(reason))
    }

    /// Asks for a snapshot if the replay would take long, or if it has stalled, as it does when every
    /// peer has pruned its data.
    fn plan_attempt(
        &mut self,
        effects: &mut Effects,
        chain: &Chain,
        finality: &Finality,
        diffusion: &Diffusion,
    ) -> Option<Demand> {
        let (now, view) = (effects.now, chain.view());
        let (tip_height, offer_deadline) = (view.tip().height, self.offer_deadline.take());
        let ancestry = chain.list_unexecuted_headers(&finality.justified().block);
        let min_height = (chain.find_unconfirmed_required_block()).map_or(0, |block| block.height);
        let proved_height =
            (finality.finalized().height.max(min_height)).max(self.committees.get_proved_height());
        // A snapshot must extend the confirmed block, and a diverged block is never confirmed.
        let is_behind =
            (ancestry.is_some() || proved_height > tip_height) && !chain.has_state_mismatch();
        if !is_behind || self.replay_progress.0 != tip_height {
            self.replay_progress = (tip_height, now);
        }
        let (committees, limits) = (&self.committees, effects.limits.sync);
        let is_far_behind = committees.is_enabled()
            && (committees.has_trusted_origin()
                || committees.is_beyond_horizon(view)
                || proved_height > tip_height + effects.limits.chain.max_snapshot_distance);
        // With that many blocks left, even a replay that only slows down to this rate takes too long.
        let stall_timeout = match is_far_behind {
            true => limits
                .minority_claim_timeout
                .min(limits.replay_stall_timeout),
            false => limits.replay_stall_timeout,
        };
        let has_stalled = now >= self.replay_progress.1 + stall_timeout;
        // A stalled replay would not use the time after a failed attempt.
        let is_due = now >= self.next_attempt_time
            || has_stalled && now >= self.failure_time + stall_timeout;
        let is_due = is_due && now >= self.failure_time + self.conflict_backoff;
        if !is_behind || !is_due || chain.is_restoring() && !has_stalled {
            return None;
        }
        let is_distant =
            is_far_behind || committees.is_enabled() && has_stalled && ancestry.is_none();
        let plan = match ancestry.filter(|_| !is_distant) {
            Some(headers) => self.plan_from_headers(effects, chain, finality, diffusion, headers),
            None if is_distant => Plan {
                replay_time: estimate_replay_time(
                    effects,
                    view,
                    diffusion,
                    proved_height.saturating_sub(tip_height),
                ),
                max_output_bytes: u64::MAX,
                ..Plan::default()
            },
            None => return None,
        };
        let is_slow = plan.replay_time >= self.threshold || self.committees.has_trusted_origin();
        let (mut targets, mut preferred) = (plan.targets, None);
        if is_distant && (is_slow || has_stalled) {
            let min_height = min_height.max(tip_height + 1);
            targets = (self.committees).list_finalized_offers(effects, view, diffusion, min_height);
            preferred = (self.committees).select_claimed_block(effects, finality, min_height);
        }
        let mut demand = Demand::default();
        if let Some(preferred) = preferred
            .or(targets.first().copied())
            .filter(|_| is_slow || has_stalled)
        {
            let timeout =
                (plan.replay_time + effects.limits.sync.checkpoint_timeout) * self.timeout_factor;
            let target =
                (diffusion.get_snapshot_target()).filter(|target| targets.contains(target));
            self.attempt = target.map(|target| {
                let certificate = (self.committees.find_certificate(target)).filter(|_| is_distant);
                Attempt::start(
                    effects,
                    chain,
                    target,
                    certificate.cloned(),
                    timeout,
                    plan.max_output_bytes,
                )
            });
            if self.attempt.is_none() && (is_slow || !is_distant) {
                self.offer_deadline = offer_deadline.or(Some(now + OFFER_WAIT));
            }
            demand = create_demand(chain, preferred, targets);
        }
        demand.bodies = Vec::from_iter(
            plan.headers
                .into_iter()
                .map(|header| (header, Priority::Certified)),
        );
        Some(demand)
    }

    /// Plans with the verified `headers` up to the justified block, whose bodies tell the size of its replay.
    fn plan_from_headers(
        &self,
        effects: &Effects,
        chain: &Chain,
        finality: &Finality,
        diffusion: &Diffusion,
        headers: Vec<Header>,
    ) -> Plan {
        let (mut unabridged_bytes, mut missing_count, mut missing_bytes) = (0, 0, 0);
        for header in &headers {
            match diffusion.get_body(&header.hash()) {
                Some(body) => unabridged_bytes += sum_unabridged_bytes(&body),
                None => {
                    missing_count += 1;
                    missing_bytes += u64::from(header.body_bytes);
                }
            }
        }
        let heights =
            chain.view().tip().height + 1..=self.get_max_target_height(effects.now, finality);
        let points = headers.iter().rev().map(ChainPoint::from);
        let targets = points.filter(|target| heights.contains(&target.height));
        let unknown_bytes = missing_count
            * chain
                .view()
                .tip()
                .praos
                .context()
                .parameters
                .max_commit_bytes;
        Plan {
            replay_time: effects.limits.base.compute_transfer_time(missing_bytes)
                + diffusion.estimate_write_set_time(unabridged_bytes),
            max_output_bytes: (unabridged_bytes + unknown_bytes) / 2,
            targets: targets
                .take(effects.limits.sync.snapshot_candidate_count)
                .collect(),
            headers,
        }
    }

    /// After a round without a checkpoint, replay resumes beside the attempt, because the quorum that
    /// must finalize the snapshot may need this pool's vote.
    fn select_replay_mode(&self, now: Timestamp, finality: &Finality) -> ReplayMode {
        let has_missed_round = self
            .config
            .has_round_ended(finality.justified().round, 1, now);
        match &self.attempt {
            Some(attempt)
                if has_missed_round
                    && attempt.certificate.is_none()
                    && attempt.target.height > get_covered_height(finality) =>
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

/// What the node knows about the blocks that it would skip.
#[derive(Default)]
struct Plan {
    replay_time: Duration,
    max_output_bytes: u64,
    /// The blocks that checkpoints can be expected to vouch for, newest first.
    targets: Vec<ChainPoint>,
    headers: Vec<Header>,
}

/// Assumes that each of the next `block_count` blocks is like the newest executed ones.
fn estimate_replay_time(
    effects: &Effects,
    view: &ChainView,
    diffusion: &Diffusion,
    block_count: Height,
) -> Duration {
    // A trusted checkpoint may have any height.
    let block_count = block_count.min(u32::MAX.into());
    let blocks = view.unconfirmed.iter().rev().chain([&view.confirmed]);
    let bodies = Vec::from_iter(blocks.take(SAMPLE_BLOCK_COUNT).map(|block| &block.body));
    let extrapolate_bytes = |count_bytes: fn(&BlockBody) -> u64| {
        bodies.iter().copied().map(count_bytes).sum::<u64>() * block_count / bodies.len() as u64
    };
    let header_rate = HEADER_RATE_FACTOR * effects.limits.chain.headers_per_s;
    Duration::from_millis(1_000 * block_count / header_rate)
        + (effects.limits.base).compute_transfer_time(extrapolate_bytes(|body| body.size().into()))
        + diffusion.estimate_write_set_time(extrapolate_bytes(sum_unabridged_bytes))
}

fn sum_unabridged_bytes(body: &BlockBody) -> u64 {
    (body
        .commits()
        .iter()
        .map(|commit| commit.announcement.proposal.eb.estimate_unabridged_bytes()))
    .sum()
}

fn create_demand(chain: &Chain, preferred: ChainPoint, targets: Vec<ChainPoint>) -> Demand {
    let base = chain.view().tip().clone();
    Demand {
        snapshot: Some(SnapshotDemand {
            preferred,
            targets,
            base,
        }),
        ..Demand::default()
    }
}
