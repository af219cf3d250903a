//! Abridged bundles at nodes whose dictionaries differ.

use std::sync::Arc;

use surge_consensus::{VerifiedBundle, testing::create_dictionary};

use super::network::Network;
use crate::diffusion::{DiffusionEvent, DiffusionMessage};

/// Creates a line of nodes, each of which knows that many of the four parents of the returned bundle.
fn create_line(parent_counts: &[usize]) -> (Network, Arc<VerifiedBundle>) {
    let mut network = Network::new(parent_counts.len());
    (1..parent_counts.len()).for_each(|index| network.connect_nodes(index - 1, index));
    network.run_for_ms(100);
    let fixture = &network.fixture;
    let parents = Vec::from_iter((0..4).map(|index| fixture.create_payment(index)));
    for (node, &count) in network.nodes.iter_mut().zip(parent_counts) {
        node.effects.dictionary = create_dictionary(&parents[..count]).into();
    }
    let children = Vec::from_iter(parents.iter().map(|parent| fixture.create_child(parent)));
    let bundle = fixture.create_coded_bundle(0, &children, &create_dictionary(&parents));
    (network, bundle)
}

fn count_unresolved_bytes(network: &Network, index: usize) -> u32 {
    let get_bytes = |event: &DiffusionEvent| match event {
        DiffusionEvent::UnresolvedStrings(_, bytes) => *bytes,
        _ => 0,
    };
    network.nodes[index].events.iter().map(get_bytes).sum()
}

#[test]
fn each_node_downloads_and_charges_only_the_strings_that_it_lacks() {
    let (mut network, bundle) = create_line(&[4, 3, 0, 4]);
    network.nodes[0].publish_bundle(bundle.clone());
    network.run_for_ms(1_000);
    for (index, expected_bytes) in [(1, 34), (2, 5 * 34), (3, 0)] {
        let node = &network.nodes[index];
        assert_eq!(node.list_bundles(), [bundle.bundle.hash()]);
        assert_eq!(count_unresolved_bytes(&network, index), expected_bytes);
        assert_eq!(
            node.diffusion.repairs.started_count,
            u64::from(expected_bytes > 0)
        );
        assert!(node.get_received_bytes("bundle") <= bundle.bundle.size() as usize + 4);
        assert_eq!(node.diffusion.scheduler.mesh.wasted_bytes, 0);
    }
}

#[test]
fn complete_form_neither_hides_nor_inflates_the_charge() {
    let (mut network, bundle) = create_line(&[3, 4, 4]);
    for index in [0, 2] {
        network.nodes[index].receive_message(1, DiffusionMessage::Bundle(bundle.bundle.clone()));
        assert!(network.nodes[index].diffusion.scheduler.mesh.wasted_bytes > 0);
    }
    network.run_for_ms(100);
    assert_eq!(
        [0, 2].map(|index| count_unresolved_bytes(&network, index)),
        [34, 0]
    );
}

#[test]
fn peer_that_withholds_or_falsifies_strings_does_not_block_the_bundle() {
    let filters: [fn(_) -> _; 2] = [
        |message| (!matches!(message, DiffusionMessage::Strings(..))).then_some(message),
        |message| match message {
            DiffusionMessage::Strings(id, strings) => Some(DiffusionMessage::Strings(
                id,
                vec![vec![0; 32].into(); strings.len()],
            )),
            other => Some(other),
        },
    ];
    for filter in filters {
        let (mut network, bundle) = create_line(&[4, 3, 4]);
        network.nodes[0].filter_message = filter;
        network.nodes[0].publish_bundle(bundle.clone());
        network.run_for_ms(200);
        assert_eq!(network.nodes[1].list_bundles(), []);
        network.nodes[2].publish_bundle(bundle.clone());
        network.run_for_ms(200);
        assert_eq!(network.nodes[1].list_bundles(), [bundle.bundle.hash()]);
        network.run_for_ms(5_000);
        let wasted_bytes = network.nodes[1].diffusion.scheduler.mesh.wasted_bytes;
        assert!(
            wasted_bytes + 8 >= bundle.bundle.size().into(),
            "{wasted_bytes}"
        );
    }
}
