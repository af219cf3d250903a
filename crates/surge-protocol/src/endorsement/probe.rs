//! Probes: round trips that show that this node's own queues do not shorten an equivocation wait.

use std::time::Duration;

use rand::Rng;
use surge_consensus::Timestamp;
use surge_core::{PeerId, Priority, TokenBucket};

use super::{
    Endorsement, EndorsementMessage,
    gossip::PeerState,
    voting::VoteState,
    wait::{EquivocationWait, RoundTrip},
};
use crate::Effects;

/// After this long without a reply, a further peer gets a probe.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Least time between two probes to one peer.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the rate at which a correct peer can send probes, with a burst of one second.
pub(super) fn create_probe_allowance() -> TokenBucket {
    let probes_per_s = 1_000 / MIN_PROBE_INTERVAL.as_millis() as u64;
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
    /// Probes the nearest idle peer, if a wait needs a probe and no recent one serves it.
    pub(super) fn send_probe(&mut self, effects: &mut Effects) {
        let now = effects.now;
        let is_served = |wait: &EquivocationWait| {
            self.peers.values().any(|state| {
                state.probe.is_some_and(|Probe { send_time, .. }| {
                    now < send_time + RETRY_INTERVAL
                        && wait.needs_probe(state.connection_time, send_time)
                })
            })
        };
        let waits: Vec<_> = (self.graph.entries.values())
            .filter(|entry| entry.vote == VoteState::Undecided)
            .map(|entry| entry.wait)
            .filter(|wait| !is_served(wait))
            .collect();
        let candidates = self.peers.iter_mut().filter(|(_, state)| {
            state.probe.is_none()
                && state.next_probe_time <= now
                && (waits.iter()).any(|wait| wait.needs_probe(state.connection_time, now))
        });
        if let Some((&peer, state)) = candidates.min_by_key(|(_, state)| state.round_trip_time) {
            let nonce = effects.rng.random();
            state.probe = Some(Probe {
                nonce,
                send_time: now,
            });
            state.next_probe_time = now + MIN_PROBE_INTERVAL;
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
        state.round_trip_time = (state.round_trip_time + now.duration_since(send_time)) / 2;
        let round_trip = RoundTrip {
            connection_time: state.connection_time,
            send_time,
            reply_time: now,
        };
        for entry in self.graph.entries.values_mut() {
            entry.wait.record_round_trip(round_trip);
        }
    }
}
