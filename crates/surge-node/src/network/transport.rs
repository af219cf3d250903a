//! All connections of a node, and the scheduler that divides the uplink among them.

use std::{
    collections::{BTreeMap, VecDeque},
    net::SocketAddr,
    time::Instant,
};

use quinn_proto::{ClientConfig, ConnectionHandle, DatagramEvent, Endpoint, Incoming, Transmit};
use surge_core::PeerId;
use surge_crypto::{Hash32, ed25519};
use surge_protocol::peers::get_host;

use super::{
    Command, Datagram, NetworkEvent, connection::Connection, quic, rate_limiter::RateLimiter,
};

/// The scheduler sends at this share of the link, so that the bottleneck's own queue stays empty.
const PACING_PERCENT: u64 = 99;
/// Share of the link for answers to datagrams that belong to no connection.
const RESPONSE_PERCENT: u64 = 5;
/// Bound on all connections, above which inbound ones are refused.
const MAX_CONNECTION_COUNT: usize = 384;
/// Bound on concurrent handshakes, above which inbound connections are refused.
const MAX_HANDSHAKE_COUNT: usize = 192;
/// The last quarter of both bounds is reserved for hosts with fewer connections than this.
const RESERVED_CONNECTIONS_PER_HOST: usize = 4;
/// Above this many concurrent handshakes, a client must first prove its address.
const UNVALIDATED_HANDSHAKE_COUNT: usize = 64;

/// QUIC connections to authenticated peers, with strict priority across all of them.
pub struct Transport {
    endpoint: Endpoint,
    client_config: ClientConfig,
    connections: BTreeMap<ConnectionHandle, Box<Connection>>,
    last_peer: PeerId,
    pacer: RateLimiter,
    response_limiter: RateLimiter,
    responses: VecDeque<Datagram>,
    events: VecDeque<NetworkEvent>,
    /// Holds the datagram that is being built.
    buffer: Vec<u8>,
}

impl Transport {
    /// `is_ipv4` is the address family of the socket, which determines the datagram size.
    pub fn new(
        node_key: &ed25519::SecretKey,
        era_id: &Hash32,
        link_bytes_per_s: u64,
        is_ipv4: bool,
        now: Instant,
    ) -> Self {
        let (endpoint, client_config) =
            quic::build_endpoint(node_key, era_id, link_bytes_per_s, is_ipv4);
        Self {
            endpoint,
            client_config,
            connections: BTreeMap::new(),
            last_peer: PeerId(0),
            pacer: RateLimiter::new(link_bytes_per_s * PACING_PERCENT / 100, now),
            response_limiter: RateLimiter::new(link_bytes_per_s * RESPONSE_PERCENT / 100, now),
            responses: VecDeque::new(),
            events: VecDeque::new(),
            buffer: Vec::new(),
        }
    }

    pub(super) fn handle_command(&mut self, now: Instant, command: Command) {
        let mut find_connection = {
            let mut connections = self.connections.values_mut();
            move |peer| connections.find(|connection| connection.peer == peer)
        };
        match command {
            Command::Connect(address) => self.connect(now, address),
            Command::Send {
                peer,
                priority,
                message,
            } => {
                if let Some(connection) = find_connection(peer) {
                    connection.send_message(now, priority, &message, &mut self.events);
                }
            }
            Command::Disconnect { peer, reason } => {
                if let Some(connection) = find_connection(peer) {
                    connection.disconnect(now, &reason, &mut self.events);
                }
            }
        }
    }

    fn connect(&mut self, now: Instant, address: SocketAddr) {
        match self
            .endpoint
            .connect(now, self.client_config.clone(), address, "surge")
        {
            Ok((handle, quic)) => self.add_connection(now, handle, quic),
            Err(error) => {
                tracing::info!(%address, %error, "cannot connect");
                self.events.push_back(NetworkEvent::ConnectFailed(address));
            }
        }
    }

    fn add_connection(
        &mut self,
        now: Instant,
        handle: ConnectionHandle,
        quic: quinn_proto::Connection,
    ) {
        self.last_peer.0 += 1;
        self.connections
            .insert(handle, Box::new(Connection::new(self.last_peer, quic, now)));
    }

    pub(super) fn handle_datagram(
        &mut self,
        now: Instant,
        Datagram {
            address,
            local_ip,
            payload,
        }: Datagram,
    ) {
        self.buffer.clear();
        let response =
            match self
                .endpoint
                .handle(now, address, local_ip, None, payload, &mut self.buffer)
            {
                Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                    if let Some(connection) = self.connections.get_mut(&handle) {
                        connection.handle_event(event);
                    }
                    None
                }
                Some(DatagramEvent::NewConnection(incoming)) => self.handle_incoming(now, incoming),
                Some(DatagramEvent::Response(transmit)) => Some(transmit),
                None => None,
            };
        if let Some(transmit) = response
            && self.response_limiter.ready_at() <= now
        {
            let datagram = self.copy_datagram(&transmit);
            self.response_limiter
                .consume_bytes(now, datagram.ip_bytes());
            self.responses.push_back(datagram);
        }
    }

    fn handle_incoming(&mut self, now: Instant, incoming: Incoming) -> Option<Transmit> {
        let connections = self.connections.values().map(|connection| &connection.quic);
        let host = get_host(incoming.remote_address());
        let host_connection_count = (connections.clone())
            .filter(|quic| get_host(quic.remote_address()) == host)
            .count();
        let may_use_reserve = host_connection_count < RESERVED_CONNECTIONS_PER_HOST;
        let get_limit = |bound| {
            if may_use_reserve {
                bound
            } else {
                bound / 4 * 3
            }
        };
        let handshake_count = connections.filter(|quic| quic.is_handshaking()).count();
        if self.connections.len() >= get_limit(MAX_CONNECTION_COUNT)
            || handshake_count >= get_limit(MAX_HANDSHAKE_COUNT)
        {
            return Some(self.endpoint.refuse(incoming, &mut self.buffer));
        }
        if handshake_count >= UNVALIDATED_HANDSHAKE_COUNT && !incoming.remote_address_validated() {
            return self.endpoint.retry(incoming, &mut self.buffer).ok();
        }
        match self.endpoint.accept(incoming, now, &mut self.buffer, None) {
            Ok((handle, quic)) => {
                self.add_connection(now, handle, quic);
                None
            }
            Err(error) => error.response,
        }
    }

    /// Runs the expired timers and reads what has arrived. Call it before the `poll` methods.
    pub(super) fn advance(&mut self, now: Instant) {
        self.connections.retain(|handle, connection| {
            connection.advance(now, &mut self.events);
            while let Some(event) = connection.quic.poll_endpoint_events() {
                if let Some(event) = self.endpoint.handle_event(*handle, event) {
                    connection.handle_event(event);
                }
            }
            !connection.quic.is_drained()
        });
    }

    /// Closes every connection, so that the peers need not wait for the idle timeout.
    pub(super) fn close_connections(&mut self, now: Instant) {
        for connection in self.connections.values_mut() {
            connection.close(now, "the node is shutting down", &mut self.events);
        }
    }

    pub(super) fn poll_event(&mut self) -> Option<NetworkEvent> {
        self.events.pop_front()
    }

    /// Returns the most urgent datagram, if the pacer permits one at `now`.
    pub(super) fn poll_transmit(&mut self, now: Instant) -> Option<Datagram> {
        if self.pacer.ready_at() > now {
            return None;
        }
        let datagram = self.responses.pop_front().or_else(|| {
            let transmit = self.build_packet(now)?;
            Some(self.copy_datagram(&transmit))
        })?;
        self.pacer.consume_bytes(now, datagram.ip_bytes());
        Some(datagram)
    }

    /// ACKs, retransmissions and handshakes go first, then messages in their send order.
    fn build_packet(&mut self, now: Instant) -> Option<Transmit> {
        self.buffer.clear();
        loop {
            let orders = self
                .connections
                .iter()
                .filter_map(|(handle, connection)| Some((connection.get_send_order()?, *handle)));
            let next = orders.min();
            // The next data packet carries whatever its own connection has to flush.
            let mut others = self
                .connections
                .iter_mut()
                .filter(|(handle, _)| next.is_none_or(|(_, next_handle)| next_handle != **handle));
            if let Some(transmit) =
                others.find_map(|(_, connection)| connection.poll_flush(now, &mut self.buffer))
            {
                return Some(transmit);
            }
            let ((priority, _), handle) = next?;
            // A connection that builds no packet leaves the send order, so the loop ends.
            if let Some(transmit) =
                self.connections
                    .get_mut(&handle)?
                    .poll_data(now, priority, &mut self.buffer)
            {
                return Some(transmit);
            }
        }
    }

    fn copy_datagram(&self, transmit: &Transmit) -> Datagram {
        Datagram {
            local_ip: transmit.src_ip,
            address: transmit.destination,
            payload: self.buffer[..transmit.size].into(),
        }
    }

    /// Returns the time at which a timer expires or a waiting datagram may be sent.
    pub(super) fn poll_timeout(&mut self, now: Instant) -> Option<Instant> {
        let transmit_time = self.has_pending_transmit().then(|| self.pacer.ready_at());
        let timeouts = self
            .connections
            .values_mut()
            .filter_map(|connection| connection.poll_timeout(now));
        timeouts.chain(transmit_time).min()
    }

    pub(super) fn has_pending_transmit(&self) -> bool {
        !self.responses.is_empty()
            || self
                .connections
                .values()
                .any(|connection| connection.has_pending_transmit())
    }

    /// Returns the bytes that wait for the uplink. Those of a stalled peer delay nobody, so they
    /// do not count.
    pub(super) fn get_queued_bytes(&self) -> usize {
        self.connections
            .values()
            .map(|connection| connection.get_sendable_bytes())
            .sum()
    }

    /// Returns the number of packets lost since the last call.
    pub(super) fn take_lost_packet_count(&mut self) -> u64 {
        self.connections
            .values_mut()
            .map(|connection| connection.take_lost_packet_count())
            .sum()
    }
}
