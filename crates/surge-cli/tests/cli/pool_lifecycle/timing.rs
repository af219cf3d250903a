//! Pools move a running chain to a minimum gap, with the command of `CHANGELOG.md`.

use surge_api::types::TimingReport;
use surge_client::NodeApi;

use super::{FAUCET, get_epoch, start_network, wait_for_confirmation};
use crate::support::wait_until;

const GAP: &str =
    "timing.min_gap_slots=8 timing.slots_per_block=11 timing.checkpoint_round_ms=1000";

#[test]
fn pools_endorse_a_minimum_gap_and_keep_confirming() {
    let network = start_network();
    let epoch = get_epoch(&network) + 4;
    let endorse_gap = |name: &str, security_parameter: u64| {
        network.try_run(&format!(
            "pool endorse --dir {name} --epoch {epoch} {GAP} timing.security_parameter={security_parameter} {FAUCET}"
        ))
    };
    let error = endorse_gap("first", 4_320).unwrap_err();
    assert!(error.contains("at least 7680 blocks"), "{error}");
    for name in ["first", "second"] {
        endorse_gap(name, 7_855).unwrap();
    }
    wait_until("the epoch has begun", || get_epoch(&network) >= epoch);
    wait_for_confirmation(&network);
    let first_height = network
        .query_integer("status", "/confirmed/height")
        .unwrap();
    wait_until("ten more blocks are confirmed", || {
        network.query_integer("status", "/confirmed/height") >= Some(first_height + 10)
    });
    let slots = (first_height..=first_height + 10).map(|height| {
        network
            .query_integer(&format!("block {height}"), "/slot")
            .unwrap()
    });
    assert!(slots.is_sorted_by(|parent, child| parent + 8 <= *child));

    let api = NodeApi::connect(&network.endpoints["relay"].api_url(), None).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let report: TimingReport = runtime.block_on(api.get_json("/v1/timing")).unwrap();
    assert_eq!(report.current.min_gap_slots, 8);
    let genesis: serde_json::Value = runtime.block_on(api.get_json("/api/v0/genesis")).unwrap();
    assert_eq!(genesis["active_slots_coefficient"], 0.25);
    assert_eq!(genesis["security_param"], 7_855);
}
