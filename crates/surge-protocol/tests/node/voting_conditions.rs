//! Voting conditions that depend on the chain: the order of EBs, accounts and the protocol version.

use std::sync::Arc;

use surge_consensus::{testing::*, *};
use surge_ledger::{Credential, ProtocolVersion, RewardAddress, StakeAction, TEST_NETWORK_ID};
use surge_protocol::endorsement::EndorsementMessage;

use crate::harness::{Harness, get_announcement_id};

fn create_harness(version: ProtocolVersion) -> Harness {
    Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        genesis.reset_to_version(version)
    })
}

fn extend_chain(harness: &mut Harness, content: BlockContent) -> Header {
    let block = harness.forge_block(&harness.get_tip(), content);
    harness.send_block(&block);
    assert_eq!(harness.get_tip().hash, block.header.hash());
    block.header
}

fn announce_data(harness: &mut Harness, data: &Arc<EbData>) -> ForgedBlock {
    let block = harness.forge_announcement(data, None);
    harness.send_block(&block);
    block
}

fn create_commit_content(harness: &Harness, anchor: &Header, data: Arc<EbData>) -> BlockContent {
    let config = &harness.network.config;
    let commit = harness
        .network
        .create_commit(anchor.announcement().unwrap());
    BlockContent {
        min_slot: anchor.slot + config.count_slots(config.lane.min_commit_age_ms),
        commits: vec![(commit, EbInput::Data(data))],
        ..BlockContent::default()
    }
}

#[test]
fn live_eb_and_its_child_get_votes_only_after_the_position_of_the_last_committed_eb() {
    for version in [ProtocolVersion::V4, ProtocolVersion::LATEST] {
        for is_in_order in [true, false] {
            let mut harness = create_harness(version);
            let network = harness.network.clone();
            let earlier = extend_chain(&mut harness, BlockContent::default());
            let data = harness.create_endorser_block(0..10);
            let committed = announce_data(&mut harness, &data);
            let mut content = create_commit_content(&harness, &committed.header, data);

            // The committing block names as its `eb_tip` the next follow-up of one of its ancestors.
            let anchor = if is_in_order {
                &committed.header
            } else {
                &earlier
            };
            let (slot, ..) = network.find_leader(&harness.get_tip(), content.min_slot);
            let data = harness.create_endorser_block(10..11);
            let announcement = Announcement {
                anchor: anchor.hash(),
                index: (1..u16::MAX)
                    .find(|&index| {
                        network.config.get_announcement_slot(
                            &network.config.initial_parameters,
                            anchor.slot,
                            index,
                        ) > slot
                    })
                    .unwrap(),
                parent: Some(get_announcement_id(&committed)),
                proposal: network.create_proposal(&data),
            };
            let id = announcement.id();
            content.eb_tip = Some(id);
            extend_chain(&mut harness, content);
            let mut keys = network.get_pool_keys(network.find_issuer(anchor));
            let follow_up = FollowUp::sign(
                &network.config,
                announcement,
                &network.create_anchor(anchor),
                &mut keys,
            )
            .unwrap();
            harness.serve_endorser_block(&data);
            harness.send_message(EndorsementMessage::FollowUp(follow_up));
            let child_id =
                harness.send_follow_up(2, Some(id), &harness.create_endorser_block(11..12));
            harness.run_for_ms(12_000);

            let has_voted = [id, child_id].map(|id| harness.list_voted_ids().contains(&id));
            assert_eq!(has_voted, [is_in_order; 2], "version {version}");
        }
    }
}

#[test]
fn zero_withdrawal_gets_a_vote_only_if_its_account_is_registered_at_the_anchor() {
    for is_registered in [true, false] {
        let mut harness = create_harness(ProtocolVersion::LATEST);
        let network = harness.network.clone();
        let create_transaction = |index, action| {
            network.sign_transaction(network.begin_payment(index).add_stake_action(action))
        };
        let create_content = |index, action| BlockContent {
            transactions: vec![create_transaction(index, action)],
            ..BlockContent::default()
        };
        let credential = Credential::Key(network.wallet_key.public_key().hash());
        let mut later_content = create_content(
            0,
            StakeAction::Register {
                credential,
                deposit: Some(network.genesis.parameters.ledger.key_deposit),
            },
        );
        if is_registered {
            extend_chain(&mut harness, later_content);
            later_content = create_content(
                1,
                StakeAction::Deregister {
                    credential,
                    refund: Some(network.genesis.parameters.ledger.key_deposit),
                },
            );
        }
        let address = RewardAddress {
            network_id: TEST_NETWORK_ID,
            credential,
        };
        let withdrawal = create_transaction(2, StakeAction::Withdraw { address, amount: 0 });
        let data = network.create_endorser_block(0, &[withdrawal]);
        let anchor = announce_data(&mut harness, &data);
        later_content.eb_tip = Some(get_announcement_id(&anchor));
        extend_chain(&mut harness, later_content);
        harness.run_for_ms(12_000);
        assert_eq!(harness.votes.len(), usize::from(is_registered));

        // A certificate commits the EB regardless of the account and of this node's vote.
        let content = create_commit_content(&harness, &anchor.header, data);
        extend_chain(&mut harness, content);
        assert_eq!(harness.get_tip().endorser_blocks.len(), 1);
    }
}

#[test]
fn valid_eb_gets_no_vote_but_commits_before_version_4() {
    for version in ProtocolVersion::iter_supported() {
        let mut harness = create_harness(version);
        let data = harness.create_endorser_block(0..10);
        let anchor = announce_data(&mut harness, &data);
        harness.run_for_ms(12_000);
        let expected_count = usize::from(version >= ProtocolVersion::V4);
        assert_eq!(harness.votes.len(), expected_count, "version {version}");
        let content = create_commit_content(&harness, &anchor.header, data);
        extend_chain(&mut harness, content);
        assert_eq!(harness.get_tip().endorser_blocks.len(), 1);
    }
}

#[test]
fn nonconforming_bundle_gets_no_vote_but_commits_under_version_2() {
    let mut harness = create_harness(ProtocolVersion::V2);
    let data = select_bundles(vec![harness.network.create_nonconforming_bundle()]);
    let anchor = announce_data(&mut harness, &data);
    harness.run_for_ms(12_000);
    assert_eq!(harness.votes, []);
    let content = create_commit_content(&harness, &anchor.header, data);
    extend_chain(&mut harness, content);
    assert_eq!(harness.get_tip().endorser_blocks.len(), 1);
}

#[test]
fn void_body_does_not_reserve_the_inputs_of_the_eb_that_it_lists() {
    let mut harness = create_harness(ProtocolVersion::V3);
    let network = harness.network.clone();
    let data = harness.create_endorser_block(0..1);
    let anchor = announce_data(&mut harness, &data);
    let mut content = create_commit_content(&harness, &anchor.header, data);
    content.transactions = vec![network.create_child(&network.create_payment(1))];
    extend_chain(&mut harness, content);
    assert!(harness.get_tip().void_body.is_some());

    let conflicting = network.sign_transaction(network.begin_payment(0));
    extend_chain(
        &mut harness,
        BlockContent {
            transactions: vec![conflicting.clone()],
            ..BlockContent::default()
        },
    );
    assert!(
        harness
            .view
            .find_transaction(&network.create_payment(0).id())
            .is_none()
    );
    assert!(harness.view.find_transaction(&conflicting.id()).is_some());
}
