//! What the clients know about one node.

use super::SubmissionKey;
use crate::record::{BlockPoint, CounterSample, NodeEvent, NodeEventKind, NodeRecord, RunTime};

/// A backfill that resumes within this time continues the previous period.
const MAX_BACKFILL_GAP_MS: RunTime = 10_000;

/// A node's state according to its events so far.
#[derive(Clone, Debug, Default)]
pub struct NodeView {
    /// The node's chain from height 1.
    pub chain: Vec<BlockPoint>,
    pub confirmed_height: u64,
    pub is_reachable: bool,
    pub is_synced: bool,
    /// Whether the newest probe of `/ready` failed.
    pub is_unready: bool,
}

impl NodeView {
    /// Updates the view with the node's next event.
    pub fn apply_event(&mut self, event: &NodeEventKind) {
        match *event {
            NodeEventKind::Connected => {
                *self = Self {
                    is_reachable: true,
                    ..Self::default()
                }
            }
            NodeEventKind::Unreachable => self.is_reachable = false,
            NodeEventKind::Reachable => self.is_reachable = true,
            NodeEventKind::Sync { is_synced } => self.is_synced = is_synced,
            NodeEventKind::Block { point, .. } => {
                self.chain.truncate(point.height.saturating_sub(1) as usize);
                self.chain.push(point);
            }
            NodeEventKind::Rollback(point) => self.chain.truncate(point.height as usize),
            NodeEventKind::Confirmation(point) => self.confirmed_height = point.height,
            NodeEventKind::Readiness { is_ready } => self.is_unready = !is_ready,
        }
    }

    /// Whether the node answers and has caught up.
    pub fn is_serving(&self) -> bool {
        self.is_reachable && self.is_synced
    }

    /// Whether clients use the node.
    pub fn is_ready(&self) -> bool {
        self.is_serving() && !self.is_unready
    }

    /// Returns the number of blocks after `point`, if it is on the node's chain.
    pub fn get_depth(&self, point: &BlockPoint) -> Option<usize> {
        let height = point.height as usize;
        (self.chain.get(height.checked_sub(1)?) == Some(point)).then(|| self.chain.len() - height)
    }
}

pub(super) struct ObservedNode {
    pub record: NodeRecord,
    pub view: NodeView,
    pub is_honest: bool,
    /// The applied blocks whose data the node lacks.
    pub backfill_block_count: u64,
    /// After a failed request, clients use other nodes until this time.
    pub avoided_until_ms: RunTime,
    pub has_retry_in_flight: bool,
    /// Includes every open submission whose last attempt the node admitted.
    pub admitted_submissions: Vec<SubmissionKey>,
    /// What was pending on the node when it last failed.
    pub interrupted_submissions: Vec<SubmissionKey>,
    /// The newest sample as the process reported it, without the totals of earlier processes.
    /// Unknown after the history was restored.
    process_sample: Option<CounterSample>,
}

impl ObservedNode {
    pub fn new(is_honest: bool) -> Self {
        Self {
            record: NodeRecord::default(),
            view: NodeView::default(),
            is_honest,
            backfill_block_count: 0,
            avoided_until_ms: 0,
            has_retry_in_flight: false,
            admitted_submissions: Vec::new(),
            interrupted_submissions: Vec::new(),
            process_sample: Some(CounterSample::default()),
        }
    }

    /// False for a node on another host, of which only the answers to requests are known.
    pub fn is_observed(&self) -> bool {
        !self.record.events.is_empty()
    }

    pub fn is_available(&self, now: RunTime) -> bool {
        now >= self.avoided_until_ms && (self.view.is_ready() || !self.is_observed())
    }

    /// Like [`Self::is_available`], but ignores `/ready`.
    pub fn may_admit(&self, now: RunTime) -> bool {
        now >= self.avoided_until_ms && self.view.is_serving()
    }

    pub fn add_event(&mut self, event: NodeEvent) {
        self.view.apply_event(&event.kind);
        self.record.events.push(event);
    }

    pub fn is_backfilling(&self) -> bool {
        self.record
            .backfill_periods
            .last()
            .is_some_and(|period| period.end == RunTime::MAX)
    }

    pub fn set_backfilling(&mut self, now: RunTime, is_backfilling: bool) {
        let periods = &mut self.record.backfill_periods;
        let recent_period = periods
            .last_mut()
            .filter(|period| now.saturating_sub(period.end) <= MAX_BACKFILL_GAP_MS);
        match recent_period {
            Some(period) if is_backfilling => period.end = RunTime::MAX,
            Some(period) => period.end = period.end.min(now),
            None => periods.extend(is_backfilling.then_some(now..RunTime::MAX)),
        }
    }

    pub fn restore_samples(&mut self, samples: Vec<CounterSample>) {
        self.record.samples = samples;
        self.process_sample = None;
    }

    pub fn add_sample(&mut self, sample: CounterSample) {
        let mut previous = self
            .process_sample
            .replace(sample.clone())
            .unwrap_or_else(|| sample.clone());
        let has_restarted = sample.received_ip_bytes < previous.received_ip_bytes
            || sample.sent_ip_bytes < previous.sent_ip_bytes
            || sample.cpu_ms < previous.cpu_ms;
        if has_restarted {
            previous = CounterSample::default();
        }
        let get_increase =
            |get: fn(&CounterSample) -> u64| get(&sample).saturating_sub(get(&previous));
        let mut total = self.record.samples.last().cloned().unwrap_or_default();
        total.at_ms = sample.at_ms;
        total.peak_rss_bytes = sample.peak_rss_bytes;
        total.received_ip_bytes += get_increase(|sample| sample.received_ip_bytes);
        total.sent_ip_bytes += get_increase(|sample| sample.sent_ip_bytes);
        for (index, counter) in total.counters.iter_mut().enumerate() {
            *counter += sample.counters[index].saturating_sub(previous.counters[index]);
        }
        total.cpu_ms += get_increase(|sample| sample.cpu_ms);
        for (kind, bytes) in sample.received_bytes_by_kind {
            let previous_bytes = previous
                .received_bytes_by_kind
                .get(&kind)
                .copied()
                .unwrap_or(0);
            *total.received_bytes_by_kind.entry(kind).or_default() +=
                bytes.saturating_sub(previous_bytes);
        }
        self.record.samples.push(total);
    }
}
