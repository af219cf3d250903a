//! Encodings with one id differ in their witnesses and in `is_valid`, and so in validity.

use surge_consensus::testing::TestNetwork;
use surge_core::{AdmissionStatus, testing::create_admission};
use surge_ledger::verify_transaction;

use crate::{feed::Subscriber, node::*, scripts::create_mints};

/// Replaces the item at `item_index` of the transaction's top-level CBOR array.
fn replace_item(transaction: &Transaction, item_index: usize, item: u8) -> Transaction {
    let mut decoder = minicbor::Decoder::new(transaction.bytes());
    decoder.array().unwrap();
    (0..item_index).for_each(|_| decoder.skip().unwrap());
    let start = decoder.position();
    decoder.skip().unwrap();
    let mut bytes = transaction.bytes().to_vec();
    bytes.splice(start..decoder.position(), [item]);
    let copy = verify_transaction(&bytes.into()).unwrap();
    assert_eq!(copy.id(), transaction.id());
    copy
}

/// Returns pairs of a valid transaction and its copy: without witnesses, and with `is_valid` false.
fn create_copies(network: &TestNetwork) -> [(Transaction, Transaction); 2] {
    const EMPTY_MAP: u8 = 0xa0;
    const FALSE: u8 = 0xf4;
    let (payment, [mint, _]) = (network.create_payment(0), create_mints(network));
    [
        (payment.clone(), replace_item(&payment, 1, EMPTY_MAP)),
        (mint.clone(), replace_item(&mint, 2, FALSE)),
    ]
}

#[track_caller]
fn assert_pending_bytes(node: &TestNode, expected: &Transaction) {
    let admission = &node.store.admissions[&expected.id()];
    assert_eq!(admission.status, AdmissionStatus::Pending);
    assert!(admission.bytes == expected.bytes());
}

/// Restarts `node` with `copy` in its store, as an older release could have written it.
pub fn restart_with_record(node: &mut TestNode, copy: &Transaction) {
    (node.store).write_records(vec![create_admission(copy, AdmissionStatus::Pending)]);
    node.restart_mempool();
    node.set_problems([]);
    node.advance_step();
}

#[test]
fn a_copy_of_an_included_transaction_does_not_overwrite_its_record() {
    let network = create_network();
    for (original, copy) in create_copies(&network) {
        let mut node = TestNode::new(&network);
        node.submit_transaction(&original).unwrap();
        node.add_body(&[&original]);
        (0..2).for_each(|_| node.add_body(&[]));
        node.submit_transaction(&copy).unwrap();
        assert_pending_bytes(&node, &original);
        node.roll_back_chain();
        node.advance_step();
        assert_eq!(node.list_pending(), [original.id()]);
    }
}

#[test]
fn a_copy_of_an_announced_transaction_is_tracked_with_the_bytes_of_the_endorser_block() {
    let network = create_network();
    let [(original, copy), _] = create_copies(&network);
    let mut transactions = create_payments(&network, 1..70);
    transactions.insert(50, original.clone());
    let data = network.create_endorser_block(0, &transactions);
    for is_only_on_disk in [false, true] {
        let mut node = TestNode::new(&network);
        node.announce_endorser_block(&data);
        assert!(node.submit_transaction(&copy).is_err());
        assert!(!node.has_admission(&copy));

        for bundle in &data.bundles {
            node.add_bundle(bundle.clone());
        }
        if is_only_on_disk {
            node.restart_mempool();
            node.set_problems([]);
            node.publish_views();
        }
        node.submit_transaction(&copy).unwrap();
        node.roll_back_chain();
        assert_pending_bytes(&node, &original);
    }
}

#[test]
fn a_stored_invalid_copy_is_not_reported_and_yields_to_a_submission() {
    let network = create_network();
    for (original, copy) in create_copies(&network) {
        let mut node = TestNode::new(&network);
        restart_with_record(&mut node, &copy);
        assert_eq!(node.list_pending(), []);
        assert_eq!(Subscriber::new(&node).read_events(&mut node), []);
        node.submit_transaction(&original).unwrap();
        assert_pending_bytes(&node, &original);
        node.advance_seconds(1);
        assert_eq!(node.get_sealed_ids(), [original.id()]);
    }
}

#[test]
fn a_stored_invalid_copy_yields_to_the_bytes_of_a_rolled_back_block() {
    let network = create_network();
    for (original, copy) in create_copies(&network) {
        let mut node = TestNode::new(&network);
        node.add_body(&[&original]);
        restart_with_record(&mut node, &copy);
        node.roll_back_chain();
        node.advance_step();
        assert_pending_bytes(&node, &original);
        assert_eq!(node.list_pending(), [original.id()]);
    }
}

#[test]
fn a_bundled_parent_with_the_wrong_flag_is_never_listed() {
    let network = create_network();
    let [_, (parent, copy)] = create_copies(&network);
    let mut node = TestNode::new(&network);
    node.add_body(&[&parent]);
    node.submit_transaction(&network.sign_transaction(begin_child(&[&parent])))
        .unwrap();
    // An earlier release did not record a parent that a block had.
    node.store.admissions.remove(&parent.id());
    node.restart_mempool();
    node.roll_back_chain();
    node.restart_mempool();
    node.add_bundle(crate::scripts::create_bundle(&network, 1, &[copy]));
    node.set_problems([]);
    node.advance_seconds(6);
    assert_eq!(node.list_pending(), []);
    assert!(!node.has_admission(&parent));
}

#[test]
fn thousands_of_concurrent_resubmissions_are_answered_from_the_stored_bundles() {
    use surge_core::{ClientKey, SubmissionId};

    let network = create_network();
    let mut node = TestNode::new(&network);
    let payments = create_payments(&network, 0..2_500);
    let data = network.create_endorser_block(0, &payments);
    for bundle in &data.bundles {
        node.add_bundle(bundle.clone());
    }
    node.restart_mempool();
    node.set_problems([]);
    node.announce_endorser_block(&data);
    for (id, payment) in (0..).zip(payments) {
        (node.mempool).submit(&mut node.effects, SubmissionId(id), ClientKey(0), payment);
    }
    node.process_outputs();
    assert_eq!(node.answers.iter().flatten().count(), 2_500);
}
