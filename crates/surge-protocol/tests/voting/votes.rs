//! Diffusion of the votes on one endorser block.

use std::time::Duration;

use surge_consensus::testing::{BlockContent, TestNetwork};
use surge_consensus::{
    AnnouncementId, Bitmap, BlockHash, Certificate, ChainRule, Checkpoint, CheckpointLink, Vote,
    VoteSubject,
};
use surge_core::{PeerId, TICK_INTERVAL, WriteTicket};
use surge_crypto::{Hash32, codec};
use surge_protocol::votes::{Flood, VoteMessage};
use surge_protocol::{Message, Output};

use crate::network::{Network, TestNode, WRITE_LATENCY};

const SUBJECT: VoteSubject = VoteSubject::EndorserBlock(AnnouncementId(Hash32([1; 32])));
const SECOND: Duration = Duration::from_secs(1);
const VOTING_PERIOD: Duration = Duration::from_secs(10);
const SUBJECT_LIFETIME: Duration = Duration::from_secs(60);

/// Creates unconnected pools of equal stake.
fn create_network(pool_count: usize) -> Network {
    Network::new(
        &TestNetwork::new(ChainRule::Pipelined, &vec![1_000; pool_count]),
        1,
    )
}

fn open_subject(network: &mut Network, node_indexes: impl IntoIterator<Item = usize>) {
    let committee = &network.chain[0].praos.context().committee;
    let start_time = network.config.start_time;
    for index in node_indexes {
        let TestNode { votes, effects, .. } = &mut network.nodes[index];
        votes.open_subject(
            effects,
            SUBJECT,
            committee.clone(),
            start_time + VOTING_PERIOD,
            start_time + SUBJECT_LIFETIME,
        );
    }
}

/// Creates a connected network on which every node has opened the subject.
fn create_mesh(pool_count: usize) -> Network {
    let mut network = create_network(pool_count);
    network.connect_mesh();
    open_subject(&mut network, 0..pool_count);
    network
}

/// Floods two headers from nodes 0 and 1, and returns the hash of the newer one.
fn flood_headers(network: &mut Network) -> BlockHash {
    let fixture = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let first = fixture.extend_chain(&fixture.genesis_block, BlockContent::default());
    let second = fixture.extend_chain(&first, BlockContent::default());
    network.record_floods(&[&first, &second].map(|block| block.header.clone().unwrap()));
    second.hash
}

/// Routes `subject` to its announcer, node 2, and to the producers of `parent_hash` and its parent.
fn set_routes(network: &mut Network, subject: &VoteSubject, parent_hash: BlockHash) {
    for (index, source) in network.find_upstreams(2) {
        let flood = Flood {
            source,
            parent_hash,
        };
        (network.nodes[index].votes).set_route(subject, flood, network.now);
    }
}

/// The cost of one certificate.
#[derive(Debug)]
struct Cost {
    /// From the votes until the last honest node has the certificate.
    latency: Duration,
    sent_bytes: usize,
}

/// Certifies a new routed subject with the votes of all nodes that do not withhold.
fn certify_subject(network: &mut Network, parent_hash: BlockHash) -> Cost {
    let start_time = network.now;
    let subject =
        VoteSubject::EndorserBlock(AnnouncementId(Hash32::digest(&codec::encode(&start_time))));
    let (committee, end_time) = (
        &network.chain[0].praos.context().committee,
        start_time + VOTING_PERIOD,
    );
    for node in &mut network.nodes {
        (node.votes).open_subject(
            &mut node.effects,
            subject,
            committee.clone(),
            end_time,
            end_time,
        );
        node.sent_bytes = 0;
    }
    set_routes(network, &subject, parent_hash);
    for node in network.nodes.iter_mut().filter(|node| !node.is_withholding) {
        let keys = node.keys.pool.as_ref().unwrap();
        assert!(node.votes.cast_vote(&mut node.effects, subject, keys));
    }
    while (network.nodes.iter()).any(|node| node.votes.get_certificate(&subject).is_none()) {
        assert!(network.now < end_time);
        network.run_for(TICK_INTERVAL);
    }
    Cost {
        latency: network.now.duration_since(start_time),
        sent_bytes: network.nodes.iter().map(|node| node.sent_bytes).sum(),
    }
}

fn cast_vote(node: &mut TestNode) -> bool {
    node.votes
        .cast_vote(&mut node.effects, SUBJECT, node.keys.pool.as_ref().unwrap())
}

fn cast_votes(nodes: &mut [TestNode]) {
    assert!(nodes.iter_mut().all(cast_vote));
}

fn sign_vote(network: &Network, index: usize, subject: VoteSubject) -> Vote {
    let keys = network.nodes[index].keys.pool.as_ref().unwrap();
    let seat = network.chain[0]
        .praos
        .context()
        .committee
        .find_seat(&keys.pool_id)
        .unwrap();
    Vote {
        seat,
        signature: subject.sign(&network.config.genesis_hash, &keys.voting_keys[0]),
    }
}

fn count_certified(nodes: &[TestNode]) -> usize {
    nodes
        .iter()
        .filter(|node| node.votes.get_certificate(&SUBJECT).is_some())
        .count()
}

/// Lets the first `voter_count` pools vote while those from `online_count` on are silent. Checks
/// the simulated latency, traffic and CPU time against their budgets.
fn check_diffusion(
    pool_count: usize,
    voter_count: usize,
    online_count: usize,
    has_route: bool,
) -> usize {
    let mut network = create_mesh(pool_count);
    network.nodes[online_count..]
        .iter_mut()
        .for_each(|node| node.partition = 1);
    network.run_for(TICK_INTERVAL);
    network
        .nodes
        .iter_mut()
        .for_each(|node| node.sent_bytes = 0);
    network.run_for(3 * SECOND);
    let vote_time = network.now;
    if has_route {
        let parent_hash = flood_headers(&mut network);
        set_routes(&mut network, &SUBJECT, parent_hash);
    }
    cast_votes(&mut network.nodes[..voter_count]);
    while count_certified(&network.nodes) < online_count {
        assert!(network.now < vote_time + 5 * SECOND);
        network.run_for(TICK_INTERVAL);
    }
    let latency = network.now.duration_since(vote_time);
    network.run_for(VOTING_PERIOD);

    let nodes = &network.nodes[..online_count];
    let compute_mean = |get_value: fn(&TestNode) -> usize| {
        nodes.iter().map(get_value).sum::<usize>() / online_count
    };
    let sent_bytes = compute_mean(|node| node.sent_bytes);
    let cpu_ms = compute_mean(|node| node.job_cost.as_millis() as usize);
    let received_count = compute_mean(|node| node.get_metric("votes_received_total") as usize);
    println!(
        "| {pool_count} | {voter_count} | {online_count} | {has_route} | {latency:?} | {received_count} | {sent_bytes} | {cpu_ms} |"
    );
    assert!(received_count <= voter_count);
    // 20 kB/s and 60 ms/s for 600 seats, at 0.46 subjects per second.
    assert!(sent_bytes <= 72 * pool_count.max(600));
    assert!(cpu_ms <= 130 * pool_count.max(600) / 600);
    assert!(nodes.iter().all(|node| node.banned_peers.is_empty()));
    let committee = &network.chain[0].praos.context().committee;
    let certificate = nodes[0].votes.get_certificate(&SUBJECT).unwrap();
    certificate
        .verify(&network.config.genesis_hash, &SUBJECT, committee)
        .unwrap();
    received_count
}

#[test]
fn exact_quorum_certifies_while_all_other_pools_are_silent() {
    let [polled_count, routed_count] =
        [false, true].map(|has_route| check_diffusion(80, 60, 60, has_route));
    assert!(routed_count * 4 < polled_count);
}

#[test]
fn spreading_certifies_when_every_route_ends_at_a_silent_peer() {
    let mut network = create_mesh(8);
    network.nodes[0].partition = 1;
    let flood = Flood {
        source: Some(PeerId(0)),
        parent_hash: BlockHash::default(),
    };
    for index in 1..8 {
        network.connect_nodes(0, index);
        network.nodes[index]
            .votes
            .set_route(&SUBJECT, flood, network.now);
    }
    network.run_for(SECOND / 4);
    cast_votes(&mut network.nodes[1..]);
    network.run_for(SECOND / 2);
    assert_eq!(count_certified(&network.nodes), 0);
    network.run_for(2 * SECOND);
    assert_eq!(count_certified(&network.nodes), 7);
}

#[test]
fn polling_certifies_after_its_timeout_when_no_vote_is_relayed() {
    let mut network = create_mesh(40);
    let flood = Flood {
        source: None,
        parent_hash: BlockHash::default(),
    };
    for node in &mut network.nodes {
        node.votes.set_route(&SUBJECT, flood, network.now);
    }
    cast_votes(&mut network.nodes);
    network.run_for(2 * SECOND);
    assert_eq!(count_certified(&network.nodes), 0);
    network.run_for(2 * SECOND);
    assert_eq!(count_certified(&network.nodes), 40);
}

/// The withholders include two of the three roots.
#[test]
fn a_withholding_fifth_soon_causes_no_timeout_and_less_than_twice_the_bytes() {
    let mut network = create_network(100);
    network.connect_mesh();
    let parent_hash = flood_headers(&mut network);
    let fault_free = certify_subject(&mut network, parent_hash);
    for node in &mut network.nodes[1..=20] {
        node.is_withholding = true;
    }
    // Votes are spread after a timeout until that has happened three times.
    for _ in 0..3 {
        let cost = certify_subject(&mut network, parent_hash);
        assert!(cost.latency < SECOND * 3 / 2, "{cost:?}");
    }
    let cost = certify_subject(&mut network, parent_hash);
    assert!(cost.latency < SECOND * 3 / 4, "{cost:?}");
    assert!(
        cost.sent_bytes < 2 * fault_free.sent_bytes,
        "{cost:?} against {fault_free:?}"
    );

    (network.nodes.iter_mut()).for_each(|node| node.is_withholding = false);
    network.run_for(60 * SECOND);
    let cost = certify_subject(&mut network, parent_hash);
    assert!(
        cost.sent_bytes < fault_free.sent_bytes * 11 / 10,
        "{cost:?} against {fault_free:?}"
    );
}

#[test]
#[ignore = "slow; prints the table in journal/vote-diffusion.md"]
fn large_networks_meet_the_budgets() {
    for (pool_count, voter_count, online_count) in [
        (40, 40, 40),
        (600, 600, 600),
        (600, 456, 600),
        (600, 456, 456),
        (1_000, 1_000, 1_000),
        (1_000, 760, 760),
    ] {
        for has_route in [false, true] {
            check_diffusion(pool_count, voter_count, online_count, has_route);
        }
    }
}

#[test]
fn certificate_waits_for_the_last_vote_of_the_quorum() {
    let mut network = create_mesh(20);
    cast_votes(&mut network.nodes[..14]);
    network.run_for(8 * SECOND);
    assert_eq!(count_certified(&network.nodes), 0);
    cast_votes(&mut network.nodes[14..15]);
    network.run_for(SECOND);
    assert_eq!(count_certified(&network.nodes), 20);
}

#[test]
fn vote_is_signed_once_and_sent_only_when_durable() {
    let mut network = create_mesh(4);
    network.run_for(SECOND);
    let sent_bytes = network.nodes[0].sent_bytes;
    assert!(cast_vote(&mut network.nodes[0]));
    assert!(!cast_vote(&mut network.nodes[0]));
    network.run_for(TICK_INTERVAL);
    assert_eq!(network.nodes[0].sent_bytes, sent_bytes);
    network.run_for(WRITE_LATENCY);
    assert!(network.nodes[0].sent_bytes > sent_bytes);
    network.run_for(VOTING_PERIOD);
    assert!(!cast_vote(&mut network.nodes[1]));
}

#[test]
fn checkpoint_vote_between_two_logged_votes_waits_for_the_store() {
    let mut network = create_network(2);
    network.connect_nodes(0, 1);
    let [source, target] = [0, 1].map(|round| Checkpoint::from_block(&network.chain[0], round));
    let subjects = [
        SUBJECT,
        VoteSubject::Checkpoint(CheckpointLink {
            source,
            target,
            nominee: None,
        }),
        VoteSubject::EndorserBlock(AnnouncementId(Hash32([2; 32]))),
    ];
    let (node, end_time) = (&mut network.nodes[0], network.now + VOTING_PERIOD);
    for subject in subjects {
        let committee = network.chain[0].praos.context().committee.clone();
        (node.votes).open_subject(&mut node.effects, subject, committee, end_time, end_time);
        let keys = node.keys.pool.as_ref().unwrap();
        assert!(node.votes.cast_vote(&mut node.effects, subject, keys));
    }
    let list_sent_subjects = |node: &mut TestNode| {
        node.votes.handle_written(&mut node.effects);
        let outputs = std::iter::from_fn(|| node.effects.poll_output());
        Vec::from_iter(outputs.filter_map(|output| match output {
            Output::Send {
                message: Message::Votes(VoteMessage::OwnVote { subject, .. }),
                ..
            } => Some(subject),
            _ => None,
        }))
    };
    node.effects.logged_tickets = WriteTicket(1)..=WriteTicket(3);
    assert_eq!(list_sent_subjects(node), [subjects[0], subjects[2]]);
    node.effects.written_ticket = WriteTicket(2);
    assert_eq!(list_sent_subjects(node), [subjects[1]]);
}

#[test]
fn late_and_partitioned_nodes_fetch_the_certificate_until_it_expires() {
    let mut network = create_network(8);
    network.connect_mesh();
    network.nodes[6].partition = 1;
    open_subject(&mut network, 0..7);
    cast_votes(&mut network.nodes[..6]);
    network.run_for(3 * VOTING_PERIOD);
    assert_eq!(count_certified(&network.nodes), 6);
    open_subject(&mut network, [7]);
    network.run_for(SECOND);
    assert_eq!(count_certified(&network.nodes), 7);
    network.nodes[6].partition = 0;
    network.run_for(5 * SECOND);
    assert_eq!(count_certified(&network.nodes), 8);
    network.run_for(SUBJECT_LIFETIME);
    assert_eq!(count_certified(&network.nodes), 0);
}

#[test]
fn certificate_requests_do_not_grow_with_the_number_of_subjects_without_votes() {
    let [few_bytes, many_bytes] = [20, 200].map(|subject_count| {
        let mut network = create_network(2);
        network.connect_nodes(0, 1);
        let (node, now) = (&mut network.nodes[0], network.now);
        for index in 0..subject_count {
            let subject = VoteSubject::EndorserBlock(AnnouncementId(Hash32([index; 32])));
            let committee = network.chain[0].praos.context().committee.clone();
            let expires = now + SUBJECT_LIFETIME;
            (node.votes).open_subject(&mut node.effects, subject, committee, now, expires);
        }
        network.run_for(SUBJECT_LIFETIME);
        network.nodes[0].sent_bytes
    });
    assert!(
        many_bytes < 2 * few_bytes,
        "{many_bytes} B against {few_bytes} B"
    );
}

/// Returns a star in which node 0 relays the first tree to node 1, and has sent nothing.
fn create_relay(pool_count: usize) -> Network {
    let mut network = create_network(pool_count);
    (1..10).for_each(|index| network.connect_nodes(0, index));
    open_subject(&mut network, [0]);
    let flood = Flood {
        source: Some(PeerId(1)),
        parent_hash: BlockHash::default(),
    };
    (network.nodes[0].votes).set_route(&SUBJECT, flood, network.now);
    network
}

fn route_votes(network: &mut Network, sender: usize, votes: Vec<Vote>, tree_index: Option<u8>) {
    let message = VoteMessage::RoutedVotes {
        subject: SUBJECT,
        votes,
        tree_index,
    };
    network.inject_message(sender, 0, message);
}

/// Returns the number of votes that the peers of node 0 have received after half a second.
fn count_relayed_votes(network: &mut Network) -> u64 {
    network.run_for(SECOND / 2);
    let peers = network.nodes[1..].iter();
    peers
        .map(|node| node.get_metric("votes_received_total"))
        .sum()
}

#[test]
fn only_valid_votes_of_a_tree_are_relayed_along_it_and_each_once() {
    let mut network = create_relay(10);
    let [first, second, third] = [2, 3, 4].map(|index| sign_vote(&network, index, SUBJECT));
    let forged_vote = Vote {
        signature: first.signature,
        ..third
    };
    route_votes(&mut network, 4, vec![forged_vote], Some(0));
    route_votes(&mut network, 2, vec![first], Some(0));
    route_votes(&mut network, 3, vec![first], Some(0));
    route_votes(&mut network, 3, vec![second], Some(1));
    route_votes(&mut network, 3, vec![second], Some(u8::MAX));
    assert_eq!(count_relayed_votes(&mut network), 1);
    assert_eq!(network.nodes[0].banned_peers, [4].into());
}

#[test]
fn each_timeout_spreads_the_own_vote_to_six_further_peers() {
    let mut network = create_relay(10);
    assert!(cast_vote(&mut network.nodes[0]));
    let counts = [0; 4].map(|_| count_relayed_votes(&mut network));
    assert_eq!(counts, [1, 1 + 6, 1 + 6, 1 + 9]);
    assert_eq!(network.nodes[0].get_metric("vote_timeouts_total"), 1);
}

#[test]
fn a_peer_spreads_at_most_eight_votes() {
    let mut network = create_relay(40);
    for index in 0..20 {
        let vote = sign_vote(&network, index, SUBJECT);
        route_votes(&mut network, 2, vec![vote], None);
    }
    assert_eq!(count_relayed_votes(&mut network), 8);
}

#[test]
fn a_relay_spreads_the_vote_of_its_producer() {
    for (producer, expected_count) in [(None, 1), (Some(PeerId(2)), 1 + 6)] {
        let mut network = create_relay(10);
        network.nodes[0].producer = producer;
        let (subject, vote) = (SUBJECT, sign_vote(&network, 2, SUBJECT));
        network.inject_message(2, 0, VoteMessage::OwnVote { subject, vote });
        assert_eq!(count_relayed_votes(&mut network), expected_count);
    }
}

#[test]
fn forged_votes_ban_their_sender_and_do_not_suppress_valid_votes() {
    let mut network = create_network(4);
    (1..4).for_each(|index| network.connect_nodes(0, index));
    open_subject(&mut network, [0]);
    let other_fork = VoteSubject::EndorserBlock(AnnouncementId::default());
    for (sender, signed_subject) in [(1, other_fork), (2, SUBJECT)] {
        let votes = (1..4)
            .map(|index| sign_vote(&network, index, signed_subject))
            .collect();
        network.inject_message(
            sender,
            0,
            VoteMessage::Votes {
                subject: SUBJECT,
                votes,
            },
        );
    }
    let vote = Vote {
        seat: 4,
        ..sign_vote(&network, 3, SUBJECT)
    };
    network.inject_message(
        3,
        0,
        VoteMessage::OwnVote {
            subject: SUBJECT,
            vote,
        },
    );
    network.run_for(SECOND);
    assert_eq!(network.nodes[0].banned_peers, [1, 3].into());
    assert_eq!(count_certified(&network.nodes), 1);
}

#[test]
fn invalid_certificates_ban_their_sender_and_are_not_adopted() {
    let mut network = create_network(4);
    open_subject(&mut network, 0..4);
    let votes = [0, 1].map(|index| sign_vote(&network, index, SUBJECT));
    let Certificate { signers, signature } =
        Certificate::aggregate(&network.chain[0].praos.context().committee, &votes).unwrap();
    for (sender, signers) in (1..).zip([
        signers,
        Bitmap::from_ones(4, 0..4),
        Bitmap::from_ones(5, 0..5),
    ]) {
        network.connect_nodes(0, sender);
        let certificate = Certificate { signers, signature };
        network.inject_message(
            sender,
            0,
            VoteMessage::Certificate {
                subject: SUBJECT,
                certificate,
            },
        );
    }
    network.run_for(SECOND);
    assert_eq!(network.nodes[0].banned_peers, [1, 2, 3].into());
    assert_eq!(count_certified(&network.nodes), 0);
}

#[test]
fn votes_on_unknown_or_ended_subjects_cost_no_verification() {
    let mut network = create_mesh(4);
    network.run_for(VOTING_PERIOD + SECOND);
    for subject in [
        SUBJECT,
        VoteSubject::EndorserBlock(AnnouncementId::default()),
    ] {
        let votes = (0..4)
            .map(|index| sign_vote(&network, index, subject))
            .collect();
        network.inject_message(1, 0, VoteMessage::Votes { subject, votes });
    }
    network.run_for(VOTING_PERIOD);
    assert_eq!(network.nodes[0].get_metric("votes_received_total"), 8);
    assert!(network.nodes.iter().all(|node| node.job_cost.is_zero()));
}

#[test]
fn repeated_requests_get_each_vote_once_and_bounded_replies() {
    let mut network = create_network(4);
    open_subject(&mut network, [0]);
    cast_votes(&mut network.nodes[..1]);
    network.run_for(SECOND);
    network.connect_nodes(0, 1);
    for _ in 0..10_000 {
        network.inject_message(
            1,
            0,
            VoteMessage::VoteRequest {
                subject: SUBJECT,
                excluded_seats: Bitmap::new(4),
            },
        );
    }
    network.run_for(SECOND);
    assert_eq!(network.nodes[1].get_metric("votes_received_total"), 1);
    assert!(network.nodes[0].sent_bytes < 15_000);
}

#[test]
fn a_node_that_has_ended_voting_stops_polling_and_still_accepts_the_certificate() {
    let end_voting = |node: &mut TestNode| node.votes.end_voting(node.effects.now, &SUBJECT);
    let [polling_bytes, ended_bytes] = [0, 12].map(|ended_count| {
        let mut network = create_mesh(12);
        cast_votes(&mut network.nodes[..6]);
        network.nodes[..ended_count].iter_mut().for_each(end_voting);
        network.run_for(VOTING_PERIOD);
        network
            .nodes
            .iter()
            .map(|node| node.sent_bytes)
            .sum::<usize>()
    });
    assert!(
        4 * ended_bytes < polling_bytes,
        "{ended_bytes} B against {polling_bytes} B"
    );
    let mut network = create_mesh(12);
    end_voting(&mut network.nodes[0]);
    cast_votes(&mut network.nodes[1..]);
    network.run_for(VOTING_PERIOD);
    assert!(network.nodes[0].votes.get_certificate(&SUBJECT).is_some());
}
