//! The effects of the load that peers report.

use crate::peers::measure_fee_with_dialed_peers;

#[test]
#[should_panic(expected = "inbound peers changed mempool_fee_per_byte")]
fn inbound_pools_cannot_raise_the_recommended_fee_of_a_node_with_one_dialed_pool() {
    assert_eq!(
        measure_fee_with_dialed_peers(1_000_000, 1),
        measure_fee_with_dialed_peers(0, 1),
        "inbound peers changed mempool_fee_per_byte"
    );
}

#[test]
#[should_panic(expected = "a fee that no pool takes was admitted")]
fn an_idle_gateway_refuses_a_fee_below_the_floor_of_its_pools() {
    let network = crate::node::create_slow_network();
    let report = surge_protocol::mempool::WaitReport {
        floor_surplus: 1_000,
        drain_wait_ms: 6_000,
        ..Default::default()
    };
    let mut node = crate::peers::create_idle_gateway(&network, report);
    assert!(
        node.submit_transaction(&network.create_payment(0)).is_err(),
        "a fee that no pool takes was admitted"
    );
}
