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
