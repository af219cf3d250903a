//! The inputs, the change and the fee that a wallet chooses.

use std::sync::{Arc, Mutex};

use serde_json::json;
use surge_consensus::{ChainRule, Genesis};
use surge_crypto::Hash28;
use surge_ledger::{
    AssetId, LedgerGenesis, Output, Value, VerifiedTransaction, verify_transaction,
};

use crate::stub_node::{Request, Response, SUBMIT_PATH, describe_output, start_stub_node};
use crate::stub_wallet::{ADA, POOL_TERMS, StubWallet};

/// Runs a command on a wallet with `values`, and returns the transaction that it submits.
fn capture_transaction(
    wallet: &StubWallet,
    values: &[Value],
    arguments: &str,
    handle_request: fn(&Request) -> Response,
) -> Arc<VerifiedTransaction> {
    let outputs = (values.iter().enumerate())
        .map(|(index, value)| describe_output(index, &Output::new(&wallet.address, value)));
    let listing = json!(Vec::from_iter(outputs));
    let bytes = Arc::new(Mutex::new(Vec::new()));
    let submitted_bytes = bytes.clone();
    let url = start_stub_node(move |request| {
        if request.path.contains("/utxos") {
            return Response::Json(listing.clone());
        } else if request.path == SUBMIT_PATH {
            *submitted_bytes.lock().unwrap() = request.body.clone();
        }
        handle_request(request)
    });
    wallet.run_command(&url, arguments, 0);
    verify_transaction(&bytes.lock().unwrap().clone().into()).unwrap()
}

fn capture_payment(
    wallet: &StubWallet,
    values: &[Value],
    options: &str,
) -> Arc<VerifiedTransaction> {
    let arguments = format!("pay --to {} {options}", wallet.address);
    capture_transaction(wallet, values, &arguments, |_| Response::Default)
}

fn list_input_indexes(transaction: &VerifiedTransaction) -> Vec<u16> {
    transaction
        .inputs()
        .iter()
        .map(|input| input.index)
        .collect()
}

fn list_outputs(transaction: &VerifiedTransaction) -> Vec<Output> {
    transaction
        .iter_outputs()
        .map(|(_, output)| output.to_output())
        .collect()
}

fn create_asset(policy: u8, name: u8) -> AssetId {
    AssetId {
        policy: Hash28([policy; 28]),
        name: vec![name; 32],
    }
}

/// Returns 30 ada with 4,500 B of assets.
fn create_large_value(policy: u8) -> Value {
    Value {
        coin: 30 * ADA,
        assets: (0..128)
            .map(|name| (create_asset(policy, name), 1))
            .collect(),
    }
}

#[test]
fn outputs_with_many_assets_are_spent_last_and_their_change_is_split() {
    let wallet = StubWallet::new();
    let values = [
        create_large_value(1),
        create_large_value(2),
        Value::from_coin(20 * ADA),
    ];
    let transaction = capture_payment(&wallet, &values, "--lovelace 10000000");
    assert_eq!(list_input_indexes(&transaction), [2]);

    let transaction = capture_payment(&wallet, &values, "--lovelace 35000000");
    let outputs = list_outputs(&transaction);
    let parameters = surge_ledger::LedgerParameters::default();
    for output in &outputs {
        assert!(output.bytes().len() as u64 <= parameters.max_value_bytes);
        assert!(output.coin() >= parameters.compute_min_coin(output));
    }
    let sum_values =
        |values: &[Value]| values.iter().try_fold(Value::default(), Value::checked_add);
    let mut produced = Vec::from_iter(outputs.iter().map(Output::value));
    produced.push(Value::from_coin(transaction.fee()));
    assert_eq!(sum_values(&produced), sum_values(&values));
}

#[test]
fn an_output_whose_asset_would_overflow_the_change_is_skipped() {
    let value = Value::from_coin(100 * ADA).with_asset(create_asset(1, 1), u64::MAX);
    let values = [value.clone(), value, Value::from_coin(20 * ADA)];
    let transaction = capture_payment(&StubWallet::new(), &values, "--lovelace 110000000");
    assert_eq!(list_input_indexes(&transaction), [1, 2]);
}

#[test]
fn a_payment_spends_inputs_whose_asset_sum_exceeds_64_bits_if_it_needs_them() {
    let asset = create_asset(1, 1);
    let values = [(100, 5), (50, u64::MAX), (20, u64::MAX)]
        .map(|(ada, quantity)| Value::from_coin(ada * ADA).with_asset(asset.clone(), quantity));
    for (options, input_count) in [
        (format!("--lovelace 5000000 --asset {asset}=10"), 2),
        ("--lovelace 155000000".into(), 3),
    ] {
        let transaction = capture_payment(&StubWallet::new(), &values, &options);
        assert_eq!(transaction.inputs().len(), input_count);
        let sum_values = |values: Vec<Value>| {
            let quantities = values
                .iter()
                .map(|value| u128::from(value.get_quantity(&asset)));
            (
                values.iter().map(|value| value.coin).sum::<u64>(),
                quantities.sum::<u128>(),
            )
        };
        let (indexes, outputs) = (list_input_indexes(&transaction), list_outputs(&transaction));
        let consumed = indexes
            .iter()
            .map(|index| values[usize::from(*index)].clone());
        let produced =
            (outputs.iter().map(Output::value)).chain([Value::from_coin(transaction.fee())]);
        assert_eq!(
            sum_values(consumed.collect()),
            sum_values(produced.collect())
        );
        let parameters = surge_ledger::LedgerParameters::default();
        assert!(
            (outputs.iter()).all(|output| output.coin() >= parameters.compute_min_coin(output))
        );
    }
}

#[test]
fn a_repeated_asset_option_pays_the_sum() {
    let asset = create_asset(1, 1);
    let values = [Value::from_coin(100 * ADA).with_asset(asset.clone(), 100)];
    let options = format!("--lovelace 5000000 --asset {asset}=5 --asset {asset}=7");
    let transaction = capture_payment(&StubWallet::new(), &values, &options);
    assert_eq!(
        list_outputs(&transaction)[0].value().get_quantity(&asset),
        12
    );
}

#[test]
fn a_repeated_parameter_of_an_endorsement_is_refused() {
    let wallet = StubWallet::new();
    wallet.create_pool();
    let url = wallet.start_node(&[100 * ADA], |_| Response::Default);
    let arguments = "pool endorse --dir pool --epoch 2 ledger.fee_per_byte=1 ledger.fee_per_byte=2";
    assert!(
        wallet
            .run_command(&url, arguments, 2)
            .contains("more than once")
    );
}

#[test]
fn a_payment_avoids_the_inputs_of_a_file_that_spends_the_change_of_another() {
    let wallet = StubWallet::new();
    let coins = [800 * ADA, 300 * ADA, 20 * ADA];
    let url = wallet.start_node(&coins, |_| Response::Default);
    for name in ["first", "second"] {
        wallet
            .workspace
            .run(&format!("pool create --dir {name}"), 0);
        let arguments = format!("pool register --dir {name} --build {name}.json {POOL_TERMS}");
        wallet.run_command(&url, &arguments, 0);
    }
    let transaction = capture_payment(&wallet, &coins.map(Value::from_coin), "--lovelace 5000000");
    assert_eq!(list_input_indexes(&transaction), [2]);
}

#[test]
fn a_key_registration_pays_for_its_work_at_a_scheduled_price() {
    const WORK_PER_FEE_BYTE: u64 = 100;
    let wallet = StubWallet::new();
    wallet.create_pool();
    let values = [Value::from_coin(100 * ADA)];
    let transaction = capture_transaction(
        &wallet,
        &values,
        "pool rotate-voting-key --dir pool",
        |request| {
            if !request.path.starts_with("/v1/parameters?slot=") {
                return Response::Default;
            }
            let mut parameters =
                Genesis::new(ChainRule::Pipelined, 0, LedgerGenesis::default()).parameters;
            parameters
                .ledger
                .execution
                .as_mut()
                .unwrap()
                .work_per_fee_byte = WORK_PER_FEE_BYTE;
            Response::Json(json!(parameters))
        },
    );
    let fee_per_byte = surge_ledger::LedgerParameters::default().fee_per_byte;
    assert!(
        transaction.fee() > transaction.get_stateless_work() / WORK_PER_FEE_BYTE * fee_per_byte
    );
}
