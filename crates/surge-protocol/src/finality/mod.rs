//! Runs the checkpoint rounds and keeps the newest justified and finalized checkpoints.
//!
//! Certificates come from the node's own [`VotePool`] or from peers, which send their newest ones
//! on every change. A certificate is verified against a committee that the confirmed block
//! determines, then stored, and only then used and relayed.

mod catch_up;
mod message;
mod proofs;
mod rounds;
mod signing_record;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use surge_consensus::{
    BlockHash, CertificateError, ChainConfig, Checkpoint, CheckpointCertificate, CheckpointLink,
    Committee, Height, PoolKeys, Timestamp,
};
use surge_crypto::{Hash32, codec};
use surge_ledger::Slot;

pub use message::FinalityMessage;
pub use signing_record::SigningRecord;

use crate::chain::Checkpoints;
use crate::votes::VotePool;
use crate::{
    ChainView, Effects, Job, JobClass, Metric, Output, PeerId, Priority, Problem, RecoveredState,
    WriteTicket, cost,
};
use catch_up::{CatchUp, find_max_provable_height};
use proofs::Proofs;
use rounds::Rounds;

/// Minimum time between a reply to a peer's proof request and the next request that is served.
const MIN_SERVE_INTERVAL: Duration = Duration::from_millis(50);

/// A node that catches up fetches an older proof once it has this many unconfirmed blocks. Their
/// effects stay in memory, and the newest finalized block may be two epochs ahead.
const MAX_CATCH_UP_BLOCK_COUNT: usize = 64;

/// The result of a job that [`Finality`] spawned.
#[derive(Clone, Debug)]
pub enum FinalityJobResult {
    /// A peer's certificate was verified.
    Verified {
        certificate: Box<CheckpointCertificate>,
        result: Result<(), CertificateError>,
    },
    /// The store was searched for the proof that `peer` requested.
    ProofRead {
        peer: PeerId,
        proof: Option<Box<CheckpointCertificate>>,
    },
}

#[derive(Debug, Default)]
struct Peer {
    /// The certificates of the newest status, at most two. `None` until a status arrives.
    status: Option<Vec<CheckpointCertificate>>,
    nomination: Option<CheckpointCertificate>,
    /// The newest reply to a proof request.
    proof: Option<CheckpointCertificate>,
    is_reading_proof: bool,
    next_serve_time: Timestamp,
}

impl Peer {
    fn iter_status(&self) -> impl Iterator<Item = &CheckpointCertificate> {
        self.status.iter().flatten().chain(&self.nomination)
    }
}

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
    /// The certificates of the signing record that the store lacks. Each is applied once its
    /// committee is known, so that the node also fetches and stores the proofs before it.
    recorded: Vec<CheckpointCertificate>,
    /// The height whose finality proof snapshot sync needs.
    demanded_height: Option<Height>,
    /// The checkpoint that the last demanded proof finalizes.
    demanded_checkpoint: Option<Checkpoint>,
    rounds: Rounds,
    catch_up: CatchUp,
}

impl Finality {
    /// Restores the stored checkpoints. The pool signs for no round that began at or before
    /// `signing_floor`.
    pub fn new(
        config: Arc<ChainConfig>,
        recovered: &RecoveredState,
        record: SigningRecord,
        signing_floor: Timestamp,
    ) -> Self {
        let mut durable = Proofs::new(config.genesis_hash);
        for certificate in recovered.finalized.iter().chain(&recovered.justified) {
            durable.apply_certificate(certificate);
        }
        let mut recorded = record.certificates;
        recorded.retain(|certificate| durable.is_advanced_by(&certificate.link));
        Self {
            rounds: Rounds::new(config.clone(), signing_floor, record.cool_down_end_round),
            recorded,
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
        Checkpoints {
            justified: self.justified(),
            finalized: self.finalized(),
            older_finalized: self.durable.older_finalized,
            nominee: self.durable.state.nomination.map(|(_, block)| block),
        }
    }

    /// Whether `peer` has reported a certificate that this node has not stored. `None` until it
    /// reports. It can be true for a moment in every round, while a certificate spreads.
    pub fn is_peer_ahead(&self, peer: PeerId) -> Option<bool> {
        let mut status = self.peers.get(&peer)?.status.as_ref()?.iter();
        Some(status.any(|certificate| self.durable.is_advanced_by(&certificate.link)))
    }

    /// Whether the store has reached the checkpoints of the signing record.
    pub fn has_recorded_history(&self) -> bool {
        self.recorded.is_empty()
    }

    /// Whether a majority of stake has recently voted for a checkpoint that is deep in the chain.
    pub fn has_majority_evidence(&self, effects: &Effects) -> bool {
        self.rounds.evidence_round.is_some_and(|round| {
            effects.now < self.config.get_round_start(round) + effects.limits.sync.evidence_lifetime
        })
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

    /// Adds a mesh peer and sends it the newest certificates.
    pub fn add_peer(&mut self, effects: &mut Effects, peer: PeerId) {
        self.peers.insert(peer, Peer::default());
        self.durable.send_status(effects, peer);
    }

    /// Drops all state of `peer`.
    pub fn remove_peer(&mut self, _effects: &mut Effects, peer: PeerId) {
        self.peers.remove(&peer);
    }

    /// Processes a message from a mesh peer.
    pub fn handle_message(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        message: FinalityMessage,
        view: &ChainView,
    ) {
        let Some(state) = self.peers.get_mut(&peer) else {
            return;
        };
        match message {
            FinalityMessage::Status {
                justified,
                finalized,
            } => {
                let certificates = [finalized, justified].into_iter().flatten();
                state.status = Some(certificates.map(|boxed| *boxed).collect());
            }
            FinalityMessage::Nomination(certificate) => state.nomination = Some(*certificate),
            FinalityMessage::ProofRequest { max_height } => {
                if !state.is_reading_proof && effects.now >= state.next_serve_time {
                    state.is_reading_proof = true;
                    effects.spawn(create_read_job(peer, max_height));
                }
            }
            FinalityMessage::Proof(proof) => {
                state.proof = proof.map(|boxed| *boxed);
                self.catch_up.record_reply(effects.now, peer);
            }
        }
        self.verify_next_certificate(effects, view);
    }

    /// Processes the result of a verification or a disk read.
    pub fn handle_job_result(
        &mut self,
        effects: &mut Effects,
        view: &ChainView,
        result: FinalityJobResult,
    ) {
        match result {
            FinalityJobResult::Verified {
                certificate,
                result,
            } => {
                let sender = self.verifying_peer.take();
                match (result, sender) {
                    (Ok(()), _) => self.handle_certificate(effects, view, &certificate),
                    (Err(error), Some(peer)) if self.peers.remove(&peer).is_some() => {
                        effects.report_violation(
                            peer,
                            format_args!("invalid checkpoint certificate: {error}"),
                        );
                    }
                    (Err(_), _) => {}
                }
            }
            FinalityJobResult::ProofRead { peer, proof } => {
                if let Some(state) = self.peers.get_mut(&peer) {
                    state.is_reading_proof = false;
                    state.next_serve_time = effects.now + MIN_SERVE_INTERVAL;
                    effects.send(peer, Priority::Vote, FinalityMessage::Proof(proof));
                }
            }
        }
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
        let mut proofs = self.newest_proofs().clone();
        let records = proofs.apply_certificate(certificate);
        if proofs == *self.newest_proofs() {
            return;
        }
        if proofs.state.nomination != self.newest_proofs().state.nomination {
            self.rounds.check_nomination(effects.now, view, certificate);
        }
        let mut recorded = proofs.clone();
        for certificate in &self.recorded {
            recorded.apply_certificate(certificate);
        }
        effects.emit(Output::WriteSigningRecord(SigningRecord {
            certificates: recorded.list_certificates(),
            cool_down_end_round: self.rounds.cool_down_end_round,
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
        for &peer in self.peers.keys() {
            self.durable.send_status(effects, peer);
        }
    }

    /// Votes in the current round and fetches missing certificates. `keys` is `None` for a relay
    /// and while the node is not synced. `unexecuted_slots` has the slot of each adopted block
    /// after `view`.
    pub fn handle_tick(
        &mut self,
        effects: &mut Effects,
        view: &ChainView,
        unexecuted_slots: &[Slot],
        votes: &mut VotePool,
        keys: Option<&PoolKeys>,
    ) {
        // A vote from a source that is about to be superseded would be wasted.
        if self.unwritten.is_empty() {
            let state = &self.durable.state;
            self.rounds
                .handle_tick(effects, state, view, unexecuted_slots, votes, keys);
            let (mut recorded, max_index) = (self.recorded.iter(), get_max_snapshot_index(view));
            if let Some(certificate) =
                recorded.find(|proof| proof.link.target.snapshot_index <= max_index)
            {
                self.handle_certificate(effects, view, &certificate.clone());
            }
        }
        self.verify_next_certificate(effects, view);
        self.request_older_proof(effects, view);
    }

    fn request_older_proof(&mut self, effects: &mut Effects, view: &ChainView) {
        let is_unverifiable = |certificate: &CheckpointCertificate| {
            self.durable.is_advanced_by(&certificate.link)
                && get_committee(view, &certificate.link).is_none()
        };
        let needs_older_proof = self.finalized().height > view.tip().height
            && view.unconfirmed.len() >= MAX_CATCH_UP_BLOCK_COUNT;
        let proved_height = if needs_older_proof {
            self.durable
                .older_finalized
                .height
                .max(view.confirmed.height)
        } else {
            self.finalized().height
        };
        let missing_height = self
            .get_missing_height()
            .filter(|&height| height < self.finalized().height);
        let peers = self.peers.iter().filter(|(_, peer)| {
            missing_height.is_some() || needs_older_proof || peer.iter_status().any(is_unverifiable)
        });
        let requests = peers.filter_map(|(id, peer)| {
            let height = find_max_provable_height(view, peer.proof.as_ref());
            Some((
                *id,
                missing_height.or((height > proved_height).then_some(height))?,
            ))
        });
        self.catch_up.request_proof(effects, requests);
    }

    /// Appends this component's gauges.
    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend([
            Metric::new(
                "justified_round",
                "Round of the newest justified checkpoint",
                self.justified().round,
            ),
            Metric::new(
                "justified_height",
                "Height of the newest justified checkpoint",
                self.justified().height,
            ),
            Metric::new(
                "finalized_height",
                "Height of the newest finalized checkpoint",
                self.finalized().height,
            ),
            Metric::new(
                "cool_down_end_round",
                "Round before which the pool nominates no block, because a certificate was withheld",
                self.rounds.cool_down_end_round,
            ),
        ]);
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

    /// Verifies one new certificate whose committee is known, from the longest-connected peer that
    /// has one.
    fn verify_next_certificate(&mut self, effects: &mut Effects, view: &ChainView) {
        if self.verifying_peer.is_some() {
            return;
        }
        let proofs = self.newest_proofs();
        let is_useful = |link: &CheckpointLink| {
            let unconfirmed_heights = view.confirmed.height + 1..=view.tip().height;
            proofs.is_advanced_by(link)
                || self.is_demanded(link)
                || proofs.is_older_proof(link) && unconfirmed_heights.contains(&link.source.height)
        };
        let candidate = self.peers.iter().find_map(|(id, peer)| {
            let certificates = peer.iter_status().chain(&peer.proof);
            certificates
                .filter(|certificate| is_useful(&certificate.link))
                .find_map(|certificate| {
                    Some((
                        *id,
                        get_committee(view, &certificate.link)?,
                        Box::new(certificate.clone()),
                    ))
                })
        });
        let Some((peer, committee, certificate)) = candidate else {
            return;
        };
        self.verifying_peer = Some(peer);
        let genesis_hash = self.config.genesis_hash;
        let key = codec::encode(&(genesis_hash, &certificate));
        let job = Job::new(
            "verify_checkpoint",
            JobClass::Lane,
            cost::VERIFY_CERTIFICATE,
            move |_| {
                let result = certificate.verify(&genesis_hash, &committee).map(drop);
                FinalityJobResult::Verified {
                    certificate,
                    result,
                }
            },
        );
        effects.spawn(job.with_key(&[&key]));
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

fn create_read_job(peer: PeerId, max_height: Height) -> Job {
    Job::new(
        "read_finality_proof",
        JobClass::Background,
        cost::READ_RECORD,
        move |context| {
            let proof = context.store.get_finality_proof(max_height).map(Box::new);
            FinalityJobResult::ProofRead { peer, proof }
        },
    )
}
