//! Transports joined by emulated links, in virtual time.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

use bytes::Bytes;
use surge_core::{PeerId, PeerInfo, Priority};
use surge_crypto::Hash32;

use super::create_transport;
use crate::{
    LinkEmulation,
    config::convert_to_bytes_per_s,
    network::{Command, IngressPermit, NetworkEvent, Transport, emulation::EmulatedLink},
};

pub fn get_address(index: usize) -> SocketAddr {
    ([127, 0, 0, 1 + index as u8], 1 + index as u16).into()
}

pub struct Host {
    pub transport: Transport,
    link: EmulatedLink,
    pub is_paused: bool,
    pub max_ip_bytes: u64,
    /// `Some` while the host does not process its messages.
    pub held_permits: Option<Vec<IngressPermit>>,
    pub peers: Vec<(PeerId, PeerInfo)>,
    pub failed_addresses: Vec<SocketAddr>,
    pub messages: Vec<(Instant, Bytes)>,
    pub sent_ip_bytes: u64,
}

impl Host {
    pub fn new(index: usize, genesis_hash: Hash32, link: &LinkEmulation, now: Instant) -> Self {
        Self {
            transport: create_transport(
                index,
                genesis_hash,
                convert_to_bytes_per_s(link.mbit_s),
                now,
            ),
            link: EmulatedLink::new(link, index as u64, now),
            is_paused: false,
            max_ip_bytes: 1500,
            held_permits: None,
            peers: Vec::new(),
            failed_addresses: Vec::new(),
            messages: Vec::new(),
            sent_ip_bytes: 0,
        }
    }

    pub fn count_received_bytes(&self) -> usize {
        self.messages.iter().map(|(_, message)| message.len()).sum()
    }

    fn advance(&mut self, now: Instant) {
        while let Some(datagram) = self.link.downlink.poll_datagram(now) {
            self.transport.handle_datagram(now, datagram);
        }
        self.transport.advance(now);
        while let Some(event) = self.transport.poll_event() {
            match event {
                NetworkEvent::Connected(peer, info) => self.peers.push((peer, info)),
                NetworkEvent::Disconnected(peer) => self.peers.retain(|(id, _)| *id != peer),
                NetworkEvent::Incompatible(_) => {}
                NetworkEvent::ConnectFailed(address) => self.failed_addresses.push(address),
                NetworkEvent::Message {
                    message, permit, ..
                } => {
                    self.messages.push((now, message));
                    if let Some(permits) = &mut self.held_permits {
                        permits.push(permit);
                    }
                }
            }
        }
        while let Some(datagram) = self.transport.poll_transmit(now) {
            self.sent_ip_bytes += datagram.ip_bytes();
            self.link.enqueue_outgoing(now, datagram);
        }
    }
}

pub struct Mesh {
    pub now: Instant,
    pub hosts: Vec<Host>,
}

impl Mesh {
    /// Creates one host for each link, and connects host 0 to all others.
    pub fn new_star(links: &[LinkEmulation]) -> Self {
        let now = Instant::now();
        let hosts = links
            .iter()
            .enumerate()
            .map(|(index, link)| Host::new(index, Hash32::default(), link, now));
        let mut mesh = Self {
            now,
            hosts: hosts.collect(),
        };
        (1..links.len())
            .for_each(|index| mesh.submit_command(0, Command::Connect(get_address(index))));
        mesh.run_for_ms(2000);
        assert_eq!(mesh.hosts[0].peers.len(), links.len() - 1);
        mesh
    }

    pub fn submit_command(&mut self, index: usize, command: Command) {
        self.hosts[index]
            .transport
            .handle_command(self.now, command);
    }

    pub fn find_peer(&self, from: usize, to: usize) -> PeerId {
        self.hosts[from]
            .peers
            .iter()
            .find(|(_, info)| info.address == get_address(to))
            .unwrap()
            .0
    }

    pub fn send_message(&mut self, from: usize, to: usize, priority: Priority, message: Vec<u8>) {
        let peer = self.find_peer(from, to);
        self.submit_command(
            from,
            Command::Send {
                peer,
                priority,
                message: message.into(),
            },
        );
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        self.run_in_steps(duration_ms, 1);
    }

    /// Each host wakes once in `step_ms`.
    pub fn run_in_steps(&mut self, duration_ms: u64, step_ms: u64) {
        for _ in 0..duration_ms / step_ms {
            self.now += Duration::from_millis(step_ms);
            for index in 0..self.hosts.len() {
                if !self.hosts[index].is_paused {
                    self.hosts[index].advance(self.now);
                }
                while let Some(mut datagram) = self.hosts[index].link.uplink.poll_datagram(self.now)
                {
                    let receiver = &mut self.hosts[usize::from(datagram.address.port()) - 1];
                    datagram.address = get_address(index);
                    if !receiver.is_paused && datagram.ip_bytes() <= receiver.max_ip_bytes {
                        receiver.link.enqueue_incoming(self.now, datagram);
                    }
                }
            }
        }
    }
}
