//! Owns the components of a node and passes the driver's events to them.

mod routing;

use std::sync::Arc;

use surge_consensus::{ChainConfig, NodeKeys, PoolKeys, Timestamp};
use surge_core::{
    ChainPoint, ClientKey, HistorySource, Metric, NodeSettings, PeerId, Problem, ProtocolLimits,
    RecoveredState, SubmissionId, SubmitError,
};
use surge_crypto::ed25519;
use surge_ledger::VerifiedTransaction;
use surge_mempool::{HostLoad, Mempool};

use crate::{
    Effects, Event, JobResult, Message, Notification, Output, SUSPENSION_THRESHOLD, StateMachine,
    chain::{Chain, ChainMessage, RequiredBlock},
    clock::{Clock, StalledChain},
    diffusion::{Demand, Diffusion},
    endorsement::{Endorsement, EndorsementMessage},
    finality::{Finality, SigningRecord},
    health::{Health, OwnBlocks},
    peers::PeerManager,
    production::{Producer, Sources},
    sync::Synchronizer,
    votes::VoteAggregator,
};

/// A pool or relay. See [`StateMachine`] for how to drive it.
pub struct Node {
    config: Arc<ChainConfig>,
    settings: NodeSettings,
    effects: Effects,
    node_key: ed25519::SecretKey,
    /// `None` for a relay.
    pool_keys: Option<PoolKeys>,
    clock: Clock,
    health: Health,
    own_blocks: OwnBlocks,
    peers: PeerManager,
    diffusion: Diffusion,
    mempool: Mempool,
    chain: Chain,
    endorsement: Endorsement,
    votes: VoteAggregator,
    finality: Finality,
    producer: Producer,
    sync: Synchronizer,
    /// What the chain, snapshot sync, the lane and the backfill need, in that order of urgency.
    demands: [Demand; 4],
}

impl Node {
    /// Creates an unsynced node from what its store and its signing record held at `now`.
    ///
    /// `config` must have the restarts of `signing_record`, and `recovered` must have
    /// [entered their era](RecoveredState::enter_era).
    pub fn new(
        config: Arc<ChainConfig>,
        settings: NodeSettings,
        keys: NodeKeys,
        recovered: RecoveredState,
        signing_record: SigningRecord,
        now: Timestamp,
    ) -> Self {
        // The start time protects a node that lost its disk, and the disk one whose clock stepped back.
        let own_floor = recovered
            .last_signed_slot
            .map_or(now, |slot| now.max(config.get_slot_start(slot + 1)));
        let signing_floor = match config.restarts().last() {
            Some(restart) => own_floor.max(config.get_slot_start(restart.first_slot)),
            None => own_floor,
        };
        let parameters = &recovered.confirmed.praos.context().parameters;
        let limits = ProtocolLimits::new(&config, parameters, &settings);
        let mut effects = Effects::new(now, settings.random_seed, limits);
        let recorded_block = (signing_record.find_finalized()).map(|checkpoint| ChainPoint {
            height: checkpoint.height,
            hash: checkpoint.block,
        });
        let restart_block = config.restarts().last().map(|restart| ChainPoint {
            height: restart.height,
            hash: restart.block,
        });
        let required_blocks = [
            (HistorySource::RestartStatement, restart_block),
            (
                HistorySource::TrustedCheckpoint,
                settings.trusted_checkpoint,
            ),
            (HistorySource::SigningRecord, recorded_block),
        ];
        let required_blocks = (required_blocks.into_iter())
            .filter_map(|(source, point)| Some(RequiredBlock::new(source, point?)))
            .collect();
        let pool_id = keys.pool.as_ref().map(|pool| pool.pool_id);
        let mut finality = Finality::new(
            config.clone(),
            pool_id,
            &recovered,
            signing_record,
            signing_floor,
        );
        let chain = Chain::new(
            config.clone(),
            required_blocks,
            &recovered,
            finality.get_checkpoints(),
            now,
        );
        finality.update_linked_blocks(&chain);
        let view = chain.view().clone();
        let sync = Synchronizer::new(
            &effects,
            config.clone(),
            &settings,
            pool_id,
            &recovered,
            view.clone(),
        );
        effects.notify(Notification::ReadinessChanged(effects.readiness.clone()));
        effects.notify(Notification::ChainChanged(view.clone()));
        let mut mempool = Mempool::new(
            &mut effects,
            config.clone(),
            keys.node_key.clone(),
            recovered.admissions,
            view.clone(),
        );
        mempool.register_committed_ebs(recovered.committed_ebs);
        if !recovered.history_gap.is_empty() {
            mempool.open_history_gap();
        }
        Self {
            clock: Clock::new(now),
            own_blocks: OwnBlocks::new(config.get_slot(own_floor)),
            health: Health::new(
                config.clone(),
                keys.node_key.public_key(),
                !settings.relay_addresses.is_empty(),
                now,
            ),
            peers: PeerManager::new(
                &mut effects,
                &settings,
                keys.node_key.clone(),
                config.genesis_hash,
                view.confirmed.praos.context().stake.clone(),
                &recovered.peer_addresses,
            ),
            diffusion: Diffusion::new(config.clone(), &settings, view.clone()),
            sync,
            endorsement: Endorsement::new(&effects, config.clone(), view, signing_floor),
            mempool,
            votes: VoteAggregator::new(config.clone()),
            producer: Producer::new(config.clone(), &limits.base.timing, signing_floor),
            config,
            settings,
            node_key: keys.node_key,
            pool_keys: keys.pool,
            effects,
            chain,
            finality,
            demands: Default::default(),
        }
    }

    fn update_readiness(&mut self) {
        let (effects, tip) = (&mut self.effects, self.chain.view().tip());
        let has_pending_before = |slot| self.mempool.has_pending_before(slot);
        self.health
            .run_periodic_checks(effects, tip, self.pool_keys.as_ref(), has_pending_before);
        let problems = [
            self.clock.find_problem(),
            self.finality.check_restart(effects.now, self.chain.view()),
            (self.chain.has_state_mismatch())
                .then_some(surge_core::Problem::StateHashMismatch)
                .or_else(|| self.finality.find_problem(self.chain.view())),
            self.sync.history.find_problem(),
            self.sync.get_problem(),
            self.finality.find_cool_down(),
            (self.pool_keys.is_some() && self.finality.has_unknown_votes())
                .then_some(Problem::SigningRecordMissing),
            self.own_blocks.find_problem(effects.now),
            self.own_blocks.find_future_signature(&self.config, effects),
            self.sync.backfill.find_problem(effects),
            self.chain.find_delay_problem(),
            (self.health.progress).check_quorum(effects, self.finality.justified().round),
            (self.mempool.is_loading_admissions())
                .then_some(surge_core::Problem::LoadingAdmissions),
        ];
        let problems = effects.find_stalls().into_iter().chain(problems).flatten();
        if (self.health).update_readiness(effects, &tip.praos, problems) {
            self.mempool.handle_readiness_change(effects);
        }
    }

    fn handle_tick(&mut self) {
        let (effects, stake) = (
            &mut self.effects,
            &self.chain.view().tip().praos.context().stake,
        );
        let own_pool = (self.pool_keys.as_ref()).and_then(|keys| stake.get_pool(&keys.pool_id));
        let own_stake = (self.settings.relay_addresses.is_empty())
            .then(|| own_pool.map_or(0, |pool| pool.stake));
        let tip_slot = (self.chain.get_adopted_header()).map_or(0, |header| header.slot);
        let stall_slot = tip_slot
            + StalledChain::MIN_INTERVAL_COUNT * effects.limits.base.timing.slots_per_block;
        let stalled_chain =
            (self.config.get_slot(effects.now) > stall_slot).then(|| StalledChain {
                tip_time: self.config.get_slot_start(tip_slot),
                total_stake: stake.total_stake(),
                pool_stake: own_pool.map_or(0, |pool| pool.stake),
            });
        self.clock
            .handle_tick(effects, own_stake, stalled_chain, |peer| {
                self.peers.get_weight(peer)
            });
        self.clock.update_lateness(
            self.config.get_round_start(self.finality.justified().round),
            own_pool.is_some_and(|pool| pool.stake > stake.total_stake() / 2),
            |peer| self.peers.get_weight(peer),
        );
        self.peers.handle_tick(effects);
        self.chain.handle_tick(effects);
        self.update_sync();
        self.update_readiness();
        // Signing decisions below must see the chain's newest view and sync status.
        self.route_internal_events();
        let (may_sign, effects) = (self.effects.readiness.may_sign(), &mut self.effects);
        if let Some(keys) = &mut self.pool_keys {
            let sources = Sources {
                chain: &self.chain,
                endorsement: &self.endorsement,
                mempool: &self.mempool,
            };
            self.producer
                .set_clock_leads(self.clock.get_peer_lead(), self.clock.get_own_lead());
            self.producer.needs_unique_blocks = self.finality.has_unknown_votes();
            self.producer.handle_tick(effects, sources, keys);
            (self.chain).release_view(effects, self.producer.needs_parent_state(&self.chain, keys));
        }
        self.finality.update_linked_blocks(&self.chain);
        (self.finality).set_clock_step(effects.now.duration_since(self.clock.get_monotonic_time()));
        self.finality.handle_tick(
            effects,
            self.chain.view(),
            &self.chain.list_unexecuted_slots(),
            &mut self.votes,
            self.pool_keys.as_ref().filter(|_| may_sign),
        );
        (self.sync).check_evidence(effects, &self.finality, &self.clock);
        self.endorsement.validation_window = self.mempool.get_validation_window();
        self.endorsement.has_absent_voters = self.mempool.has_absent_voters();
        self.endorsement.capacity_fraction = self.mempool.get_capacity_fraction();
        self.endorsement.download_wait = self.mempool.get_download_wait();
        self.endorsement.handle_tick(effects);
        self.votes.handle_tick(effects);
        let load = HostLoad {
            download_backlog_bytes: self.diffusion.download_backlog_bytes(),
            job_wait: effects
                .jobs
                .get_delay(effects.now, surge_core::JobPriority::Unreferenced),
            is_release_throttled: self.diffusion.is_release_throttled(effects),
            throttle_delay: self.diffusion.get_throttle_delay(effects.now),
            checkpoint_age: self
                .health
                .progress
                .get_checkpoint_age(effects.now, &self.config),
            is_near_origin_limit: self.diffusion.is_near_origin_limit(),
        };
        (self.mempool)
            .update_peer_origins(|key| self.diffusion.is_regular_origin(effects.now, key));
        self.mempool.handle_tick(effects, load);
        self.diffusion.set_gateway(self.mempool.is_gateway(effects));
        self.diffusion
            .set_spare_pool(self.peers.has_spare_pool(effects.now));
        self.diffusion.handle_tick(effects);
    }

    fn handle_message(&mut self, peer: PeerId, message: Message) {
        let effects = &mut self.effects;
        self.diffusion.record_message(effects.now, &message);
        match message {
            Message::Peers(message) => self.peers.handle_message(effects, peer, message),
            _ if !self.peers.is_active(peer) => {}
            Message::Clock(message) => self.clock.handle_message(effects, peer, message),
            Message::Chain(ChainMessage::GenesisRefuted) => self.sync.refute_genesis(effects),
            Message::Chain(message) => {
                if let ChainMessage::Header(header) = &message {
                    self.endorsement.answer_header(effects, peer, header);
                }
                self.chain
                    .handle_message(effects, peer, self.peers.get_class(peer), message)
            }
            Message::Endorsement(EndorsementMessage::FollowUp(follow_up)) => {
                self.route_follow_up(Some(peer), follow_up)
            }
            Message::Endorsement(message) => {
                self.endorsement.handle_message(effects, peer, message)
            }
            Message::Diffusion(message) => self.diffusion.handle_message(effects, peer, message),
            Message::Votes(message) => {
                self.votes
                    .handle_message(effects, peer, self.peers.get_class(peer), message)
            }
            Message::Finality(message) => {
                self.finality
                    .handle_message(effects, peer, message, self.chain.view())
            }
            Message::Sync(message) => {
                self.sync
                    .handle_message(effects, self.chain.view(), peer, message)
            }
            Message::Mempool(message) => self.mempool.handle_message(effects, peer, message),
        }
    }

    fn handle_submission(
        &mut self,
        id: SubmissionId,
        client: ClientKey,
        transaction: Arc<VerifiedTransaction>,
    ) {
        match self.effects.readiness.check_admission() {
            Ok(()) => self
                .mempool
                .submit(&mut self.effects, id, client, transaction),
            Err(problem) => self.effects.emit(Output::SubmitResult {
                id,
                result: Err(SubmitError::Unavailable(problem)),
            }),
        }
    }

    fn handle_job_result(&mut self, result: JobResult) {
        let effects = &mut self.effects;
        match result {
            JobResult::Chain(result) => self.chain.handle_job_result(effects, result),
            JobResult::Endorsement(result) => self.endorsement.handle_job_result(effects, result),
            JobResult::Production(result) => {
                let sources = Sources {
                    chain: &self.chain,
                    endorsement: &self.endorsement,
                    mempool: &self.mempool,
                };
                if let Some(keys) = &mut self.pool_keys {
                    self.producer
                        .handle_job_result(effects, sources, keys, result);
                }
            }
            JobResult::Diffusion(result) => self.diffusion.handle_job_result(effects, result),
            JobResult::Mempool(result) => self.mempool.handle_job_result(effects, result),
            JobResult::Votes(result) => self.votes.handle_job_result(effects, result),
            JobResult::Finality(result) => {
                self.finality
                    .handle_job_result(effects, self.chain.view(), result)
            }
            JobResult::Sync(result) => self.sync.handle_job_result(effects, &self.chain, result),
            JobResult::Done(()) => {}
        }
    }

    fn handle_written(&mut self) {
        while let Some(product) = self.producer.poll_signed_message(&self.effects) {
            self.publish_product(product);
        }
        let effects = &mut self.effects;
        self.votes.handle_written(effects);
        self.finality.handle_written(effects);
        self.chain.handle_written(effects);
        self.mempool.handle_written(effects);
    }
}

impl StateMachine for Node {
    fn handle_event(&mut self, now: Timestamp, event: Event) {
        let monotonic_gap = now.duration_since(self.clock.get_monotonic_time());
        let now = self.clock.advance_time(now);
        let was_suspended =
            now.duration_since(self.effects.now).max(monotonic_gap) >= SUSPENSION_THRESHOLD;
        self.effects.now = now;
        if was_suspended {
            self.effects.resume_time = now;
            let problem = Problem::EventLoopStalled;
            tracing::warn!(cause = problem.get_cause(), "{problem}");
            self.chain.handle_resume(&mut self.effects);
            self.sync.handle_resume(&self.effects);
            self.update_readiness();
            self.route_internal_events();
        }
        let effects = &mut self.effects;
        match event {
            Event::Tick { uplink_queue_bytes } => {
                effects.uplink_queue_bytes = uplink_queue_bytes;
                effects.jobs.handle_tick();
                self.handle_tick();
            }
            Event::PeerConnected { peer, info } => {
                effects.peer_versions.insert(peer, info.wire_version);
                self.health.duplicate_key.handle_connected(now, peer, &info);
                self.peers.handle_connected(effects, peer, info);
            }
            Event::PeerDisconnected { peer } => {
                effects.peer_versions.remove(&peer);
                let was_active = self.peers.is_active(peer);
                (self.health.duplicate_key).handle_disconnected(effects, peer, was_active);
                self.peers.handle_disconnected(peer);
            }
            Event::ConnectFailed { address } => self.peers.handle_connect_failed(effects, address),
            Event::Message { peer, message } => self.handle_message(peer, message),
            Event::Submit {
                id,
                client,
                transaction,
            } => self.handle_submission(id, client, transaction),
            Event::GatewayPool(event) => self.mempool.handle_gateway_pool_event(effects, event),
            Event::JobFinished(result) => self.handle_job_result(result),
            Event::WorkerIdle(worker) => return effects.jobs.finish_job(now, worker),
            Event::Written(ticket) => {
                effects.written_ticket = ticket;
                self.handle_written();
            }
            Event::SignaturesLogged(tickets) => {
                effects.logged_tickets = tickets;
                self.handle_written();
            }
            Event::BlockDamaged(height) => self.sync.backfill.handle_damage(effects, height),
            Event::HostProblem {
                problem,
                is_present,
            } => {
                self.health.set_host_problem(problem, is_present);
                self.update_readiness();
            }
            Event::AddressesResolved(addresses) => self.peers.set_addresses(effects, addresses),
            Event::PoolKeysReplaced(keys) => self.pool_keys = Some(*keys),
            Event::WallClock(time) => self.clock.set_wall_time(time),
        }
        self.route_internal_events();
    }

    fn get_time(&self) -> Timestamp {
        self.effects.now
    }

    fn poll_output(&mut self) -> Option<Output> {
        let Effects {
            outputs, jobs, now, ..
        } = &mut self.effects;
        (outputs.pop_front()).or_else(|| jobs.start_job(*now).map(Output::Job))
    }

    fn collect_metrics(&self) -> Vec<Metric> {
        let mut metrics = Vec::new();
        self.health
            .collect_metrics(&self.effects.readiness, &mut metrics);
        (self.effects.jobs).collect_metrics(self.effects.now, &mut metrics);
        self.own_blocks.collect_metrics(&mut metrics);
        self.peers.collect_metrics(&mut metrics);
        self.diffusion.collect_metrics(&mut metrics);
        self.mempool.collect_metrics(&mut metrics);
        self.chain.collect_metrics(&mut metrics);
        self.sync.collect_metrics(&mut metrics);
        self.endorsement.collect_metrics(&mut metrics);
        self.votes.collect_metrics(&mut metrics);
        self.finality.collect_metrics(&mut metrics);
        self.producer.collect_metrics(&mut metrics);
        metrics
    }
}
