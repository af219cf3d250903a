//! Downloads the proof of one epoch from one peer at a time, and checks it against itself.

use std::sync::Arc;

use bytes::Bytes;
use rand::Rng;
use surge_consensus::{ChainConfig, EpochProof, ProvedEpoch, Timestamp};
use surge_core::{JobPriority, PeerId, Priority, Record, WriteTicket, cost};
use surge_crypto::{Hash32, codec};

use super::message::{PROOF_PART_BYTES, ProofPart};
use super::{SyncJobResult, SyncMessage, sources::Sources};
use crate::{Effects, Job};

/// Fits the stake snapshot of about 50,000 pools.
const MAX_PROOF_BYTES: usize = 16_000_000;

/// A proof that is valid if its committee is the true one.
#[derive(Clone, Debug)]
pub struct ReceivedProof {
    pub(super) epoch: ProvedEpoch,
    bytes: Bytes,
}

impl ReceivedProof {
    pub(super) fn write(&self, effects: &mut Effects) -> WriteTicket {
        let summary = Box::new((&*self.epoch.context).into());
        effects.write(vec![Record::Epoch(summary, self.bytes.clone())])
    }
}

#[derive(Debug)]
struct Transfer {
    /// Tells its job from others.
    id: u64,
    peer: PeerId,
    snapshot_index: u64,
    hash: Option<Hash32>,
    bytes: Vec<u8>,
    /// `None` once all bytes have arrived.
    deadline: Option<Timestamp>,
    /// When to repeat a request that the peer has refused.
    retry_time: Option<Timestamp>,
}

#[derive(Debug)]
pub(super) struct ProofDownload {
    config: Arc<ChainConfig>,
    sources: Sources,
    transfer: Option<Transfer>,
}

impl ProofDownload {
    pub fn new(config: Arc<ChainConfig>) -> Self {
        Self {
            config,
            sources: Sources::default(),
            transfer: None,
        }
    }

    /// Requests the proof with `snapshot_index` from one of `holders`, unless that is in progress.
    pub fn request_proof(
        &mut self,
        effects: &mut Effects,
        snapshot_index: u64,
        holders: impl Iterator<Item = PeerId>,
    ) {
        let now = effects.now;
        self.transfer
            .take_if(|transfer| transfer.snapshot_index != snapshot_index);
        if let Some(transfer) = (self.transfer)
            .take_if(|transfer| transfer.deadline.is_some_and(|deadline| deadline <= now))
        {
            self.sources.record_timeout(now, transfer.peer);
        }
        if let Some(transfer) = &mut self.transfer {
            if transfer.retry_time.take_if(|time| *time <= now).is_some() {
                transfer.request_part(effects);
            }
        } else if let Some(peer) = self.sources.select_peer(effects, holders) {
            let transfer = Transfer {
                id: effects.rng.random(),
                peer,
                snapshot_index,
                hash: None,
                bytes: Vec::new(),
                deadline: Some(now + compute_part_timeout(effects)),
                retry_time: None,
            };
            self.transfer.insert(transfer).request_part(effects);
        }
    }

    pub fn handle_part(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        snapshot_index: u64,
        part: Option<&ProofPart>,
    ) {
        let Some(transfer) = (self.transfer.as_mut()).filter(|transfer| {
            (transfer.peer, transfer.snapshot_index) == (peer, snapshot_index)
                && transfer.deadline.is_some()
                && part.is_none_or(|part| part.offset == transfer.bytes.len())
        }) else {
            return;
        };
        if part.is_none() && transfer.hash.is_some() {
            // The peer has the proof, but has used its allowance.
            return transfer.retry_time =
                Some(effects.now + surge_core::limits::sync::REQUEST_INTERVAL);
        }
        // A peer replaces a proof after its restart.
        let Some(part) = part.filter(|part| *transfer.hash.get_or_insert(part.hash) == part.hash)
        else {
            self.transfer = None;
            return self.sources.record_refusal(effects.now, peer);
        };
        transfer.bytes.extend_from_slice(&part.bytes);
        if part.bytes.len() == PROOF_PART_BYTES && transfer.bytes.len() < MAX_PROOF_BYTES {
            // A slow peer must not hold the download for long, so each part adds less than a timeout.
            let extension = 8 * effects
                .limits
                .base
                .compute_transfer_time(PROOF_PART_BYTES as u64);
            transfer.deadline = (transfer.deadline)
                .map(|deadline| deadline + extension.max(effects.request_timeout / 4));
            return transfer.request_part(effects);
        }
        transfer.deadline = None;
        let (id, config, bytes) = (
            transfer.id,
            self.config.clone(),
            Bytes::from(std::mem::take(&mut transfer.bytes)),
        );
        effects.spawn(Job::new(
            "verify_epoch_proof",
            JobPriority::History,
            10 * cost::VERIFY_CERTIFICATE,
            move |_| {
                SyncJobResult::ProofVerified(
                    id,
                    verify_proof(&config, snapshot_index, bytes).map(Box::new),
                )
            },
        ));
    }

    /// Returns a proof that this download has received, and its sender, which the caller must judge.
    pub fn handle_verification<'a>(
        &mut self,
        effects: &mut Effects,
        id: u64,
        result: &'a Result<Box<ReceivedProof>, String>,
    ) -> Option<(PeerId, &'a ReceivedProof)> {
        let peer = self.transfer.take_if(|transfer| transfer.id == id)?.peer;
        self.sources.record_success(peer);
        let proof = (result.as_deref()).inspect_err(|error| {
            effects.report_violation(peer, format_args!("sent an invalid epoch proof: {error}"))
        });
        Some((peer, proof.ok()?))
    }

    /// Avoids a peer whose proof is of another chain. It gets no ban, because the node's own anchor may be wrong.
    pub fn avoid_peer(&mut self, effects: &Effects, peer: PeerId) {
        self.sources.record_timeout(effects.now, peer);
    }
}

impl Transfer {
    fn request_part(&self, effects: &mut Effects) {
        let request = SyncMessage::GetEpochProof {
            snapshot_index: self.snapshot_index,
            offset: self.bytes.len(),
        };
        effects.send(self.peer, Priority::Control, request);
    }
}

fn compute_part_timeout(effects: &Effects) -> std::time::Duration {
    effects.request_timeout
        + 8 * effects
            .limits
            .base
            .compute_transfer_time(PROOF_PART_BYTES as u64)
}

fn verify_proof(
    config: &ChainConfig,
    expected_index: u64,
    bytes: Bytes,
) -> Result<ReceivedProof, String> {
    let proof: EpochProof = codec::decode(&bytes).map_err(|error| error.to_string())?;
    let epoch = proof.verify(config).map_err(|error| error.to_string())?;
    match epoch.anchor.snapshot_index {
        index if index == expected_index => Ok(ReceivedProof { epoch, bytes }),
        index => Err(format!(
            "its snapshot index is {index}; expected {expected_index}"
        )),
    }
}
