//! Congestion control, with one signal: the network's *backlog*, as the time that it needs to drain.
//!
//! Every node sees every bundle, so each can measure it. Bundles wait either for the links or for the
//! byte budget. Those that wait for the links delay votes, so a node spreads the release of its queue
//! over [`HOLD_FACTOR`] times their backlog. All nodes do so, which makes that backlog proportional
//! to the queues that a node cannot see. It admits a transaction while the sum of these waits is
//! below [`MAX_WAIT`]. A transaction that pays more than the median overtakes them all.
//!
//! The budget that a stalled lane leaves unused offsets the bundles that accumulate meanwhile, so an
//! outage is no overload.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use surge_consensus::{Bundle, Timestamp};

use super::{fees::FeeLevel, pool::Backlog};
use crate::limits::{MempoolLimits, ProtocolLimits};

/// Predicted wait for an EB from which a transaction is refused: half of the minute that users accept.
pub(super) const MAX_WAIT: Duration = Duration::from_secs(30);
/// Ratio of the wait in an entry node's queue to the wait for the links.
const HOLD_FACTOR: u32 = 4;
/// That ratio while an overload builds up, because the backlog of the links lags behind the queues.
const PREDICTION_FACTOR: u32 = 7;
/// Time for which a bundle is offered but not yet downloaded on uncongested links.
const DOWNLOAD_DELAY: Duration = Duration::from_secs(1);
/// Period over which the arrival rate of bundles is measured.
const ARRIVAL_PERIOD: Duration = Duration::from_secs(3);
/// Traffic, as time at rate R, that determines the median fee.
const FEE_PERIOD: Duration = Duration::from_secs(20);
/// Largest release after an idle period, as time at the release rate.
const PACING_BURST: Duration = Duration::from_millis(250);
/// Bytes that each node receives per bundle besides its transactions: header, offers, request and
/// manifest entry.
const BUNDLE_COST_BYTES: u64 = 220;
/// Least seal delay, per square root of the pool count. Each bundle costs every node CPU time, and
/// this permits about 100 a second with 60 pools and 300 with 600.
const MIN_SEAL_DELAY: Duration = Duration::from_millis(70);
const MAX_SEAL_DELAY: Duration = Duration::from_secs(3);

/// Sizes of the bundles that arrived in the last [`ARRIVAL_PERIOD`].
#[derive(Debug, Default)]
struct RateMeter {
    samples: VecDeque<(Timestamp, u64)>,
    total_bytes: u64,
}

impl RateMeter {
    fn record_bytes(&mut self, now: Timestamp, bytes: u64) {
        self.total_bytes += bytes;
        match self.samples.back_mut() {
            Some((time, sum)) if now < *time + super::SERVICE_INTERVAL => *sum += bytes,
            _ => self.samples.push_back((now, bytes)),
        }
    }

    fn advance_time(&mut self, now: Timestamp) {
        let is_old = |(time, _): &mut (Timestamp, u64)| *time + ARRIVAL_PERIOD < now;
        while let Some((_, bytes)) = self.samples.pop_front_if(is_old) {
            self.total_bytes -= bytes;
        }
    }

    fn get_rate(&self) -> u64 {
        self.total_bytes / ARRIVAL_PERIOD.as_secs()
    }
}

/// The bytes that EBs have recently selected at each fee level. Junk, which can declare any fee, is
/// never selected.
#[derive(Debug, Default)]
struct FeeHistogram(BTreeMap<FeeLevel, u64>);

impl FeeHistogram {
    /// Returns the median level, and halves the counts if they exceed `max_bytes`.
    fn update_median(&mut self, max_bytes: u64) -> FeeLevel {
        let (total_bytes, mut lower_bytes) = (self.0.values().sum::<u64>(), 0);
        let median = self.0.iter().find_map(|(level, bytes)| {
            lower_bytes += bytes;
            (2 * lower_bytes >= total_bytes).then_some(*level)
        });
        if total_bytes > max_bytes {
            self.0.values_mut().for_each(|bytes| *bytes /= 2);
            self.0.retain(|_, bytes| *bytes > 0);
        }
        median.unwrap_or_default()
    }
}

#[derive(Debug)]
pub(super) struct FlowControl {
    limits: ProtocolLimits,
    now: Timestamp,
    /// The two parts of the backlog.
    link_wait: Duration,
    budget_wait: Duration,
    /// When a link of rate R would have carried the bundles that have arrived.
    drain_time: Timestamp,
    selected_fees: FeeHistogram,
    median_level: FeeLevel,
    arrivals: RateMeter,
    urgent_arrivals: RateMeter,
    releases: RateMeter,
    /// When the bytes released so far will have left at the release rate.
    pacing_time: Timestamp,
    /// When the hold of the first queued transaction began.
    hold_start_time: Timestamp,
}

impl FlowControl {
    pub fn new(limits: ProtocolLimits) -> Self {
        Self {
            limits,
            now: Timestamp::default(),
            link_wait: Duration::ZERO,
            budget_wait: Duration::ZERO,
            drain_time: Timestamp::default(),
            selected_fees: FeeHistogram::default(),
            median_level: FeeLevel::default(),
            arrivals: RateMeter::default(),
            urgent_arrivals: RateMeter::default(),
            releases: RateMeter::default(),
            pacing_time: Timestamp::default(),
            hold_start_time: Timestamp::default(),
        }
    }

    pub fn advance_time(&mut self, now: Timestamp, limits: ProtocolLimits, queued_bytes: u64) {
        (self.now, self.limits) = (now, limits);
        for meter in [
            &mut self.arrivals,
            &mut self.urgent_arrivals,
            &mut self.releases,
        ] {
            meter.advance_time(now);
        }
        self.pacing_time = self.pacing_time.max(now - PACING_BURST);
        if queued_bytes == 0 || self.link_wait.is_zero() {
            self.hold_start_time = now;
        }
        self.median_level = self
            .selected_fees
            .update_median(limits.base.count_budget_bytes(FEE_PERIOD));
    }

    pub fn limits(&self) -> &MempoolLimits {
        &self.limits.mempool
    }

    /// Sets the size of the bundles that peers hold and this node has not downloaded.
    pub fn set_download_backlog(&mut self, bytes: u64) {
        self.link_wait = self
            .compute_release_time(bytes)
            .saturating_sub(DOWNLOAD_DELAY);
    }

    /// Sets the time until EBs may take all of `backlog`. Unused budget pays only for bundles that a
    /// link of rate R could have carried, plus `burst_bytes`, however fast the real links are.
    pub fn set_backlog(&mut self, backlog: &Backlog, burst_bytes: u64) {
        // Junk arrives too, but is not part of the backlog.
        self.drain_time = self
            .drain_time
            .min(self.now + self.compute_budget_time(backlog.total_bytes));
        let burst_wait = self
            .drain_time
            .duration_since(self.now + self.compute_budget_time(burst_bytes));
        self.budget_wait = backlog.budget_wait.max(burst_wait);
    }

    /// Records a bundle of any origin.
    pub fn record_arrival(&mut self, now: Timestamp, bundle: &Bundle) {
        self.drain_time = self.drain_time.max(now) + self.compute_budget_time(bundle.size().into());
        self.arrivals.record_bytes(now, bundle.size().into());
        if bundle.is_urgent() {
            self.urgent_arrivals.record_bytes(now, bundle.size().into());
        }
    }

    pub fn record_selection(&mut self, level: FeeLevel, bytes: u64) {
        *self.selected_fees.0.entry(level).or_default() += bytes;
    }

    pub fn median_level(&self) -> FeeLevel {
        self.median_level
    }

    pub fn get_backlog(&self) -> Duration {
        self.link_wait + self.budget_wait
    }

    /// Returns how long a transaction at `level` waits for an EB, behind `bytes_ahead` in the queue.
    pub fn predict_wait(&self, level: FeeLevel, bytes_ahead: u64) -> Duration {
        let queue_wait = self.compute_release_time(bytes_ahead);
        match level > self.median_level {
            true => queue_wait,
            false => self.get_backlog() + queue_wait.max(PREDICTION_FACTOR * self.link_wait),
        }
    }

    /// Releases the first `size` of `queued_bytes` if that is due, and returns whether it was.
    /// `held_since` is its time of admission, or `None` if it overtakes the backlog.
    pub fn try_release(
        &mut self,
        size: u64,
        queued_bytes: u64,
        held_since: Option<Timestamp>,
    ) -> bool {
        let hold_time = HOLD_FACTOR * self.link_wait;
        // By rate alone, a queue without arrivals would decay exponentially, and its tail would starve.
        let hold_end_time = match held_since.is_some_and(|time| self.now < time + hold_time) {
            true => self.hold_start_time + hold_time.mul_f64(size as f64 / queued_bytes as f64),
            false => self.hold_start_time,
        };
        let is_due = self.pacing_time < self.now && hold_end_time <= self.now;
        if is_due {
            self.hold_start_time = hold_end_time;
            self.pacing_time += self.compute_release_time(size);
            self.releases.record_bytes(self.now, size);
        }
        is_due
    }

    /// Records that a bundle is `bytes` smaller than its transactions were at their release.
    pub fn refund_bytes(&mut self, bytes: u64) {
        self.pacing_time = self.pacing_time - self.compute_release_time(bytes);
    }

    /// Returns how long a partial bundle waits. If all pools seal at that period, their bundles use
    /// half of the capacity that the load leaves, or 3% of the whole.
    pub fn get_seal_delay(&self, pool_count: usize) -> Duration {
        let capacity = self.limits().release_bytes_per_s;
        let spare_bytes_per_s = capacity
            .saturating_sub(self.arrivals.get_rate())
            .max(capacity.div_ceil(16));
        let cost_bytes = BUNDLE_COST_BYTES * pool_count as u64;
        Duration::from_millis(2_000 * cost_bytes / spare_bytes_per_s)
            .max(MIN_SEAL_DELAY * pool_count.isqrt() as u32)
            .min(MAX_SEAL_DELAY)
    }

    /// Returns whether duplicates and small bundles would delay other traffic.
    pub fn is_link_busy(&self) -> bool {
        self.arrivals.get_rate() > self.limits().release_bytes_per_s / 16
    }

    /// Returns whether ranking blocks alone can carry the network's bundles, or its urgent ones.
    pub fn fits_bodies(&self, is_urgent: bool) -> bool {
        let meter = if is_urgent {
            &self.urgent_arrivals
        } else {
            &self.arrivals
        };
        meter.get_rate() <= self.limits().body_bytes_per_s
    }

    /// Returns whether the node's own transactions need over half of its uplink.
    pub fn is_gateway(&self) -> bool {
        self.releases.get_rate() > self.limits.base.link_bytes_per_s / 2
    }

    fn compute_budget_time(&self, bytes: u64) -> Duration {
        Duration::from_micros(
            bytes.saturating_mul(1_000_000) / self.limits.base.budget_rate_bytes_s.max(1),
        )
    }

    fn compute_release_time(&self, bytes: u64) -> Duration {
        Duration::from_nanos(
            bytes.saturating_mul(1_000_000_000) / self.limits().release_bytes_per_s,
        )
    }
}
