//! Expected failures: each test asserts the correct behaviour for a known issue of the README.

use super::network::*;

#[test]
#[should_panic(expected = "the producer has no connection to its relay after 60 s")]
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
