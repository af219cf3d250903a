//! Decides between a history that the operator gave up and the one that replaces it.
//!
//! A node returns to the old history as soon as it has the blocks, unless it knows a nomination of
//! another. Other pools may have justified that nominee with this pool's vote, and would then never
//! return. So it first waits until over 25% of stake votes on the old history, which rules that out.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use surge_consensus::{
    BlockHash, ChainConfig, Checkpoint, CheckpointCertificate, CheckpointLink, FinalityState,
    Round, VoteSubject,
};

use super::{
    SigningRecord, get_committee, history_filter::is_in_view, proofs::add_reset_nominee,
    unknown_votes::UnknownVotes,
};
use crate::{ChainView, Effects, chain::Chain, votes::VotePool};

/// A pool whose total downtime since the reset exceeds this casts no more reset votes. The chain may
/// have resumed in the meantime, and its vote would then count toward a later reset.
const MAX_DOWNTIME: Duration = Duration::from_secs(15 * 60);

#[derive(Debug)]
pub(super) struct Reset {
    config: Arc<ChainConfig>,
    /// See [`SigningRecord::reset_round`].
    pub round: Round,
    /// See [`SigningRecord::lost_certificate`].
    pub lost_certificate: Option<Box<CheckpointCertificate>>,
    /// See [`SigningRecord::reset_certificate`].
    pub reset_certificate: Option<Box<CheckpointCertificate>>,
    /// The stored certificates from before the reset that take effect once their targets are executed.
    pub deferred_certificates: Vec<CheckpointCertificate>,
    /// The earlier of `round` and the round in which the process started.
    consent_round: Round,
    /// See [`SigningRecord::vote_end_round`].
    pub vote_end_round: Round,
    /// See [`SigningRecord::renewal_round`]. `None` for a relay, which casts no vote.
    pub renewal_round: Option<Round>,
    /// The `round` of this process's latest call of `renew_consent`.
    observed_round: Option<Round>,
    /// Present while a pool has no `lost_certificate`.
    pub unknown_votes: Option<UnknownVotes>,
    /// Whether the node has confirmed no block that was forged after `round`.
    pub is_pending: bool,
    /// The adopted targets of certificates up to `round` that the justified checkpoint permits.
    old_targets: BTreeSet<Checkpoint>,
    /// A state, and the blocks of `old_targets` that its nomination permits too.
    recovered_blocks: Option<(FinalityState, BTreeSet<BlockHash>)>,
    /// A round, and the `old_targets` whose votes the node collects in it.
    open_targets: (Round, BTreeSet<Checkpoint>),
    /// The old target for which over 25% of stake has voted in the current round.
    supported_target: Option<Checkpoint>,
}

impl Reset {
    pub fn from_record(
        config: Arc<ChainConfig>,
        record: &SigningRecord,
        start_round: Round,
        is_pool: bool,
        deferred_certificates: Vec<CheckpointCertificate>,
    ) -> Option<Self> {
        let round = record.reset_round?;
        Some(Self {
            config,
            round,
            unknown_votes: (is_pool && record.has_unknown_votes())
                .then(|| UnknownVotes::new(record.reset_votes.clone().unwrap_or_default())),
            consent_round: round.min(start_round),
            vote_end_round: record.vote_end_round.unwrap_or(round),
            renewal_round: is_pool.then(|| record.renewal_round.unwrap_or(round)),
            observed_round: None,
            lost_certificate: record.find_source_bound().cloned().map(Box::new),
            reset_certificate: record.reset_certificate.clone(),
            deferred_certificates,
            is_pending: true,
            old_targets: BTreeSet::new(),
            recovered_blocks: None,
            open_targets: Default::default(),
            supported_target: None,
        })
    }

    /// Advances `renewal_round` by one, up to `round`, if `round` has increased since the previous
    /// call and the reset has not expired. Returns whether `renewal_round` has changed.
    ///
    /// No peer may have checked the clock, so only the rounds that this process observes count.
    pub fn renew_consent(&mut self, round: Round) -> bool {
        let previous_round = self.observed_round.replace(round);
        let is_renewed = previous_round.is_some_and(|previous| previous < round)
            && !self.is_expired(round)
            && self.renewal_round.is_some_and(|renewal| renewal < round);
        if is_renewed {
            self.renewal_round = self.renewal_round.map(|renewal| renewal + 1);
        }
        is_renewed
    }

    /// Returns whether the pool signs no reset link in `round`. It still opens those that are due.
    pub fn is_expired(&self, round: Round) -> bool {
        self.renewal_round.is_some_and(|renewal| {
            self.config.get_round_start(round)
                > self.config.get_round_start(renewal.saturating_add(1)) + MAX_DOWNTIME
        })
    }

    /// Returns whether the pool withholds its reset votes in `round`, because the reset has expired.
    pub fn is_vote_prevented_by_expiry(&self, justified_round: Round, round: Round) -> bool {
        self.is_expired(round) && justified_round <= self.vote_end_round
    }

    /// Lowers `vote_end_round` to the round before `round`, in which the pool may sign.
    ///
    /// The clock of the start is not used for that, because no peer has checked it yet. `round` may be
    /// late too, so a certificate that the pool already has does not end its reset votes.
    pub fn record_signing_round(&mut self, justified: Checkpoint, round: Round) {
        let known_round = (self.deferred_certificates.iter())
            .chain(self.lost_certificate.as_deref())
            .map(|certificate| certificate.link.target.round)
            .fold(justified.round, Ord::max);
        let previous_round = round.saturating_sub(1).max(self.consent_round);
        self.vote_end_round = self.vote_end_round.min(previous_round.max(known_round));
    }

    /// Returns whether the node opens the reset link in `round`, in place of the ordinary one.
    ///
    /// A reset vote consents to any reset, so a certificate after `vote_end_round` ends these votes even if
    /// ordinary ones are still unsafe. While rounds fail, a node that lacks nothing alternates, because
    /// a quorum for either link may need its vote.
    pub fn is_vote_due(&self, justified: Checkpoint, round: Round) -> bool {
        let lacks_history = match &self.lost_certificate {
            Some(lost) => justified.round < lost.link.target.round,
            None => justified.round <= self.consent_round,
        };
        justified.round <= self.vote_end_round
            && (lacks_history || round > justified.round + 1 && round.is_multiple_of(2))
    }

    /// Returns whether an ordinary vote from `justified` may surround one from before the reset.
    pub fn is_ordinary_vote_unsafe(&self, justified: Checkpoint) -> bool {
        self.unknown_votes.is_some()
            || (self.lost_certificate.as_ref())
                .is_some_and(|lost| justified.round < lost.link.target.round)
    }

    /// Finds which of the peers' `targets` belong to an old history that `state` lets the node resume.
    pub fn update_recovered_blocks(
        &mut self,
        chain: &Chain,
        state: FinalityState,
        targets: impl Iterator<Item = Checkpoint>,
    ) {
        let confirmed_time = self.config.get_slot_start(chain.view().confirmed.slot);
        self.is_pending = self.config.get_round(confirmed_time) <= self.round;
        let justified = state.justified;
        self.old_targets = targets
            .chain(self.lost_certificate.iter().map(|lost| lost.link.target))
            .filter(|target| {
                target.round <= self.round
                    && chain.is_adopted(&target.block)
                    && (justified.round <= self.round
                        || chain.is_ancestor(justified.block, target.block))
            })
            .collect();
        let nomination = state.nomination.filter(|&(round, _)| round > self.round);
        let recovered = self.old_targets.iter().filter(|&&target| {
            self.supported_target == Some(target)
                || justified.round <= self.round
                || nomination.is_none_or(|(_, nominee)| chain.is_ancestor(nominee, target.block))
        });
        self.recovered_blocks = Some((state, recovered.map(|target| target.block).collect()));
    }

    /// Returns whether a node in `state` may apply an old certificate that has `target`.
    pub fn is_recovered(
        &self,
        view: &ChainView,
        state: &FinalityState,
        target: Checkpoint,
    ) -> bool {
        let is_listed = (self.recovered_blocks.as_ref())
            .is_some_and(|(key, blocks)| key == state && blocks.contains(&target.block));
        let is_uncontested =
            state.justified.round <= self.round || target.height <= state.justified.height;
        is_listed || is_uncontested && is_in_view(view, target)
    }

    /// Collects the votes of the pools that are on the old history, while this node is on a new one.
    pub fn count_old_votes(
        &mut self,
        effects: &mut Effects,
        view: &ChainView,
        justified: Checkpoint,
        votes: &mut VotePool,
    ) {
        let round = self.config.get_round(effects.now);
        // The targets are not verified yet, so a peer gets one choice per round.
        if self.open_targets.0 < round {
            let targets = (self.old_targets.iter().copied())
                .filter(|target| justified.round > self.round && target.height > justified.height);
            self.open_targets = (round, targets.collect());
        }
        let round_end = self.config.get_round_start(round + 1);
        self.supported_target = self.open_targets.1.iter().copied().find(|&source| {
            let link = CheckpointLink::create_reset(Checkpoint { round, ..source });
            let links = [
                link,
                add_reset_nominee(link),
                CheckpointLink { source, ..link },
            ];
            let subjects = links.map(VoteSubject::Checkpoint);
            get_committee(view, &link).is_some_and(|committee| {
                for subject in subjects {
                    votes.open_subject(effects, subject, committee.clone(), round_end, round_end);
                }
                committee.total_stake() - votes.count_voted_stake(subjects, &committee)
                    < committee.quorum_stake()
            })
        });
    }
}
