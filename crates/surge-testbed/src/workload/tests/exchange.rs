//! Runs the batchers against a ledger, with a feed that the test controls.

use surge_ledger::{TransactionId, VerifiedTransaction};

use super::*;

const LOAD: &str = "trader_count = 5000
    trader_zipf_exponent = 0
    market_count = 1
    exchange = { cancel_fraction = 0.3, resting_fraction = 0.1, max_cancel_delay_ms = 3000 }
    [[phases]]
    start_s = 20
    duration_s = 10
    tx_per_s = 30
    mix = { order = 9, liquidation = 1 }";

fn create_workload(load: &str) -> Result<Workload> {
    Workload::new(&toml::from_str(load).unwrap(), 1, 4)
}

fn decode_item(item: &LoadItem) -> Arc<VerifiedTransaction> {
    verify_transaction(&item.submissions[0].bytes).unwrap()
}

/// Every 2 s a producer selects the cancellations first, and the feed retracts what has lost.
#[test]
fn batcher_rebuilds_lost_chains_until_every_order_is_spent_once() {
    check_lost_chains(LOAD);
    check_lost_chains(&format!("padding = false\n{LOAD}"));
}

fn check_lost_chains(load: &str) {
    let workload = create_workload(load).unwrap();
    let (config, mut batch) = begin_lane_batch(&workload, Lane::Ranking);
    let mut generator = workload.generate(&config, Timestamp(0));
    let (mut pending, mut landed, mut lost_count) = (Vec::new(), Vec::new(), 0);
    for end_ms in (0..45_000).step_by(100) {
        for item in generator.generate_until(end_ms) {
            if let Some(submission) = item.submissions.first() {
                let entry_node = submission.entry_node as u16;
                generator
                    .apply_feedback(item.row_index as u32, RowFeedback::Admitted { entry_node });
                generator.apply_feed_event(0, MarketEvent::Pending(submission.transaction_id));
                pending.push(item);
            }
        }
        pending.sort_by_key(|item| item.kind == RowKind::Settle);
        for item in pending.extract_if(.., |_| end_ms % 2_000 == 0) {
            let transaction = decode_item(&item);
            if !transaction
                .inputs()
                .iter()
                .all(|input| batch.get_output(input).is_some())
            {
                generator.apply_feed_event(0, MarketEvent::Retracted(transaction.id()));
                lost_count += usize::from(item.kind == RowKind::Settle);
                continue;
            }
            check_and_apply(&config, &mut batch, &transaction);
            landed.push(item);
        }
    }
    let list_rows = |kind| {
        workload
            .table
            .rows
            .iter()
            .positions(|row| row.kind == kind)
            .collect_vec()
    };
    let spent_orders = landed
        .iter()
        .flat_map(|item| item.effects.iter_spent_orders());
    assert_eq!(
        spent_orders.map(|row| row as usize).sorted().collect_vec(),
        list_rows(RowKind::Order)
    );
    assert!(lost_count > 10, "{lost_count}");
    let liquidations = landed
        .iter()
        .filter(|item| item.kind == RowKind::Liquidation);
    assert_eq!(liquidations.count(), list_rows(RowKind::Liquidation).len());
    for item in landed.iter().filter(|item| item.kind == RowKind::Settle) {
        let settlement = decode_item(item);
        assert!(
            settlement.has_stake_actions() && settlement.is_endorsable(ProtocolVersion::LATEST)
        );
    }
}

#[test]
fn batcher_and_liquidator_act_only_on_what_their_feed_lists() {
    let workload = create_workload(LOAD).unwrap();
    let (config, _) = begin_genesis_batch(&workload);
    let mut generator = workload.generate(&config, Timestamp(0));
    let mut end_ms = 0;
    let mut run_generator = |generator: &mut LoadGenerator, duration_ms: u64| {
        let mut sent: Vec<(RowKind, TransactionId, LoadItem)> = Vec::new();
        for _ in 0..duration_ms / 100 {
            end_ms += 100;
            for item in generator.generate_until(end_ms) {
                if let Some(submission) = item.submissions.first() {
                    generator.apply_feedback(
                        item.row_index as u32,
                        RowFeedback::Admitted { entry_node: 0 },
                    );
                    sent.push((item.kind, submission.transaction_id, item));
                }
            }
        }
        sent
    };
    let scheduled = run_generator(&mut generator, 35_000);
    assert!(
        scheduled
            .iter()
            .all(|(kind, ..)| !matches!(kind, RowKind::Settle | RowKind::Liquidation))
    );

    let resting_orders = &workload.exchange.as_ref().unwrap().resting_orders;
    let mut orders = scheduled.iter().filter(|(kind, _, item)| {
        *kind == RowKind::Order && !resting_orders.contains(&(item.row_index as u32))
    });
    let mut settle_after = |events: &[MarketEvent]| {
        events
            .iter()
            .for_each(|&event| generator.apply_feed_event(0, event));
        let (_, id, item) = run_generator(&mut generator, 1_000)
            .into_iter()
            .exactly_one()
            .unwrap();
        generator.apply_feed_event(0, MarketEvent::Pending(id));
        (id, item)
    };
    let (first_id, first) = settle_after(&[MarketEvent::Pending(orders.next().unwrap().1)]);
    let (rebuilt_id, rebuilt) = settle_after(&[MarketEvent::Retracted(first_id)]);
    assert_eq!(rebuilt.effects.parent_rows, first.effects.parent_rows);

    // A cut EB revives the first settlement, and the chain continues from it.
    let (_, next) = settle_after(&[
        MarketEvent::Retracted(rebuilt_id),
        MarketEvent::Pending(first_id),
        MarketEvent::Pending(orders.next().unwrap().1),
    ]);
    assert_eq!(next.effects.settled_rows.len(), 1);
    assert_eq!(
        next.effects.parent_rows.last(),
        Some(&(first.row_index as u32))
    );
}

#[test]
fn batcher_omits_an_order_whose_cancellation_lands_long_after_its_refusal() {
    let workload = create_workload(LOAD).unwrap();
    let exchange = workload.exchange.as_ref().unwrap();
    let (config, _) = begin_genesis_batch(&workload);
    let mut generator = workload.generate(&config, Timestamp(0));
    let mut ids_by_row = std::collections::BTreeMap::new();
    for end_ms in (0..35_000).step_by(100) {
        for item in generator.generate_until(end_ms) {
            if let Some(submission) = item.submissions.first() {
                let row = item.row_index as u32;
                generator.apply_feedback(row, RowFeedback::Admitted { entry_node: 0 });
                ids_by_row.insert(row, submission.transaction_id);
            }
        }
    }
    let mut races = (exchange.cancelled_orders.iter().sorted())
        .filter(|(_, order)| !exchange.resting_orders.contains(order));
    let ((&cancellation, cancelled_order), (_, &open_order)) = races.next_tuple().unwrap();
    generator.apply_feedback(cancellation, RowFeedback::StateChanged(RowState::Refused));
    for end_ms in [200_000, 200_100] {
        generator.generate_until(end_ms);
    }
    for row in [cancelled_order, &cancellation, &open_order] {
        generator.apply_feed_event(0, MarketEvent::Included(ids_by_row[row]));
    }
    let settlement = generator.generate_until(200_200).into_iter().exactly_one();
    assert_eq!(settlement.unwrap().effects.settled_rows[..], [open_order]);
}

#[test]
fn invalid_exchange_names_its_cause() {
    for (old, new, cause) in [
        ("start_s = 20", "", "needs the first 20000 ms"),
        ("liquidation", "settle", "names the kind settle"),
        ("0.3", "0.95", "cancel_fraction"),
        ("order = 9, liquidation", "transfer", "no order"),
    ] {
        let error = format!(
            "{:#}",
            create_workload(&LOAD.replace(old, new)).unwrap_err()
        );
        assert!(
            error.starts_with("load.exchange") && error.contains(cause),
            "{error}"
        );
    }
}
