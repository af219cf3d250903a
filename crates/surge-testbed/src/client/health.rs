//! Signs that one host's rows or nodes are in trouble.

use std::ops::Range;

use super::{Client, TARGET_LATENCY_MS, outcome::was_refused};
use crate::record::{Answer, RowRecord, RunTime};

/// Only rows that were due this recently count, so that a host recovers from an incident.
const WINDOW_MS: RunTime = 180_000;
/// A 400 is normal for this long, while the parent transaction is in flight.
const MAX_INVALID_MS: RunTime = 5_000;
const QUEUE_METRIC: &str = "mempool_queued_bytes";

/// The state of one host. Row counts cover the recent rows that it sent.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Health {
    pub refused_count: u64,
    /// Rows that a node still answers with 400.
    pub invalid_count: u64,
    /// Rows that waited, or still wait, for longer than [`TARGET_LATENCY_MS`].
    pub late_count: u64,
    /// Nodes that do not answer or are not synced.
    pub down_node_count: u64,
    pub backfilling_node_count: u64,
    /// The longest mempool queue of a node.
    pub queued_bytes: u64,
    /// Time since the slot of the oldest tip.
    pub tip_age_ms: u64,
    /// Entry nodes on other hosts whose rows this host sends.
    pub substituted_nodes: Vec<usize>,
}

impl Client {
    /// Measures the host that runs `local_nodes`.
    pub fn measure_health(&self, now: RunTime, local_nodes: Range<usize>) -> Health {
        let mut health = Health::default();
        let recent_rows = self
            .rows
            .iter()
            .rev()
            .take_while(|row| row.scheduled_ms + WINDOW_MS > now);
        for row in recent_rows.filter(|row| !row.submissions[0].attempts.is_empty()) {
            health.refused_count += u64::from(was_refused(row));
            health.invalid_count += u64::from(is_invalid(row));
            health.late_count += u64::from(self.is_late(row, now));
        }
        for node in &self.nodes[local_nodes.clone()] {
            let tip_ms = node.view.chain.last().map_or(0, |tip| tip.slot) * self.slot_length_ms;
            let queued_bytes = node.record.metrics.get_last_value(QUEUE_METRIC);
            health.down_node_count += u64::from(!node.view.is_serving());
            health.backfilling_node_count += u64::from(node.is_backfilling());
            health.queued_bytes = health.queued_bytes.max(queued_bytes as u64);
            health.tip_age_ms = health.tip_age_ms.max(u64::from(now).saturating_sub(tip_ms));
        }
        let active_nodes = self.active_entry_nodes.iter().flatten().copied();
        health.substituted_nodes = active_nodes
            .filter(|node| !local_nodes.contains(node))
            .collect();
        health
    }

    fn is_late(&self, row: &RowRecord, now: RunTime) -> bool {
        let end_ms = row.find_landing().map_or(now.into(), |landing| {
            self.chain[landing.position.height as usize - 1].point.slot * self.slot_length_ms
        });
        end_ms > u64::from(row.scheduled_ms + TARGET_LATENCY_MS)
    }
}

fn is_invalid(row: &RowRecord) -> bool {
    row.submissions.iter().all(|submission| {
        submission.landing.is_none()
            && submission.attempts.last().is_some_and(|attempt| {
                attempt.answer == Answer::Invalid
                    && attempt.answered_ms > attempt.sent_ms + MAX_INVALID_MS
            })
    })
}
