//! The rules for a load that was signed in advance, and of which several hosts hold each row.
//!
//! A host keeps every row that is due until it has landed, but sends only those of
//! [`Client::active_entry_nodes`]. When it takes over an entry node, it therefore resubmits in order
//! whatever the previous sender may have left unsent.

use super::{
    Client, SubmissionKey,
    submission::{create_row, has_stayed_invalid},
};
use crate::{
    record::{RowRecord, RunTime},
    workload::LoadItem,
};

/// Upper bound on the single-row requests in flight, each of which holds a connection. Further
/// rows go into the next retry batch, of which each node has one in flight.
pub(super) const MAX_UNANSWERED_REQUEST_COUNT: usize = 512;
/// A row that is later than this follows a pause or a restart, in which another host may have sent it.
const MAX_SEND_DELAY_MS: RunTime = 1_000;
/// Period of the retries of a transaction that has stayed invalid. They share their start times,
/// so that a whole chain goes out in order.
pub(super) const SLOW_RETRY_INTERVAL_MS: RunTime = 10_000;

impl Client {
    /// Like [`Self::start_row`], but queues a row of a prepared load that cannot be sent at once.
    pub fn start_or_queue_row(&mut self, item: LoadItem, now: RunTime) {
        if self.drain.has_stopped_submissions {
            return;
        }
        let row = create_row(&item);
        self.record_driver_delay(row.scheduled_ms, now);
        let must_wait = self.is_standby(&row)
            || now > row.scheduled_ms + MAX_SEND_DELAY_MS
            || self.unanswered_request_count + self.requests.len() >= MAX_UNANSWERED_REQUEST_COUNT;
        if self.is_prepared() && must_wait {
            let keys = self.open_row(row, item);
            self.retry_queue.extend(keys.iter().map(|(key, _)| key));
        } else {
            self.start_row(item);
        }
    }

    /// Whether `node` is observed to serve, and no recent request to it has failed.
    pub fn is_node_serving(&self, node: usize, now: RunTime) -> bool {
        self.nodes[node].is_observed() && self.nodes[node].is_available(now)
    }

    /// Whether the load was signed in advance.
    pub fn is_prepared(&self) -> bool {
        self.active_entry_nodes.is_some()
    }

    fn is_standby(&self, row: &RowRecord) -> bool {
        self.active_entry_nodes
            .as_ref()
            .is_some_and(|nodes| !nodes.contains(&row.submissions[0].entry_node.into()))
    }

    /// Whether the queued retry of `key` is not due at `now`.
    pub(super) fn is_retry_deferred(&self, key: SubmissionKey, now: RunTime) -> bool {
        self.is_standby(&self.rows[key.row as usize])
            || key.get(&self.rows).attempts.last().is_some_and(|attempt| {
                has_stayed_invalid(attempt)
                    && attempt.answered_ms / SLOW_RETRY_INTERVAL_MS == now / SLOW_RETRY_INTERVAL_MS
            })
    }
}
