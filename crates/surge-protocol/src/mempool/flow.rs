//! Congestion control for an entry node: how much it releases, and how much it queues.
//!
//! A producer's selection acknowledges a transaction. Under congestion, a node keeps in flight what
//! producers took from it in the last [`TARGET_DELAY`], plus its share of a fixed reserve. As in
//! FAST TCP, the shares then converge to a split of the capacity among the nodes that want it.
//! Without congestion there is no window, so a surge needs no slow start.
//!
//! Compressed bundles can arrive faster than the byte budget lets producers endorse them. No link
//! is congested then, so the EBs themselves signal that *saturation*.

use std::{collections::VecDeque, time::Duration};

use surge_consensus::{EpochContext, Timestamp};
use surge_ledger::Coin;

use super::local::ByUrgency;

/// Time from sealing to selection above which windows shrink.
const TARGET_DELAY: Duration = Duration::from_secs(8);
/// The reserve that all nodes share, as time at the budget rate.
const RESERVE_DURATION: Duration = Duration::from_secs(3);
/// Period over which the selection rate is measured. It spans several EBs.
const SELECTION_PERIOD: Duration = Duration::from_secs(20);
/// Period over which the arrival rate of bundles is measured.
const ARRIVAL_PERIOD: Duration = Duration::from_secs(5);
/// Offered but undownloaded bundles that indicate congestion, as time at the pacing rate.
const MAX_DOWNLOAD_BACKLOG: Duration = Duration::from_millis(2_500);
/// The window doubles after each such period without a signal. A gap between EBs lowers the measured
/// selection rate, which would otherwise keep the links underused.
const PROBE_DELAY: Duration = Duration::from_secs(6);
const MAX_DOUBLING_COUNT: u64 = 10;
/// Time after trailing the network during which the node still downloads what it missed.
const CATCH_UP_DURATION: Duration = Duration::from_secs(40);
/// Minimum time for which one signal keeps the window enforced.
const CONGESTION_HOLD: Duration = Duration::from_secs(10);
/// Queue that is admitted during a burst, as time at the node's recent selection rate. It drains
/// sooner, because a burst raises that rate.
const BURST_QUEUE_DELAY: Duration = Duration::from_secs(30);
/// A burst of this duration is admitted whole, whatever the selection rate was before it.
const MAX_BURST_DURATION: Duration = Duration::from_secs(10);
/// Upper bound of any queue, as time at the pacing rate.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(22);
/// Queue that is admitted once a burst has overflowed, and so turned out to be overload.
const OVERLOAD_QUEUE_DELAY: Duration = Duration::from_secs(8);
/// Overload ends after this long without a refusal.
const OVERLOAD_HOLD: Duration = Duration::from_secs(15);
/// Time into an overload for which children of pending transactions are admitted as in a burst.
/// Refusing one invalidates all that its sender has already chained to it.
const CHAIN_GRACE_DURATION: Duration = Duration::from_secs(30);
/// Period over which a load above the budget rate is no longer a burst.
const SATURATION_PERIOD: Duration = Duration::from_secs(60);
/// Wait of bundles for the byte budget from which such a load saturates the lane.
const SATURATION_DELAY: Duration = Duration::from_secs(10);
/// Saturation ends after this long without an EB that exhausts the budget.
const SATURATION_HOLD: Duration = Duration::from_secs(20);
/// Queue that is admitted during saturation. The budget that an idle lane leaves is not lost, so a
/// longer queue would add no throughput.
const SATURATION_QUEUE_DELAY: Duration = Duration::from_secs(3);
/// Period of the rates that must follow the start of a burst.
const RECENT_PERIOD: Duration = Duration::from_secs(2);
/// Largest release after an idle period, as time at the pacing rate.
const PACING_BURST: Duration = Duration::from_millis(250);
/// Wait for a bundle to fill, per pool. It limits the network to about 150 partial bundles a second.
const SEAL_DELAY_PER_POOL: Duration = Duration::from_millis(7);
const MAX_SEAL_DELAY: Duration = Duration::from_secs(4);

fn count_bytes(bytes_per_s: u64, duration: Duration) -> u64 {
    bytes_per_s * duration.as_millis() as u64 / 1_000
}

/// Bytes over a sliding period.
#[derive(Debug)]
struct RateMeter {
    period: Duration,
    samples: VecDeque<(Timestamp, u64)>,
    total_bytes: u64,
}

impl RateMeter {
    const RESOLUTION: Duration = Duration::from_millis(250);

    fn new(period: Duration) -> Self {
        Self {
            period,
            samples: VecDeque::new(),
            total_bytes: 0,
        }
    }

    fn record_bytes(&mut self, now: Timestamp, bytes: u64) {
        self.total_bytes += bytes;
        match self.samples.back_mut() {
            Some((time, sum)) if now < *time + Self::RESOLUTION => *sum += bytes,
            _ => self.samples.push_back((now, bytes)),
        }
    }

    fn advance_time(&mut self, now: Timestamp) {
        while let Some((_, bytes)) = self
            .samples
            .pop_front_if(|(time, _)| *time + self.period < now)
        {
            self.total_bytes -= bytes;
        }
    }

    fn get_rate(&self) -> u64 {
        self.total_bytes / self.period.as_secs()
    }
}

#[derive(Debug)]
pub(super) struct FlowControl {
    link_bytes_per_s: u64,
    budget_bytes_per_s: u64,
    /// The node's part of the budget rate when every node is saturated.
    share_bytes_per_s: u64,
    pool_count: u32,
    now: Timestamp,
    arrivals: RateMeter,
    sustained_arrivals: RateMeter,
    admissions: RateMeter,
    selections: ByUrgency<RateMeter>,
    /// The highest rate of `admissions` since the queue was empty.
    peak_admission_rate: u64,
    has_download_backlog: bool,
    catch_up_end_time: Timestamp,
    /// The newest congestion signal, while the window is enforced.
    congestion_time: Option<Timestamp>,
    queued_bytes: u64,
    overload_start_time: Timestamp,
    overload_end_time: Timestamp,
    saturation_end_time: Timestamp,
    releases: RateMeter,
    /// When the bytes released so far will have left at the pacing rate.
    pacing_time: Timestamp,
}

impl FlowControl {
    pub fn new(link_bytes_per_s: u64) -> Self {
        Self {
            link_bytes_per_s,
            budget_bytes_per_s: 0,
            share_bytes_per_s: 0,
            pool_count: 0,
            now: Timestamp::default(),
            arrivals: RateMeter::new(ARRIVAL_PERIOD),
            sustained_arrivals: RateMeter::new(SATURATION_PERIOD),
            admissions: RateMeter::new(RECENT_PERIOD),
            selections: ByUrgency {
                ordinary: RateMeter::new(SELECTION_PERIOD),
                urgent: RateMeter::new(SELECTION_PERIOD),
            },
            peak_admission_rate: 0,
            has_download_backlog: false,
            catch_up_end_time: Timestamp::default(),
            congestion_time: None,
            queued_bytes: 0,
            overload_start_time: Timestamp::default(),
            overload_end_time: Timestamp::default(),
            saturation_end_time: Timestamp::default(),
            releases: RateMeter::new(RECENT_PERIOD),
            pacing_time: Timestamp::default(),
        }
    }

    /// Sets the node's share: half by stake, and half equal, so that a node without stake has one.
    pub fn set_context(&mut self, context: &EpochContext, own_stake: Coin) {
        let rate = context.parameters.budget_rate_bytes_s;
        let stake_share = u128::from(rate) * u128::from(own_stake)
            / u128::from(context.stake.total_stake().max(1));
        self.budget_bytes_per_s = rate;
        self.pool_count = context.committee.seats().len().max(1) as u32;
        self.share_bytes_per_s = (stake_share as u64).midpoint(rate / u64::from(self.pool_count));
    }

    pub fn advance_time(&mut self, now: Timestamp, queued_bytes: u64) {
        self.queued_bytes = queued_bytes;
        self.now = now;
        self.arrivals.advance_time(now);
        self.sustained_arrivals.advance_time(now);
        self.admissions.advance_time(now);
        self.releases.advance_time(now);
        self.selections.ordinary.advance_time(now);
        self.selections.urgent.advance_time(now);
        self.pacing_time = self.pacing_time.max(now - PACING_BURST);
        if self.is_saturated() {
            self.record_congestion();
        }
        // The window stays until the queue is empty, or all nodes would release theirs at once.
        if queued_bytes == 0 {
            self.peak_admission_rate = self.admissions.get_rate();
            self.congestion_time
                .take_if(|time| *time + CONGESTION_HOLD <= now);
        }
    }

    /// Records a bundle of any origin.
    pub fn record_arrival(&mut self, now: Timestamp, bytes: u64) {
        self.arrivals.record_bytes(now, bytes);
        self.sustained_arrivals.record_bytes(now, bytes);
    }

    /// Records an EB that left no byte budget, and whose bundles had waited for `selection_delay`.
    ///
    /// A gap between EBs causes as long a wait, but leaves the budget unused. A burst uses it up,
    /// but not for [`SATURATION_PERIOD`]. Only a load that cannot drain meets all three conditions.
    pub fn record_exhausted_budget(&mut self, selection_delay: Duration) {
        let arrival_rate = self.sustained_arrivals.get_rate();
        tracing::debug!(
            ?selection_delay,
            arrival_rate,
            "an EB exhausted the byte budget"
        );
        if self.is_saturated()
            || selection_delay >= SATURATION_DELAY && arrival_rate > self.budget_bytes_per_s
        {
            self.saturation_end_time = self.now + SATURATION_HOLD;
        }
    }

    pub fn record_admission(&mut self, now: Timestamp, bytes: u64) {
        self.admissions.record_bytes(now, bytes);
        self.peak_admission_rate = self.peak_admission_rate.max(self.admissions.get_rate());
    }

    /// Sets the size of the bundles that peers hold and this node has not downloaded.
    pub fn set_download_backlog(&mut self, bytes: u64) {
        self.has_download_backlog =
            bytes > count_bytes(self.get_pacing_rate(), MAX_DOWNLOAD_BACKLOG);
        if self.has_download_backlog {
            self.record_congestion();
        }
    }

    /// Records that data is overdue. On an idle link, that only means a long gap between blocks.
    pub fn record_congestion(&mut self) {
        if self.is_link_busy() || self.queued_bytes > 0 {
            self.congestion_time = Some(self.now);
        }
    }

    /// Records that a producer selected a local transaction, or one that conflicts with it.
    pub fn record_selection(&mut self, now: Timestamp, is_urgent: bool, bytes: u64) {
        self.selections.get_mut(is_urgent).record_bytes(now, bytes);
    }

    /// Records that the node lacks certified data, so that its selection rate understates its load.
    pub fn record_trailing(&mut self) {
        self.catch_up_end_time = self.now + CATCH_UP_DURATION;
    }

    pub fn record_refusal(&mut self) {
        if !self.is_overloaded() {
            self.overload_start_time = self.now;
        }
        self.overload_end_time = self.now + OVERLOAD_HOLD;
    }

    /// Returns whether the node's own transactions need over half of its uplink.
    pub fn is_gateway(&self) -> bool {
        let selection_rate = self.selections.ordinary.get_rate();
        self.releases.get_rate().max(selection_rate) > self.link_bytes_per_s / 2
    }

    pub fn record_release(&mut self, bytes: u64) {
        self.releases.record_bytes(self.now, bytes);
        self.pacing_time += Duration::from_micros(bytes * 1_000_000 / self.get_pacing_rate());
    }

    /// Returns whether another transaction may leave the queue.
    pub fn can_release(&self, is_urgent: bool, in_flight: ByUrgency<u64>) -> bool {
        self.pacing_time < self.now
            && (!self.is_congested()
                || *in_flight.get(is_urgent) <= self.get_window(is_urgent, in_flight))
    }

    /// Returns how many queued bytes may precede a newly admitted transaction.
    pub fn get_queue_limit(&self, in_flight: ByUrgency<u64>, has_pending_parent: bool) -> u64 {
        let selection_rate =
            self.selections.ordinary.get_rate() + self.selections.urgent.get_rate();
        let drain_rate = selection_rate.max(self.share_bytes_per_s);
        let has_grace = has_pending_parent
            && (!self.is_overloaded()
                || self.now < self.overload_start_time + CHAIN_GRACE_DURATION);
        if self.is_saturated() && !has_grace {
            return count_bytes(drain_rate, SATURATION_QUEUE_DELAY).max(1);
        }
        if self.is_overloaded() && !has_grace {
            return count_bytes(drain_rate, OVERLOAD_QUEUE_DELAY).max(1);
        }
        let limit = self.get_burst_limit(drain_rate, in_flight);
        if has_grace { limit + limit / 4 } else { limit }
    }

    fn get_burst_limit(&self, drain_rate: u64, in_flight: ByUrgency<u64>) -> u64 {
        let maximum = count_bytes(self.get_pacing_rate(), MAX_QUEUE_DELAY);
        if !self.is_congested() {
            return maximum;
        }
        // At the start of a surge, only its admissions indicate the node's part of the load.
        let burst_bytes = count_bytes(self.peak_admission_rate, MAX_BURST_DURATION);
        // While the lane stalls, only the bytes in flight do.
        let stalled_bytes = (3 * in_flight.get_total())
            .min(count_bytes(self.peak_admission_rate, BURST_QUEUE_DELAY));
        burst_bytes
            .max(count_bytes(drain_rate, BURST_QUEUE_DELAY))
            .max(stalled_bytes)
            .min(maximum)
    }

    /// Returns how long a transaction waits for its bundle to fill.
    pub fn get_seal_delay(&self) -> Duration {
        if self.is_link_busy() {
            MAX_SEAL_DELAY.min(SEAL_DELAY_PER_POOL * self.pool_count)
        } else {
            Duration::ZERO
        }
    }

    /// Returns the network's load: bundle bytes per second, of all origins.
    pub fn get_arrival_rate(&self) -> u64 {
        self.arrivals.get_rate()
    }

    pub fn is_congested(&self) -> bool {
        self.congestion_time.is_some()
    }

    /// Returns whether the node has recently refused a transaction.
    pub fn is_overloaded(&self) -> bool {
        self.now < self.overload_end_time
    }

    /// Returns whether the network's load exceeds the byte budget.
    pub fn is_saturated(&self) -> bool {
        self.now < self.saturation_end_time
    }

    fn is_link_busy(&self) -> bool {
        self.get_arrival_rate() > self.get_pacing_rate() / 8
    }

    /// A tenth of the link remains for packet headers, blocks and votes.
    fn get_pacing_rate(&self) -> u64 {
        self.budget_bytes_per_s
            .min(self.link_bytes_per_s / 10 * 9)
            .max(1)
    }

    /// Urgent transactions have their own window, which a stalled lane cannot fill with others.
    pub fn get_window(&self, is_urgent: bool, in_flight: ByUrgency<u64>) -> u64 {
        let mut selection_rate = self.selections.get(is_urgent).get_rate();
        // Clients return to a node that has caught up, and its own backlog is no sign of overload.
        let is_catching_up = self.now < self.catch_up_end_time && !self.is_overloaded();
        if is_catching_up {
            selection_rate = selection_rate.max(self.admissions.get_rate());
        }
        // Without the queue's term, the busiest entry nodes would hold the whole backlog of a burst.
        let demand_bytes = if is_urgent {
            in_flight.ordinary / 4
        } else if self.is_overloaded() {
            self.queued_bytes / 4
        } else {
            self.queued_bytes / 2
        };
        let window_bytes = count_bytes(selection_rate, TARGET_DELAY + self.get_seal_delay() / 2)
            + count_bytes(self.share_bytes_per_s, RESERVE_DURATION)
            + demand_bytes;
        // A backlog that has not diffused delays the votes on every EB that references part of it.
        if self.has_download_backlog && !is_urgent && !is_catching_up {
            window_bytes / 2
        } else {
            let signal_age = self
                .now
                .duration_since(self.congestion_time.unwrap_or(self.now));
            window_bytes << (signal_age.as_secs() / PROBE_DELAY.as_secs()).min(MAX_DOUBLING_COUNT)
        }
    }
}
