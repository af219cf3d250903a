//! Chooses the peer for the next request of a download.

use std::{collections::BTreeMap, time::Duration};

use rand::seq::IteratorRandom;
use surge_consensus::Timestamp;
use surge_core::{PeerId, WireVersion};

use crate::Effects;

const MIN_BACKOFF: Duration = Duration::from_millis(200);
const MAX_BACKOFF: Duration = Duration::from_secs(10);

/// The peers that have refused or ignored their last request.
#[derive(Debug, Default)]
pub(super) struct Sources {
    /// The length and the end of each peer's backoff.
    backoffs: BTreeMap<PeerId, (Duration, Timestamp)>,
}

impl Sources {
    /// Returns a random one of `candidates` that is in no backoff, and speaks the messages of a download.
    pub fn select_peer(
        &mut self,
        effects: &mut Effects,
        candidates: impl Iterator<Item = PeerId>,
    ) -> Option<PeerId> {
        let now = effects.now;
        self.backoffs.retain(|_, (_, end)| now < *end + MAX_BACKOFF);
        let available = Vec::from_iter(candidates.filter(|peer| {
            effects.get_peer_version(*peer) >= WireVersion::V6
                && self.backoffs.get(peer).is_none_or(|(_, end)| *end <= now)
        }));
        available.into_iter().choose(&mut effects.rng)
    }

    pub fn record_success(&mut self, peer: PeerId) {
        self.backoffs.remove(&peer);
    }

    /// Doubles the peer's backoff, unless the request preceded its current one.
    pub fn record_refusal(&mut self, now: Timestamp, peer: PeerId) {
        let backoff = match self.backoffs.get(&peer) {
            Some(&(_, end)) if now < end => return,
            Some(&(backoff, _)) => (2 * backoff).min(MAX_BACKOFF),
            None => MIN_BACKOFF,
        };
        self.backoffs.insert(peer, (backoff, now + backoff));
    }

    /// A request that times out delays all later ones, so its peer gets the longest backoff.
    pub fn record_timeout(&mut self, now: Timestamp, peer: PeerId) {
        self.backoffs.insert(peer, (MAX_BACKOFF, now + MAX_BACKOFF));
    }
}
