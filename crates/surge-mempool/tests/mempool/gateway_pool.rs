//! The mempools of a gateway pool, between which the test carries the changes.

use surge_consensus::testing::TestNetwork;
use surge_core::{ClientKey, SubmissionId, SubmitError};
use surge_mempool::{GatewayPoolEvent, PoolChange, TransactionState};

use crate::{
    node::*,
    peers::{create_nodes, run_nodes},
};

fn send_event(node: &mut TestNode, event: GatewayPoolEvent) {
    (node.mempool).handle_gateway_pool_event(&mut node.effects, event);
    node.process_outputs();
}

fn create_member(network: &TestNetwork, is_leader: bool) -> TestNode {
    let mut node = TestNode::new(network);
    send_event(&mut node, GatewayPoolEvent::Join { is_new: false });
    send_event(&mut node, GatewayPoolEvent::SetLeader(is_leader));
    node
}

/// Returns a leader and a follower.
fn create_members(network: &TestNetwork) -> [TestNode; 2] {
    [true, false].map(|is_leader| create_member(network, is_leader))
}

fn propose_transaction(
    leader: &mut TestNode,
    transaction: &Transaction,
) -> Result<Vec<PoolChange>, SubmitError> {
    let (id, client) = (SubmissionId(0), ClientKey(0));
    (leader.mempool).submit(&mut leader.effects, id, client, transaction.clone());
    leader.process_outputs();
    (leader.proposals.pop()).ok_or_else(|| leader.answers.pop().unwrap().unwrap_err())
}

/// Returns once `node` has acknowledged `changes`.
fn apply_changes(node: &mut TestNode, changes: &[PoolChange], is_partial: bool) {
    let event = GatewayPoolEvent::Apply {
        id: SubmissionId(1),
        changes: changes.to_vec(),
        is_partial,
    };
    send_event(node, event);
    for _ in 0..3 {
        if node.answers.is_empty() {
            node.advance_step();
        }
    }
    node.answers.pop().unwrap().unwrap();
}

fn admit_transaction(members: &mut [TestNode], transaction: &Transaction) -> Vec<PoolChange> {
    let changes = propose_transaction(&mut members[0], transaction).unwrap();
    (members.iter_mut()).for_each(|member| apply_changes(member, &changes, false));
    changes
}

fn is_expired(node: &TestNode, transaction: &Transaction) -> bool {
    matches!(node.get_state(transaction), TransactionState::Expired(_))
}

#[test]
fn a_proposal_that_is_never_applied_leaves_no_trace() {
    let network = create_network();
    let mut leader = create_member(&network, true);
    let [payment, rival] = [200, 100].map(|fee_percent| create_bid(&network, 0, fee_percent));
    propose_transaction(&mut leader, &payment).unwrap();
    leader.advance_seconds(2);
    assert!(!leader.has_admission(&payment));
    assert_eq!(
        (leader.list_pending(), leader.get_sealed_ids()),
        (vec![], vec![])
    );
    propose_transaction(&mut leader, &rival).unwrap();
}

#[test]
fn every_member_lists_a_chain_and_only_the_leader_bundles_it() {
    let network = create_network();
    let mut members = create_members(&network);
    let parent = network.create_payment(0);
    let chain = [parent.clone(), network.create_child(&parent)];
    for transaction in &chain {
        admit_transaction(&mut members, transaction);
    }
    for member in &mut members {
        assert_eq!(member.list_pending(), collect_ids(&chain));
        member.advance_seconds(20);
    }
    assert_eq!(members[0].get_sealed_ids(), collect_ids(&chain));
    assert_eq!(members[1].get_sealed_ids(), []);
}

#[test]
fn a_new_leader_bundles_only_what_its_predecessor_has_not() {
    let network = create_network();
    let mut members = create_members(&network);
    let [bundled, stranded] = [0, 1].map(|index| network.create_payment(index));
    admit_transaction(&mut members, &bundled);
    admit_transaction(&mut members, &stranded);
    let [mut predecessor, mut successor] = members;
    send_event(&mut predecessor, GatewayPoolEvent::SetLeader(false));
    send_event(&mut successor, GatewayPoolEvent::SetLeader(true));
    let rival = create_bid(&network, 1, 200);
    let result = propose_transaction(&mut successor, &rival);
    assert!(
        matches!(result, Err(SubmitError::Conflict(_))),
        "{result:?}"
    );
    successor.receive_transactions(&[bundled]);
    for member in [&mut predecessor, &mut successor] {
        member.advance_seconds(2);
    }
    assert_eq!(predecessor.get_sealed_ids(), []);
    assert_eq!(successor.get_sealed_ids(), [stranded.id()]);
}

#[test]
fn a_rival_is_not_released_between_the_proposal_and_the_commit_of_its_replacement() {
    let network = create_network();
    let mut members = create_members(&network);
    let [payment, replacement] = [100, 200].map(|fee_percent| create_bid(&network, 0, fee_percent));
    let child = network.create_child(&payment);
    let replacement_of_both = create_bid(&network, 0, 250);
    admit_transaction(&mut members, &payment);
    admit_transaction(&mut members, &child);
    propose_transaction(&mut members[0], &replacement).unwrap_err();
    let changes = propose_transaction(&mut members[0], &replacement_of_both).unwrap();
    for member in &mut members {
        member.advance_seconds(1);
        assert!(!member.get_sealed_ids().contains(&payment.id()));
        apply_changes(member, &changes, false);
        assert!(is_expired(member, &payment) && is_expired(member, &child));
        assert_eq!(member.list_pending(), [replacement_of_both.id()]);
    }
}

#[test]
fn a_follower_receives_the_ancestors_that_only_the_leader_has() {
    let network = create_network();
    let mut members = create_members(&network);
    let parent = network.create_payment(0);
    let child = network.create_child(&parent);
    members[0].receive_transactions(std::slice::from_ref(&parent));
    admit_transaction(&mut members, &child);
    assert_eq!(members[1].list_pending(), [parent.id(), child.id()]);
}

#[test]
fn a_follower_whose_tip_is_behind_lists_a_transaction_once_it_has_the_parent() {
    let network = create_network();
    let mut members = create_members(&network);
    let parent = network.create_payment(0);
    let child = network.create_child(&parent);
    members[0].add_body(&[&parent]);
    admit_transaction(&mut members, &child);
    assert_eq!(members[1].get_state(&child), TransactionState::Pending);
    members[1].add_body(&[&parent]);
    assert_eq!(members[1].list_pending(), [child.id()]);
}

#[test]
fn a_follower_whose_tip_is_ahead_expires_the_loser_of_a_block() {
    let network = create_network();
    let mut members = create_members(&network);
    let [winner, loser] = [100, 200].map(|fee_percent| create_bid(&network, 0, fee_percent));
    members[1].add_body(&[&winner]);
    admit_transaction(&mut members, &loser);
    assert!(is_expired(&members[1], &loser));
}

#[test]
fn a_replay_or_a_snapshot_in_any_order_keeps_a_replacement() {
    let network = create_network();
    let mut members = create_members(&network);
    let [payment, replacement] = [100, 200].map(|fee_percent| create_bid(&network, 0, fee_percent));
    let log = [&payment, &replacement].map(|new| admit_transaction(&mut members, new));
    let snapshot = [&payment, &replacement]
        .map(|stored| PoolChange::from(members[0].store.admissions[&stored.id()].clone()));
    let check_member = |member: &mut TestNode| {
        member.advance_seconds(10);
        assert!(is_expired(member, &payment));
        assert_eq!(member.list_pending(), [replacement.id()]);
        assert_eq!(member.get_sealed_ids(), []);
    };
    for (delay_s, order) in [(0, [0, 1]), (0, [1, 0]), (10, [0, 1])] {
        let mut member = create_member(&network, false);
        member.advance_seconds(delay_s);
        for index in order {
            apply_changes(&mut member, &snapshot[index..=index], true);
            member.advance_seconds(1);
        }
        apply_changes(&mut member, &[], false);
        check_member(&mut member);
        (log.iter()).for_each(|changes| apply_changes(&mut member, changes, false));
        check_member(&mut member);
    }
}

#[test]
fn a_late_change_does_not_readmit_a_confirmed_transaction() {
    let network = create_network();
    let [mut leader, mut follower] = create_members(&network);
    let parent = network.create_payment(0);
    let child = network.create_child(&parent);
    let log =
        [&parent, &child].map(|new| admit_transaction(std::slice::from_mut(&mut leader), new));
    follower.add_body(&[&parent]);
    follower.confirm_tip();
    follower.advance_seconds(10);
    apply_changes(&mut follower, &log.concat(), false);
    assert_eq!(follower.list_pending(), [child.id()]);
}

fn restart_member(node: &mut TestNode, is_new: bool) {
    node.restart_mempool();
    send_event(node, GatewayPoolEvent::Join { is_new });
    node.set_problems([]);
    node.advance_seconds(10);
}

#[test]
fn a_follower_releases_only_its_admissions_from_before_the_pool_after_a_restart() {
    let network = create_network();
    for is_new in [false, true] {
        let [own, replicated] = [0, 1].map(|index| network.create_payment(index));
        let mut node = TestNode::new(&network);
        node.submit_transaction(&own).unwrap();
        send_event(&mut node, GatewayPoolEvent::Join { is_new: true });
        let changes = admit_transaction(&mut [create_member(&network, true)], &replicated);
        apply_changes(&mut node, &changes, false);
        restart_member(&mut node, is_new);
        assert_eq!(node.get_sealed_ids(), [own.id()], "is_new = {is_new}");
    }
}

#[test]
fn a_member_with_an_old_disk_releases_only_what_the_pool_lacks() {
    let network = create_network();
    let [payment, replacement] = [100, 200].map(|fee_percent| create_bid(&network, 0, fee_percent));
    let [replicated, lost] = [1, 2].map(|index| network.create_payment(index));
    let mut members = create_members(&network);
    let mut log =
        Vec::from_iter([&payment, &replicated].map(|new| admit_transaction(&mut members, new)));
    admit_transaction(&mut members, &lost);
    log.push(admit_transaction(&mut members[..1], &replacement));
    let follower = &mut members[1];
    restart_member(follower, true);
    assert_eq!(follower.get_sealed_ids(), []);
    apply_changes(follower, &log.concat(), false);
    send_event(follower, GatewayPoolEvent::Synchronized);
    follower.advance_seconds(10);
    assert!(is_expired(follower, &payment));
    assert_eq!(follower.get_sealed_ids(), [lost.id()]);
    restart_member(follower, false);
    assert_eq!(follower.get_sealed_ids(), [lost.id()]);
}

#[test]
fn a_follower_bundles_what_its_leader_forwards_to_it() {
    let network = create_network();
    let mut nodes = create_nodes(&network);
    for (node, is_leader) in nodes.iter_mut().zip([true, false]) {
        send_event(node, GatewayPoolEvent::Join { is_new: false });
        send_event(node, GatewayPoolEvent::SetLeader(is_leader));
    }
    nodes[0].load.is_near_origin_limit = true;
    run_nodes(&mut nodes, 1);
    let payment = network.create_payment(0);
    admit_transaction(&mut nodes[..2], &payment);
    run_nodes(&mut nodes, 1);
    let sealed_ids = Vec::from_iter(nodes[..2].iter().map(TestNode::get_sealed_ids));
    assert_eq!(sealed_ids, [vec![], vec![payment.id()]]);
}

#[test]
fn one_proposal_admits_a_chain_up_to_its_first_conflict_and_leaves_no_trace() {
    let network = create_network();
    let mut members = create_members(&network);
    let parent = network.create_payment(0);
    let child = network.create_child(&parent);
    let grandchild = network.create_child(&child);
    let rival = network.sign_transaction(begin_child(&[&child]).set_fee_percent(200));
    let chain = [&parent, &child, &grandchild, &rival].map(|link| (ClientKey(0), link.clone()));
    let event = GatewayPoolEvent::ProposeChain {
        id: SubmissionId(0),
        chain: chain.into(),
    };
    send_event(&mut members[0], event);
    let changes = members[0].proposals.pop().unwrap();
    for member in &mut members {
        member.advance_seconds(1);
        assert!(!member.has_admission(&parent));
        assert_eq!(
            (member.list_pending(), member.get_sealed_ids()),
            (vec![], vec![])
        );
        apply_changes(member, &changes, false);
        assert_eq!(
            member.list_pending(),
            collect_ids([&parent, &child, &grandchild])
        );
    }
}
