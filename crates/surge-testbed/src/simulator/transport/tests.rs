use std::mem;

use rand::SeedableRng;
use surge_consensus::BlockHash;
use surge_core::ObjectKey;
use surge_protocol::{
    Message,
    diffusion::{ChunkMessage, DiffusionMessage},
};

use super::*;
use crate::{network::NetworkPlan, scenario::Scenario, simulator::Settings};

/// The id that each of nodes 1 and 2 gives to its connection to node 0.
const RECEIVER: PeerId = PeerId(1);

/// Three hosts at 10 Mb/s and 50 ms one way, two of which are connected to node 0.
struct Network<'a> {
    now: Timestamp,
    transports: Vec<Transport<'a>>,
    packets: EventQueue<(usize, Packet)>,
}

fn with_network(loss_percent: f64, test: impl FnOnce(&mut Network)) {
    let text = format!(
        "load.phases = [{{ duration_s = 1, tx_per_s = 1 }}]\n\
         network = {{ node_count = 3, loss_percent = {loss_percent}, region_weights = [1], region_rtt_ms = [[100]] }}"
    );
    let (plan, settings) = (
        NetworkPlan::new(&Scenario::parse(&text, |_| {}).unwrap()).unwrap(),
        Settings::default(),
    );
    let world = World::new(&plan, &settings).unwrap();
    let transports = (0..3)
        .map(|node| Transport::new(&world, node, ChaCha8Rng::seed_from_u64(0)))
        .collect();
    let mut network = Network {
        now: world.config.start_time,
        transports,
        packets: EventQueue::default(),
    };
    for node in [1, 2] {
        network.transports[node].connect(network.now, get_address(0));
    }
    assert!(matches!(
        network.run_for(500)[..],
        [
            (150..160, Event::PeerConnected { .. }),
            (_, Event::PeerConnected { .. })
        ]
    ));
    test(&mut network);
}

impl Network<'_> {
    fn send_chunk(&mut self, sender: usize, priority: Priority, index: u16, size_bytes: usize) {
        let data = ChunkMessage::Data {
            index,
            push_hop_count: 0,
            bytes: vec![0; size_bytes].into(),
        };
        let message = DiffusionMessage::Chunks(ObjectKey::Body(BlockHash::default()), data);
        self.transports[sender].send_message(self.now, RECEIVER, priority, message.into());
    }

    /// Returns the events of node 0, each with the milliseconds that had elapsed.
    fn run_for(&mut self, duration_ms: u64) -> Vec<(u64, Event)> {
        let mut events = Vec::new();
        for elapsed_ms in 1..=duration_ms {
            self.now += Duration::from_millis(1);
            for transport in &mut self.transports {
                transport.transmit_until(self.now);
                transport.handle_tick(self.now);
                for packet in mem::take(&mut *transport.world.inboxes[transport.node].lock()) {
                    self.packets
                        .push(packet.arrival_time, (transport.node, packet));
                }
            }
            while let Some((node, packet)) = self.packets.pop_due(self.now) {
                self.transports[node].receive_packet(packet.arrival_time, packet);
            }
            events.extend(
                std::iter::from_fn(|| self.transports[0].poll_event(self.now))
                    .map(|(_, event)| (elapsed_ms, event)),
            );
        }
        events
    }

    fn receive_chunks(&mut self) -> Vec<(u64, u16)> {
        let get_index = |(elapsed_ms, event)| match event {
            Event::Message {
                message:
                    Message::Diffusion(DiffusionMessage::Chunks(_, ChunkMessage::Data { index, .. })),
                ..
            } => (elapsed_ms, index),
            other => panic!("unexpected {other:?}"),
        };
        self.run_for(3_000).into_iter().map(get_index).collect()
    }
}

#[test]
fn control_message_preempts_a_transfer_at_the_link_rate() {
    with_network(0.0, |network| {
        network.send_chunk(1, Priority::Unreferenced, 0, 1_000_000);
        network.run_for(100);
        network.send_chunk(1, Priority::Control, 1, 100);
        // 693 packets of 1,500 B take 840 ms at 9.9 Mb/s.
        let chunks = network.receive_chunks();
        assert!(
            matches!(chunks[..], [(50..55, 1), (790..800, 0)]),
            "{chunks:?}"
        );
    });
}

#[test]
fn senders_share_the_downlink() {
    with_network(0.0, |network| {
        network.send_chunk(1, Priority::Unreferenced, 0, 200_000);
        network.send_chunk(2, Priority::Unreferenced, 0, 200_000);
        let chunks = network.receive_chunks();
        assert!(
            matches!(chunks[..], [(380..390, 0), (380..390, 0)]),
            "{chunks:?}"
        );
    });
}

#[test]
fn loss_delays_a_stream_but_keeps_its_order() {
    with_network(10.0, |network| {
        (0..100).for_each(|index| network.send_chunk(1, Priority::Unreferenced, index, 1_400));
        let chunks = network.receive_chunks();
        assert!(chunks.iter().map(|&(_, index)| index).eq(0..100));
        assert!(chunks[99].0 > 250, "{chunks:?}");
    });
}

#[test]
fn only_the_connection_to_a_killed_peer_times_out() {
    with_network(0.0, |network| {
        network.transports[1].reset();
        assert!(matches!(
            network.run_for(12_000)[..],
            [(4_000..=5_000, Event::PeerDisconnected { .. })]
        ));
    });
}
