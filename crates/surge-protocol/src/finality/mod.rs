//! Runs the checkpoint rounds and keeps the newest justified and finalized checkpoints.
//!
//! Certificates come from the node's own [`VotePool`] or from peers, which send their newest ones
//! on every change. A certificate is verified against a committee that the confirmed block
//! determines, then stored, and only then used and relayed.

mod catch_up;
mod message;
mod proofs;
mod rounds;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use surge_consensus::{
    CertificateError, ChainConfig, Checkpoint, CheckpointCertificate, CheckpointLink, Committee,
    Height, PoolKeys, Timestamp,
};
use surge_crypto::codec;

pub use message::FinalityMessage;

use crate::votes::VotePool;
use crate::{
    ChainView, Effects, Job, JobClass, Metric, PeerId, Priority, RecoveredState, WriteTicket, cost,
};
use catch_up::{CatchUp, ProofLimit};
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
    /// The newest reply to a proof request.
    proof: Option<CheckpointCertificate>,
    is_reading_proof: bool,
    next_serve_time: Timestamp,
}

impl Peer {
    fn iter_status(&self) -> impl Iterator<Item = &CheckpointCertificate> {
        self.status.iter().flatten()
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
    rounds: Rounds,
    catch_up: CatchUp,
}

impl Finality {
    /// Restores the stored checkpoints. The pool signs for no round that began at or before
    /// `signing_floor`.
    pub fn new(
        config: Arc<ChainConfig>,
        recovered: &RecoveredState,
        signing_floor: Timestamp,
    ) -> Self {
        let mut durable = Proofs::new(config.genesis_hash);
        for certificate in recovered.finalized.iter().chain(&recovered.justified) {
            durable.apply_certificate(certificate);
        }
        Self {
            rounds: Rounds::new(config.get_round(signing_floor)),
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

    /// A finalized checkpoint below [`Self::finalized`], for a node that has not reached that block.
    pub fn older_finalized(&self) -> Checkpoint {
        self.durable.older_finalized
    }

    /// Whether a majority of peers, if there are any, have reported nothing newer than this node
    /// has stored. It can be false for a moment in every round, while a certificate spreads.
    pub fn is_caught_up(&self) -> bool {
        let statuses = self.peers.values().filter_map(|peer| peer.status.as_ref());
        let is_stored =
            |certificate: &CheckpointCertificate| !self.durable.is_advanced_by(&certificate.link);
        let matched_count = statuses
            .filter(|status| status.iter().all(is_stored))
            .count();
        self.peers.is_empty() || 2 * matched_count > self.peers.len()
    }

    /// Adds a mesh peer and sends it the newest certificates.
    pub fn add_peer(&mut self, effects: &mut Effects, peer: PeerId) {
        self.peers.insert(peer, Peer::default());
        effects.send(peer, Priority::Control, self.durable.to_status());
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
                state.status = Some(
                    finalized
                        .into_iter()
                        .chain(justified)
                        .map(|boxed| *boxed)
                        .collect(),
                );
            }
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
    pub fn handle_job_result(&mut self, effects: &mut Effects, result: FinalityJobResult) {
        match result {
            FinalityJobResult::Verified {
                certificate,
                result,
            } => {
                let sender = self.verifying_peer.take();
                match (result, sender) {
                    (Ok(()), _) => self.handle_certificate(effects, *certificate),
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
        certificate: CheckpointCertificate,
    ) {
        let mut proofs = self.newest_proofs().clone();
        let records = proofs.apply_certificate(&certificate);
        if !records.is_empty() {
            self.unwritten
                .push_back((effects.write_urgently(records), proofs));
        }
    }

    /// Adopts and relays the certificates that have become durable.
    pub fn handle_written(&mut self, effects: &mut Effects) {
        let written_count = self
            .unwritten
            .partition_point(|(ticket, _)| *ticket <= effects.written_ticket);
        let Some((_, proofs)) = self.unwritten.drain(..written_count).next_back() else {
            return;
        };
        self.durable = proofs;
        for &peer in self.peers.keys() {
            effects.send(peer, Priority::Control, self.durable.to_status());
        }
    }

    /// Votes in the current round and fetches missing certificates. `keys` is `None` for a relay
    /// and while the node is not synced.
    pub fn handle_tick(
        &mut self,
        effects: &mut Effects,
        view: &ChainView,
        votes: &mut VotePool,
        keys: Option<&PoolKeys>,
    ) {
        // A vote from a source that is about to be superseded would be wasted.
        if self.unwritten.is_empty() {
            self.rounds.handle_tick(
                effects,
                &self.config,
                self.durable.state.justified,
                view,
                votes,
                keys,
            );
        }
        self.verify_next_certificate(effects, view);
        let is_unverifiable = |certificate: &CheckpointCertificate| {
            self.durable.is_advanced_by(&certificate.link)
                && get_committee(view, certificate).is_none()
        };
        let needs_older_proof = self.finalized().height > view.tip().height
            && view.unconfirmed.len() >= MAX_CATCH_UP_BLOCK_COUNT;
        let proved_height = if needs_older_proof {
            self.older_finalized().height.max(view.confirmed.height)
        } else {
            self.finalized().height
        };
        let peers_ahead = self
            .peers
            .iter()
            .filter(|(_, peer)| needs_older_proof || peer.iter_status().any(is_unverifiable));
        let limits = peers_ahead.map(|(id, peer)| (*id, peer.proof.as_ref().map(ProofLimit::from)));
        self.catch_up
            .request_proof(effects, view, proved_height, limits);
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
        ]);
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
                || proofs.is_older_proof(link) && unconfirmed_heights.contains(&link.source.height)
        };
        let candidate = self.peers.iter().find_map(|(id, peer)| {
            let certificates = peer.iter_status().chain(&peer.proof);
            certificates
                .filter(|certificate| is_useful(&certificate.link))
                .find_map(|certificate| {
                    Some((
                        *id,
                        get_committee(view, certificate)?,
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

fn get_committee(view: &ChainView, certificate: &CheckpointCertificate) -> Option<Arc<Committee>> {
    view.confirmed
        .praos
        .get_committee(certificate.link.target.snapshot_index)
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
