//! Measures the queue in front of the downlink, in which headers, bodies and votes wait behind bulk data.
//!
//! Counting bytes cannot do that: they are counted only as they leave the queue, and the link may be
//! slower than its configuration. Peers therefore send their clock's reading at the highest priority.
//! Its offset from this node's clock exceeds the least such offset by the time spent in queues.

use std::{collections::BTreeMap, time::Duration};

use surge_consensus::Timestamp;

use super::PeerIndex;

/// An older sample counts as no delay.
const MAX_SAMPLE_AGE: Duration = Duration::from_millis(300);
/// After this time without bulk data, a delay is no queue of it, but a change of a route or a clock.
const IDLE_DURATION: Duration = Duration::from_millis(250);
/// The base offset rises by this fraction of the elapsed time, which exceeds the drift of two clocks.
const DRIFT_DIVISOR: u64 = 1_000;

/// A clock's reading in milliseconds, modulo 2¹⁶.
pub type ClockReading = u16;

pub(crate) fn read_clock(now: Timestamp) -> ClockReading {
    (now.0 / 1_000) as ClockReading
}

#[derive(Debug)]
struct Sample {
    time: Timestamp,
    offset_ms: ClockReading,
    queue_delay: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct DownlinkQueue {
    samples: BTreeMap<PeerIndex, Sample>,
    data_time: Timestamp,
}

impl DownlinkQueue {
    pub fn record_data(&mut self, now: Timestamp) {
        self.data_time = now;
    }

    pub fn record_reading(&mut self, now: Timestamp, peer: PeerIndex, reading: ClockReading) {
        let offset_ms = read_clock(now).wrapping_sub(reading);
        let previous = (self.samples.get(&peer)).filter(|_| now < self.data_time + IDLE_DURATION);
        let queue_delay_us = previous.map_or(0, |previous| {
            let change_ms = offset_ms.wrapping_sub(previous.offset_ms).cast_signed();
            (previous.queue_delay.as_micros() as u64)
                .saturating_add_signed(i64::from(change_ms) * 1_000)
                .saturating_sub(now.0.saturating_sub(previous.time.0) / DRIFT_DIVISOR)
        });
        let sample = Sample {
            time: now,
            offset_ms,
            queue_delay: Duration::from_micros(queue_delay_us),
        };
        self.samples.insert(peer, sample);
    }

    pub fn remove_peer(&mut self, peer: PeerIndex) {
        self.samples.remove(&peer);
    }

    /// Returns the delay that a majority of `peers`, and at least two, have recently had. One
    /// peer's delay may be its own, or a lie.
    pub fn estimate_delay(
        &self,
        now: Timestamp,
        peers: impl Iterator<Item = PeerIndex>,
    ) -> Duration {
        let get_delay =
            |sample: &Sample| sample.queue_delay * (now < sample.time + MAX_SAMPLE_AGE).into();
        let mut delays = Vec::from_iter(
            peers.map(|peer| self.samples.get(&peer).map_or(Duration::ZERO, get_delay)),
        );
        delays.sort_unstable_by(|first, second| second.cmp(first));
        (delays.get((delays.len() / 2).max(1)).copied()).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each peer, whose clock has its own offset, sends a reading at `time_ms` that takes its delay.
    fn receive_readings(queue: &mut DownlinkQueue, time_ms: u64, delays_ms: [u64; 3]) -> Duration {
        let now = Timestamp(time_ms * 1_000);
        for (peer, delay_ms) in delays_ms.into_iter().enumerate() {
            let clock_ms = time_ms + peer as u64 * 30_000 - delay_ms;
            queue.record_reading(now, peer, read_clock(Timestamp(clock_ms * 1_000)));
        }
        queue.estimate_delay(now, 0..3)
    }

    fn measure_under_load(rounds: &[[u64; 3]]) -> u128 {
        let mut queue = DownlinkQueue::default();
        // The readings wrap around at 65,536 ms.
        let delays = (65_400..)
            .step_by(100)
            .zip(rounds)
            .map(|(time_ms, &delays_ms)| {
                queue.record_data(Timestamp(time_ms * 1_000));
                receive_readings(&mut queue, time_ms, delays_ms)
            });
        delays.fold(0, |_, delay| delay.as_millis())
    }

    #[test]
    fn the_queue_is_the_delay_that_most_peers_have_gained() {
        let base = [15, 80, 150];
        assert_eq!(measure_under_load(&[base, base, [315, 380, 450]]), 299);
        assert_eq!(measure_under_load(&[base, [315, 380, 450], base]), 0);
        assert_eq!(measure_under_load(&[base, base, [5_000, 80, 150]]), 0);
        assert_eq!(measure_under_load(&[base, base, [0, 380, 450]]), 299);
    }

    #[test]
    fn a_delay_without_bulk_data_becomes_the_base() {
        let mut queue = DownlinkQueue::default();
        queue.record_data(Timestamp(1_000_000));
        receive_readings(&mut queue, 1_000, [10; 3]);
        assert!(receive_readings(&mut queue, 1_100, [510; 3]) > Duration::from_millis(490));
        // Peers that send no reading count too.
        assert_eq!(
            queue.estimate_delay(Timestamp(1_100_000), 0..6),
            Duration::ZERO
        );
        assert_eq!(
            receive_readings(&mut queue, 1_300, [510; 3]),
            Duration::ZERO
        );
        queue.record_data(Timestamp(1_400_000));
        assert_eq!(
            receive_readings(&mut queue, 1_400, [510; 3]),
            Duration::ZERO
        );
    }
}
