//! Decides which connections join the mesh.

use std::net::SocketAddr;

use surge_consensus::Timestamp;
use surge_crypto::ed25519;

use super::{ConnectionState, PENDING_TIMEOUT, PeerManager, PeerMessage, dialing::Role};
use crate::{Effects, PeerId, PeerInfo, Priority};

impl PeerManager {
    pub(super) fn find_refusal_reason(
        &self,
        now: Timestamp,
        info: &PeerInfo,
        role: Option<Role>,
    ) -> Option<&'static str> {
        if info.identity == self.own_identity {
            Some("the peer has this node's identity")
        } else if self.is_refused(now, &info.identity) {
            Some("the peer was recently banned or replaced")
        } else if info.is_outbound && self.find_member(&info.identity).is_some() {
            Some("duplicate connection")
        } else if role == Some(Role::Near) && info.round_trip_time >= self.get_near_threshold() {
            Some("the peer is no nearer than the current ones")
        } else {
            None
        }
    }

    pub(super) fn handle_join(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        address: Option<SocketAddr>,
    ) {
        let addresses = self.address_book.sample_addresses(effects);
        let Some(connection) = self.connections.get_mut(&peer) else {
            return;
        };
        let PeerInfo {
            identity,
            address: source,
            ..
        } = connection.info;
        let record =
            address.and_then(|address| self.address_book.insert_address(effects, address, source));
        // An address with the identity of a member is not dialed, so a peer claims only its own host's.
        let is_own_host = address
            .is_some_and(|address| address.ip().to_canonical() == source.ip().to_canonical());
        if let Some(record) = record.filter(|_| is_own_host) {
            // The claim is unverified, so it never overrides the result of a handshake.
            record.identity.get_or_insert(identity);
            connection.listen_address = address;
        }
        let max_inbound_count = (self.target_peer_count * 5).div_ceil(6);
        let is_accepted = self.resolve_duplicate(effects, &identity)
            && self.iter_active(None).count() < max_inbound_count;
        effects.send(
            peer,
            Priority::Control,
            PeerMessage::JoinReply {
                is_accepted,
                addresses,
            },
        );
        let state = if is_accepted {
            ConnectionState::Active
        } else {
            ConnectionState::Closing
        };
        self.set_state(effects.now, peer, state);
    }

    /// Returns whether a join from `identity` may proceed, and closes the connection it replaces.
    ///
    /// When two nodes dial each other at once, both keep the connection that the smaller identity
    /// dialed. Any other existing connection is stale, because its other end has dialed again.
    fn resolve_duplicate(&mut self, effects: &mut Effects, identity: &ed25519::PublicKey) -> bool {
        let Some((existing_peer, existing)) = self.find_member(identity) else {
            return true;
        };
        let is_simultaneous =
            existing.info.is_outbound && effects.now < existing.state_changed_at + PENDING_TIMEOUT;
        if is_simultaneous && self.own_identity < *identity {
            return false;
        }
        self.close_connection(effects, existing_peer, "replaced by a newer connection");
        true
    }
}
