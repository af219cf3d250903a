//! A packet-level model of the production QUIC transport and of one host's link.
//!
//! `uplink` turns queued messages into packets, and `downlink` turns arriving packets into events.
//! This module opens and closes the connections.
//!
//! A packet that waits over 250 ms for the downlink counts as lost, and a loss delays its streams
//! by about 1.5 round trips. The model omits congestion and flow control, the bandwidth of
//! retransmissions, jitter and reordering, so bursts on an idle connection are faster than on a
//! real network.

mod connection;
mod downlink;
mod packet;
#[cfg(test)]
mod tests;
mod uplink;

use std::{
    collections::{BTreeMap, VecDeque},
    net::SocketAddr,
    ops::Range,
    time::Duration,
};

use foldhash::HashMap;
use rand_chacha::ChaCha8Rng;
use surge_consensus::Timestamp;
use surge_core::{PeerId, PeerInfo, Priority};
use surge_protocol::{Event, Message};

pub use self::packet::{Packet, get_address};
use self::{
    connection::{Connection, Phase},
    packet::{ACK_FRAME_BYTES, HANDSHAKE_PACKET_BYTES, PACKET_OVERHEAD_BYTES, Payload, find_node},
};
use super::{
    event_queue::{EventQueue, NEVER},
    world::World,
};

/// A connection or handshake on which nothing arrives for this long is closed.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// An [`Event`] in few bytes. A message stays in the allocation of its sender.
enum QueuedEvent {
    Message(PeerId, Priority, Box<Message>),
    Other(Box<Event>),
}

impl From<Event> for QueuedEvent {
    fn from(event: Event) -> Self {
        Self::Other(Box::new(event))
    }
}

/// The traffic of one process.
#[derive(Default)]
pub struct TrafficCounters {
    pub sent_ip_bytes: u64,
    pub received_ip_bytes: u64,
    pub received_bytes_by_kind: HashMap<&'static str, u64>,
}

/// The connections and the link of one host.
pub struct Transport<'a> {
    pub counters: TrafficCounters,
    world: &'a World<'a>,
    node: usize,
    link_mbit_s: f64,
    /// The periods in which a fault replaces `link_mbit_s`, each with its rate.
    slow_link_periods: Vec<(Range<Timestamp>, f64)>,
    rng: ChaCha8Rng,
    connections: BTreeMap<PeerId, Box<Connection>>,
    last_peer: PeerId,
    events: EventQueue<QueuedEvent>,
    /// For each priority, the connections with queued messages, in order of service.
    rotations: [VecDeque<PeerId>; Priority::ALL.len()],
    uplink_free_time: Timestamp,
    downlink_free_time: Timestamp,
    sent_packet_count: u64,
}

impl<'a> Transport<'a> {
    pub fn new(world: &'a World<'a>, node: usize, rng: ChaCha8Rng) -> Self {
        let faults = (world.plan.faults.iter()).filter(|fault| fault.nodes.contains(&node));
        let slow_link_periods = faults.filter_map(|fault| {
            let period = world.get_timestamp(fault.start_ms)..world.get_timestamp(fault.end_ms);
            Some((period, fault.link_mbit_s?))
        });
        Self {
            counters: TrafficCounters::default(),
            world,
            node,
            link_mbit_s: world.plan.scenario.network.get_link_mbit_s(node),
            slow_link_periods: slow_link_periods.collect(),
            rng,
            connections: BTreeMap::new(),
            last_peer: PeerId(0),
            events: EventQueue::default(),
            rotations: Default::default(),
            uplink_free_time: Timestamp::default(),
            downlink_free_time: Timestamp::default(),
            sent_packet_count: 0,
        }
    }

    /// Drops every connection without telling the peers, as when the process is killed.
    pub fn reset(&mut self) {
        self.counters = TrafficCounters::default();
        self.connections.clear();
        self.events = EventQueue::default();
    }

    pub fn get_next_event_time(&self) -> Timestamp {
        self.events.get_next_time()
    }

    /// Returns the next event for the state machine that is due at `now`, with its stream's priority.
    pub fn poll_event(&mut self, now: Timestamp) -> Option<(Priority, Event)> {
        loop {
            let (priority, event) = match self.events.pop_due(now)? {
                QueuedEvent::Message(peer, priority, message) => (
                    priority,
                    Event::Message {
                        peer,
                        message: *message,
                    },
                ),
                QueuedEvent::Other(event) => (Priority::Control, *event),
            };
            match event {
                Event::Message { peer, .. } if !self.connections.contains_key(&peer) => {}
                Event::PeerDisconnected { peer } if self.connections.remove(&peer).is_none() => {}
                event => return Some((priority, event)),
            }
        }
    }

    pub fn connect(&mut self, now: Timestamp, address: SocketAddr) {
        let Some(remote_node) = find_node(address, self.world.plan.nodes.len()) else {
            return self
                .events
                .push(now + IDLE_TIMEOUT, Event::ConnectFailed { address }.into());
        };
        let remote_peer = self.add_connection(now, remote_node, PeerId(0), Phase::Dialing);
        self.emit_packet(
            now,
            remote_node,
            HANDSHAKE_PACKET_BYTES,
            Payload::Dial { remote_peer },
        );
    }

    /// Closes a connection after its queued [`Priority::Control`] messages.
    pub fn disconnect(&mut self, now: Timestamp, peer: PeerId) {
        while self.has_queued_messages(peer, Priority::Control) {
            self.emit_data(now, peer, Priority::Control);
        }
        self.emit_control(now, peer, |peer| Payload::Close { peer });
        self.events
            .push(now, Event::PeerDisconnected { peer }.into());
    }

    /// Closes idle connections and sends the acknowledgements and keep-alives that are due.
    /// Returns the bytes that wait for the uplink.
    pub fn handle_tick(&mut self, now: Timestamp) -> u64 {
        let (idle_time, keep_alive_time) = (now - IDLE_TIMEOUT, now - KEEP_ALIVE_INTERVAL);
        let mut queued_bytes = 0;
        let mut due_peers = Vec::new();
        for (&peer, connection) in &self.connections {
            queued_bytes += connection.queued_bytes as u64;
            let is_idle = connection.last_receive_time <= idle_time;
            let needs_packet =
                connection.ack_deadline <= now || connection.last_send_time <= keep_alive_time;
            if is_idle || (needs_packet && connection.phase == Phase::Open) {
                due_peers.push((peer, is_idle));
            }
        }
        for (peer, is_idle) in due_peers {
            if is_idle {
                self.close_idle_connection(now, peer);
            } else {
                self.emit_control(now, peer, |peer| Payload::Ack { peer });
            }
        }
        queued_bytes
    }

    fn add_connection(
        &mut self,
        now: Timestamp,
        remote_node: usize,
        remote_peer: PeerId,
        phase: Phase,
    ) -> PeerId {
        let round_trip_time = self.world.get_delay(self.node, remote_node)
            + self.world.get_delay(remote_node, self.node);
        self.last_peer.0 += 1;
        let connection = Connection::new(now, remote_node, remote_peer, phase, round_trip_time);
        self.connections
            .insert(self.last_peer, Box::new(connection));
        self.last_peer
    }

    fn open_connection(&mut self, now: Timestamp, peer: PeerId) {
        let Some(connection) = self.connections.get_mut(&peer) else {
            return;
        };
        let info = PeerInfo {
            wire_version: surge_core::WireVersion::LATEST,
            identity: self.world.plan.nodes[connection.remote_node]
                .keys
                .node_key
                .public_key(),
            address: get_address(connection.remote_node),
            is_outbound: connection.phase == Phase::Dialing,
            round_trip_time: connection.round_trip_time,
        };
        connection.phase = Phase::Open;
        self.events
            .push(now, Event::PeerConnected { peer, info }.into());
    }

    fn close_idle_connection(&mut self, now: Timestamp, peer: PeerId) {
        let Some(connection) = self.connections.get(&peer) else {
            return;
        };
        let address = get_address(connection.remote_node);
        match connection.phase {
            Phase::Open => {
                return self
                    .events
                    .push(now, Event::PeerDisconnected { peer }.into());
            }
            Phase::Dialing => self
                .events
                .push(now, Event::ConnectFailed { address }.into()),
            Phase::Accepting => {}
        }
        self.connections.remove(&peer);
    }

    /// Sends a packet without stream data. `create_payload` gets the remote id of the connection.
    fn emit_control(
        &mut self,
        now: Timestamp,
        peer: PeerId,
        create_payload: fn(PeerId) -> Payload,
    ) {
        let Some(connection) = self.connections.get_mut(&peer) else {
            return;
        };
        (connection.ack_deadline, connection.last_send_time) = (NEVER, now);
        let (receiver, payload) = (
            connection.remote_node,
            create_payload(connection.remote_peer),
        );
        self.emit_packet(
            now,
            receiver,
            PACKET_OVERHEAD_BYTES + ACK_FRAME_BYTES,
            payload,
        );
    }

    /// Returns the time for which a packet occupies `link_share` of one direction of the link.
    fn get_transmission_time(
        &self,
        now: Timestamp,
        size_bytes: usize,
        link_share: f64,
    ) -> Duration {
        let slow_periods = self.slow_link_periods.iter();
        let slow_rates =
            slow_periods.filter_map(|(period, mbit_s)| period.contains(&now).then_some(*mbit_s));
        let mbit_s = slow_rates.reduce(f64::min).unwrap_or(self.link_mbit_s) * link_share;
        Duration::from_micros((size_bytes as f64 * 8.0 / mbit_s).ceil() as u64)
    }
}
