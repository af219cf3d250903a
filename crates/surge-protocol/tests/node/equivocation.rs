//! A producer signs many headers for one election, and delivers them in responses.

use surge_consensus::{testing::*, *};
use surge_core::{ChainPoint, PeerId};
use surge_protocol::{chain::ChainMessage, votes::VoteMessage};

use crate::harness::{Harness, get_announcement_id};

/// Returns ten blocks of one election with rising certificate counters, once their slot has begun.
fn forge_conflicting_blocks(harness: &mut Harness) -> Vec<ForgedBlock> {
    let block = harness.forge_announcement(&harness.create_endorser_block(0..5), None);
    harness.run_until(harness.network.config.get_slot_start(block.header.slot));
    let network = &harness.network;
    let pool_index = network.find_issuer(&block.header);
    let sign_block = |counter| {
        let mut keys = network.get_pool_keys(pool_index);
        let cold_key = &network.pools[pool_index].cold_key;
        keys.operational_certificate =
            OperationalCertificate::sign(cold_key, keys.kes.public_key(), counter, 0);
        let mut fields = HeaderFields::clone(&block.header);
        fields.operational_certificate = keys.operational_certificate.clone();
        ForgedBlock {
            header: Header::sign_fields(&network.config, fields, &mut keys).unwrap(),
            ..block.clone()
        }
    };
    (0..10).map(sign_block).collect()
}

/// Returns children of `parent` from one election with distinct bodies, once their slot has begun.
fn forge_payment_rivals<const COUNT: usize>(
    harness: &mut Harness,
    parent: &AppliedBlock,
) -> [ForgedBlock; COUNT] {
    let blocks: [_; COUNT] = std::array::from_fn(|fund_index| {
        let content = BlockContent {
            transactions: vec![harness.network.create_payment(fund_index)],
            ..BlockContent::default()
        };
        harness.forge_block(parent, content)
    });
    harness.run_until(harness.network.config.get_slot_start(blocks[0].header.slot));
    blocks
}

/// Claims `block` as the peer's tip, and answers the node's request with its header.
fn offer_header(harness: &mut Harness, block: &ForgedBlock) {
    harness.header_response = Some(vec![block.header.clone()]);
    harness.send_message(ChainMessage::Tip(ChainPoint::from(&block.header)));
    for _ in 0..50 {
        harness.run_for_ms(25);
        if harness.header_response.is_none() {
            return;
        }
    }
    panic!("the node did not request the header");
}

fn has_header(harness: &mut Harness, block: &ForgedBlock) -> bool {
    let target = block.header.hash();
    harness.send_message(ChainMessage::GetHeaders {
        from_height: 1,
        target,
    });
    let Some((_, ChainMessage::Headers(headers))) = harness.chain_messages.pop() else {
        panic!("the node did not answer");
    };
    headers.iter().any(|header| header.hash() == target)
}

#[test]
fn rising_certificate_counter_replaces_a_block_only_once() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let blocks = forge_conflicting_blocks(&mut harness);
    for block in &blocks {
        offer_header(&mut harness, block);
        harness.serve_block(block);
        harness.run_for_ms(300);
    }
    assert_eq!(harness.get_tip().hash, blocks[1].header.hash());
    assert_eq!(harness.get_metric("rolled_back_blocks_total", None), 1);
}

#[test]
fn peer_adds_one_childless_header_beyond_the_first_two() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    // The peer serves no body, so no block is applied.
    let parent = harness.get_tip();
    let blocks = forge_payment_rivals::<5>(&mut harness, &parent);
    let results = blocks.map(|block| {
        offer_header(&mut harness, &block);
        has_header(&mut harness, &block)
    });
    assert_eq!(results, [true, true, true, false, false]);
}

#[test]
fn first_two_recent_headers_from_responses_are_flooded() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let blocks = forge_conflicting_blocks(&mut harness);
    let observer = PeerId(100);
    harness.join_mesh(observer, 1);
    blocks[..3]
        .iter()
        .for_each(|block| offer_header(&mut harness, block));
    let flooded = harness
        .chain_messages
        .iter()
        .filter_map(|(peer, message)| match message {
            ChainMessage::Header(header) if *peer == observer => Some(header.hash()),
            _ => None,
        });
    assert!(flooded.eq(blocks[..2].iter().map(|block| block.header.hash())));
}

#[test]
fn node_votes_on_a_chain_through_the_third_header_of_an_election() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let blocks = [0..1, 1..2, 2..3]
        .map(|funds| harness.forge_announcement(&harness.create_endorser_block(funds), None));
    blocks.iter().for_each(|block| harness.send_block(block));
    let network = harness.network.clone();
    let parent = network
        .apply_block(&network.genesis_block, &blocks[2])
        .unwrap();
    let data = harness.create_endorser_block(5..10);
    harness.serve_endorser_block(&data);
    let content = BlockContent {
        eb_tip: Some(get_announcement_id(&blocks[2])),
        proposal: Some(create_proposal(&data)),
        ..BlockContent::default()
    };
    let child = harness.forge_block(&parent, content);
    harness.send_block(&child);
    let subject = VoteSubject::EndorserBlock(get_announcement_id(&blocks[2]));
    let certificate = network.create_certificate(&parent.praos.context().committee, subject, 0..3);
    harness.send_message(VoteMessage::Certificate {
        subject,
        certificate,
    });
    harness.run_for_ms(5_000);
    assert_eq!(harness.get_tip().hash, child.header.hash());
    assert_eq!(harness.list_voted_ids(), [get_announcement_id(&child)]);
}

#[test]
fn two_adopted_blocks_exclude_a_third_while_execution_lags() {
    // Only plain Praos fetches a sibling that would lose the tie.
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        genesis.set_min_gap(PRAOS_GAP_SLOTS)
    });
    // The peer does not serve this EB, so no block after its announcement is executed.
    let data = harness.create_endorser_block(10..20);
    let ancestors = harness
        .network
        .commit_endorser_block(&harness.get_tip(), &data, &[]);
    harness.run_until(harness.network.config.get_slot_start(ancestors[1].slot));
    harness.serve_blocks(&ancestors);
    harness.send_message(ChainMessage::Tip(ChainPoint::from(&*ancestors[1])));
    harness.run_for_ms(1_000);
    let blocks = forge_payment_rivals::<3>(&mut harness, &ancestors[1]);
    let results = blocks.map(|block| {
        offer_header(&mut harness, &block);
        harness.serve_block(&block);
        harness.run_for_ms(300);
        has_header(&mut harness, &block)
    });
    assert_eq!(harness.get_tip().height, 1);
    assert_eq!(results, [true, true, false]);
}

#[test]
fn third_header_spreads_without_a_request_only_behind_a_claim_of_its_adoption() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let parent = harness.get_tip();
    let [first, second, third] = forge_payment_rivals(&mut harness, &parent);
    for block in [&first, &second, &third] {
        harness.send_message(ChainMessage::Header(block.header.clone()));
    }
    assert!(!has_header(&mut harness, &third));
    harness.header_response = Some(Vec::new());
    harness.send_message(ChainMessage::Tip(ChainPoint::from(&third.header)));
    harness.send_block(&third);
    assert_eq!(harness.get_tip().hash, third.header.hash());
    assert!(harness.header_response.is_some());
    let mut messages = harness.chain_messages.iter();
    assert!(messages.any(|(_, message)| {
        matches!(message, ChainMessage::Header(header) if *header == third.header)
    }));
}
