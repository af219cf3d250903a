//! Admission, bundling and selection of transactions.
//!
//! A transaction passes through the modules in this order:
//!
//! 1. `admission` validates it and writes it to disk, within the limits of `speculation`. `local`
//!    tracks it from then on. Its Plutus `scripts` run in a job beforehand.
//! 2. `release` takes it from the fee queue when `flow` permits, and `claims` checks that no other
//!    node is about to bundle it. A node without stake hands it to a pool in `forwarding`.
//! 3. Its bundle reaches the `pool` of every node, from which a producer's `selection` reads.
//! 4. `lifecycle` follows it through conflicts, commits and rollbacks, until it is confirmed or its
//!    `expiry` is final. Clients read the result through `status`.
//!
//! A node keeps state per transaction only for those that it admitted and their ancestors, and per
//! bundle otherwise.

mod admission;
mod batches;
mod claims;
mod evicted;
mod expiry;
mod fees;
mod flow;
mod forwarding;
mod lifecycle;
mod local;
mod message;
mod metrics;
mod pending;
mod pool;
mod recovery;
mod release;
mod scripts;
mod selection;
mod speculation;
mod status;
mod validation;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use surge_consensus::{ChainConfig, Parameters, Timestamp, VerifiedBundle};
use surge_crypto::ed25519;
use surge_ledger::{Slot, TransactionError, VerifiedTransaction};

use self::{
    batches::{Views, iter_block_batches},
    claims::ClaimTree,
    evicted::{EvictedExpiries, ReloadedExpiries},
    expiry::Outcomes,
    flow::FlowControl,
    forwarding::Forwarder,
    local::{LocalTransactions, Stage},
    pool::{Backlog, BundlePool},
    recovery::{LoadedAdmissions, StoredAdmissions},
    release::Staging,
};
pub use self::{
    claims::ClaimKey,
    forwarding::EncodedTransaction,
    message::MempoolMessage,
    pending::{PendingChange, PendingQuery, PendingView},
    selection::MempoolSnapshot,
    status::{TransactionState, get_transaction_state},
};
use crate::{
    Admission, BranchView, ChainView, Effects, Output, PeerId, PeerInfo, Record, SubmissionId,
    SubmitError, WriteTicket,
};

/// Period of releasing, sealing and sending claims.
const SERVICE_INTERVAL: Duration = Duration::from_millis(100);
/// Period at which the pool's backlog is measured.
const BACKLOG_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the part of `max_bytes` that data may fill. The last eighth is reserved for urgent data.
fn get_memory_limit(max_bytes: u64, is_urgent: bool) -> u64 {
    if is_urgent {
        max_bytes
    } else {
        max_bytes / 8 * 7
    }
}

/// The result of a job that the mempool spawned.
#[derive(Clone, Debug)]
pub struct MempoolJobResult(JobOutput);

#[derive(Clone, Debug)]
enum JobOutput {
    /// The store was searched for a submitted transaction whose input is missing.
    Submission(SubmissionId, Result<(), SubmitError>),
    Forwarded(
        PeerId,
        Result<Vec<Arc<VerifiedTransaction>>, TransactionError>,
    ),
    /// The bundles of a lost EB were read back.
    Bundles(Vec<Arc<VerifiedBundle>>),
    Admissions(LoadedAdmissions),
    Expiries(ReloadedExpiries),
    IndexChecked {
        is_complete: bool,
    },
    /// With the time of the confirmed block that they were checked against.
    Outcomes(Outcomes, Timestamp),
    Scripts(scripts::CheckResults),
}

#[derive(Debug, Default)]
struct Counters {
    admitted: u64,
    refused: u64,
    replaced: u64,
    denied: u64,
    rebundled: u64,
    bundled_bytes: u64,
}

/// The transactions that this node admitted, and the bundles from which it can forge.
#[derive(Debug)]
pub struct Mempool {
    config: Arc<ChainConfig>,
    node_key: ed25519::SecretKey,
    views: Views,
    /// Those of a block forged now, which differ from the tip's until an epoch's first block.
    parameters: Arc<Parameters>,
    /// Whether peers accept bundles that `node_key` signs.
    has_stake: bool,
    local: LocalTransactions,
    stored: StoredAdmissions,
    evicted: EvictedExpiries,
    /// The changes of status that the current event has made.
    unwritten: Vec<Record>,
    publication: Option<status::Publication>,
    /// The newest write of a status.
    status_ticket: WriteTicket,
    /// Submissions that are answered once a write is durable, in ticket order.
    unanswered: VecDeque<(WriteTicket, SubmissionId, Result<(), SubmitError>)>,
    validator: validation::Validator,
    flow: FlowControl,
    backlog: Backlog,
    next_backlog_time: Timestamp,
    is_near_origin_limit: bool,
    claims: ClaimTree,
    forwarder: Forwarder,
    staging: Staging,
    sealed: VecDeque<Arc<VerifiedBundle>>,
    pool: BundlePool,
    scripts: scripts::ScriptChecks,
    next_service_time: Timestamp,
    counters: Counters,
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
        let mut mempool = Self {
            node_key,
            has_stake: false,
            local: LocalTransactions::default(),
            stored: StoredAdmissions::new(&admissions),
            evicted: EvictedExpiries::default(),
            unwritten: Vec::new(),
            publication: None,
            status_ticket: WriteTicket::default(),
            unanswered: VecDeque::new(),
            validator: Default::default(),
            flow: FlowControl::new(effects.limits),
            backlog: Backlog::default(),
            next_backlog_time: effects.now,
            is_near_origin_limit: false,
            claims: ClaimTree::default(),
            forwarder: Forwarder::default(),
            staging: Staging::default(),
            sealed: VecDeque::new(),
            pool: BundlePool::new(config.clone()),
            scripts: Default::default(),
            next_service_time: effects.now,
            counters: Counters::default(),
            parameters: chain.tip().praos.context().parameters.clone(),
            views: Views { chain, branch },
            config,
        };
        mempool.update_role(effects);
        mempool.publish_pending(effects, Vec::new());
        mempool
    }

    pub fn add_peer(&mut self, effects: &mut Effects, peer: PeerId, info: &PeerInfo) {
        self.claims.add_peer(effects, peer, info.round_trip_time);
        self.forwarder.add_peer(peer, info.identity);
    }

    pub fn remove_peer(&mut self, effects: &mut Effects, peer: PeerId) {
        self.claims.remove_peer(effects, peer);
        self.forwarder.remove_peer(peer);
        self.scripts.remove_peer(peer);
        let ids = self
            .local
            .collect_ids(|entry| entry.stage == Stage::Forwarded(peer));
        self.retry_forwarding(effects, peer, &ids);
    }

    pub fn handle_message(&mut self, effects: &mut Effects, peer: PeerId, message: MempoolMessage) {
        match message {
            MempoolMessage::Forward(batch) => self.forwarder.verify_batch(effects, peer, batch),
            MempoolMessage::Refuse(ids) => self.retry_forwarding(effects, peer, &ids),
            MempoolMessage::Route { root, delay_ms } => {
                self.claims.handle_route(effects, peer, root, delay_ms)
            }
            MempoolMessage::Claim(keys) => self.claims.handle_claims(effects, peer, keys),
            MempoolMessage::Deny(keys) => {
                for id in self.claims.handle_denials(effects, peer, keys) {
                    self.hold_duplicate(effects, &id);
                }
            }
        }
    }

    pub fn handle_job_result(&mut self, effects: &mut Effects, result: MempoolJobResult) {
        match result.0 {
            JobOutput::Submission(id, result) => {
                return self.answer_submission(effects, id, result);
            }
            JobOutput::Forwarded(peer, result) => self.admit_forwarded(effects, peer, result),
            JobOutput::Bundles(bundles) => {
                self.pool.restore_bundles(effects, bundles, &self.views);
                let suspended_ids = self.local.collect_ids(|entry| entry.stage.is_suspended());
                self.revalidate_transactions(effects, suspended_ids);
            }
            JobOutput::Admissions(loaded) => self.resume_admissions(effects, loaded),
            JobOutput::Expiries(reloaded) => self.recheck_expiries(effects, reloaded),
            JobOutput::IndexChecked { is_complete: true } => self.close_history_gap(effects),
            JobOutput::IndexChecked { is_complete: false } => {}
            JobOutput::Scripts(results) => self.finish_script_job(effects, results),
            JobOutput::Outcomes(outcomes, time) => self.finish_finality_check(outcomes, time),
        }
        self.publish_pending(effects, Vec::new());
    }

    pub fn handle_tick(&mut self, effects: &mut Effects) {
        if effects.now < self.next_service_time {
            return;
        }
        // Ticks jitter, so a whole interval from now would often skip the tick that is due.
        self.next_service_time = effects.now + (SERVICE_INTERVAL - crate::TICK_INTERVAL / 2);
        self.update_parameters(effects);
        self.flow.advance_time(
            effects.now,
            effects.limits,
            self.local.sizes().count_queued_bytes(),
        );
        self.pool.check_bundles(effects.now, &self.views);
        if self.next_backlog_time <= effects.now {
            self.next_backlog_time = effects.now + BACKLOG_INTERVAL;
            self.backlog = self.pool.measure_backlog(effects.now, &self.views);
            // Producers keep within two thirds of the burst limit.
            self.flow
                .set_backlog(&self.backlog, self.parameters.budget_burst_bytes / 3 * 2);
            tracing::debug!(pool = ?self.backlog, total = ?self.flow.get_backlog(), queued_bytes = self.local.sizes().count_queued_bytes(), "measured the backlog");
        }
        if effects.readiness.may_report_chain() {
            self.check_index(effects);
            self.handle_deadlines(effects);
            self.reload_expiries(effects);
            self.release_transactions(effects);
            self.seal_bundles(effects);
        }
        self.handle_script_deadlines(effects);
        self.claims.flush_claims(effects);
        self.publish_pending(effects, Vec::new());
    }

    /// Answers the submissions whose admissions have become durable.
    pub fn handle_written(&mut self, effects: &mut Effects) {
        self.publish_pending(effects, Vec::new());
        let written_ticket = effects.written_ticket;
        while let Some((_, id, result)) = self
            .unanswered
            .pop_front_if(|(ticket, ..)| *ticket <= written_ticket)
        {
            effects.emit(Output::SubmitResult { id, result });
        }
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
        self.validator.transitioned_ledger = None;
        self.update_parameters(effects);
        let change = self.views.compute_change(&previous);
        self.pool
            .apply_change(effects, &change, &self.views, &mut self.flow);
        if self.views.chain.confirmed.height > previous.chain.tip().height {
            self.open_history_gap();
        }
        self.follow_change(effects, &change);
        for batch in iter_block_batches(&change.confirmed) {
            self.finalize_batch(batch);
        }
        let latencies = self.measure_latencies(effects.now, &change);
        self.update_stored(effects, &change);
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
        self.start_script_jobs(effects);
        let age = effects
            .now
            .duration_since(self.config.get_slot_start(bundle.bundle.slot()));
        self.flow.record_arrival(effects.now, &bundle.bundle);
        // A bundle that is about to expire must not keep this node from bundling a transaction.
        if age < Duration::from_millis(self.config.lane.bundle_lifetime_ms / 2) {
            self.local.mark_bundled(effects.now, &bundle.transactions);
        }
        self.publish_pending(effects, Vec::new());
    }

    /// Sets the size of the bundles that peers hold and this node has not downloaded.
    pub fn set_download_backlog(&mut self, bytes: u64) {
        self.flow.set_download_backlog(bytes);
    }

    /// Sets whether peers have little room left for this node's unreferenced bundles.
    pub fn set_origin_limit(&mut self, is_near_limit: bool) {
        self.is_near_origin_limit = is_near_limit;
    }

    /// Returns whether the node's own transactions need over half of its uplink.
    pub fn is_gateway(&self) -> bool {
        self.flow.is_gateway()
    }

    /// Returns the next bundle that this node has sealed.
    pub fn poll_bundle(&mut self) -> Option<Arc<VerifiedBundle>> {
        self.sealed.pop_front()
    }

    /// Returns what a forging job selects from. The cost is one reference count per bundle.
    pub fn get_snapshot(&self) -> MempoolSnapshot {
        MempoolSnapshot {
            candidates: self.pool.collect_candidates(),
            blocked: self.pool.blocked().clone(),
            branch: self.views.branch.clone(),
            limits: *self.flow.limits(),
            is_load_low: self.flow.fits_bodies(false),
            is_lane_stalled: self.pool.is_lane_stalled(),
            reserved_inputs: Default::default(),
            read_count: 0.into(),
        }
    }

    /// Records that an EB reached its quorum, so that ranking blocks need not carry the load.
    pub fn record_certificate(&mut self) {
        self.pool.record_certificate();
    }

    fn get_slot(&self, effects: &Effects) -> Slot {
        self.config.get_slot(effects.now)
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
        let own_pool = self.views.find_pool(&self.node_key.public_key());
        self.has_stake = own_pool.is_some();
        self.claims.set_tip(
            effects,
            self.views.chain.tip(),
            own_pool.map(|pool| pool.id),
        );
    }
}
