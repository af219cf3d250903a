mod exchange;

use std::{collections::BTreeSet, sync::Arc};

use surge_consensus::{ChainRule, Genesis, generate_pool};
use surge_ledger::{
    BatchContext, Lane, LedgerBatch, LedgerGenesis, ProtocolVersion, evaluate_transaction,
    verify_transaction,
};

use super::*;

const HEADER: &str = "offset_ms,trader,market,kind,size_bytes,fee_multiplier,ttl_s,entry_nodes";
const MIXED_LOAD: &str = "trader_count = 50
    market_count = 3
    [[phases]]
    duration_s = 200
    tx_per_s = 10
    size_bytes = 600
    max_size_bytes = 900
    fee_multiplier = 3
    mix = { transfer = 4, order = 4, cancel = 1, settle = 1, liquidation = 1, double_spend = 1 }";

fn begin_genesis_batch(workload: &Workload) -> (Arc<ChainConfig>, LedgerBatch) {
    begin_lane_batch(workload, Lane::Endorser)
}

fn begin_lane_batch(workload: &Workload, lane: Lane) -> (Arc<ChainConfig>, LedgerBatch) {
    let pools = vec![generate_pool(&[1; 32], 1_000).genesis_pool];
    let genesis = Genesis::new(
        ChainRule::Pipelined,
        0,
        LedgerGenesis {
            outputs: workload.get_genesis_outputs(),
            pools,
        },
    );
    let (config, block) = genesis.build().unwrap();
    let context = BatchContext {
        protocol_version: ProtocolVersion::LATEST,
        slot: 1,
        epoch: 0,
        lane,
        slot_schedule: config.get_slot_schedule(),
    };
    let batch = block
        .ledger
        .begin_batch(&genesis.parameters.ledger, context);
    (config, batch)
}

/// Runs the scripts of `transaction`, which must need most of its execution units, and applies it.
fn check_and_apply(
    config: &ChainConfig,
    batch: &mut LedgerBatch,
    transaction: &surge_ledger::VerifiedTransaction,
) {
    if transaction.has_plutus_scripts() {
        let (parameters, schedule) = (
            &config.initial_parameters.ledger,
            config.get_slot_schedule(),
        );
        let units = evaluate_transaction(
            transaction.bytes(),
            |input| batch.get_output(input),
            parameters,
            surge_ledger::ProtocolVersion::LATEST,
            schedule,
        )
        .unwrap();
        let steps: u64 = units.iter().map(|(_, units)| units.steps).sum();
        assert!(transaction.get_execution_units().steps < 2 * steps);
    }
    batch
        .check_with_scripts(transaction, |input| batch.get_output(input))
        .unwrap();
    batch.apply(transaction).unwrap();
}

/// Applies the load, except the rows for which `get_failure` returns a state. The generator learns
/// of each failure and landing `feedback_delay` rows later, but never of a failed descendant.
/// Returns the kinds that landed, and the rows that were invalid.
fn apply_load(
    node_count: usize,
    feedback_delay: usize,
    get_failure: impl Fn(usize) -> Option<RowState>,
) -> (BTreeSet<RowKind>, Vec<usize>) {
    let workload = Workload::new(&toml::from_str(MIXED_LOAD).unwrap(), 1, node_count).unwrap();
    let (config, mut batch) = begin_genesis_batch(&workload);
    let mut generator = workload.generate(&config, Timestamp(0));
    let (mut kinds, mut invalid_rows, mut states) = (BTreeSet::new(), Vec::new(), Vec::new());
    while let Some(item) = generator.next() {
        let mut state = get_failure(item.row_index);
        if state != Some(RowState::Refused) {
            let entry_node = item.submissions[0].entry_node as u16;
            generator.apply_feedback(item.row_index as u32, RowFeedback::Admitted { entry_node });
        }
        let is_delivered = state.is_none();
        for submission in item.submissions.iter().filter(|_| is_delivered) {
            let transaction = verify_transaction(&submission.bytes).unwrap();
            assert_eq!(transaction.id(), submission.transaction_id);
            assert!((550..=1_000).contains(&submission.bytes.len()));
            if batch.apply(&transaction).is_ok() {
                assert_eq!(state.replace(RowState::Settled), None);
                kinds.insert(item.kind);
            }
        }
        invalid_rows.extend(state.is_none().then_some(item.row_index));
        states.push(state);
        if let Some(index) = item.row_index.checked_sub(feedback_delay)
            && let Some(state) = states[index]
        {
            generator.apply_feedback(index as u32, RowFeedback::StateChanged(state));
        }
    }
    (kinds, invalid_rows)
}

fn read_trace_text(text: &str) -> Result<RowTable> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    trace::read_trace(file.path(), 10, 3)
}

#[test]
fn every_kind_applies_to_the_ledger() {
    for node_count in [4, 100] {
        let (kinds, invalid_rows) = apply_load(node_count, 0, |_| None);
        assert_eq!((kinds.len(), invalid_rows), (6, vec![]));
    }
}

#[test]
fn later_rows_do_not_depend_on_refused_rows() {
    let (kinds, invalid_rows) =
        apply_load(4, 0, |index| (index % 3 == 0).then_some(RowState::Refused));
    assert_eq!((kinds.len(), invalid_rows), (6, vec![]));
}

#[test]
fn expired_rows_invalidate_only_what_was_built_before_the_wallets_knew() {
    let (_, invalid_rows) = apply_load(4, 100, |index| {
        (300..400).contains(&index).then_some(RowState::Expired)
    });
    assert!(!invalid_rows.is_empty());
    assert!(
        invalid_rows.iter().all(|index| (400..500).contains(index)),
        "{invalid_rows:?}"
    );
}

#[test]
fn batcher_settles_only_visible_orders_and_retries_those_of_a_lost_settlement() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let rows = [
        ("order", 0),
        ("order", 1),
        ("settle", 0),
        ("settle", 0),
        ("settle", 0),
    ];
    let rows = rows.map(|(kind, node)| format!("0,1,0,{kind},900,1,60,{node}"));
    std::fs::write(&file, format!("{HEADER}\n{}", rows.join("\n"))).unwrap();
    let load = LoadConfig {
        trace: Some(file.path().into()),
        disable_backoff: true,
        ..LoadConfig::default()
    };
    let workload = Workload::new(&load, 1, 2).unwrap();
    let config = surge_consensus::testing::TestNetwork::new(ChainRule::Pipelined, &[1]).config;
    let mut generator = workload.generate(&config, Timestamp(0));
    assert!(generator.nth(2).unwrap().effects.settled_rows.is_empty());
    for entry_node in [0, 1] {
        generator.apply_feedback(entry_node.into(), RowFeedback::Admitted { entry_node });
    }
    assert_eq!(*generator.next().unwrap().effects.settled_rows, [0]);
    generator.apply_feedback(1, RowFeedback::StateChanged(RowState::Included));
    generator.apply_feedback(2, RowFeedback::StateChanged(RowState::Expired));
    assert_eq!(*generator.next().unwrap().effects.settled_rows, [0, 1]);
}

#[test]
fn a_trace_saved_on_windows_gives_the_same_rows() {
    let expected = read_trace_text(&format!("{HEADER}\n5,1,2,order,500,1.5,60,0|2\n")).unwrap();
    let actual = read_trace_text(&format!(
        "\u{feff}{HEADER}\r\n5, 1,2,\"order\",500,1.5,60,0|2\r\n,,,,,,,\r\n"
    ))
    .unwrap();
    assert_eq!(actual, expected);
    assert_eq!(expected.rows[0].fee_percent, 150);
}

#[test]
fn a_trace_with_other_delimiters_or_letter_case_gives_the_same_rows() {
    let clean = format!("{HEADER}\n5,1,2,double_spend,500,1.5,60,0|2\n");
    let expected = read_trace_text(&clean).unwrap();
    for delimiter in [",", ";", "\t"] {
        let text = clean.replace(',', delimiter);
        let trailing = text.replace('\n', &format!("{delimiter}\n"));
        let trailing_in_row = format!("{}{delimiter}", text.trim_end());
        for variant in [
            text.to_uppercase(),
            format!("\n{text}"),
            trailing,
            trailing_in_row,
            text,
        ] {
            assert_eq!(read_trace_text(&variant).unwrap(), expected, "{variant}");
        }
    }
}

#[test]
fn a_trace_error_names_the_line_and_the_cause() {
    for (row, cause) in [
        ("5,10,2,order,500,1,60,0", "trader"),
        ("5,1,2,swap,500,1,60,0", "swap"),
        ("5,1,2,order,big,1,60,0", "size_bytes is \"big\""),
        ("5,1,2,order,500,1,60,0,1", "9 fields"),
        ("5,1,2,order,500,1,60,3", "entry_nodes is 3"),
    ] {
        let message = format!(
            "{:#}",
            read_trace_text(&format!("{HEADER}\n{row}\n")).unwrap_err()
        );
        assert!(
            message.contains("line 2") && message.contains(cause),
            "{message}"
        );
    }
}

#[test]
fn a_row_that_reuses_a_refused_input_is_another_transaction() {
    let config = "trader_count = 1\nphases = [{ duration_s = 1, tx_per_s = 200, mix = { settle = 1 }, size_bytes = 100, max_size_bytes = 500 }]";
    let workload = Workload::new(&toml::from_str(config).unwrap(), 1, 1).unwrap();
    let network = surge_consensus::testing::TestNetwork::new(ChainRule::Pipelined, &[1]);
    let mut generator = workload.generate(&network.config, Timestamp(0));
    let mut ids = BTreeSet::new();
    while let Some(item) = generator.next() {
        assert!(ids.insert(item.submissions[0].transaction_id));
        generator.apply_feedback(
            item.row_index as u32,
            RowFeedback::StateChanged(RowState::Refused),
        );
    }
}

#[test]
fn shards_and_groups_have_the_transactions_of_the_whole_load() {
    let workload = Workload::new(&toml::from_str(MIXED_LOAD).unwrap(), 1, 100).unwrap();
    let config = surge_consensus::testing::TestNetwork::new(ChainRule::Pipelined, &[1]).config;
    let describe_item = |item: &LoadItem| {
        (
            item.submissions[0].entry_node,
            item.submissions[0].transaction_id,
        )
    };
    let mut expected = workload
        .generate_shard(&config, Timestamp(0), |_| true)
        .iter()
        .map(describe_item)
        .collect_vec();
    // Each group is built alone, so equal ids also show that no row spends from another group.
    assert_eq!(
        workload
            .map_rows(&config, Timestamp(0), describe_item)
            .collect_vec(),
        expected
    );
    let entry_node = expected[0].0;
    expected.retain(|(node, _)| *node == entry_node);
    let shard = workload.generate_shard(&config, Timestamp(0), |node| node == entry_node);
    assert_eq!(shard.iter().map(describe_item).collect_vec(), expected);
}

#[test]
fn validators_accept_the_load_and_need_most_of_its_execution_units() {
    let load = "use_validators = true
        trader_count = 50
        market_count = 3
        [[phases]]
        start_s = 20
        duration_s = 30
        tx_per_s = 30
        max_size_bytes = 1400
        mix = { order = 8, cancel = 1, settle = 1, liquidation = 1 }";
    let workload = Workload::new(&toml::from_str(load).unwrap(), 1, 100).unwrap();
    let (config, mut batch) = begin_lane_batch(&workload, Lane::Ranking);
    let mut validated_kinds = BTreeSet::new();
    for item in workload.generate_shard(&config, Timestamp(0), |_| true) {
        let bytes = &item.submissions[0].bytes;
        let transaction = verify_transaction(bytes).unwrap();
        if transaction.has_plutus_scripts() {
            validated_kinds.insert(item.kind);
        }
        check_and_apply(&config, &mut batch, &transaction);
        if item.kind == RowKind::Liquidation {
            let price = workload.table.rows[item.effects.price_row.unwrap() as usize];
            assert!((100..1_100).contains(&(item.offset_ms - u64::from(price.offset_ms))));
        }
    }
    assert_eq!(
        validated_kinds,
        [RowKind::Cancel, RowKind::Settle, RowKind::Liquidation].into()
    );
    for invalid_load in [
        load.replace("start_s = 20", ""),
        load.replace("cancel", "price"),
    ] {
        let error = Workload::new(&toml::from_str(&invalid_load).unwrap(), 1, 4).unwrap_err();
        assert!(error.to_string().contains("load.use_validators"), "{error}");
    }
}

#[test]
fn rows_wait_for_admitted_parents_and_replacements_pay_more() {
    let workload = Workload::new(&toml::from_str(MIXED_LOAD).unwrap(), 1, 4).unwrap();
    let (config, mut batch) = begin_genesis_batch(&workload);
    let mut generator = workload.generate(&config, Timestamp(0));
    let mut fees = vec![Vec::new(); workload.row_count()];
    let (mut deferred_count, mut landed_count) = (0, 0);
    for end_ms in (0..230_000).step_by(300) {
        for item in generator.generate_until(end_ms) {
            let Some(submission) = item.submissions.first() else {
                deferred_count += 1;
                continue;
            };
            let transaction = verify_transaction(&submission.bytes).unwrap();
            fees[item.row_index].push(transaction.fee());
            let feedback = if fees[item.row_index].len() <= item.row_index % 3 {
                [
                    RowFeedback::StateChanged(RowState::Refused),
                    RowFeedback::ReplacementRequested,
                ]
            } else {
                batch.apply(&transaction).unwrap();
                landed_count += 1;
                [
                    RowFeedback::Admitted {
                        entry_node: submission.entry_node as u16,
                    },
                    RowFeedback::StateChanged(RowState::Included),
                ]
            };
            for feedback in feedback {
                generator.apply_feedback(item.row_index as u32, feedback);
            }
        }
    }
    assert!(deferred_count > 0);
    assert_eq!(landed_count, workload.row_count());
    assert!(
        fees.iter()
            .all(|fees| fees.is_sorted_by(|fee, next_fee| fee * 5 / 4 < *next_fee))
    );
}

#[test]
fn chained_stake_actions_apply_to_the_ledger() {
    let load = "market_count = 1\nphases = [{ duration_s = 10, tx_per_s = 20, mix = { chain = 1, withdrawal = 1, certificate = 1 } }]";
    let workload = Workload::new(&toml::from_str(load).unwrap(), 1, 4).unwrap();
    let (config, mut batch) = begin_lane_batch(&workload, Lane::Ranking);
    for item in workload.generate_shard(&config, Timestamp(0), |_| true) {
        batch
            .apply(&verify_transaction(&item.submissions[0].bytes).unwrap())
            .unwrap();
        let previous_row = (item.row_index as u32).checked_sub(1);
        assert_eq!(*item.effects.parent_rows, *previous_row.as_slice());
        assert_eq!(
            item.effects.has_stake_action,
            previous_row.is_none() || item.kind != RowKind::Chain
        );
    }
}

#[test]
fn load_without_padding_has_base_addresses_tokens_and_single_use_keys() {
    let config = toml::from_str(&format!("padding = false\n{MIXED_LOAD}")).unwrap();
    let workload = Workload::new(&config, 1, 4).unwrap();
    let (config, mut batch) = begin_genesis_batch(&workload);
    let mut addresses_by_trader = std::collections::BTreeMap::<_, Vec<_>>::new();
    let (mut payment_values, mut sizes) = (Vec::new(), BTreeSet::new());
    for item in workload.generate_shard(&config, Timestamp(0), |_| true) {
        let transaction = verify_transaction(&item.submissions[0].bytes).unwrap();
        check_and_apply(&config, &mut batch, &transaction);
        // The last item of a transaction is its auxiliary data, or null.
        assert_eq!(transaction.bytes().last(), Some(&0xf6));
        if item.kind == RowKind::Transfer {
            let [payment, change] = [0, 1].map(|index| {
                batch
                    .get_output(&transaction.id().get_output_reference(index))
                    .unwrap()
            });
            assert!(
                [&payment, &change]
                    .iter()
                    .all(|output| output.address().stake_credential().is_some())
            );
            let trader = workload.get_row(item.row_index as u32).trader;
            addresses_by_trader
                .entry(trader)
                .or_default()
                .push(change.address_bytes().to_vec());
            payment_values.push(payment.value());
            sizes.insert(transaction.bytes().len());
        }
    }
    let address_counts = (addresses_by_trader
        .values()
        .filter(|addresses| addresses.len() > 1))
    .map(|addresses| (addresses.iter().unique().count(), addresses.len()));
    let (constant, rotating): (Vec<_>, Vec<_>) =
        address_counts.partition(|&(unique_count, _)| unique_count == 1);
    assert!(
        rotating
            .iter()
            .all(|(unique_count, count)| unique_count == count)
    );
    assert!((7..=10).contains(&rotating.len()) && constant.len() > 3 * rotating.len());
    let token_count = (payment_values.iter())
        .filter(|value| value.get_quantity(&workload.funds.stablecoin) > 0)
        .count();
    assert!((25..42).contains(&(100 * token_count / payment_values.len())));
    assert!(
        payment_values
            .iter()
            .map(|value| value.coin)
            .unique()
            .count()
            > payment_values.len() / 3
    );
    assert!(sizes.len() > 10 && sizes.last() < Some(&800), "{sizes:?}");
}

#[test]
fn the_released_name_of_disable_backoff_is_accepted() {
    let config: LoadConfig = toml::from_str("impatient_clients = true").unwrap();
    assert!(config.disable_backoff);
}
