//! Expected failures: each test asserts the correct behaviour for a bug of `docs/known-issues.md`.

use surge_core::ChainPoint;
use surge_protocol::finality::SigningRecord;

use crate::{
    confirmation::{certify_link, create_proof},
    harness::create_status,
    nomination::{GAP_SLOTS, certify_last_vote, vote_for_first_nominee_with_gap},
    sync_status::create_confirmed_chain,
};

#[test]
#[should_panic(expected = "the node reports absence from an outdated chain")]
fn node_without_disk_and_with_a_late_clock_takes_no_old_certificate_as_evidence() {
    let (mut harness, blocks) = create_confirmed_chain();
    let restart_time = harness.now;
    let round = harness.network.config.get_round(restart_time);
    let old_certificate = create_proof(&harness.network, &blocks[2], round, 2);
    harness.run_rounds(10);
    let later_blocks = harness.create_fork(&blocks[4], 5);
    harness.announce_tip(&later_blocks[4]);
    harness.finalize_block(&later_blocks[2]);
    assert_eq!(harness.view.confirmed.height, 8);

    // The only peer serves the old chain, and reports no time.
    (harness.now, harness.signing_record) = (restart_time, SigningRecord::with_unknown_votes());
    harness.restart_node(false, ChainPoint::from(&*blocks[4]));
    harness.run_rounds(1);
    harness.send_message(create_status(Some(old_certificate)));
    harness.run_for_ms(5_000);
    assert!(harness.get_tip().height < 8);
    assert!(
        !harness.readiness.may_report_absence(),
        "the node reports absence from an outdated chain"
    );
}

#[test]
#[should_panic(expected = "the pool voted from an older source")]
fn pool_with_an_old_disk_and_an_old_signing_record_casts_no_surrounding_vote() {
    let (mut harness, _) = create_confirmed_chain();
    harness.run_rounds(1);
    // The record as it was before the first certificate.
    harness.signing_record = SigningRecord::default();
    harness.restart_node(false, ChainPoint::from(&*harness.network.genesis_block));
    harness.run_rounds(3);
    assert!(
        (harness.voted_links).is_sorted_by_key(|link| link.source.round),
        "the pool voted from an older source"
    );
}

#[test]
#[should_panic(expected = "the pool voted from an older source")]
fn pool_without_a_record_and_with_a_clock_just_before_the_genesis_casts_no_surrounding_vote() {
    let (mut harness, _) = create_confirmed_chain();
    harness.run_rounds(1);
    harness.signing_record = SigningRecord::with_unknown_votes();
    harness.now = harness.network.config.start_time - std::time::Duration::from_secs(10);
    harness.restart_node(false, ChainPoint::from(&*harness.network.genesis_block));
    harness.run_for_ms(60_000);
    assert!(
        (harness.voted_links).is_sorted_by_key(|link| link.source.round),
        "the pool voted from an older source"
    );
}

#[test]
#[should_panic(expected = "the pool nominates no block")]
fn pool_that_a_partition_cut_off_from_a_certificate_nominates_again() {
    let (mut harness, _, link) = vote_for_first_nominee_with_gap(GAP_SLOTS);
    let fork = harness.create_fork(&harness.network.genesis_block.clone(), 23);
    harness.announce_tip(&fork[22]);
    let certificate = certify_link(&harness.network, link, 0..4);
    harness.send_message(create_status(Some(certificate)));
    assert!(
        (0..12).any(|_| certify_last_vote(&mut harness).nominee.is_some()),
        "the pool nominates no block"
    );
}

#[test]
#[should_panic(expected = "the pool nominates no block")]
fn pool_that_missed_a_certificate_in_a_crash_nominates_again_after_a_partition() {
    let (mut harness, blocks, link) = vote_for_first_nominee_with_gap(GAP_SLOTS);
    // It crashes before the certificate arrives, and restarts on the other side of the partition.
    let genesis = harness.network.genesis_block.clone();
    harness.restart_node(true, ChainPoint::from(&*genesis));
    let fork = harness.create_fork(&genesis, 23);
    harness.announce_tip(&fork[22]);
    assert_eq!(harness.get_tip().hash, fork[22].hash);

    harness.send_message(create_status(Some(certify_link(
        &harness.network,
        link,
        0..4,
    ))));
    let extension = harness.create_fork(&blocks[21], 30);
    harness.announce_tip(&extension[29]);
    assert_eq!(harness.get_tip().hash, extension[29].hash);
    assert!(
        (0..12).any(|_| certify_last_vote(&mut harness).nominee.is_some()),
        "the pool nominates no block"
    );
}
