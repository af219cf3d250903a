//! A congestion controller for connections that share a link of known capacity.
//!
//! The egress scheduler already limits the sum of all connections to the configured rate, and each
//! connection is idle most of the time. So the window starts at, and returns to, the size at which
//! one connection can use the whole link. Isolated losses leave it alone. Sustained loss means that
//! the path has less capacity than the link, and reduces it multiplicatively.
//!
//! QUIC's own pacer permits a burst of 2 ms, and the network thread wakes less often. The egress
//! scheduler paces too, so QUIC's pacer is off until the path has shown congestion.

use std::{
    any::Any,
    sync::Arc,
    time::{Duration, Instant},
};

use quinn_proto::{
    RttEstimator,
    congestion::{Controller, ControllerFactory},
};

use super::quic::MAX_ACK_DELAY;

const PACKET_BYTES: u64 = 1472;
const MIN_WINDOW_BYTES: u64 = 6 * PACKET_BYTES;
/// A round trip is congested if it loses more than this and more than [`TOLERATED_LOSS_PERCENT`].
const TOLERATED_LOSS_BYTES: u64 = 2 * PACKET_BYTES;
const TOLERATED_LOSS_PERCENT: u64 = 3;

/// QUIC does not pace a connection whose window exceeds 32 bits.
const UNPACED_WINDOW_BYTES: u64 = 1 << 32;

/// The state of one connection. As a factory, it is the initial state of each.
#[derive(Clone, Debug)]
pub struct LossTolerantController {
    link_bytes_per_s: u64,
    round_trip_time: Duration,
    /// The limit that congestion has imposed on the window; `u64::MAX` before the first congestion.
    limit_bytes: u64,
    /// An upper bound, because it counts packets that need no ACK until the next ACK arrives.
    in_flight_bytes: u64,
    round: Round,
    /// Losses of packets sent before this time were already answered.
    reduced_at: Option<Instant>,
}

/// Observations of the current round trip.
#[derive(Clone, Debug, Default)]
struct Round {
    started_at: Option<Instant>,
    sent_bytes: u64,
    lost_bytes: u64,
    /// The bytes sent in the previous round, among which this round detects the losses.
    previous_sent_bytes: u64,
}

impl LossTolerantController {
    pub fn new(link_bytes_per_s: u64) -> Self {
        Self {
            link_bytes_per_s,
            round_trip_time: Duration::from_millis(300),
            limit_bytes: u64::MAX,
            in_flight_bytes: 0,
            round: Round::default(),
            reduced_at: None,
        }
    }

    /// Returns the window with which the connection can use the whole link.
    fn get_link_window(&self) -> u64 {
        let feedback_delay_ms = (self.round_trip_time + MAX_ACK_DELAY).as_millis() as u64;
        self.link_bytes_per_s.saturating_mul(feedback_delay_ms) / 1000
    }

    fn get_max_in_flight_bytes(&self) -> u64 {
        (self.get_link_window().min(self.limit_bytes)).max(MIN_WINDOW_BYTES)
    }

    fn start_round(&mut self, now: Instant) {
        self.round = Round {
            started_at: Some(now),
            previous_sent_bytes: self.round.sent_bytes,
            ..Round::default()
        };
    }
}

impl Controller for LossTolerantController {
    fn on_sent(&mut self, _: Instant, bytes: u64, _: u64) {
        self.round.sent_bytes += bytes;
        self.in_flight_bytes += bytes;
    }

    fn on_end_acks(&mut self, _: Instant, in_flight_bytes: u64, _: bool, _: Option<u64>) {
        self.in_flight_bytes = in_flight_bytes;
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, _: u64, _: bool, rtt: &RttEstimator) {
        self.round_trip_time = rtt.get();
        if Some(sent) > self.round.started_at {
            // The limit also grows on an idle connection, which must be ready for the next block.
            if self.round.lost_bytes <= PACKET_BYTES {
                let increase = (self.limit_bytes / 8).max(2 * PACKET_BYTES);
                self.limit_bytes = self.limit_bytes.saturating_add(increase);
            }
            self.start_round(now);
        }
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent: Instant,
        is_persistent: bool,
        lost_bytes: u64,
    ) {
        if Some(sent) <= self.reduced_at && !is_persistent {
            return;
        }
        self.round.lost_bytes += lost_bytes;
        let flight_bytes = self.round.sent_bytes.max(self.round.previous_sent_bytes);
        let tolerated_bytes = TOLERATED_LOSS_BYTES.max(flight_bytes * TOLERATED_LOSS_PERCENT / 100);
        if is_persistent {
            self.limit_bytes = MIN_WINDOW_BYTES;
        } else if self.round.lost_bytes > tolerated_bytes {
            self.limit_bytes = self.get_max_in_flight_bytes().min(2 * flight_bytes) * 6 / 10;
        } else {
            return;
        }
        self.reduced_at = Some(now);
        self.start_round(now);
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        let max_bytes = self.get_max_in_flight_bytes();
        let has_room = self.in_flight_bytes + PACKET_BYTES < max_bytes;
        match has_room && self.get_link_window() <= self.limit_bytes {
            true => UNPACED_WINDOW_BYTES,
            false => max_bytes,
        }
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        Self::new(self.link_bytes_per_s).get_max_in_flight_bytes()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for LossTolerantController {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}
