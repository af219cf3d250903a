//! Peer managers joined by queues, in three regions.

use std::collections::BTreeSet;

use surge_consensus::{ChainRule, testing::TestNetwork};
use surge_core::TICK_INTERVAL;
use surge_crypto::Hash32;
use surge_ledger::{PoolId, PoolStake};

use crate::{
    Event, Message,
    peers::*,
    testing::{EventQueue, TICK},
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const ROUND_TRIP_MS: [[u64; 3]; 3] = [[30, 100, 300], [100, 40, 200], [300, 200, 60]];

pub fn get_address(node: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], node as u16 + 1))
}

pub fn get_node_key(node: usize) -> ed25519::SecretKey {
    ed25519::SecretKey::from_seed(&Hash32::digest(&node.to_be_bytes()).0)
}

pub fn get_identity(node: usize) -> ed25519::PublicKey {
    get_node_key(node).public_key()
}

pub fn get_round_trip_time(first: usize, second: usize) -> Duration {
    Duration::from_millis(ROUND_TRIP_MS[first % 3][second % 3])
}

pub struct Network {
    pub nodes: Vec<(PeerManager, Effects)>,
    pub now: Timestamp,
    /// The dialer and the listener of each open connection.
    pub links: BTreeMap<PeerId, (usize, usize)>,
    pub link_count: u64,
    queue: EventQueue<(usize, Event)>,
    /// Nodes below this index cannot reach the others.
    pub partition_index: usize,
}

impl Network {
    pub fn new(node_count: usize) -> Self {
        Self::with_stakes(&vec![1; node_count], |_, _| {})
    }

    pub fn with_stakes(stakes: &[Coin], configure: impl Fn(usize, &mut NodeSettings)) -> Self {
        let node_count = stakes.len();
        let pools = stakes
            .iter()
            .enumerate()
            .filter(|(_, stake)| **stake > 0)
            .map(|(node, &stake)| PoolStake {
                id: PoolId(get_identity(node).hash()),
                stake,
                vrf_key_hash: Hash32::default(),
                voting_key: None,
                node_key: Some(get_identity(node)),
            });
        let stake = Arc::new(StakeDistribution::new(pools.collect()));
        let now = Timestamp::from_secs(1_000);
        let config = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |_| {}).config;
        let create_node = |node| {
            let mut settings = NodeSettings {
                public_address: Some(get_address(node)),
                bootstrap_addresses: (0..node_count.min(3)).map(get_address).collect(),
                random_seed: Hash32::digest(&node.to_be_bytes()).0,
                ..NodeSettings::default()
            };
            configure(node, &mut settings);
            let mut effects = crate::testing::create_effects(&config, now, settings.random_seed);
            let manager = PeerManager::new(
                &mut effects,
                &settings,
                get_node_key(node),
                config.genesis_hash,
                stake.clone(),
                &[],
            );
            (manager, effects)
        };
        let nodes = (0..node_count).map(create_node).collect();
        Self {
            nodes,
            now,
            links: BTreeMap::new(),
            link_count: 0,
            queue: EventQueue::default(),
            partition_index: 0,
        }
    }

    pub fn is_cut(&self, first: usize, second: usize) -> bool {
        (first < self.partition_index) != (second < self.partition_index)
    }

    pub fn start_partition(&mut self, partition_index: usize) {
        self.partition_index = partition_index;
        for (peer, (dialer, listener)) in self.links.clone() {
            if self.is_cut(dialer, listener) {
                self.close_link(peer, CONNECT_TIMEOUT);
            }
        }
    }

    pub fn schedule_event(&mut self, delay: Duration, node: usize, event: Event) {
        self.queue.schedule_event(self.now + delay, (node, event));
    }

    pub fn close_link(&mut self, peer: PeerId, delay: Duration) {
        for node in self
            .links
            .remove(&peer)
            .into_iter()
            .flat_map(<[usize; 2]>::from)
        {
            self.schedule_event(delay, node, Event::PeerDisconnected { peer });
        }
    }

    pub fn open_link(&mut self, dialer: usize, address: SocketAddr) {
        let listener = usize::from(address.port()) - 1;
        if self.is_cut(dialer, listener) {
            return self.schedule_event(CONNECT_TIMEOUT, dialer, Event::ConnectFailed { address });
        }
        self.link_count += 1;
        let (peer, round_trip_time) = (
            PeerId(self.link_count),
            get_round_trip_time(dialer, listener),
        );
        self.links.insert(peer, (dialer, listener));
        for (node, remote, is_outbound) in [(dialer, listener, true), (listener, dialer, false)] {
            let info = PeerInfo {
                wire_version: surge_core::WireVersion::LATEST,
                identity: get_identity(remote),
                address: get_address(remote),
                is_outbound,
                round_trip_time,
            };
            self.schedule_event(round_trip_time, node, Event::PeerConnected { peer, info });
        }
    }

    pub fn deliver_event(&mut self, node: usize, event: Event) {
        let (manager, effects) = &mut self.nodes[node];
        effects.now = self.now;
        match event {
            Event::PeerConnected { peer, info } => manager.handle_connected(effects, peer, info),
            Event::PeerDisconnected { peer } => manager.handle_disconnected(peer),
            Event::ConnectFailed { address } => manager.handle_connect_failed(effects, address),
            Event::Message {
                peer,
                message: Message::Peers(message),
            } => manager.handle_message(effects, peer, message),
            _ => manager.handle_tick(effects),
        }
        assert_eq!(effects.poll_violation(), None);
        while let Some(output) = self.nodes[node].1.poll_output() {
            match output {
                Output::Connect { address } => self.open_link(node, address),
                Output::Disconnect { peer, .. } => {
                    self.close_link(peer, Duration::from_millis(150))
                }
                Output::Send { peer, message, .. } => {
                    if let Some(&(dialer, listener)) = self.links.get(&peer) {
                        let delay = get_round_trip_time(dialer, listener) / 2;
                        self.schedule_event(
                            delay,
                            dialer + listener - node,
                            Event::Message { peer, message },
                        );
                    }
                }
                Output::Write { .. } => {}
                other => panic!("unexpected output {other:?}"),
            }
        }
    }

    pub fn run_for(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.now += TICK_INTERVAL;
            while let Some((_, (node, event))) = self.queue.poll_event(self.now) {
                self.deliver_event(node, event);
            }
            (0..self.nodes.len()).for_each(|node| self.deliver_event(node, TICK));
        }
    }

    /// Returns each node's peers over the connections that both ends consider active.
    pub fn list_neighbors(&self) -> Vec<Vec<usize>> {
        let mut neighbors = vec![Vec::new(); self.nodes.len()];
        for (&peer, &(dialer, listener)) in &self.links {
            if self.nodes[dialer].0.is_active(peer) && self.nodes[listener].0.is_active(peer) {
                neighbors[dialer].push(listener);
                neighbors[listener].push(dialer);
            }
        }
        neighbors
    }

    pub fn count_edges(&self, predicate: impl Fn(usize, usize) -> bool) -> usize {
        let count_matches = |(node, peers): (usize, Vec<usize>)| {
            peers
                .into_iter()
                .filter(|&peer| predicate(node, peer))
                .count()
        };
        self.list_neighbors()
            .into_iter()
            .enumerate()
            .map(count_matches)
            .sum::<usize>()
            / 2
    }

    pub fn is_connected(&self) -> bool {
        let neighbors = self.list_neighbors();
        let (mut visited, mut stack) = (BTreeSet::from([0]), vec![0]);
        while let Some(node) = stack.pop() {
            stack.extend(neighbors[node].iter().filter(|&&peer| visited.insert(peer)));
        }
        visited.len() == self.nodes.len()
    }
}
