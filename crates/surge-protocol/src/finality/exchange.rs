//! Exchanges checkpoint certificates with peers, and verifies theirs.

use std::collections::BTreeMap;

use surge_consensus::{CertificateError, CheckpointCertificate, CheckpointLink, Height, Timestamp};
use surge_core::{ChainView, JobPriority, PeerId, Priority, cost, limits::sync::REQUEST_INTERVAL};
use surge_crypto::codec;

use super::{
    Finality, FinalityMessage,
    catch_up::{ProofSearch, find_max_provable_height},
    get_committee, get_max_snapshot_index,
    history_filter::is_in_view,
};
use crate::{Effects, Job};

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
pub(super) struct Peer {
    /// The certificates of the newest status, at most two. `None` until a status arrives.
    status: Option<Vec<CheckpointCertificate>>,
    nomination: Option<CheckpointCertificate>,
    /// The newest reply to a proof request.
    proof: Option<CheckpointCertificate>,
    proof_search: ProofSearch,
    is_reading_proof: bool,
    next_serve_time: Timestamp,
}

impl Peer {
    fn iter_status(&self) -> impl Iterator<Item = &CheckpointCertificate> {
        self.status.iter().flatten().chain(&self.nomination)
    }

    pub fn iter_certificates(&self) -> impl Iterator<Item = &CheckpointCertificate> {
        self.iter_status().chain(&self.proof)
    }
}

impl Finality {
    /// Whether `peer` has reported a certificate that this node has not stored. `None` until it
    /// reports. It can be true for a moment in every round, while a certificate spreads.
    pub fn is_peer_ahead(&self, view: &ChainView, peer: PeerId) -> Option<bool> {
        let mut status = self.peers.get(&peer)?.status.as_ref()?.iter();
        Some(status.any(|CheckpointCertificate { link, .. }| {
            self.durable.is_advanced_by(link) && !self.is_obsolete(view, link)
        }))
    }

    /// Returns the start of the newest round for which any peer claims a certificate.
    pub fn find_newest_claimed_time(&self) -> Option<Timestamp> {
        let certificates = self.peers.values().flat_map(Peer::iter_status);
        let round = certificates
            .map(|certificate| certificate.link.target.round)
            .max()?;
        Some(self.config.get_round_start(round))
    }

    /// Iterates over the unverified links of the peers' newest justified and finalized checkpoints.
    pub(crate) fn iter_claims(&self) -> impl Iterator<Item = (PeerId, CheckpointLink)> {
        self.peers.iter().flat_map(|(&id, peer)| {
            (peer.status.iter().flatten()).map(move |certificate| (id, certificate.link))
        })
    }

    /// Adds a mesh peer and sends it the newest certificates.
    pub fn add_peer(&mut self, effects: &mut Effects, peer: PeerId) {
        self.peers.insert(peer, Peer::default());
        self.durable.send_status(effects, peer);
    }

    /// Drops all state of `peer`.
    pub fn remove_peer(&mut self, peer: PeerId) {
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
                    let era_height = self.config.get_era_checkpoint().height;
                    effects.spawn(create_read_job(peer, era_height, max_height));
                }
            }
            FinalityMessage::Proof(proof) => {
                state.proof = proof.map(|boxed| *boxed);
                (state.proof_search).record_reply(effects.now, state.proof.as_ref());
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
                    // Another certificate may have ruled it out during the verification.
                    (Ok(()), _) if !self.is_useful(view, &certificate.link) => {}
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
                    // A peer is served at twice an honest one's rate at most.
                    state.next_serve_time = effects.now + REQUEST_INTERVAL / 2;
                    effects.send(peer, Priority::Vote, FinalityMessage::Proof(proof));
                }
            }
        }
    }

    /// `is_chain_executed` tells whether `view` ends at the adopted tip.
    pub(super) fn request_older_proof(
        &mut self,
        effects: &mut Effects,
        view: &ChainView,
        is_chain_executed: bool,
    ) {
        let is_unverifiable = |CheckpointCertificate { link, .. }: &CheckpointCertificate| {
            self.durable.is_advanced_by(link)
                && !self.is_obsolete(view, link)
                && (get_committee(view, link).is_none() || self.is_unlinked(view, link.target))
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
        // Otherwise the node has blocks to fetch or execute, or every peer's chain extends its own.
        let may_be_on_dead_fork = is_chain_executed
            && missing_height.is_none()
            && is_in_view(view, self.finalized())
            && self.finalized().height < view.tip().height;
        let search_heights = BTreeMap::from_iter(self.peers.iter().filter_map(|(id, peer)| {
            let certificates = peer.iter_status().filter(|certificate| {
                may_be_on_dead_fork
                    && certificate.link.target.snapshot_index > get_max_snapshot_index(view)
                    && is_unverifiable(certificate)
            });
            let heights = certificates.map(|certificate| certificate.link.source.height);
            Some((*id, proved_height + 1..heights.max()?.saturating_add(1)))
        }));
        let peers = (self.peers.iter()).filter(|(id, _)| !search_heights.contains_key(id));
        let peers = peers.filter(|(_, peer)| {
            missing_height.is_some() || needs_older_proof || peer.iter_status().any(is_unverifiable)
        });
        let requests = peers.filter_map(|(id, peer)| {
            let height = find_max_provable_height(view, peer.proof.as_ref());
            Some((
                *id,
                missing_height.or((height > proved_height).then_some(height))?,
            ))
        });
        let requests = Vec::from_iter(requests);
        self.catch_up.request_proof(effects, requests.into_iter());
        for (id, heights) in search_heights {
            if let Some(peer) = self.peers.get_mut(&id) {
                (peer.proof_search).request_proof(effects, view, id, peer.proof.as_ref(), heights);
            }
        }
    }

    fn is_useful(&self, view: &ChainView, link: &CheckpointLink) -> bool {
        let proofs = self.newest_proofs();
        proofs.is_advanced_by(link) && !self.is_obsolete(view, link)
            || self.is_demanded(link)
            || proofs.is_older_proof(link)
                && link.source.height > view.confirmed.height
                && is_in_view(view, link.source)
    }

    /// Verifies one new certificate whose committee is known, from the longest-connected peer that
    /// has one.
    pub(super) fn verify_next_certificate(&mut self, effects: &mut Effects, view: &ChainView) {
        if self.verifying_peer.is_some() {
            return;
        }
        let candidate = self.peers.iter().find_map(|(id, peer)| {
            peer.iter_certificates()
                .filter(|CheckpointCertificate { link, .. }| {
                    self.is_useful(view, link) && !self.is_unlinked(view, link.target)
                })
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
        let era_id = self.config.get_era_id();
        let key = codec::encode(&(era_id, &certificate));
        let job = Job::new(
            "verify_checkpoint",
            JobPriority::Checkpoint,
            cost::VERIFY_CERTIFICATE,
            move |_| {
                let result = certificate.verify(&era_id, &committee).map(drop);
                FinalityJobResult::Verified {
                    certificate,
                    result,
                }
            },
        );
        effects.spawn(job.with_key(&[&key]));
    }
}

/// A stored proof up to `era_height` is of an earlier era, so no peer could verify it.
fn create_read_job(peer: PeerId, era_height: Height, max_height: Height) -> Job {
    Job::new(
        "read_finality_proof",
        JobPriority::History,
        cost::READ_RECORD,
        move |context| {
            // The peer repeats a request that yields no proof.
            let proof = context.store.get_finality_proof(max_height);
            let proof = (proof.ok().flatten().map(Box::new))
                .filter(|proof| proof.link.source.height > era_height);
            FinalityJobResult::ProofRead { peer, proof }
        },
    )
}
