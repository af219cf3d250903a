//! Opens each round's link for voting, casts the pool's vote on it, and watches for a majority.

use std::{iter, sync::Arc};

use surge_consensus::{
    Bitmap, ChainConfig, Checkpoint, CheckpointCertificate, CheckpointLink, CheckpointVoter,
    FinalityState, Height, PoolKeys, Round, Timestamp, VoteSubject,
};
use surge_core::ChainView;
use surge_ledger::{PoolId, Slot};

use super::{
    Proofs,
    evidence::{Handover, Heartbeats, has_every_majority},
    get_committee, get_max_snapshot_index,
    nominee_rollbacks::NomineeRollbackDetector,
    steps,
};
use crate::Effects;
use crate::votes::VoteAggregator;

/// Depth is counted from the newest block that is this many times Δ older than the round. Counting
/// from the tip would split the vote whenever a block is in transit at the start of a round.
const CUTOFF_DELTA_COUNT: u64 = 2;
/// A source that has been deep for this many half rounds has missed one. Its links count depth from a round earlier.
const OLD_SOURCE_HALF_ROUND_COUNT: u64 = 7;

#[derive(Debug)]
pub(super) struct Rounds {
    config: Arc<ChainConfig>,
    voter: CheckpointVoter,
    /// The pool signs only for rounds that begin later, whatever their series.
    signing_floor: Timestamp,
    heartbeats: Heartbeats,
    handover: Handover,
    /// The link that was opened last, and the pool if it could vote then.
    open_link: Option<(CheckpointLink, Option<PoolId>)>,
    /// The newest round in which a majority of stake voted for a checkpoint on this node's chain.
    pub evidence_round: Option<Round>,
    /// The node has not seen any round up to this time begin. After a start with a clock that is
    /// behind, the certificate of such a round may be of any age.
    unobserved_time: Option<Timestamp>,
    /// The round of the newest certificate that the store or the signing record had at the start.
    stored_round: Round,
    pub nominee_rollbacks: NomineeRollbackDetector,
    /// In the genesis's series.
    pub cool_down_end_round: Round,
    /// The link of `open_link`'s round with its nominee, if pools in a cool-down may omit that.
    contested_link: Option<CheckpointLink>,
    /// The newest round in which this pool, or enough stake to block a quorum, omitted the nominee.
    pub cool_down_round: Option<Round>,
}

impl Rounds {
    pub fn new(
        config: Arc<ChainConfig>,
        signing_floor: Timestamp,
        stored_round: Round,
        nominee_rollbacks: NomineeRollbackDetector,
        cool_down_end_round: Round,
    ) -> Self {
        Self {
            voter: CheckpointVoter::new(config.get_round(signing_floor)),
            heartbeats: Heartbeats::new(config.clone(), signing_floor),
            signing_floor,
            config,
            handover: Handover::default(),
            open_link: None,
            evidence_round: None,
            unobserved_time: None,
            stored_round,
            nominee_rollbacks,
            cool_down_end_round,
            contested_link: None,
            cool_down_round: None,
        }
    }

    /// Opens the link from the justified checkpoint to the current round. A node that does not vote
    /// for the link opens it too, in order to count and relay the votes of others.
    pub fn handle_tick(
        &mut self,
        effects: &mut Effects,
        proofs: &Proofs,
        view: &ChainView,
        unexecuted_slots: &[Slot],
        votes: &mut VoteAggregator,
        keys: Option<&PoolKeys>,
    ) {
        let state = &proofs.state;
        let majority = self.count_votes(state, view, votes);
        let certified =
            (proofs.justified.as_ref()).map(|proof| (&proof.link, &proof.certificate.signers));
        let voted = majority
            .as_ref()
            .map(|(link, seats)| (link.target, Some((link, seats))));
        for (checkpoint, voters) in iter::once((state.justified, certified)).chain(voted) {
            if let Some(((link, _), block)) = voters.zip(view.get_block(checkpoint.height))
                && block.hash == checkpoint.block
            {
                (self.handover).record_majority(&self.config, view, block, link);
            }
            if self.check_freshness(effects, checkpoint.round) {
                self.record_evidence(
                    checkpoint,
                    voters,
                    votes,
                    view,
                    unexecuted_slots.len() as Height,
                );
            }
        }

        let (round, pool_id) = (
            self.config.get_current_round(&view.confirmed, effects.now),
            keys.map(|keys| keys.pool_id),
        );
        let is_open = self.open_link.is_some_and(|(link, voter)| {
            (link.source, link.target.round, voter) == (state.justified, round, pool_id)
        });
        if round > state.justified.round
            && !is_open
            && let Some((ordinary_link, is_in_cool_down)) =
                self.select_link(proofs, round, view, unexecuted_slots)
            && let Some(committee) = get_committee(view, &ordinary_link)
        {
            let mut link = ordinary_link;
            if link.nominee.take_if(|_| is_in_cool_down).is_some() {
                self.cool_down_round = Some(round);
            }
            // A cool-down splits the votes between two links with one target, and both are evidence.
            let lacks_nomination =
                (state.nomination).is_some_and(|(round, _)| round < state.justified.round);
            self.contested_link = Some(ordinary_link)
                .filter(|link| link.nominee.is_some() && (is_in_cool_down || lacks_nomination));
            self.open_link = Some((link, pool_id));
            let round_end = self.config.get_round_start(round + 1);
            for subject in self.list_subjects() {
                votes.open_subject(effects, subject, committee.clone(), round_end, round_end);
            }
            self.cast_vote(effects, link, votes, keys);
            // Other pools can have the certificate first, and votes on a closed subject are lost.
            steps::open_steps(&self.config, effects, view, votes, &link);
        }
        if let Some(CheckpointCertificate { link, .. }) = &proofs.justified
            && link.target.round == round
            && let Some(step_link) = steps::open_steps(&self.config, effects, view, votes, link)
            && steps::is_timely(&self.config, &step_link.target, effects.now)
        {
            self.cast_vote(effects, step_link, votes, keys);
        }
        // The certificate can arrive before the node opens the link.
        let open_target = self.open_link.map(|(link, _)| link.target);
        let mut targets = iter::once(state.justified).chain(open_target);
        if let Some(target) = targets.find(|target| target.round == round) {
            (self.heartbeats).open_subject(effects, view, target, votes, keys);
        }
    }

    fn cast_vote(
        &mut self,
        effects: &mut Effects,
        link: CheckpointLink,
        votes: &mut VoteAggregator,
        keys: Option<&PoolKeys>,
    ) {
        if let Some(keys) = keys
            && self.config.get_round_start(link.target.round) > self.signing_floor
            && self.voter.try_record_vote(&link)
        {
            tracing::debug!(link.source.round, link.target.round, ?link.target.step, link.target.height, ?link.nominee, "voting for a checkpoint");
            votes.cast_vote(effects, VoteSubject::Checkpoint(link), keys);
        }
    }

    /// Starts a cool-down if the pool voted for the newest nomination, `certificate`, and left its
    /// nominee for a longer fork before the certificate arrived.
    ///
    /// Returning to that nominee discards honest blocks, which helps the withholder win the next
    /// fork. Without new nominees it cannot repeat that until the honest chain has regained its lead.
    /// A timely nomination from a later round shows that a quorum is in no cool-down, and so ends it.
    pub fn check_nomination(
        &mut self,
        now: Timestamp,
        view: &ChainView,
        certificate: &CheckpointCertificate,
    ) {
        let (link, round) = (certificate.link, self.config.get_round(now));
        let timing = self.config.get_block_timing(view.tip());
        let slot_count = timing.security_parameter * timing.slots_per_block;
        let round_count = self
            .config
            .get_round(self.config.get_slot_start(slot_count));
        if !self.config.has_round_ended(link.target.round, 1, now) {
            let nomination_time = self.config.get_round_start(link.target.round);
            if self.config.get_round(nomination_time) + round_count > self.cool_down_end_round {
                self.cool_down_end_round = 0;
            }
            return;
        }
        if self.nominee_rollbacks.has_left_nominee(view, certificate) {
            self.cool_down_end_round = round + round_count;
            tracing::warn!(
                link.target.round,
                self.cool_down_end_round,
                "a checkpoint certificate was withheld during a deep fork; this pool nominates no block before cool_down_end_round"
            );
        }
    }

    fn list_subjects(&self) -> Vec<VoteSubject> {
        let links = match self.contested_link {
            Some(link) => vec![link, omit_nominee(link)],
            None => Vec::from_iter(self.open_link.map(|(link, _)| link)),
        };
        links.into_iter().map(VoteSubject::Checkpoint).collect()
    }

    /// Detects other pools' cool-down. Returns the open link and its voters' seats once a majority has
    /// voted for its target.
    fn count_votes(
        &mut self,
        state: &FinalityState,
        view: &ChainView,
        votes: &VoteAggregator,
    ) -> Option<(CheckpointLink, Bitmap)> {
        let (link, _) = self.open_link?;
        let (committee, round) = (get_committee(view, &link)?, link.target.round);
        if self.contested_link.is_some() && self.cool_down_round < Some(round) {
            let subject = VoteSubject::Checkpoint(omit_nominee(link));
            let is_certified = state.justified.round == round
                && (state.nomination).is_some_and(|(nomination_round, _)| nomination_round < round);
            let other_stake =
                committee.total_stake() - votes.count_voted_stake([subject], &committee);
            if is_certified || other_stake < committee.quorum_stake() {
                self.cool_down_round = Some(round);
            }
        }
        let has_new_majority = self.evidence_round < Some(round)
            && votes.count_voted_stake(self.list_subjects(), &committee)
                > committee.total_stake() / 2;
        has_new_majority.then(|| {
            (
                // Some of the voters may have signed the nominee that this node omits.
                self.contested_link.unwrap_or(link),
                votes.collect_voted_seats(self.list_subjects(), &committee),
            )
        })
    }

    /// Returns whether `round` began after the node's start, and before the node had its votes.
    /// The genesis stands in for the votes of round 0.
    fn check_freshness(&mut self, effects: &Effects, round: Round) -> bool {
        let (now, round_start) = (effects.now, self.config.get_round_start(round));
        let unobserved_time = self
            .unobserved_time
            .get_or_insert(now.max(self.config.get_round_start(self.stored_round)));
        let max_clock_offset = effects.limits.base.header_diffusion;
        if round_start > now + max_clock_offset {
            *unobserved_time = round_start.max(*unobserved_time);
        }
        round == 0 || round_start > *unobserved_time
    }

    /// Counts the round of `checkpoint`, for which a majority voted, if its block is as deep here
    /// as it was for those voters, and has the state that they computed. `voters` has their link and
    /// their seats, except for an era's first checkpoint, of which only the genesis counts.
    fn record_evidence(
        &mut self,
        checkpoint: Checkpoint,
        voters: Option<(&CheckpointLink, &Bitmap)>,
        votes: &VoteAggregator,
        view: &ChainView,
        unexecuted_count: Height,
    ) {
        if self.evidence_round < Some(checkpoint.round)
            && let Some(block) = view.get_block(checkpoint.height)
            && block.hash == checkpoint.block
            && checkpoint
                .state_hash
                .is_none_or(|hash| hash == block.state_hash)
            && self
                .config
                .is_deep(block, view.tip().height + unexecuted_count)
            && voters.map_or(self.config.restarts().is_empty(), |(link, seats)| {
                has_every_majority(&self.config, votes, &self.handover, block, link, seats)
            })
        {
            self.evidence_round = Some(checkpoint.round);
        }
    }

    /// Returns the link of a pool that is in no cool-down, and whether this pool is in one.
    fn select_link(
        &self,
        proofs: &Proofs,
        round: Round,
        view: &ChainView,
        unexecuted_slots: &[Slot],
    ) -> Option<(CheckpointLink, bool)> {
        let (config, state) = (&self.config, &proofs.state);
        // The certificate that nominates a new block also finalizes the source, and so determines the
        // next committee. Older nodes do not anticipate that, so after a failed round no node does.
        let max_snapshot_index = match state.justified.state_hash {
            Some(_) if proofs.has_consecutive_rounds() => state.justified.snapshot_index + 1,
            _ => get_max_snapshot_index(view),
        };
        let round_start = config.get_round_start(round);
        let round_slot = config.get_slot(round_start);
        let timing = config.get_timing(view.tip().praos.get_parameters(config, round_slot));
        // Under a gap, slow pools lack a recent block in most rounds, and would nominate another one.
        // The source shows a failed round for two more rounds, and is the same for all voters of a link.
        let round_slots = config.count_slots(timing.checkpoint_round_ms);
        let is_source_old = (view.get_block(state.justified.height + timing.confirmation_depth))
            .is_some_and(|block| {
                block.slot + round_slots * OLD_SOURCE_HALF_ROUND_COUNT / 2 < round_slot
            });
        let has_failed_round = is_source_old || !proofs.has_consecutive_rounds();
        let margin_slots = CUTOFF_DELTA_COUNT * timing.delta_slots
            + round_slots * u64::from(timing.has_gap() && has_failed_round);
        let cutoff_slot = round_slot.saturating_sub(margin_slots);
        let cutoff_height = find_height_in_slot(view, unexecuted_slots, cutoff_slot);
        let blocks = iter::once(&view.confirmed).chain(&view.unconfirmed).rev();
        let chain = blocks.map(|block| Checkpoint::from_block(block, round));
        let link = state.select_link(chain, |checkpoint| {
            (view.get_block(checkpoint.height))
                .is_some_and(|block| config.is_deep(block, cutoff_height))
                && checkpoint.snapshot_index <= max_snapshot_index
        })?;
        // An adversary that withholds its blocks halves the chain's growth, so a cool-down of fixed
        // duration would permit several reversals within `security_parameter` blocks.
        let end_height = state.justified.height + timing.security_parameter;
        let is_in_cool_down = self.cool_down_end_round > 0
            && (round_start < config.get_round_start(self.cool_down_end_round)
                || cutoff_height < end_height);
        Some((link, is_in_cool_down))
    }
}

/// Returns the height of the newest adopted block up to `max_slot`, and at least the confirmed one.
fn find_height_in_slot(view: &ChainView, unexecuted_slots: &[Slot], max_slot: Slot) -> Height {
    let slots = (view.unconfirmed.iter().map(|block| &block.slot)).chain(unexecuted_slots);
    view.confirmed.height + slots.filter(|&&slot| slot <= max_slot).count() as Height
}

fn omit_nominee(link: CheckpointLink) -> CheckpointLink {
    CheckpointLink {
        nominee: None,
        ..link
    }
}
