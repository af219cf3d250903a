//! What nodes learn of each other's backlogs: copies, and missing parents.

use surge_core::PeerId;
use surge_mempool::{BacklogList, MempoolMessage};

use crate::{
    node::*,
    outage::{end_outage, fill_backlog},
    peers::{create_nodes, deliver_message, run_nodes},
};

/// Gives the first node the backlog of an outage that has ended, and lets the others fetch its lists.
fn create_listed_backlog(nodes: &mut [TestNode]) -> Vec<Transaction> {
    let backlog = fill_backlog(&mut nodes[0]);
    nodes[0].advance_seconds(10);
    nodes[1..]
        .iter_mut()
        .for_each(|node| node.advance_seconds(70));
    end_outage(&mut nodes[0]);
    nodes[1..]
        .iter_mut()
        .for_each(|node| node.advance_seconds(12));
    run_nodes(nodes, 3);
    backlog
}

/// Offers `list` as the first peer, and answers the request.
fn deliver_signed_list(node: &mut TestNode, list: BacklogList) {
    deliver_message(
        node,
        0,
        MempoolMessage::OfferBacklogLists(vec![list.compute_id()]),
    );
    node.advance_seconds(1);
    deliver_message(node, 0, MempoolMessage::BacklogLists(vec![list]));
}

fn deliver_list(node: &mut TestNode, pool_index: usize, keys: Vec<u32>) {
    let node_key = &node.network.pools[pool_index].keys.node_key;
    let list = BacklogList::sign(&node.network.config, node_key, node.get_slot(), keys);
    deliver_signed_list(node, list);
}

fn is_relayed(node: &mut TestNode, key: u32) -> bool {
    node.sent.clear();
    deliver_message(node, 2, MempoolMessage::MissingParents(vec![key]));
    node.advance_step();
    (node.sent.iter()).any(|(_, message)| matches!(message, MempoolMessage::MissingParents(_)))
}

#[test]
fn copies_of_a_backlog_delay_no_new_transaction() {
    let network = create_slow_network();
    let mut nodes = create_nodes(&network);
    let backlog = create_listed_backlog(&mut nodes);
    let payment = network.create_payment(2_000);
    for transaction in backlog[300..].iter().chain([&payment]) {
        nodes[2].submit_transaction(transaction).unwrap();
    }
    nodes[2].advance_seconds(3);
    assert!(nodes[2].get_sealed_ids().contains(&payment.id()));

    // The first node may never release them.
    for _ in 0..20 {
        if nodes[2].get_metric("mempool_queued_bytes") > 0 {
            nodes[2].commit_pool();
        }
        nodes[2].advance_seconds(4);
    }
    assert_eq!(nodes[2].get_sealed_ids().len(), backlog[300..].len() + 1);
}

#[test]
fn listed_transactions_leave_memory_for_others() {
    let network = create_slow_network();
    let mut node = create_nodes(&network).remove(1);
    node.effects.limits.mempool.max_tracked_bytes = 100_000;
    let payments = create_payments(&network, 0..300);
    let compute_key =
        |payment: &Transaction| u32::from_be_bytes(*payment.id().as_ref().first_chunk().unwrap());
    deliver_list(&mut node, 0, payments.iter().map(compute_key).collect());
    assert_eq!(crate::congestion::count_admitted(&mut node, 0..300), 50);
    node.submit_transaction(&network.create_payment(300))
        .unwrap();
}

#[test]
fn a_peer_that_omits_a_list_does_not_keep_it_from_the_node() {
    let mut node = create_nodes(&create_network()).remove(1);
    let mut requested_peers = Vec::new();
    for _ in 0..6 {
        for peer in [0, 2] {
            deliver_message(&mut node, peer, MempoolMessage::OfferBacklogLists(vec![7]));
        }
        node.advance_seconds(1);
        for (peer, message) in std::mem::take(&mut node.sent) {
            if matches!(message, MempoolMessage::RequestBacklogLists(_)) {
                requested_peers.push(peer.0);
                deliver_message(
                    &mut node,
                    peer.0 as usize,
                    MempoolMessage::BacklogLists(Vec::new()),
                );
            }
        }
    }
    assert_eq!(requested_peers, [0, 2]);
}

#[test]
fn only_a_pool_lists_keys_and_only_up_to_its_share() {
    let network = surge_consensus::testing::TestNetwork::new(
        surge_consensus::ChainRule::Pipelined,
        &[1, 500, 499],
    );
    let mut node = create_nodes(&network).remove(1);
    assert!(!is_relayed(&mut node, 0));
    deliver_list(&mut node, 0, (0..1_000).collect());
    assert!(is_relayed(&mut node, 0));
    deliver_list(&mut node, 0, (1_000..2_000).collect());
    assert!(!is_relayed(&mut node, 1_000));
    node.advance_seconds(8);
    let list = BacklogList::sign(
        &network.config,
        &network.wallet_key,
        node.get_slot(),
        vec![2_000],
    );
    deliver_signed_list(&mut node, list);
    assert!(!is_relayed(&mut node, 2_000));
    assert!(node.effects.poll_violation().is_none());

    node.advance_seconds(650);
    node.set_problems([surge_core::Problem::CatchingUp]);
    node.advance_step();
    node.set_problems([]);
    deliver_list(&mut node, 0, (1_000..2_000).collect());
    assert!(is_relayed(&mut node, 1_000));
    assert!(!is_relayed(&mut node, 1));
}

#[test]
fn a_list_with_a_wrong_signature_is_a_violation() {
    let network = create_network();
    let mut node = create_nodes(&network).remove(1);
    let node_key = &network.pools[0].keys.node_key;
    let list = BacklogList::sign(
        &create_slow_network().config,
        node_key,
        node.get_slot(),
        vec![0],
    );
    deliver_signed_list(&mut node, list);
    assert_eq!(node.effects.poll_violation().unwrap().0, PeerId(0));
    assert!(!is_relayed(&mut node, 0));
}

#[test]
fn a_child_at_another_node_moves_its_parent_ahead_of_the_backlog() {
    let network = create_slow_network();
    let mut nodes = create_nodes(&network);
    let backlog = create_listed_backlog(&mut nodes);
    let parent = backlog.last().unwrap();
    let result = nodes[2].submit_transaction(&network.create_child(parent));
    assert!(result.is_err(), "the parent has left its node already");
    run_nodes(&mut nodes, 6);
    let sealed_ids = nodes[0].get_sealed_ids();
    assert!(sealed_ids.contains(&parent.id()));
    assert!(!sealed_ids.contains(&backlog[backlog.len() - 2].id()));
}

#[test]
fn a_requested_parent_overtakes_the_local_children_of_the_backlog() {
    let network = create_slow_network();
    let mut nodes = create_nodes(&network);
    let backlog = create_listed_backlog(&mut nodes);
    for parent in &backlog[300..470] {
        (nodes[0].submit_transaction(&network.create_child(parent))).unwrap();
    }
    let parent = network.create_child(&backlog[470]);
    nodes[0].submit_transaction(&parent).unwrap();
    let key = u32::from_be_bytes(*parent.id().as_ref().first_chunk().unwrap());
    deliver_message(&mut nodes[0], 2, MempoolMessage::MissingParents(vec![key]));
    nodes[0].advance_seconds(6);
    assert!(nodes[0].get_sealed_ids().contains(&parent.id()));
}

#[test]
fn requests_for_a_whole_backlog_add_no_release_while_the_link_has_a_long_queue() {
    let [control_bytes, queued_bytes] = [0, 480].map(|request_count| {
        let mut nodes = create_nodes(&create_slow_network());
        let backlog = create_listed_backlog(&mut nodes);
        nodes[0].commit_pool();
        let keys = (backlog[..request_count].iter())
            .map(|payment| u32::from_be_bytes(*payment.id().as_ref().first_chunk().unwrap()));
        nodes[0].load.download_backlog_bytes = 3 * SLOW_BYTES_PER_S;
        nodes[0].advance_step();
        deliver_message(
            &mut nodes[0],
            2,
            MempoolMessage::MissingParents(keys.collect()),
        );
        nodes[0].advance_seconds(5);
        nodes[0].get_metric("mempool_queued_bytes")
    });
    assert_eq!(queued_bytes, control_bytes);
}

#[test]
fn one_peer_neither_floods_missing_parents_nor_displaces_those_of_another() {
    let mut node = create_nodes(&create_network()).remove(1);
    for index in 0..5 {
        deliver_list(&mut node, 0, (1_000 * index..1_000 * (index + 1)).collect());
    }
    deliver_list(&mut node, 0, vec![u32::MAX]);
    for index in 0..20 {
        let keys = Vec::from_iter(0..5_000);
        deliver_message(&mut node, 0, MempoolMessage::MissingParents(keys));
        if index == 19 {
            deliver_message(&mut node, 2, MempoolMessage::MissingParents(vec![u32::MAX]));
        }
        node.advance_step();
    }
    let collect_keys = |receiver| {
        Vec::from_iter(node.sent.iter().flat_map(|sent| match sent {
            (peer, MempoolMessage::MissingParents(keys)) if *peer == receiver => keys.clone(),
            _ => Vec::new(),
        }))
    };
    assert!((2_000..=3_000).contains(&collect_keys(PeerId(2)).len()));
    assert_eq!(collect_keys(PeerId(0)), [u32::MAX]);
}
