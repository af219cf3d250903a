//! Brings a node that is behind to its peers' tip, and decides what it may sign and answer.
//!
//! [`status`] decides whether its chain is current, and [`surge_core::Readiness`] what its problems permit. A
//! node that would replay for too long uses [`snapshot`] sync instead, and [`backfill`] then fetches
//! the transaction data that it went without. If it is epochs behind, [`committees`] authenticates the
//! snapshot, and [`history`] may fetch the [`links`] of the skipped blocks later.

mod backfill;
mod committees;
mod evidence_age;
mod history;
mod links;
mod message;
mod proof_download;
mod server;
mod skipped_commits;
mod snapshot;
mod sources;
mod status;

use std::{collections::BTreeMap, sync::Arc};

use surge_consensus::{CertificateError, ChainConfig, Checkpoint, CheckpointCertificate, Height};
use surge_crypto::Hash32;
use surge_ledger::PoolId;

pub use self::message::{MAX_LINK_COUNT, ProofPart, SyncMessage};
pub use self::server::read_reply;
use surge_core::{
    ChainView, ConfirmedBlock, Metric, NodeSettings, PeerId, PeerInfo, Priority, Problem,
    RecoveredState,
};

use self::{
    backfill::Backfill,
    evidence_age::EvidenceAge,
    history::{HistoryJobResult, HistorySync},
    links::LinkJobResult,
    proof_download::ReceivedProof,
    server::SyncServer,
    skipped_commits::CommitVerdict,
    snapshot::SnapshotSync,
    status::{Backlog, SyncStatus},
};
use crate::{
    Effects,
    chain::{Chain, ChainMessage},
    clock::Clock,
    finality::Finality,
};

/// The result of a job of this component.
#[derive(Clone, Debug)]
pub enum SyncJobResult {
    ReplyRead(PeerId, Priority, Option<SyncMessage>),
    /// The id of a download of links, and the result of its job.
    Links(u64, LinkJobResult),
    /// The id of the transfer of an epoch proof, and that proof.
    ProofVerified(u64, Result<Box<ReceivedProof>, String>),
    /// The sender of the certificate of an offer, and the hash of the validator set that checked it.
    CertificateVerified(
        PeerId,
        Hash32,
        Result<Box<CheckpointCertificate>, CertificateError>,
    ),
    History(Box<HistoryJobResult>),
    /// The highest executed block that a stored certificate finalizes.
    StoredProofRead(Option<Checkpoint>),
    BackfillBlockRead(Option<ConfirmedBlock>),
    DamagedBlockRead(Option<ConfirmedBlock>),
    SkippedCommitsVerified(Height, CommitVerdict),
}

#[derive(Debug)]
struct Peer {
    is_outbound: bool,
}

#[derive(Debug)]
pub(crate) struct Synchronizer {
    peers: BTreeMap<PeerId, Peer>,
    status: SyncStatus,
    evidence_age: EvidenceAge,
    /// Whether any peer since the start has claimed a time at which the genesis is no evidence, or has
    /// forwarded such a claim.
    is_genesis_refuted: bool,
    server: SyncServer,
    fetches_history: bool,
    pub snapshot: SnapshotSync,
    pub history: HistorySync,
    pub backfill: Backfill,
}

impl Synchronizer {
    pub fn new(
        effects: &Effects,
        config: Arc<ChainConfig>,
        settings: &NodeSettings,
        pool_id: Option<PoolId>,
        recovered: &RecoveredState,
        view: Arc<ChainView>,
    ) -> Self {
        Self {
            peers: BTreeMap::new(),
            status: SyncStatus::new(config.clone(), pool_id, effects.now),
            evidence_age: EvidenceAge::new(config.start_time),
            is_genesis_refuted: false,
            server: SyncServer::new(settings.link_bytes_per_s),
            fetches_history: settings.fetches_history,
            history: HistorySync::new(config.clone(), recovered.unlinked_history.clone()),
            snapshot: SnapshotSync::new(config.clone(), settings, &view),
            backfill: Backfill::new(config, view, recovered, settings.fetches_history),
        }
    }

    /// Returns why the node's chain is not current, if so.
    pub fn get_problem(&self) -> Option<Problem> {
        self.status.problem.clone()
    }

    pub fn add_peer(&mut self, effects: &mut Effects, peer: PeerId, info: &PeerInfo) {
        let state = Peer {
            is_outbound: info.is_outbound,
        };
        self.peers.insert(peer, state);
        self.forward_refutation(effects, peer);
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.peers.remove(&peer);
        self.server.remove_peer(peer);
        self.snapshot.committees.remove_peer(peer);
    }

    pub fn handle_message(
        &mut self,
        effects: &mut Effects,
        view: &Arc<ChainView>,
        peer: PeerId,
        message: SyncMessage,
    ) {
        match message {
            SyncMessage::GetOutcomes { .. } | SyncMessage::Outcomes { .. } => {}
            SyncMessage::GetLinks { .. }
            | SyncMessage::GetEpochProof { .. }
            | SyncMessage::GetCertificate(_) => {
                self.server.serve_request(effects, view, peer, message)
            }
            SyncMessage::Links {
                target,
                max_height,
                links,
            } => {
                let background = self.history.links.as_mut().map(|(download, _)| download);
                for download in self
                    .snapshot
                    .get_link_download()
                    .into_iter()
                    .chain(background)
                {
                    download.handle_links(effects, peer, target, max_height, &links);
                }
            }
            SyncMessage::EpochProof {
                snapshot_index,
                part,
            } => {
                for download in [
                    &mut self.snapshot.committees.download,
                    &mut self.history.proofs,
                ] {
                    download.handle_part(effects, peer, snapshot_index, part.as_ref());
                }
            }
            SyncMessage::Certificate(certificate) => self
                .snapshot
                .committees
                .handle_certificate(peer, certificate),
        }
    }

    /// Fetches the skipped history once the node has caught up.
    pub fn advance_history(&mut self, effects: &mut Effects, chain: &Chain) {
        if self.fetches_history && effects.readiness.may_report_chain() {
            self.history.handle_tick(effects, chain);
        }
        self.backfill.handle_tick(effects, &self.history);
    }

    pub fn handle_job_result(
        &mut self,
        effects: &mut Effects,
        chain: &Chain,
        result: SyncJobResult,
    ) {
        let committees = &mut self.snapshot.committees;
        match result {
            SyncJobResult::ReplyRead(peer, priority, Some(reply)) => {
                effects.send(peer, priority, reply)
            }
            SyncJobResult::ReplyRead(.., None) => {}
            SyncJobResult::Links(id, result) => {
                self.snapshot
                    .handle_link_result(effects, chain, id, &result);
                self.history.handle_link_result(effects, id, &result);
            }
            SyncJobResult::ProofVerified(id, result) => {
                if let Some((peer, proof)) = committees
                    .download
                    .handle_verification(effects, id, &result)
                {
                    committees.handle_proof(effects, peer, proof);
                } else if let Some((peer, proof)) = self
                    .history
                    .proofs
                    .handle_verification(effects, id, &result)
                {
                    self.history.handle_proof(effects, peer, proof);
                }
            }
            SyncJobResult::CertificateVerified(peer, hash, result) => {
                committees.handle_verification(effects, peer, hash, result)
            }
            SyncJobResult::StoredProofRead(source) => {
                self.snapshot.handle_stored_proof(chain, source)
            }
            SyncJobResult::History(result) => self.history.handle_job_result(effects, *result),
            SyncJobResult::BackfillBlockRead(block) => self.backfill.handle_stored_block(block),
            SyncJobResult::SkippedCommitsVerified(height, verdict) => {
                self.backfill.handle_verdict(effects, height, verdict)
            }
            SyncJobResult::DamagedBlockRead(block) => self.backfill.start_repair(effects, block),
        }
    }

    /// Returns whether a majority of stake has recently voted for the chain. The first call with new
    /// evidence starts its monotonic age, so it must precede any suspension.
    pub fn check_evidence(
        &mut self,
        effects: &mut Effects,
        finality: &Finality,
        clock: &Clock,
    ) -> bool {
        finality.get_evidence_time().is_some_and(|time| {
            let age =
                (self.evidence_age).measure_age(time, effects.now, clock.get_monotonic_time());
            let lifetime = effects.limits.sync.evidence_lifetime;
            // No pool has signed the genesis, and its stake may not cover any peer. It is recent only
            // by the local clock, so the claim of one peer refutes it.
            let is_genesis = time == self.evidence_age.genesis_time;
            if is_genesis
                && (clock.find_latest_peer_time()).max(finality.find_newest_claimed_time())
                    >= Some(time + lifetime)
            {
                self.refute_genesis(effects);
            }
            age + clock.get_suspected_lag() < lifetime && !(is_genesis && self.is_genesis_refuted)
        })
    }

    /// Stops counting the genesis as evidence, and tells each peer once.
    pub fn refute_genesis(&mut self, effects: &mut Effects) {
        if !std::mem::replace(&mut self.is_genesis_refuted, true) {
            for &peer in self.peers.keys() {
                self.forward_refutation(effects, peer);
            }
        }
    }

    /// Sends nothing once the reports of this node's clock refute the genesis.
    fn forward_refutation(&self, effects: &mut Effects, peer: PeerId) {
        let expiry_time = self.evidence_age.genesis_time + effects.limits.sync.evidence_lifetime;
        if self.is_genesis_refuted && effects.now < expiry_time {
            effects.send(peer, Priority::Control, ChainMessage::GenesisRefuted);
        }
    }

    /// `has_overdue_eb` tells whether an old certified EB awaits validation.
    pub fn update_status(
        &mut self,
        effects: &mut Effects,
        chain: &Chain,
        finality: &Finality,
        clock: &Clock,
        has_overdue_eb: bool,
    ) {
        let has_evidence = self.check_evidence(effects, finality, clock);
        self.status.update_problem(
            effects,
            &self.peers,
            chain,
            finality,
            has_evidence,
            Backlog {
                has_overdue_eb,
                proved_height: self.snapshot.committees.get_proved_height(),
            },
        );
    }

    /// Distrusts everything that the node learned before it was suspended.
    pub fn handle_resume(&mut self, effects: &Effects) {
        self.status.handle_resume(effects.now);
    }

    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        self.snapshot.collect_metrics(metrics);
        self.backfill.collect_metrics(metrics);
    }
}
