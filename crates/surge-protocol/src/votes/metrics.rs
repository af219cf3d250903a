//! The counters and gauges of [`VoteAggregator`].

use surge_core::{Metric, list_metrics};

use super::VoteAggregator;

impl VoteAggregator {
    /// Appends this component's counters and gauges.
    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend(list_metrics! {
            /// Votes that this pool signed
            votes_cast_total: self.counters.cast_votes,
            /// Votes received from peers
            votes_received_total: self.counters.received_votes,
            /// Received votes that passed verification
            votes_verified_total: self.counters.verified_votes,
            /// Own votes that had no certificate in time, and were then spread to more peers
            vote_timeouts_total: self.spread_policy.total_timeout_count,
            /// Subjects that were certified
            vote_certificates_total: self.counters.certificates,
            /// Open subjects without a certificate
            vote_uncertified_subjects: self.collectors.len() as u64,
        });
    }
}
