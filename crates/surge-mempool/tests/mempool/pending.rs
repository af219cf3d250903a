//! Queries see the pending transactions that admission sees.

use surge_ledger::TransactionBuilder;
use surge_mempool::PendingOutputIndex;

use crate::node::*;

#[test]
fn valid_bundled_transactions_are_listed_and_invalid_ones_are_not() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let (parent, own) = (network.create_payment(0), network.create_payment(1));
    let child = network.create_child(&parent);
    let invalid = network.sign_transaction(network.begin_payment(2).set_valid_from(u64::MAX));
    let (invalid_child, rival) = (network.create_child(&invalid), create_bid(&network, 1, 900));
    node.submit_transaction(&own).unwrap();
    node.receive_transactions(
        &[&child, &parent, &invalid, &invalid_child, &rival].map(Clone::clone),
    );
    node.process_outputs();
    assert_eq!(node.list_pending(), collect_ids([&own, &child, &parent]));
    let mut query = node.pending.begin_query(&network.config, node.get_slot());
    let get_reference = |transaction: &Transaction| transaction.id().get_output_reference(0);
    assert_eq!(query.find_spender(&child.inputs()[0]), Some(child.id()));
    assert_eq!(query.find_spender(&own.inputs()[0]), Some(own.id()));
    assert!(query.find_output(&get_reference(&child)).is_some());
    assert!(query.find_output(&get_reference(&invalid_child)).is_none());
    assert!(query.find_transaction(invalid.id()).is_none());
}

#[test]
fn an_exhausted_work_budget_suspends_no_transaction() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let root = network.create_payment(0);
    let (root_reference, root_output) = root.iter_outputs().last().unwrap();
    node.submit_transaction(&root).unwrap();
    let mut readers = Vec::new();
    for index in 1..60 {
        let add_reference = |builder: TransactionBuilder, (reference, output): &(_, _)| {
            builder.add_reference_input(*reference, output)
        };
        let builder = network
            .begin_payment(index)
            .add_reference_input(root_reference, &root_output.to_output());
        readers.push(
            network.sign_transaction(
                network.funds[3_000..3_400]
                    .iter()
                    .fold(builder, add_reference),
            ),
        );
        node.submit_transaction(readers.last().unwrap()).unwrap();
        node.advance_step();
    }
    node.add_body(&[&root]);
    assert_eq!(node.list_pending(), collect_ids(&readers));
    node.add_body(&[&network.create_child(&root)]);
    assert!(
        readers
            .iter()
            .all(|reader| node.get_expiry(reader).is_some())
    );
}

#[test]
fn a_bundled_rival_of_an_admitted_transaction_is_suspended_and_not_refused() {
    let network = create_network();
    let (own, rival) = (create_bid(&network, 0, 200), create_bid(&network, 0, 100));
    for (winner, loser) in [(&own, &rival), (&rival, &own)] {
        let mut node = TestNode::new(&network);
        node.submit_transaction(&own).unwrap();
        node.receive_transactions(std::slice::from_ref(&rival));
        node.submit_transaction(&rival).unwrap();
        node.advance_seconds(6);
        assert!(node.has_admission(&rival) && node.get_expiry(&rival).is_none());
        assert_eq!(node.list_pending(), [own.id()]);
        assert_eq!(node.get_sealed_ids(), [own.id()]);

        node.add_body(&[winner]);
        node.confirm_tip();
        node.advance_seconds(6);
        assert!(node.get_expiry(winner).is_none());
        assert!(node.get_expiry(loser).unwrap().is_final);
    }
}

#[test]
fn an_admission_is_described_as_suspended_while_its_expiry_is_written() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let (payment, rival) = (network.create_payment(0), create_bid(&network, 0, 200));
    node.submit_transaction(&payment).unwrap();
    node.add_body(&[&rival]);
    let mut query = node.pending.begin_query(&network.config, node.get_slot());
    let detail = query.describe_admission(payment.id()).unwrap();
    assert!(detail.is_suspended);
    assert_eq!(detail.conflict.unwrap().spender, rival.id());
}

#[test]
fn the_lazy_list_and_the_output_index_agree_with_a_scan() {
    let network = create_network();
    let (mut node, mut index) = (TestNode::new(&network), PendingOutputIndex::default());
    let credential = network.wallet_address.payment_credential();
    let payments = Vec::from_iter((0..400).map(|index| network.create_payment(index)));
    let mut views = Vec::new();
    for chunk in payments.chunks(40) {
        node.submit_transaction(&chunk[0]).unwrap();
        // The bundles overlap with each other and with the admission.
        for start in 0..20 {
            node.receive_transactions(&chunk[2 * start..(2 * start + 3).min(40)]);
        }
        node.add_body(&Vec::from_iter(chunk.iter().skip(2).take(30)));
        node.advance_step();
        views.push(node.pending.clone());
    }
    for view in views.iter().chain(views.iter().rev().step_by(3)) {
        index.follow_view(view);
        let begin_query = || view.begin_query(&network.config, node.get_slot());
        let mut expected = collect_ids(begin_query().list_transactions(|_| true));
        assert!(!expected.is_empty());
        let candidates = index.iter_candidates(credential);
        assert_eq!(
            collect_ids(begin_query().select_listed(candidates)),
            expected
        );
        expected.reverse();
        assert_eq!(collect_ids(begin_query().iter_listed().rev()), expected);
    }
}
