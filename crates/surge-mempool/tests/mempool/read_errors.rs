//! A failed read of the store is never taken for an absent record.

use surge_core::SubmitError;

use crate::{node::*, settlement::evict_expiries};

#[test]
fn confirmed_transaction_is_not_invalid_when_its_lookup_fails() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let payment = network.create_payment(0);
    node.add_body(&[&payment]);
    node.add_body(&[]);
    node.confirm_tip();

    node.store.fail_read_after(0);
    let result = node.submit_transaction(&payment);
    assert!(
        matches!(result, Err(SubmitError::StoreUnreadable(_))),
        "{result:?}"
    );
    node.submit_transaction(&payment).unwrap();
}

#[test]
fn restart_resolves_every_admission_whichever_read_fails() {
    let network = create_network();
    let [parent, loser] = [0, 1].map(|index| network.create_payment(index));
    let child = network.create_child(&parent);
    let winner = network.sign_transaction(network.begin_payment(1));
    for read_count in 0.. {
        let mut node = TestNode::new(&network);
        for transaction in [&parent, &child, &loser] {
            node.submit_transaction(transaction).unwrap();
        }
        node.restart_mempool();
        node.add_body(&[&winner]);
        node.confirm_tip();

        node.store.fail_read_after(read_count);
        node.set_problems([]);
        node.advance_seconds(15);
        assert_eq!(
            node.get_sealed_ids(),
            [parent.id(), child.id()],
            "read {read_count}"
        );
        assert!(node.get_expiry(&loser).unwrap().is_final);
        if !node.store.has_read_failed() {
            assert!(read_count > 3);
            break;
        }
    }
}

#[test]
fn evicted_expiry_is_read_again_after_a_failure() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let parent = network.create_payment(0);
    let orphan = network.create_child(&parent);
    node.add_body(&[&parent]);
    node.submit_transaction(&orphan).unwrap();
    // After the restart, the node has no copy of the parent.
    node.store.admissions.remove(&parent.id());
    node.restart_mempool();
    node.roll_back_chain();
    node.restart_mempool();
    node.set_problems([]);
    evict_expiries(&mut node);

    node.store.fail_read_after(0);
    node.advance_seconds(10);
    assert!(node.store.has_read_failed());
    node.add_body(&[&parent]);
    node.confirm_tip();
    node.advance_seconds(10);
    assert_eq!(node.get_expiry(&orphan), None);
}

#[test]
fn an_unreadable_admission_delays_only_itself_and_its_descendants() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let [unreadable, readable, later] = [0, 1, 2].map(|index| network.create_payment(index));
    let child = network.create_child(&unreadable);
    for transaction in [&unreadable, &child, &readable] {
        node.submit_transaction(transaction).unwrap();
    }
    node.restart_mempool();
    node.store.unreadable_ids = vec![unreadable.id()];
    node.set_problems([]);
    node.advance_seconds(80);
    node.submit_transaction(&later).unwrap();
    let result = node.submit_transaction(&network.sign_transaction(begin_child(&[&unreadable])));
    assert!(
        matches!(result, Err(SubmitError::StoreUnreadable(_))),
        "{result:?}"
    );
    node.advance_seconds(1);
    assert_eq!(node.get_sealed_ids(), [readable.id(), later.id()]);
    assert_eq!(node.get_expiry(&child), None);

    node.store.unreadable_ids.clear();
    node.advance_seconds(2);
    assert_eq!(node.get_sealed_ids()[2..], [unreadable.id(), child.id()]);
}

#[test]
fn an_unreadable_admission_holds_its_inputs_against_a_cheaper_rival() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let [original, rival] = [200, 100].map(|fee_percent| create_bid(&network, 0, fee_percent));
    node.submit_transaction(&original).unwrap();
    node.submit_transaction(&rival).unwrap_err();
    node.restart_mempool();
    node.store.unreadable_ids = vec![original.id()];
    node.set_problems([]);
    node.advance_seconds(5);
    assert!(
        node.submit_transaction(&rival).is_err(),
        "the cheaper rival was admitted"
    );
}

#[test]
fn the_input_of_an_unreadable_admission_stays_spent_after_a_deep_rollback() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let [original, rival] = [200, 100].map(|fee_percent| create_bid(&network, 0, fee_percent));
    node.submit_transaction(&original).unwrap();
    node.add_body(&[&original]);
    (0..3).for_each(|_| node.add_body(&[]));
    node.store.unreadable_ids = vec![original.id()];
    node.roll_back_chain();
    node.advance_seconds(200);
    let result = node.submit_transaction(&rival);
    assert!(
        matches!(result, Err(SubmitError::StoreUnreadable(_))),
        "{result:?}"
    );
    let mut query = node.pending.begin_query(&network.config, node.get_slot());
    assert_eq!(query.find_spender(&network.funds[0].0), Some(original.id()));
}
