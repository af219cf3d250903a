//! A deterministic network of vote pools and finality components, with simulated time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use surge_consensus::testing::{BlockContent, TestNetwork};
use surge_consensus::{
    AppliedBlock, ChainConfig, CheckpointCertificate, Header, Height, NodeKeys, Timestamp,
    VoteSubject,
};
use surge_core::{ChainView, PeerId, RecoveredState, Store, TICK_INTERVAL, testing::MemoryStore};
use surge_crypto::{Hash32, codec};
use surge_protocol::finality::Finality;
use surge_protocol::peers::PeerClass;
use surge_protocol::testing::{self, EventQueue, TICK};
use surge_protocol::votes::{VoteAggregator, VoteCache, VoteEvent};
use surge_protocol::{Effects, Event, JobContext, JobResult, Message, Output};

pub const WRITE_LATENCY: Duration = Duration::from_millis(10);

/// Headers of one packet and of its acknowledgement.
const PACKET_OVERHEAD_BYTES: usize = 120;
const PACKET_PAYLOAD_BYTES: usize = 1_400;

pub struct TestNode {
    pub effects: Effects,
    pub votes: VoteAggregator,
    pub finality: Finality,
    pub view: ChainView,
    pub keys: NodeKeys,
    pub store: MemoryStore,
    /// Messages between nodes in different partitions are dropped.
    pub partition: usize,
    /// Whether the node drops every vote that it receives.
    pub is_withholding: bool,
    /// The peer whose relay this node is.
    pub producer: Option<PeerId>,
    pub banned_peers: BTreeSet<usize>,
    pub sent_bytes: usize,
    pub job_cost: Duration,
    peers: BTreeSet<usize>,
}

impl TestNode {
    pub fn get_metric(&self, name: &str) -> u64 {
        surge_core::testing::get_metric(name, |metrics| self.votes.collect_metrics(metrics))
    }

    /// Follows `chain` up to the current slot, confirms finalized blocks and runs the rounds.
    fn run_finality(&mut self, config: &ChainConfig, chain: &[Arc<AppliedBlock>]) {
        let slot = config.get_slot(self.effects.now);
        let block_count = chain.partition_point(|block| block.slot <= slot);
        let height = self.finality.finalized().height as usize;
        self.view = ChainView {
            confirmed: chain[height].clone(),
            unconfirmed: chain[height + 1..block_count].to_vec(),
        };
        self.finality.handle_tick(
            &mut self.effects,
            &self.view,
            &[],
            &mut self.votes,
            self.keys.pool.as_ref(),
        );
    }

    fn handle_event(&mut self, event: Event) {
        let Self {
            effects,
            votes,
            finality,
            view,
            is_withholding,
            producer,
            ..
        } = self;
        match event {
            Event::Message {
                message: Message::Votes(message),
                ..
            } if *is_withholding && !message.get_votes().is_empty() => {}
            Event::Tick { .. } => votes.handle_tick(effects),
            Event::Message {
                peer,
                message: Message::Votes(message),
            } => {
                let class = match *producer == Some(peer) {
                    true => PeerClass::OwnProducer,
                    false => PeerClass::Staked,
                };
                votes.handle_message(effects, peer, class, message)
            }
            Event::Message {
                peer,
                message: Message::Finality(message),
            } => finality.handle_message(effects, peer, message, view),
            Event::JobFinished(JobResult::Votes(result)) => {
                votes.handle_job_result(effects, result)
            }
            Event::JobFinished(JobResult::Finality(result)) => {
                finality.handle_job_result(effects, view, result)
            }
            Event::Written(ticket) => {
                effects.written_ticket = ticket;
                votes.handle_written(effects);
                finality.handle_written(effects);
            }
            event => panic!("unexpected event {event:?}"),
        }
        while let Some(VoteEvent::Certified {
            subject,
            certificate,
            ..
        }) = votes.poll_event()
        {
            if let VoteSubject::Checkpoint(link) = subject {
                finality.handle_certificate(
                    effects,
                    view,
                    &CheckpointCertificate { link, certificate },
                );
            }
        }
    }
}

pub struct Network {
    pub config: Arc<ChainConfig>,
    /// The blocks that every node follows, by height. Rounds run only if it goes beyond genesis.
    pub chain: Vec<Arc<AppliedBlock>>,
    pub nodes: Vec<TestNode>,
    pub now: Timestamp,
    events: EventQueue<(usize, Event)>,
    vote_cache: VoteCache,
}

/// One-way delay between two nodes, which are spread over three regions.
fn get_delay(from: usize, to: usize) -> Duration {
    Duration::from_millis([15, 60, 150][(from % 3).abs_diff(to % 3)])
}

impl Network {
    /// Creates one unconnected node per pool, and a chain of `block_count` blocks including genesis.
    pub fn new(fixture: &TestNetwork, block_count: usize) -> Self {
        let config = fixture.config.clone();
        let keys: Vec<_> = fixture.pools.iter().map(|pool| pool.keys.clone()).collect();
        let mut chain = vec![fixture.genesis_block.clone()];
        for height in 1..block_count {
            chain.push(fixture.extend_chain(&chain[height - 1], BlockContent::default()));
        }
        let now = config.start_time;
        let recovered = RecoveredState::from_genesis(chain[0].clone());
        let mut events = EventQueue::default();
        (0..keys.len()).for_each(|index| events.schedule_event(now, (index, TICK)));
        let nodes = keys.into_iter().map(|keys| TestNode {
            effects: testing::create_effects(
                &config,
                now,
                Hash32::digest(&keys.node_key.public_key().0).0,
            ),
            votes: VoteAggregator::new(config.clone()),
            finality: Finality::new(config.clone(), None, &recovered, Default::default(), now),
            view: ChainView::new(chain[0].clone()),
            keys,
            store: MemoryStore::default(),
            partition: 0,
            producer: None,
            is_withholding: false,
            banned_peers: BTreeSet::new(),
            sent_bytes: 0,
            job_cost: Duration::ZERO,
            peers: BTreeSet::new(),
        });
        Self {
            nodes: nodes.collect(),
            config,
            chain,
            now,
            events,
            vote_cache: VoteCache::default(),
        }
    }

    /// Makes each node dial six random nodes, for a mean degree of twelve in a large network.
    pub fn connect_mesh(&mut self) {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for index in 0..self.nodes.len() {
            for _ in 0..6 {
                let offset = rng.random_range(1..self.nodes.len());
                self.connect_nodes(index, (index + offset) % self.nodes.len());
            }
        }
    }

    /// Returns the peer from which each node first receives a flood from `root`, in partition 0.
    pub fn find_upstreams(&self, root: usize) -> BTreeMap<usize, Option<PeerId>> {
        let mut upstreams = BTreeMap::new();
        let mut arrivals = BTreeSet::from([(Duration::ZERO, root, None)]);
        while let Some((time, index, upstream)) = arrivals.pop_first() {
            if self.nodes[index].partition == 0 && !upstreams.contains_key(&index) {
                upstreams.insert(index, upstream);
                let peers = self.nodes[index].peers.iter();
                arrivals.extend(peers.map(|&peer| {
                    (
                        time + get_delay(index, peer),
                        peer,
                        Some(PeerId(index as u64)),
                    )
                }));
            }
        }
        upstreams
    }

    /// Makes every node record the floods of `headers`, of which node `i` has produced header `i`.
    pub fn record_floods(&mut self, headers: &[Header]) {
        for (root, header) in headers.iter().enumerate() {
            for (index, upstream) in self.find_upstreams(root) {
                self.nodes[index].votes.record_flood(header, upstream);
            }
        }
    }

    pub fn connect_nodes(&mut self, first: usize, second: usize) {
        for (index, peer_index) in [(first, second), (second, first)] {
            let info = surge_core::testing::create_peer_info(
                self.nodes[peer_index].keys.node_key.public_key(),
                index == first,
                2 * get_delay(first, second),
            );
            let (node, peer) = (&mut self.nodes[index], PeerId(peer_index as u64));
            if node.peers.insert(peer_index) {
                node.votes.add_peer(&mut node.effects, peer, &info);
                node.finality.add_peer(&mut node.effects, peer);
            }
        }
    }

    fn disconnect_nodes(&mut self, first: usize, second: usize) {
        for (index, peer_index) in [(first, second), (second, first)] {
            let (node, peer) = (&mut self.nodes[index], PeerId(peer_index as u64));
            node.peers.remove(&peer_index);
            node.votes.remove_peer(peer);
            node.finality.remove_peer(peer);
        }
    }

    /// Recreates a node's components from its store, without connections.
    pub fn restart_node(&mut self, index: usize) {
        for peer_index in self.nodes[index].peers.clone() {
            self.disconnect_nodes(index, peer_index);
        }
        let node = &mut self.nodes[index];
        let recovered = RecoveredState {
            justified: node.store.justified.clone(),
            finalized: node.store.get_finality_proof(Height::MAX).unwrap(),
            ..RecoveredState::from_genesis(self.chain[0].clone())
        };
        node.votes = VoteAggregator::new(self.config.clone());
        node.finality = Finality::new(
            self.config.clone(),
            None,
            &recovered,
            Default::default(),
            self.now,
        );
        node.run_finality(&self.config, &self.chain);
    }

    /// Delivers `message` immediately, as if node `from` had sent it.
    pub fn inject_message(&mut self, from: usize, to: usize, message: impl Into<Message>) {
        self.deliver_event(
            to,
            Event::Message {
                peer: PeerId(from as u64),
                message: message.into(),
            },
        );
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while let Some((time, (index, event))) = self.events.poll_event(end_time) {
            self.now = time;
            self.deliver_event(index, event);
        }
        self.now = end_time;
    }

    fn deliver_event(&mut self, index: usize, event: Event) {
        self.nodes[index].effects.now = self.now;
        if let Event::Tick { uplink_queue_bytes } = event {
            self.schedule_event(TICK_INTERVAL, index, Event::Tick { uplink_queue_bytes });
            if self.chain.len() > 1 {
                self.nodes[index].run_finality(&self.config, &self.chain);
            }
        }
        self.nodes[index].handle_event(event);
        while let Some(output) = self.nodes[index].effects.poll_output() {
            self.execute_output(index, output);
        }
        while let Some((peer, _)) = self.nodes[index].effects.poll_violation() {
            self.nodes[index].banned_peers.insert(peer.0 as usize);
            self.disconnect_nodes(index, peer.0 as usize);
        }
    }

    fn execute_output(&mut self, index: usize, output: Output) {
        let node = &mut self.nodes[index];
        match output {
            Output::Send { peer, message, .. } => {
                let (bytes, to) = (codec::encode(&message), peer.0 as usize);
                node.sent_bytes += bytes.len()
                    + bytes.len().div_ceil(PACKET_PAYLOAD_BYTES) * PACKET_OVERHEAD_BYTES;
                if self.nodes[index].partition == self.nodes[to].partition {
                    let event = Event::Message {
                        peer: PeerId(index as u64),
                        message: codec::decode(&bytes).unwrap(),
                    };
                    self.schedule_event(get_delay(index, to), to, event);
                }
            }
            Output::Job(job) => {
                let cost = job.cost;
                node.job_cost += cost;
                let results = job.run(&JobContext {
                    store: &node.store,
                    vote_cache: &self.vote_cache,
                });
                for result in results {
                    self.schedule_event(cost, index, Event::JobFinished(result));
                }
            }
            Output::Write {
                ticket, records, ..
            } => {
                node.store.write_records(records);
                self.schedule_event(WRITE_LATENCY, index, Event::Written(ticket));
            }
            Output::WriteSigningRecord(_) => {}
            output => panic!("unexpected output {output:?}"),
        }
    }

    fn schedule_event(&mut self, delay: Duration, index: usize, event: Event) {
        self.events.schedule_event(self.now + delay, (index, event));
    }
}
