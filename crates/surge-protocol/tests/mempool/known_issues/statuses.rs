//! Statuses, listings and feed events that are incomplete.

use surge_ledger::StakeAction;
use surge_protocol::mempool::{FeedEvent, PendingFeed};

use crate::{dependencies::add_registration, node::*};

#[test]
#[should_panic(expected = "the expiry of the child is not final")]
fn an_expiry_becomes_final_although_a_crash_interrupts_the_rollback_of_a_foreign_parent() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let parent = network.create_payment(0);
    let child = network.create_child(&parent);
    node.add_body(&[&parent]);
    node.submit_transaction(&child).unwrap();
    let synced_admissions = node.store.admissions.clone();
    node.chain.unconfirmed.clear();
    node.add_body(&[&create_bid(&network, 0, 200)]);
    node.store.admissions = synced_admissions;
    node.restart_mempool();
    node.set_problems([]);
    for _ in 0..3 {
        node.add_body(&[]);
        node.confirm_tip();
        node.advance_seconds(60);
    }
    assert!(
        node.get_expiry(&child).unwrap().is_final,
        "the expiry of the child is not final"
    );
}

#[test]
#[should_panic(expected = "both are pending without a conflict")]
fn the_feed_reports_the_conflict_of_transactions_that_read_each_others_input() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let mut feed = PendingFeed::new(&node.pending);
    node.receive_transactions(&[0, 1].map(|index| {
        let (reference, output) = &network.funds[1 - index];
        network.sign_transaction(
            network
                .begin_payment(index)
                .add_reference_input(*reference, output),
        )
    }));
    node.process_outputs();
    let events = feed.collect_events(&node.pending, &network.config, node.get_slot());
    assert!(
        !matches!(events[..], [FeedEvent::Pending(_), FeedEvent::Pending(_)]),
        "both are pending without a conflict"
    );
}

#[test]
#[should_panic(expected = "the delegation is not listed")]
fn a_bundled_child_that_needs_the_certificate_of_its_pending_parent_is_listed() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let registration =
        network.sign_transaction(add_registration(network.begin_payment(0), &network));
    let action = StakeAction::Delegate {
        credential: network.wallet_address.payment_credential(),
        pool_id: network.pools[0].genesis_pool.id,
    };
    let delegation =
        network.sign_transaction(begin_child(&[&registration]).add_stake_action(action));
    node.receive_transactions(&[registration.clone(), delegation.clone()]);
    node.advance_seconds(1);
    let listed_ids = node.list_pending();
    assert!(listed_ids.contains(&registration.id()));
    assert!(
        listed_ids.contains(&delegation.id()),
        "the delegation is not listed"
    );
}
