//! Requests old finality proofs for a node that cannot yet verify its peers' newest certificates.
//!
//! A node trusts only the committees that its confirmed block determines. Each proof confirms
//! blocks of a later epoch, which makes the next committee known.

use std::ops::Range;

use rand::seq::IteratorRandom;
use surge_consensus::{CheckpointCertificate, Height, Timestamp};
use surge_core::{ChainView, PeerId, Priority, limits::sync::REQUEST_INTERVAL};

use super::{FinalityMessage, get_max_snapshot_index};
use crate::Effects;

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

/// A binary search of one peer's proofs for the highest one with a known committee.
///
/// The node's chain gives only an estimate of that proof's height, because the peer may be on a fork
/// that has another number of blocks in each epoch. Replies are unverified, so they narrow only
/// their sender's search, and a search that has ended starts again.
#[derive(Debug, Default)]
pub(super) struct ProofSearch {
    /// The newest known committee at the start of the search.
    max_snapshot_index: u64,
    /// The source heights that no reply has covered.
    heights: Range<Height>,
    /// The `max_height` of the unanswered request.
    requested_height: Option<Height>,
    next_request_time: Timestamp,
}

impl ProofSearch {
    /// Sends the next request for a proof with a source in `heights`, if a request is due.
    pub fn request_proof(
        &mut self,
        effects: &mut Effects,
        view: &ChainView,
        peer: PeerId,
        last_proof: Option<&CheckpointCertificate>,
        heights: Range<Height>,
    ) {
        if effects.now < self.next_request_time || heights.is_empty() {
            return;
        }
        let max_snapshot_index = get_max_snapshot_index(view);
        self.heights.start = self.heights.start.max(heights.start);
        if self.heights.is_empty() || self.max_snapshot_index != max_snapshot_index {
            (self.heights, self.max_snapshot_index) = (heights, max_snapshot_index);
        }
        // After a source above `max_snapshot_index`, the estimate falls by only one proof per reply.
        let is_estimate_usable =
            last_proof.is_none_or(|proof| proof.link.source.snapshot_index <= max_snapshot_index);
        let max_height = Some(find_max_provable_height(view, last_proof))
            .filter(|height| is_estimate_usable && self.heights.contains(height))
            .unwrap_or(self.heights.start.midpoint(self.heights.end));
        self.requested_height = Some(max_height);
        self.next_request_time = effects.now + effects.request_timeout / 2;
        effects.send(
            peer,
            Priority::Vote,
            FinalityMessage::ProofRequest { max_height },
        );
    }

    pub fn record_reply(&mut self, now: Timestamp, proof: Option<&CheckpointCertificate>) {
        let Some(requested_height) = self.requested_height.take() else {
            return;
        };
        self.next_request_time = now + REQUEST_INTERVAL;
        match proof.map(|proof| proof.link) {
            Some(link) if link.target.snapshot_index > self.max_snapshot_index => {
                self.heights.end = link.source.height.min(requested_height);
            }
            _ => self.heights.start = requested_height + 1,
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
