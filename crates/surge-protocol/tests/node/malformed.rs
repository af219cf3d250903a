//! Correctly signed messages whose content breaks a limit or contradicts itself.

use surge_consensus::{testing::*, *};
use surge_core::ChainPoint;
use surge_protocol::{chain::ChainMessage, endorsement::EndorsementMessage};

use crate::harness::Harness;

/// Returns a node whose tip is an empty block.
fn create_harness() -> Harness {
    let mut harness = Harness::new(ChainRule::Pipelined);
    harness.send_block(&harness.forge_block(&harness.get_tip(), BlockContent::default()));
    harness
}

fn edit_header(harness: &Harness, header: &Header, edit: impl FnOnce(&mut HeaderFields)) -> Header {
    let network = &harness.network;
    let mut fields = HeaderFields::clone(header);
    edit(&mut fields);
    let mut keys = network.get_pool_keys(network.find_issuer(header));
    Header::sign_fields(&network.config, fields, &mut keys).unwrap()
}

fn create_replacement(harness: &Harness, signer_bytes: usize) -> Option<Replacement> {
    let id = AnnouncementId::default();
    let committee = harness.get_tip().praos.context().committee.clone();
    let subject = VoteSubject::EndorserBlock(id);
    let certificate = Certificate {
        signers: Bitmap::new(8 * signer_bytes),
        ..harness
            .network
            .create_certificate(&committee, subject, 0..1)
    };
    Some(Replacement { id, certificate })
}

#[test]
fn block_with_a_wrong_body_size_is_invalid() {
    for size_error in [-1, 1] {
        let mut harness = create_harness();
        let content = BlockContent {
            transactions: vec![harness.network.create_payment(0)],
            ..BlockContent::default()
        };
        let mut block = harness.forge_block(&harness.get_tip(), content);
        block.header = edit_header(&harness, &block.header, |fields| {
            fields.body_bytes = fields.body_bytes.strict_add_signed(size_error)
        });
        harness.send_block(&block);
        assert_eq!(harness.get_metric("invalid_blocks_total", None), 1);
        assert_eq!(harness.get_tip().height, 1);
    }
}

#[test]
fn announcement_with_an_oversized_certificate_is_rejected() {
    for is_follow_up in [true, false] {
        let mut harness = create_harness();
        let data = harness.create_endorser_block(0..5);
        harness.serve_endorser_block(&data);
        let proposal = EbProposal {
            replaces: create_replacement(&harness, if is_follow_up { 100_000 } else { 10_000 }),
            ..create_proposal(&data)
        };
        if is_follow_up {
            harness.send_in_slot(harness.sign_follow_up(1, None, proposal));
        } else {
            let content = BlockContent {
                proposal: Some(proposal),
                ..BlockContent::default()
            };
            harness.send_block(&harness.forge_block(&harness.get_tip(), content));
        }
        harness.run_for_ms(5_000);
        assert_eq!(harness.votes, []);
        assert_eq!(harness.get_metric("ebs_announced_total", None), 0);
    }
}

#[test]
fn eb_that_declares_too_many_bytes_is_invalid_without_a_download() {
    for (manifest_bytes, bundle_bytes) in [(100, 24_000_000), (MAX_MANIFEST_BYTES as u32 + 1, 1)] {
        let mut harness = create_harness();
        let mut proposal = create_proposal(&harness.create_endorser_block(0..5));
        (proposal.eb.manifest_bytes, proposal.eb.bundle_bytes) = (manifest_bytes, bundle_bytes);
        harness.send_in_slot(harness.sign_follow_up(1, None, proposal));
        assert_eq!(harness.get_metric("invalid_ebs_total", None), 1);
        assert_eq!(harness.get_metric("live_branch_ebs", None), 0);
    }
}

#[test]
fn requested_ancestor_must_precede_its_child() {
    let cases = [([1, 2, 3], 4), ([3, 3, 3], 2), ([900, 901, 902], 1)];
    for (ancestor_ages_s, expected_count) in cases {
        let mut harness = create_harness();
        let proposal = create_proposal(&harness.create_endorser_block(0..5));
        let mut parent = None;
        let ancestors = ancestor_ages_s.map(|age_s| {
            let index = harness.get_follow_up_index(age_s);
            let follow_up = harness.sign_follow_up(index, parent, proposal.clone());
            parent = Some(follow_up.announcement().id());
            follow_up
        });
        // After 16 s, the ancestors are too old to be flooded.
        harness.send_in_slot(harness.sign_follow_up(
            harness.get_follow_up_index(16),
            parent,
            proposal,
        ));
        for follow_up in ancestors.into_iter().rev() {
            harness.send_message(EndorsementMessage::FollowUp(follow_up));
        }
        assert_eq!(
            harness.get_metric("ebs_announced_total", None),
            expected_count
        );
    }
}

#[test]
fn eb_tip_must_not_name_a_future_announcement() {
    let mut harness = create_harness();
    let proposal = create_proposal(&harness.create_endorser_block(0..5));
    let follow_up = harness.sign_follow_up(900, None, proposal);
    let content = BlockContent {
        eb_tip: Some(follow_up.announcement().id()),
        ..BlockContent::default()
    };
    harness.send_block(&harness.forge_block(&harness.get_tip(), content));
    harness.send_message(EndorsementMessage::FollowUp(follow_up));
    assert_eq!(harness.get_metric("ebs_announced_total", None), 0);
}

#[test]
fn response_with_sibling_headers_is_rejected() {
    let mut harness = create_harness();
    let siblings = [0..5, 5..10].map(|funds| {
        let data = harness.create_endorser_block(funds);
        harness.forge_announcement(&data, None).header
    });
    harness.run_until(harness.network.config.get_slot_start(siblings[0].slot));
    harness.header_response = Some(siblings.to_vec());
    harness.send_message(ChainMessage::Tip(ChainPoint::from(&siblings[1])));
    harness.run_for_ms(500);
    assert_eq!(harness.get_metric("peer_bans_total", None), 1);
    assert_eq!(harness.get_metric("ebs_announced_total", None), 0);
}
