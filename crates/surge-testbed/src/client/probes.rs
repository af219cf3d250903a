//! Requests that are no part of the load, and whose answers only the checker reads.

use std::ops::Range;

use bytes::Bytes;
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;

use super::{Client, SubmissionKey, status::QueryPurpose};
use crate::record::{Answer, ReportedStatus, RunTime, StatusSample};

/// Status samples are drawn from about this many rows, so that each is queried repeatedly.
const SAMPLED_ROW_COUNT: usize = 64;
/// Upper bound on [`Client::probe_transactions`], which gains one per second.
const MAX_PROBE_TRANSACTION_COUNT: usize = 600;

impl Client {
    pub(super) fn queue_probes(&mut self, now: RunTime) {
        if self.rows.is_empty() {
            return;
        }
        let mut rng = ChaCha8Rng::seed_from_u64(now.into());
        let stride = (self.rows.len() / SAMPLED_ROW_COUNT).next_power_of_two();
        let index = rng.random_range(0..self.rows.len());
        self.query_admitting_nodes((index - index % stride) as u32);
        if let Some((oldest, _)) = self.open_transactions.first_key_value() {
            self.query_admitting_nodes(rng.random_range(oldest.row..self.rows.len() as u32));
        }
        self.retain_probe_transaction();
        self.probe_confirmed_transaction(&mut rng);
    }

    fn query_admitting_nodes(&mut self, row: u32) {
        let mut admissions = Vec::new();
        for (submission, sent) in (0..).zip(&self.rows[row as usize].submissions) {
            let attempts = sent
                .attempts
                .iter()
                .filter(|attempt| attempt.answer == Answer::Admitted);
            admissions
                .extend(attempts.map(|attempt| (attempt.node, SubmissionKey { row, submission })));
        }
        self.queue_queries(QueryPurpose::Sample, admissions);
    }

    fn retain_probe_transaction(&mut self) {
        if let Some((&key, bytes)) = self.open_transactions.last_key_value() {
            self.probe_transactions.insert(key, bytes.clone());
        }
        if self.probe_transactions.len() > MAX_PROBE_TRANSACTION_COUNT {
            self.probe_transactions.pop_first();
        }
    }

    /// Asks any node, ready or not, about a confirmed transaction, and submits it there again.
    fn probe_confirmed_transaction(&mut self, rng: &mut ChaCha8Rng) -> Option<()> {
        let confirmed_height = self.find_leading_node()?.1.confirmed_height;
        let is_confirmed = |(key, _): &(&SubmissionKey, &Bytes)| {
            let landing = key.get(&self.rows).landing;
            landing.is_some_and(|landing| u64::from(landing.position.height) <= confirmed_height)
        };
        let mut confirmed = self.probe_transactions.iter().filter(is_confirmed);
        // A stale node is most likely to lack the newest one.
        let (&key, bytes) = (*[confirmed.next_back(), confirmed.choose(rng)].choose(rng)?)?;
        let nodes = (0..self.nodes.len()).filter(|&node| self.nodes[node].view.is_reachable);
        let node = nodes.choose(rng)? as u16;
        self.queue_probe_submission(node, key, bytes.clone());
        self.queue_queries(QueryPurpose::Record, [(node, key)]);
        Some(())
    }

    /// Submits a transaction again to the node that has just called it pending.
    pub(super) fn probe_pending_transaction(&mut self, key: SubmissionKey, sample: StatusSample) {
        if sample.status == ReportedStatus::Pending
            && let Some(bytes) = self.open_transactions.get(&key)
        {
            self.queue_probe_submission(sample.node, key, bytes.clone());
        }
    }

    /// Asks `node` in one query about a failed parent of a pending row, and about that row.
    pub(super) fn probe_failed_parent(&mut self, node: u16, key: SubmissionKey) {
        let has_failed =
            |&row: &u32| !self.is_row_open(row) && self.rows[row as usize].find_landing().is_none();
        let mut parents = self.rows[key.row as usize]
            .effects
            .parent_rows
            .iter()
            .copied();
        if let Some(row) = parents.find(has_failed) {
            let submission = self.rows[row as usize].submissions.len() as u16 - 1;
            let keys = [SubmissionKey { row, submission }, key];
            self.queue_queries(QueryPurpose::Record, keys.map(|key| (node, key)));
        }
    }

    pub(super) fn handle_probe_answer(
        &mut self,
        period: Range<RunTime>,
        node: u16,
        key: SubmissionKey,
        answer: Answer,
    ) {
        if answer == Answer::Invalid {
            let transaction_id = key.get(&self.rows).transaction_id;
            self.status_samples.push(StatusSample {
                node,
                sent_ms: period.start,
                at_ms: period.end,
                transaction_id,
                status: ReportedStatus::Rejected,
            });
            self.queue_queries(QueryPurpose::Record, [(node, key)]);
        }
    }
}
