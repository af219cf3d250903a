//! The clients of a run, as one state machine with no socket or clock.
//!
//! The HTTP driver and the simulator both feed a [`Client`], so they share its rules:
//!
//! - `submission`: where a transaction goes, and when it is retried or refused.
//! - `backoff`: how long a retry waits, and when a refused row is replaced with a higher fee.
//! - `pending`: how a row is followed until it settles, and when it is resent.
//! - `pipeline`: when the rows that a batcher builds ahead are sent.
//! - `exchange`: which feed each batcher follows, and which rows lost a race for an order.
//! - `prepared`: what differs when several hosts hold a load that was signed in advance.
//! - `chain`: which chain wins, and where each transaction lands on it.
//! - `status`: which statuses are queried, and when the run has drained.
//! - `probes`: what is asked for the checker alone.
//! - `withdrawals`: which inclusions a rollback took back.
//! - `outcome`: what counts as landed, refused or expired, and with what latency.

mod backoff;
#[cfg(test)]
mod benchmark;
mod chain;
mod exchange;
mod health;
mod node;
mod outcome;
mod pending;
mod pipeline;
mod prepared;
mod probes;
mod progress;
mod status;
mod storage;
mod submission;
#[cfg(test)]
mod tests;
mod withdrawals;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use foldhash::HashMap;
use surge_consensus::BlockHash;
use surge_ledger::TransactionId;

use crate::{
    metric_series::MetricValues,
    network::NetworkPlan,
    record::{
        ChainBlock, CounterSample, EbEvent, FaultRecord, Mode, NodeEvent, RowRecord, RunRecord,
        RunTime, StatusSample, Submission,
    },
    workload::{RowFeedback, Workload},
};
pub use chain::BlockContents;
use chain::ObservedBlock;
pub use exchange::OrderHistory;
pub use health::Health;
pub use node::NodeView;
use node::ObservedNode;
pub use outcome::{Outcome, Timeline, was_revision_refused};
pub use progress::Progress;
pub use status::{DrainWait, StatusQuery};
pub use storage::{StoredHistory, StoredRow};
pub use submission::{SubmitRequest, create_row, iter_failover_order};

/// The latency within which a row counts as on time.
pub const TARGET_LATENCY_MS: RunTime = 60_000;
/// Period at which a driver calls [`Client::add_sample`] for each node.
pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// Period at which a driver calls [`Client::add_metrics`]. A multiple of [`SAMPLE_INTERVAL`].
pub const METRICS_INTERVAL: Duration = Duration::from_secs(30);
/// Period at which a driver calls [`Client::handle_tick`].
const TICK_INTERVAL_MS: RunTime = 1_000;
/// A driver that is later than this with a tick or a row has stalled.
const MAX_DRIVER_DELAY_MS: RunTime = 2_000;

/// Indexes of a row in `Client::rows` and of a submission in that row. Sorts in order of sending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct SubmissionKey {
    row: u32,
    submission: u16,
}

/// The clients of one run, and what they have observed.
pub struct Client {
    /// For a load that was prepared in advance: the first entry nodes of the rows that this host
    /// sends. Later rows spend the outputs of a refused row, so it is sent until a node admits it.
    /// It still counts as refused.
    pub active_entry_nodes: Option<BTreeSet<usize>>,
    rows: Vec<RowRecord>,
    rows_by_transaction: HashMap<TransactionId, u32>,
    /// With an exchange, the index in `rows` by [`RowRecord::row_index`].
    record_indexes: Vec<u32>,
    /// By market, the node whose pending feed the batcher follows.
    feed_nodes: BTreeMap<u16, usize>,
    nodes: Vec<ObservedNode>,
    faults: Vec<FaultRecord>,
    slot_length_ms: u64,
    workload: Arc<Workload>,

    /// The transactions that may have to be sent again.
    open_transactions: BTreeMap<SubmissionKey, Bytes>,
    retry_queue: BTreeSet<SubmissionKey>,
    /// Before this time, only a tick scans `retry_queue`.
    next_retry_scan_ms: RunTime,
    is_backoff_disabled: bool,
    backoffs: HashMap<SubmissionKey, backoff::Backoff>,
    /// The deferred and refused rows that the generator has yet to yield again.
    awaited_rows: BTreeSet<u32>,
    /// Each parent that awaits admission, with a child that was built but not sent.
    held_rows: BTreeSet<(u32, u32)>,
    requests: VecDeque<SubmitRequest>,
    unanswered_request_count: usize,
    refused_count: usize,

    resend_after_ms: RunTime,
    /// When each open row is next examined.
    poll_times: BinaryHeap<Reverse<(RunTime, u32)>>,
    unsettled_landed_rows: Vec<u32>,
    feedback: VecDeque<(u32, RowFeedback)>,

    blocks: HashMap<BlockHash, ObservedBlock>,
    /// The chain that currently wins, as far as its contents are known. It sets every `landing`.
    chain: Vec<ChainBlock>,

    status_queries: VecDeque<StatusQuery>,
    status_samples: Vec<StatusSample>,
    /// Transactions that stay available for probes after they have settled.
    probe_transactions: BTreeMap<SubmissionKey, Bytes>,
    probe_requests: VecDeque<SubmitRequest>,
    drain: status::Drain,
    last_tick_ms: Option<RunTime>,
    driver_stalls: Vec<Range<RunTime>>,
}

impl Client {
    /// Creates the clients of `plan`, which have sent nothing yet.
    pub fn new(plan: &NetworkPlan) -> Self {
        let create_node = |index| ObservedNode::new(is_honest(&plan.faults, index));
        Self {
            rows: Vec::new(),
            rows_by_transaction: HashMap::default(),
            record_indexes: Vec::new(),
            feed_nodes: BTreeMap::new(),
            nodes: (0..plan.nodes.len()).map(create_node).collect(),
            faults: plan.faults.clone(),
            slot_length_ms: plan.slot_length_ms(),
            workload: plan.workload.clone(),
            open_transactions: BTreeMap::new(),
            retry_queue: BTreeSet::new(),
            next_retry_scan_ms: 0,
            is_backoff_disabled: plan.scenario.load.disable_backoff,
            backoffs: HashMap::default(),
            awaited_rows: BTreeSet::new(),
            held_rows: BTreeSet::new(),
            requests: VecDeque::new(),
            unanswered_request_count: 0,
            resend_after_ms: plan.resend_after_ms(),
            poll_times: BinaryHeap::new(),
            unsettled_landed_rows: Vec::new(),
            feedback: VecDeque::new(),
            refused_count: 0,
            active_entry_nodes: None,
            blocks: HashMap::default(),
            chain: Vec::new(),
            status_queries: VecDeque::new(),
            status_samples: Vec::new(),
            probe_transactions: BTreeMap::new(),
            probe_requests: VecDeque::new(),
            drain: status::Drain::new(plan),
            last_tick_ms: None,
            driver_stalls: Vec::new(),
        }
    }

    /// Allocates room for `row_count` rows, so that no reallocation delays a row in real time.
    pub fn reserve_rows(&mut self, row_count: usize) {
        // Settlements and replacements are not scheduled.
        let capacity = row_count + row_count / 4;
        self.rows.reserve(capacity);
        self.rows_by_transaction.reserve(capacity);
    }

    /// Advances timers. Call it every second.
    pub fn handle_tick(&mut self, now: RunTime) {
        self.detect_stall(now);
        self.follow_winning_chain();
        self.close_settled_rows();
        self.poll_pending_rows(now);
        self.queue_retries(now);
        self.queue_probes(now);
        self.advance_drain(now);
    }

    fn detect_stall(&mut self, now: RunTime) {
        if let Some(previous_ms) = self.last_tick_ms.replace(now) {
            self.record_driver_delay(previous_ms + TICK_INTERVAL_MS, now);
        }
    }

    fn record_driver_delay(&mut self, due_ms: RunTime, now: RunTime) {
        if now > due_ms + MAX_DRIVER_DELAY_MS {
            let overlapping = self.driver_stalls.pop_if(|stall| stall.end >= due_ms);
            self.driver_stalls
                .push(overlapping.map_or(due_ms, |stall| stall.start.min(due_ms))..now);
        }
    }

    /// Records an observation of `node`. If the node is no longer ready, its clients fail over.
    pub fn handle_node_event(&mut self, node: usize, event: NodeEvent) {
        let observed = &mut self.nodes[node];
        let was_ready = observed.view.is_ready();
        observed.add_event(event);
        match (was_ready, observed.view.is_ready()) {
            (true, false) => self.fail_over(node),
            (false, true) => self.query_interrupted_transactions(node, event.at_ms),
            _ => {}
        }
    }

    /// Records that `node` selected the block `hash` to forge on, whether or not it had executed it.
    pub fn add_adoption(&mut self, node: usize, hash: BlockHash, at_ms: RunTime) {
        self.nodes[node].record.adoptions.push((hash, at_ms));
    }

    /// Records that `node` finished a phase of an endorser block. Repetitions are ignored.
    pub fn add_eb_event(&mut self, node: usize, at_ms: RunTime, event: EbEvent) {
        self.nodes[node].record.add_eb_event(at_ms, event);
    }

    /// Records the counters of the current process of `node`.
    pub fn add_sample(&mut self, node: usize, sample: CounterSample) {
        self.nodes[node].add_sample(sample);
    }

    /// Records the metrics of the current process of `node`.
    pub fn add_metrics(&mut self, node: usize, at_ms: RunTime, values: &MetricValues) {
        self.nodes[node].record.metrics.add_sample(at_ms, values);
    }

    /// Records the number of applied blocks whose data `node` still lacks.
    pub fn handle_backfill(&mut self, node: usize, now: RunTime, block_count: u64) {
        self.nodes[node].backfill_block_count = block_count;
        self.nodes[node].set_backfilling(now, block_count > 0);
    }

    /// Ends the run at `now`. The record has the scheduled times of the faults.
    pub fn finish(mut self, mode: Mode, start_time_s: u64, now: RunTime) -> RunRecord {
        self.detect_stall(now);
        self.follow_winning_chain();
        self.mark_superseded_rows();
        RunRecord {
            mode,
            start_time_s,
            withdrawn_rows: Some(self.list_withdrawn_rows()),
            end_ms: now,
            final_query_ms: self.drain.final_query_ms.unwrap_or(now),
            driver_stalls: self.driver_stalls,
            is_reduced: false,
            rows: self.rows,
            nodes: self.nodes.into_iter().map(|node| node.record).collect(),
            chain: self.chain,
            replayed_blocks: Vec::new(),
            faults: self.faults,
            status_samples: self.status_samples,
            host_cpu_fraction: None,
            duplicate_bundle_byte_fraction: None,
        }
    }
}

impl SubmissionKey {
    fn get(self, rows: &[RowRecord]) -> &Submission {
        &rows[self.row as usize].submissions[usize::from(self.submission)]
    }

    fn get_mut(self, rows: &mut [RowRecord]) -> &mut Submission {
        &mut rows[self.row as usize].submissions[usize::from(self.submission)]
    }
}

/// Whether `node` follows the protocol for the whole run.
pub fn is_honest(faults: &[FaultRecord], node: usize) -> bool {
    !faults
        .iter()
        .any(|fault| fault.kind.is_byzantine() && fault.nodes.contains(&node))
}
