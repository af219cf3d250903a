//! Runs a [`Client`] in real time, against nodes' HTTP APIs.
//!
//! The load is open loop: every request is a task of its own, so a slow node delays no other row.

mod clock;
mod cpu;
mod feed;
mod generator;
mod metrics;
mod observer;
mod requests;

use std::{
    collections::{BTreeMap, HashSet, VecDeque},
    time::Duration,
};

use anyhow::Result;
use futures_util::{StreamExt, stream};
use itertools::Itertools;
use surge_client::NodeApi;
use surge_consensus::BlockHash;
use tokio::{
    sync::mpsc,
    task::{AbortHandle, JoinHandle, JoinSet},
    time::{Instant, Interval, MissedTickBehavior, sleep_until},
};

use crate::{
    client::{BlockContents, Client, StatusQuery, StoredRow, SubmitRequest},
    metric_series::MetricValues,
    record::{Answer, CounterSample, EbEvent, NodeEvent, NodeEventKind, ReportedStatus, RunTime},
    workload::LoadItem,
};
pub use clock::RunClock;
pub use cpu::CpuMonitor;
use generator::Feedback;
pub use generator::LoadSource;
use observer::Observer;

/// Upper bound on the inputs that wait for the client.
const INPUT_QUEUE_LENGTH: usize = 16_384;
/// Mean time between two submission requests, at the least. An HTTP request costs several times as
/// much CPU time as its transaction, so a faster load is sent in batches.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_micros(125);
/// Requests are merged into batches once more than this many wait.
const MAX_UNMERGED_REQUEST_COUNT: usize = 128;
/// The final status queries in flight are one per this many nodes, whose links may limit them.
const NODES_PER_FINAL_QUERY: usize = 8;
const MIN_FINAL_QUERY_CONCURRENCY: usize = 4;
/// Ticks for which the driver waits for the blocks that the final statuses name.
const MAX_CHAIN_WAIT_TICK_COUNT: usize = 60;

enum Input {
    Row(LoadItem),
    /// The generator has yielded every row that was due before this process started.
    GeneratorCaughtUp,
    GeneratorFinished,
    Answers(RunTime, SubmitRequest, Vec<Answer>),
    Statuses(RunTime, StatusQuery, Vec<ReportedStatus>),
    NodeEvent(usize, NodeEvent),
    Adoption(usize, BlockHash, RunTime),
    EbEvents(usize, Vec<(RunTime, EbEvent)>),
    Sample(usize, CounterSample),
    Metrics(usize, MetricValues),
    BackfillBlockCount(usize, u64),
    BlockContents(BlockHash, BlockContents),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum GeneratorState {
    CatchingUp,
    Running,
    Finished,
}

/// Connects a [`Client`] to the load generator, the nodes and the clock.
pub struct HttpDriver {
    pub client: Client,
    pub clock: RunClock,
    pub cpu: CpuMonitor,
    /// The history of the generator's first rows, from an earlier process.
    pub stored_rows: VecDeque<StoredRow>,
    apis: Vec<NodeApi>,
    sender: mpsc::Sender<Input>,
    inputs: mpsc::Receiver<Input>,
    feedback: std::sync::mpsc::Sender<Feedback>,
    next_send_time: Instant,
    generator: GeneratorState,
    ticks: Interval,
    block_fetch: Option<JoinHandle<Result<()>>>,
    /// The blocks for which [`Self::fetch_new_block`] was called.
    reported_blocks: HashSet<BlockHash>,
    _observers: JoinSet<Result<()>>,
    feeds: JoinSet<()>,
    /// The task in `feeds` of each market.
    feed_tasks: BTreeMap<u16, AbortHandle>,
}

impl HttpDriver {
    /// Starts to generate `load` and to observe `observed_nodes`. `apis` has one entry per node.
    pub fn start(
        mut client: Client,
        clock: RunClock,
        load: LoadSource,
        apis: Vec<NodeApi>,
        observed_nodes: impl IntoIterator<Item = usize>,
    ) -> Result<Self> {
        // Each request to a paused node holds a connection until it times out.
        rlimit::increase_nofile_limit(u64::MAX)?;
        if let LoadSource::Generated { workload, .. } = &load {
            client.reserve_rows(workload.row_count());
        }
        let (sender, inputs) = mpsc::channel(INPUT_QUEUE_LENGTH);
        let mut observers = JoinSet::new();
        for node in observed_nodes {
            let observer = Observer {
                node,
                api: apis[node].clone(),
                clock,
                inputs: sender.clone(),
            };
            observers.spawn(observer.clone().watch_events());
            observers.spawn(observer.clone().watch_ebs());
            observers.spawn(observer.watch_counters());
        }
        let mut ticks = tokio::time::interval(Duration::from_secs(1));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Self {
            client,
            clock,
            cpu: CpuMonitor::new()?,
            stored_rows: VecDeque::new(),
            apis,
            next_send_time: Instant::now(),
            feedback: load.spawn_generator(clock, sender.clone())?,
            sender,
            inputs,
            generator: GeneratorState::CatchingUp,
            ticks,
            block_fetch: None,
            reported_blocks: HashSet::new(),
            _observers: observers,
            feeds: JoinSet::new(),
            feed_tasks: BTreeMap::new(),
        })
    }

    /// Stops the generator and every observer.
    pub fn into_client(self) -> Client {
        self.client
    }

    /// Runs the client for about one second.
    pub async fn run_until_tick(&mut self) {
        self.wait_for_tick().await;
        self.handle_tick();
    }

    /// Handles inputs until [`Self::handle_tick`] is due.
    pub async fn wait_for_tick(&mut self) {
        let (mut inputs, mut has_deferred_requests) = (Vec::new(), false);
        loop {
            tokio::select! {
                _ = self.inputs.recv_many(&mut inputs, INPUT_QUEUE_LENGTH) => {
                    inputs.drain(..).for_each(|input| self.handle_input(input));
                }
                () = sleep_until(self.next_send_time), if has_deferred_requests => {}
                // A block is matched only against known rows, so a resumed client waits for them.
                _ = self.ticks.tick(), if self.generator != GeneratorState::CatchingUp => break,
            }
            has_deferred_requests = Instant::now() < self.next_send_time;
            if !has_deferred_requests {
                self.send_requests();
            }
        }
    }

    /// Advances the client's timers.
    pub fn handle_tick(&mut self) {
        self.client.handle_tick(self.clock.now());
        self.send_requests();
        self.update_subscriptions();
        self.fetch_missing_blocks();
        self.cpu.add_sample();
    }

    fn update_subscriptions(&mut self) {
        for (market, node, addresses) in self.client.take_subscription_changes(self.clock.now()) {
            let task = self.feeds.spawn(feed::follow_feed(
                self.apis[node].clone(),
                market,
                addresses,
                self.feedback.clone(),
            ));
            if let Some(previous) = self.feed_tasks.insert(market, task) {
                previous.abort();
            }
        }
    }

    /// Whether the whole load was sent and the client has drained, or waits only for stalled nodes.
    pub fn is_drained(&self) -> bool {
        let now = self.clock.now();
        self.generator == GeneratorState::Finished
            && (self.client.is_drained(now) || self.client.has_drain_stalled(now))
    }

    /// Asks for the status of every admitted transaction. Call it once the run has drained.
    pub async fn query_final_statuses(&mut self) {
        self.client.stop_submissions();
        while self.client.has_open_requests() {
            self.run_until_tick().await;
        }
        let now = self.clock.now();
        self.client.start_final_queries(now);
        // Sorting by a hash spreads the concurrent queries over the nodes.
        let queries = std::iter::from_fn(|| self.client.poll_status_query(now))
            .sorted_by_key(|query| query.ids[0]);
        let requests = queries
            .map(|query| self.send_status_query(query))
            .collect_vec();
        let concurrency = MIN_FINAL_QUERY_CONCURRENCY.max(self.apis.len() / NODES_PER_FINAL_QUERY);
        let requests = stream::iter(requests).for_each_concurrent(concurrency, |request| async {
            if let Err(error) = request.await {
                tracing::warn!("a final status query failed: {error:#}");
            }
        });
        let requests = tokio::spawn(requests);
        while !requests.is_finished() {
            self.run_until_tick().await;
        }
        for _ in 0..MAX_CHAIN_WAIT_TICK_COUNT {
            while let Ok(input) = self.inputs.try_recv() {
                self.handle_input(input);
            }
            self.run_until_tick().await;
            if self.client.has_confirmed_chain() {
                break;
            }
        }
    }

    fn send_status_query(&self, query: StatusQuery) -> impl Future<Output = Result<()>> + use<> {
        let (api, sender, clock) = (
            self.apis[query.node].clone(),
            self.sender.clone(),
            self.clock,
        );
        async move {
            let reports = api.get_statuses(&query.ids).await?;
            let statuses = Vec::from_iter(reports.iter().map(|report| (&report.status).into()));
            Ok(sender
                .send(Input::Statuses(clock.now(), query, statuses))
                .await?)
        }
    }

    fn handle_input(&mut self, input: Input) {
        let now = self.clock.now();
        match input {
            Input::Row(item) => match self.stored_rows.pop_front() {
                Some(stored) => self.client.restore_row(item, stored),
                None => self.client.start_or_queue_row(item, now),
            },
            Input::GeneratorCaughtUp => self.generator = GeneratorState::Running,
            Input::GeneratorFinished => self.generator = GeneratorState::Finished,
            Input::Answers(at_ms, request, answers) => {
                self.client.handle_answers(at_ms, request, &answers)
            }
            Input::Statuses(at_ms, query, statuses) => {
                self.client.handle_statuses(at_ms, query, &statuses)
            }
            Input::NodeEvent(node, event) => {
                if let NodeEventKind::Block { point, .. } = event.kind {
                    self.fetch_new_block(node, point.hash);
                }
                self.client.handle_node_event(node, event)
            }
            Input::EbEvents(node, events) => {
                for (at_ms, event) in events {
                    self.client.add_eb_event(node, at_ms, event);
                }
            }
            Input::Adoption(node, hash, at_ms) => self.client.add_adoption(node, hash, at_ms),
            Input::Sample(node, sample) => self.client.add_sample(node, sample),
            Input::BackfillBlockCount(node, count) => self.client.handle_backfill(node, now, count),
            Input::Metrics(node, values) => self.client.add_metrics(node, now, &values),
            Input::BlockContents(hash, contents) => self.client.add_block_contents(hash, contents),
        }
    }

    fn send_requests(&mut self) {
        let clock = self.clock;
        self.client.merge_requests(MAX_UNMERGED_REQUEST_COUNT);
        self.next_send_time = Instant::now();
        while let Some(mut request) = self.client.poll_request(clock.now()) {
            self.next_send_time += MIN_REQUEST_INTERVAL;
            let (api, sender) = (self.apis[request.node].clone(), self.sender.clone());
            tokio::spawn(async move {
                request.sent_ms = clock.now();
                let answers = requests::submit_transactions(&api, &request.transactions).await;
                sender
                    .send(Input::Answers(clock.now(), request, answers))
                    .await
            });
        }
        while let Some(query) = self.client.poll_status_query(clock.now()) {
            tokio::spawn(self.send_status_query(query));
        }
        let feedback: Vec<_> = std::iter::from_fn(|| self.client.poll_feedback()).collect();
        if !feedback.is_empty() {
            // Sending fails only when the generator has finished.
            let _ = self.feedback.send(Feedback::Rows(feedback));
        }
    }

    /// Fetches a block's id list from the first node that reports it, which serves it only until a
    /// rollback. Merged records do not count withdrawn inclusions, so their hosts save the traffic.
    fn fetch_new_block(&mut self, node: usize, hash: BlockHash) {
        if !self.client.is_prepared() && self.reported_blocks.insert(hash) {
            let (api, sender) = (self.apis[node].clone(), self.sender.clone());
            tokio::spawn(async move {
                let contents = requests::get_block_contents(&api, hash).await?;
                anyhow::Ok(sender.send(Input::BlockContents(hash, contents)).await?)
            });
        }
    }

    /// Fetches the id lists that the winning chain still lacks. The nodes take turns.
    fn fetch_missing_blocks(&mut self) {
        let is_idle = self
            .block_fetch
            .as_ref()
            .is_none_or(JoinHandle::is_finished);
        let Some((node, view)) = self.client.find_leading_node().filter(|_| is_idle) else {
            return;
        };
        let missing = (view.chain.iter())
            .filter(|point| !self.client.has_block_contents(&point.hash))
            .map(|point| {
                let source = self
                    .client
                    .select_block_source(point, self.clock.now())
                    .unwrap_or(node);
                (point.hash, self.apis[source].clone())
            })
            .collect_vec();
        let sender = self.sender.clone();
        self.block_fetch = Some(tokio::spawn(async move {
            for (hash, api) in missing {
                sender
                    .send(Input::BlockContents(
                        hash,
                        requests::get_block_contents(&api, hash).await?,
                    ))
                    .await?;
            }
            Ok(())
        }));
    }
}
