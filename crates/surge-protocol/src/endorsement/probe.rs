//! Probes: round trips that show that this node's own queues do not shorten an equivocation wait.

use std::time::Duration;

use rand::{Rng, seq::IteratorRandom};
use surge_consensus::Timestamp;

use super::{
    Endorsement, EndorsementMessage, gossip::PeerState, voting::VoteState, wait::RoundTrip,
};
use crate::{Effects, PeerId, Priority, token_bucket::TokenBucket};

/// After this long without a reply, a further peer gets a probe.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Returns twice the rate at which a correct peer can send probes, because it never repeats one.
pub(super) fn create_probe_allowance() -> TokenBucket {
    let probes_per_s = 2 * 1_000 / RETRY_INTERVAL.as_millis() as u64;
    TokenBucket::new(probes_per_s, probes_per_s)
}

/// An unanswered [`EndorsementMessage::Probe`].
#[derive(Clone, Copy, Debug)]
pub(super) struct Probe {
    /// Random, so that a peer cannot reply before it has received the probe.
    nonce: u64,
    send_time: Timestamp,
}

impl PeerState {
    fn send_probe_reply(&mut self, effects: &mut Effects, peer: PeerId) {
        let has_allowance = |_: &mut u64| self.probe_allowance.try_take(effects.now, 1);
        if let Some(nonce) = self.unanswered_nonce.take_if(has_allowance) {
            let reply = EndorsementMessage::ProbeReply(nonce);
            effects.send(peer, Priority::Control, reply);
        }
    }
}

impl Endorsement {
    /// Probes the peer that was the first to reply last time, or else a random one.
    pub(super) fn send_probe(&mut self, effects: &mut Effects) {
        let now = effects.now;
        if now < self.next_probe_time {
            return;
        }
        let waits: Vec<_> = (self.graph.entries.values())
            .filter(|entry| entry.vote == VoteState::Undecided)
            .map(|entry| entry.wait)
            .collect();
        let candidates: Vec<_> = (self.peers.iter())
            .filter(|(_, state)| {
                state.probe.is_none()
                    && (waits.iter()).any(|wait| wait.needs_probe(state.connection_time, now))
            })
            .map(|(&peer, _)| peer)
            .collect();
        let peer = (self.fastest_peer.filter(|peer| candidates.contains(peer)))
            .or_else(|| candidates.into_iter().choose(&mut effects.rng));
        if let Some(peer) = peer
            && let Some(state) = self.peers.get_mut(&peer)
        {
            let nonce = effects.rng.random();
            state.probe = Some(Probe {
                nonce,
                send_time: now,
            });
            self.next_probe_time = now + RETRY_INTERVAL;
            effects.send(peer, Priority::Control, EndorsementMessage::Probe(nonce));
        }
    }

    pub(super) fn answer_probe(&mut self, effects: &mut Effects, peer: PeerId, nonce: u64) {
        if let Some(state) = self.peers.get_mut(&peer) {
            state.unanswered_nonce = Some(nonce);
            state.send_probe_reply(effects, peer);
        }
    }

    /// A peer never repeats a probe, so the rate limit delays its newest one instead of dropping it.
    pub(super) fn answer_delayed_probes(&mut self, effects: &mut Effects) {
        for (&peer, state) in &mut self.peers {
            state.send_probe_reply(effects, peer);
        }
    }

    pub(super) fn handle_probe_reply(&mut self, now: Timestamp, peer: PeerId, nonce: u64) {
        let Some(state) = self.peers.get_mut(&peer) else {
            return;
        };
        let Some(Probe { send_time, .. }) = state.probe.take_if(|probe| probe.nonce == nonce)
        else {
            return;
        };
        let round_trip = RoundTrip {
            connection_time: state.connection_time,
            send_time,
            reply_time: now,
        };
        for entry in self.graph.entries.values_mut() {
            if entry.wait.needs_probe(state.connection_time, send_time) {
                entry.wait.record_round_trip(round_trip);
                self.fastest_peer = Some(peer);
            }
        }
    }
}
