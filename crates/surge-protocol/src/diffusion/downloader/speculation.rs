//! Paces requests for data that may be useless or may not exist: the bundles of speculative EBs, and
//! probes for those of uncertified ones. Gossip also fetches what peers offer of them.

use surge_consensus::Timestamp;
use surge_core::TokenBucket;

/// A twentieth of the downlink, plus what other bundles leave of one half.
#[derive(Debug)]
pub(super) struct SpeculationAllowance {
    guaranteed: TokenBucket,
    idle: TokenBucket,
    max_debt_bytes: u64,
}

impl SpeculationAllowance {
    pub fn new(link_bytes_per_s: u64) -> Self {
        let create_bucket =
            |divisor| TokenBucket::new(link_bytes_per_s / divisor, link_bytes_per_s / divisor);
        Self {
            guaranteed: create_bucket(20),
            idle: create_bucket(2),
            max_debt_bytes: link_bytes_per_s,
        }
    }

    pub fn has_tokens(&mut self, now: Timestamp) -> bool {
        self.guaranteed.has_tokens(now) || self.idle.has_tokens(now)
    }

    pub fn record_request(&mut self, now: Timestamp, bytes: u64) {
        match self.guaranteed.has_tokens(now) {
            true => self.guaranteed.take(now, bytes),
            false => self.idle.take(now, bytes),
        }
    }

    pub fn record_other_bundle(&mut self, now: Timestamp, bytes: u64) {
        self.idle.take(now, bytes);
        self.idle.limit_debt(self.max_debt_bytes);
    }
}
