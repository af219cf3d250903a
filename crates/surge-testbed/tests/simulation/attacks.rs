//! Faulty producers, and peers without stake.

use crate::run::{Run, describe_fault, describe_surge};

#[test]
fn void_bodies_leave_their_ebs_committable() {
    let run = Run::new(&(describe_surge(5, 90) + &describe_fault("void_bodies", 3..5, 0..90)));
    let blocks = run.simulation.chain.blocks.iter();
    let mut void_bodies = blocks.filter_map(|block| block.void_body.as_ref());
    assert!(void_bodies.any(|void| !void.body.commits().is_empty()));
    assert!(run.report.chain.void_block_count > 0);
    run.assert_all_landed();
}

#[test]
fn unseen_bodies_are_full_and_valid() {
    let run = Run::new(&(describe_surge(5, 60) + &describe_fault("unseen_bodies", 0..5, 0..60)));
    run.assert_counted("faulty_actions_total", Some("unseen_body"));
    assert!(
        run.iter_blocks(1..59)
            .all(|block| block.body.size() > 16_000)
    );
    run.assert_all_landed();
}

#[test]
fn pools_keep_signing_while_peers_without_stake_take_their_slots() {
    for kind in ["silent_peers", "lying_peers", "downloading_peers"] {
        let network = describe_surge(16, 40).replace("[load]", "relay_count = 12\n[load]");
        let faults = describe_fault(kind, 4..16, 0..60) + &describe_fault("kill", 3..4, 10..12);
        let run = Run::new(&(network + &faults));
        run.assert_counted("faulty_actions_total", Some("taken_slot"));
        assert!(
            run.report.chain.max_convergence_s.unwrap() <= 20.0,
            "{kind}"
        );
        assert!(run.report.load.latency_s.p99.unwrap() <= 60.0, "{kind}");
    }
}
