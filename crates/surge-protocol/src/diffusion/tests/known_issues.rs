//! Expected failures: each test asserts the correct behaviour for a known issue of the README.

use super::{network::Network, sharing::request_copies};

#[test]
#[should_panic(expected = "one small upload still earns downloads ahead of history")]
fn pool_that_stops_uploading_after_one_reply_gets_only_spare_capacity() {
    let mut network = Network::new(2);
    let offered = network.create_bundle(1, 1);
    network.nodes[1].publish_bundle(offered);
    network.connect_nodes(0, 1);
    network.run_for_ms(1_000);
    assert_eq!(network.nodes[0].list_bundles().len(), 1);

    network.nodes[1].filter_message = |_| None;
    let own = network.create_bundle(0, 15);
    network.nodes[0].publish_bundle(own.clone());
    for _ in 0..60 {
        request_copies(&mut network, 1..2, &own.bundle);
        network.run_for_ms(1_000);
    }
    assert_eq!(
        request_copies(&mut network, 1..2, &own.bundle),
        0,
        "one small upload still earns downloads ahead of history"
    );
}
