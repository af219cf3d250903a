//! Measures the age of the evidence of a majority, so that no step of the clock reduces it.

use std::time::Duration;

use surge_consensus::Timestamp;

/// The protocol's time runs slowly after a step back, so the age also grows with monotonic time.
#[derive(Debug)]
pub(super) struct EvidenceAge {
    pub genesis_time: Timestamp,
    /// The start of the evidence's round.
    evidence_time: Option<Timestamp>,
    /// Its age at the first measurement, and the monotonic time of that.
    first_measurement: (Duration, Timestamp),
}

impl EvidenceAge {
    pub fn new(genesis_time: Timestamp) -> Self {
        Self {
            genesis_time,
            evidence_time: None,
            first_measurement: Default::default(),
        }
    }

    pub fn measure_age(
        &mut self,
        evidence_time: Timestamp,
        now: Timestamp,
        monotonic_time: Timestamp,
    ) -> Duration {
        let age = now.duration_since(evidence_time);
        // The genesis is evidence for round 0, also before that begins.
        if self.evidence_time.replace(evidence_time) != Some(evidence_time)
            || now <= self.genesis_time
        {
            self.first_measurement = (age, monotonic_time);
        }
        let (first_age, first_time) = self.first_measurement;
        age.max(first_age + monotonic_time.duration_since(first_time))
    }
}
