//! The recent rates of bundles, which decide how long a partial bundle waits for more transactions.

use std::{collections::VecDeque, time::Duration};

use surge_consensus::{Bundle, Timestamp};
use surge_core::{ProtocolLimits, limits::MempoolLimits};

/// Period over which rates are measured.
const RATE_PERIOD: Duration = Duration::from_secs(3);
/// Bytes that each node receives per bundle besides its transactions: header, offers, request and
/// manifest entry.
const BUNDLE_COST_BYTES: u64 = 220;
/// Least seal interval, per square root of the pool count. Each bundle costs every node CPU time, and
/// this permits about 120 a second with 60 pools and 350 with 600.
const MIN_SEAL_INTERVAL: Duration = Duration::from_millis(70);
/// With fewer pools, bundles are so large that a backlog would gain few bytes by rarer ones.
const MIN_BACKLOG_POOL_COUNT: usize = 100;

/// The bytes of the last [`RATE_PERIOD`].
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
        let is_old = |(time, _): &mut (Timestamp, u64)| *time + RATE_PERIOD < now;
        while let Some((_, bytes)) = self.samples.pop_front_if(is_old) {
            self.total_bytes -= bytes;
        }
    }

    fn get_rate(&self) -> u64 {
        self.total_bytes / RATE_PERIOD.as_secs()
    }
}

#[derive(Debug, Default)]
pub(super) struct TrafficMeter {
    arrivals: RateMeter,
    urgent_arrivals: RateMeter,
    releases: RateMeter,
}

impl TrafficMeter {
    pub fn advance_time(&mut self, now: Timestamp) {
        for meter in [
            &mut self.arrivals,
            &mut self.urgent_arrivals,
            &mut self.releases,
        ] {
            meter.advance_time(now);
        }
    }

    /// Records a bundle of any origin.
    pub fn record_arrival(&mut self, now: Timestamp, bundle: &Bundle) {
        self.arrivals.record_bytes(now, bundle.size().into());
        if bundle.is_urgent() {
            self.urgent_arrivals.record_bytes(now, bundle.size().into());
        }
    }

    pub fn record_release(&mut self, now: Timestamp, bytes: u64) {
        self.releases.record_bytes(now, bytes);
    }

    /// Returns the time between two partial bundles. If all pools seal at that period, their bundles
    /// use half of the capacity that the load leaves, or 3% of the whole. A period above
    /// [`RATE_PERIOD`] would hide the load that it depends on.
    ///
    /// If the node `has_backlog` of downloads or of an outage, the links are full whatever the arrivals indicate.
    pub fn get_seal_interval(
        &self,
        limits: &MempoolLimits,
        pool_count: usize,
        has_backlog: bool,
    ) -> Duration {
        let capacity = limits.release_bytes_per_s;
        let has_backlog = has_backlog && pool_count >= MIN_BACKLOG_POOL_COUNT;
        let spare_bytes_per_s = capacity
            .saturating_sub(
                self.arrivals
                    .get_rate()
                    .max(capacity * u64::from(has_backlog)),
            )
            .max(capacity.div_ceil(16));
        let cost_bytes = BUNDLE_COST_BYTES * pool_count as u64;
        Duration::from_millis(2_000 * cost_bytes / spare_bytes_per_s)
            .max(MIN_SEAL_INTERVAL * pool_count.isqrt() as u32)
            .min(RATE_PERIOD)
    }

    /// Returns whether duplicates and small bundles would delay other traffic.
    pub fn is_link_busy(&self, limits: &MempoolLimits) -> bool {
        self.arrivals.get_rate() > limits.release_bytes_per_s / 16
    }

    /// Returns whether ranking blocks alone can carry the network's bundles, or its urgent ones.
    pub fn fits_bodies(&self, limits: &MempoolLimits, is_urgent: bool) -> bool {
        let meter = if is_urgent {
            &self.urgent_arrivals
        } else {
            &self.arrivals
        };
        meter.get_rate() <= limits.body_bytes_per_s
    }

    /// Returns whether the node's own transactions need over half of its uplink.
    pub fn is_gateway(&self, limits: &ProtocolLimits) -> bool {
        self.releases.get_rate() > limits.base.link_bytes_per_s / 2
    }
}
