//! The rate at which the node releases its queue: `capacity × gain × share × weight`.
//!
//! The *gain* falls as bundles wait in the network, and is 0 once certificates are long overdue. So
//! release follows whichever resource limits the quorum, and stops in an outage before bundles expire.
//! The *share* is the node's part of what EBs select, which spam cannot change. The *weight* is the
//! node's wait relative to the median origin's, which equalizes all waits.
//!
//! While the network has spare capacity, admissions also leave beyond that rate, so a share can grow
//! at once. That is bounded by what clients send, so the queues of all nodes never leave together.

use std::time::Duration;

use surge_ledger::MAX_TRANSACTION_BYTES;

use super::{
    SERVICE_INTERVAL,
    capacity::MovingRatio,
    lane::{LaneMonitor, SPARE_DIVISOR},
    local::{QueueClass, Sizes},
    overload::MAX_BURST_WAIT,
};

/// The part of the lane that the highest fees take ahead of older transactions.
pub(super) const PRIORITY_FRACTION: f64 = 0.5;

/// A node releases parents that others ask for at up to this fraction of the base rate. Any peer can ask,
/// so a larger one would let all backlogs leave before the network shows any congestion.
const REQUEST_DIVISOR: f64 = 40.0;

/// The highest factor by which a node's wait raises its release.
const MAX_WEIGHT: f64 = 8.0;

/// The node's new transactions that wait for release.
#[derive(Clone, Copy, Debug)]
pub(super) struct QueueState {
    /// The time in which the node's share drains them.
    pub drain_time: Duration,
    /// The time since the admission of the oldest.
    pub age: Duration,
    /// That of the oldest transaction with an ancestor in the backlog.
    pub dependent_age: Duration,
}

/// The node's transactions in one EB.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct OwnBytes {
    pub released: u64,
    /// Those that another node bundled first.
    pub copied: u64,
}

/// The bytes that may be released now. One transaction may overdraw it.
#[derive(Debug, Default)]
struct Allowance(f64);

impl Allowance {
    fn refill_bytes(&mut self, interval: Duration, bytes_per_s: f64) {
        let burst = interval.max(2 * SERVICE_INTERVAL);
        self.0 =
            (self.0 + bytes_per_s * interval.as_secs_f64()).min(bytes_per_s * burst.as_secs_f64());
    }

    /// Takes `size` bytes, but adds no debt beyond that and `max_debt_bytes`.
    fn take_bytes(&mut self, size: f64, max_debt_bytes: f64) {
        self.0 = (self.0 - size).max(self.0.min(-size - max_debt_bytes));
    }

    fn has_bytes(&self) -> bool {
        self.0 > 0.0
    }
}

#[derive(Debug, Default)]
pub(super) struct ReleasePacer {
    /// The node's transaction bytes, per bundle byte that EBs select.
    selected_share: MovingRatio,
    /// The same without the copies that other nodes bundled. These shares add up to 1.
    released_share: MovingRatio,
    /// The seconds that the median origin of those bundles has queued.
    median_wait_s: MovingRatio,
    share: f64,
    release_share: f64,
    /// The weight with which the current queue is predicted to drain.
    expected_weight: f64,
    bytes_per_s: f64,
    max_bytes_per_s: f64,
    /// For all transactions at `max_bytes_per_s`, for new ones, and for the backlog of an outage.
    link_allowance: Allowance,
    allowance: Allowance,
    backlog_allowance: Allowance,
    priority_allowance: Allowance,
    request_allowance: Allowance,
    /// Whether admissions leave beyond `allowance`.
    pub has_spare_capacity: bool,
    /// What the node may release beyond `allowance`.
    spare_bytes: u64,
    /// What the backlog may release ahead of new transactions.
    backlog_credit_bytes: i64,
}

impl ReleasePacer {
    pub fn share(&self) -> f64 {
        self.share
    }

    /// Returns the factor by which the node's queue drains faster than its share, because others wait
    /// less. Their stated waits are one lag old, so a small weight may be only the growth of all queues.
    pub fn get_speedup(&self) -> f64 {
        (0.8 * self.expected_weight).max(1.0)
    }

    pub fn bytes_per_s(&self) -> f64 {
        self.bytes_per_s
    }

    pub fn max_bytes_per_s(&self) -> f64 {
        self.max_bytes_per_s
    }

    /// Records an EB with `bundle_bytes`, which selected `own_bytes` of this node's transactions.
    pub fn record_selection(
        &mut self,
        lane: &LaneMonitor,
        (own_bytes, bundle_bytes): (OwnBytes, u64),
        median_wait_s: u8,
    ) {
        let window_bytes = lane.get_window_bytes();
        // Under overload, ever fewer nodes admit each copy, so help from them counts half.
        let drained_bytes = own_bytes.released + own_bytes.copied / 2;
        (self.selected_share).add_sample(drained_bytes, bundle_bytes, window_bytes);
        (self.released_share).add_sample(own_bytes.released, bundle_bytes, window_bytes);
        let wait_sum = u64::from(median_wait_s) * bundle_bytes;
        (self.median_wait_s).add_sample(wait_sum, bundle_bytes, window_bytes / 4.0);
    }

    /// The factor 2 drains a queue that a moment of congestion has left.
    pub fn record_admission(&mut self, size: u64) {
        self.spare_bytes += 2 * size;
    }

    /// Returns the allowance for `size` bytes that a pool has refused to bundle, or another has claimed.
    pub fn refund_release(&mut self, size: u64) {
        self.allowance.0 += size as f64;
        self.link_allowance.0 += size as f64;
    }

    pub fn update_share(&mut self, lane: &LaneMonitor, pool_count: usize) {
        let equal_share = 1.0 / pool_count.max(1) as f64;
        // The first EB may hold the bundles of a few nodes only.
        if self.selected_share.get_ratio().is_none() {
            let prior_bytes = lane.get_window_bytes() / 4.0;
            let own_bytes = OwnBytes {
                released: (equal_share * prior_bytes) as u64,
                copied: 0,
            };
            self.record_selection(lane, (own_bytes, prior_bytes as u64), 0);
        }
        let selected_share = self.selected_share.get_ratio().unwrap_or(equal_share);
        self.share = selected_share.max(equal_share / 2.0);
        let released_share = self.released_share.get_ratio().unwrap_or(equal_share);
        self.release_share = released_share.max(equal_share / 2.0);
    }

    /// `compression_ratio` is the size of the node's transactions relative to that of its bundles.
    pub fn refill_allowances(
        &mut self,
        lane: &LaneMonitor,
        interval: Duration,
        sizes: &Sizes,
        queue: QueueState,
        compression_ratio: f64,
    ) {
        let offset_s = lane.limits().certification_delay.as_secs_f64();
        // Otherwise, one origin could pay for most of the selected bytes.
        let median_wait_s = (self
            .median_wait_s
            .get_ratio()
            .filter(|_| lane.is_half_full()))
        .unwrap_or(0.0);
        // At the onset of an overload, the median is older than every node's own wait.
        let max_weight = (queue.age.as_secs_f64() / offset_s).clamp(1.0, MAX_WEIGHT);
        let relative_wait =
            (queue.drain_time.as_secs_f64() + offset_s) / (median_wait_s + offset_s);
        let weight = relative_wait.clamp(0.5, max_weight);
        // After an outage, shares follow the backlogs, so a long relative wait is no such onset.
        self.expected_weight = match lane.follows_outage() {
            true => relative_wait.min(MAX_WEIGHT),
            false => weight,
        };
        self.max_bytes_per_s =
            lane.limits().release_bytes_per_s as f64 * compression_ratio.max(1.0);
        let link_bytes_per_s = match lane.load.is_release_throttled {
            true => self.max_bytes_per_s / 3.0,
            false => self.max_bytes_per_s,
        };
        let gains = lane.compute_gains(queue.dependent_age);
        // Only an EB can raise a share or show that the quorum has returned, and it needs bundles.
        let min_bytes_per_s = sizes.count_queued_bytes() as f64 / MAX_BURST_WAIT.as_secs_f64()
            * f64::from(lane.is_network_empty());
        let [bytes_per_s, backlog_bytes_per_s] = gains.map(|gain| {
            (lane.get_base_rate() * gain * self.release_share * weight).max(min_bytes_per_s)
        });
        self.bytes_per_s = bytes_per_s.min(link_bytes_per_s);
        (self.link_allowance).refill_bytes(interval, link_bytes_per_s);
        self.allowance.refill_bytes(interval, self.bytes_per_s);
        (self.backlog_allowance).refill_bytes(interval, backlog_bytes_per_s);
        let priority_bytes_per_s = self.share
            * match lane.is_paused() {
                true => lane.limits().body_bytes_per_s as f64,
                false => lane.get_capacity() * PRIORITY_FRACTION,
            };
        (self.priority_allowance).refill_bytes(interval, priority_bytes_per_s);
        let request_bytes_per_s =
            lane.get_base_rate() / REQUEST_DIVISOR * f64::from(lane.has_room_for_requests());
        (self.request_allowance).refill_bytes(interval, request_bytes_per_s);
        self.has_spare_capacity = lane.has_spare_capacity() && median_wait_s < 1.0;
        self.spare_bytes = match self.has_spare_capacity {
            true => self.spare_bytes.min(sizes.count_queued_bytes()),
            false => 0,
        };
    }

    /// Returns whether the node's own link takes another transaction in this interval.
    pub fn has_link_allowance(&self) -> bool {
        self.link_allowance.has_bytes()
    }

    pub fn has_allowance(&self) -> bool {
        self.spare_bytes > 0 || self.allowance.has_bytes()
    }

    pub fn has_priority_allowance(&self) -> bool {
        self.priority_allowance.has_bytes()
    }

    pub fn has_request_allowance(&self) -> bool {
        self.request_allowance.has_bytes()
    }

    pub fn has_backlog_allowance(&self) -> bool {
        self.backlog_allowance.has_bytes()
    }

    /// Returns whether the backlog has had less than its guaranteed part of the release.
    pub fn is_backlog_starved(&self) -> bool {
        self.backlog_credit_bytes > 0
    }

    /// `class` is the queue that was served, or `None` if the transaction overtakes by its fee.
    pub fn record_release(&mut self, size: u64, class: Option<QueueClass>) {
        let is_backlog = class.is_some_and(|class| class != QueueClass::New);
        if class.is_none() {
            (self.priority_allowance).take_bytes(size as f64, self.bytes_per_s / 2.0);
        }
        if class == Some(QueueClass::Requested) && self.has_request_allowance() {
            self.request_allowance.take_bytes(size as f64, 0.0);
            return self.link_allowance.take_bytes(size as f64, 0.0);
        }
        if !self.allowance.has_bytes() {
            self.spare_bytes = self.spare_bytes.saturating_sub(size);
        }
        self.link_allowance.take_bytes(size as f64, 0.0);
        self.allowance.take_bytes(size as f64, self.bytes_per_s);
        (self.backlog_allowance).take_bytes(size as f64, self.bytes_per_s);
        let size = size as i64;
        self.backlog_credit_bytes = (self.backlog_credit_bytes + size / i64::from(SPARE_DIVISOR)
            - size * i64::from(is_backlog))
        .clamp(-(MAX_TRANSACTION_BYTES as i64), size);
    }
}
