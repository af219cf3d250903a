//! How soon the data of a new EB arrives.

use surge_consensus::EbData;
use surge_core::{PeerId, Priority, TICK_INTERVAL};

use super::{
    endorser_blocks::{create_demand, create_endorser_block},
    network::Network,
    withhold_data,
};

/// Lets the node at `index` demand `data`, as after an announcement from `upstream`.
fn receive_announcement(network: &mut Network, index: usize, upstream: u64, data: &EbData) {
    let (node, eb) = (&mut network.nodes[index], data.get_reference());
    node.set_demand(create_demand([eb], Priority::Uncertified));
    (node.diffusion).subscribe_to_manifest(&mut node.effects, PeerId(upstream), &eb);
}

fn has_manifest(network: &Network, index: usize, data: &EbData) -> bool {
    let diffusion = &network.nodes[index].diffusion;
    diffusion.get_manifest(&data.get_reference()).is_some()
}

#[test]
fn manifest_trails_its_announcement_by_one_round_trip_and_arrives_once() {
    const NODE_COUNT: usize = 8;
    let tick_ms = TICK_INTERVAL.as_millis() as u64;
    let mut network = Network::new(NODE_COUNT);
    (1..NODE_COUNT).for_each(|index| network.connect_nodes(index - 1, index));
    network.run_for_ms(100);
    let data = create_endorser_block(&mut network, 3, 1);
    network.nodes[0].publish_endorser_block(&data);
    for index in 1..NODE_COUNT {
        network.run_for_ms(tick_ms);
        receive_announcement(&mut network, index, index as u64 - 1, &data);
    }
    // The last tick decodes it.
    network.run_for_ms(3 * tick_ms);
    assert!(has_manifest(&network, NODE_COUNT - 1, &data));
    network.run_for_ms(3_000);
    for node in &network.nodes[1..] {
        assert!(node.get_received_bytes("manifest") < 3 * data.manifest.bytes().len() / 2 + 50);
    }
}

#[test]
fn peer_that_withholds_a_manifest_delays_it_by_a_fraction_of_the_timeout() {
    let mut network = Network::new(3);
    let data = create_endorser_block(&mut network, 3, 1);
    for (index, node) in (1..).zip(&mut network.nodes[1..]) {
        node.publish_endorser_block(&data);
        if index == 1 {
            node.filter_message = withhold_data;
        }
    }
    network.connect_nodes(0, 1);
    network.connect_at_distance(0, 2, 4 * TICK_INTERVAL);
    receive_announcement(&mut network, 0, 1, &data);
    // Both peers offer it, and the nearer one is asked first.
    network.run_for_ms(600);
    assert!(has_manifest(&network, 0, &data));
}
