//! Admission, bundling and selection of transactions.
//!
//! A transaction passes through the modules in this order:
//!
//! 1. `submission` receives it. `admission` validates it and writes it to disk, within the rules of `ancestry`, `copies`,
//!    `precedence` and `speculation`. `local` tracks it from then on. Its Plutus
//!    `scripts` run in a job beforehand.
//! 2. `release` takes it from the queue when `flow` permits, and `claims` checks that no other
//!    node is about to bundle it. The `bundler` seals it, or a peer that seals sooner does, in
//!    `delegation`. A node without stake hands it to a pool in `forwarding`.
//! 3. Its bundle reaches the `pool` of every node, from which a producer's `selection` reads.
//! 4. `lifecycle` follows it through conflicts, commits and rollbacks, until it is confirmed or its
//!    `expiry` is final. Clients read the result through `status`.
//!
//! A node keeps state per transaction only for those that it admitted and their ancestors, and per
//! bundle otherwise.
//!
//! The crate has no socket, clock or disk. [`Mempool`] reaches them through the node's [`Host`].
#![deny(clippy::iter_over_hash_type)]

pub mod testing;

mod admission;
mod adoption;
mod ancestry;
mod announced;
mod answers;
mod arrival_order;
mod backlog_lists;
mod batches;
mod bundler;
mod capacity;
mod claims;
mod copies;
mod delegation;
mod effects;
mod evicted;
mod evicted_index;
mod expiry;
mod fee_floor;
mod fees;
mod flow;
mod forwarding;
mod gateway_pool;
mod id_index;
mod lane;
mod lifecycle;
mod local;
mod lost_ancestors;
mod message;
mod metrics;
mod missing_parents;
mod overload;
mod pacer;
mod pending;
mod pool;
mod postponement;
mod precedence;
mod price;
mod ranking;
mod readmission;
mod recovery;
mod release;
mod scripts;
mod selection;
mod slow_quorum;
mod speculation;
mod status;
mod submission;
mod traffic;
mod validation;
mod work_queue;

use std::{sync::Arc, time::Duration};

use surge_consensus::{
    AnnouncementId, BundleHash, ChainConfig, Parameters, Timestamp, VerifiedBundle,
};
use surge_crypto::ed25519;
use surge_ledger::{Epoch, Slot, VerifiedTransaction};

use self::{
    answers::{Answer, AnswerQueue},
    backlog_lists::BacklogLists,
    batches::{BatchId, Views, iter_block_batches},
    bundler::Bundler,
    claims::ClaimTree,
    delegation::Delegator,
    evicted::ReloadedExpiries,
    expiry::{Outcomes, UndecidedExpiries},
    flow::{AdmissionController, Measurements},
    forwarding::{Forwarder, VerifiedBatch},
    local::{LocalTransactions, QueueClass, QueueOrder, Stage},
    missing_parents::MissingParents,
    pool::BundleTable,
    recovery::{LoadedAdmissions, StoredAdmissions},
    traffic::TrafficMeter,
};
pub use self::{
    backlog_lists::{BacklogKey, BacklogList, BacklogListId},
    claims::ClaimKey,
    effects::{Effects, Host, Job, Output},
    fee_floor::FeeFloor,
    fees::STEPS_PER_BYTE,
    forwarding::EncodedTransaction,
    gateway_pool::{GatewayPoolEvent, PoolChange, is_chainable},
    lane::HostLoad,
    message::MempoolMessage,
    pending::{
        Conflict, FeedEvent, FeedTransaction, PendingChange, PendingDetail, PendingFeed,
        PendingOutputIndex, PendingQuery, PendingStage, PendingView, Retraction,
    },
    selection::MempoolSnapshot,
    slow_quorum::CpuReport,
    status::{TransactionState, get_transaction_state},
};
use surge_core::{Admission, BranchView, ChainView, JobPriority, PeerId, PeerInfo, SubmissionId};

/// Period of releasing, sealing and sending claims.
const SERVICE_INTERVAL: Duration = Duration::from_millis(100);
/// Period of measuring the backlog and of retries. Those are aligned to it, so that a chain of
/// transactions is retried in order.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);
/// Longest wait for news of a concurrent copy or rival at another node: a denial, or its bundle.
const PROPAGATION_DELAY: Duration = Duration::from_secs(2);
/// Time within which a working lane selects a valid transaction, after its parents and its script check.
const SELECTION_TIMEOUT: Duration = Duration::from_secs(5);

/// Most transactions in one pass over deadlines, or in one job that reads the disk.
const MAX_BATCH_COUNT: usize = 2_000;

/// Returns the part of `max_bytes` that data may fill. The last eighth is reserved for urgent data.
fn get_memory_limit(max_bytes: u64, is_urgent: bool) -> u64 {
    if is_urgent {
        max_bytes
    } else {
        max_bytes / 8 * 7
    }
}

/// Returns the first multiple of `period` after `now`.
fn get_next_multiple(now: Timestamp, period: Duration) -> Timestamp {
    Timestamp((now.0 + 1).next_multiple_of(period.as_micros() as u64))
}

/// The result of a job that the mempool spawned.
#[derive(Clone, Debug)]
pub struct MempoolJobResult(JobOutput);

#[derive(Clone, Debug)]
enum JobOutput {
    /// The store was searched for the ids of refused transactions.
    Answers(Vec<Answer>),
    /// The bytes that an EB applied were read for submissions with their ids.
    AppliedCopies(Vec<(SubmissionId, Option<Arc<VerifiedTransaction>>)>),
    /// The bundles with the announced ancestors of submissions were read.
    AnnouncedBundles(announced::LoadedBundles),
    Forwarded(Vec<VerifiedBatch>),
    /// The bundles of a lost EB were read back.
    Bundles(Vec<Result<Arc<VerifiedBundle>, BundleHash>>),
    Admissions(recovery::LoadResult<LoadedAdmissions>),
    Expiries(ReloadedExpiries),
    RereadAdmissions(recovery::LoadResult<LoadedAdmissions>),
    IndexChecked {
        is_complete: bool,
    },
    /// With the time of the confirmed block that they were checked against.
    Outcomes(JobPriority, Outcomes, Timestamp),
    Scripts(scripts::CheckResults),
}

#[derive(Debug, Default)]
struct Counters {
    admitted: u64,
    refused: u64,
    replaced: u64,
    denied: u64,
    rebundled: u64,
    delegated: u64,
    delegation_refusals: u64,
    delegation_timeouts: u64,
}

/// The transactions that this node admitted, and the bundles from which it can forge.
#[derive(Debug)]
pub struct Mempool {
    config: Arc<ChainConfig>,
    views: Views,
    /// Those of a block forged now, which differ from the tip's until an epoch's first block.
    parameters: Arc<Parameters>,
    /// The epoch at the last call of [`Self::follow_epoch`].
    revalidated_epoch: Epoch,
    next_service_time: Timestamp,
    next_backlog_time: Timestamp,
    counters: Counters,

    // The node's own transactions.
    local: LocalTransactions,
    stored: StoredAdmissions,
    expiries: UndecidedExpiries,
    answers: AnswerQueue,
    announced: announced::AnnouncedAncestors,
    copy_requests: copies::CopyRequests,
    publication: Option<status::Publication>,
    validator: validation::Validator,
    stake_cache: ancestry::StakeCache,
    postponed: postponement::PostponedSubmissions,
    scripts: scripts::ScriptChecks,
    gateway_pool: gateway_pool::GatewayPoolState,

    // How many of them it admits and releases.
    flow: AdmissionController,
    fee_floor: FeeFloor,
    traffic: TrafficMeter,

    // Their way into bundles, and the bundles of all nodes.
    claims: ClaimTree,
    backlog_lists: BacklogLists,
    missing_parents: MissingParents,
    forwarder: Forwarder,
    delegator: Delegator,
    bundler: Bundler,
    pool: BundleTable,
}

impl Mempool {
    /// Creates a mempool that resumes `admissions` once the node has caught up.
    pub fn new(
        effects: &mut Effects,
        config: Arc<ChainConfig>,
        node_key: ed25519::SecretKey,
        admissions: Vec<Admission>,
        chain: Arc<ChainView>,
    ) -> Self {
        let branch = Arc::new(BranchView::new(&chain.tip().ledger, Vec::new()));
        let views = Views { chain, branch };
        let measurements = Measurements {
            views: &views,
            sizes: &Default::default(),
            selection_horizon: Timestamp::default(),
            queue_age: Duration::ZERO,
            dependent_age: Duration::ZERO,
            compression_ratio: 1.0,
            has_stake: false,
            is_synced: false,
        };
        let mut mempool = Self {
            local: LocalTransactions::default(),
            stored: StoredAdmissions::default(),
            expiries: UndecidedExpiries::default(),
            answers: AnswerQueue::default(),
            announced: Default::default(),
            copy_requests: Default::default(),
            publication: None,
            validator: Default::default(),
            stake_cache: Default::default(),
            postponed: Default::default(),
            flow: AdmissionController::new(effects.now(), effects.limits().mempool, &measurements),
            fee_floor: FeeFloor::default(),
            traffic: TrafficMeter::default(),
            claims: ClaimTree::default(),
            backlog_lists: BacklogLists::new(config.clone()),
            missing_parents: MissingParents::new(),
            forwarder: Forwarder::default(),
            delegator: Delegator::new(effects),
            bundler: Bundler::new(node_key),
            pool: BundleTable::new(config.clone()),
            scripts: Default::default(),
            gateway_pool: Default::default(),
            revalidated_epoch: config.get_epoch(config.get_slot(effects.now())),
            next_service_time: effects.now(),
            next_backlog_time: effects.now(),
            counters: Counters::default(),
            parameters: views.chain.tip().praos.context().parameters.clone(),
            views,
            config,
        };
        mempool.register_stored(effects, admissions);
        mempool.update_role(effects);
        mempool.publish_pending(effects, Vec::new());
        mempool
    }

    pub fn add_peer(&mut self, effects: &mut Effects, peer: PeerId, info: &PeerInfo) {
        self.claims.add_peer(effects, peer, info.round_trip_time);
        self.backlog_lists.add_peer(effects, peer);
        self.missing_parents.add_peer(peer);
        self.forwarder.add_peer(peer, info.identity);
        self.delegator.add_peer(effects, peer, info);
        self.flow.lane.slow_quorum.add_peer(effects, peer, info);
    }

    /// Sets which peers are pools or their relays. Only their reports of congestion count.
    pub fn update_peer_stakes(&mut self, has_stake: impl Fn(PeerId) -> bool) {
        self.flow.lane.slow_quorum.update_peer_stakes(has_stake);
    }

    /// Sets the peers whose bundles nodes relay without delay. Only those are delegated transactions.
    pub fn update_peer_origins(&mut self, is_regular: impl FnMut(&ed25519::PublicKey) -> bool) {
        self.delegator.update_origins(is_regular);
    }

    pub fn remove_peer(&mut self, effects: &mut Effects, peer: PeerId) {
        self.claims.remove_peer(effects, peer);
        self.backlog_lists.remove_peer(peer);
        self.missing_parents.remove_peer(peer);
        self.forwarder.remove_peer(peer);
        self.delegator.remove_peer(peer);
        self.flow.lane.slow_quorum.remove_peer(peer);
        let ids = self
            .local
            .collect_ids(|entry| entry.stage == Stage::Forwarded(peer));
        ids.iter().for_each(|id| self.local.mark_sent(id));
        self.retry_forwarding(effects, peer, &ids);
    }

    pub fn handle_message(&mut self, effects: &mut Effects, peer: PeerId, message: MempoolMessage) {
        match message {
            MempoolMessage::Forward(batch) => {
                self.forwarder.verify_batch(effects, peer, batch, false)
            }
            MempoolMessage::Delegate(batch) => {
                self.forwarder.verify_batch(effects, peer, batch, true)
            }
            MempoolMessage::Turn { delay_ms } => {
                let (delay, interval) = (
                    Duration::from_millis(delay_ms.into()),
                    self.get_seal_interval(effects),
                );
                self.delegator
                    .record_turn(effects.now(), peer, delay, interval)
            }
            MempoolMessage::Refuse(ids) => self.retry_forwarding(effects, peer, &ids),
            MempoolMessage::Route { root, delay_ms } => {
                self.claims.handle_route(effects, peer, root, delay_ms)
            }
            MempoolMessage::Claim(keys) => self.claims.handle_claims(effects, peer, keys),
            MempoolMessage::MissingParents(keys) => {
                for key in keys {
                    if !self.local.promote_parent(key) && self.may_be_in_backlog(key) {
                        (self.missing_parents).insert_key(effects.now(), Some(peer), key);
                    }
                }
            }
            MempoolMessage::OfferBacklogLists(ids) => self.backlog_lists.handle_offer(peer, ids),
            MempoolMessage::RequestBacklogLists(ids) => {
                self.backlog_lists.handle_request(effects, peer, &ids)
            }
            MempoolMessage::BacklogLists(lists) => {
                let stake = &self.views.get_context().stake;
                self.backlog_lists.handle_lists(effects, peer, stake, lists)
            }
            MempoolMessage::Waits => {}
            MempoolMessage::Cpu(report) => self.flow.lane.slow_quorum.handle_report(peer, report),
            MempoolMessage::Deny(keys) => {
                for id in self.claims.handle_denials(effects, peer, keys) {
                    self.hold_duplicate(effects, &id);
                }
            }
        }
    }

    pub fn handle_job_result(&mut self, effects: &mut Effects, result: MempoolJobResult) {
        match result.0 {
            JobOutput::Answers(answers) => {
                for (id, result) in answers {
                    self.answer_submission(effects, id, result);
                }
                self.answers.start_next_lookup(effects);
            }
            JobOutput::AppliedCopies(copies) => self.finish_applied_copies(effects, copies),
            JobOutput::AnnouncedBundles(bundles) => self.finish_bundle_load(effects, bundles),
            JobOutput::Forwarded(batches) => {
                for batch in batches {
                    self.admit_forwarded(effects, batch);
                }
                self.forwarder.finish_verification(effects);
            }
            JobOutput::Bundles(bundles) => {
                self.pool.restore_bundles(effects, bundles, &self.views);
                let suspended_ids = self.local.collect_ids(|entry| entry.stage.is_suspended());
                self.revalidate_transactions(effects, suspended_ids);
            }
            JobOutput::Admissions(loaded) => self.finish_load(effects, loaded),
            JobOutput::RereadAdmissions(loaded) => self.finish_reread(effects, loaded),
            JobOutput::Expiries(reloaded) => self.recheck_expiries(effects, reloaded),
            JobOutput::IndexChecked { is_complete: true } => self.close_history_gap(effects),
            JobOutput::IndexChecked { is_complete: false } => {}
            JobOutput::Scripts(results) => self.finish_script_job(effects, results),
            JobOutput::Outcomes(priority, outcomes, time) => {
                self.finish_finality_check(effects, priority, outcomes, time)
            }
        }
        self.readmit_expired_transactions(effects);
        self.check_finality(effects);
        self.publish_pending(effects, Vec::new());
    }

    pub fn handle_tick(&mut self, effects: &mut Effects, load: HostLoad) {
        self.apply_pool_changes(effects);
        if effects.now() < self.next_service_time {
            if self.is_release_due(effects) {
                self.release_transactions(effects);
            }
            return;
        }
        // Ticks jitter, so a whole interval from now would often skip the tick that is due.
        self.next_service_time = effects.now() + (SERVICE_INTERVAL - surge_core::TICK_INTERVAL / 2);
        self.update_parameters(effects);
        self.traffic.advance_time(effects.now());
        self.bundler.is_near_origin_limit = load.is_near_origin_limit;
        self.pool.set_slowdown(effects.get_slowdown());
        // An admission that is only on disk may descend from them.
        if !self.stored.is_loading() {
            self.pool.drop_rolled_back(effects.now());
        }
        self.pool.check_bundles(effects.now(), &self.views);
        self.pool.load_dropped_bundles(effects);
        self.evict_excess_expiries(effects);
        self.update_flow(effects, load);
        if effects.readiness().may_report_chain() {
            self.check_index(effects);
            self.retry_failed_load(effects);
            self.follow_epoch(effects);
            self.handle_deadlines(effects);
            self.readmit_expired_transactions(effects);
            self.reload_expiries(effects);
            self.release_transactions(effects);
            self.publish_backlog(effects.now());
            self.backlog_lists.exchange_lists(effects);
        }
        self.missing_parents.flush_keys(effects);
        self.resume_announced_ancestors(effects);
        self.handle_script_deadlines(effects);
        self.claims
            .flush_claims(effects, &self.local, self.flow.lane.get_retry_timeout());
        self.publish_pending(effects, Vec::new());
    }

    /// Passes the measurements to the controller, and publishes the fee floor that results.
    fn update_flow(&mut self, effects: &mut Effects, load: HostLoad) {
        let (sizes, limits) = (self.local.sizes(), effects.limits().mempool);
        let lane = &mut self.flow.lane;
        lane.load = load;
        if self.next_backlog_time <= effects.now() {
            self.next_backlog_time = effects.now() + MAINTENANCE_INTERVAL;
            // Bundles also wait for the CPU after their verification, because a slow pool selects smaller EBs.
            let selection_cost = limits.estimate_selection_cost(lane.backlog.unselected_bytes);
            let slowdown = effects.get_sustained_slowdown();
            let job_wait = load.job_wait + selection_cost.mul_f64(slowdown - 1.0);
            effects.update_shortage(job_wait, lane::MAX_OUTAGE);
            let is_slow = effects.is_cpu_scarce() || job_wait > 2 * lane::TARGET_WAIT;
            let own_pool = self.views.find_pool(&self.bundler.get_origin());
            let own_state = (is_slow, own_pool.map_or(0, |pool| pool.stake));
            (lane.slow_quorum).update_verdict(effects, &self.views.get_context().stake, own_state);
            lane.backlog = self.pool.measure_backlog(
                effects.now(),
                &self.parameters.ledger,
                lane.is_late() || lane.state() != lane::LaneState::Working,
                lane.get_window_bytes() as u64 / 2,
            );
            self.flow.log_estimates(sizes, effects.get_slowdown());
        }
        let get_queue_age = |class| {
            (self.local.get_queue_head(QueueOrder::Age(class)))
                .map_or(Duration::ZERO, |entry| self.get_age(effects.now(), entry))
        };
        let measurements = Measurements {
            views: &self.views,
            sizes,
            selection_horizon: self.pool.selection_horizon(),
            compression_ratio: self.bundler.compression.get_ratio().unwrap_or(1.0),
            queue_age: get_queue_age(QueueClass::New),
            dependent_age: get_queue_age(QueueClass::Dependent),
            has_stake: self.bundler.has_stake,
            is_synced: effects.readiness().may_report_chain(),
        };
        (self.flow).update_estimates(effects.now(), limits, &measurements);
        let floor = self.flow.get_published_floor(sizes);
        self.fee_floor.set_level(effects, &self.parameters, floor);
    }

    /// Answers the submissions whose admissions have become durable.
    pub fn handle_written(&mut self, effects: &mut Effects) {
        self.publish_pending(effects, Vec::new());
        self.answers.send_due_answers(effects);
    }

    /// Returns whether a valid transaction that was admitted before `slot` is in no block yet.
    pub fn has_pending_before(&self, slot: surge_ledger::Slot) -> bool {
        let uncommitted =
            foldhash::HashSet::from_iter(self.views.iter_uncommitted().map(|batch| batch.id));
        let mut entries = (self.local.iter_entries())
            .filter(|entry| entry.is_pending() && entry.admitted_slot < slot);
        entries.any(|entry| match entry.stage {
            local::Stage::Selected(batch) => uncommitted.contains(&batch),
            stage => stage.is_active(),
        })
    }

    /// Returns whether admissions are only on disk or lack a verdict, so that the rules for new ones cannot be applied.
    pub fn is_loading_admissions(&self) -> bool {
        self.stored.is_loading() || !self.stored.unverified_ids.is_empty()
    }

    /// Reads back the stored admissions once the node has caught up.
    pub fn handle_readiness_change(&mut self, effects: &mut Effects) {
        self.load_admissions(effects);
    }

    /// Follows a change of the selected chain or of the live branch.
    pub fn set_chain(
        &mut self,
        effects: &mut Effects,
        chain: Arc<ChainView>,
        branch: Arc<BranchView>,
    ) {
        let previous = std::mem::replace(&mut self.views, Views { chain, branch });
        self.validator.transitioned_ledger = Default::default();
        self.stake_cache = Default::default();
        // The controller adds the backlog to the live branch, so both must be of the same moment.
        self.next_backlog_time = effects.now();
        self.update_parameters(effects);
        let change = self.views.compute_change(&previous);
        self.pool.apply_change(effects, &change, &self.views);
        let own_report = self.flow.get_queue_report(self.local.sizes());
        let sources = (&self.views, &self.pool, &self.flow.lane, own_report);
        (self.flow.price_estimator).apply_change(&self.config, &change, sources);
        if self.views.chain.confirmed.height > previous.chain.tip().height {
            self.open_history_gap();
        }
        for batch in iter_block_batches(&change.new.blocks).filter(|batch| batch.manifest.is_some())
        {
            self.flow
                .lane
                .drain_meter
                .record_certificate(effects.now(), batch.id);
            self.flow.lane.drain_meter.drain_batch(
                effects.now(),
                batch,
                self.pool.selection_horizon(),
            );
        }
        self.stored.apply_change(&change);
        self.mark_affected_expiries(&change);
        self.follow_change(effects, &change);
        for batch in iter_block_batches(&change.confirmed) {
            self.finalize_batch(batch);
        }
        let latencies = self.measure_latencies(effects.now(), &change);
        self.update_stored(effects);
        self.readmit_expired_transactions(effects);
        // It records the ancestors that a rollback has removed, which a restart would lose.
        self.check_finality(effects);
        self.publish_pending(effects, latencies);
        self.update_role(effects);
    }

    /// Makes the transactions of `bundle` selectable. Adding a bundle again has no effect.
    pub fn add_bundle(&mut self, effects: &mut Effects, bundle: Arc<VerifiedBundle>) {
        if !self
            .pool
            .insert_bundle(effects, bundle.clone(), &self.views)
        {
            return;
        }
        self.resume_script_checks(&bundle.transactions);
        self.start_script_jobs(effects);
        let age = effects
            .now()
            .duration_since(self.config.get_slot_start(bundle.bundle.slot()));
        self.traffic.record_arrival(effects.now(), &bundle.bundle);
        self.delegator.record_bundle(effects.now(), &bundle);
        // A bundle that is about to expire must not keep this node from bundling a transaction.
        if age < Duration::from_millis(self.config.lane.bundle_lifetime_ms / 2) {
            self.local.mark_bundled(effects, &bundle.transactions);
        }
        self.publish_pending(effects, Vec::new());
    }

    /// Returns whether the node's own transactions need over half of its uplink.
    pub fn is_gateway(&self, effects: &Effects) -> bool {
        self.traffic.is_gateway(effects.limits())
    }

    /// Returns the bundle bytes that the quorum can validate well before the vote deadline, if it is
    /// short of CPU time.
    pub fn get_validation_window(&self) -> Option<u64> {
        let lane = &self.flow.lane;
        lane.is_quorum_slow()
            .then(|| lane.get_window_bytes() as u64)
    }

    /// Returns whether the quorum lacks voters, or they have only just returned.
    pub fn has_absent_voters(&self) -> bool {
        self.flow.lane.has_absent_voters()
    }

    /// Returns the lane's capacity relative to that of the links and the byte budget.
    pub fn get_capacity_fraction(&self) -> f64 {
        let lane = &self.flow.lane;
        lane.get_capacity() / lane.limits().release_bytes_per_s as f64
    }

    /// Returns the time for which bundles wait for this node's downlink.
    pub fn get_download_wait(&self) -> Duration {
        self.flow.lane.get_download_wait()
    }

    /// Returns the next bundle that this node has sealed.
    pub fn poll_bundle(&mut self) -> Option<Arc<VerifiedBundle>> {
        self.bundler.poll_bundle()
    }

    /// Returns what a forging job selects from. The cost is one reference count per bundle.
    pub fn get_snapshot(&self) -> MempoolSnapshot {
        MempoolSnapshot {
            candidates: self.pool.collect_candidates(),
            blocked: self.pool.blocked().clone(),
            branch: self.views.branch.clone(),
            limits: *self.flow.limits(),
            is_urgent_load_low: self.traffic.fits_bodies(self.flow.limits(), true),
            is_load_low: self.traffic.fits_bodies(self.flow.limits(), false),
            may_lack_copies: self.has_download_backlog() && self.claims.expects_duplicates(),
            is_lane_active: self.pool.is_lane_active(&self.views),
            is_lane_stalled: self.pool.is_lane_stalled(),
            last_certificate_time: self.pool.last_certificate_time(),
            tip_slot: self.views.chain.tip().slot,
            diffusion_time: self.pool.diffusion_time(),
            awaited_inputs: Default::default(),
            reserved_inputs: Default::default(),
            read_count: 0.into(),
        }
    }

    /// Records that an EB reached its quorum, so that ranking blocks need not carry the load.
    pub fn record_certificate(&mut self, now: Timestamp, id: AnnouncementId) {
        self.flow
            .lane
            .drain_meter
            .record_certificate(now, BatchId::EndorserBlock(id));
        self.pool.record_certificate(now);
    }

    fn get_slot(&self, effects: &Effects) -> Slot {
        self.config.get_slot(effects.now())
    }

    fn get_parameters(&self) -> &Parameters {
        &self.parameters
    }

    fn update_parameters(&mut self, effects: &Effects) {
        let praos = &self.views.chain.tip().praos;
        self.parameters = praos
            .get_parameters(&self.config, self.get_slot(effects))
            .clone();
    }

    /// Updates what depends on the tip's stake distribution.
    fn update_role(&mut self, effects: &mut Effects) {
        let own_pool = self.views.find_pool(&self.bundler.get_origin());
        self.bundler.has_stake = own_pool.is_some();
        self.claims.set_tip(
            effects,
            self.views.chain.tip(),
            own_pool.map(|pool| pool.id),
        );
    }
}
