//! Faulty producers, and peers without stake.

use surge_consensus::AppliedEb;

use crate::run::{Run, describe_fault, describe_surge};

#[test]
fn void_bodies_lose_none_of_their_ebs() {
    let run = Run::new(&(describe_surge(5, 90) + &describe_fault("void_bodies", 3..5, 0..90)));
    let blocks = run.simulation.chain.blocks.iter();
    let mut void_bodies = blocks.filter_map(|block| block.void_body.as_ref());
    assert!(void_bodies.any(|void| !void.body.commits().is_empty()));
    assert!(run.report.chain.void_block_count > 0);
    let mut blocks = run.simulation.chain.blocks.iter();
    assert!(blocks.any(|block| block.void_body.is_some() && !block.endorser_blocks.is_empty()));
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

/// A draft starts before its slot, so the fault also edits that of the slot at which it ends.
#[test]
fn block_in_the_slot_after_unseen_bodies_is_valid() {
    let has_block_at_fault_end = |end_s| {
        let fault = describe_fault("unseen_bodies", 0..3, 0..end_s);
        let run = Run::new(&(describe_surge(3, end_s) + &fault));
        assert_eq!(run.report.chain.void_block_count, 0);
        run.iter_blocks(end_s..end_s + 1).count() > 0
    };
    assert!((1..40).any(has_block_at_fault_end));
}

/// Only some runs give a colluder a certificate, so this has six seeds. Each must land its load.
#[test]
fn surge_lands_while_colluders_commit_late_data() {
    let chain = "budget_rate_bytes_s = 100000\n";
    let network = describe_surge(10, 120).replace("[load]", "link_mbit_s = 1\n[load]");
    let text = format!(
        "{chain}{network}{}",
        describe_fault("late_data", 8..10, 0..120)
    );
    let commits_late_data = |seed| {
        let run = Run::with_seed(&text, seed);
        run.assert_all_landed();
        let metrics = &run.simulation.metrics;
        let objects = run
            .iter_blocks(0..120)
            .filter_map(|block| run.simulation.chain.get_objects(block));
        // The transactions of the load have 6 kB.
        metrics.get_labeled_sum("faulty_actions_total", "withheld_certificate") > 0
            && objects
                .flat_map(|objects| objects.bundles)
                .any(|bundle| bundle.transactions()[0].len() > 10_000)
    };
    assert!(Vec::from_iter((0..6).map(commits_late_data)).contains(&true));
}

/// `Run::new` fails on a split vote.
#[test]
fn late_equivocation_with_withheld_certificates_splits_no_vote() {
    let fault = describe_fault("late_equivocation", 12..15, 0..180);
    let run = Run::new(&(describe_surge(15, 180) + &fault));
    run.assert_counted("equivocations_total", None);
    run.assert_counted("faulty_actions_total", Some("withheld_certificate"));
    run.assert_all_landed();
}

/// The dependency chains spend outputs of the equivocators' bodies, which an EB of an earlier anchor must not do.
/// `Run::new` fails on an invalid EB and on a split vote.
#[test]
fn previous_producer_announces_while_the_tip_has_equivocated() {
    let network = "
        slot_length_ms = 125
        slots_per_block = 11
        delta_slots = 5
        confirmation_depth = 28
        min_gap_slots = 8
        [network]
        node_count = 10
        [load]
        trader_count = 100
        market_count = 4
        phases = [
            { duration_s = 60, tx_per_s = 30, size_bytes = 3000, mix = { transfer = 1, chain = 1 } },
            { start_s = 0, duration_s = 60, tx_per_s = 3, fee_multiplier = 3.5, mix = { chain = 1 } },
        ]
    ";
    let fault = describe_fault("equivocate", 8..10, 0..60);
    let run = Run::new(&format!("{network}{fault}"));
    let has_skipped_block = |eb: &AppliedEb| {
        let mut headers = run.iter_blocks(0..60).map(|block| &block.header);
        headers.any(|header| {
            header.parent_hash == eb.announcement.anchor && header.slot + 10 < eb.slot
        })
    };
    assert!(run.iter_ebs(0..60).any(has_skipped_block));
    run.assert_all_landed();
}

#[test]
fn eb_with_a_stale_position_gets_no_votes_and_stalls_nothing() {
    let run = Run::new(&(describe_surge(5, 120) + &describe_fault("stale_position", 4..5, 0..120)));
    run.assert_counted("faulty_actions_total", Some("announced_stale_eb"));
    run.assert_counted("eb_abstentions_total", Some("not_on_live_branch"));
    let metrics = &run.simulation.metrics;
    assert_eq!(
        metrics.get_labeled_sum("faulty_actions_total", "certified_stale_eb"),
        0
    );
    run.assert_all_landed();
    assert!(run.report.load.latency_s.p99.unwrap() <= 60.0);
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

#[test]
fn surge_lands_when_pools_connect_only_to_their_relays() {
    let run = Run::new(&describe_surge(9, 30).replace("[load]", "relays_per_pool = 2\n[load]"));
    assert!(run.iter_admissions(0..30).all(|attempt| attempt.node >= 3));
    assert!(run.iter_ebs(0..30).count() > 0);
    run.assert_all_landed();
}

#[test]
fn costly_transactions_and_blocks_cost_no_leader_slot() {
    let load = describe_surge(4, 12).replace(" }]", ", mix = { transfer = 4, costly = 1 } }]");
    let faults =
        describe_fault("costly_blocks", 0..4, 8..10) + &describe_fault("costly_spam", 3..4, 0..3);
    let run = Run::new(&(load + &faults));
    run.assert_counted("faulty_actions_total", Some("costly_eb"));
    run.assert_counted("faulty_actions_total", Some("spam_bundle"));
    assert_eq!(run.report.chain.lost_leader_slot_count, 0);
    run.assert_all_landed();
}

/// Lets two of ten pools spam and send late data, and asserts that honest clients keep their latency.
fn run_link_attack(network: &str, duration_s: u32) -> Run {
    let faults = describe_fault("late_data", 8..10, 0..duration_s)
        + &describe_fault("spam", 8..10, 0..duration_s);
    let run = Run::new(&format!("{network}{faults}"));
    run.assert_counted("faulty_actions_total", Some("spam_bundle"));
    run.assert_counted("faulty_actions_total", Some("unseen_eb"));
    assert_eq!(run.report.load.refused_count, 0);
    let p99_s = run.report.load.latency_s.p99.unwrap();
    assert!(p99_s <= 40.0, "{p99_s}");
    run
}

/// A tenth of the full scale: honest traffic takes two thirds of 1 Mb/s links, and spam offers more than all.
#[test]
fn honest_clients_keep_their_latency_while_slow_links_are_attacked() {
    let network = "
        budget_rate_bytes_s = 100000
        [network]
        node_count = 10
        link_mbit_s = 1
        [load]
        trader_count = 100
        phases = [{ duration_s = 150, tx_per_s = 9, size_bytes = 6000, entry_nodes = [0, 1, 2, 3, 4, 5, 6, 7] }]
    ";
    run_link_attack(network, 150);
}

/// A fifth of the full scale. The spam alone would fill the links.
#[test]
fn honest_clients_keep_their_latency_while_a_fifth_of_the_stake_spams_and_sends_late_data() {
    let network = "
        slot_length_ms = 500
        budget_rate_bytes_s = 200000
        [network]
        node_count = 10
        link_mbit_s = 2
        [load]
        trader_count = 100
        phases = [{ duration_s = 120, tx_per_s = 22, size_bytes = 6000, entry_nodes = [0, 1, 2, 3, 4, 5, 6, 7] }]
    ";
    assert_spam_is_limited(&run_link_attack(network, 120));
}

fn assert_spam_is_limited(run: &Run) {
    // Links that spam keeps full carry about two bytes per byte of this load.
    let wire_ratio = run.report.resources.wire_bytes_per_payload_byte.unwrap();
    assert!(wire_ratio <= 1.9, "{wire_ratio}");
    // The load has 15.8 MB, of which the node itself admits an eighth.
    // The attackers may add a fifth of the spare link (2 MB), their first
    // seconds (1 MB), speculative EBs (1.5 MB) and what two peers may push unrequested (2.4 MB).
    let mut samples = run.simulation.record.nodes[0].samples.iter();
    let sample = samples.rfind(|sample| sample.at_ms <= run.plan.load_end_ms());
    let received_bytes = sample.unwrap().received_bytes_by_kind["bundle"];
    assert!(
        (13_800_000..=20_700_000).contains(&received_bytes),
        "{received_bytes}"
    );
}

/// `scenarios/full-size/fifth-faulty.toml` at two fifths of its rates.
#[test]
fn surge_survives_every_behavior_of_a_fifth_and_is_normal_20_s_later() {
    run_every_behavior(4, "tx_per_s = 25, size_bytes = 12000", 12.0);
}

/// The attackers' unrequested messages do not scale, and leave these links no spare capacity.
#[test]
fn surge_survives_every_behavior_of_a_fifth_on_a_fifth_of_the_link() {
    run_every_behavior(2, "tx_per_s = 22, size_bytes = 6000", 18.0);
}

/// The attackers earn credit first.
fn run_every_behavior(link_mbit_s: u32, load: &str, max_attack_p99_s: f64) {
    let network = format!(
        "
        slot_length_ms = 125
        slots_per_block = 11
        delta_slots = 5
        confirmation_depth = 28
        min_gap_slots = 8
        budget_rate_bytes_s = {link_mbit_s}00000
        [network]
        node_count = 10
        link_mbit_s = {link_mbit_s}
        [load]
        trader_count = 100
        phases = [{{ duration_s = 95, {load} }}]
        [[periods]]
        name = 'attack'
        start_s = 25
        end_s = 65
        honest_nodes_only = true
        [[periods]]
        name = 'recovered'
        start_s = 85
        end_s = 95
    "
    );
    let kinds = [
        "late_data",
        "conflicting_block",
        "void_bodies",
        "equivocate",
        "withhold_votes",
        "withhold_data",
        "spam",
    ];
    let faults = kinds.map(|kind| describe_fault(kind, 8..10, 25..65));
    let run = Run::new(&format!("{network}{}", faults.concat()));
    run.assert_counted("faulty_actions_total", Some("spam_bundle"));
    assert_eq!(run.report.load.refused_count, 0);
    for (figures, max_p99_s) in run.report.periods.iter().zip([max_attack_p99_s, 8.0]) {
        let (name, p99_s) = (&figures.period.name, figures.latency_s.p99.unwrap());
        assert!(p99_s <= max_p99_s, "p99 of period {name} is {p99_s} s");
    }
}
