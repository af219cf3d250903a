//! What a node may report after its wall clock has stepped back, or has started late.

use std::time::Duration;

use surge_consensus::ChainRule;
use surge_protocol::{ChainPoint, Event, Message, Problem, clock::ClockMessage};

use crate::{
    confirmation::create_proof,
    harness::{Harness, create_status},
};

const STEP: Duration = Duration::from_secs(40);

/// Returns a node with evidence of a majority, whose time has just begun to slow down for [`STEP`].
fn create_slowed_node() -> Harness {
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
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
    let round = harness.network.config.get_round(harness.now - STEP);
    let proof = create_proof(&harness.network, &harness.view.confirmed, round - 1, 2);
    harness.send_message(create_status(Some(proof)));
    harness.run_for_ms(100);
    assert_eq!(harness.get_metric("justified_round", None), round);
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
    }
}
