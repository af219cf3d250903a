//! Catch-up from write sets, and the backfill of the bundles.

use std::{sync::Arc, time::Duration};

use surge_consensus::{testing::*, *};
use surge_core::{ChainPoint, Object, ObjectKey};
use surge_ledger::WriteSetForm;
use surge_protocol::{Message, chain::ChainMessage, diffusion::DiffusionMessage};

use crate::harness::Harness;

/// Lets the peer serve an old block that commits `data`, and returns that block.
fn announce_missed_block(harness: &mut Harness, data: &Arc<EbData>) -> Arc<AppliedBlock> {
    let blocks = harness
        .network
        .commit_endorser_block(&harness.get_tip(), data, &[]);
    harness.serve_endorser_block(data);
    harness.serve_blocks(&blocks);
    harness.run_for_ms(100_000);
    harness.send_message(ChainMessage::Tip(ChainPoint::from(&*blocks[1])));
    harness.run_for_ms(5_000);
    blocks[1].clone()
}

/// Creates an EB of 3 MB in which every second transaction spends its predecessor's change.
fn create_large_eb(network: &TestNetwork) -> Arc<EbData> {
    let bundles = (0..750).map(|index| {
        let parent = network.sign_transaction(network.begin_payment(index).pad_to(4_000));
        let child = network.create_child(&parent);
        network.create_bundle(0, &[parent, child])
    });
    select_bundles(bundles.collect())
}

pub fn refuse_bundles(message: Message) -> Option<Message> {
    Some(match message {
        Message::Diffusion(DiffusionMessage::Bundle(bundle)) => {
            DiffusionMessage::BundlesUnavailable(vec![bundle.hash().into()]).into()
        }
        other => other,
    })
}

fn corrupt_segments(mut message: Message, forms: &[WriteSetForm]) -> Option<Message> {
    if let Message::Diffusion(DiffusionMessage::Segment { form, bytes, .. }) = &mut message
        && forms.contains(form)
    {
        *bytes = surge_ledger::encode_write_set([].into_iter(), *form).into();
    }
    refuse_bundles(message)
}

fn has_all_objects(harness: &Harness, data: &EbData) -> bool {
    ObjectKey::iter_endorser_block(&data.manifest)
        .all(|key| harness.disk.objects.contains_key(&key))
}

#[test]
fn node_reaches_the_tip_without_bundles_and_backfills_across_a_restart() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    harness.edit_reply = refuse_bundles;
    let data = create_large_eb(&harness.network);
    let block = announce_missed_block(&mut harness, &data);
    let tip = harness.get_tip();
    assert_eq!(tip.state_hash, block.state_hash);
    let list_ids = |block: &AppliedBlock| {
        Vec::from_iter(
            block
                .diffs()
                .flat_map(|diff| diff.transaction_ids().to_vec()),
        )
    };
    assert_eq!(list_ids(&tip), list_ids(&block));
    assert_eq!(harness.get_metric("backfill_blocks", None), 1);
    assert!(!has_all_objects(&harness, &data));

    harness.restart_node(true, ChainPoint::from(&*block));
    assert_eq!(harness.get_metric("backfill_blocks", None), 1);
    harness.edit_reply = Some;
    harness.run_for_ms(20_000);
    assert_eq!(harness.get_metric("backfill_blocks", None), 0);
    assert!(has_all_objects(&harness, &data));
}

#[test]
fn backfill_caches_no_bundle_and_waits_for_the_disk() {
    const EB_COUNT: usize = 8;
    let mut harness = Harness::new(ChainRule::Pipelined);
    let mut blocks = vec![harness.get_tip()];
    for fund_indexes in Vec::from_iter(0..EB_COUNT * 120).chunks(120) {
        let network = &harness.network;
        let bundles = fund_indexes.iter().map(|&index| {
            let payment = network.sign_transaction(network.begin_payment(index).pad_to(15_000));
            network.create_bundle(blocks.last().unwrap().slot, &[payment])
        });
        let data = select_bundles(bundles.collect());
        blocks.extend(network.commit_endorser_block(blocks.last().unwrap(), &data, &[]));
        let bundles = (data.bundles.iter()).map(|verified| Object::Bundle(verified.bundle.clone()));
        let objects = bundles.chain([Object::Manifest(data.manifest.clone())]);
        (harness.server_disk.objects).extend(objects.map(|object| (object.key(), object)));
    }
    let tip = blocks.last().unwrap();
    harness.edit_reply = refuse_bundles;
    harness.run_until(harness.network.config.get_slot_start(tip.slot) + Duration::from_secs(20));
    harness.serve_blocks(&blocks[1..]);
    harness.send_message(ChainMessage::Tip(ChainPoint::from(&**tip)));
    harness.run_for_ms(10_000);
    assert_eq!(harness.get_tip().hash, tip.hash);

    // As between two outages, the store already has the bundles.
    (harness.disk.objects).extend(harness.server_disk.objects.clone());
    harness.is_disk_paused = true;
    harness.restart_node(true, ChainPoint::from(&**tip));
    harness.run_for_ms(2_000);
    assert!(harness.get_metric("backfill_blocks", None) > 0);
    harness.resume_disk();
    harness.run_for_ms(1_000);
    assert_eq!(harness.get_metric("backfill_blocks", None), 0);
    assert_eq!(harness.get_metric("cached_bundles", None), 0);
}

#[test]
fn stored_eb_is_backfilled_if_another_fork_commits_it_after_a_restart() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    harness.edit_reply = refuse_bundles;
    let data = create_large_eb(&harness.network);
    let abandoned = announce_missed_block(&mut harness, &data);
    let parent = harness
        .network
        .extend_chain(&harness.view.unconfirmed[0], BlockContent::default());
    let content = BlockContent {
        min_slot: abandoned.slot + 1,
        commits: vec![(
            abandoned.body.commits()[0].clone(),
            EbInput::Data(data.clone()),
        )],
        ..BlockContent::default()
    };
    let tip = harness.network.extend_chain(&parent, content);
    harness.serve_blocks(&[parent, tip.clone()]);

    // A justified checkpoint on the other fork also keeps the node from applying this block again.
    harness
        .disk
        .headers
        .retain(|header| header.hash() != abandoned.hash);
    harness.edit_reply = Some;
    harness.restart_node(true, ChainPoint::from(&*tip));
    harness.run_for_ms(20_000);
    assert_eq!(harness.get_tip().hash, tip.hash);
    assert!(has_all_objects(&harness, &data));
}

#[test]
fn small_backlog_is_fetched_as_bundles() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let data = harness.create_endorser_block(0..1_000);
    let block = announce_missed_block(&mut harness, &data);
    assert_eq!(harness.get_tip().hash, block.hash);
    assert_eq!(harness.get_metric("write_sets_total", None), 0);
}

#[test]
fn unusable_compact_segment_is_requested_in_full() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    harness.edit_reply = |message| corrupt_segments(message, &[WriteSetForm::Compact]);
    let data = create_large_eb(&harness.network);
    let block = announce_missed_block(&mut harness, &data);
    assert_eq!(harness.get_tip().state_hash, block.state_hash);
    assert_eq!(harness.get_metric("peer_bans_total", None), 0);
}

#[test]
fn invalid_full_segment_bans_its_sender_and_leaves_the_block_valid() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    harness.edit_reply =
        |message| corrupt_segments(message, &[WriteSetForm::Compact, WriteSetForm::Full]);
    let data = create_large_eb(&harness.network);
    let block = announce_missed_block(&mut harness, &data);
    assert_eq!(harness.get_tip().height, block.height - 1);
    assert_eq!(harness.get_metric("peer_bans_total", None), 1);
    assert_eq!(harness.get_metric("invalid_blocks_total", None), 0);
}

#[test]
fn node_without_bundles_relays_only_compact_segments_and_not_for_long() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    harness.edit_reply = refuse_bundles;
    let data = create_large_eb(&harness.network);
    announce_missed_block(&mut harness, &data);
    let key = surge_protocol::diffusion::SegmentKey {
        eb: data.manifest.hash(),
        index: 1,
    };
    let priority = surge_core::Priority::Certified;
    for (delay_ms, form, expected_count) in [
        (0, WriteSetForm::Full, 0),
        (0, WriteSetForm::Compact, 1),
        (60_000, WriteSetForm::Compact, 0),
    ] {
        harness.run_for_ms(delay_ms);
        harness.send_message(DiffusionMessage::GetSegment {
            key,
            form,
            priority,
        });
        assert_eq!(
            std::mem::take(&mut harness.sent_segment_count),
            expected_count
        );
    }
}

/// Returns the number of headers that the node serves to a pool in `duration_s`.
fn count_served_headers(duration_s: u64) -> usize {
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, set_long_intervals);
    let blocks = harness.create_fork(&harness.get_tip(), 32);
    harness.announce_tip(&blocks[31]);
    for _ in 0..10 * duration_s {
        harness.send_message(ChainMessage::GetHeaders {
            from_height: 1,
            target: blocks[31].hash,
        });
        harness.run_for_ms(100);
    }
    let counts = harness
        .chain_messages
        .iter()
        .map(|(_, message)| match message {
            ChainMessage::Headers(headers) => headers.len(),
            _ => 0,
        });
    counts.sum()
}

#[test]
fn pool_is_served_the_headers_of_four_hours_within_40_s_and_little_more() {
    let header_count = count_served_headers(40);
    assert!(
        (5_760..8_000).contains(&header_count),
        "{header_count} headers"
    );
}

mod known_issues {
    #[test]
    #[should_panic(expected = "headers in 60 s; expected 17280")]
    fn one_peer_serves_the_headers_of_twelve_hours_within_60_s() {
        let (header_count, expected_count) = (super::count_served_headers(60), 12 * 1_440);
        assert!(
            header_count >= expected_count,
            "served {header_count} headers in 60 s; expected {expected_count}"
        );
    }
}
