//! Runs the checkpoint rounds and keeps the newest justified and finalized checkpoints.
//!
//! Certificates come from the node's own [`VoteAggregator`] or from peers, which send their newest ones
//! on every change. A certificate is verified against a committee that the confirmed block
//! determines, then stored, and only then relayed or applied to the chain.

mod catch_up;
mod era;
mod evidence;
mod exchange;
mod history_filter;
mod message;
mod nominee_rollbacks;
mod proofs;
mod rounds;
mod signing_record;
mod steps;
mod unknown_votes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::{sync::Arc, time::Duration};

use surge_consensus::{
    Anchor, BlockHash, ChainConfig, Checkpoint, CheckpointCertificate, CheckpointLink, Committee,
    Header, Height, PoolKeys, Timestamp,
};
use surge_crypto::Hash32;
use surge_ledger::{PoolId, Slot};

pub use exchange::FinalityJobResult;
pub use message::FinalityMessage;
pub use signing_record::SigningRecord;

use crate::chain::Checkpoints;
use crate::votes::VoteAggregator;
use crate::{Effects, Output};
use catch_up::CatchUp;
use era::InstalledRestart;
use exchange::Peer;
use nominee_rollbacks::NomineeRollbackDetector;
use proofs::Proofs;
use rounds::Rounds;
use surge_core::{
    ChainView, Metric, PeerId, Problem, Record, RecoveredState, WriteTicket, list_metrics,
};
use unknown_votes::UnknownVotes;

/// A slower pool postpones its vote while it verifies a peer's certificate, which may be the source.
const MAX_SLOWDOWN_WITHOUT_WAIT: f64 = 6.0;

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
    restart: Option<InstalledRestart>,
    /// See [`SigningRecord::signed_era_id`].
    signed_era_id: Option<Hash32>,
    /// Present while [`SigningRecord::has_unknown_votes`].
    unknown_votes: Option<UnknownVotes>,
    /// The blocks of waiting certificates that are linked to the required ones. `None` once those
    /// are confirmed.
    linked_blocks: Option<BTreeSet<BlockHash>>,
    /// The height whose finality proof snapshot sync needs.
    demanded_height: Option<Height>,
    /// The checkpoint that the last demanded proof finalizes.
    demanded_checkpoint: Option<Checkpoint>,
    rounds: Rounds,
    /// A link whose certificate the vote pool has flooded, and the time until which a step may supersede it.
    flooded_link: Option<(CheckpointLink, Timestamp)>,
    /// When the peers get the status that has been deferred for such a step.
    status_time: Option<Timestamp>,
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
        let first = config.get_era_checkpoint();
        // The store keeps the finality proofs of earlier eras, whose sources are at most `first`.
        let finalized = (recovered.finalized.clone())
            .filter(|certificate| certificate.link.source.height > first.height);
        let durable = (Proofs::new(first).with_certificates(finalized.as_slice()))
            .with_certificates(recovered.justified.as_slice());
        let mut recorded = record.certificates;
        let recorded_proofs = Proofs::new(first).with_certificates(&recorded);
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
                NomineeRollbackDetector::new(pool_id, recovered, durable.state.justified),
                record.cool_down_end_round,
            ),
            recorded,
            record_state: match is_record_stale {
                true => RecordState::Stale,
                false => RecordState::Current,
            },
            restart: record.restart.map(InstalledRestart::new),
            signed_era_id: record.signed_era_id,
            unknown_votes: (record.has_unknown_votes).then(|| UnknownVotes::new(signing_floor)),
            linked_blocks: None,
            flooded_link: None,
            status_time: None,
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
        .rfind(|checkpoint| checkpoint.get_position() <= self.justified().get_position());
        Checkpoints {
            pending_finalized: pending_finalized.unwrap_or(self.finalized()),
            justified: self.justified(),
            finalized: self.finalized(),
            older_finalized: self.durable.older_finalized,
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

    /// Returns false if `anchor` is the block of an installed restart that lacks a quorum.
    pub fn check_restart_header(&mut self, anchor: &Anchor) -> bool {
        (self.restart.as_mut()).is_none_or(|restart| restart.check_header(anchor))
    }

    /// Reports an installed restart that is invalid, or whose era has not begun.
    pub fn check_restart(&mut self, now: Timestamp, view: &ChainView) -> Option<Problem> {
        let first_slot = self.config.get_era_first_slot();
        (self.restart.as_mut()?.check_block(view))
            .or((self.config.get_slot(now) < first_slot)
                .then_some(Problem::EraNotStarted(first_slot)))
    }

    /// Like [`Self::handle_certificate`], for one that the vote pool has sent to every peer.
    pub fn handle_flooded_certificate(
        &mut self,
        effects: &mut Effects,
        view: &ChainView,
        certificate: &CheckpointCertificate,
    ) {
        let link = certificate.link;
        self.flooded_link =
            steps::find_steps_end(&self.config, view, &link).map(|time| (link, time));
        self.handle_certificate(effects, view, certificate);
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
        if proofs.state.nomination != self.newest_proofs().state.nomination {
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
        if let Some(certificate) = &self.durable.nominated {
            self.rounds.check_nomination(effects.now, view, certificate);
        }
        self.write_proofs(effects, self.durable.clone(), Vec::new());
    }

    /// Whether the signing record was missing, and may still lack a source of the pool's votes.
    pub(crate) fn has_unknown_votes(&self) -> bool {
        self.unknown_votes.is_some()
    }

    /// `step` is how far the clock has stepped forward since the start.
    pub(crate) fn set_clock_step(&mut self, step: Duration) {
        if let Some(unknown_votes) = &mut self.unknown_votes {
            unknown_votes.clock_step = step;
        }
    }

    pub(crate) fn record_forged(&mut self, view: &ChainView, header: &Header) {
        if let Some(unknown_votes) = &mut self.unknown_votes {
            unknown_votes.record_forged(view, header);
        }
    }

    /// Completes the signing record if that is safe. Writes are ordered, so it precedes the next vote.
    fn resolve_unknown_votes(&mut self, effects: &mut Effects, view: &ChainView, pool_id: PoolId) {
        let justified = self.newest_proofs().justified.as_ref();
        let link = justified.map(|certificate| &certificate.link);
        if (self.unknown_votes.as_ref())
            .is_some_and(|votes| votes.is_resolved(&self.config, view, link, pool_id, effects.now))
        {
            self.unknown_votes = None;
            self.write_proofs(effects, self.newest_proofs().clone(), Vec::new());
        }
    }

    fn write_proofs(&mut self, effects: &mut Effects, proofs: Proofs, records: Vec<Record>) {
        let recorded = proofs.clone().with_certificates(&self.recorded);
        effects.emit(Output::WriteSigningRecord(SigningRecord {
            certificates: recorded.list_certificates(),
            cool_down_end_round: self.rounds.cool_down_end_round,
            has_unknown_votes: self.has_unknown_votes(),
            restart: (self.restart.as_ref()).map(|installed| installed.restart.clone()),
            signed_era_id: self.signed_era_id,
        }));
        self.unwritten
            .push_back((effects.write_urgently(records), proofs));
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
        let deferral = (self.flooded_link).filter(|(link, _)| link.target == self.justified());
        self.status_time = Some(deferral.map_or(effects.now, |(_, time)| time));
        self.send_due_status(effects);
    }

    fn send_due_status(&mut self, effects: &mut Effects) {
        if (self.status_time.take_if(|time| *time <= effects.now)).is_some() {
            for &peer in self.peers.keys() {
                self.durable.send_status(effects, peer);
            }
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
        votes: &mut VoteAggregator,
        keys: Option<&PoolKeys>,
    ) {
        self.rewrite_stale_record(effects, view);
        self.send_due_status(effects);
        if let Some(keys) = keys {
            self.rounds.nominee_rollbacks.finish_replay();
            self.resolve_unknown_votes(effects, view, keys.pool_id);
        }
        let keys = keys.filter(|_| !self.has_unknown_votes());
        // A vote is sent only after all earlier writes, so it may share the sync of its source's
        // certificate. It would be wasted if that is about to change the chain or to be superseded.
        let proofs = match self.unwritten.back() {
            None if self.verifying_peer.is_some()
                && effects.jobs.get_slowdown() > MAX_SLOWDOWN_WITHOUT_WAIT =>
            {
                None
            }
            None => Some(&self.durable),
            Some((_, proofs)) => {
                (self.verifying_peer.is_none() && proofs.has_nominee_in(view)).then_some(proofs)
            }
        };
        if let Some(proofs) = proofs {
            (self.rounds).handle_tick(effects, proofs, view, unexecuted_slots, votes, keys);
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
