//! Discovery, peer selection and the sharing of inbound slots.

mod network;

use std::collections::BTreeSet;

use surge_consensus::{ChainRule, testing::TestNetwork};

use self::network::*;
use super::*;
use crate::Event;

#[test]
fn nodes_redial_at_different_times_after_an_unanswered_join() {
    let mut network = Network::new(20);
    let (address, start_time) = (get_address(0), network.now);
    let redial_delays = network.nodes[1..].iter_mut().map(|(manager, effects)| {
        let info = PeerInfo {
            address,
            ..surge_core::testing::create_peer_info(get_identity(0), true, Duration::ZERO)
        };
        effects.now = start_time;
        manager.handle_connected(effects, PeerId(1), info);
        let is_redial =
            |output| matches!(output, Output::Connect { address: dialed } if dialed == address);
        while !std::iter::from_fn(|| effects.poll_output()).any(is_redial) {
            effects.now += surge_core::TICK_INTERVAL;
            assert!(effects.now < start_time + Duration::from_secs(21));
            manager.handle_tick(effects);
        }
        effects.now.duration_since(start_time).as_secs()
    });
    let redial_delays = BTreeSet::from_iter(redial_delays);
    assert!(redial_delays.len() >= 8, "{redial_delays:?}");
}

#[test]
fn thousand_nodes_form_one_mesh_from_three_bootstrap_addresses() {
    let mut network = Network::new(1_000);
    network.run_for(5);
    assert!(network.is_connected());
    network.run_for(15);
    for peers in network.list_neighbors() {
        assert!(
            (9..=19).contains(&peers.len()),
            "a node has {} peers",
            peers.len()
        );
        assert_eq!(BTreeSet::from_iter(&peers).len(), peers.len());
    }
    let local_percent = 100 * network.count_edges(|node, peer| node % 3 == peer % 3)
        / network.count_edges(|_, _| true);
    assert!(
        (50..=80).contains(&local_percent),
        "{local_percent}% of the edges are inside a region"
    );
}

#[test]
fn partition_heals_within_ten_seconds_although_both_sides_are_full() {
    let mut network = Network::new(100);
    network.run_for(20);
    network.start_partition(40);
    network.run_for(600);
    assert!(!network.is_connected());
    assert!(
        network
            .list_neighbors()
            .iter()
            .all(|peers| peers.len() >= 9)
    );
    network.partition_index = 0;
    network.run_for(10);
    let crossing_count = network.count_edges(|node, peer| (node < 40) != (peer < 40));
    assert!(
        crossing_count >= 100,
        "{crossing_count} edges cross the former partition"
    );
}

#[test]
fn redraw_reaches_the_other_side_of_a_former_partition_and_is_rate_limited() {
    let mut network = Network::new(100);
    network.run_for(20);
    network.start_partition(20);
    network.run_for(20);
    network.partition_index = 0;
    network.run_for(70);
    let list_drawn_peers = |network: &Network| {
        let drawn = network.nodes[0].0.iter_active(Some(Role::Staked));
        BTreeSet::from_iter(drawn.map(|(_, connection)| connection.info.address))
    };
    let mut addresses = BTreeSet::new();
    for _ in 0..20 {
        let (manager, effects) = &mut network.nodes[0];
        (0..100).for_each(|_| manager.redraw_peer(effects));
        network.run_for(1);
        assert!(list_drawn_peers(&network).len() <= 2);
        addresses.extend(list_drawn_peers(&network));
    }
    assert!((7..=13).contains(&addresses.len()), "{addresses:?}");
    assert!(addresses.last() >= Some(&get_address(20)));
}

#[test]
fn isolated_node_rejoins_within_four_seconds() {
    let mut network = Network::new(30);
    network.run_for(20);
    network.start_partition(29);
    network.run_for(600);
    network.partition_index = 0;
    network.run_for(4);
    assert!(network.list_neighbors()[29].len() >= 6);
}

#[test]
fn simultaneous_dials_leave_one_connection() {
    let mut network = Network::new(2);
    network.run_for(1);
    assert_eq!(network.list_neighbors(), [[1], [0]]);
    network.run_for(30);
    assert_eq!((network.links.len(), network.link_count), (1, 2));
}

#[test]
fn node_dials_its_own_address_only_once() {
    let mut network = Network::new(1);
    network.nodes[0].0.own_address = None;
    network.run_for(30);
    assert_eq!((network.links.len(), network.link_count), (0, 1));
}

#[test]
fn banned_peer_is_refused_until_the_ban_ends() {
    let mut network = Network::new(2);
    network.run_for(10);
    let peer = *network.links.keys().next().unwrap();
    let (manager, effects) = &mut network.nodes[0];
    manager.ban_peer(effects, peer, "test".to_owned());
    network.run_for(BAN_DURATION.as_secs() - 1);
    assert!(!network.is_connected());
    network.run_for(10);
    assert!(network.is_connected());
}

/// Lets `identity_index` join node 0 from `source` and claim the address of node `claimed_index`.
fn join_first_node(
    network: &mut Network,
    source: SocketAddr,
    identity_index: usize,
    claimed_index: usize,
) -> PeerId {
    let peer = request_join(network, source, identity_index, claimed_index);
    assert!(network.nodes[0].0.is_active(peer));
    peer
}

/// Sends the request of [`join_first_node`], which node 0 may reject.
fn request_join(
    network: &mut Network,
    source: SocketAddr,
    identity_index: usize,
    claimed_index: usize,
) -> PeerId {
    network.link_count += 1;
    let peer = PeerId(network.link_count);
    let info = PeerInfo {
        wire_version: surge_core::WireVersion::LATEST,
        identity: get_identity(identity_index),
        address: source,
        is_outbound: false,
        round_trip_time: Duration::ZERO,
    };
    network.deliver_event(0, Event::PeerConnected { peer, info });
    let message = PeerMessage::Join(Some(get_address(claimed_index))).into();
    network.deliver_event(0, Event::Message { peer, message });
    peer
}

#[test]
fn address_that_another_host_claims_is_still_dialed() {
    let mut network = Network::new(2);
    network.nodes[1].0.address_book = AddressBook::new(&[], &[]);
    join_first_node(&mut network, ([127, 0, 0, 2], 1).into(), 9, 1);
    network.run_for(5);
    assert!(network.is_connected());
}

#[test]
fn inbound_peer_does_not_take_an_outbound_slot_by_disconnecting() {
    let mut network = Network::new(2);
    let peer = join_first_node(&mut network, get_address(1), 1, 1);
    network.deliver_event(0, Event::PeerDisconnected { peer });
    // Only the redial of an unreachable address, which displaces a random peer, ignores this.
    network.nodes[0]
        .0
        .address_book
        .defer_address(get_address(1), Timestamp(u64::MAX));
    network.nodes[1].0.address_book = AddressBook::new(&[], &[]);
    network.run_for(10);
    assert!(network.links.is_empty());
}

#[test]
fn host_with_every_inbound_slot_yields_all_but_one_to_other_hosts() {
    let create_sources: [fn(u16) -> SocketAddr; 2] = [
        |index| ([192, 0, 2, 1], index).into(),
        |index| ([0x2001, 0xdb8, 0, index, 0, 0, 0, index], 1).into(),
    ];
    for create_source in create_sources {
        let mut network = Network::new(1);
        let greedy_peers = Vec::from_iter(
            (1..=10)
                .map(|index| join_first_node(&mut network, create_source(index), index.into(), 0)),
        );
        let mut other_peers = Vec::new();
        for index in 11..=20 {
            let source = ([198, 51, 100, index], 1).into();
            other_peers.push(request_join(&mut network, source, index.into(), 0));
            let source = create_source(index.into());
            let retry = request_join(&mut network, source, usize::from(index) + 10, 0);
            assert!(!network.nodes[0].0.is_active(retry));
        }
        let manager = &network.nodes[0].0;
        let active = Vec::from_iter(manager.iter_active(None).map(|(peer, _)| peer));
        assert_eq!(active, [&greedy_peers[..1], &other_peers[..9]].concat());
    }
}

#[test]
fn pools_keep_most_slots_among_ten_times_as_many_nodes_without_stake() {
    const POOL_COUNT: usize = 30;
    let stakes = Vec::from_iter((0..11 * POOL_COUNT).map(|node| Coin::from(node % 11 == 10)));
    let mut network = Network::with_stakes(&stakes, |_, _| {});
    network.run_for(60);
    assert!(network.is_connected());
    for (node, peers) in network.list_neighbors().into_iter().enumerate() {
        let pool_count = peers.iter().filter(|&&peer| stakes[peer] > 0).count();
        assert!(
            stakes[node] == 0 || pool_count >= 7,
            "pool {node} has {pool_count} pools among {peers:?}"
        );
        assert!(peers.len() >= 6);
    }
}

#[test]
fn peers_are_drawn_in_proportion_to_stake() {
    let mut network = Network::with_stakes(&[700, 200, 100, 0], |_, _| {});
    network.run_for(5);
    let (manager, effects) = &mut network.nodes[3];
    let mut counts = [0_u32; 4];
    for _ in 0..1_000 {
        let endpoint = manager
            .directory
            .draw_endpoint(&mut effects.rng, |_| true)
            .unwrap();
        counts[usize::from(endpoint.address.port()) - 1] += 1;
    }
    assert_eq!(counts.map(|count| (count + 50) / 100), [7, 2, 1, 0]);
}

#[test]
fn producer_contacts_only_its_relays_which_share_its_stake() {
    let mut stakes = vec![100; 20];
    stakes.extend([0, 0]);
    let mut network = Network::with_stakes(&stakes, |node, settings| {
        if node == 19 {
            settings.relay_addresses = vec![get_address(20), get_address(21)];
        }
    });
    for _ in 0..60 {
        network.run_for(1);
        assert!(
            network
                .links
                .values()
                .all(|&(dialer, listener)| listener != 19 && (dialer != 19 || listener > 19))
        );
    }
    for (node, (manager, _)) in network.nodes.iter().enumerate() {
        let producers = (manager.connections.keys())
            .filter(|&&peer| manager.get_class(peer) == PeerClass::OwnProducer);
        assert_eq!(producers.count(), usize::from(node >= 20));
    }
    let (manager, effects) = &mut network.nodes[19];
    for relay in Vec::from_iter(manager.connections.keys().copied()) {
        manager.replace_peer(effects, relay, "requests timed out".to_owned());
        assert!(manager.is_active(relay));
    }
    assert_eq!(network.list_neighbors()[19].len(), 2);
    for (manager, _) in &network.nodes {
        assert_eq!(
            [20, 21].map(|relay| manager.directory.get_stake(&get_identity(relay))),
            [50, 50]
        );
        assert!(manager.address_book.get_record(get_address(19)).is_none());
    }
}

#[test]
fn advertisement_cannot_be_forged_or_replayed_over_a_reachable_one() {
    let mut network = Network::new(2);
    let genesis_hash = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |_| {})
        .config
        .genesis_hash;
    let endpoints = vec![Endpoint {
        identity: get_identity(9),
        address: get_address(9),
    }];
    let sign_for_chain =
        |genesis_hash| Advertisement::sign(&genesis_hash, &get_node_key(1), endpoints.clone());
    network.run_for(5);
    let (directory, sender) = (&mut network.nodes[0].0.directory, get_identity(9));
    assert!(
        !directory
            .insert_advertisement(sign_for_chain(genesis_hash), &sender)
            .unwrap()
    );
    directory.record_dial(get_address(1), None);
    assert!(
        directory
            .insert_advertisement(sign_for_chain(Hash32::default()), &sender)
            .is_err()
    );
    assert!(
        directory
            .insert_advertisement(sign_for_chain(genesis_hash), &sender)
            .unwrap()
    );
}

#[test]
fn changed_bootstrap_and_relay_addresses_are_dialed() {
    let mut network = Network::with_stakes(&[1, 0, 0], |node, settings| {
        settings.bootstrap_addresses.clear();
        settings
            .relay_addresses
            .extend((node == 0).then(|| get_address(1)));
    });
    network.run_for(5);
    assert_eq!(network.list_neighbors(), [vec![1], vec![0], vec![]]);
    for (manager, effects) in &mut network.nodes[..2] {
        let addresses = ConfiguredAddresses {
            public: None,
            bootstrap: vec![get_address(2)],
            relays: vec![get_address(2)],
        };
        manager.set_addresses(effects, addresses);
    }
    network.run_for(10);
    assert_eq!(network.list_neighbors()[..2], [[2], [2]]);
}

#[test]
fn only_a_network_larger_than_the_mesh_has_a_spare_pool() {
    for (node_count, expected) in [(3, false), (30, true)] {
        let mut network = Network::with_stakes(&vec![100; node_count], |_, _| {});
        network.run_for(20);
        let (manager, effects) = &network.nodes[0];
        assert_eq!(manager.has_spare_pool(effects.now), expected);
    }
}

#[test]
fn peer_that_is_replaced_again_is_refused_for_longer() {
    let mut network = Network::new(2);
    for expected_s in [5, 10, 20, 40, 40] {
        network.run_for(60);
        let (manager, effects) = &mut network.nodes[0];
        let (peer, _) = manager.find_member(&get_identity(1)).unwrap();
        manager.replace_peer(effects, peer, "requests timed out".to_owned());
        let are_refused = [expected_s - 1, expected_s].map(|age_s| {
            manager.is_refused(effects.now + Duration::from_secs(age_s), &get_identity(1))
        });
        assert_eq!(are_refused, [true, false]);
    }
}

#[test]
fn two_nodes_without_stake_get_and_keep_slots_at_a_node_that_pools_have_filled() {
    let stakes = Vec::from_iter((0..20).map(|node| Coin::from(node < 15)));
    let mut network = Network::with_stakes(&stakes, |_, _| {});
    let nodes = (1..=10).chain(15..18).chain(11..15);
    let peers =
        Vec::from_iter(nodes.map(|node| request_join(&mut network, get_address(node), node, 0)));
    let active = network.nodes[0].0.iter_active(None).map(|(peer, _)| peer);
    assert_eq!(Vec::from_iter(active), peers[..12]);
}

#[test]
fn pool_with_little_stake_reports_its_load_only_to_a_node_that_dialed_it() {
    let stakes = [994, 5, 1, 0];
    let mut network = Network::with_stakes(&stakes, |_, _| {});
    for (node, expected) in [(1, [true, true]), (2, [false, true]), (3, [false, false])] {
        let peer = join_first_node(&mut network, get_address(node), node, 0);
        let manager = &mut network.nodes[0].0;
        let actual = [false, true].map(|is_outbound| {
            manager.connections.get_mut(&peer).unwrap().info.is_outbound = is_outbound;
            manager.is_load_reporter(peer)
        });
        assert_eq!(actual, expected, "stake = {}", stakes[node]);
    }
}

/// Lets the pool `node` advertise node 0 as its relay, and ask to join it.
fn request_producer_join(network: &mut Network, node: usize) -> PeerId {
    let endpoints = vec![Endpoint {
        identity: get_identity(0),
        address: get_address(0),
    }];
    let advertisement =
        (network.nodes[node].0.directory).advertise_endpoints(&get_node_key(node), endpoints);
    (network.nodes[0].0.directory)
        .insert_advertisement(advertisement.unwrap(), &get_identity(node))
        .unwrap();
    request_join(network, get_address(node), node, 0)
}

#[test]
fn producer_gets_and_keeps_a_slot_at_its_full_relay() {
    let stakes = [&[0][..], &[100; 10], &[1], &[10_000; 10]].concat();
    let mut network = Network::with_stakes(&stakes, |_, _| {});
    for node in 1..=10 {
        join_first_node(&mut network, get_address(node), node, 0);
    }
    let producer = request_producer_join(&mut network, 11);
    for node in 12..22 {
        request_join(&mut network, ([127, 0, 1, node], 1).into(), node.into(), 0);
        assert!(network.nodes[0].0.is_active(producer));
    }
    assert_eq!(network.nodes[0].0.iter_active(None).count(), 10);
}

#[test]
fn small_pools_that_advertise_a_relay_take_at_most_half_of_its_slots_and_yield_to_a_larger_one() {
    let stakes = [&[0][..], &[100; 10], &[1; 10], &[2]].concat();
    let mut network = Network::with_stakes(&stakes, |_, _| {});
    let pools = Vec::from_iter(
        (1..=10).map(|node| join_first_node(&mut network, get_address(node), node, 0)),
    );
    let producers = Vec::from_iter((11..22).map(|node| request_producer_join(&mut network, node)));
    let manager = &network.nodes[0].0;
    assert!(manager.is_active(producers[10]));
    assert_eq!(
        pools
            .iter()
            .filter(|&&peer| manager.is_active(peer))
            .count(),
        5
    );
}

#[test]
fn relay_with_full_inbound_slots_accepts_its_own_producer() {
    const RELAY: usize = 1;
    let mut stakes = vec![100; 40];
    stakes[RELAY] = 0;
    let mut network = Network::with_stakes(&stakes, |node, settings| {
        settings.bootstrap_addresses = (RELAY..4).map(get_address).collect();
        settings
            .relay_addresses
            .extend((node == 0).then(|| get_address(RELAY)));
    });
    network.run_for(30);
    assert_eq!(network.list_neighbors()[0], [RELAY]);
    for _ in 0..8 {
        network.start_partition(1);
        network.run_for(5);
        // Other pools replace their lost peers, and one of them takes the free slot.
        for (peer, (dialer, listener)) in network.links.clone() {
            if dialer != RELAY && listener != RELAY {
                network.close_link(peer, std::time::Duration::ZERO);
            }
        }
        network.run_for(25);
        network.partition_index = 0;
        network.run_for(60);
        assert_eq!(
            network.list_neighbors()[0],
            [RELAY],
            "the producer has no connection to its relay after 60 s"
        );
    }
}
