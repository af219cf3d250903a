//! Serves the links, the epoch proofs and the certificates with which peers authenticate a snapshot.

use std::{collections::BTreeMap, sync::Arc};

use surge_consensus::{BlockLink, Height};
use surge_core::{ChainView, JobPriority, PeerId, Priority, Store, TokenBucket, cost};
use surge_crypto::Hash32;

use super::message::{MAX_LINK_COUNT, PROOF_PART_BYTES, ProofPart};
use super::{SyncJobResult, SyncMessage};
use crate::{Effects, Job};

/// The usual size of a link, which is charged before the link is read.
pub(super) const LINK_BYTES: u64 = 1_000;
/// Each peer gets one in this many bytes of the uplink, even while that is busy.
const OWN_SHARE_DIVISOR: u64 = 64;
/// All peers together get one in this many beyond that, after all other data.
const SHARED_DIVISOR: u64 = 3;
/// Suffices for the links of a ten-minute outage.
const BURST_BYTES: u64 = 512_000;

#[derive(Debug)]
pub(super) struct SyncServer {
    link_bytes_per_s: u64,
    allowances: BTreeMap<PeerId, TokenBucket>,
    shared_allowance: TokenBucket,
}

impl SyncServer {
    pub fn new(link_bytes_per_s: u64) -> Self {
        Self {
            link_bytes_per_s,
            allowances: BTreeMap::new(),
            shared_allowance: TokenBucket::new(link_bytes_per_s / SHARED_DIVISOR, BURST_BYTES),
        }
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.allowances.remove(&peer);
    }

    /// Spawns the job that answers `request`, or refuses it if the peer has used its allowance.
    pub fn serve_request(
        &mut self,
        effects: &mut Effects,
        view: &Arc<ChainView>,
        peer: PeerId,
        request: SyncMessage,
    ) {
        let byte_count = match request {
            SyncMessage::GetLinks { count, .. } => count.min(MAX_LINK_COUNT) * LINK_BYTES,
            SyncMessage::GetEpochProof { .. } => PROOF_PART_BYTES as u64,
            _ => 0,
        } + LINK_BYTES;
        let Some(priority) = self.charge_request(effects, peer, byte_count) else {
            return refuse_request(effects, peer, request);
        };
        let (view, cost) = (
            view.clone(),
            cost::READ_RECORD * (byte_count / LINK_BYTES) as u32,
        );
        effects.spawn(Job::new(
            "read_skipped_history",
            JobPriority::History,
            cost,
            move |context| {
                SyncJobResult::ReplyRead(peer, priority, read_reply(context.store, &view, request))
            },
        ));
    }

    fn charge_request(
        &mut self,
        effects: &Effects,
        peer: PeerId,
        byte_count: u64,
    ) -> Option<Priority> {
        let rate = self.link_bytes_per_s / OWN_SHARE_DIVISOR;
        let own = (self.allowances.entry(peer)).or_insert(TokenBucket::new(rate, BURST_BYTES));
        let is_uplink_free = effects.uplink_queue_bytes < self.link_bytes_per_s / 4;
        if own.try_take(effects.now, byte_count) {
            Some(Priority::Certified)
        } else {
            (is_uplink_free && self.shared_allowance.try_take(effects.now, byte_count))
                .then_some(Priority::History)
        }
    }
}

/// Lets the peer ask another node without waiting for a timeout. A refusal is no larger than its request.
fn refuse_request(effects: &mut Effects, peer: PeerId, request: SyncMessage) {
    let refusal = match request {
        SyncMessage::GetLinks {
            target, max_height, ..
        } => SyncMessage::Links {
            target,
            max_height,
            links: Vec::new(),
        },
        SyncMessage::GetEpochProof { snapshot_index, .. } => SyncMessage::EpochProof {
            snapshot_index,
            part: None,
        },
        _ => return,
    };
    if effects.uplink_queue_bytes < effects.limits.base.link_bytes_per_s {
        effects.send(peer, Priority::Certified, refusal);
    }
}

/// A read error counts as an absence, because the peer then asks another node.
pub fn read_reply(
    store: &dyn Store,
    view: &ChainView,
    request: SyncMessage,
) -> Option<SyncMessage> {
    match request {
        SyncMessage::GetLinks {
            target,
            max_height,
            count,
        } => {
            let has_target = read_link(store, view, target.height)
                .is_some_and(|link| link.header.hash() == target.hash);
            let heights = (1..=max_height)
                .rev()
                .take(count.min(MAX_LINK_COUNT) as usize);
            let links = (has_target && max_height <= target.height).then(|| {
                heights
                    .map(|height| read_link(store, view, height))
                    .collect()
            });
            Some(SyncMessage::Links {
                target,
                max_height,
                links: links.flatten().unwrap_or_default(),
            })
        }
        SyncMessage::GetEpochProof {
            snapshot_index,
            offset,
        } => {
            // The store may have later proofs that no import has followed.
            let is_confirmed = snapshot_index <= view.confirmed.praos.context().snapshot_index;
            let proof = (store.get_epoch_proof(snapshot_index).ok().flatten())
                .filter(|proof| is_confirmed && offset <= proof.len());
            let part = proof.map(|proof| ProofPart {
                hash: Hash32::digest(&proof),
                offset,
                bytes: proof.slice(offset..proof.len().min(offset + PROOF_PART_BYTES)),
            });
            Some(SyncMessage::EpochProof {
                snapshot_index,
                part,
            })
        }
        SyncMessage::GetCertificate(height) => {
            let certificate = store.get_finality_proof(height).ok()??;
            (certificate.link.source.height == height)
                .then(|| SyncMessage::Certificate(certificate.into()))
        }
        _ => None,
    }
}

fn read_link(store: &dyn Store, view: &ChainView, height: Height) -> Option<BlockLink> {
    match view.get_block(height) {
        Some(block) => BlockLink::from_block(block),
        // The store may be ahead of the view.
        None if height > view.confirmed.height => None,
        None => store.get_confirmed_block(height).ok()??.to_link(),
    }
}
