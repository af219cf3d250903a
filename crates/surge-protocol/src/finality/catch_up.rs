//! Requests old finality proofs for a node that cannot yet verify its peers' newest certificates.
//!
//! A node trusts only the committees that its confirmed block determines. Each proof confirms
//! blocks of a later epoch, which makes the next committee known.

use std::time::Duration;

use rand::seq::IteratorRandom;
use surge_consensus::{CheckpointCertificate, Height, Timestamp};

use super::FinalityMessage;
use crate::{ChainView, Effects, PeerId, Priority};

/// Minimum time between a reply and the next request.
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);

/// Time after which an unanswered request is sent to another peer.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct CatchUp {
    next_request_time: Timestamp,
    awaited_peer: Option<PeerId>,
}

/// What a peer's last reply showed about its stored proofs.
#[derive(Clone, Copy, Debug)]
pub(super) struct ProofLimit {
    /// The peer's proofs from this height on need the committee of `snapshot_index` or a later one.
    source_height: Height,
    snapshot_index: u64,
}

impl From<&CheckpointCertificate> for ProofLimit {
    fn from(proof: &CheckpointCertificate) -> Self {
        Self {
            source_height: proof.link.source.height,
            snapshot_index: proof.link.target.snapshot_index,
        }
    }
}

impl CatchUp {
    /// Asks one of `peers_ahead` for a proof above `finalized_height`, if a request is due.
    pub fn request_proof(
        &mut self,
        effects: &mut Effects,
        view: &ChainView,
        finalized_height: Height,
        peers_ahead: impl Iterator<Item = (PeerId, Option<ProofLimit>)>,
    ) {
        if effects.now < self.next_request_time {
            return;
        }
        self.next_request_time = effects.now + REQUEST_INTERVAL;
        let Some((peer, limit)) = peers_ahead.choose(&mut effects.rng) else {
            return;
        };
        let max_height = find_max_provable_height(view, limit);
        if max_height > finalized_height {
            self.awaited_peer = Some(peer);
            self.next_request_time = effects.now + REQUEST_TIMEOUT;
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

/// Returns the height of the newest applied block whose proof may have a known committee.
fn find_max_provable_height(view: &ChainView, limit: Option<ProofLimit>) -> Height {
    let max_snapshot_index = view.confirmed.praos.context().snapshot_index + 1;
    let block_count = view
        .unconfirmed
        .partition_point(|block| block.praos.context().snapshot_index <= max_snapshot_index);
    let height = view.confirmed.height + block_count as u64;
    match limit {
        Some(limit) if limit.snapshot_index > max_snapshot_index => {
            height.min(limit.source_height.saturating_sub(1))
        }
        _ => height,
    }
}
