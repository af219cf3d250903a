//! What the API knows of the node, and the threads on which queries run.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use surge_consensus::{
    AppliedBlock, ChainConfig, EpochContext, Genesis, Height, Parameters, Timestamp,
};
use surge_core::{BranchView, ChainView, Problem, Readiness};
use surge_ledger::Slot;
use surge_mempool::FeeFloor;
use surge_protocol::{Notification, SUSPENSION_THRESHOLD};
use surge_runtime::{
    clock::{get_time, get_uptime},
    metrics::Metrics,
};
use surge_storage::{Database, OutputOrder};
use tokio::sync::{mpsc, watch};

use super::Submission;
use super::activity::Activity;
use super::blockfrost::BlockTotals;
use super::chain::Chain;
use super::error::ApiResult;
use super::gateway_pool::GatewayPool;
use super::genesis_outputs::GenesisOutputs;
use super::history::{Indexer, SpanCache, SupplyCache};
use super::metrics::ApiMetrics;
use super::output_lists::OutputLists;
use super::pending::PendingTransactions;
use super::quota::{CLIENT_QUOTA, ClientQuota};
use super::subscriptions::SubscriptionHub;

/// Most lookups for submissions that run at once.
const SUBMISSION_THREAD_COUNT: usize = 4;

/// The state machine's latest publication.
#[derive(Clone)]
pub struct NodeView {
    pub chain: Arc<ChainView>,
    pub branch: Arc<BranchView>,
    pub readiness: Readiness,
    pub is_stopping: bool,
    pub backfill_block_count: u64,
}

/// Each class has its own threads, so that a status lookup never waits behind a slow query.
#[derive(Clone, Copy)]
pub enum QueryClass {
    Lookup,
    Address,
    Bulk,
    History,
    Evaluation,
    Events,
    Feed,
}

impl QueryClass {
    pub const COUNT: usize = Self::Feed as usize + 1;
}

/// The state that all requests share.
pub struct ApiState {
    pub(super) config: Arc<ChainConfig>,
    pub(super) start_time: Timestamp,
    pub(super) genesis: GenesisOutputs,
    pub(super) genesis_parameters: Arc<Parameters>,
    pub(super) database: Arc<Database>,
    pub(super) submissions: mpsc::Sender<Submission>,
    pub(super) metrics: Arc<Metrics>,
    pub(super) api_metrics: ApiMetrics,
    pub(super) view: watch::Sender<NodeView>,
    pub(super) damaged_height: watch::Sender<Height>,
    pub(super) activity: Mutex<Activity>,
    pub(super) indexer: Indexer,
    pub(super) block_totals: BlockTotals,
    pub(super) pending: PendingTransactions,
    pub(super) subscriptions: SubscriptionHub,
    /// See `Chain::get_shared_tip`.
    pub(super) shared_tip: Mutex<Option<Arc<AppliedBlock>>>,
    pub(super) fee_floor: Mutex<FeeFloor>,
    pub(super) output_lists: OutputLists,
    pub(super) history_spans: SpanCache,
    pub(super) supplies: SupplyCache,
    pub(super) output_order: OutputOrder,
    pub(super) gateway_pool: OnceLock<Box<dyn GatewayPool>>,

    /// The protocol's time, the host's uptime and the wall clock's time.
    last_tick_time: Mutex<Option<(Timestamp, Duration, Timestamp)>>,
    submission_quota: ClientQuota,
}

impl ApiState {
    /// Creates the state of an unsynced node whose tip is `confirmed`.
    pub fn new(
        config: Arc<ChainConfig>,
        genesis: &Genesis,
        database: Arc<Database>,
        confirmed: Arc<AppliedBlock>,
        submissions: mpsc::Sender<Submission>,
        metrics: Arc<Metrics>,
    ) -> Arc<Self> {
        let view = NodeView {
            branch: Arc::new(BranchView::new(&confirmed.ledger, Vec::new())),
            chain: Arc::new(ChainView::new(confirmed.clone())),
            readiness: Readiness::default(),
            is_stopping: false,
            backfill_block_count: 0,
        };

        Arc::new(Self {
            config,
            start_time: get_time(),
            genesis: GenesisOutputs::new(&genesis.ledger),
            genesis_parameters: genesis.parameters.clone().into(),
            output_order: OutputOrder::default(),
            gateway_pool: OnceLock::new(),
            database,
            submissions,
            api_metrics: ApiMetrics::new(&metrics),
            metrics,
            pending: PendingTransactions::new(view.chain.clone()),
            view: watch::Sender::new(view),
            damaged_height: watch::Sender::default(),
            last_tick_time: Mutex::default(),
            activity: Mutex::default(),
            indexer: Indexer::new(confirmed),
            block_totals: BlockTotals::default(),
            subscriptions: SubscriptionHub::default(),
            shared_tip: Mutex::default(),
            fee_floor: Mutex::default(),
            output_lists: OutputLists::default(),
            history_spans: SpanCache::default(),
            supplies: SupplyCache::default(),

            submission_quota: ClientQuota::with_thread_count(SUBMISSION_THREAD_COUNT),
        })
    }

    /// Publishes a change. It does no work per transaction, so the state machine's thread may call it.
    pub fn handle_notification(&self, now: Timestamp, notification: Notification) {
        self.activity
            .lock()
            .handle_notification(to_unix_ms(now), &notification);
        match notification {
            Notification::ChainChanged(chain) => {
                let previous = self.get_view().chain;
                self.activity
                    .lock()
                    .handle_chain_change(to_unix_ms(now), &previous, &chain);
                self.view.send_modify(|view| view.chain = chain);
            }
            Notification::BranchChanged(branch) => {
                self.view.send_modify(|view| view.branch = branch)
            }
            Notification::PendingChanged(change) => self.pending.apply_change(change),
            Notification::FeeFloorChanged(floor) => *self.fee_floor.lock() = floor,
            Notification::BackfillChanged { block_count } => self
                .view
                .send_modify(|view| view.backfill_block_count = block_count),
            Notification::ReadinessChanged(readiness) => {
                self.view.send_modify(|view| view.readiness = readiness)
            }
            _ => {}
        }
    }

    /// Returns a receiver that changes whenever a query cannot read an object of a confirmed block.
    pub fn watch_damaged_heights(&self) -> watch::Receiver<Height> {
        self.damaged_height.subscribe()
    }

    /// Records that the state machine has handled a tick and published its results. `now` is the
    /// protocol's time, `uptime` the result of [`get_uptime`], and `wall_time` that of [`get_time`].
    pub fn handle_tick(&self, now: Timestamp, uptime: Duration, wall_time: Timestamp) {
        *self.last_tick_time.lock() = Some((now, uptime, wall_time));
    }

    /// After the process was suspended, a query can run before the state machine notices, so a view
    /// without a recent tick counts as unsynced. The uptime can omit the pause of a virtual machine, so
    /// the wall clock counts too.
    pub(super) fn get_view(&self) -> NodeView {
        // Read first, so that the view is at least as new as the tick.
        let last_tick_time = *self.last_tick_time.lock();
        let mut view = self.view.borrow().clone();
        if last_tick_time.is_some_and(|(_, uptime, wall_time)| {
            let tick_age = get_uptime().saturating_sub(uptime);
            tick_age.max(get_time().duration_since(wall_time)) >= SUSPENSION_THRESHOLD
        }) {
            let problems = view.readiness.problems().iter().cloned();
            view.readiness =
                Readiness::new([Problem::EventLoopStalled].into_iter().chain(problems));
        }
        if let Some(problem) = self.find_pool_problem() {
            let problems = view.readiness.problems().iter().cloned();
            view.readiness = Readiness::new(problems.chain([problem]));
        }
        view
    }

    /// Fails with 503 while the node catches up, because any answer could be stale.
    pub(super) fn get_synced_view(&self) -> ApiResult<NodeView> {
        let view = self.get_view();
        view.readiness.check_chain()?;
        Ok(view)
    }

    pub(super) fn get_network_id(&self) -> u8 {
        let view = self.view.borrow();
        view.chain
            .tip()
            .praos
            .context()
            .parameters
            .ledger
            .network_id
    }

    /// Follows the protocol's time, so a step of the wall clock counts only once the node accepts it.
    pub(super) fn get_current_slot(&self) -> Slot {
        let last_tick_time = *self.last_tick_time.lock();
        self.config
            .get_slot(last_tick_time.map_or_else(get_time, |(time, uptime, _)| {
                time + get_uptime().saturating_sub(uptime)
            }))
    }

    /// Returns the context in which a block forged now would be validated.
    pub(super) fn get_epoch_context(&self) -> ApiResult<Arc<EpochContext>> {
        let tip = self.get_synced_view()?.chain.tip().clone();
        let context = tip
            .praos
            .get_epoch_context(&self.config, self.get_current_slot().max(tip.slot));
        Ok(context.unwrap_or_else(|| tip.praos.context().clone()))
    }

    /// Returns the quota of the current request. A submission does not wait for its client's queries.
    pub(super) fn get_request_quota(&self) -> ClientQuota {
        CLIENT_QUOTA
            .try_with(Clone::clone)
            .unwrap_or_else(|_| self.submission_quota.clone())
    }

    /// Runs `task` on one of the current request's blocking threads of `class`.
    pub(super) async fn run_blocking<T: Send + 'static>(
        self: Arc<Self>,
        class: QueryClass,
        task: impl FnOnce(&Self) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let quota = self.get_request_quota();
        quota.run_blocking(class, move || task(&self)).await?
    }

    /// Runs `query` on the chain of a synced node. Without majority evidence, a 404 becomes 503.
    pub(super) async fn query_chain<T: Send + 'static>(
        self: Arc<Self>,
        class: QueryClass,
        query: impl FnOnce(&Chain) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        self.run_blocking(class, |state| {
            let chain = Chain::new(state, state.get_synced_view()?)?;
            let result = query(&chain);
            if result
                .as_ref()
                .is_err_and(|error| error.status == StatusCode::NOT_FOUND)
            {
                chain.require_evidence()?;
            }
            result
        })
        .await
    }

    /// Like [`Self::query_chain`], and also encodes the result off the reactor.
    pub(super) async fn query_json<T: serde::Serialize>(
        self: Arc<Self>,
        class: QueryClass,
        query: impl FnOnce(&Chain) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<Response> {
        let respond = |chain: &Chain| Ok(axum::Json(query(chain)?).into_response());
        self.query_chain(class, respond).await
    }
}

pub fn to_unix_ms(time: Timestamp) -> u64 {
    time.0 / 1_000
}
