//! Runs the checkpoint rounds and keeps the newest justified and finalized checkpoints.
//!
//! Certificates come from the node's own [`VotePool`] or from peers, which send their newest ones
//! on every change. A certificate is verified against a committee that the confirmed block
//! determines, then stored, and only then relayed or applied to the chain.

mod catch_up;
mod departures;
mod evidence;
mod exchange;
mod history_filter;
mod message;
mod proofs;
mod reset;
mod rounds;
mod signing_record;
mod unknown_votes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use surge_consensus::{
    BlockHash, ChainConfig, Checkpoint, CheckpointCertificate, CheckpointLink, Committee, Header,
    Height, PoolKeys, Timestamp, VoteSubject,
};
use surge_crypto::Hash32;
use surge_ledger::{PoolId, Slot};

pub use exchange::FinalityJobResult;
pub use message::FinalityMessage;
pub use signing_record::SigningRecord;
pub use unknown_votes::ResetVotes;

use crate::chain::Checkpoints;
use crate::votes::VotePool;
use crate::{
    ChainView, Effects, Metric, Output, PeerId, Problem, Record, RecoveredState, WriteTicket,
    metric::list_metrics,
};
use catch_up::CatchUp;
use departures::DepartureDetector;
use exchange::Peer;
use proofs::Proofs;
use reset::Reset;
use rounds::Rounds;

/// The checkpoint state of one node.
#[derive(Debug)]
pub struct Finality {
    config: Arc<ChainConfig>,
    peers: BTreeMap<PeerId, Peer>,
    durable: Proofs,
    /// Successors of `durable` that wait for their writes, in ticket order.
    unwritten: VecDeque<(WriteTicket, Proofs)>,
    /// The sender of the certificate that a job is verifying.
    verifying_peer: Option<PeerId>,
    /// The certificates of the signing record that the store lacks. Each is applied once its source
    /// is linked and its committee is known, so that the node also fetches and stores the proofs
    /// before it.
    recorded: Vec<CheckpointCertificate>,
    record_state: RecordState,
    reset: Option<Reset>,
    /// The blocks of waiting certificates that are linked to the required ones. `None` once those
    /// are confirmed.
    linked_blocks: Option<BTreeSet<BlockHash>>,
    /// The height whose finality proof snapshot sync needs.
    demanded_height: Option<Height>,
    /// The checkpoint that the last demanded proof finalizes.
    demanded_checkpoint: Option<Checkpoint>,
    rounds: Rounds,
    catch_up: CatchUp,
}

/// Whether the signing record has the certificates that the store had at the start. Both are synced
/// concurrently, so a crash can leave either one behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum RecordState {
    Stale,
    Writing,
    Current,
}

impl Finality {
    /// Restores the stored checkpoints. The pool signs for no round that began at or before
    /// `signing_floor`.
    pub fn new(
        config: Arc<ChainConfig>,
        pool_id: Option<PoolId>,
        recovered: &RecoveredState,
        record: SigningRecord,
        signing_floor: Timestamp,
    ) -> Self {
        let mut durable = Proofs::new(config.genesis_hash);
        // A store may lack the EBs of the blocks above its finalized one.
        let final_height = (recovered.finalized.iter())
            .map(|certificate| certificate.link.source.height)
            .fold(recovered.confirmed.height, Ord::max);
        let is_deferred = |target: Checkpoint| {
            Some(target.round) <= record.reset_round && target.height > final_height
        };
        if let Some(certificate) = &recovered.finalized {
            let CheckpointLink { source, target, .. } = certificate.link;
            if record.is_lost(recovered, target) || is_deferred(target) {
                // The source stays final, and the rounds resume from it.
                (durable.state.finalized, durable.state.justified) = (source, source);
            } else {
                durable.apply_certificate(certificate);
            }
        }
        let justified =
            (recovered.justified.clone()).filter(|proof| !is_deferred(proof.link.target));
        durable = durable.with_certificates(justified.as_slice());
        let stored = recovered.finalized.iter().chain(&recovered.justified);
        let deferred = Vec::from_iter(
            stored
                .filter(|proof| is_deferred(proof.link.target))
                .cloned(),
        );
        let confirmed = &recovered.confirmed;
        if record.reset_round.is_some() && durable.state.justified.height < confirmed.height {
            // Only the proof of a lost descendant covered this block, as during a snapshot sync.
            let round = config.get_round(config.get_slot_start(confirmed.slot));
            let checkpoint = Checkpoint::from_block(confirmed, round);
            (durable.state.finalized, durable.state.justified) = (checkpoint, checkpoint);
        }
        let reset = Reset::from_record(
            config.clone(),
            &record,
            config.get_round(signing_floor),
            pool_id.is_some(),
            deferred,
        );
        let mut recorded = record.certificates;
        let recorded_proofs = Proofs::new(config.genesis_hash).with_certificates(&recorded);
        let is_record_stale = (durable.list_certificates().iter())
            .any(|certificate| recorded_proofs.is_advanced_by(&certificate.link));
        recorded.retain(|certificate| durable.is_advanced_by(&certificate.link));
        let stored_round = (recorded.iter())
            .map(|certificate| certificate.link.target.round)
            .fold(durable.state.justified.round, Ord::max);
        Self {
            rounds: Rounds::new(
                config.clone(),
                signing_floor,
                stored_round,
                DepartureDetector::new(pool_id, recovered, durable.state.justified),
                record.cool_down_end_round,
            ),
            recorded,
            record_state: match is_record_stale {
                true => RecordState::Stale,
                false => RecordState::Current,
            },
            reset,
            linked_blocks: None,
            demanded_height: None,
            demanded_checkpoint: None,
            config,
            peers: BTreeMap::new(),
            durable,
            unwritten: VecDeque::new(),
            verifying_peer: None,
            catch_up: CatchUp::default(),
        }
    }

    /// The newest justified checkpoint whose certificate is durable.
    pub fn justified(&self) -> Checkpoint {
        self.durable.state.justified
    }

    /// The highest finalized checkpoint whose certificate is durable.
    pub fn finalized(&self) -> Checkpoint {
        self.durable.state.finalized
    }

    pub(crate) fn get_checkpoints(&self) -> Checkpoints {
        // Fork choice can still leave a block above the durable justified one.
        let pending_finalized = (self
            .unwritten
            .iter()
            .map(|(_, proofs)| proofs.state.finalized))
        .rfind(|checkpoint| checkpoint.round <= self.justified().round);
        Checkpoints {
            pending_finalized: pending_finalized.unwrap_or(self.finalized()),
            justified: self.justified(),
            finalized: self.finalized(),
            older_finalized: self.durable.older_finalized,
            is_reset_pending: self.reset.as_ref().is_some_and(|reset| reset.is_pending),
            nominee: self.durable.state.nomination.map(|(_, block)| block),
        }
    }

    /// Whether the store and the signing record have reached each other's checkpoints.
    pub fn has_recorded_history(&self) -> bool {
        self.recorded.is_empty() && self.record_state == RecordState::Current
    }

    /// Returns the start of the newest round in which a majority of stake voted for a checkpoint that
    /// is deep in the chain.
    pub fn get_evidence_time(&self) -> Option<Timestamp> {
        (self.rounds.evidence_round).map(|round| self.config.get_round_start(round))
    }

    /// Fetches the finality proof of the block at `height`, in place of any demanded earlier.
    pub fn demand_proof(&mut self, height: Option<Height>) {
        self.demanded_height = height;
    }

    /// Returns the state hash that a quorum has signed for `block`, if a known certificate has it.
    pub fn find_state_hash(&self, block: BlockHash) -> Option<Hash32> {
        let newest = [self.justified(), self.finalized()].into_iter();
        let mut checkpoints = newest.chain(self.demanded_checkpoint);
        checkpoints
            .find(|checkpoint| checkpoint.block == block)?
            .state_hash
    }

    /// Compares the state hash that a quorum has signed with the one that the node has computed.
    pub fn find_problem(&self, view: &ChainView) -> Option<Problem> {
        let block = view.get_block(self.justified().height)?;
        (self.find_state_hash(block.hash)? != block.state_hash)
            .then_some(Problem::StateHashMismatch)
    }

    /// Reports a cool-down until a quorum nominates a block again.
    pub fn find_cool_down(&self) -> Option<Problem> {
        let nomination_round = self.durable.state.nomination.map(|(round, _)| round);
        (self.rounds.cool_down_round > nomination_round).then_some(Problem::CoolDown)
    }

    /// Reports a pool that casts no reset vote, because its reset expired before a quorum completed it.
    pub fn find_expired_reset(&self, now: Timestamp) -> Option<Problem> {
        let justified_round = (self.recorded.iter())
            .map(|certificate| certificate.link.target.round)
            .fold(self.justified().round, Ord::max);
        (self.reset.as_ref()?)
            .is_vote_prevented_by_expiry(justified_round, self.config.get_round(now))
            .then_some(Problem::ResetExpired)
    }

    /// Stores a verified `certificate`. It takes effect once it is durable.
    pub fn handle_certificate(
        &mut self,
        effects: &mut Effects,
        view: &ChainView,
        certificate: &CheckpointCertificate,
    ) {
        if self.is_demanded(&certificate.link) {
            self.demanded_checkpoint = Some(certificate.link.source);
        }
        self.rewrite_stale_record(effects, view);
        let mut proofs = self.newest_proofs().clone();
        let records = proofs.apply_certificate(certificate);
        if proofs == *self.newest_proofs() {
            return;
        }
        if proofs.state.nomination != self.newest_proofs().state.nomination
            && !self.is_of_replaced_history(&certificate.link)
        {
            self.rounds.check_nomination(effects.now, view, certificate);
        }
        self.write_proofs(effects, proofs, records);
    }

    /// A record that lacks the stored nomination also lacks any cool-down that it started.
    fn rewrite_stale_record(&mut self, effects: &mut Effects, view: &ChainView) {
        if self.record_state != RecordState::Stale {
            return;
        }
        self.record_state = RecordState::Writing;
        if let Some(certificate) = &self.durable.nominated
            && !self.is_of_replaced_history(&certificate.link)
        {
            self.rounds.check_nomination(effects.now, view, certificate);
        }
        self.write_proofs(effects, self.durable.clone(), Vec::new());
    }

    /// Whether the pool was reset without a record, and no certificate has ended that limit yet.
    pub(crate) fn has_unknown_votes(&self) -> bool {
        (self.reset.as_ref()).is_some_and(|reset| reset.unknown_votes.is_some())
    }

    pub(crate) fn record_forged(&mut self, view: &ChainView, header: &Header) {
        if let Some(Reset {
            unknown_votes: Some(unknown_votes),
            ..
        }) = &mut self.reset
        {
            unknown_votes.record_forged(view, header);
        }
    }

    /// Ends the limit on a pool with unknown votes at a certificate from after the reset.
    fn resolve_unknown_votes(&mut self, effects: &mut Effects, view: &ChainView) {
        let Some(reset) = &mut self.reset else {
            return;
        };
        let Some(unknown_votes) = &reset.unknown_votes else {
            return;
        };
        let proofs = (self.unwritten.back()).map_or(&self.durable, |(_, proofs)| proofs);
        if let Some(certificate) = &proofs.justified
            && unknown_votes.is_after_reset(view, &certificate.link)
        {
            reset.unknown_votes = None;
            reset.lost_certificate = Some(Box::new(certificate.clone()));
            self.write_proofs(effects, proofs.clone(), Vec::new());
        }
    }

    fn write_proofs(&mut self, effects: &mut Effects, proofs: Proofs, records: Vec<Record>) {
        if let Some(reset) = &mut self.reset
            && let Some(certificate) = proofs.justified.as_ref()
            && certificate.link.is_reset()
            && (reset.reset_certificate.as_ref())
                .is_none_or(|known| known.link.target.round < certificate.link.target.round)
        {
            reset.reset_certificate = Some(Box::new(certificate.clone()));
        }
        effects.emit(Output::WriteSigningRecord(self.create_record(&proofs)));
        self.unwritten
            .push_back((effects.write_urgently(records), proofs));
    }

    fn create_record(&self, proofs: &Proofs) -> SigningRecord {
        let recorded = proofs.clone().with_certificates(&self.recorded);
        SigningRecord {
            certificates: recorded.list_certificates(),
            cool_down_end_round: self.rounds.cool_down_end_round,
            reset_round: self.reset.as_ref().map(|reset| reset.round),
            lost_certificate: (self.reset.as_ref())
                .and_then(|reset| reset.lost_certificate.clone()),
            has_vote_limit: (self.reset.as_ref())
                .and_then(|reset| reset.lost_certificate.is_none().then_some(true)),
            vote_end_round: self.reset.as_ref().map(|reset| reset.vote_end_round),
            renewal_round: self.reset.as_ref().and_then(|reset| reset.renewal_round),
            reset_certificate: (self.reset.as_ref())
                .and_then(|reset| reset.reset_certificate.clone()),
            reset_votes: (self.reset.as_ref())
                .and_then(|reset| Some(reset.unknown_votes.as_ref()?.reset_votes.clone())),
        }
    }

    /// Stores the renewal of an incomplete reset in each round, because the pool may cast no vote.
    fn renew_reset(&mut self, effects: &mut Effects) {
        if let Some(reset) = &mut self.reset
            && reset.renew_consent(self.config.get_round(effects.now))
            && self.durable.state.justified.round <= reset.vote_end_round
        {
            let record = self.create_record(self.newest_proofs());
            effects.emit(Output::WriteSigningRecord(record));
            effects.write_urgently(Vec::new());
        }
    }

    /// Updates the signing record, which the write of the vote then makes durable.
    fn cast_reset_vote(
        &mut self,
        effects: &mut Effects,
        votes: &mut VotePool,
        link: CheckpointLink,
        keys: &PoolKeys,
    ) {
        let Some(reset) =
            (self.reset.as_mut()).filter(|reset| !reset.is_expired(link.target.round))
        else {
            return;
        };
        if let Some(unknown_votes) = &mut reset.unknown_votes {
            unknown_votes.reset_votes.record_vote(link.target);
        }
        let record = self.create_record(self.newest_proofs());
        effects.emit(Output::WriteSigningRecord(record));
        votes.cast_vote(effects, VoteSubject::Checkpoint(link), keys);
    }

    /// Adopts and relays the certificates that have become durable.
    pub fn handle_written(&mut self, effects: &mut Effects) {
        let written_count = self
            .unwritten
            .partition_point(|(ticket, _)| *ticket <= effects.written_ticket);
        let Some((_, proofs)) = self.unwritten.drain(..written_count).next_back() else {
            return;
        };
        self.recorded
            .retain(|certificate| proofs.is_advanced_by(&certificate.link));
        self.durable = proofs;
        self.record_state = RecordState::Current;
        let Checkpoint { round, height, .. } = self.justified();
        tracing::debug!(
            round,
            height,
            finalized_height = self.finalized().height,
            "stored a checkpoint"
        );
        for &peer in self.peers.keys() {
            self.durable.send_status(effects, peer);
        }
    }

    /// Votes in the current round and fetches missing certificates. `keys` is `None` for a relay
    /// and while the node may not sign. `unexecuted_slots` has the slot of each adopted block
    /// after `view`.
    pub fn handle_tick(
        &mut self,
        effects: &mut Effects,
        view: &ChainView,
        unexecuted_slots: &[Slot],
        votes: &mut VotePool,
        keys: Option<&PoolKeys>,
    ) {
        self.rewrite_stale_record(effects, view);
        self.renew_reset(effects);
        self.resolve_unknown_votes(effects, view);
        self.restore_lost_certificate(effects, view);
        // A vote is sent only after all earlier writes, so it may share the sync of its source's
        // certificate. It would be wasted if that is about to change the chain or to be superseded.
        let proofs = match self.unwritten.back() {
            None => Some(&self.durable),
            Some((_, proofs)) => {
                (self.verifying_peer.is_none() && proofs.has_nominee_in(view)).then_some(proofs)
            }
        };
        if let Some(proofs) = proofs {
            if let Some(reset) = &mut self.reset {
                let (justified, round) =
                    (proofs.state.justified, self.config.get_round(effects.now));
                if keys.is_some() {
                    reset.record_signing_round(justified, round);
                }
                reset.count_old_votes(effects, view, justified, votes);
                self.rounds.is_reset_vote_due = reset.is_vote_due(justified, round);
                self.rounds.is_ordinary_vote_unsafe = reset.is_ordinary_vote_unsafe(justified);
            }
            let reset_link =
                (self.rounds).handle_tick(effects, proofs, view, unexecuted_slots, votes, keys);
            if let Some((link, keys)) = reset_link.zip(keys) {
                self.cast_reset_vote(effects, votes, link, keys);
            }
        }
        if self.unwritten.is_empty() {
            let (mut recorded, max_index) = (self.recorded.iter(), get_max_snapshot_index(view));
            if let Some(certificate) = recorded.find(|CheckpointCertificate { link, .. }| {
                link.target.snapshot_index <= max_index
                    && (link.source.height < view.confirmed.height
                        || !self.is_unlinked(view, link.source))
            }) {
                self.handle_certificate(effects, view, &certificate.clone());
            }
        }
        self.verify_next_certificate(effects, view);
        self.request_older_proof(effects, view, unexecuted_slots.is_empty());
    }

    /// Appends this component's gauges.
    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend(list_metrics! {
            /// Round of the newest justified checkpoint
            justified_round: self.justified().round,
            /// Height of the newest justified checkpoint
            justified_height: self.justified().height,
            /// Height of the newest finalized checkpoint
            finalized_height: self.finalized().height,
            /// Round before which the pool nominates no block, because a certificate was withheld
            cool_down_end_round: self.rounds.cool_down_end_round,
        });
    }

    fn get_missing_height(&self) -> Option<Height> {
        let proved_height = self.demanded_checkpoint.map(|checkpoint| checkpoint.height);
        self.demanded_height
            .filter(|&height| Some(height) != proved_height)
    }

    fn is_demanded(&self, link: &CheckpointLink) -> bool {
        self.get_missing_height() == Some(link.source.height)
    }

    fn newest_proofs(&self) -> &Proofs {
        self.unwritten
            .back()
            .map_or(&self.durable, |(_, proofs)| proofs)
    }
}

/// Returns the newest stake snapshot that the confirmed block holds. Forks can disagree about later ones.
fn get_max_snapshot_index(view: &ChainView) -> u64 {
    view.confirmed.praos.context().snapshot_index + 1
}

fn get_committee(view: &ChainView, link: &CheckpointLink) -> Option<Arc<Committee>> {
    view.confirmed
        .praos
        .get_committee(link.target.snapshot_index)
}
