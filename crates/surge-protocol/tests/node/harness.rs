//! Drives a `Node` whose only peer is scripted. Jobs, writes and messages complete at once.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use surge_consensus::{testing::*, *};
use surge_core::{
    ChainPoint, ChainView, Metric, NodeSettings, PeerId, PeerInfo, Readiness, Record,
    RecoveredState, Store, TICK_INTERVAL, WriteTicket, testing::MemoryStore,
};
use surge_ledger::Slot;
use surge_protocol::{
    chain::ChainMessage,
    clock::ClockMessage,
    diffusion::{Diffusion, DiffusionMessage, SnapshotMessage},
    endorsement::EndorsementMessage,
    finality::{FinalityMessage, SigningRecord},
    peers::PeerMessage,
    testing::{TICK, create_effects, poll_diffusion_message},
    *,
};

const PRODUCER_INDEX: usize = 0;
/// The node under test has a seat, but too little stake to lead a slot.
const VOTER_INDEX: usize = 3;
const STAKES: [u64; 4] = [749_000_000, 1_000_000, 249_999_999, 1];

pub struct Harness {
    pub network: TestNetwork,
    pub view: Arc<ChainView>,
    /// The number of uncommitted EBs on which the node would build.
    pub branch_length: usize,
    pub votes: Vec<(AnnouncementId, Timestamp)>,
    pub echoes: Vec<(AnnouncementId, Timestamp)>,
    /// The chain messages that the node sent and the scripted peer did not answer.
    pub chain_messages: Vec<(PeerId, ChainMessage)>,
    /// The clock messages that the node sent. The scripted peer answers none.
    pub clock_messages: Vec<ClockMessage>,
    pub job_names: Vec<&'static str>,
    pub held_job_name: &'static str,
    /// If set, it receives the jobs of `held_job_name`, which then do not run.
    pub held_validations: Option<Vec<surge_protocol::Job>>,
    pub readiness: Readiness,
    pub signing_record: SigningRecord,
    pub last_signed_slot: Option<Slot>,
    /// The links for which the node has voted.
    pub voted_links: Vec<CheckpointLink>,
    /// The vote on the last of `voted_links`.
    pub last_vote: Option<Vote>,
    /// The source height of each reply to a `ProofRequest`.
    pub served_proof_heights: Vec<Option<Height>>,
    pub now: Timestamp,
    /// Takes effect at the next restart.
    pub settings: NodeSettings,
    node: Node,
    pub disk: MemoryStore,
    /// Replaces the scripted peer's next response to a header request.
    pub header_response: Option<Vec<Header>>,
    /// Changes or drops each message of the scripted peer's data server.
    pub edit_reply: fn(Message) -> Option<Message>,
    pub sent_segment_count: usize,
    /// The messages with votes that the node has sent.
    pub sent_vote_count: usize,
    /// While it is set, no write is reported as durable.
    pub is_disk_paused: bool,
    last_ticket: WriteTicket,
    pub answers_probes: bool,
    /// The endorsement messages that the node sent and the scripted peer did not answer.
    pub endorsement_messages: Vec<(PeerId, EndorsementMessage)>,
    pub peer: PeerId,
    /// These never answer a request for headers.
    pub silent_peers: Vec<PeerId>,
    /// Serves the scripted peer's data.
    server: Diffusion,
    server_effects: Effects,
    pub server_disk: MemoryStore,
    served_headers: BTreeMap<BlockHash, Header>,
    /// The chain from which the scripted peer serves links and epoch proofs.
    served_view: Arc<ChainView>,
    /// The size of the parts of snapshots that the scripted peer has sent.
    pub served_part_bytes: usize,
}

fn create_settings() -> NodeSettings {
    NodeSettings {
        target_peer_count: 4,
        random_seed: [7; 32],
        ..NodeSettings::default()
    }
}

fn create_node(
    network: &TestNetwork,
    settings: NodeSettings,
    disk: &mut MemoryStore,
    signing_record: SigningRecord,
    last_signed_slot: Option<Slot>,
    now: Timestamp,
) -> Node {
    let mut recovered = RecoveredState {
        headers: disk.headers.clone(),
        committed_ebs: disk.committed_ebs.clone(),
        backfill_heights: disk.backfill_heights.clone(),
        admissions: disk.admissions.values().cloned().collect(),
        era_id: disk.era_id,
        justified: disk.justified.clone(),
        finalized: disk.finalized.values().next_back().cloned(),
        last_signed_slot,
        ..RecoveredState::from_genesis(network.genesis_block.clone())
    };
    let records = recovered.enter_era(&network.config, disk);
    disk.write_records(records.unwrap());
    Node::new(
        network.config.clone(),
        settings,
        network.pools[VOTER_INDEX].keys.clone(),
        recovered,
        signing_record,
        now,
    )
}

impl Harness {
    pub fn new(chain_rule: ChainRule) -> Self {
        Self::with_genesis(chain_rule, |_| {})
    }

    pub fn with_genesis(chain_rule: ChainRule, edit_genesis: impl FnOnce(&mut Genesis)) -> Self {
        Self::with_stakes(chain_rule, STAKES, edit_genesis)
    }

    /// The last of `stakes` is that of the node under test.
    pub fn with_stakes(
        chain_rule: ChainRule,
        stakes: [u64; 4],
        edit_genesis: impl FnOnce(&mut Genesis),
    ) -> Self {
        let network = TestNetwork::with_genesis(chain_rule, &stakes, edit_genesis);
        let now = network.config.start_time;
        let view = Arc::new(ChainView::new(network.genesis_block.clone()));
        let mut harness = Self {
            node: create_node(
                &network,
                create_settings(),
                &mut MemoryStore::default(),
                SigningRecord::default(),
                None,
                now,
            ),
            server: Diffusion::new(network.config.clone(), &create_settings(), view.clone()),
            settings: create_settings(),
            server_effects: create_effects(&network.config, now, [8; 32]),
            server_disk: MemoryStore::default(),
            served_headers: BTreeMap::new(),
            disk: MemoryStore::default(),
            header_response: None,
            sent_segment_count: 0,
            sent_vote_count: 0,
            is_disk_paused: false,
            last_ticket: WriteTicket::default(),
            answers_probes: true,
            endorsement_messages: Vec::new(),
            silent_peers: Vec::new(),
            edit_reply: Some,
            peer: PeerId(0),
            branch_length: 0,
            votes: Vec::new(),
            echoes: Vec::new(),
            chain_messages: Vec::new(),
            clock_messages: Vec::new(),
            job_names: Vec::new(),
            held_job_name: "validate_eb",
            held_validations: None,
            last_signed_slot: None,
            readiness: Readiness::default(),
            signing_record: SigningRecord::default(),
            voted_links: Vec::new(),
            last_vote: None,
            served_proof_heights: Vec::new(),
            served_view: view.clone(),
            served_part_bytes: 0,
            network,
            view,
            now,
        };
        harness.connect_peer(ChainPoint::from(&*harness.get_tip()));
        harness.run_for_ms(4_000);
        assert!(harness.readiness.may_sign());
        harness
    }

    pub fn get_tip(&self) -> Arc<AppliedBlock> {
        self.view.tip().clone()
    }

    pub fn resume_disk(&mut self) {
        self.is_disk_paused = false;
        self.handle_event(Event::Written(self.last_ticket));
    }

    /// Restarts the node, and reconnects the peer with `tip` as its chain.
    pub fn restart_node(&mut self, keeps_disk: bool, tip: ChainPoint) {
        if !keeps_disk {
            self.disk = MemoryStore::default();
            self.last_signed_slot = None;
        }
        self.node = create_node(
            &self.network,
            self.settings.clone(),
            &mut self.disk,
            self.signing_record.clone(),
            self.last_signed_slot,
            self.now,
        );
        self.readiness = Readiness::default();
        self.connect_peer(tip);
    }

    /// Gives the scripted peer an empty data server with the current `network.config`.
    pub fn replace_server(&mut self) {
        let view = ChainView::new(self.network.genesis_block.clone());
        self.server = Diffusion::new(self.network.config.clone(), &create_settings(), view.into());
    }

    /// Signs a child of `parent` for a slot that has not begun.
    pub fn forge_block(&self, parent: &AppliedBlock, content: BlockContent) -> ForgedBlock {
        let min_slot = content.min_slot.max(self.get_slot() + 1);
        self.network.forge_block(
            parent,
            BlockContent {
                min_slot,
                ..content
            },
        )
    }

    /// Signs a child of the tip that announces `data`, and lets the peer serve `data`.
    pub fn forge_announcement(
        &mut self,
        data: &Arc<EbData>,
        eb_tip: Option<AnnouncementId>,
    ) -> ForgedBlock {
        self.serve_endorser_block(data);
        let content = BlockContent {
            proposal: Some(self.network.create_proposal(data)),
            eb_tip,
            ..BlockContent::default()
        };
        self.forge_block(&self.get_tip(), content)
    }

    pub fn create_endorser_block(&self, fund_indexes: std::ops::Range<usize>) -> Arc<EbData> {
        let payments: Vec<_> = fund_indexes
            .map(|index| self.network.create_payment(index))
            .collect();
        self.network
            .create_endorser_block(self.get_slot(), &payments)
    }

    /// Waits for the block's slot and floods it.
    pub fn send_block(&mut self, block: &ForgedBlock) {
        self.run_until(self.network.config.get_slot_start(block.header.slot));
        self.send_message(ChainMessage::Header(block.header.clone()));
        self.serve_block(block);
        self.run_for_ms(200);
    }

    pub fn serve_block(&mut self, block: &ForgedBlock) {
        self.served_headers
            .insert(block.header.hash(), block.header.clone());
        self.server.publish_body(
            &mut self.server_effects,
            &block.header,
            block.body.clone(),
            None,
        );
    }

    /// Lets the peer serve the headers, bodies and snapshots of `blocks`, which start at height 1.
    pub fn serve_chain(&mut self, blocks: &[Arc<AppliedBlock>]) {
        self.serve_blocks(blocks);
        self.serve_view(ChainView {
            confirmed: self.network.genesis_block.clone(),
            unconfirmed: blocks.to_vec(),
        });
    }

    pub fn serve_view(&mut self, view: ChainView) {
        self.served_view = view.into();
        (self.server).set_chain(&mut self.server_effects, self.served_view.clone());
    }

    /// Lets the peer create the snapshot of `block`, as if another node had asked for it.
    pub fn create_snapshot(&mut self, block: &AppliedBlock) {
        let query = DiffusionMessage::Snapshot(SnapshotMessage::Query(block.into()));
        self.server
            .handle_message(&mut self.server_effects, self.peer, query);
        self.run_for_ms(100);
    }

    pub fn serve_blocks(&mut self, blocks: &[Arc<AppliedBlock>]) {
        for block in blocks {
            self.serve_block(&ForgedBlock {
                header: block.header.clone().unwrap(),
                body: block.get_signed_body().clone(),
                inputs: Vec::new(),
            });
        }
    }

    /// Creates an EB whose bundles the node has already received, so that it validates it at once.
    pub fn diffuse_endorser_block(&mut self, fund_indexes: std::ops::Range<usize>) -> Arc<EbData> {
        let data = self.create_endorser_block(fund_indexes);
        for bundle in &data.bundles {
            self.server
                .publish_bundle(&mut self.server_effects, bundle.clone());
        }
        self.run_for_ms(500);
        data
    }

    pub fn serve_endorser_block(&mut self, data: &Arc<EbData>) {
        let slot = self.get_slot();
        self.server
            .publish_endorser_block(&mut self.server_effects, slot, data.clone());
    }

    /// Waits for the slot of a follow-up of the tip and floods it.
    pub fn send_follow_up(
        &mut self,
        index: u16,
        parent: Option<AnnouncementId>,
        data: &Arc<EbData>,
    ) -> AnnouncementId {
        self.serve_endorser_block(data);
        let follow_up = self.sign_follow_up(index, parent, self.network.create_proposal(data));
        let id = follow_up.announcement().id();
        self.send_in_slot(follow_up);
        id
    }

    /// Returns the index of the follow-up that is due `age_s` after its anchor.
    pub fn get_follow_up_index(&self, age_s: u16) -> u16 {
        (u64::from(age_s) * 1_000 / self.network.config.initial_timing.follow_up_interval_ms) as u16
    }

    /// Signs a follow-up of the tip.
    pub fn sign_follow_up(
        &self,
        index: u16,
        parent: Option<AnnouncementId>,
        proposal: EbProposal,
    ) -> FollowUp {
        let (network, anchor) = (&self.network, self.get_tip().header.clone().unwrap());
        let announcement = Announcement {
            anchor: anchor.hash(),
            index,
            parent,
            proposal,
        };
        let mut keys = network.get_pool_keys(network.find_issuer(&anchor));
        FollowUp::sign(
            &network.config,
            announcement,
            &network.create_anchor(&anchor),
            &mut keys,
        )
        .unwrap()
    }

    /// Waits for the slot of a signed follow-up of the tip and floods it.
    pub fn send_in_slot(&mut self, follow_up: FollowUp) {
        let config = &self.network.config;
        let slot = config.get_announcement_slot(
            &config.initial_parameters,
            self.get_tip().slot,
            follow_up.announcement().index,
        );
        self.run_until(config.get_slot_start(slot));
        self.send_message(EndorsementMessage::FollowUp(follow_up));
    }

    pub fn send_message(&mut self, message: impl Into<Message>) {
        self.handle_event(Event::Message {
            peer: self.peer,
            message: message.into(),
        });
    }

    pub fn list_voted_ids(&self) -> Vec<AnnouncementId> {
        self.votes.iter().map(|(id, _)| *id).collect()
    }

    pub fn get_metric(&self, name: &str, label: Option<&str>) -> u64 {
        let has_label =
            |metric: &Metric| metric.label.as_ref().map(|(_, value)| value.as_str()) == label;
        let metrics = self.node.collect_metrics().into_iter();
        metrics
            .filter(|metric| metric.name == name && has_label(metric))
            .map(|metric| metric.value)
            .sum()
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        self.run_until(self.now + Duration::from_millis(duration_ms));
    }

    pub fn run_until(&mut self, time: Timestamp) {
        while self.now < time {
            self.now += TICK_INTERVAL;
            self.server_effects.now = self.now;
            self.server.handle_tick(&mut self.server_effects);
            self.handle_event(TICK);
        }
    }

    fn get_slot(&self) -> Slot {
        self.network.config.get_slot(self.now)
    }

    /// Connects the node of the pool at `pool_index` as `peer`.
    pub fn join_mesh(&mut self, peer: PeerId, pool_index: usize) -> PeerInfo {
        let info = PeerInfo {
            wire_version: surge_core::WireVersion::LATEST,
            identity: self.network.pools[pool_index].keys.node_key.public_key(),
            address: ([127, 0, 0, 1], 3_001 + pool_index as u16).into(),
            is_outbound: false,
            round_trip_time: Duration::from_millis(10),
        };
        self.handle_event(Event::PeerConnected {
            peer,
            info: info.clone(),
        });
        let message = PeerMessage::Join(None).into();
        self.handle_event(Event::Message { peer, message });
        info
    }

    pub fn connect_peer(&mut self, tip: ChainPoint) {
        self.connect_pool(PRODUCER_INDEX, tip);
    }

    /// Replaces the scripted peer by one with another identity, which a ban does not cover.
    pub fn connect_other_pool(&mut self, tip: ChainPoint) {
        self.connect_pool(PRODUCER_INDEX + 2, tip);
    }

    fn connect_pool(&mut self, pool_index: usize, tip: ChainPoint) {
        self.server.remove_peer(&mut self.server_effects, self.peer);
        self.peer.0 += 1;
        let info = self.join_mesh(self.peer, pool_index);
        self.server
            .add_peer(&mut self.server_effects, self.peer, &info);
        self.send_message(create_status(None));
        self.send_message(ChainMessage::Tip(tip));
    }

    pub fn handle_event(&mut self, event: Event) {
        self.node.handle_event(self.now, event);
        loop {
            let reply = if let Some(output) = self.node.poll_output() {
                self.handle_node_output(output)
            } else if let Some((peer, message)) = poll_diffusion_message(
                &mut self.server,
                &mut self.server_effects,
                &mut self.server_disk,
            ) {
                let reply = (self.edit_reply)(message.into());
                if let Some(Message::Diffusion(DiffusionMessage::Snapshot(
                    SnapshotMessage::Part(_, bytes),
                ))) = &reply
                {
                    self.served_part_bytes += bytes.len();
                }
                reply.map(|message| Event::Message { peer, message })
            } else {
                return;
            };
            if let Some(event) = reply {
                self.node.handle_event(self.now, event);
            }
        }
    }

    fn handle_node_output(&mut self, output: Output) -> Option<Event> {
        match output {
            Output::Job(job)
                if job.name == self.held_job_name && self.held_validations.is_some() =>
            {
                self.held_validations.as_mut()?.push(job)
            }
            Output::Job(job) => {
                let worker = job.worker;
                for part in job.split() {
                    self.job_names.push(part.name);
                    let result = surge_protocol::testing::run_job(&self.disk, part);
                    self.node.handle_event(self.now, Event::JobFinished(result));
                }
                return Some(Event::WorkerIdle(worker));
            }
            Output::Write {
                ticket, records, ..
            } => {
                for record in &records {
                    if let Record::Signed { slot, bytes, .. } = record {
                        match surge_crypto::codec::decode(bytes) {
                            Ok(votes::VoteMessage::OwnVote {
                                subject: VoteSubject::Checkpoint(link),
                                vote,
                            }) => {
                                self.voted_links.push(link);
                                self.last_vote = Some(vote);
                            }
                            Ok(votes::VoteMessage::OwnVote {
                                subject: VoteSubject::Echo(id),
                                ..
                            }) => self.echoes.push((id, self.now)),
                            _ => {}
                        }
                        self.last_signed_slot = self.last_signed_slot.max(Some(*slot));
                    }
                }
                self.disk.write_records(records);
                self.last_ticket = ticket;
                return (!self.is_disk_paused).then_some(Event::Written(ticket));
            }
            Output::Send {
                message: Message::Votes(message),
                ..
            } if !message.get_votes().is_empty() => self.sent_vote_count += 1,
            Output::Send {
                message:
                    Message::Chain(ChainMessage::GetHeaders {
                        from_height,
                        target,
                    }),
                peer,
                ..
            } if !self.silent_peers.contains(&peer) => {
                let get_parent = |header: &&Header| self.served_headers.get(&header.parent_hash);
                let ancestry = std::iter::successors(self.served_headers.get(&target), get_parent);
                let mut headers: Vec<_> = ancestry
                    .filter(|header| header.height >= from_height)
                    .cloned()
                    .collect();
                headers.reverse();
                headers.truncate(chain::MAX_HEADER_BATCH_COUNT);
                let headers = self.header_response.take().unwrap_or(headers);
                return Some(Event::Message {
                    peer,
                    message: ChainMessage::Headers(headers).into(),
                });
            }
            Output::Send {
                message: Message::Diffusion(message),
                peer,
                ..
            } => {
                self.sent_segment_count +=
                    usize::from(matches!(message, DiffusionMessage::Segment { .. }));
                self.server
                    .handle_message(&mut self.server_effects, peer, message);
            }
            Output::Send {
                message: Message::Finality(FinalityMessage::ProofRequest { max_height }),
                peer,
                ..
            } => {
                let proof = self.server_disk.get_finality_proof(max_height).unwrap();
                let message = FinalityMessage::Proof(proof.map(Box::new)).into();
                return Some(Event::Message { peer, message });
            }
            Output::Send {
                message: Message::Finality(FinalityMessage::Proof(proof)),
                ..
            } => (self.served_proof_heights).push(proof.map(|proof| proof.link.source.height)),
            Output::Send {
                message: Message::Chain(message),
                peer,
                ..
            } => self.chain_messages.push((peer, message)),
            Output::Send {
                message: Message::Clock(message),
                ..
            } => self.clock_messages.push(message),
            Output::Send {
                message: Message::Sync(request),
                peer,
                ..
            } => {
                let reply = sync::read_reply(&self.server_disk, &self.served_view, request)?;
                let message = (self.edit_reply)(reply.into())?;
                return Some(Event::Message { peer, message });
            }
            Output::Send {
                message: Message::Endorsement(message),
                peer,
                ..
            } => match message {
                EndorsementMessage::Probe(nonce) if self.answers_probes => {
                    let message = EndorsementMessage::ProbeReply(nonce).into();
                    return Some(Event::Message { peer, message });
                }
                _ => self.endorsement_messages.push((peer, message)),
            },
            Output::WriteSigningRecord(record) => self.signing_record = record,
            Output::Notify(Notification::ReadinessChanged(readiness)) => self.readiness = readiness,
            Output::Notify(Notification::ChainChanged(view)) => self.view = view,
            Output::Notify(Notification::BranchChanged(branch)) => {
                self.branch_length = branch.endorser_blocks.len()
            }
            Output::Notify(Notification::EbVoted { id }) => self.votes.push((id, self.now)),
            _ => {}
        }
        None
    }
}

pub fn create_status(certificate: Option<CheckpointCertificate>) -> finality::FinalityMessage {
    finality::FinalityMessage::Status {
        justified: certificate.map(Box::new),
        finalized: None,
    }
}

pub fn get_announcement_id(block: &ForgedBlock) -> AnnouncementId {
    block.header.announcement().unwrap().id()
}
