//! Detects another node with this node's key before either has forged a block.

use std::collections::BTreeMap;

use surge_consensus::Timestamp;
use surge_core::{PeerId, PeerInfo};
use surge_crypto::ed25519;

use super::STALL_DURATION;
use crate::{Effects, SUSPENSION_THRESHOLD};

/// Fewer symptoms also follow a restart or a simultaneous dial.
const MIN_SYMPTOM_COUNT: u32 = 3;

/// Counts two symptoms: a handshake with the node's own key whose other end is not this node, and a
/// peer that accepts the node and soon closes the connection, as it does for the other node's.
#[derive(Debug)]
pub(crate) struct DuplicateKeyDetector {
    node_key: ed25519::PublicKey,
    /// The time and `is_outbound` of the last such handshake. A node that dials itself sees both ends.
    unpaired_handshake: Option<(Timestamp, bool)>,
    /// Whether the newest handshake of any kind had the node's own key.
    is_own_key_newest: bool,
    dial_times: BTreeMap<PeerId, Timestamp>,
    symptom_count: u32,
    symptom_time: Timestamp,
}

impl DuplicateKeyDetector {
    pub fn new(node_key: ed25519::PublicKey) -> Self {
        Self {
            node_key,
            unpaired_handshake: None,
            is_own_key_newest: false,
            dial_times: BTreeMap::new(),
            symptom_count: 0,
            symptom_time: Timestamp::default(),
        }
    }

    pub fn handle_connected(&mut self, now: Timestamp, peer: PeerId, info: &PeerInfo) {
        self.is_own_key_newest = info.identity == self.node_key;
        if !self.is_own_key_newest {
            return self
                .dial_times
                .extend(info.is_outbound.then_some((peer, now)));
        }
        if let Some((time, is_outbound)) = self.unpaired_handshake.replace((now, info.is_outbound))
        {
            if is_outbound != info.is_outbound && now < time + SUSPENSION_THRESHOLD / 4 {
                self.unpaired_handshake = None;
            } else {
                self.record_symptom(now);
            }
        }
    }

    /// `was_active` tells whether the peer was still in the mesh, so that this node did not close it.
    /// A synced node with other outbound peers counts nothing, so that one peer cannot raise an alert.
    pub fn handle_disconnected(&mut self, effects: &Effects, peer: PeerId, was_active: bool) {
        let dial_time = self.dial_times.remove(&peer);
        if was_active
            && dial_time.is_some_and(|time| effects.now < time + SUSPENSION_THRESHOLD)
            && (!effects.readiness.is_synced() || self.dial_times.is_empty())
            // Peers that are lost together have one cause.
            && dial_time > Some(self.symptom_time)
        {
            self.record_symptom(effects.now);
        }
    }

    pub fn has_duplicate(&self, now: Timestamp) -> bool {
        self.symptom_count >= MIN_SYMPTOM_COUNT && now < self.symptom_time + STALL_DURATION
    }

    /// Returns whether the last node that this one reached has its key. It is not dialed again.
    pub fn has_reached_duplicate(&self) -> bool {
        self.is_own_key_newest && self.unpaired_handshake.is_some()
    }

    fn record_symptom(&mut self, now: Timestamp) {
        if now >= self.symptom_time + STALL_DURATION {
            self.symptom_count = 0;
        }
        self.symptom_count = self.symptom_count.saturating_add(1);
        self.symptom_time = now;
    }
}
