//! Follows each row from its admission until it settles or fails, and tells the wallets.
//!
//! A client asks its node about a row that has not landed. If the row is still pending at the
//! scenario's `resend_after_s`, the client records that answer and sends one copy to another node.

use std::{cmp::Reverse, ops::RangeInclusive};

use super::{
    Client, SubmissionKey, iter_failover_order, status::QueryPurpose, submission::SETTLED_DEPTH,
};
use crate::{
    record::{Answer, ReportedStatus, RunTime, StatusSample, Submission},
    workload::{RowFeedback, RowState},
};

/// Period of the status queries about a row that has not landed.
pub(super) const WALLET_POLL_INTERVAL_MS: RunTime = 30_000;
/// The same for a settlement, on which the market's next settlements depend.
const BATCHER_POLL_INTERVAL_MS: RunTime = 5_000;
/// Age at which a client abandons a row. It bounds the clients' memory.
const MAX_ROW_AGE_MS: RunTime = 600_000;

fn get_key_range(row: u32) -> RangeInclusive<SubmissionKey> {
    let create_key = |submission| SubmissionKey { row, submission };
    create_key(0)..=create_key(u16::MAX)
}

impl Client {
    /// Returns the next news for the generator, with the index of its row.
    pub fn poll_feedback(&mut self) -> Option<(u32, RowFeedback)> {
        self.feedback.pop_front()
    }

    pub(super) fn add_feedback(&mut self, row: u32, feedback: RowFeedback) {
        self.feedback
            .push_back((self.rows[row as usize].row_index, feedback));
    }

    pub(super) fn list_open_keys(&self, row: u32) -> Vec<SubmissionKey> {
        let entries = self.open_transactions.range(get_key_range(row));
        entries.map(|(&key, _)| key).collect()
    }

    pub(super) fn is_row_open(&self, row: u32) -> bool {
        self.open_transactions
            .range(get_key_range(row))
            .next()
            .is_some()
    }

    pub(super) fn schedule_poll(&mut self, row: u32, previous_ms: RunTime) {
        let interval_ms = match self.rows[row as usize].kind {
            // A prepared load cannot react, and its backup hosts do the resending.
            _ if self.is_prepared() => MAX_ROW_AGE_MS,
            kind if kind.spends_pool_output() => BATCHER_POLL_INTERVAL_MS,
            _ => WALLET_POLL_INTERVAL_MS,
        };
        self.poll_times
            .push(Reverse((previous_ms + interval_ms, row)));
    }

    pub(super) fn poll_pending_rows(&mut self, now: RunTime) {
        let mut admissions = Vec::new();
        while let Some(&Reverse((due_ms, row))) = self.poll_times.peek()
            && due_ms <= now
        {
            self.poll_times.pop();
            let record = &self.rows[row as usize];
            let keys = self.list_open_keys(row);
            let is_closed = keys.is_empty() && !self.awaited_rows.contains(&row);
            if is_closed || now >= record.scheduled_ms + MAX_ROW_AGE_MS {
                keys.into_iter()
                    .for_each(|key| self.abandon_submission(key));
                continue;
            }
            if record.find_landing().is_none() {
                admissions.extend(keys.into_iter().filter_map(|key| {
                    let attempt = key.get(&self.rows).attempts.last()?;
                    (attempt.answer == Answer::Admitted).then_some((attempt.node, key))
                }));
            }
            self.schedule_poll(row, due_ms);
        }
        self.queue_queries(QueryPurpose::Poll, admissions);
    }

    pub(super) fn handle_polled_status(&mut self, key: SubmissionKey, sample: StatusSample) {
        let scheduled_ms = self.rows[key.row as usize].scheduled_ms;
        let is_overdue = sample.at_ms >= scheduled_ms.saturating_add(self.resend_after_ms);
        let is_lost = matches!(
            sample.status,
            ReportedStatus::Expired { .. } | ReportedStatus::Unknown
        );
        // The checker gets the answer first, so that the copy cannot hide a lost admission.
        if is_overdue || is_lost {
            self.status_samples.push(sample);
        }
        if sample.status == ReportedStatus::Pending {
            self.probe_failed_parent(sample.node, key);
        }
        match sample.status {
            ReportedStatus::Expired { .. } => self.abandon_submission(key),
            ReportedStatus::Pending | ReportedStatus::Unknown if is_overdue => {
                self.resend_submission(key, sample)
            }
            _ => {}
        }
    }

    fn resend_submission(&mut self, key: SubmissionKey, sample: StatusSample) {
        let submissions = &self.rows[key.row as usize].submissions;
        let mut other_nodes = iter_failover_order(sample.node.into(), self.nodes.len()).skip(1);
        if !submissions
            .iter()
            .any(|copy| copy.is_resend || copy.landing.is_some())
            && let Some(node) =
                other_nodes.find(|&node| self.nodes[node].is_available(sample.at_ms))
            && let Some(bytes) = self.open_transactions.get(&key).cloned()
        {
            let copy_key = SubmissionKey {
                submission: submissions.len() as u16,
                ..key
            };
            let copy = Submission {
                entry_node: node as u16,
                is_resend: true,
                attempts: Default::default(),
                ..*key.get(&self.rows)
            };
            self.rows[key.row as usize].submissions.push(copy);
            self.open_transactions.insert(copy_key, bytes);
            self.retry_queue.insert(copy_key);
        }
    }

    /// Stops sending the transaction of `key`. The row fails with its last open transaction.
    pub(super) fn abandon_submission(&mut self, key: SubmissionKey) {
        self.backoffs.remove(&key);
        let record = &self.rows[key.row as usize];
        if self.open_transactions.remove(&key).is_none()
            || self.is_row_open(key.row)
            || record.find_landing().is_some()
        {
            return;
        }
        let state = if record.submissions.iter().any(Submission::is_admitted) {
            RowState::Expired
        } else {
            self.refused_count +=
                usize::from(record.get_revision() == 0 && !self.is_racing(record));
            RowState::Refused
        };
        self.add_feedback(key.row, RowFeedback::StateChanged(state));
        if state == RowState::Refused {
            self.request_replacement(key.row);
            self.abandon_held_rows(key.row);
        }
    }

    pub(super) fn close_settled_rows(&mut self) {
        let mut rows = std::mem::take(&mut self.unsettled_landed_rows);
        rows.retain(|&row| {
            let record = &self.rows[row as usize];
            let Some(landing) = record.find_landing() else {
                return false;
            };
            // Another host may have sent a prepared row.
            let is_settled = landing.position.height as usize + SETTLED_DEPTH <= self.chain.len()
                && (self.is_prepared()
                    || record
                        .submissions
                        .iter()
                        .any(|copy| self.get_reported_depth(copy) >= Some(SETTLED_DEPTH))
                    || !self.is_row_open(row));
            if is_settled {
                self.open_transactions
                    .extract_if(get_key_range(row), |_, _| true)
                    .for_each(drop);
                self.add_feedback(row, RowFeedback::StateChanged(RowState::Settled));
                self.release_held_rows(row);
            }
            !is_settled
        });
        self.unsettled_landed_rows = rows;
    }
}
