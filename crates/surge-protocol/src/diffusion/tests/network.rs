//! Diffusion instances joined by queues. A message takes one tick; links have no rate limit.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use surge_consensus::{
    Bundle, BundleHash, ChainRule, EbData, Timestamp, VerifiedBundle, testing::TestNetwork,
};
use surge_core::{TICK_INTERVAL, testing::MemoryStore};
use surge_crypto::codec;
use surge_ledger::Slot;

use crate::{diffusion::*, *};

pub const LINK_BYTES_PER_S: u64 = 1_250_000;

pub struct TestNode {
    pub diffusion: Diffusion,
    pub effects: Effects,
    pub store: MemoryStore,
    pub sent_bundle_count: usize,
    pub events: Vec<DiffusionEvent>,
    pub received_bytes: BTreeMap<&'static str, usize>,
    /// Changes or drops each message that the node sends.
    pub filter_message: fn(DiffusionMessage) -> Option<DiffusionMessage>,
    /// If set, the node sends one bundle or chunk per interval, and other messages at once.
    pub data_interval: Option<Duration>,
    delayed_data: VecDeque<(Timestamp, usize, DiffusionMessage)>,
}

impl TestNode {
    pub fn list_bundles(&self) -> Vec<BundleHash> {
        let get_hash = |event: &DiffusionEvent| match event {
            DiffusionEvent::Bundle(verified) => Some(verified.bundle.hash()),
            _ => None,
        };
        self.events.iter().filter_map(get_hash).collect()
    }

    pub fn get_received_bytes(&self, kind: &str) -> usize {
        self.received_bytes.get(kind).copied().unwrap_or(0)
    }

    pub fn set_demand(&mut self, demand: Demand) {
        self.diffusion.set_demand(&mut self.effects, demand);
    }

    pub fn publish_bundle(&mut self, bundle: Arc<VerifiedBundle>) {
        self.diffusion.publish_bundle(&mut self.effects, bundle);
    }

    pub fn publish_endorser_block(&mut self, data: &Arc<EbData>) {
        self.diffusion
            .publish_endorser_block(&mut self.effects, 0, data.clone());
    }

    pub fn receive_message(&mut self, sender: usize, message: DiffusionMessage) {
        *self.received_bytes.entry(message.kind()).or_default() += minicbor::len(&message);
        self.diffusion
            .handle_message(&mut self.effects, PeerId(sender as u64), message);
    }

    pub fn has_endorser_block(&self, data: &EbData) -> bool {
        matches!(
            self.diffusion.get_endorser_block(&data.get_reference()),
            EbStatus::Complete { .. }
        )
    }
}

/// A peer's id is its node index.
pub struct Network {
    pub fixture: TestNetwork,
    pub nodes: Vec<TestNode>,
    /// The nodes from this index on have no stake.
    pub staked_node_count: u64,
    now: Timestamp,
    messages: Vec<(usize, usize, DiffusionMessage)>,
    used_fund_count: usize,
}

impl Network {
    /// Creates unconnected nodes on a chain with two pools.
    pub fn new(node_count: usize) -> Self {
        Self::with_stakes(node_count, &[1_000, 1_000])
    }

    /// Creates unconnected nodes on a chain with one pool for each of `stakes`.
    pub fn with_stakes(node_count: usize, stakes: &[u64]) -> Self {
        let fixture = TestNetwork::new(ChainRule::Pipelined, stakes);
        let now = fixture.config.start_time;
        let mut network = Self {
            fixture,
            nodes: Vec::new(),
            staked_node_count: node_count as u64,
            now,
            messages: Vec::new(),
            used_fund_count: 0,
        };
        network.nodes = (0..node_count)
            .map(|index| network.create_node(index))
            .collect();
        network
    }

    /// Creates a ring in which each node is connected to the `distance` nodes on either side.
    pub fn create_ring(node_count: usize, distance: usize) -> Self {
        let mut network = Self::new(node_count);
        for index in 0..node_count {
            (1..=distance)
                .for_each(|offset| network.connect_nodes(index, (index + offset) % node_count));
        }
        network.run_for_ms(100);
        network
    }

    pub fn create_node(&self, index: usize) -> TestNode {
        let settings = NodeSettings {
            link_bytes_per_s: LINK_BYTES_PER_S,
            random_seed: [index as u8; 32],
            ..NodeSettings::default()
        };
        let view = ChainView::new(self.fixture.genesis_block.clone());
        TestNode {
            diffusion: Diffusion::new(self.fixture.config.clone(), &settings, Arc::new(view)),
            effects: crate::testing::create_effects(
                &self.fixture.config,
                self.now,
                settings.random_seed,
            ),
            store: MemoryStore::default(),
            sent_bundle_count: 0,
            events: Vec::new(),
            received_bytes: BTreeMap::new(),
            filter_message: Some,
            data_interval: None,
            delayed_data: VecDeque::new(),
        }
    }

    pub fn connect_nodes(&mut self, first: usize, second: usize) {
        self.connect_at_distance(first, second, 2 * TICK_INTERVAL);
    }

    /// The nodes rank each other by `round_trip_time`, but their messages still take one tick.
    pub fn connect_at_distance(&mut self, first: usize, second: usize, round_trip_time: Duration) {
        for (index, remote) in [(first, second), (second, first)] {
            let info = surge_core::testing::create_peer_info(
                surge_crypto::ed25519::PublicKey([remote as u8; 32]),
                index == first,
                round_trip_time,
            );
            let node = &mut self.nodes[index];
            node.diffusion
                .add_peer(&mut node.effects, PeerId(remote as u64), &info);
            node.diffusion
                .update_peer_classes(|peer| match peer.0 < self.staked_node_count {
                    true => peers::PeerClass::Staked,
                    false => peers::PeerClass::Stakeless,
                });
        }
    }

    pub fn get_slot(&self) -> Slot {
        self.fixture.config.get_slot(self.now)
    }

    /// Creates a bundle of new 500 B payments, signed by the pool at `pool_index`.
    pub fn create_bundle(
        &mut self,
        pool_index: usize,
        transaction_count: usize,
    ) -> Arc<VerifiedBundle> {
        let fund_indexes = self.used_fund_count..self.used_fund_count + transaction_count;
        self.used_fund_count = fund_indexes.end;
        let transactions: Vec<_> = fund_indexes
            .map(|index| self.fixture.create_payment(index))
            .collect();
        let encodings = transactions
            .iter()
            .map(|transaction| transaction.bytes().clone())
            .collect();
        let key = &self.fixture.pools[pool_index].keys.node_key;
        let bundle = Bundle::sign(&self.fixture.config, key, self.get_slot(), false, encodings);
        Arc::new(VerifiedBundle {
            bundle,
            transactions,
        })
    }

    pub fn run_for_ms(&mut self, milliseconds: u64) {
        let end = self.now + Duration::from_millis(milliseconds);
        while self.now < end {
            (0..self.nodes.len()).for_each(|index| self.process_outputs(index));
            self.now += TICK_INTERVAL;
            self.nodes
                .iter_mut()
                .for_each(|node| node.effects.now = self.now);
            for (sender, receiver, message) in mem::take(&mut self.messages) {
                self.nodes[receiver].receive_message(sender, message);
            }
            for node in &mut self.nodes {
                node.diffusion.handle_tick(&mut node.effects);
                node.events
                    .extend(std::iter::from_fn(|| node.diffusion.poll_event()));
            }
        }
    }

    fn process_outputs(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        while let Some((_, receiver, message)) = node
            .delayed_data
            .pop_front_if(|(time, ..)| *time <= self.now)
        {
            self.messages.push((index, receiver, message));
        }
        while let Some((peer, message)) =
            testing::poll_diffusion_message(&mut node.diffusion, &mut node.effects, &mut node.store)
        {
            node.sent_bundle_count += usize::from(message.kind() == "bundle");
            let receiver = peer.0 as usize;
            let message = codec::decode(&codec::encode(&message)).unwrap();
            if let Some(interval) = node.data_interval.filter(|_| super::is_data(&message)) {
                let last_time = node.delayed_data.back().map(|(time, ..)| *time);
                let time = last_time.unwrap_or(self.now) + interval;
                node.delayed_data.push_back((time, receiver, message));
            } else if let Some(message) = (node.filter_message)(message) {
                self.messages.push((index, receiver, message));
            }
        }
    }
}
