//! Follows the certificates from committee to committee, for a node that is epochs behind, and so
//! finds out which of the offered snapshots are finalized.
//!
//! Earlier releases kept no epoch proofs, and headers before protocol version 5 name no committee.
//! A node replays those epochs, or starts from a later checkpoint and never gets their
//! transactions. It also replays up to a restart block, unless its trusted checkpoint is later.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use rand::seq::IteratorRandom;
use surge_consensus::{
    AppliedBlock, CertificateError, ChainConfig, CheckpointCertificate, CheckpointLink, Committee,
    CommitteeAnchor, Header, Height, Timestamp, verify_issuer,
};
use surge_core::{
    ChainPoint, ChainView, JobPriority, NodeSettings, PeerId, Priority, WriteTicket, cost,
};
use surge_crypto::Hash32;
use surge_ledger::Slot;

use super::links::HeaderVerifier;
use super::proof_download::{ProofDownload, ReceivedProof};
use super::{SyncJobResult, SyncMessage};
use crate::{Effects, Job, diffusion::Diffusion, finality::Finality};

/// The voting keys of a block that is at most this old are assumed to be secret still.
const MAX_ANCHOR_AGE: Duration = Duration::from_hours(14 * 24);
/// The newest committees, and finalized blocks, that stay in memory. Peers offer only recent blocks.
const RETAINED_COUNT: usize = 16;
const CERTIFICATE_INTERVAL: Duration = Duration::from_millis(500);
/// If the justified checkpoint is more rounds old, no later one can be expected to finalize it.
pub(super) const MAX_CHECKPOINT_AGE_ROUNDS: u64 = 2;

/// The block from whose committees the node follows certificates.
#[derive(Clone, Copy, Debug)]
struct Origin {
    height: Height,
    snapshot_index: u64,
    /// Of a trusted checkpoint, only the unverified slot of its epoch's proof, once that has arrived.
    slot: Option<Slot>,
}

/// The request for the certificate of a peer's offer.
#[derive(Debug, Default)]
struct Offer {
    next_request_time: Timestamp,
    requested_height: Option<Height>,
    /// The reply, until its committee is known.
    certificate: Option<Box<CheckpointCertificate>>,
}

#[derive(Debug)]
pub(super) struct CommitteeSync {
    config: Arc<ChainConfig>,
    trusted: Option<(ChainPoint, CommitteeAnchor)>,
    origin: Origin,
    /// The newest committees that are proved.
    anchor: CommitteeAnchor,
    /// The hash of each validator set from the origin's on.
    hashes: BTreeMap<u64, Hash32>,
    committees: BTreeMap<u64, Arc<Committee>>,
    /// The greatest height that a proof finalizes.
    proved_height: Height,
    /// The newest epoch among the proved ones whose headers cannot name the next committee.
    unattested_index: Option<u64>,
    pub download: ProofDownload,
    ticket: WriteTicket,
    offers: BTreeMap<PeerId, Offer>,
    /// The verified certificates of offered blocks.
    certificates: VecDeque<CheckpointCertificate>,
}

impl CommitteeSync {
    pub fn new(
        config: Arc<ChainConfig>,
        settings: &NodeSettings,
        confirmed: &AppliedBlock,
    ) -> Self {
        Self::from_anchor(
            config,
            settings.trusted_checkpoint.zip(settings.trusted_committees),
            confirmed,
        )
    }

    fn from_anchor(
        config: Arc<ChainConfig>,
        trusted: Option<(ChainPoint, CommitteeAnchor)>,
        confirmed: &AppliedBlock,
    ) -> Self {
        let trusted = trusted.filter(|(point, _)| point.height > confirmed.height);
        let (height, anchor, slot) = match trusted {
            Some((point, anchor)) => (point.height, anchor, None),
            None => (
                confirmed.height,
                CommitteeAnchor::from_block(confirmed),
                Some(confirmed.slot),
            ),
        };
        Self {
            download: ProofDownload::new(config.clone()),
            config,
            trusted,
            origin: Origin {
                height,
                snapshot_index: anchor.snapshot_index,
                slot,
            },
            anchor,
            hashes: (anchor.snapshot_index..).zip(anchor.hashes).collect(),
            committees: BTreeMap::new(),
            proved_height: 0,
            unattested_index: None,
            ticket: WriteTicket::default(),
            offers: BTreeMap::new(),
            certificates: VecDeque::new(),
        }
    }

    /// Forgets all proofs, because headers have contradicted one.
    pub fn reset(&mut self, confirmed: &AppliedBlock) {
        *self = Self::from_anchor(self.config.clone(), self.trusted, confirmed);
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.offers.remove(&peer);
    }

    /// Returns whether the node starts from a trusted checkpoint that it has yet to confirm.
    pub fn has_trusted_origin(&self) -> bool {
        self.trusted.is_some()
    }

    pub fn get_origin_index(&self) -> u64 {
        self.origin.snapshot_index
    }

    /// Returns whether certificates may lead from the origin to a snapshot. Only headers show that
    /// a restart statement has a quorum, so a node first executes or links its block.
    pub fn is_enabled(&self) -> bool {
        self.origin.height >= self.config.get_era_checkpoint().height
    }

    pub fn get_proved_height(&self) -> Height {
        self.proved_height
    }

    /// Returns whether a proof is of an epoch whose headers `view` cannot verify.
    pub fn is_beyond_horizon(&self, view: &ChainView) -> bool {
        self.anchor.snapshot_index > view.tip().praos.context().snapshot_index + 1
    }

    /// Follows the confirmed block, and fetches the next proof if a peer claims a committee that is unknown.
    pub fn handle_tick(&mut self, effects: &mut Effects, view: &ChainView, finality: &Finality) {
        let (confirmed, index) = (
            &view.confirmed,
            view.confirmed.praos.context().snapshot_index,
        );
        if confirmed.height > self.origin.height
            || self.has_trusted_origin() && confirmed.height == self.origin.height
        {
            let is_consistent =
                self.hashes.get(&(index + 1)).copied() == confirmed.praos.hash_next_validators();
            if !is_consistent {
                self.reset(confirmed);
            } else if index >= self.anchor.snapshot_index {
                self.anchor = CommitteeAnchor::from_block(confirmed);
            }
            self.trusted = None;
            self.origin = Origin {
                height: confirmed.height,
                snapshot_index: index,
                slot: Some(confirmed.slot),
            };
        }
        let next_index = self.anchor.snapshot_index + u64::from(self.origin.slot.is_some());
        let holders = finality.iter_claims().filter(|(_, link)| {
            link.source.snapshot_index >= next_index
                && (self.has_trusted_origin() || link.target.snapshot_index > index + 1)
        });
        let holders = Vec::from_iter(holders.map(|(peer, _)| peer));
        if self.is_enabled() && !holders.is_empty() {
            self.download
                .request_proof(effects, next_index, holders.into_iter());
        }
    }

    pub fn handle_proof(&mut self, effects: &mut Effects, peer: PeerId, proof: &ReceivedProof) {
        let epoch = &proof.epoch;
        let index = epoch.anchor.snapshot_index;
        if !self.anchor.leads_to(&epoch.anchor) {
            tracing::warn!(
                index,
                "a peer's epoch proof has another committee than trusted_checkpoint or the confirmed chain"
            );
            return self.download.avoid_peer(effects, peer);
        }
        self.anchor = epoch.anchor;
        self.origin.slot.get_or_insert(epoch.header.slot);
        self.hashes.extend((index..).zip(epoch.anchor.hashes));
        self.committees
            .insert(index, epoch.context.committee.clone());
        if self.committees.len() > RETAINED_COUNT {
            self.committees.pop_first();
        }
        self.proved_height = epoch.checkpoint.height;
        if !epoch.context.parameters.rules().has_validator_attestations {
            self.unattested_index = Some(index);
        }
        self.ticket = proof.write(effects);
    }

    /// Returns a block from `min_height` on that some peer claims to be final, or about to be.
    pub fn select_claimed_block(
        &self,
        effects: &mut Effects,
        finality: &Finality,
        min_height: Height,
    ) -> Option<ChainPoint> {
        let now = effects.now;
        let checkpoints = finality
            .iter_claims()
            .filter(|(_, link)| link.is_finalizing())
            .map(|(_, link)| {
                match self
                    .config
                    .has_round_ended(link.target.round, MAX_CHECKPOINT_AGE_ROUNDS, now)
                {
                    true => link.source,
                    false => link.target,
                }
            });
        let checkpoint = (checkpoints.filter(|checkpoint| checkpoint.height >= min_height))
            .choose(&mut effects.rng)?;
        Some(ChainPoint {
            height: checkpoint.height,
            hash: checkpoint.block,
        })
    }

    /// Requests and verifies the certificates of the offered blocks. Returns the finalized ones from
    /// `min_height` on whose committees the node can authenticate.
    pub fn list_finalized_offers(
        &mut self,
        effects: &mut Effects,
        view: &ChainView,
        diffusion: &Diffusion,
        min_height: Height,
    ) -> Vec<ChainPoint> {
        for (peer, point) in diffusion.iter_snapshot_offers() {
            if point.height >= min_height && self.find_certificate(point).is_none() {
                self.advance_offer(effects, view, peer, point.height);
            }
        }
        let is_usable = |CheckpointCertificate { link, .. }: &&CheckpointCertificate| {
            // The signers choose the round, so this only saves a download that `check_ages` would reject.
            let is_recent = effects
                .now
                .duration_since(self.config.get_round_start(link.target.round))
                <= MAX_ANCHOR_AGE;
            let is_attested = (self.unattested_index).is_none_or(|index| {
                index <= self.origin.snapshot_index
                    || link.source.snapshot_index <= self.origin.snapshot_index + 1
            });
            link.source.height >= min_height
                && self.ticket <= effects.written_ticket
                && (!self.is_origin_old(effects.now) || is_recent && is_attested)
        };
        let sources = self
            .certificates
            .iter()
            .filter(is_usable)
            .map(|certificate| certificate.link.source);
        sources
            .map(|source| ChainPoint {
                height: source.height,
                hash: source.block,
            })
            .collect()
    }

    pub fn find_certificate(&self, point: ChainPoint) -> Option<&CheckpointCertificate> {
        (self.certificates.iter()).find(|CheckpointCertificate { link, .. }| {
            (link.source.height, link.source.block) == (point.height, point.hash)
        })
    }

    pub fn handle_certificate(&mut self, peer: PeerId, certificate: Box<CheckpointCertificate>) {
        let link = certificate.link;
        if let Some(offer) = self.offers.get_mut(&peer)
            && offer.requested_height.take() == Some(link.source.height)
            && link.is_finalizing()
            && link.source.state_hash.is_some()
        {
            offer.certificate = Some(certificate);
        }
    }

    /// The committee with `validators_hash` was used for `result`.
    pub fn handle_verification(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        validators_hash: Hash32,
        result: Result<Box<CheckpointCertificate>, CertificateError>,
    ) {
        match result {
            _ if !self.hashes.values().any(|hash| *hash == validators_hash) => {}
            Ok(certificate) => {
                self.certificates.push_front(*certificate);
                self.certificates.truncate(RETAINED_COUNT);
            }
            // The committee of an old origin's successor is not certain before the headers have attested it.
            Err(_) if self.has_trusted_origin() || self.is_origin_old(effects.now) => {}
            Err(error) => effects.report_violation(
                peer,
                format_args!("invalid checkpoint certificate: {error}"),
            ),
        }
    }

    /// Returns the verifier of the headers from `snapshot` down to the origin, unless that is a recent
    /// confirmed block. Fails if `snapshot` has other validator sets than the proofs, or if the signers of
    /// `link` are not its committee or the next one.
    pub fn create_header_verifier(
        &self,
        now: Timestamp,
        confirmed: &AppliedBlock,
        snapshot: &AppliedBlock,
        link: &CheckpointLink,
    ) -> Result<Option<HeaderVerifier>, String> {
        let (context, signer_index) = (snapshot.praos.context(), link.target.snapshot_index);
        let index = context.snapshot_index;
        if index < self.origin.snapshot_index
            || !(index..=index.saturating_add(1)).contains(&signer_index)
        {
            return Err(format!(
                "committee {signer_index} has signed a state with stake snapshot {index}"
            ));
        }
        let contexts = snapshot.anchors().iter().map(|anchor| &anchor.context);
        let mut known =
            contexts.filter(|context| context.snapshot_index >= self.origin.snapshot_index);
        if let Some(context) = known.find(|context| {
            self.hashes.get(&context.snapshot_index) != Some(&context.hash_validators())
        }) {
            return Err(format!(
                "its stake snapshot {} is not the one that the epoch proofs name",
                context.snapshot_index
            ));
        }
        if let Some(header) = &snapshot.header {
            verify_issuer(&self.config, context, header)
                .map_err(|error| format!("its header is invalid: {error}"))?;
        }
        let is_old = self.is_origin_old(now);
        Ok(
            (is_old || self.origin.height == 0 || self.has_trusted_origin()).then(|| {
                let contexts = [confirmed, snapshot].map(|block| block.praos.context().clone());
                HeaderVerifier::new(
                    self.config.clone(),
                    self.hashes.clone(),
                    self.origin.snapshot_index,
                    contexts,
                )
            }),
        )
    }

    /// Fails if a snapshot at `slot` would rest on old voting keys alone. `verifier` has verified every
    /// header down to `last_header`, which is the trusted block if that is the origin.
    pub fn check_ages(
        &self,
        now: Timestamp,
        slot: Slot,
        last_header: &Header,
        verifier: &HeaderVerifier,
    ) -> Result<(), String> {
        let origin_slot = self.origin.slot.filter(|_| !self.has_trusted_origin());
        if !self.is_old(now, origin_slot.unwrap_or(last_header.slot)) {
            Ok(())
        } else if self.is_old(now, slot) {
            Err(format!("its block is older than {MAX_ANCHOR_AGE:?}"))
        } else if verifier.lacks_attestation {
            Err(
                "no header of some epoch names the next committee; set a recent trusted_checkpoint"
                    .into(),
            )
        } else {
            Ok(())
        }
    }

    /// Only [`Self::check_ages`] is certain about a trusted checkpoint.
    fn is_origin_old(&self, now: Timestamp) -> bool {
        (self.origin.slot).is_none_or(|slot| self.is_old(now, slot))
    }

    fn is_old(&self, now: Timestamp, slot: Slot) -> bool {
        now.duration_since(self.config.get_slot_start(slot)) > MAX_ANCHOR_AGE
    }

    fn advance_offer(
        &mut self,
        effects: &mut Effects,
        view: &ChainView,
        peer: PeerId,
        height: Height,
    ) {
        let offer = self.offers.entry(peer).or_default();
        if let Some(index) =
            (offer.certificate.as_ref()).map(|certificate| certificate.link.target.snapshot_index)
            && let Some(&hash) = self.hashes.get(&index)
            && let Some(committee) = (self.committees.get(&index).cloned()).or_else(|| {
                (view.confirmed.praos.get_committee(index)).filter(|_| self.trusted.is_none())
            })
            && let Some(certificate) = offer.certificate.take()
        {
            let era_id = self.config.get_era_id();
            effects.spawn(Job::new(
                "verify_offer_certificate",
                JobPriority::History,
                cost::VERIFY_CERTIFICATE,
                move |_| {
                    let result = certificate.verify(&era_id, &committee).map(|_| certificate);
                    SyncJobResult::CertificateVerified(peer, hash, result)
                },
            ));
        } else if offer.next_request_time <= effects.now {
            (offer.next_request_time, offer.requested_height) =
                (effects.now + CERTIFICATE_INTERVAL, Some(height));
            effects.send(peer, Priority::Control, SyncMessage::GetCertificate(height));
        }
    }
}
