//! Decides which connections join the mesh.
//!
//! When every inbound slot is taken, a newcomer displaces a peer with far less stake, or else one
//! whose host has more slots than its own. The oldest peers are exempt from the first rule, so that
//! the smallest pools find a slot. Two further slots are reserved for nodes without stake. Pools
//! that advertise the node as their relay are never displaced, in up to half of the slots.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    net::{IpAddr, Ipv6Addr, SocketAddr},
};

use surge_consensus::Timestamp;
use surge_core::{PeerId, PeerInfo, Priority};
use surge_crypto::ed25519;
use surge_ledger::Coin;

use super::{ConnectionState, PENDING_TIMEOUT, PeerManager, PeerMessage, dialing::Role};
use crate::Effects;

/// Length of the IPv6 prefix that one site is commonly assigned.
const IPV6_HOST_PREFIX_BITS: u32 = 48;
/// A newcomer displaces an inbound peer if it has more than this many times its stake. Pools of
/// similar size therefore leave each other alone.
const DISPLACEMENT_STAKE_RATIO: Coin = 16;

/// Returns the key under which connections count as coming from one host.
pub fn get_host(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(ip) => (ip & !Ipv6Addr::from_bits(u128::MAX >> IPV6_HOST_PREFIX_BITS)).into(),
        ip => ip,
    }
}

fn outweighs_stake(stake: Coin, other_stake: Coin) -> bool {
    stake > other_stake.saturating_mul(DISPLACEMENT_STAKE_RATIO)
}

impl PeerManager {
    pub(super) fn find_refusal_reason(
        &self,
        now: Timestamp,
        info: &PeerInfo,
        role: Option<Role>,
    ) -> Option<&'static str> {
        if info.identity == self.own_identity {
            Some("the peer has this node's identity")
        } else if !info.is_outbound && !self.relay_addresses.is_empty() {
            Some("the node connects only to its relays")
        } else if self.is_refused(now, &info.identity) {
            Some("the peer was recently banned or replaced")
        } else if info.is_outbound && self.find_member(&info.identity).is_some() {
            Some("duplicate connection")
        } else if role == Some(Role::Near)
            && info.round_trip_time
                >= self.get_near_threshold(self.directory.get_stake(&info.identity) > 0)
        {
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
        let is_accepted = self.resolve_duplicate(effects, &identity)
            && self.acquire_inbound_slot(
                effects,
                peer,
                get_host(source),
                self.directory.get_stake(&identity),
            );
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

    /// Returns whether `newcomer`, with `stake` on `host`, gets an inbound slot, and frees one if needed.
    fn acquire_inbound_slot(
        &mut self,
        effects: &mut Effects,
        newcomer: PeerId,
        host: IpAddr,
        stake: Coin,
    ) -> bool {
        let slot_count = (self.target_peer_count * 5).div_ceil(6);
        // Pools alone can fill every slot, so the first nodes without stake get further ones.
        let reserved_count = slot_count / 5;
        let stakeless = self
            .iter_active(None)
            .filter(|(_, connection)| connection.stake == 0);
        let reserved_peers = Vec::from_iter(stakeless.map(|(peer, _)| peer).take(reserved_count));
        let peer_count = self.iter_active(None).count();
        let has_slot = match stake {
            0 => peer_count < slot_count || reserved_peers.len() < reserved_count,
            _ => peer_count < slot_count + reserved_peers.len(),
        };
        let active = self
            .connections
            .keys()
            .filter(|&&peer| self.is_active(peer));
        if has_slot && active.count() < super::MAX_PEERS {
            return true;
        }
        let producers = self.list_protected_producers(newcomer, slot_count / 2);
        let is_producer = producers.contains(&newcomer);
        // The oldest fifth is exempt too, so that the smallest pools find a slot.
        let least_staked = (self.iter_active(None).skip(reserved_count))
            .filter(|(peer, connection)| {
                (is_producer || outweighs_stake(stake, connection.stake))
                    && !producers.contains(peer)
                    && !reserved_peers.contains(peer)
            })
            .min_by_key(|(peer, connection)| (connection.stake, Reverse(*peer)));
        let evicted = least_staked
            .map(|(peer, _)| peer)
            .or_else(|| self.find_excess_host_peer(host, stake, &producers));
        if let Some(peer) = evicted {
            self.leave_peer(effects, peer);
        }
        evicted.is_some()
    }

    /// Lists the pools, among the inbound peers and `newcomer`, that advertise this node as their
    /// relay. Any pool can do so, so only the `max_count` with the most stake are listed.
    fn list_protected_producers(&self, newcomer: PeerId, max_count: usize) -> Vec<PeerId> {
        let get_identity = |peer: &PeerId| &self.connections[peer].info.identity;
        let peers = self
            .iter_active(None)
            .map(|(peer, _)| peer)
            .chain([newcomer]);
        let mut producers = Vec::from_iter(peers.filter(|peer| {
            self.directory
                .is_relay_of(&self.own_identity, get_identity(peer))
        }));
        producers.sort_by_key(|peer| Reverse(self.directory.get_stake(get_identity(peer))));
        producers.truncate(max_count);
        producers
    }

    /// Returns the newest peer of the host with the most inbound slots, if giving its slot to
    /// `host` evens out their counts. A fixed limit per host would instead partition a network
    /// whose nodes share an address.
    fn find_excess_host_peer(
        &self,
        host: IpAddr,
        stake: Coin,
        protected_peers: &[PeerId],
    ) -> Option<PeerId> {
        let mut peers_by_host: BTreeMap<IpAddr, Vec<PeerId>> = BTreeMap::new();
        for (peer, connection) in self.iter_active(None) {
            if !outweighs_stake(connection.stake, stake) && !protected_peers.contains(&peer) {
                peers_by_host
                    .entry(get_host(connection.info.address))
                    .or_default()
                    .push(peer);
            }
        }
        let slot_count = peers_by_host.get(&host).map_or(0, Vec::len);
        (peers_by_host.into_values())
            .filter(|peers| peers.len() > slot_count + 1)
            .max_by_key(Vec::len)?
            .pop()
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
