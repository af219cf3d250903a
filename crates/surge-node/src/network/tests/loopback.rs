//! The network thread on real sockets. A busy machine only delays these tests, so they check the
//! limits that the emulation must keep, and not speed.

use std::{
    fs, iter,
    net::{SocketAddr, UdpSocket},
    sync::{
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread::{self, Scope},
    time::{Duration, Instant},
};

use surge_core::{PeerId, PeerInfo, Priority};
use surge_crypto::Hash32;

use super::{LINK_BYTES_PER_S, create_link, create_transport};
use crate::{
    LinkEmulation,
    config::convert_to_bytes_per_s,
    metrics::Metrics,
    network::{
        Command, Network, NetworkEvent, PeerSocket, Transport, rate_limiter::BURST_DURATION,
    },
};

const EVENT_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Host {
    pub address: SocketAddr,
    pub network: Network,
    pub events: mpsc::Receiver<NetworkEvent>,
}

impl Host {
    pub fn spawn<'scope>(
        scope: &'scope Scope<'scope, '_>,
        index: usize,
        link: Option<&LinkEmulation>,
        metrics: &'scope Metrics,
    ) -> Self {
        Self::spawn_on_chain(
            scope,
            index,
            link,
            metrics,
            [127, 0, 0, 1],
            Hash32::default(),
        )
    }

    /// The other constructors configure the transport for [`LINK_BYTES_PER_S`], whatever the link is.
    pub fn spawn_at_link_rate<'scope>(
        scope: &'scope Scope<'scope, '_>,
        index: usize,
        link: &LinkEmulation,
        metrics: &'scope Metrics,
    ) -> Self {
        let bytes_per_s = convert_to_bytes_per_s(link.mbit_s);
        let transport = create_transport(index, Hash32::default(), bytes_per_s, Instant::now());
        Self::spawn_transport(scope, transport, Some(link), metrics, [127, 0, 0, 1])
    }

    fn spawn_on_chain<'scope>(
        scope: &'scope Scope<'scope, '_>,
        index: usize,
        link: Option<&LinkEmulation>,
        metrics: &'scope Metrics,
        listen_ip: [u8; 4],
        genesis_hash: Hash32,
    ) -> Self {
        let transport = create_transport(index, genesis_hash, LINK_BYTES_PER_S, Instant::now());
        Self::spawn_transport(scope, transport, link, metrics, listen_ip)
    }

    fn spawn_transport<'scope>(
        scope: &'scope Scope<'scope, '_>,
        transport: Transport,
        link: Option<&LinkEmulation>,
        metrics: &'scope Metrics,
        listen_ip: [u8; 4],
    ) -> Self {
        let socket = PeerSocket::bind((listen_ip, 0).into()).unwrap();
        let address = socket.local_address;
        let (sender, events) = mpsc::channel();
        let deliver_events = move |events: Vec<_>| {
            events
                .into_iter()
                .for_each(|event| drop(sender.send(event)))
        };
        let network =
            Network::spawn(scope, socket, transport, link, metrics, deliver_events).unwrap();
        Self {
            address,
            network,
            events,
        }
    }

    pub fn wait_for_event(&self) -> NetworkEvent {
        self.events.recv_timeout(EVENT_TIMEOUT).unwrap()
    }

    fn connect(&self, address: SocketAddr) -> (PeerId, PeerInfo) {
        self.network
            .submit_commands(vec![Command::Connect(address)]);
        match self.wait_for_event() {
            NetworkEvent::Connected(peer, info) => (peer, info),
            event => panic!("expected a connection, got {event:?}"),
        }
    }
}

/// Forwards datagrams between one client and `server`, and counts the IP bytes toward `server`.
/// Returns once the sender of `stop` is dropped and the socket is idle.
fn run_relay(
    socket: &UdpSocket,
    server: SocketAddr,
    ip_bytes: &AtomicU64,
    stop: mpsc::Receiver<()>,
) {
    socket
        .set_read_timeout(Some(Duration::from_millis(200)))
        .unwrap();
    let mut buffer = [0; 2000];
    let mut client = server;
    loop {
        let is_stopping = stop.try_recv() == Err(mpsc::TryRecvError::Disconnected);
        let (length, source) = match socket.recv_from(&mut buffer) {
            Ok(datagram) => datagram,
            Err(_) if is_stopping => return,
            Err(_) => continue,
        };
        assert!(length <= 1472);
        if source != server {
            client = source;
            ip_bytes.fetch_add(length as u64 + 28, Ordering::Relaxed);
        }
        socket
            .send_to(
                &buffer[..length],
                if source == server { client } else { server },
            )
            .unwrap();
    }
}

/// Sends 300 kB through a relay, with 2 Mb/s and 40 ms of one-way delay emulated at one end.
fn check_transfer(sender_link: Option<&LinkEmulation>, receiver_link: Option<&LinkEmulation>) {
    let metrics = [Metrics::default(), Metrics::default()];
    let relay = UdpSocket::bind("127.0.0.1:0").unwrap();
    let relayed_bytes = AtomicU64::new(0);
    thread::scope(|relay_scope| {
        // Dropped after the hosts' threads have sent their last datagrams.
        let (_stop_sender, stop) = mpsc::channel();
        thread::scope(|scope| {
            let sender = Host::spawn(scope, 0, sender_link, &metrics[0]);
            let receiver = Host::spawn(scope, 1, receiver_link, &metrics[1]);
            let (relay, relayed_bytes) = (&relay, &relayed_bytes);
            relay_scope.spawn(move || run_relay(relay, receiver.address, relayed_bytes, stop));
            let (peer, info) = sender.connect(relay.local_addr().unwrap());
            assert!(info.round_trip_time >= Duration::from_millis(40));

            // One message at a time fits the emulated queue, so that nothing is dropped.
            let start = Instant::now();
            for _ in 0..6 {
                let message = vec![7; 50_000].into();
                sender.network.submit_commands(vec![Command::Send {
                    peer,
                    priority: Priority::Unreferenced,
                    message,
                }]);
                iter::repeat_with(|| receiver.wait_for_event())
                    .find(|event| matches!(event, NetworkEvent::Message { .. }));
            }
            assert!(start.elapsed() >= 6 * (Duration::from_millis(200) - BURST_DURATION));
        });
    });
    let counted_bytes = metrics[0].ip_bytes.with_label_values(&["sent"]).get();
    assert!(counted_bytes > 310_000);
    assert_eq!(counted_bytes, relayed_bytes.into_inner());
}

#[test]
fn the_uplink_keeps_its_cap_and_the_metrics_count_the_bytes_on_the_wire() {
    check_transfer(Some(&create_link(2.0, 80.0, 0.0)), None);
}

#[test]
fn the_downlink_keeps_its_cap() {
    check_transfer(None, Some(&create_link(2.0, 80.0, 0.0)));
}

#[test]
fn the_rate_file_replaces_the_cap() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("link-rate.json");
    fs::write(&path, "2.0").unwrap();
    let link = LinkEmulation {
        rate_file: Some(path),
        ..create_link(1_000.0, 80.0, 0.0)
    };
    check_transfer(None, Some(&link));
}

#[test]
fn the_partition_file_cuts_and_restores_a_link() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("partition.json");
    let link = LinkEmulation {
        partition_file: Some(path.clone()),
        ..create_link(10.0, 0.0, 0.0)
    };
    let metrics = Metrics::default();
    thread::scope(|scope| {
        let client = Host::spawn(scope, 0, None, &metrics);
        let server = Host::spawn(scope, 1, Some(&link), &metrics);
        client.connect(server.address);
        assert!(matches!(
            server.wait_for_event(),
            NetworkEvent::Connected(..)
        ));
        fs::write(&path, serde_json::to_vec(&[client.address]).unwrap()).unwrap();
        assert!(matches!(
            client.wait_for_event(),
            NetworkEvent::Disconnected(_)
        ));
        assert!(matches!(
            server.wait_for_event(),
            NetworkEvent::Disconnected(_)
        ));
        fs::remove_file(&path).unwrap();
        client.connect(server.address);
    });
}

#[test]
fn node_on_every_interface_replies_from_the_dialed_address() {
    let metrics = Metrics::default();
    thread::scope(|scope| {
        let server = Host::spawn_on_chain(scope, 0, None, &metrics, [0; 4], Hash32::default());
        let address = ([127, 0, 0, 2], server.address.port()).into();
        assert_eq!(
            Host::spawn(scope, 1, None, &metrics)
                .connect(address)
                .1
                .address,
            address
        );
    });
}

#[test]
fn dialer_learns_that_a_node_has_another_genesis() {
    let metrics = Metrics::default();
    thread::scope(|scope| {
        let server =
            Host::spawn_on_chain(scope, 0, None, &metrics, [127, 0, 0, 1], Hash32([1; 32]));
        let client = Host::spawn(scope, 1, None, &metrics);
        client
            .network
            .submit_commands(vec![Command::Connect(server.address)]);
        assert!(
            matches!(client.wait_for_event(), NetworkEvent::Incompatible(address) if address == server.address)
        );
    });
}
