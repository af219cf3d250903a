//! Where a transaction is sent, and what a client does with each answer.
//!
//! | Situation | Reaction |
//! |---|---|
//! | The entry node is down, unsynced or not ready | Use the next available node of [`iter_failover_order`] |
//! | 503, or no response | Avoid the node for a while and retry on the next one |
//! | 400 | Retry for [`INVALID_RETRY_MS`] or until the TTL: the parent transaction may not have arrived yet |
//! | 425 | The row is refused, and may be replaced with a higher fee |
//! | The node fails before it reports an admitted transaction included | Resubmit on the next one |

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use smallvec::SmallVec;

use super::{Client, SubmissionKey};
use crate::{
    network::LOAD_START_MS,
    record::{Answer, Attempt, RowRecord, RunTime, Submission, convert_to_run_time},
    workload::{LoadItem, LoadSubmission, MAX_REVISION, RowFeedback, RowKind},
};

/// Time for which clients use other nodes after a request failed.
const AVOIDANCE_MS: RunTime = 5_000;
/// Time for which a transaction that a node calls invalid is retried. It covers a parent that
/// went to another node and becomes visible only in an endorser block or a ranking block.
pub(super) const INVALID_RETRY_MS: RunTime = 45_000;
/// The rate at which answers may cause scans of the retry queue, so that the answers of hundreds of
/// nodes take at most about a tenth of the clients' time.
const SCANNED_RETRIES_PER_MS: usize = 500;

/// Depth on its own node at which a client stops following a transaction.
pub(super) const SETTLED_DEPTH: usize = 3;
/// Upper bounds on one request.
const MAX_BATCH_COUNT: usize = surge_api::types::MAX_SUBMIT_BATCH_COUNT;
const MAX_BATCH_BYTES: usize = 500_000;

/// Transactions that a driver submits to one node, in order.
#[derive(Debug)]
pub struct SubmitRequest {
    pub node: usize,
    pub transactions: Vec<Bytes>,
    /// A driver that sends the request later than it polled it corrects this time.
    pub sent_ms: RunTime,
    pub(super) keys: Vec<SubmissionKey>,
    size_bytes: usize,
    is_retry: bool,
    is_probe: bool,
}

impl SubmitRequest {
    fn new(node: usize, is_retry: bool) -> Self {
        Self {
            node,
            transactions: Vec::new(),
            keys: Vec::new(),
            sent_ms: 0,
            size_bytes: 0,
            is_retry,
            is_probe: false,
        }
    }

    fn has_capacity(&self, bytes: &Bytes) -> bool {
        self.keys.len() < MAX_BATCH_COUNT && self.size_bytes + bytes.len() <= MAX_BATCH_BYTES
    }

    fn add_transaction(&mut self, key: SubmissionKey, bytes: Bytes) {
        self.size_bytes += bytes.len();
        self.keys.push(key);
        self.transactions.push(bytes);
    }
}

/// Returns every node, in the order in which a client of `entry_node` tries them. The stride is
/// large, so that the clients of a failed range of nodes do not all move to one neighbour.
pub fn iter_failover_order(entry_node: usize, node_count: usize) -> impl Iterator<Item = usize> {
    let stride = (node_count * 3 / 8..)
        .find(|&stride| num_integer::gcd(stride, node_count) == 1)
        .unwrap_or(1);
    (0..node_count).map(move |step| (entry_node + step * stride) % node_count)
}

/// Whether a node has answered 400 for so long that the row counts as refused.
pub(super) fn has_stayed_invalid(attempt: &Attempt) -> bool {
    attempt.answer == Answer::Invalid && attempt.answered_ms >= attempt.sent_ms + INVALID_RETRY_MS
}

/// Returns the record of `item` before anything was sent.
pub fn create_row(item: &LoadItem) -> RowRecord {
    let submissions = item.submissions.iter().map(|submission| Submission {
        transaction_id: submission.transaction_id,
        size_bytes: submission.bytes.len() as u32,
        entry_node: submission.entry_node as u16,
        revision: 0,
        is_resend: false,
        attempts: SmallVec::new(),
        landing: None,
    });
    RowRecord {
        row_index: item.row_index as u32,
        scheduled_ms: LOAD_START_MS + item.offset_ms as RunTime,
        kind: item.kind,
        effects: item.effects.clone(),
        last_pending_ms: 0,
        was_deferred: item.submissions.is_empty(),
        is_superseded: false,
        submissions: submissions.collect(),
    }
}

impl Client {
    /// Sends the transactions of a row that is due.
    pub fn start_row(&mut self, item: LoadItem) {
        let keys = self.open_row(create_row(&item), item);
        if keys.first().is_some_and(|(key, _)| self.hold_row(key.row)) {
            return;
        }
        for (key, entry_node) in keys {
            let mut request = SubmitRequest::new(entry_node, false);
            request.add_transaction(key, self.open_transactions[&key].clone());
            self.requests.push_back(request);
        }
    }

    pub(super) fn open_row(
        &mut self,
        record: RowRecord,
        item: LoadItem,
    ) -> Vec<(SubmissionKey, usize)> {
        let (row, first_submission) = self.add_row(record);
        let open_submission = |(submission, load): (u16, LoadSubmission)| {
            let key = SubmissionKey { row, submission };
            self.rows_by_transaction.insert(load.transaction_id, row);
            self.open_transactions.insert(key, load.bytes);
            (key, load.entry_node)
        };
        (first_submission..)
            .zip(item.submissions)
            .map(open_submission)
            .collect()
    }

    /// Appends `record`, or joins it to its awaited row. Returns the index of the row and of the first new submission.
    fn add_row(&mut self, mut record: RowRecord) -> (u32, u16) {
        let index = self.locate_row(&mut record);
        if !self.awaited_rows.remove(&index) {
            let (row, scheduled_ms) = (self.rows.len() as u32, record.scheduled_ms);
            self.awaited_rows.extend(record.was_deferred.then_some(row));
            self.rows.push(record);
            self.schedule_poll(row, scheduled_ms);
            return (row, 0);
        }
        let awaited = &mut self.rows[index as usize];
        let first_submission = awaited.submissions.len() as u16;
        let revision = awaited.get_revision() + u8::from(first_submission > 0);
        let submissions = record.submissions.into_iter();
        awaited.submissions.reserve_exact(submissions.len());
        awaited
            .submissions
            .extend(submissions.map(|submission| Submission {
                revision,
                ..submission
            }));
        awaited.effects = record.effects;
        (index, first_submission)
    }

    pub(super) fn queue_probe_submission(&mut self, node: u16, key: SubmissionKey, bytes: Bytes) {
        let mut request = SubmitRequest {
            is_probe: true,
            ..SubmitRequest::new(node.into(), false)
        };
        request.add_transaction(key, bytes);
        self.probe_requests.push_back(request);
    }

    /// If more than `max_count` requests are queued, joins the first attempts for each node.
    pub fn merge_requests(&mut self, max_count: usize) {
        if self.requests.len() <= max_count {
            return;
        }
        let (retries, first_attempts): (VecDeque<_>, _) = self
            .requests
            .drain(..)
            .partition(|request| request.is_retry);
        self.requests = retries;
        self.queue_batches(first_attempts.into_iter().flat_map(|request| request.keys));
    }

    /// Queues the first attempts of `keys` in order, in as few requests as possible.
    pub(super) fn queue_batches(&mut self, keys: impl IntoIterator<Item = SubmissionKey>) {
        let mut batches = BTreeMap::new();
        for key in keys {
            let Some(bytes) = self.open_transactions.get(&key) else {
                continue;
            };
            let node = key.get(&self.rows).entry_node.into();
            let create_batch = || SubmitRequest::new(node, false);
            let batch = batches.entry(node).or_insert_with(create_batch);
            if !batch.has_capacity(bytes) {
                self.requests
                    .push_back(std::mem::replace(batch, create_batch()));
            }
            batch.add_transaction(key, bytes.clone());
        }
        self.requests.extend(batches.into_values());
    }

    /// Returns the next request to send. Each must come back through [`Self::handle_answers`].
    pub fn poll_request(&mut self, now: RunTime) -> Option<SubmitRequest> {
        let Some(mut request) = self.requests.pop_front() else {
            return self.probe_requests.pop_front().map(|probe| SubmitRequest {
                sent_ms: now,
                ..probe
            });
        };
        if !request.is_retry {
            request.node = self.select_node(request.node, now).unwrap_or(request.node);
        }
        request.sent_ms = now;
        self.unanswered_request_count += 1;
        Some(request)
    }

    /// Records one answer per transaction of `request`.
    pub fn handle_answers(&mut self, now: RunTime, request: SubmitRequest, answers: &[Answer]) {
        if request.is_probe {
            return self.handle_probe_answer(
                request.sent_ms..now,
                request.node as u16,
                request.keys[0],
                answers[0],
            );
        }
        self.unanswered_request_count -= 1;
        let node = &mut self.nodes[request.node];
        node.has_retry_in_flight &= !request.is_retry;
        if answers
            .iter()
            .any(|answer| matches!(answer, Answer::Unavailable | Answer::NoResponse))
        {
            let was_available = node.is_available(now);
            node.avoided_until_ms = now + AVOIDANCE_MS;
            if was_available {
                self.fail_over(request.node);
            }
        }
        for (&key, &answer) in request.keys.iter().zip(answers) {
            let attempt = Attempt {
                node: request.node as u16,
                sent_ms: request.sent_ms,
                answered_ms: now,
                answer,
                final_status: None,
            };
            self.handle_attempt(key, attempt);
        }
        // Traders fail over independently, so a batch does not wait for the next tick. In a prepared
        // load it does, because requests to other hosts share the link with peer traffic.
        let admitted_count = answers
            .iter()
            .filter(|&&answer| answer == Answer::Admitted)
            .count();
        if request.is_retry
            && !self.is_prepared()
            && 2 * admitted_count > answers.len()
            && now >= self.next_retry_scan_ms
        {
            self.queue_retries(now);
        }
    }

    fn handle_attempt(&mut self, key: SubmissionKey, mut attempt: Attempt) {
        self.update_backoff(key, &attempt);
        let submission = key.get_mut(&mut self.rows);
        if let Some(previous) = submission.attempts.last()
            && (previous.node, previous.answer) == (attempt.node, attempt.answer)
        {
            if attempt.answer == Answer::Admitted {
                return;
            }
            attempt.sent_ms = previous.sent_ms;
            submission.attempts.pop();
        }
        submission.attempts.push(attempt);
        let entry_node = submission.entry_node;
        if attempt.answer == Answer::Admitted {
            self.add_feedback(key.row, RowFeedback::Admitted { entry_node });
            self.release_held_rows(key.row);
        }
        self.schedule_next_attempt(key);
    }

    pub(super) fn schedule_next_attempt(&mut self, key: SubmissionKey) {
        let submission = key.get(&self.rows);
        let Some(attempt) = submission.attempts.last() else {
            self.retry_queue.insert(key);
            return;
        };
        let should_retry = match attempt.answer {
            Answer::Admitted => {
                return self.nodes[usize::from(attempt.node)]
                    .admitted_submissions
                    .push(key);
            }
            Answer::Unrecorded => return,
            Answer::Unavailable | Answer::NoResponse => true,
            Answer::Invalid if self.rows[key.row as usize].kind == RowKind::Failing => false,
            // A batcher builds another settlement. A trader allows for a failover of its order, which
            // another node's backlog may hold.
            Answer::Invalid if self.is_racing(&self.rows[key.row as usize]) => {
                let row = &self.rows[key.row as usize];
                row.kind == RowKind::Cancel
                    && (attempt.answered_ms < attempt.sent_ms + AVOIDANCE_MS
                        || !has_stayed_invalid(attempt) && self.may_lack_order(row))
            }
            Answer::Invalid => {
                let row = &self.rows[key.row as usize];
                let expiry_ms =
                    row.scheduled_ms + convert_to_run_time(self.workload.get_ttl(row.row_index));
                self.is_prepared()
                    || (!has_stayed_invalid(attempt) && attempt.answered_ms < expiry_ms)
            }
            Answer::Overloaded => {
                let row = &self.rows[key.row as usize];
                // Its order may lock the trader's tokens until a cancellation lands.
                let is_last_cancellation = row.kind == RowKind::Cancel
                    && self.is_racing(row)
                    && submission.revision == MAX_REVISION;
                submission.is_admitted() || self.is_prepared() || is_last_cancellation
            }
        };
        if should_retry {
            self.retry_queue.insert(key);
        } else {
            self.abandon_submission(key);
        }
    }

    /// Returns the first available node from `entry_node` on. All clients of one node choose the
    /// same substitute, so a transaction follows its pending parent. A host of a prepared load
    /// prefers its own nodes, because requests to others share the link with peer traffic. Copies
    /// and conflicting transactions for the nodes of other hosts must still go there. If no node is
    /// ready, any synced node may still admit.
    pub(super) fn select_node(&self, entry_node: usize, now: RunTime) -> Option<usize> {
        let iter_nodes = || iter_failover_order(entry_node, self.nodes.len());
        let find_local_node = || iter_nodes().find(|&node| self.is_node_serving(node, now));
        let active_nodes = self.active_entry_nodes.as_ref();
        let is_sender = active_nodes.is_some_and(|nodes| nodes.contains(&entry_node));
        let local_node = is_sender.then(find_local_node).flatten();
        local_node
            .or_else(|| iter_nodes().find(|&node| self.nodes[node].is_available(now)))
            .or_else(|| iter_nodes().find(|&node| self.nodes[node].may_admit(now)))
    }

    /// Returns the depth at which the node that admitted `submission` last reports it included.
    pub(super) fn get_reported_depth(&self, submission: &Submission) -> Option<usize> {
        let attempt = submission
            .attempts
            .last()
            .filter(|attempt| attempt.answer == Answer::Admitted)?;
        let block = &self.chain[submission.landing?.position.height as usize - 1];
        self.nodes[usize::from(attempt.node)]
            .view
            .get_depth(&block.point)
    }

    pub(super) fn fail_over(&mut self, node: usize) {
        let mut keys = std::mem::take(&mut self.nodes[node].admitted_submissions);
        keys.retain(|key| {
            self.open_transactions.contains_key(key)
                && key.get(&self.rows).attempts.last().is_some_and(|attempt| {
                    usize::from(attempt.node) == node && attempt.answer == Answer::Admitted
                })
        });
        keys.sort_unstable();
        keys.dedup();
        self.nodes[node].admitted_submissions = keys.clone();
        keys.retain(|key| self.get_reported_depth(key.get(&self.rows)).is_none());
        self.retry_queue.extend(&keys);
        if !keys.is_empty() {
            self.nodes[node].interrupted_submissions = keys;
        }
    }

    /// Sends at most one batch per node, in the original order, so that parents precede children.
    pub(super) fn queue_retries(&mut self, now: RunTime) {
        if self.drain.has_stopped_submissions {
            return;
        }
        self.next_retry_scan_ms =
            now + (self.retry_queue.len() / SCANNED_RETRIES_PER_MS) as RunTime;
        let mut substitutes = BTreeMap::new();
        let mut batches: BTreeMap<usize, SubmitRequest> = BTreeMap::new();
        let mut retry_queue = std::mem::take(&mut self.retry_queue);
        retry_queue.retain(|key| {
            let Some(bytes) = self.open_transactions.get(key) else {
                return false;
            };
            if self.is_backing_off(*key, now) || self.is_retry_deferred(*key, now) {
                return true;
            }
            let entry_node = usize::from(key.get(&self.rows).entry_node);
            let substitute = *substitutes
                .entry(entry_node)
                .or_insert_with(|| self.select_node(entry_node, now));
            let Some(node) = substitute.filter(|&node| !self.nodes[node].has_retry_in_flight)
            else {
                return true;
            };
            let batch = batches
                .entry(node)
                .or_insert_with(|| SubmitRequest::new(node, true));
            if !batch.has_capacity(bytes) {
                return true;
            }
            batch.add_transaction(*key, bytes.clone());
            false
        });
        self.retry_queue = retry_queue;
        for (node, batch) in batches {
            self.nodes[node].has_retry_in_flight = true;
            self.requests.push_back(batch);
        }
    }
}
