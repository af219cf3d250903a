//! The counters and gauges of [`VotePool`].

use super::{Counters, VotePool};
use crate::Metric;

impl VotePool {
    /// Appends this component's counters and gauges.
    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        let Counters {
            cast_votes,
            received_votes,
            verified_votes,
            certificates,
        } = self.counters;
        metrics.extend([
            Metric::new(
                "votes_cast_total",
                "Votes that this pool signed",
                cast_votes,
            ),
            Metric::new(
                "votes_received_total",
                "Votes received from peers",
                received_votes,
            ),
            Metric::new(
                "votes_verified_total",
                "Received votes that passed verification",
                verified_votes,
            ),
            Metric::new(
                "vote_certificates_total",
                "Subjects that were certified",
                certificates,
            ),
            Metric::new(
                "vote_uncertified_subjects",
                "Open subjects without a certificate",
                self.collectors.len() as u64,
            ),
        ]);
    }
}
