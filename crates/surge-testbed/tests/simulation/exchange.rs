//! Batchers that follow their nodes' pending feeds.

use crate::run::{Run, describe_fault};

const EXCHANGE: &str = "
    slot_length_ms = 250
    slots_per_block = 10
    delta_slots = 2
    [network]
    node_count = 5
    [load]
    trader_count = 500
    market_count = 5
    exchange = { cancel_fraction = 0.3, resting_fraction = 0.05, max_cancel_delay_ms = 2000 }
    [[load.phases]]
    start_s = 20
    duration_s = 40
    tx_per_s = 40
    mix = { transfer = 20, order = 19, liquidation = 1 }
";

pub fn describe_exchange_with_faults() -> String {
    let faults = describe_fault("kill", 0..1, 30..36) + &describe_fault("pause", 1..2, 45..57);
    EXCHANGE.to_owned() + &faults
}

#[test]
fn every_order_is_settled_or_cancelled_although_the_nodes_of_batchers_fail() {
    let run = Run::new(&describe_exchange_with_faults());
    let trades = &run.report.trades;
    assert!(trades.cancelled_order_count > 0 && trades.superseded_cancellation_count > 0);
    assert_eq!(trades.missed_order_count, 0);
    assert_eq!(trades.landed_early_cancellation_fraction, Some(1.0));
    assert_eq!(trades.landed_liquidation_fraction, Some(1.0));
    assert_eq!(
        run.report.load.landed_count,
        run.report.load.submitted_count
    );
}
