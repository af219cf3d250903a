//! Peer discovery and mesh membership.
//!
//! A connection joins the mesh when the dialer sends [`PeerMessage::Join`] and the other end
//! accepts. Either answer carries a sample of known addresses, so a full bootstrap node still
//! introduces newcomers to each other. A node dials half of its target peer count itself, which
//! inbound connections can never displace; `dialing` chooses those peers, mostly by stake.
//! Stake also decides who keeps an inbound slot, so an eclipse costs stake rather than addresses.

mod address_book;
mod advertising;
mod dialing;
mod directory;
mod joining;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, VecDeque},
    net::SocketAddr,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use indexmap::IndexMap;
use minicbor::{CborLen, Decode, Encode};
use surge_consensus::{Bitmap, StakeDistribution, Timestamp};
use surge_crypto::{Hash32, ed25519};
use surge_ledger::Coin;

use self::address_book::{AddressBook, MAX_SHARED_ADDRESSES};
use self::dialing::{DialSchedule, Role};
use self::directory::PoolDirectory;
pub use self::directory::{Advertisement, Endpoint, MAX_POOL_ENDPOINTS};
pub use self::joining::get_host;
use surge_core::{Metric, NodeSettings, PeerId, PeerInfo, Priority, list_metrics};

use crate::{Effects, Output};

/// Upper bound on the number of active peers, whatever the configured target.
pub const MAX_PEERS: usize = 64;
const MAX_TARGET_PEERS: usize = 40;
/// Capacity of each table of nodes outside the mesh: pending connections, refused identities and
/// learned addresses. A further entry replaces another.
const MAX_TRACKED_NODES: usize = 1024;
/// Time for which a connection may stay open outside the mesh. After a rejection or a replacement,
/// two nodes stay apart for as long, so that their previous connection has closed.
const PENDING_TIMEOUT: Duration = Duration::from_secs(5);
/// Longest time between two attempts to discover better peers: probes, and queries for missing pools.
const MAX_DISCOVERY_INTERVAL: Duration = Duration::from_secs(20);
const BAN_DURATION: Duration = Duration::from_secs(600);

/// Messages that open and close mesh membership.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub enum PeerMessage {
    /// The dialer asks to join the mesh, and names the address at which it accepts connections.
    #[n(0)]
    Join(#[n(0)] Option<SocketAddr>),
    /// The answer to `Join`. After a rejection, the dialer closes the connection.
    #[n(1)]
    JoinReply {
        #[n(0)]
        is_accepted: bool,
        #[n(1)]
        addresses: Vec<SocketAddr>,
    },
    /// The sender has left on purpose, so the receiver closes the connection and does not redial.
    #[n(2)]
    Leave,
    /// Asks for the advertisements of the pools at these indexes of the stake distribution.
    #[n(3)]
    FindPools(#[n(0)] Bitmap),
    /// The answer to `FindPools`, or the advertisements of the pools for which the sender stands.
    #[n(4)]
    Pools(#[n(0)] Vec<Advertisement>),
}

impl surge_core::VersionedMessage for PeerMessage {}

/// How costly it is for an adversary to control a peer.
#[derive(Clone, Copy, Debug, Default)]
pub struct PeerWeight {
    /// The stake of the peer's pool, or its share as a relay of pools.
    pub stake: Coin,
    /// Whether this node drew the peer in proportion to stake.
    pub is_sampled: bool,
    /// Whether this node opened the connection.
    pub is_dialed: bool,
}

/// A peer's claim on this node's uplink.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerClass {
    Stakeless,
    /// A pool, or a relay of one.
    Staked,
    /// A pool that advertises this node as its relay, and has almost no other source.
    OwnProducer,
}

/// The addresses of the names in a node's configuration. See [`NodeSettings`] for their meanings.
#[derive(Clone, Debug, Default)]
pub struct ConfiguredAddresses {
    pub public: Option<SocketAddr>,
    pub bootstrap: Vec<SocketAddr>,
    pub relays: Vec<SocketAddr>,
}

/// A change of mesh membership.
#[derive(Clone, Debug)]
pub enum PeerEvent {
    Added(PeerId, PeerInfo),
    Removed(PeerId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ConnectionState {
    Joining,
    Active,
    /// Waits for the other end to close, because closing here could discard the last message.
    Closing,
}

#[derive(Debug)]
struct Connection {
    info: PeerInfo,
    /// `None` for an inbound connection.
    role: Option<Role>,
    listen_address: Option<SocketAddr>,
    state: ConnectionState,
    state_changed_at: Timestamp,
    stake: Coin,
    /// The time until which its messages about pools have used up its rate limit.
    charged_until: Timestamp,
}

/// Maintains the set of peers with which the other components exchange messages.
#[derive(Debug)]
pub struct PeerManager {
    node_key: ed25519::SecretKey,
    own_identity: ed25519::PublicKey,
    own_address: Option<SocketAddr>,
    /// Unless it is empty, the node connects to nothing else.
    relay_addresses: Vec<SocketAddr>,
    target_peer_count: usize,
    connections: BTreeMap<PeerId, Connection>,
    address_book: AddressBook,
    directory: PoolDirectory,
    queried_at: Timestamp,
    query_interval: Duration,
    dial_schedule: DialSchedule,
    /// The latest period for which each identity was refused.
    refusals: IndexMap<ed25519::PublicKey, Range<Timestamp>>,
    events: VecDeque<PeerEvent>,
    ban_count: u64,
    replacement_count: u64,
}

impl PeerManager {
    /// `stored_addresses` let a restarted node find peers while every bootstrap node is down.
    pub fn new(
        effects: &mut Effects,
        settings: &NodeSettings,
        node_key: ed25519::SecretKey,
        genesis_hash: Hash32,
        stake: Arc<StakeDistribution>,
        stored_addresses: &[SocketAddr],
    ) -> Self {
        let is_public = settings.relay_addresses.is_empty();
        let address_book = if is_public {
            AddressBook::new(&settings.bootstrap_addresses, stored_addresses)
        } else {
            AddressBook::new(&settings.relay_addresses, &[])
        };
        let mut manager = Self {
            own_identity: node_key.public_key(),
            node_key,
            own_address: settings.public_address.filter(|_| is_public),
            relay_addresses: settings.relay_addresses.clone(),
            target_peer_count: settings.target_peer_count.clamp(2, MAX_TARGET_PEERS),
            connections: BTreeMap::new(),
            address_book,
            directory: PoolDirectory::new(genesis_hash, stake),
            queried_at: Timestamp::default(),
            query_interval: advertising::MIN_QUERY_INTERVAL,
            dial_schedule: DialSchedule::default(),
            refusals: IndexMap::new(),
            events: VecDeque::new(),
            ban_count: 0,
            replacement_count: 0,
        };
        manager.advertise_pool(effects);
        manager
    }

    /// Replaces the configured addresses. Whether the node is behind relays never changes.
    pub fn set_addresses(&mut self, effects: &mut Effects, addresses: ConfiguredAddresses) {
        if self.relay_addresses.is_empty() {
            self.own_address = addresses.public;
            self.address_book
                .set_bootstrap_addresses(&addresses.bootstrap);
        } else if !addresses.relays.is_empty() {
            self.address_book.set_bootstrap_addresses(&addresses.relays);
            let former_relays = (self.connections.iter())
                .filter(|(_, connection)| !addresses.relays.contains(&connection.info.address));
            for peer in Vec::from_iter(former_relays.map(|(&peer, _)| peer)) {
                self.close_connection(effects, peer, "the peer is no longer a relay of this node");
            }
            self.relay_addresses = addresses.relays;
        }
        self.advertise_pool(effects);
    }

    pub fn handle_connected(&mut self, effects: &mut Effects, peer: PeerId, info: PeerInfo) {
        let role = info.is_outbound.then(|| self.complete_dial(&info));
        if let Some(reason) = self.find_refusal_reason(effects.now, &info, role) {
            self.address_book
                .defer_address(info.address, effects.now + PENDING_TIMEOUT);
            return self.close_connection(effects, peer, reason);
        }
        if self.connections.len() >= MAX_PEERS + MAX_TRACKED_NODES
            && let Some(&oldest) = self.connections.keys().find(|&&id| !self.is_active(id))
        {
            self.close_connection(effects, oldest, "too many connections outside the mesh");
        }
        if self.relay_addresses.contains(&info.address) {
            self.advertise_pool(effects);
        }
        self.present_advertisements(effects, peer);
        if info.is_outbound {
            effects.send(peer, Priority::Control, PeerMessage::Join(self.own_address));
            let retry_time = effects.now + self.get_join_backoff();
            (self.address_book).set_overloaded_until(info.address, retry_time);
        }
        let connection = Connection {
            listen_address: info.is_outbound.then_some(info.address),
            stake: self.directory.get_stake(&info.identity),
            charged_until: effects.now,
            info,
            role,
            state: ConnectionState::Joining,
            state_changed_at: effects.now,
        };
        self.connections.insert(peer, connection);
    }

    pub fn handle_disconnected(&mut self, peer: PeerId) {
        // A redial displaces an outbound peer, so an inbound peer must not be able to cause one.
        if let Some(Connection {
            info,
            state: ConnectionState::Active,
            ..
        }) = self.remove_connection(peer)
            && info.is_outbound
        {
            self.address_book.mark_unreachable(info.address);
        }
    }

    pub fn handle_message(&mut self, effects: &mut Effects, peer: PeerId, message: PeerMessage) {
        let Some(connection) = self.connections.get(&peer) else {
            return;
        };
        match (message, connection.state, connection.info.is_outbound) {
            (PeerMessage::Leave, ..) => self.close_connection(effects, peer, "the peer left"),
            (PeerMessage::Join(address), ConnectionState::Joining, false) => {
                self.handle_join(effects, peer, address);
            }
            (
                PeerMessage::JoinReply {
                    is_accepted,
                    addresses,
                },
                ConnectionState::Joining,
                true,
            ) => {
                let source = connection.info.address;
                (self.address_book).set_overloaded_until(source, Timestamp::default());
                if self.relay_addresses.is_empty() {
                    for address in addresses.into_iter().take(MAX_SHARED_ADDRESSES) {
                        self.address_book.insert_address(effects, address, source);
                    }
                }
                if is_accepted {
                    self.set_state(effects.now, peer, ConnectionState::Active);
                    self.drop_excess_outbound(effects, peer);
                } else {
                    self.address_book
                        .defer_address(source, effects.now + PENDING_TIMEOUT);
                    self.close_connection(effects, peer, "the peer rejected the join request");
                }
            }
            (PeerMessage::FindPools(missing_pools), ConnectionState::Active, _) => {
                self.handle_pool_query(effects, peer, &missing_pools)
            }
            (PeerMessage::FindPools(_), ..) => {}
            (PeerMessage::Pools(advertisements), ..) => {
                self.handle_advertisements(effects, peer, advertisements)
            }
            _ => effects.report_violation(peer, "join message out of sequence"),
        }
    }

    pub fn handle_tick(&mut self, effects: &mut Effects) {
        if !self.dial_schedule.begin_maintenance(effects.now) {
            return;
        }
        let is_expired = |connection: &Connection| {
            connection.state != ConnectionState::Active
                && connection.state_changed_at + PENDING_TIMEOUT <= effects.now
        };
        let expired = self
            .connections
            .iter()
            .filter(|(_, connection)| is_expired(connection));
        for peer in expired.map(|(&peer, _)| peer).collect::<Vec<_>>() {
            self.close_connection(effects, peer, "timeout outside the mesh");
        }
        self.start_dials(effects);
        self.query_pools(effects);
    }

    /// Disconnects a peer that broke the protocol, and refuses its identity for ten minutes.
    pub fn ban_peer(&mut self, effects: &mut Effects, peer: PeerId, reason: String) {
        if self.refuse_peer(peer, effects.now..effects.now + BAN_DURATION) {
            tracing::warn!(peer = peer.0, reason, "banned a peer");
            self.ban_count += 1;
            self.close_connection(effects, peer, &reason);
        }
    }

    /// Removes a slow peer from the mesh, so that another takes its slot. A node behind relays has no
    /// other candidates, so it keeps them.
    pub fn replace_peer(&mut self, effects: &mut Effects, peer: PeerId, reason: String) {
        if self.is_active(peer) && self.relay_addresses.is_empty() {
            tracing::debug!(peer = peer.0, reason, "replaced a peer");
            self.replacement_count += 1;
            // Each connection starts with a full score, so a peer that returns and fails waits longer.
            let previous = (self.refusals.get(&self.connections[&peer].info.identity))
                .filter(|period| effects.now < period.end + BAN_DURATION);
            let duration = previous.map_or(PENDING_TIMEOUT, |period| {
                (2 * period.end.duration_since(period.start)).min(8 * PENDING_TIMEOUT)
            });
            self.refuse_peer(peer, effects.now..effects.now + duration);
            self.leave_peer(effects, peer);
        }
    }

    /// Returns whether a pool that is no peer yet could replace one.
    pub fn has_spare_pool(&self, now: Timestamp) -> bool {
        self.directory.iter_usable_endpoints().any(|endpoint| {
            endpoint.identity != self.own_identity
                && !self.is_refused(now, &endpoint.identity)
                && self.find_member(&endpoint.identity).is_none()
        })
    }

    pub fn is_active(&self, peer: PeerId) -> bool {
        let connection = self.connections.get(&peer);
        connection.is_some_and(|connection| connection.state == ConnectionState::Active)
    }

    pub fn get_weight(&self, peer: PeerId) -> PeerWeight {
        self.connections
            .get(&peer)
            .map_or_else(PeerWeight::default, |connection| PeerWeight {
                stake: connection.stake,
                is_sampled: connection.role == Some(Role::Staked),
                is_dialed: connection.info.is_outbound,
            })
    }

    /// Returns whether the load that `peer` reports counts. Anyone can register pools with little stake
    /// and connect them to every node, so such a pool counts only if this node has chosen it.
    pub fn is_load_reporter(&self, peer: PeerId) -> bool {
        const INBOUND_STAKE_DIVISOR: Coin = 200;
        let min_inbound_stake = self.directory.total_stake() / INBOUND_STAKE_DIVISOR;
        self.connections.get(&peer).is_some_and(|connection| {
            connection.stake > 0
                && (connection.info.is_outbound || connection.stake >= min_inbound_stake)
        })
    }

    pub fn get_class(&self, peer: PeerId) -> PeerClass {
        match self
            .connections
            .get(&peer)
            .filter(|connection| connection.stake > 0)
        {
            None => PeerClass::Stakeless,
            Some(Connection { info, .. })
                if self
                    .directory
                    .is_relay_of(&self.own_identity, &info.identity) =>
            {
                PeerClass::OwnProducer
            }
            Some(_) => PeerClass::Staked,
        }
    }

    pub fn poll_event(&mut self) -> Option<PeerEvent> {
        self.events.pop_front()
    }

    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        for (label, role) in [
            ("inbound", None),
            ("random", Some(Role::Random)),
            ("staked", Some(Role::Staked)),
            ("near", Some(Role::Near)),
            ("far", Some(Role::Far)),
        ] {
            let count = self.iter_active(role).count() as u64;
            metrics.push(
                Metric::new("mesh_peers", "Peers in the mesh", count).with_label("role", label),
            );
        }
        let address_count = self.address_book.count_addresses() as u64;
        metrics.extend(list_metrics! {
            /// Pools whose signed addresses are known
            known_pools: self.directory.count_pools() as u64,
            /// Addresses in the address book
            known_addresses: address_count,
            /// Peers banned for a protocol violation
            peer_bans_total: self.ban_count,
            /// Peers replaced as slow
            peer_replacements_total: self.replacement_count,
        });
    }

    /// Returns the connection to `identity` that is active, or on which this node asked to join.
    fn find_member(&self, identity: &ed25519::PublicKey) -> Option<(PeerId, &Connection)> {
        self.connections
            .iter()
            .map(|(&peer, connection)| (peer, connection))
            .find(|(_, connection)| {
                connection.info.identity == *identity
                    && match connection.state {
                        ConnectionState::Joining => connection.info.is_outbound,
                        ConnectionState::Active => true,
                        ConnectionState::Closing => false,
                    }
            })
    }

    fn iter_active(&self, role: Option<Role>) -> impl Iterator<Item = (PeerId, &Connection)> {
        self.connections
            .iter()
            .filter(move |(_, connection)| {
                connection.state == ConnectionState::Active && connection.role == role
            })
            .map(|(&peer, connection)| (peer, connection))
    }

    fn is_refused(&self, now: Timestamp, identity: &ed25519::PublicKey) -> bool {
        self.refusals
            .get(identity)
            .is_some_and(|period| now < period.end)
    }

    /// Refuses the identity of `peer` for `period`. Returns whether the peer is still connected.
    fn refuse_peer(&mut self, peer: PeerId, period: Range<Timestamp>) -> bool {
        let Some(connection) = self.connections.get(&peer) else {
            return false;
        };
        if self.refusals.len() >= MAX_TRACKED_NODES {
            self.refusals.shift_remove_index(0);
        }
        self.refusals.insert(connection.info.identity, period);
        true
    }

    fn set_state(&mut self, now: Timestamp, peer: PeerId, state: ConnectionState) {
        let Some(connection) = self.connections.get_mut(&peer) else {
            return;
        };
        if state == ConnectionState::Active {
            self.events
                .push_back(PeerEvent::Added(peer, connection.info.clone()));
        } else if connection.state == ConnectionState::Active {
            self.events.push_back(PeerEvent::Removed(peer));
        }
        connection.state = state;
        connection.state_changed_at = now;
    }

    fn leave_peer(&mut self, effects: &mut Effects, peer: PeerId) {
        effects.send(peer, Priority::Control, PeerMessage::Leave);
        self.set_state(effects.now, peer, ConnectionState::Closing);
    }

    fn close_connection(&mut self, effects: &mut Effects, peer: PeerId, reason: &str) {
        self.remove_connection(peer);
        effects.emit(Output::Disconnect {
            peer,
            reason: reason.to_owned(),
        });
    }

    fn remove_connection(&mut self, peer: PeerId) -> Option<Connection> {
        if self.is_active(peer) {
            self.events.push_back(PeerEvent::Removed(peer));
        }
        self.connections.remove(&peer)
    }
}
