//! What a run leaves behind: what clients sent and got back, and what each node reported.
//!
//! [`Client`](crate::client::Client) builds a [`RunRecord`]; the checker and the report read it.

use std::{collections::BTreeMap, num::NonZeroU32, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use strum::EnumCount;
pub use surge_api::types::BlockPoint;
use surge_api::types::{Inclusion, TransactionStatus};
use surge_consensus::{AnnouncementId, BlockHash};
use surge_ledger::{PoolId, TransactionId};

use crate::{
    client::is_honest,
    metric_series::MetricSeries,
    scenario::FaultKind,
    workload::{RowEffects, RowKind},
};

/// Milliseconds since the start of slot 0, on the observer's clock.
pub type RunTime = u32;

/// Converts a time since the start of slot 0, saturating.
pub fn convert_to_run_time(elapsed: Duration) -> RunTime {
    elapsed.as_millis().try_into().unwrap_or(RunTime::MAX)
}

/// How the nodes of a run were executed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    Processes,
    Simulation,
}

/// The history of one run.
#[derive(Clone, Debug, PartialEq)]
pub struct RunRecord {
    pub mode: Mode,
    /// Unix time of slot 0; with the plan, it yields the genesis.
    pub start_time_s: u64,
    pub end_ms: RunTime,
    /// No [`Attempt::final_status`] was requested before this time.
    pub final_query_ms: RunTime,
    /// The periods in which the clients' own process was behind, and so observed too little.
    pub driver_stalls: Vec<Range<RunTime>>,
    /// Whether the record was merged from reduced host records. There, the times of an attempt
    /// are rounded, and each [`Position::index`] of a landed transaction counts from its landing.
    pub is_reduced: bool,
    pub rows: Vec<RowRecord>,
    /// One entry per node, by index.
    pub nodes: Vec<NodeRecord>,
    /// The winning chain, from height 1. Its newest blocks may be unconfirmed.
    pub chain: Vec<ChainBlock>,
    /// The leading blocks of `chain` that the checker replayed. Empty in a merged record.
    pub replayed_blocks: Vec<ReplayedBlock>,
    /// The faults with the times at which they were really injected.
    pub faults: Vec<FaultRecord>,
    /// Answers to status queries made while the run went on.
    pub status_samples: Vec<StatusSample>,
    /// The rows that a node reported as included, and after a rollback as pending again, by their
    /// index in `rows`, in ascending order. `None` in a merged record.
    pub withdrawn_rows: Option<Vec<u32>>,
    /// Mean share of the host's CPU in use in the busiest half minute. `None` in a simulation.
    pub host_cpu_fraction: Option<f64>,
    /// Share of the transaction bytes in all bundles that are second or later copies. Only a
    /// simulation knows it.
    pub duplicate_bundle_byte_fraction: Option<f64>,
}

impl RunRecord {
    /// Iterates over the rows that are not superseded.
    pub fn iter_counted_rows(&self) -> impl Iterator<Item = &RowRecord> + Clone {
        self.rows.iter().filter(|row| !row.is_superseded)
    }

    /// Whether no Byzantine fault targets an entry node of `row`.
    pub fn has_honest_entry_nodes(&self, row: &RowRecord) -> bool {
        row.submissions.iter().all(|submission| {
            submission.is_resend || is_honest(&self.faults, submission.entry_node.into())
        })
    }

    /// Whether a stall of the clients' process overlaps `period`.
    pub fn has_driver_stall(&self, period: Range<RunTime>) -> bool {
        self.driver_stalls
            .iter()
            .any(|stall| stall.start <= period.end && period.start <= stall.end)
    }

    /// Returns the sum of `counter` over the honest nodes, at the end of the run.
    pub fn sum_honest_counter(&self, counter: Counter) -> u64 {
        let nodes = (0..self.nodes.len()).filter(|&node| is_honest(&self.faults, node));
        nodes
            .filter_map(|node| self.nodes[node].samples.last())
            .map(|sample| sample.get_counter(counter))
            .sum()
    }
}

/// One row of the load.
#[derive(Clone, Debug, PartialEq)]
pub struct RowRecord {
    pub row_index: u32,
    pub scheduled_ms: RunTime,
    pub kind: RowKind,
    pub effects: RowEffects,
    /// Whether the client waited for the admission of a parent before it built the row.
    pub was_deferred: bool,
    /// Whether it is a settlement or a late cancellation whose orders other rows have spent. Like
    /// the losing transaction of a double spend, it is in no count or latency.
    pub is_superseded: bool,
    /// When the last query was sent that a node answered with `pending`, or zero.
    pub last_pending_ms: RunTime,
    /// For each revision, one per entry node: copies of one transaction, or conflicting
    /// transactions. A resend is last. Empty if a deferred row was never built.
    pub submissions: SmallVec<[Submission; 1]>,
}

impl RowRecord {
    /// Returns the newest [`Submission::revision`].
    pub fn get_revision(&self) -> u8 {
        self.submissions
            .last()
            .map_or(0, |submission| submission.revision)
    }

    pub fn iter_attempts(&self) -> impl Iterator<Item = &Attempt> + Clone {
        self.submissions
            .iter()
            .flat_map(|submission| &submission.attempts)
    }

    /// Returns where the winning chain applies one of the row's transactions.
    pub fn find_landing(&self) -> Option<Landing> {
        self.submissions
            .iter()
            .find_map(|submission| submission.landing)
    }
}

/// One transaction that one client sent.
#[derive(Clone, Debug, PartialEq)]
pub struct Submission {
    pub transaction_id: TransactionId,
    pub size_bytes: u32,
    pub entry_node: u16,
    /// The number of times that the row was refused and its fee raised before this transaction.
    pub revision: u8,
    /// Whether this is the copy of a transaction that stayed pending for too long.
    pub is_resend: bool,
    /// In order of time. A retry that got the same answer from the same node extends the
    /// previous attempt.
    pub attempts: SmallVec<[Attempt; 1]>,
    /// Where the winning chain applies the transaction.
    pub landing: Option<Landing>,
}

impl Submission {
    /// Whether any node answered that the transaction is pending.
    pub fn is_admitted(&self) -> bool {
        self.attempts
            .iter()
            .any(|attempt| attempt.answer == Answer::Admitted)
    }
}

/// One request to one node, and its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    pub node: u16,
    pub sent_ms: RunTime,
    pub answered_ms: RunTime,
    pub answer: Answer,
    /// For an admitted transaction: its status on `node` in the query at the end of the run.
    /// `None` if the node did not answer that query.
    pub final_status: Option<ReportedStatus>,
}

/// A node's answer to a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    /// 200: the transaction is pending, or already on the chain.
    Admitted,
    /// 400.
    Invalid,
    /// 425.
    Overloaded,
    /// 503: the node is catching up, or its disk is full.
    Unavailable,
    /// The connection failed or timed out. The node may have admitted the transaction.
    NoResponse,
    /// The transaction landed, but the record of the host that sent it is lost. The attempt names
    /// the node on which another host saw it land, and has the scheduled time.
    Unrecorded,
}

impl Answer {
    pub fn from_status_code(status_code: u16) -> Self {
        match status_code {
            200 => Self::Admitted,
            400 | 413 => Self::Invalid,
            425 | 429 => Self::Overloaded,
            503 => Self::Unavailable,
            _ => Self::NoResponse,
        }
    }
}

/// The position of a transaction on a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub height: u32,
    /// Index among all transactions that the block applies.
    pub index: u32,
}

/// Where a block applies a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Landing {
    pub position: Position,
    /// Whether the transaction is in the ranking block's body rather than in an endorser block.
    pub is_in_body: bool,
}

/// A node's answer to a status query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReportedStatus {
    Pending,
    Included(Position),
    Confirmed(Position),
    Expired {
        is_final: bool,
    },
    Unknown,
    /// Counts as no answer, like a 503, and is never recorded.
    Unavailable,
    /// The node answered 400 when a probe submitted the transaction again.
    Rejected,
    /// A block took only its collateral. It is final once that block is confirmed.
    Failed {
        position: Position,
        is_final: bool,
    },
}

impl ReportedStatus {
    /// Returns the status that a successful transaction would have at the same position.
    pub fn ignore_failure(self) -> Self {
        match self {
            Self::Failed {
                position,
                is_final: true,
            } => Self::Confirmed(position),
            Self::Failed { position, .. } => Self::Included(position),
            status => status,
        }
    }
}

impl From<&TransactionStatus> for ReportedStatus {
    fn from(status: &TransactionStatus) -> Self {
        let get_position = |inclusion: &Inclusion| Position {
            height: inclusion.block_height as u32,
            index: inclusion.index,
        };
        match status {
            TransactionStatus::Pending => Self::Pending,
            TransactionStatus::Included(inclusion) => Self::Included(get_position(inclusion)),
            TransactionStatus::Confirmed(inclusion) => Self::Confirmed(get_position(inclusion)),
            TransactionStatus::Failed {
                inclusion,
                is_final,
            } => Self::Failed {
                position: get_position(inclusion),
                is_final: *is_final,
            },
            &TransactionStatus::Expired { is_final, .. } => Self::Expired { is_final },
            TransactionStatus::Unknown => Self::Unknown,
            TransactionStatus::Unavailable => Self::Unavailable,
        }
    }
}

/// One answer about a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatusSample {
    pub node: u16,
    pub sent_ms: RunTime,
    /// Time of the answer.
    pub at_ms: RunTime,
    pub transaction_id: TransactionId,
    pub status: ReportedStatus,
}

/// What one node reported.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeRecord {
    /// In the order of the node's event stream. Replayed events keep their original times.
    pub events: Vec<NodeEvent>,
    /// When the node selected each block to forge on. Its `Block` event follows its execution.
    pub adoptions: Vec<(BlockHash, RunTime)>,
    /// In the order in which the node received their announcements.
    pub ebs: Vec<EbTimes>,
    /// In order of time, one per [`SAMPLE_INTERVAL`](crate::client::SAMPLE_INTERVAL).
    pub samples: Vec<CounterSample>,
    /// When the node lacked data of blocks that it had applied. An open period ends at `RunTime::MAX`.
    pub backfill_periods: Vec<Range<RunTime>>,
    /// Empty in a simulation.
    pub metrics: MetricSeries,
    /// The time from which nothing is known, if the record of the node's host is incomplete.
    pub truncated_at_ms: Option<RunTime>,
}

/// A step that each node takes for an endorser block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumCount)]
pub enum EbPhase {
    Announced,
    Validated,
    Voted,
    Certified,
}

/// When one node finished each phase of one endorser block. A large run has millions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EbTimes {
    /// The leading bytes of the announcement's id.
    pub id_prefix: u32,
    pub slot: u32,
    /// By [`EbPhase`].
    times_ms: [Option<NonZeroU32>; EbPhase::COUNT],
}

impl EbTimes {
    pub fn get_time_ms(&self, phase: EbPhase) -> Option<RunTime> {
        self.times_ms[phase as usize].map(RunTime::from)
    }
}

/// A node's report that it finished a phase of an endorser block.
#[derive(Clone, Copy, Debug)]
pub struct EbEvent {
    pub id: AnnouncementId,
    pub phase: EbPhase,
    /// Set if `phase` is `Announced`.
    pub slot: Option<u64>,
}

impl NodeRecord {
    /// Records `event`, unless it repeats an earlier one or its announcement is unknown.
    pub fn add_eb_event(&mut self, at_ms: RunTime, event: EbEvent) {
        /// Several times as many EBs as a node reports at once.
        const MAX_SEARCH_COUNT: usize = 256;
        let id_prefix = u32::from_le_bytes(std::array::from_fn(|index| event.id.0.0[index]));
        let mut times_ms = [None; EbPhase::COUNT];
        times_ms[event.phase as usize] = NonZeroU32::new(at_ms);
        let mut recent_ebs = self.ebs.iter_mut().rev().take(MAX_SEARCH_COUNT);
        if let Some(eb) = recent_ebs.find(|eb| eb.id_prefix == id_prefix) {
            eb.times_ms = std::array::from_fn(|index| eb.times_ms[index].or(times_ms[index]));
        } else if let Some(slot) = event.slot {
            self.ebs.push(EbTimes {
                id_prefix,
                slot: slot as u32,
                times_ms,
            });
        }
    }
}

/// One observation of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEvent {
    pub at_ms: RunTime,
    pub kind: NodeEventKind,
}

/// What was observed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeEventKind {
    /// A new event stream begins, as after a restart. The node counts as unsynced, and the
    /// following events describe its chain and its confirmations again from height 1.
    Connected,
    /// The node stopped answering.
    Unreachable,
    /// The node answers again, on the same event stream.
    Reachable,
    Sync {
        is_synced: bool,
    },
    /// The block extends the node's chain.
    Block {
        point: BlockPoint,
        parent_hash: BlockHash,
    },
    /// The blocks after this one left the node's chain.
    Rollback(BlockPoint),
    /// This block and its ancestors are confirmed.
    Confirmation(BlockPoint),
    /// The answer of `/ready` changed. After `Connected`, a node is ready whenever it is synced.
    Readiness {
        is_ready: bool,
    },
}

/// A counter that the report reads. Its metric is its name in snake case and `_total`, unless the
/// driver derives it from a metric with labels.
#[derive(Clone, Copy, Debug, strum::EnumCount, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum Counter {
    /// Message bytes received for blocks that were already applied.
    BackfillBytes,
    EbsAnnounced,
    /// EBs that met every voting condition before their deadline.
    EbsApproved,
    /// Abstentions, except from invalid, equivocated and abandoned EBs.
    EbsMissed,
    EbsCertified,
    /// The sum of the ages at which those EBs were certified.
    EbCertificationMs,
    FreshBundles,
    /// The sum of the ages at which those bundles arrived.
    FreshBundleAgeMs,
    LeaderSlots,
    ForgedBlocks,
    /// Own blocks that were empty because their parent was not executed.
    LagEmptyBlocks,
    /// Time that runnable threads waited for a core. Only processes count it.
    CpuWaitMs,
    /// Time in which the state machine handled events. Only processes count it.
    EventLoopMs,
    /// Time in writes and syncs.
    DiskMs,
    /// Time of all cores of the node's machine, and two parts of it. Only processes count them.
    HostMs,
    HostBusyMs,
    HostStealMs,
}

/// A node's counters at one time. In a record they are cumulative across restarts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CounterSample {
    pub at_ms: RunTime,
    pub received_ip_bytes: u64,
    pub sent_ip_bytes: u64,
    /// Message bytes received, by `Message::kind`.
    pub received_bytes_by_kind: BTreeMap<String, u64>,
    /// By [`Counter`].
    pub counters: [u64; Counter::COUNT],
    pub cpu_ms: u64,
    /// The resident set at the time of the sample. Zero in a simulation.
    pub peak_rss_bytes: u64,
}

impl CounterSample {
    pub fn get_counter(&self, counter: Counter) -> u64 {
        self.counters[counter as usize]
    }

    pub fn add_count(&mut self, counter: Counter, count: u64) {
        self.counters[counter as usize] += count;
    }

    /// Adds `value` if the metric `name` is a [`Counter`].
    pub fn add_metric(&mut self, name: &str, value: u64) {
        if let Some(Ok(counter)) = name.strip_suffix("_total").map(str::parse::<Counter>) {
            self.add_count(counter, value);
        }
    }
}

/// What the checker's replay found in a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplayedBlock {
    pub issuer: PoolId,
    pub is_void: bool,
    /// The [`Position::index`] of each transaction with `is_valid` false, in ascending order.
    pub failed_indexes: Vec<u32>,
    /// The bundles of its endorser blocks, in ledger order.
    pub bundles: Vec<CommittedBundle>,
}

/// Consecutive transactions of a block that one endorser block took from one bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommittedBundle {
    /// The [`Position::index`] after the last of them.
    pub end_index: u32,
    pub seal_slot: u64,
    pub announcement_slot: u64,
}

/// A block of the winning chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainBlock {
    pub point: BlockPoint,
    /// Number of endorser blocks that the block commits.
    pub eb_count: u32,
}

/// A fault with its targets and times.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultRecord {
    pub kind: FaultKind,
    /// In ascending order.
    pub nodes: Vec<usize>,
    pub start_ms: RunTime,
    pub end_ms: RunTime,
    /// Zero unless `kind` is `ClockSkew`.
    pub skew_ms: i64,
    /// Set if `kind` is `SlowCpu`.
    pub core_count: Option<f64>,
    /// Set if `kind` is `SlowDisk`.
    pub sync_ms: Option<u64>,
    /// Set if `kind` is `SlowLink`.
    pub link_mbit_s: Option<f64>,
    /// The scenario's seed, from which colluding targets derive each other's keys.
    pub seed: u64,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// A short identifier of the promise, such as `confirmed_is_final`.
    pub promise: &'static str,
    /// The nodes, blocks, transactions and times that show the violation.
    pub evidence: String,
}
