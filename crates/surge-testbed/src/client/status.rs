//! Status queries, and the condition that ends a run.

use std::collections::BTreeMap;

use surge_ledger::TransactionId;

use super::{Client, SubmissionKey};
use crate::{
    network::NetworkPlan,
    record::{Answer, Attempt, ReportedStatus, RunTime, StatusSample, Submission},
};

/// Upper bound on the ids of one query. A slow link delivers the answer within the timeout.
const MAX_QUERY_COUNT: usize = 1_000;
/// Period at which a draining run asks for the status of transactions that have not landed.
const DRAIN_QUERY_INTERVAL_MS: RunTime = 5_000;
/// Twice the time in which a node must converge, so that the checker sees a stalled one fail.
pub(super) const STALL_TIMEOUT_MS: RunTime = 120_000;

/// What keeps a draining run from ending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
pub enum DrainWait {
    #[strum(to_string = "pending transactions")]
    Transactions,
    #[strum(to_string = "the confirmation of height {0}")]
    Confirmation(u64),
    /// `block_count` sums the blocks that they have yet to confirm or backfill, and one per node that does not serve.
    #[strum(
        to_string = "node {first_node} ({node_count} in all) to store and confirm {block_count} blocks"
    )]
    Nodes {
        first_node: usize,
        node_count: usize,
        block_count: u64,
    },
}

/// Asks one node for the status of transactions that it admitted.
#[derive(Debug)]
pub struct StatusQuery {
    pub node: usize,
    pub ids: Vec<TransactionId>,
    /// The submission of each id.
    keys: Vec<SubmissionKey>,
    purpose: QueryPurpose,
    sent_ms: RunTime,
}

/// What becomes of the answers to a query.
#[derive(Clone, Copy, Debug)]
pub(super) enum QueryPurpose {
    /// Each is recorded as a [`StatusSample`].
    Record,
    /// Like `Record`, and a pending transaction is then submitted again.
    Sample,
    /// The clients act on them.
    Poll,
    /// Each becomes an [`Attempt::final_status`].
    Final,
}

/// The state of the wait for confirmation.
pub(super) struct Drain {
    start_ms: RunTime,
    deadline_ms: RunTime,
    next_query_ms: RunTime,
    /// The height of the tip at `start_ms`. Confirming it shows that every fault has healed.
    start_height: Option<usize>,
    has_unresolved_transactions: bool,
    /// While only nodes are awaited: since when they have lacked this number of blocks.
    node_progress: Option<(RunTime, u64)>,
    pub has_stopped_submissions: bool,
    pub final_query_ms: Option<RunTime>,
    /// The highest block that a final status calls confirmed.
    reported_height: usize,
}

impl Drain {
    pub fn new(plan: &NetworkPlan) -> Self {
        Self {
            start_ms: plan.drain_start_ms(),
            deadline_ms: plan.drain_deadline_ms(),
            next_query_ms: plan.drain_start_ms(),
            start_height: None,
            has_unresolved_transactions: true,
            node_progress: None,
            has_stopped_submissions: false,
            final_query_ms: None,
            reported_height: 0,
        }
    }

    pub fn has_started(&self, now: RunTime) -> bool {
        now >= self.start_ms
    }
}

impl Client {
    /// Returns the next query to send. A driver drops a query that the node does not answer.
    pub fn poll_status_query(&mut self, now: RunTime) -> Option<StatusQuery> {
        let query = self.status_queries.pop_front()?;
        Some(StatusQuery {
            sent_ms: now,
            ..query
        })
    }

    /// Records one status per id of `query`.
    pub fn handle_statuses(
        &mut self,
        now: RunTime,
        query: StatusQuery,
        statuses: &[ReportedStatus],
    ) {
        let node = query.node as u16;
        for ((key, transaction_id), &status) in query.keys.into_iter().zip(query.ids).zip(statuses)
        {
            let sample = StatusSample {
                node,
                sent_ms: query.sent_ms,
                at_ms: now,
                transaction_id,
                status,
            };
            if status == ReportedStatus::Pending {
                self.rows[key.row as usize].last_pending_ms = query.sent_ms;
            }
            match query.purpose {
                _ if status == ReportedStatus::Unavailable => {}
                QueryPurpose::Record => self.status_samples.push(sample),
                QueryPurpose::Sample => {
                    self.status_samples.push(sample);
                    self.probe_pending_transaction(key, sample);
                }
                QueryPurpose::Poll => self.handle_polled_status(key, sample),
                QueryPurpose::Final if Some(query.sent_ms) < self.drain.final_query_ms => {}
                QueryPurpose::Final => {
                    if let ReportedStatus::Confirmed(position) = status.ignore_failure() {
                        self.drain.reported_height =
                            self.drain.reported_height.max(position.height as usize);
                    }
                    let attempts = key.get_mut(&mut self.rows).attempts.iter_mut();
                    attempts
                        .filter(|attempt| {
                            attempt.node == node && attempt.answer == Answer::Admitted
                        })
                        .for_each(|attempt| attempt.final_status = Some(status));
                }
            }
        }
    }

    /// Whether the run is over: nothing remains to wait for, or the drain's deadline has passed.
    pub fn is_drained(&self, now: RunTime) -> bool {
        now >= self.drain.deadline_ms || self.find_drain_wait(now).is_none()
    }

    /// Whether only nodes remain to wait for, of which none has made progress for [`STALL_TIMEOUT_MS`].
    pub fn has_drain_stalled(&self, now: RunTime) -> bool {
        (self.drain.node_progress).is_some_and(|(since_ms, _)| now >= since_ms + STALL_TIMEOUT_MS)
    }

    /// Returns `None` once every admitted transaction has landed or expired, and every honest node
    /// has confirmed and stored all that landed.
    pub(super) fn find_drain_wait(&self, now: RunTime) -> Option<DrainWait> {
        let is_idle = !self.has_open_requests()
            && !self.is_awaiting_rows(now)
            && self
                .retry_queue
                .iter()
                .all(|&key| self.is_retry_deferred(key, now));
        if !is_idle || self.drain.has_unresolved_transactions {
            return Some(DrainWait::Transactions);
        }
        let last_height = self
            .chain
            .iter()
            .rposition(|block| self.blocks[&block.point.hash].has_transactions)
            .map(|index| index + 1);
        let required_height = last_height.max(self.drain.start_height).unwrap_or(0) as u64;
        let (leader, leader_view) = self.find_leading_node()?;
        if leader_view.confirmed_height < required_height {
            return Some(DrainWait::Confirmation(required_height));
        }
        let remaining_counts = self.nodes.iter().enumerate().filter_map(|(index, node)| {
            let remaining_count = required_height.saturating_sub(node.view.confirmed_height)
                + node.backfill_block_count
                + u64::from(!node.view.is_serving());
            let is_awaited = index == leader || (node.is_observed() && node.is_honest);
            (is_awaited && remaining_count > 0).then_some((index, remaining_count))
        });
        let (nodes, counts): (Vec<_>, Vec<_>) = remaining_counts.unzip();
        Some(DrainWait::Nodes {
            first_node: *nodes.first()?,
            node_count: nodes.len(),
            block_count: counts.into_iter().sum(),
        })
    }

    /// Starts no further row or retry, so that no admission can follow the final queries.
    pub fn stop_submissions(&mut self) {
        self.drain.has_stopped_submissions = true;
    }

    /// Whether a submission is queued for the driver, or awaits its answer.
    pub fn has_open_requests(&self) -> bool {
        !self.requests.is_empty() || self.unanswered_request_count > 0
    }

    /// Whether the recorded chain has every block that an event or a final status calls confirmed.
    pub fn has_confirmed_chain(&self) -> bool {
        let confirmed_height = self
            .find_leading_node()
            .map_or(0, |(_, view)| view.confirmed_height as usize);
        self.chain.len() >= confirmed_height.max(self.drain.reported_height)
    }

    /// Queries the status of every admitted transaction, on each node that admitted it.
    pub fn start_final_queries(&mut self, now: RunTime) {
        self.drain.final_query_ms = Some(now);
        let submissions = self.rows.iter_mut().flat_map(|row| &mut row.submissions);
        for attempt in submissions.flat_map(|submission| &mut submission.attempts) {
            attempt.final_status = None;
        }
        self.status_queries.clear();
        self.queue_final_queries(|_, _| true);
    }

    pub(super) fn advance_drain(&mut self, now: RunTime) {
        if now < self.drain.next_query_ms || self.drain.final_query_ms.is_some() {
            return;
        }
        self.drain.next_query_ms = now + DRAIN_QUERY_INTERVAL_MS;
        self.drain.start_height.get_or_insert(self.chain.len());
        let query_count = self.queue_final_queries(|submission, attempt| {
            submission.landing.is_none()
                && !matches!(
                    attempt.final_status,
                    Some(ReportedStatus::Expired { .. } | ReportedStatus::Unknown)
                )
        });
        self.drain.has_unresolved_transactions =
            query_count > 0 || self.is_awaiting_rows(now) || self.has_open_requests();
        self.drain.node_progress = match self.find_drain_wait(now) {
            Some(DrainWait::Nodes { block_count, .. }) => (self.drain.node_progress)
                .filter(|&(_, previous_count)| previous_count == block_count)
                .or(Some((now, block_count))),
            _ => None,
        };
    }

    /// Queues queries for the admissions that `is_selected` accepts, and returns their number.
    fn queue_final_queries(
        &mut self,
        is_selected: impl Fn(&Submission, &Attempt) -> bool,
    ) -> usize {
        let mut admissions = Vec::new();
        for (row, record) in (0..).zip(&self.rows) {
            for (submission, sent) in (0..).zip(&record.submissions) {
                for attempt in sent.attempts.iter().filter(|attempt| {
                    attempt.answer == Answer::Admitted && is_selected(sent, attempt)
                }) {
                    admissions.push((attempt.node, SubmissionKey { row, submission }));
                }
            }
        }
        let admission_count = admissions.len();
        self.queue_queries(QueryPurpose::Final, admissions);
        admission_count
    }

    /// Queues queries about each submission of `admissions`, for the node that it is paired with.
    pub(super) fn queue_queries(
        &mut self,
        purpose: QueryPurpose,
        admissions: impl IntoIterator<Item = (u16, SubmissionKey)>,
    ) {
        let mut keys_by_node: BTreeMap<u16, Vec<SubmissionKey>> = BTreeMap::new();
        for (node, key) in admissions {
            keys_by_node.entry(node).or_default().push(key);
        }
        for (node, keys) in keys_by_node {
            self.status_queries
                .extend(keys.chunks(MAX_QUERY_COUNT).map(|keys| {
                    StatusQuery {
                        node: node.into(),
                        ids: keys
                            .iter()
                            .map(|key| key.get(&self.rows).transaction_id)
                            .collect(),
                        keys: keys.to_vec(),
                        purpose,
                        sent_ms: 0,
                    }
                }));
        }
    }

    /// Asks a node that has returned about its last admissions before the failure. Clients stay
    /// away for a moment, so that no resubmission hides a lost admission.
    pub(super) fn query_interrupted_transactions(&mut self, node: usize, now: RunTime) {
        const QUERY_PERIOD_MS: RunTime = 1_000;
        let keys = std::mem::take(&mut self.nodes[node].interrupted_submissions);
        if !keys.is_empty() {
            let keys = keys.into_iter().rev().take(MAX_QUERY_COUNT);
            self.queue_queries(QueryPurpose::Record, keys.map(|key| (node as u16, key)));
            self.nodes[node].avoided_until_ms = now + QUERY_PERIOD_MS;
        }
    }
}
