use surge_consensus::{ChainRule, testing::TestNetwork};
use surge_core::TICK_INTERVAL;

use super::*;
use crate::testing::create_effects;

const OWN_STAKE: Coin = 30;
const HOUR_MS: i64 = 3_600_000;

/// A clock whose monotonic time is true time plus the offset that its wall clock had at the start.
struct Fixture {
    clock: Clock,
    own_stake: Option<Coin>,
    effects: Effects,
    true_time: Timestamp,
    start_offset_ms: i64,
    /// The true age of the chain's tip.
    tip_age_ms: i64,
    /// The true time from which no pool forges.
    halt_time: Timestamp,
    total_stake: Coin,
    /// The start of the justified round.
    justified_time: Timestamp,
    /// The weight and the clock offset in milliseconds of each peer.
    peers: Vec<(PeerWeight, i64)>,
    /// The peer that answers with [`ClockMessage::SuspectReport`].
    suspect_peer: Option<PeerId>,
    is_restart_requested: bool,
}

fn shift_time(time: Timestamp, offset_ms: i64) -> Timestamp {
    Timestamp(time.0.saturating_add_signed(offset_ms * 1_000))
}

fn create_weight(stake: Coin, is_sampled: bool) -> PeerWeight {
    PeerWeight {
        stake,
        is_sampled,
        is_dialed: is_sampled,
    }
}

impl Fixture {
    /// Each peer has a stake, whether it was sampled, and a clock offset.
    fn new(start_offset_ms: i64, peers: &[(Coin, bool, i64)]) -> Self {
        let true_time = Timestamp::from_secs(1_800_000_000);
        let now = shift_time(true_time, start_offset_ms);
        let config = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |_| {}).config;
        let (mut clock, mut effects) = (Clock::new(now), create_effects(&config, now, [0; 32]));
        for index in 0..peers.len() {
            clock.add_peer(&mut effects, PeerId(index as u64));
        }
        let peers = peers
            .iter()
            .map(|&(stake, is_sampled, offset_ms)| (create_weight(stake, is_sampled), offset_ms));
        Self {
            clock,
            own_stake: Some(OWN_STAKE),
            effects,
            true_time,
            start_offset_ms,
            tip_age_ms: 0,
            halt_time: Timestamp(u64::MAX),
            total_stake: 100,
            justified_time: Timestamp::default(),
            peers: peers.collect(),
            suspect_peer: None,
            is_restart_requested: false,
        }
    }

    /// Runs with a wall clock that is `offset_ms` off, and returns the final offset of the protocol's time.
    fn run_for(&mut self, duration_s: u64, offset_ms: i64) -> i64 {
        let end = self.true_time + Duration::from_secs(duration_s);
        while self.true_time < end {
            self.true_time += TICK_INTERVAL;
            let now = self
                .clock
                .advance_time(shift_time(self.true_time, self.start_offset_ms));
            assert!(now > self.effects.now);
            self.effects.now = now;
            self.clock
                .set_wall_time(shift_time(self.true_time, offset_ms));
            while let Some(output) = self.effects.poll_output() {
                if let Output::Send { peer, .. } = output {
                    let time = shift_time(self.true_time, self.peers[peer.0 as usize].1);
                    let report = match self.suspect_peer == Some(peer) {
                        true => ClockMessage::SuspectReport(time),
                        false => ClockMessage::Report(time),
                    };
                    self.clock.handle_message(&mut self.effects, peer, report);
                } else {
                    self.is_restart_requested |= matches!(output, Output::Restart);
                }
            }
            let chain = StalledChain {
                tip_time: shift_time(self.true_time.min(self.halt_time), -self.tip_age_ms),
                total_stake: self.total_stake,
                pool_stake: OWN_STAKE,
            };
            let stalled_chain = (now > chain.tip_time + Duration::from_secs(60)).then_some(chain);
            self.clock
                .handle_tick(&mut self.effects, self.own_stake, stalled_chain, |peer| {
                    self.peers[peer.0 as usize].0
                });
            self.clock.update_lateness(
                self.justified_time,
                OWN_STAKE > self.total_stake / 2,
                |peer| self.peers[peer.0 as usize].0,
            );
        }
        (subtract_times(self.effects.now, self.true_time) / 1_000) as i64
    }
}

#[test]
fn excursion_in_either_direction_stops_signing_but_not_the_time() {
    for peers in [&[][..], &[(35, true, 0), (35, false, 0)]] {
        for offset_ms in [HOUR_MS, -HOUR_MS, 3_000] {
            let mut fixture = Fixture::new(0, peers);
            assert_eq!(fixture.run_for(25, offset_ms), 0);
            assert!(fixture.clock.find_problem().is_some());
            assert_eq!(fixture.run_for(1, 0), 0);
            assert_eq!(fixture.clock.find_problem(), None);
            assert!(!fixture.is_restart_requested);
        }
    }
}

#[test]
fn small_adjustments_are_followed() {
    let mut fixture = Fixture::new(0, &[(70, true, 0)]);
    for offset_ms in [500, 0, -500] {
        assert_eq!(fixture.run_for(1, offset_ms), offset_ms);
        assert_eq!(fixture.clock.find_problem(), None);
    }
}

#[test]
fn node_that_starts_with_a_wrong_clock_recovers_after_the_correction() {
    for offset_ms in [-HOUR_MS, 10_000, HOUR_MS] {
        let mut fixture = Fixture::new(offset_ms, &[(35, true, 0), (35, false, 0)]);
        fixture.run_for(1, offset_ms);
        assert_eq!(
            fixture.clock.find_problem(),
            Some(Problem::ClockDisagreement)
        );
        let has_recovered = fixture.run_for(15, 0) == 0;
        assert_eq!(has_recovered, offset_ms != HOUR_MS);
        assert_eq!(fixture.clock.find_problem().is_none(), has_recovered);
        assert_eq!(fixture.is_restart_requested, !has_recovered);
    }
}

#[test]
fn lasting_step_is_accepted_only_if_no_pool_disagrees() {
    assert_eq!(
        Fixture::new(0, &[(0, false, 0)]).run_for(61, HOUR_MS),
        HOUR_MS
    );
    assert_eq!(Fixture::new(0, &[(1, false, 0)]).run_for(600, HOUR_MS), 0);
}

#[test]
fn wrong_reports_do_not_stop_a_node_that_is_not_eclipsed() {
    for peers in [
        [(0, true, HOUR_MS), (0, false, HOUR_MS)],
        [(1_000, false, HOUR_MS), (1, true, 0)],
    ] {
        let mut fixture = Fixture::new(0, &peers);
        assert_eq!(fixture.run_for(10, 0), 0);
        assert_eq!(fixture.clock.find_problem(), None);
    }
}

#[test]
fn delayed_report_is_no_disagreement() {
    let mut fixture = Fixture::new(0, &[(70, true, -20_000)]);
    fixture.true_time += Duration::from_secs(20);
    fixture.clock.query_at = Timestamp(u64::MAX);
    fixture.run_for(1, 0);
    assert!(fixture.clock.peers[&PeerId(0)].offset_range_us.is_some());
    assert_eq!(fixture.clock.find_problem(), None);
}

#[test]
fn peer_lead_needs_over_a_tenth_of_the_stake() {
    for (leading_stake, expected_ms) in [(10, 0), (11, 900)] {
        let mut fixture = Fixture::new(
            0,
            &[(leading_stake, true, 900), (60, true, 0), (30, true, -900)],
        );
        fixture.run_for(5, 0);
        let lead = fixture.clock.get_peer_lead();
        assert!(lead.abs_diff(Duration::from_millis(expected_ms)) <= TICK_INTERVAL);
    }
}

#[test]
fn step_is_reported_to_peers_only_once_it_has_lasted_as_long_as_its_size() {
    let mut fixture = Fixture::new(0, &[(70, true, 0)]);
    for (duration_s, expected_offset_ms) in [(99, 0), (2, 100_000)] {
        fixture.run_for(duration_s, 100_000);
        let (clock, effects) = (&mut fixture.clock, &mut fixture.effects);
        clock.handle_message(effects, PeerId(0), ClockMessage::Query);
        let expected = shift_time(fixture.true_time, expected_offset_ms);
        let expected_report = match expected_offset_ms {
            0 => ClockMessage::SuspectReport(expected),
            _ => ClockMessage::Report(expected),
        };
        assert!(matches!(
            std::iter::from_fn(|| effects.poll_output()).last(),
            Some(Output::Send { message: crate::Message::Clock(report), .. }) if report == expected_report
        ));
    }
}

#[test]
fn end_of_an_accepted_forward_step_is_accepted_at_once() {
    let mut fixture = Fixture::new(0, &[]);
    assert_eq!(fixture.run_for(61, 10_000), 10_000);
    assert_eq!(fixture.run_for(15, 0), 0);
    assert_eq!(fixture.clock.find_problem(), None);
}

#[test]
fn relays_outvote_the_wrong_clock_of_their_producer() {
    // Relays share the stake of their producer.
    let mut fixture = Fixture::new(24 * HOUR_MS, &[(OWN_STAKE / 2, true, 0); 2]);
    fixture.own_stake = None;
    fixture.run_for(20, 24 * HOUR_MS);
    assert_eq!(
        fixture.clock.find_problem(),
        Some(Problem::ClockDisagreement),
        "the producer ignores the clocks of its relays"
    );
}

#[test]
fn one_sampled_peer_does_not_outvote_a_majority() {
    let mut fixture = Fixture::new(0, &[(40, true, 5_000), (30, false, 0)]);
    fixture.run_for(20, 0);
    assert_eq!(fixture.clock.find_problem(), None);
}

#[test]
fn a_relay_of_several_pools_has_one_vote() {
    let mut fixture = Fixture::new(0, &[(20, false, 5_000), (10, false, 0)]);
    fixture.own_stake = None;
    fixture.run_for(20, 0);
    assert_eq!(fixture.clock.find_problem(), None);
}

#[test]
fn peer_with_little_stake_does_not_confirm_a_wrong_step() {
    let mut fixture = Fixture::new(0, &[(1, false, HOUR_MS)]);
    assert_eq!(
        fixture.run_for(10, HOUR_MS),
        0,
        "an unsampled peer with 1% of the stake confirmed the step"
    );
}

#[test]
fn minority_pool_with_more_stake_than_all_its_peers_yields_to_the_sampled_ones() {
    for (is_sampled, expected) in [(true, Some(Problem::ClockDisagreement)), (false, None)] {
        let mut fixture = Fixture::new(HOUR_MS, &[(2, is_sampled, 0), (2, false, 0)]);
        fixture.run_for(1, HOUR_MS);
        assert_eq!(fixture.clock.find_problem(), expected);
    }
}

#[test]
fn producer_that_shares_a_wrong_clock_with_one_of_two_relays_does_not_sign() {
    let mut fixture = Fixture::new(24 * HOUR_MS, &[(15, false, 24 * HOUR_MS), (15, false, 0)]);
    fixture.own_stake = None;
    fixture.run_for(20, 24 * HOUR_MS);
    assert!(
        fixture.clock.find_problem().is_some(),
        "the producer signs with a wrong clock"
    );
}

#[test]
fn late_clock_of_one_of_two_relays_needs_a_chain_that_ends_at_its_time() {
    for (tip_age_ms, relay_offset_ms) in [(0, -HOUR_MS), (HOUR_MS, -5_000), (HOUR_MS, -2 * HOUR_MS)]
    {
        let mut fixture = Fixture::new(0, &[(15, false, relay_offset_ms), (15, false, 0)]);
        (fixture.own_stake, fixture.tip_age_ms) = (None, tip_age_ms);
        fixture.run_for(20, 0);
        assert_eq!(fixture.clock.find_problem(), None);
    }
}

#[test]
fn half_of_the_stake_resumes_a_stalled_chain_whatever_a_sampled_peer_reports() {
    let mut fixture = Fixture::new(0, &[(40, true, -HOUR_MS), (20, false, 0)]);
    fixture.tip_age_ms = HOUR_MS;
    fixture.run_for(20, 0);
    assert_eq!(fixture.clock.find_problem(), None);
}

#[test]
fn majority_pool_behind_relays_resumes_a_stalled_chain_despite_one_stale_relay() {
    let mut fixture = Fixture::new(0, &[(15, false, -HOUR_MS), (15, false, 0)]);
    (fixture.own_stake, fixture.total_stake, fixture.tip_age_ms) = (None, 40, HOUR_MS);
    fixture.run_for(20, 0);
    assert_eq!(fixture.clock.find_problem(), None);
}

#[test]
fn unsampled_peers_with_much_stake_stop_a_larger_pool_and_confirm_its_correction() {
    let peers = [(14, false, 0); 2];
    let mut fixture = Fixture::new(HOUR_MS, &peers);
    fixture.run_for(5, HOUR_MS);
    assert_eq!(
        fixture.clock.find_problem(),
        Some(Problem::ClockDisagreement)
    );
    assert_eq!(Fixture::new(-HOUR_MS, &peers).run_for(5, 0), 0);
}

#[test]
fn partition_does_not_let_a_producer_sign_with_a_wrong_clock_that_one_relay_shares() {
    let mut fixture = Fixture::new(HOUR_MS, &[(15, false, HOUR_MS), (15, false, 0)]);
    (fixture.own_stake, fixture.halt_time) = (None, fixture.true_time);
    fixture.run_for(75, HOUR_MS);
    assert_eq!(
        fixture.clock.find_problem(),
        Some(Problem::ClockDisagreement)
    );
}

#[test]
fn chain_that_has_grown_on_the_clock_of_a_relay_stops_the_producer_through_a_long_gap() {
    let mut fixture = Fixture::new(HOUR_MS, &[(15, false, HOUR_MS), (15, false, 0)]);
    fixture.own_stake = None;
    fixture.halt_time = fixture.true_time + Duration::from_secs(300);
    for _ in 0..59 {
        fixture.run_for(10, HOUR_MS);
        assert_eq!(
            fixture.clock.find_problem(),
            Some(Problem::ClockDisagreement)
        );
    }
}

#[test]
fn pool_whose_clock_no_peer_shares_does_not_sign_although_the_chain_has_halted() {
    let mut fixture = Fixture::new(HOUR_MS, &[(2, true, 0); 2]);
    fixture.halt_time = fixture.true_time;
    fixture.run_for(600, HOUR_MS);
    assert_eq!(
        fixture.clock.find_problem(),
        Some(Problem::ClockDisagreement)
    );
}

#[test]
fn queries_of_one_peer_have_a_rate_limit_and_the_last_one_is_answered() {
    let mut fixture = Fixture::new(0, &[(70, true, 0)]);
    let (clock, effects) = (&mut fixture.clock, &mut fixture.effects);
    let count_reports = |effects: &mut Effects| {
        let outputs = std::iter::from_fn(|| effects.poll_output());
        let is_report = |output: &Output| {
            matches!(
                output,
                Output::Send {
                    message: crate::Message::Clock(ClockMessage::Report(_)),
                    ..
                }
            )
        };
        outputs.filter(is_report).count()
    };
    for _ in 0..10_000 {
        clock.handle_message(effects, PeerId(0), ClockMessage::Query);
    }
    assert_eq!(count_reports(effects) as u64, BURST_REPORT_COUNT);
    for (time_s, expected_count) in [(1, 1), (2, 0)] {
        clock.advance_time(fixture.true_time + Duration::from_secs(time_s));
        clock.handle_tick(effects, None, None, |_| fixture.peers[0].0);
        assert_eq!(count_reports(effects), expected_count);
    }
}

#[test]
fn report_of_the_accepted_time_refutes_a_forward_step() {
    let mut fixture = Fixture::new(0, &[(70, true, 0)]);
    fixture.run_for(5, 0);
    fixture.run_for(5, 40_000);
    assert_eq!(fixture.clock.unrefuted_step.as_secs(), 0);
}

/// Returns a fixture with a correct clock that has received a certificate of a clock 40 s ahead.
fn receive_early_certificate(peers: &[(Coin, bool, i64)]) -> Fixture {
    let mut fixture = Fixture::new(0, peers);
    fixture.run_for(1, 0);
    fixture.justified_time = shift_time(fixture.true_time, 40_500);
    fixture.run_for(1, 0);
    assert_eq!(fixture.clock.get_certified_lead().as_secs(), 40);
    fixture
}

#[test]
fn early_certificate_ages_the_evidence_until_most_peers_refute_it() {
    for (peers, expected_lead_s) in [
        (&[][..], 40),
        (&[(0, true, 40_000), (0, false, 0), (0, false, 0)], 40),
        (&[(20, false, 40_000), (1, true, 0), (1, true, 0)], 40),
        (&[(20, false, 0), (1, true, 40_000)], 0),
        (&[(0, true, 0), (0, false, 40_000)], 0),
        (&[(0, false, 0)], 0),
    ] {
        let mut fixture = receive_early_certificate(peers);
        fixture.run_for(10, 0);
        let lead = fixture.clock.get_certified_lead();
        assert_eq!(lead.as_secs(), expected_lead_s, "peers = {peers:?}");
    }
}

#[test]
fn early_certificate_does_not_age_the_evidence_of_a_majority_pool() {
    let mut fixture = receive_early_certificate(&[(0, true, 40_000)]);
    fixture.total_stake = OWN_STAKE;
    fixture.run_for(1, 0);
    assert_eq!(fixture.clock.get_suspected_lag(), Duration::ZERO);
}

#[test]
fn correction_of_a_clock_that_was_ahead_does_not_age_the_evidence() {
    let mut fixture = Fixture::new(40_000, &[]);
    fixture.run_for(1, 40_000);
    fixture.justified_time = fixture.true_time;
    assert_eq!(fixture.run_for(120, 0), 0);
    assert_eq!(fixture.clock.get_suspected_lag(), Duration::ZERO);
}

#[test]
fn node_that_later_clocks_outvote_reports_its_time_as_suspect() {
    for (peer_offset_ms, expected) in [(40_000, true), (0, false), (-40_000, false)] {
        let mut fixture = Fixture::new(0, &[(70, true, peer_offset_ms)]);
        fixture.run_for(5, 0);
        assert_eq!(fixture.clock.is_time_suspect(), expected);
    }
}

#[test]
fn lead_of_all_dialed_and_staked_peers_ages_the_evidence() {
    for (peers, total_stake, expected_lag_s) in [
        (&[(0, true, 40_500), (0, false, 0)][..], 100, 40),
        (&[(1, false, 40_500), (0, true, HOUR_MS)], 100, 40),
        (&[(1, false, 40_500), (0, true, 0)], 100, 0),
        (&[(1, false, 0), (0, true, 40_500)], 100, 0),
        (&[(0, false, 40_500)], 100, 0),
        (&[(0, true, 40_500)], OWN_STAKE, 0),
    ] {
        let mut fixture = Fixture::new(0, peers);
        fixture.total_stake = total_stake;
        fixture.run_for(5, 0);
        assert_eq!(fixture.clock.find_problem(), None);
        let lag = fixture.clock.get_suspected_lag();
        assert_eq!(lag.as_secs(), expected_lag_s, "peers = {peers:?}");
        assert_eq!(fixture.clock.is_time_suspect(), expected_lag_s > 0);
    }
}

/// Returns the suspected lag of a node whose clock has `offset_ms`. It dials a relay with the same offset,
/// whose only upstream node is 45 s ahead of both. If `dials_upstream`, it dials that node too.
fn measure_lag_behind_relay(offset_ms: i64, dials_upstream: bool) -> Duration {
    let upstream = (0, true, offset_ms + 45_500);
    let mut relay = Fixture::new(offset_ms, &[upstream]);
    relay.run_for(5, offset_ms);
    let mut peers = vec![(0, true, offset_ms)];
    peers.extend(dials_upstream.then_some(upstream));
    let mut gateway = Fixture::new(offset_ms, &peers);
    gateway.suspect_peer = relay.clock.is_time_suspect().then_some(PeerId(0));
    gateway.run_for(5, offset_ms);
    gateway.clock.get_suspected_lag()
}

#[test]
fn one_fast_clock_does_not_age_the_evidence_of_a_node_with_a_correct_relay() {
    for dials_upstream in [true, false] {
        assert_eq!(measure_lag_behind_relay(0, dials_upstream), Duration::ZERO);
    }
}

/// Returns the suspected lag of a node with two relays after a network-wide correction of clocks that were
/// 20 s ahead. The second relay's clock then has `relay_offset_ms`.
fn measure_lag_after_correction(relay_offset_ms: i64) -> Duration {
    let mut fixture = Fixture::new(20_000, &[(0, true, 20_000); 2]);
    fixture.run_for(1, 20_000);
    fixture.justified_time = shift_time(fixture.true_time, 20_000);
    fixture.run_for(1, 20_000);
    (fixture.peers[0].1, fixture.peers[1].1) = (0, relay_offset_ms);
    for _ in 0..30 {
        fixture.justified_time = fixture.true_time;
        fixture.run_for(10, 0);
    }
    fixture.clock.get_suspected_lag()
}

#[test]
fn correction_of_both_relays_discards_the_certified_offset() {
    assert_eq!(measure_lag_after_correction(0), Duration::ZERO);
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "a clock that is 45 s late does not age the evidence")]
    fn late_node_with_a_late_relay_and_a_correct_one_ages_the_evidence() {
        assert_eq!(
            measure_lag_behind_relay(-45_500, true).as_secs(),
            45,
            "a clock that is 45 s late does not age the evidence"
        );
    }

    #[test]
    #[should_panic(expected = "a correct clock ages the evidence")]
    fn one_uncorrected_relay_of_two_does_not_age_the_evidence() {
        assert_eq!(
            measure_lag_after_correction(20_000),
            Duration::ZERO,
            "a correct clock ages the evidence"
        );
    }

    #[test]
    #[should_panic(expected = "a correct clock ages the evidence")]
    fn fast_clock_of_the_only_relay_does_not_age_the_evidence() {
        let mut fixture = Fixture::new(0, &[(0, true, 20_000)]);
        fixture.run_for(5, 0);
        assert_eq!(
            fixture.clock.get_suspected_lag(),
            Duration::ZERO,
            "a correct clock ages the evidence"
        );
    }

    #[test]
    #[should_panic(expected = "a pool with a correct clock cannot sign")]
    fn peer_with_the_time_of_the_last_block_only_delays_a_pool_after_an_outage() {
        for own_stake in [None, Some(OWN_STAKE)] {
            let mut fixture = Fixture::new(0, &[(30, false, -HOUR_MS), (15, false, 0)]);
            (fixture.own_stake, fixture.tip_age_ms) = (own_stake, HOUR_MS);
            fixture.halt_time = fixture.true_time;
            fixture.run_for(61, 0);
            assert_eq!(
                fixture.clock.find_problem(),
                None,
                "a pool with a correct clock cannot sign"
            );
        }
    }
}
