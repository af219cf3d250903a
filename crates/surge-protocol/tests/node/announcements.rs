//! The declarations that voters check, and which announcements and EBs a node fetches.

use surge_consensus::{testing::*, *};
use surge_crypto::ed25519;
use surge_protocol::{Message, diffusion::DiffusionMessage, endorsement::EndorsementMessage};

use crate::harness::Harness;

fn send_empty_block(harness: &mut Harness) {
    harness.send_block(&harness.forge_block(&harness.get_tip(), BlockContent::default()));
}

/// Announces the result of `create_data`, which gets the least TTL of an EB, with the proposal that
/// `edit_proposal` has changed. Returns whether the node votes for it.
fn earns_vote(
    create_data: impl FnOnce(&Harness, u64) -> std::sync::Arc<EbData>,
    edit_proposal: impl FnOnce(&mut EbProposal),
) -> bool {
    let mut harness = Harness::new(ChainRule::Pipelined);
    send_empty_block(&mut harness);
    let config = harness.network.config.clone();
    let slot = config.get_announcement_slot(&config.initial_parameters, harness.get_tip().slot, 1);
    let min_ttl = slot + config.count_slots(11_000) + 12 * config.initial_timing.slots_per_block;
    let data = create_data(&harness, min_ttl);
    harness.serve_endorser_block(&data);
    let mut proposal = harness.network.create_proposal(&data);
    edit_proposal(&mut proposal);
    harness.send_in_slot(harness.sign_follow_up(1, None, proposal));
    harness.run_for_ms(12_000);
    !harness.votes.is_empty()
}

#[test]
fn valid_until_must_be_the_earliest_ttl_and_leave_twelve_block_intervals() {
    let check_ttl = |missing_slots: u64, edit_proposal: fn(&mut EbProposal)| {
        let create_data = |Harness { network, .. }: &Harness, min_ttl: u64| {
            let payment = network.begin_payment(0).set_ttl(min_ttl - missing_slots);
            network.create_endorser_block(0, &[network.sign_transaction(payment)])
        };
        earns_vote(create_data, edit_proposal)
    };
    assert!(check_ttl(0, |_| {}));
    assert!(!check_ttl(1, |_| {}));
    assert!(!check_ttl(0, |proposal| proposal.valid_until = None));
    assert!(!check_ttl(0, |proposal| *proposal
        .valid_until
        .as_mut()
        .unwrap() += 1));
}

#[test]
fn work_level_must_pay_for_the_transactions_without_draining_the_bucket() {
    let check_level = |edit_proposal: fn(&mut EbProposal)| {
        earns_vote(
            |harness, _| harness.create_endorser_block(0..5),
            edit_proposal,
        )
    };
    assert!(check_level(|_| {}));
    assert!(!check_level(|proposal| proposal.work_level = None));
    assert!(!check_level(|proposal| proposal.work_level = Some(0)));
    assert!(!check_level(
        |proposal| proposal.work_level = Some(WorkLimits::default().budget_depth_ns - 1)
    ));
}

#[test]
fn bundle_of_an_unregistered_origin_earns_no_vote() {
    let create_data = |Harness { network, .. }: &Harness, _| {
        let (key, payment) = (
            ed25519::SecretKey::from_seed(&[9; 32]),
            network.create_payment(0),
        );
        let bundle = Bundle::sign(
            &network.config,
            &key,
            0,
            false,
            vec![payment.bytes().clone()],
        );
        select_bundles(vec![
            VerifiedBundle {
                bundle,
                transactions: vec![payment],
            }
            .into(),
        ])
    };
    assert!(!earns_vote(create_data, |_| {}));
}

#[test]
fn node_without_the_certificate_fetches_an_eb_after_its_vote_deadline() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let data = harness.create_endorser_block(0..8);
    let block = harness.forge_announcement(&data, None);
    harness.edit_reply = |message| {
        (!matches!(message, Message::Diffusion(DiffusionMessage::Bundle(_)))).then_some(message)
    };
    harness.send_block(&block);
    harness.run_for_ms(13_500);
    assert!(!harness.job_names.contains(&"validate_eb"));
    harness.edit_reply = Some;
    harness.run_for_ms(20_000);
    assert!(harness.job_names.contains(&"validate_eb"));
}

#[test]
fn requested_ancestors_stay_within_the_limit_of_their_election() {
    const INDEX_COUNT: u16 = 30;
    let mut harness = Harness::new(ChainRule::Pipelined);
    let proposal = harness
        .network
        .create_proposal(&harness.create_endorser_block(0..1));
    send_empty_block(&mut harness);
    let branches = [1, 2, 3, 4, 5].map(|budget_level| {
        let mut parent = None;
        Vec::from_iter((1..=INDEX_COUNT).map(|index| {
            let follow_up = harness.sign_follow_up(
                index,
                parent,
                EbProposal {
                    budget_level,
                    ..proposal.clone()
                },
            );
            parent = Some(follow_up.announcement().id());
            follow_up
        }))
    });
    harness.run_for_ms(50_000);
    send_empty_block(&mut harness);
    for (index, branch) in (1..).zip(branches) {
        let parent = branch.last().map(|follow_up| follow_up.announcement().id());
        harness.send_in_slot(harness.sign_follow_up(index, parent, proposal.clone()));
        for ancestor in branch.into_iter().rev() {
            harness.send_message(EndorsementMessage::FollowUp(ancestor));
        }
    }
    assert_eq!(
        harness.get_metric("ebs_announced_total", None),
        u64::from(2 * INDEX_COUNT + 5)
    );
}
