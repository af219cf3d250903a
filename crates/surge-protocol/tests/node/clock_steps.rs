//! What a node may report after its wall clock has stepped, or has started late.

use std::time::Duration;

use surge_consensus::ChainRule;
use surge_core::{ChainPoint, PeerId, Problem};
use surge_protocol::{Event, Message, chain::ChainMessage, clock::ClockMessage};

use crate::{
    confirmation::create_proof,
    harness::{Harness, create_status},
};

const STEP: Duration = Duration::from_secs(40);

/// Returns a node with evidence of a majority, whose time has just begun to slow down for [`STEP`].
fn create_slowed_node() -> Harness {
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        surge_consensus::testing::set_long_intervals(genesis);
        genesis.consensus.confirmation_depth = 1;
    });
    let blocks = harness.create_fork(&harness.get_tip(), 2);
    harness.announce_tip(&blocks[1]);
    harness.handle_event(Event::WallClock(harness.now - STEP));
    harness.run_for_ms(59_000);
    harness.finalize_block(&blocks[0]);
    harness.run_for_ms(1_000);
    assert_eq!(harness.readiness.check_absence(), Ok(()));
    harness
}

/// Sends a certificate that is [`STEP`] old.
fn send_delayed_certificate(harness: &mut Harness) {
    let round = harness.network.config.get_round(harness.now - STEP);
    let proof = create_proof(&harness.network, &harness.view.confirmed, round - 1, 2);
    harness.send_message(create_status(Some(proof)));
    harness.run_for_ms(100);
    assert_eq!(harness.get_metric("justified_round", None), round);
}

#[test]
fn step_back_does_not_extend_the_evidence_of_a_majority() {
    let mut harness = create_slowed_node();
    harness.run_rounds(3);
    for _ in 0..60 {
        assert_eq!(
            harness.readiness.check_absence(),
            Err(Problem::NoMajorityEvidence)
        );
        harness.run_for_ms(1_000);
    }
}

#[test]
fn old_certificate_is_no_evidence_on_a_late_clock_that_the_peers_outvote() {
    let mut harness = create_slowed_node();
    harness.run_for_ms(60_000);
    // The first report answers an old query, so it is imprecise.
    for _ in 0..2 {
        harness.send_message(ClockMessage::Report(harness.now));
        harness.run_for_ms(4_000);
    }
    send_delayed_certificate(&mut harness);
    assert_eq!(
        harness.readiness.check_absence(),
        Err(Problem::NoMajorityEvidence)
    );
}

#[test]
fn suspension_is_detected_while_the_time_runs_slowly() {
    let mut harness = create_slowed_node();
    harness.now += Duration::from_secs(30);
    harness.run_for_ms(25);
    assert!(!harness.readiness.may_report_chain());
}

/// The peer has no stake in the genesis, so it cannot outvote the node's clock.
#[test]
fn genesis_is_no_evidence_once_any_peer_reports_a_later_time_or_round() {
    for has_certificate in [false, true] {
        let mut harness = Harness::new(ChainRule::Pipelined);
        let (genesis, true_time) = (
            harness.get_tip(),
            harness.network.config.get_round_start(100),
        );
        harness.now = true_time - Duration::from_secs(86_400);
        harness.restart_node(false, ChainPoint::from(&*genesis));
        harness.run_for_ms(60_000);
        assert_eq!(harness.readiness.check_absence(), Ok(()));

        let mut proof = create_proof(&harness.network, &genesis, 99, 2);
        (
            proof.link.source.snapshot_index,
            proof.link.target.snapshot_index,
        ) = (2, 2);
        let message: Message = match has_certificate {
            true => create_status(Some(proof)).into(),
            false => ClockMessage::Report(true_time).into(),
        };
        let peer = harness.connect_stakeless_peer(9);
        harness.handle_event(Event::Message { peer, message });
        harness.run_for_ms(100);
        assert_eq!(
            harness.readiness.check_absence(),
            Err(Problem::NoMajorityEvidence)
        );

        harness.handle_event(Event::PeerDisconnected { peer });
        harness.run_for_ms(10_000);
        assert_eq!(
            harness.readiness.check_absence(),
            Err(Problem::NoMajorityEvidence)
        );
    }
}

fn create_node_with_evidence() -> Harness {
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        genesis.consensus.confirmation_depth = 1;
    });
    let blocks = harness.create_fork(&harness.get_tip(), 2);
    harness.announce_tip(&blocks[1]);
    harness.run_for_ms(55_000);
    // The first report answers an old query, so it is imprecise.
    harness.send_message(ClockMessage::Report(harness.now));
    harness.run_for_ms(4_000);
    harness.finalize_block(&blocks[0]);
    harness.run_for_ms(100);
    harness.send_message(ClockMessage::Report(harness.now));
    assert_eq!(harness.readiness.check_absence(), Ok(()));
    harness
}

#[test]
fn pause_that_monotonic_time_omits_ages_the_evidence() {
    let mut harness = create_node_with_evidence();
    harness.handle_event(Event::WallClock(harness.now + STEP));
    for tick_index in 0..20 {
        if tick_index == 10 {
            harness.send_message(ClockMessage::Report(harness.now + STEP));
        }
        harness.run_for_ms(1);
        assert!(
            harness.readiness.check_absence().is_err(),
            "tick {tick_index}"
        );
    }
}

#[test]
fn forward_step_ages_the_evidence_until_a_later_report_refutes_it() {
    let mut harness = create_node_with_evidence();
    for offset in [STEP, 2 * STEP] {
        harness.handle_event(Event::WallClock(harness.now + offset));
        harness.run_for_ms(50);
        assert_eq!(
            harness.readiness.check_absence(),
            Err(Problem::NoMajorityEvidence)
        );
        harness.send_message(ClockMessage::Report(harness.now));
        harness.run_for_ms(50);
        assert_eq!(harness.readiness.check_absence(), Ok(()));
    }
}

/// Returns the answer of the node of `harness` to a query of its clock.
fn query_clock(harness: &mut Harness) -> ClockMessage {
    harness.clock_messages.clear();
    harness.send_message(ClockMessage::Query);
    harness.clock_messages.pop().unwrap()
}

#[test]
fn pause_that_the_peers_share_ages_the_evidence() {
    for is_peer_paused in [false, true] {
        let [mut harness, mut peer] = [(); 2].map(|()| create_node_with_evidence());
        harness.handle_event(Event::WallClock(harness.now + STEP));
        if is_peer_paused {
            peer.handle_event(Event::WallClock(peer.now + STEP));
        }
        harness.run_for_ms(50);
        // The peer answers before its next tick.
        peer.now = harness.now;
        harness.send_message(query_clock(&mut peer));
        harness.run_for_ms(50);
        assert_eq!(harness.readiness.check_absence().is_err(), is_peer_paused);
    }
}

#[test]
fn minority_of_the_connected_stake_does_not_refute_a_pause() {
    let mut harness = create_node_with_evidence();
    let peer = PeerId(100);
    harness.join_mesh(peer, 1);
    let send_report = |harness: &mut Harness| {
        let message = ClockMessage::Report(harness.now).into();
        harness.handle_event(Event::Message { peer, message });
    };
    send_report(&mut harness);
    harness.handle_event(Event::WallClock(harness.now + STEP));
    harness.run_for_ms(50);
    send_report(&mut harness);
    harness.run_for_ms(50);
    assert_eq!(
        harness.readiness.check_absence(),
        Err(Problem::NoMajorityEvidence)
    );
}

#[test]
fn genesis_is_no_evidence_behind_an_equally_late_relay_that_has_refuted_it() {
    let [mut relay, mut gateway] = [(); 2].map(|()| Harness::new(ChainRule::Pipelined));
    let true_time = relay.network.config.get_round_start(100);
    for harness in [&mut relay, &mut gateway] {
        harness.now = true_time - Duration::from_secs(86_400);
        harness.restart_node(false, ChainPoint::from(&*harness.get_tip()));
    }
    relay.chain_messages.clear();
    relay.send_message(ClockMessage::Report(true_time));
    gateway.send_message(ClockMessage::Report(relay.now));
    relay.run_for_ms(60_000);
    assert_eq!(
        relay.readiness.check_absence(),
        Err(Problem::NoMajorityEvidence)
    );
    for (_, message) in relay.chain_messages.drain(..) {
        gateway.send_message(message);
    }
    gateway.run_for_ms(60_000);
    assert!(
        gateway.readiness.check_absence().is_err(),
        "the gateway takes the genesis as evidence"
    );
}

#[test]
fn refutation_of_the_genesis_reaches_each_upgraded_peer_once_and_ends_with_the_first_votes() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    for _ in 0..3 {
        harness.send_message(ChainMessage::GenesisRefuted);
    }
    let later_peer = harness.connect_stakeless_peer(9);
    harness.run_for_ms(100);
    assert_eq!(
        harness.readiness.check_absence(),
        Err(Problem::NoMajorityEvidence)
    );
    let refutations = (harness.chain_messages.iter())
        .filter(|(_, message)| matches!(message, ChainMessage::GenesisRefuted));
    assert_eq!(
        Vec::from_iter(refutations.map(|(peer, _)| *peer)),
        [harness.peer, later_peer]
    );

    harness.run_rounds(2);
    harness.finalize_block(&harness.get_tip());
    assert_eq!(harness.readiness.check_absence(), Ok(()));
}

#[test]
fn old_certificate_is_no_evidence_on_a_late_clock_that_no_peer_outvotes() {
    let mut harness = create_slowed_node();
    harness.run_for_ms(60_000);
    send_delayed_certificate(&mut harness);
    assert_eq!(
        harness.readiness.check_absence(),
        Err(Problem::NoMajorityEvidence),
        "a delayed certificate counts as evidence"
    );
}

#[test]
fn certificate_is_evidence_after_a_step_back_that_the_network_shares() {
    let mut harness = create_slowed_node();
    harness.run_for_ms(60_000);
    // The first report answers an old query, so it is imprecise.
    for _ in 0..2 {
        harness.send_message(ClockMessage::Report(harness.now - STEP));
        harness.run_for_ms(4_000);
    }
    send_delayed_certificate(&mut harness);
    assert_eq!(harness.readiness.check_absence(), Ok(()));
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "a peer resends the refutation of the genesis")]
    fn rolling_restart_before_a_launch_clears_a_false_refutation_of_the_genesis() {
        let [mut relay, mut gateway] = [(); 2].map(|()| Harness::new(ChainRule::Pipelined));
        let start_time = relay.network.config.start_time - Duration::from_secs(3_600);
        for harness in [&mut relay, &mut gateway] {
            harness.now = start_time;
            harness.restart_node(false, ChainPoint::from(&*harness.get_tip()));
        }
        let peer = relay.connect_stakeless_peer(9);
        let message = ClockMessage::Report(start_time + Duration::from_secs(86_400)).into();
        relay.handle_event(Event::Message { peer, message });
        relay.run_for_ms(60_000);
        relay.handle_event(Event::PeerDisconnected { peer });
        gateway.run_for_ms(60_000);
        assert_eq!(gateway.readiness.check_absence(), Ok(()));

        // The restarted gateway connects to the relay, which has not restarted yet.
        relay.chain_messages.clear();
        relay.connect_stakeless_peer(10);
        for (_, message) in relay.chain_messages.drain(..) {
            gateway.send_message(message);
        }
        gateway.run_for_ms(60_000);
        assert_eq!(
            gateway.readiness.check_absence(),
            Ok(()),
            "a peer resends the refutation of the genesis"
        );
    }
}
