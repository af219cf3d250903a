//! The peers of vote diffusion: which one to ask next, and how often to answer each.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::SliceRandom;
use surge_consensus::Timestamp;
use surge_core::{PeerId, Priority};

use super::VoteMessage;
use crate::Effects;

/// Requests of one peer that are answered between two calls of [`PeerSet::reset_reply_counts`].
pub(super) const MAX_REPLIES_PER_PEER: u32 = 64;

/// Time allowed for a reply in addition to the peer's round-trip time.
const REPLY_MARGIN: Duration = Duration::from_millis(250);

/// Limits the delay that a peer can cause by inflating its round-trip time.
const MAX_REPLY_TIMEOUT: Duration = Duration::from_millis(700);

/// Time for which a peer is not asked after a timeout, unless its reply arrives.
const SUSPENSION_PERIOD: Duration = Duration::from_secs(10);

#[derive(Debug)]
struct Peer {
    reply_timeout: Duration,
    suspended_until: Timestamp,
    reply_count: u32,
}

#[derive(Debug, Default)]
pub(super) struct PeerSet(BTreeMap<PeerId, Peer>);

impl PeerSet {
    pub fn insert(&mut self, peer: PeerId, round_trip_time: Duration) {
        let reply_timeout = MAX_REPLY_TIMEOUT.min(round_trip_time + REPLY_MARGIN);
        self.0.insert(
            peer,
            Peer {
                reply_timeout,
                suspended_until: Timestamp::default(),
                reply_count: 0,
            },
        );
    }

    pub fn remove(&mut self, peer: PeerId) {
        self.0.remove(&peer);
    }

    pub fn contains(&self, peer: PeerId) -> bool {
        self.0.contains_key(&peer)
    }

    /// Sends `message` to every peer that satisfies `is_recipient`.
    pub fn broadcast(
        &self,
        effects: &mut Effects,
        message: &VoteMessage,
        is_recipient: impl Fn(&PeerId) -> bool,
    ) {
        for peer in self.0.keys().copied().filter(is_recipient) {
            effects.send(peer, Priority::Vote, message.clone());
        }
    }

    /// Returns at most `count` random peers outside `excluded`.
    pub fn draw_peers(
        &self,
        effects: &mut Effects,
        count: usize,
        excluded: &[PeerId],
    ) -> Vec<PeerId> {
        let mut peers = Vec::from_iter(
            self.0
                .keys()
                .copied()
                .filter(|peer| !excluded.contains(peer)),
        );
        if peers.len() > count {
            peers.shuffle(&mut effects.rng);
            peers.truncate(count);
        }
        peers
    }

    /// Takes the next peer from `rotation` and returns it with its reply timeout. An exhausted
    /// `rotation` is refilled in random order. Suspended peers are used only if all are suspended.
    pub fn select_peer(
        &self,
        effects: &mut Effects,
        rotation: &mut Vec<PeerId>,
    ) -> Option<(PeerId, Duration)> {
        let now = effects.now;
        let is_any_responsive = self.0.values().any(|peer| peer.suspended_until <= now);
        let is_eligible = |id: &PeerId| {
            self.0
                .get(id)
                .is_some_and(|peer| peer.suspended_until <= now || !is_any_responsive)
        };
        rotation.retain(is_eligible);
        if rotation.is_empty() {
            rotation.extend(self.0.keys().copied().filter(is_eligible));
            rotation.shuffle(&mut effects.rng);
        }
        rotation.pop().map(|id| (id, self.0[&id].reply_timeout))
    }

    pub fn record_timeout(&mut self, peer: PeerId, now: Timestamp) {
        self.0
            .entry(peer)
            .and_modify(|peer| peer.suspended_until = now + SUSPENSION_PERIOD);
    }

    pub fn record_reply(&mut self, peer: PeerId) {
        self.0
            .entry(peer)
            .and_modify(|peer| peer.suspended_until = Timestamp::default());
    }

    /// Counts a request of `peer`, and returns whether it is within [`MAX_REPLIES_PER_PEER`].
    pub fn try_admit_request(&mut self, peer: PeerId) -> bool {
        self.0.get_mut(&peer).is_some_and(|peer| {
            peer.reply_count = peer.reply_count.saturating_add(1);
            peer.reply_count <= MAX_REPLIES_PER_PEER
        })
    }

    pub fn reset_reply_counts(&mut self) {
        self.0.values_mut().for_each(|peer| peer.reply_count = 0);
    }
}
