//! The protocol's time: monotonic time that follows the wall clock only where that is safe.
//!
//! Timers and slots read one time, which never decreases. It tracks small adjustments of the wall
//! clock. It ignores a step until the peers' clocks confirm it, so a brief excursion neither fires
//! timers nor makes a pool sign for a future slot. Peers can confirm the local wall clock, but
//! never set the time.
//!
//! A step of over 1 s takes effect once the pools among the peers have that time and hold a tenth
//! of their stake or include one that was drawn by stake; or after a minute if none disagrees; or
//! once it has lasted as long as its own size. Until then the node signs nothing.
//!
//! It also signs nothing while most of its peers' stake, and every peer that it drew by stake, is
//! over 1 s off. A pool's own stake counts for its clock, except behind relays, where it yields to
//! a majority of them. If its newest block seems 24 block intervals old, and a relay or a peer that
//! it drew by stake has about that block's time, a tie among its peers stops it too. Any peer
//! suffices if over a quarter of all stake disagrees. That does not apply if the pool and the
//! agreeing pools among its peers hold half of all stake.

mod lateness;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use minicbor::{CborLen, Decode, Encode};
use surge_consensus::Timestamp;
use surge_core::{PeerId, Priority, Problem, TokenBucket, VersionedMessage};
use surge_ledger::Coin;

use self::lateness::CertifiedOffset;
use crate::{Effects, Notification, Output, peers::PeerWeight};

/// Clocks that differ by more cannot agree on whether an announcement was on time.
const MAX_OFFSET_US: i128 = 1_000_000;
const QUERY_INTERVAL: Duration = Duration::from_secs(4);
/// Limits the reports to one peer. A correct peer needs one per connection and [`QUERY_INTERVAL`].
const REPORTS_PER_S: u64 = 1;
const BURST_REPORT_COUNT: u64 = 4;
/// A step is accepted after this long if no peer with stake has reported its clock.
const UNCONFIRMED_STEP_DELAY: Duration = Duration::from_secs(60);
/// The time cannot go back, so it runs this many times slower until the wall clock has caught up.
const SLOWDOWN_FACTOR: i128 = 8;
/// A longer accepted step back restarts the state machine instead.
const MAX_SLOWDOWN_US: i128 = 45_000_000;

/// Measures a peer's wall clock. A report omits a step that its sender has not accepted, so nodes
/// with one faulty time server do not confirm each other's step.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub enum ClockMessage {
    #[n(0)]
    Query,
    #[n(1)]
    Report(#[n(0)] Timestamp),
    /// Replaces [`Self::Report`] while its sender suspects that the reported time is late.
    #[n(2)]
    SuspectReport(#[n(0)] Timestamp),
}

impl VersionedMessage for ClockMessage {}

#[derive(Debug)]
struct PeerClock {
    /// The monotonic time of the unanswered query.
    queried_at: Option<Timestamp>,
    /// Contains the peer's offset however long the query and the report were delayed.
    offset_range_us: Option<RangeInclusive<i128>>,
    /// The monotonic time of the query that `offset_range_us` answers.
    answered_query_time: Timestamp,
    /// Whether that answer was a [`ClockMessage::SuspectReport`].
    is_suspect: bool,
    report_allowance: TokenBucket,
    /// A query above the rate limit is answered later, because a peer never repeats one.
    is_report_due: bool,
}

impl PeerClock {
    fn send_due_report(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        monotonic_time: Timestamp,
        reported_time: Timestamp,
        is_suspect: bool,
    ) {
        if self.is_report_due && self.report_allowance.try_take(monotonic_time, 1) {
            self.is_report_due = false;
            let report = match is_suspect {
                true => ClockMessage::SuspectReport(reported_time),
                false => ClockMessage::Report(reported_time),
            };
            effects.send(peer, Priority::Control, report);
        }
    }

    /// Returns whether the answer to a query since `min_query_time` rules out an offset above
    /// `max_offset_us`.
    fn is_refuting(&self, min_query_time: Timestamp, max_offset_us: i128) -> bool {
        !self.is_suspect
            && self.answered_query_time >= min_query_time
            && (self.offset_range_us.as_ref()).is_some_and(|range| *range.end() <= max_offset_us)
    }
}

/// How the peers' clocks compare with the local wall clock.
#[derive(Debug, Default)]
struct Comparison {
    agreeing_stake: Coin,
    disagreeing_stake: Coin,
    /// Whether a peer that was drawn by stake agrees.
    has_sampled_agreement: bool,
}

/// A selected chain whose tip is much older than the protocol's time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StalledChain {
    pub tip_time: Timestamp,
    pub total_stake: Coin,
    /// The stake of this node's pool, also behind relays.
    pub pool_stake: Coin,
}

impl StalledChain {
    /// The least age of the tip, in mean block intervals.
    pub const MIN_INTERVAL_COUNT: u64 = 24;
}

/// Every offset is relative to monotonic time.
#[derive(Debug)]
pub(crate) struct Clock {
    monotonic_time: Timestamp,
    offset_us: i128,
    /// The offset that `offset_us` approaches.
    accepted_offset_us: i128,
    wall_offset_us: i128,
    /// When the wall clock left `accepted_offset_us`.
    stepped_at: Option<Timestamp>,
    /// The monotonic time of the wall clock's latest forward step.
    forward_step_time: Timestamp,
    unrefuted_step: Duration,
    /// The offset before the last step. A return to it is accepted at once, so it is kept only if
    /// that cannot cause signatures for a distant future.
    original_offset_us: Option<i128>,
    peers: BTreeMap<PeerId, PeerClock>,
    query_at: Timestamp,
    is_outvoted: bool,
    /// The offset that the clocks of over a tenth of the peers' stake reach.
    leading_offset_us: Option<i128>,
    have_reports_changed: bool,
    certified: CertifiedOffset,
    /// The offset that the clocks of all dialed peers and all peers with stake reach, if it is later.
    unanimous_offset_us: Option<i128>,
}

impl Clock {
    /// `now` is both the monotonic time and the wall clock.
    pub fn new(now: Timestamp) -> Self {
        Self {
            monotonic_time: now,
            offset_us: 0,
            accepted_offset_us: 0,
            wall_offset_us: 0,
            stepped_at: None,
            forward_step_time: now,
            unrefuted_step: Duration::ZERO,
            original_offset_us: None,
            peers: BTreeMap::new(),
            query_at: now,
            is_outvoted: false,
            leading_offset_us: None,
            have_reports_changed: false,
            certified: CertifiedOffset::default(),
            unanimous_offset_us: None,
        }
    }

    /// Returns the protocol's time at `monotonic_time`.
    pub fn advance_time(&mut self, monotonic_time: Timestamp) -> Timestamp {
        let elapsed_us = subtract_times(monotonic_time, self.monotonic_time).max(0);
        self.monotonic_time = self.monotonic_time.max(monotonic_time);
        let min_offset_us = self.offset_us - elapsed_us + elapsed_us / SLOWDOWN_FACTOR;
        self.offset_us = self.accepted_offset_us.max(min_offset_us);
        self.apply_offset(self.offset_us)
    }

    pub fn set_wall_time(&mut self, wall_time: Timestamp) {
        let wall_offset_us = subtract_times(wall_time, self.monotonic_time);
        if wall_offset_us - self.wall_offset_us > MAX_OFFSET_US {
            self.forward_step_time = self.monotonic_time;
            self.query_at = self.monotonic_time;
        }
        self.wall_offset_us = wall_offset_us;
        if (self.wall_offset_us - self.accepted_offset_us).abs() <= MAX_OFFSET_US {
            self.accept_wall_clock();
        } else {
            self.stepped_at.get_or_insert(self.monotonic_time);
        }
    }

    pub fn add_peer(&mut self, effects: &mut Effects, peer: PeerId) {
        let clock = PeerClock {
            queried_at: Some(self.monotonic_time),
            offset_range_us: None,
            answered_query_time: Timestamp::default(),
            is_suspect: false,
            report_allowance: TokenBucket::new(REPORTS_PER_S, BURST_REPORT_COUNT),
            is_report_due: false,
        };
        self.peers.insert(peer, clock);
        effects.send(peer, Priority::Control, ClockMessage::Query);
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.peers.remove(&peer);
        self.have_reports_changed = true;
    }

    pub fn handle_message(&mut self, effects: &mut Effects, peer: PeerId, message: ClockMessage) {
        match message {
            ClockMessage::Query => {
                let reported_time = self.apply_offset(self.accepted_offset_us);
                let (now, is_suspect) = (self.monotonic_time, self.is_time_suspect());
                if let Some(clock) = self.peers.get_mut(&peer) {
                    clock.is_report_due = true;
                    clock.send_due_report(effects, peer, now, reported_time, is_suspect);
                }
            }
            ClockMessage::Report(time) | ClockMessage::SuspectReport(time) => {
                if let Some(clock) = self.peers.get_mut(&peer)
                    && let Some(queried_at) = clock.queried_at.take()
                {
                    let min_offset_us = subtract_times(time, self.monotonic_time);
                    clock.offset_range_us = Some(min_offset_us..=subtract_times(time, queried_at));
                    clock.answered_query_time = queried_at;
                    clock.is_suspect = matches!(message, ClockMessage::SuspectReport(_));
                    self.have_reports_changed = true;
                }
            }
        }
    }

    /// `own_stake` is `None` behind relays. The local clock then has no vote, and each relay has one,
    /// however many other pools advertise it.
    pub fn handle_tick(
        &mut self,
        effects: &mut Effects,
        own_stake: Option<Coin>,
        stalled_chain: Option<StalledChain>,
        get_weight: impl Fn(PeerId) -> PeerWeight,
    ) {
        let is_behind_relays = own_stake.is_none();
        let max_stake = own_stake.map_or(1, |_| Coin::MAX);
        let own_stake = own_stake.unwrap_or(0);
        let get_weight = |peer| {
            let weight = get_weight(peer);
            PeerWeight {
                stake: weight.stake.min(max_stake),
                ..weight
            }
        };
        let now = self.monotonic_time;
        let reported_time = self.apply_offset(self.accepted_offset_us);
        let is_suspect = self.is_time_suspect();
        for (&peer, clock) in &mut self.peers {
            clock.send_due_report(effects, peer, now, reported_time, is_suspect);
        }
        if self.query_at <= now {
            self.query_at = now + QUERY_INTERVAL;
            effects.notify(Notification::ClockCompared {
                offset_us: self.compute_median_offset_us(),
            });
            for (&peer, clock) in &mut self.peers {
                if clock.queried_at.is_none() {
                    clock.queried_at = Some(now);
                    effects.send(peer, Priority::Control, ClockMessage::Query);
                }
            }
        }
        if std::mem::take(&mut self.have_reports_changed) {
            self.leading_offset_us = self.find_leading_offset_us(get_weight);
        }
        self.unrefuted_step = self.measure_unrefuted_step(get_weight);
        let comparison = self.compare_clocks(get_weight);
        // Stake alone does not suffice, because a large pool can connect to every node.
        self.is_outvoted = !comparison.has_sampled_agreement
            && comparison.disagreeing_stake > comparison.agreeing_stake.saturating_add(own_stake);
        // A signature for a distant future stops the pool until then, so a tie suffices to prevent
        // one. Reports alone cannot cause that, because any recent block refutes them.
        self.is_outvoted |= stalled_chain.is_some_and(|chain| {
            comparison.disagreeing_stake >= comparison.agreeing_stake
                && comparison.agreeing_stake.saturating_add(chain.pool_stake)
                    < chain.total_stake / 2
                && self
                    .iter_peers_near(chain.tip_time)
                    .map(get_weight)
                    .any(|weight| {
                        is_behind_relays
                            || (weight.is_sampled
                                || comparison.disagreeing_stake > chain.total_stake / 4)
                                && !comparison.has_sampled_agreement
                    })
        });
        let Some(stepped_at) = self.stepped_at else {
            return;
        };
        // A step that has lasted as long as its size cannot cause a longer halt by being accepted.
        let step_us = (self.wall_offset_us - self.accepted_offset_us).abs();
        let has_lasted = stepped_at + UNCONFIRMED_STEP_DELAY <= now
            && (comparison.disagreeing_stake == 0 || subtract_times(now, stepped_at) >= step_us);
        let is_confirmed = comparison.agreeing_stake > comparison.disagreeing_stake
            && (comparison.has_sampled_agreement || comparison.agreeing_stake >= own_stake / 10);
        let is_return = self
            .original_offset_us
            .is_some_and(|offset_us| (self.wall_offset_us - offset_us).abs() <= MAX_OFFSET_US);
        if is_confirmed || is_return || has_lasted {
            self.original_offset_us = Some(self.accepted_offset_us).filter(|&offset_us| {
                offset_us - self.wall_offset_us < UNCONFIRMED_STEP_DELAY.as_micros() as i128
            });
            self.accept_wall_clock();
            if self.offset_us - self.accepted_offset_us > MAX_SLOWDOWN_US {
                effects.emit(Output::Restart);
            }
        }
    }

    /// Returns why the time cannot be trusted, if so.
    pub fn find_problem(&self) -> Option<Problem> {
        if self.is_outvoted {
            Some(Problem::ClockDisagreement)
        } else {
            let difference_us = self.wall_offset_us - self.offset_us;
            (difference_us.abs() > MAX_OFFSET_US).then_some(Problem::ClockStep)
        }
    }

    pub fn get_monotonic_time(&self) -> Timestamp {
        self.monotonic_time
    }

    /// Returns the latest time that the clock of any peer has reached.
    pub fn find_latest_peer_time(&self) -> Option<Timestamp> {
        let ranges = self.peers.values().flat_map(|clock| &clock.offset_range_us);
        ranges.map(|range| self.apply_offset(*range.start())).max()
    }

    /// Returns how far the protocol's time is behind the clocks of its peers or of the voters, or behind
    /// a wall clock whose forward step the peers have not refuted.
    pub fn get_suspected_lag(&self) -> Duration {
        (self.unrefuted_step)
            .max(self.get_reported_lag())
            .max(self.get_certified_lead())
    }

    /// Returns how far the protocol's time is behind the clocks of peers that outvote it or are unanimous.
    fn get_reported_lag(&self) -> Duration {
        let unanimous_lead = self.measure_lead(self.unanimous_offset_us);
        match self.is_outvoted {
            true => self.get_peer_lead().max(unanimous_lead),
            false => unanimous_lead,
        }
    }

    /// Returns how far the clocks of over a tenth of the peers' stake are ahead of the protocol's time.
    pub fn get_peer_lead(&self) -> Duration {
        self.measure_lead(self.leading_offset_us)
    }

    /// Returns how far a clock with `offset_us` is ahead of the protocol's time.
    fn measure_lead(&self, offset_us: Option<i128>) -> Duration {
        let lead_us =
            offset_us.and_then(|offset_us| u64::try_from(offset_us - self.offset_us).ok());
        Duration::from_micros(lead_us.unwrap_or(0))
    }

    /// Returns how far the protocol's time is ahead of the clocks of nine tenths of the peers' stake.
    pub fn get_own_lead(&self) -> Duration {
        let lead_us = (self.leading_offset_us)
            .and_then(|offset_us| u64::try_from(self.offset_us - offset_us).ok());
        Duration::from_micros(lead_us.unwrap_or(0))
    }

    /// Iterates over the peers whose time is after `tip_time`, and closer to it than to the wall clock.
    fn iter_peers_near(&self, tip_time: Timestamp) -> impl Iterator<Item = PeerId> {
        let tip_offset_us = subtract_times(tip_time, self.monotonic_time);
        let offsets_us = tip_offset_us - MAX_OFFSET_US..tip_offset_us.midpoint(self.wall_offset_us);
        self.peers.iter().filter_map(move |(&peer, clock)| {
            let offset_us = clock.offset_range_us.as_ref()?.end();
            offsets_us.contains(offset_us).then_some(peer)
        })
    }

    /// Returns whether the reported time may be late. It never depends on a peer's suspicion, because
    /// two nodes would otherwise sustain each other's.
    fn is_time_suspect(&self) -> bool {
        self.wall_offset_us > self.accepted_offset_us || !self.get_reported_lag().is_zero()
    }

    /// Returns the size of an unaccepted forward step, which may be a pause that monotonic time omits.
    /// It is zero if most of the peers' stake has reported the accepted time or an earlier one since
    /// the step. A peer that shared the pause has that time too, but reports it as suspect.
    fn measure_unrefuted_step(&self, get_weight: impl Fn(PeerId) -> PeerWeight) -> Duration {
        let Ok(step_us @ 1..) = u64::try_from(self.wall_offset_us - self.accepted_offset_us) else {
            return Duration::ZERO;
        };
        let max_offset_us = self.accepted_offset_us + MAX_OFFSET_US;
        let votes = self.peers.iter().map(|(&peer, clock)| {
            let is_refuting = clock.is_refuting(self.forward_step_time, max_offset_us);
            (is_refuting, get_weight(peer).stake)
        });
        match has_majority(votes) {
            true => Duration::ZERO,
            false => Duration::from_micros(step_us),
        }
    }

    fn find_leading_offset_us(&self, get_weight: impl Fn(PeerId) -> PeerWeight) -> Option<i128> {
        let mut leads = Vec::from_iter(self.peers.iter().filter_map(|(&peer, clock)| {
            let range = clock.offset_range_us.as_ref()?;
            Some((
                range.start().midpoint(*range.end()),
                u128::from(get_weight(peer).stake),
            ))
        }));
        leads.sort_unstable();
        let total_stake: u128 = leads.iter().map(|(_, stake)| stake).sum();
        let mut leading_stake = 0;
        let lead = leads.iter().rfind(|(_, stake)| {
            leading_stake += stake;
            10 * leading_stake > total_stake
        });
        lead.map(|&(offset_us, _)| offset_us)
    }

    fn compute_median_offset_us(&self) -> i64 {
        let ranges = self.peers.values().flat_map(|clock| &clock.offset_range_us);
        let mut offsets = Vec::from_iter(
            ranges.map(|range| self.wall_offset_us - range.start().midpoint(*range.end())),
        );
        offsets.sort_unstable();
        offsets
            .get(offsets.len() / 2)
            .map_or(0, |&offset_us| offset_us as i64)
    }

    fn accept_wall_clock(&mut self) {
        self.accepted_offset_us = self.wall_offset_us;
        self.stepped_at = None;
    }

    fn compare_clocks(&self, get_weight: impl Fn(PeerId) -> PeerWeight) -> Comparison {
        let mut comparison = Comparison::default();
        for (&peer, clock) in &self.peers {
            let weight = get_weight(peer);
            let Some(range) = &clock.offset_range_us else {
                continue;
            };
            let is_agreeing = (range.start() - MAX_OFFSET_US..=range.end() + MAX_OFFSET_US)
                .contains(&self.wall_offset_us);
            comparison.has_sampled_agreement |= is_agreeing && weight.is_sampled;
            let stake = if is_agreeing {
                &mut comparison.agreeing_stake
            } else {
                &mut comparison.disagreeing_stake
            };
            *stake = stake.saturating_add(weight.stake);
        }
        comparison
    }

    fn apply_offset(&self, offset_us: i128) -> Timestamp {
        let time_us = i128::from(self.monotonic_time.0) + offset_us;
        Timestamp(time_us.clamp(0, u64::MAX.into()) as u64)
    }
}

/// Returns whether the `votes` that are `true` have over half of the total weight.
fn has_majority(votes: impl Iterator<Item = (bool, Coin)>) -> bool {
    let signed_weights = votes.map(|(is_in_favor, weight)| match is_in_favor {
        true => i128::from(weight),
        false => -i128::from(weight),
    });
    signed_weights.sum::<i128>() > 0
}

fn subtract_times(minuend: Timestamp, subtrahend: Timestamp) -> i128 {
    i128::from(minuend.0) - i128::from(subtrahend.0)
}
