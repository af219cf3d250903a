//! The effects of the load that peers report.

use surge_protocol::mempool::WaitReport;

use crate::{
    congestion::count_admitted,
    node::*,
    peers::{measure_recommended_fee, report_from_pools},
};

#[test]
#[should_panic(expected = "inbound peers changed mempool_fee_per_byte")]
fn inbound_pools_alone_cannot_raise_the_recommended_fee() {
    assert_eq!(
        measure_recommended_fee(1_000_000),
        measure_recommended_fee(0),
        "inbound peers changed mempool_fee_per_byte"
    );
}

/// The quorum is lost for 40 s. The reports of a slow quorum end after 20 s.
#[test]
#[should_panic(expected = "payments were refused after the reports had ended")]
fn a_lost_quorum_admits_again_once_peers_stop_reporting_a_slow_cpu() {
    let [control_count, admitted_count] = [false, true].map(|has_slow_peers| {
        let network = create_slow_network();
        let mut node = TestNode::new(&network);
        let report = WaitReport {
            has_slow_peers,
            ..WaitReport::default()
        };
        for (seconds, report) in [(0..20, report), (20..40, WaitReport::default())] {
            report_from_pools(&network, &mut node, 6, 0..6, report);
            for second in seconds {
                count_admitted(&mut node, 8 * second..8 * second + 8);
                node.advance_seconds(1);
            }
        }
        count_admitted(&mut node, 1_000..1_008)
    });
    assert_eq!(control_count, 8);
    assert_eq!(
        admitted_count, 8,
        "payments were refused after the reports had ended"
    );
}
