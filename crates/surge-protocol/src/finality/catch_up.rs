//! Requests old finality proofs for a node that cannot yet verify its peers' newest certificates.
//!
//! A node trusts only the committees that its confirmed block determines. Each proof confirms
//! blocks of a later epoch, which makes the next committee known.

use rand::seq::IteratorRandom;
use surge_consensus::{CheckpointCertificate, Height, Timestamp};

use super::{FinalityMessage, get_max_snapshot_index};
use crate::limits::sync::REQUEST_INTERVAL;
use crate::{ChainView, Effects, PeerId, Priority};

#[derive(Debug, Default)]
pub(super) struct CatchUp {
    next_request_time: Timestamp,
    awaited_peer: Option<PeerId>,
}

impl CatchUp {
    /// Sends one of `requests`, which pair a peer with a `max_height`, if a request is due.
    pub fn request_proof(
        &mut self,
        effects: &mut Effects,
        requests: impl Iterator<Item = (PeerId, Height)>,
    ) {
        if effects.now < self.next_request_time {
            return;
        }
        self.next_request_time = effects.now + REQUEST_INTERVAL;
        if let Some((peer, max_height)) = requests.choose(&mut effects.rng) {
            self.awaited_peer = Some(peer);
            self.next_request_time = effects.now + effects.request_timeout / 2;
            effects.send(
                peer,
                Priority::Vote,
                FinalityMessage::ProofRequest { max_height },
            );
        }
    }

    pub fn record_reply(&mut self, now: Timestamp, peer: PeerId) {
        if self
            .awaited_peer
            .take_if(|awaited_peer| *awaited_peer == peer)
            .is_some()
        {
            self.next_request_time = now + REQUEST_INTERVAL;
        }
    }
}

/// Returns the height of the newest applied block whose proof may have a known committee, at a
/// peer whose last reply was `last_proof`.
pub(super) fn find_max_provable_height(
    view: &ChainView,
    last_proof: Option<&CheckpointCertificate>,
) -> Height {
    let max_snapshot_index = get_max_snapshot_index(view);
    let block_count = view
        .unconfirmed
        .partition_point(|block| block.praos.context().snapshot_index <= max_snapshot_index);
    let height = view.confirmed.height + block_count as u64;
    match last_proof.map(|proof| proof.link) {
        Some(link) if link.target.snapshot_index > max_snapshot_index => {
            height.min(link.source.height.saturating_sub(1))
        }
        _ => height,
    }
}
