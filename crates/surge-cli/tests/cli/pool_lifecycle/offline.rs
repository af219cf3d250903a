//! A producer behind a relay whose cold key and stake key never leave the directory `cold`.

use std::fs;

use serde_json::Value;

use super::network::Network;
use super::{CONFIRMED, DELEGATOR, FAUCET, POOL_STAKE, start_network, wait_for_confirmation};
use crate::support::wait_until;

const TERMS: &str = "--pledge 0 --cost 1000 --margin-basis-points 250";
const GENESIS: &str = "--genesis genesis.json";

#[track_caller]
fn assert_refusal(network: &Network, arguments: &str, expected_message: &str) {
    let message = network.try_run(arguments).unwrap_err();
    assert!(message.contains(expected_message), "{message}");
}

fn copy_file(network: &Network, source: &str, destination: &str) {
    let destination = network.get_path(destination);
    fs::create_dir_all(destination.parent().unwrap()).unwrap();
    fs::copy(network.get_path(source), destination).unwrap();
}

fn read_pool_keys(network: &Network, path: &str) -> Value {
    surge_node::read_json::<Value>(&network.get_path(path)).unwrap()["pool"].take()
}

/// Submits through the producer, and returns what `sign` printed.
fn sign_and_submit(network: &Network, file: &str) -> String {
    let effects = network.run(&format!("transaction sign --dir cold {file}"));
    let api_url = network.endpoints["newcomer"].api_url();
    let id = network.run(&format!(
        "transaction submit {file} --api-url {api_url} --until pending"
    ));
    network.run(&format!("wait {id}#0 --timeout-s 120"));
    effects
}

/// The faucet has one output, which both files need.
fn register_and_rotate_voting_key(network: &Network) {
    network.run(&format!(
        "pool register --dir newcomer {TERMS} {FAUCET} --build register.json"
    ));
    network.run(&format!(
        "pool rotate-voting-key --dir newcomer {FAUCET} --build vote.json"
    ));
    assert_refusal(
        network,
        "transaction sign --dir first register.json",
        "first/cold.skey is the wrong key",
    );
    copy_file(network, "cold/cold.skey", "mixed/cold.skey");
    copy_file(network, "first/stake.skey", "mixed/stake.skey");
    assert_refusal(
        network,
        "transaction sign --dir mixed register.json",
        "mixed/stake.skey is the wrong key",
    );
    network.run(&format!("pool recover --dir mixed {GENESIS}"));
    let effects = sign_and_submit(network, "register.json");
    let account = network.run("key stake-address --stake-key cold/stake.skey");
    for expected in [
        "Deposits: 502000000 lovelace (502 ada)",
        "margin: 2.5%",
        &format!("rewards to: {account}"),
    ] {
        assert!(effects.contains(expected), "{effects}");
    }
    sign_and_submit(network, "vote.json");
}

#[test]
fn an_offline_pool_registers_rotates_its_keys_and_withdraws() {
    let mut network = start_network();
    let pool_id = network.run("pool create --dir cold");
    copy_file(&network, "cold/keys.json", "newcomer/keys.json");
    copy_file(&network, "cold/pool.json", "newcomer/pool.json");
    network.add_node_with(
        "newcomer",
        &format!("--relay {}", network.endpoints["relay"].address),
    );
    let status = format!(
        "status --api-url {}",
        network.endpoints["newcomer"].api_url()
    );
    wait_until("the producer is synced", || {
        network.query(&status)["synced"] == true
    });
    register_and_rotate_voting_key(&network);

    // This copy predates the rotation, and the node has not loaded the new voting key yet.
    copy_file(&network, "cold/keys.json", "newcomer/keys.json");
    fs::remove_file(network.get_path("cold/keys.json")).unwrap();
    network.run(&format!(
        "pool rotate-kes --dir cold {GENESIS} --output kes.json"
    ));
    network.run(&format!(
        "pool install-kes --dir newcomer {GENESIS} kes.json"
    ));
    network.reload_node("newcomer");
    let bech32_id = bech32::encode::<bech32::Bech32>(
        bech32::Hrp::parse("pool").unwrap(),
        &hex::decode(&pool_id).unwrap(),
    )
    .unwrap();
    let pool = format!("pool {bech32_id}");
    let voting_key = network.query(&pool)["voting_key"].take();
    assert!(voting_key.is_string());
    network.run(&format!(
        "pool update --dir newcomer {TERMS} {FAUCET} --build update.json"
    ));
    sign_and_submit(&network, "update.json");
    assert_eq!(network.query(&pool)["voting_key"], voting_key);

    let address = network.run(&format!("key create {DELEGATOR}"));
    network.run(&format!(
        "pay --to {address} --lovelace {POOL_STAKE} {FAUCET} {CONFIRMED}"
    ));
    network.run(&format!(
        "stake delegate --pool {bech32_id} {DELEGATOR} {CONFIRMED}"
    ));
    assert_eq!(
        network.query(&format!("account {address}"))["pool_id"],
        pool_id
    );
    let account = format!(
        "account {}",
        network.run("key stake-address --stake-key cold/stake.skey")
    );
    wait_until("the pool has earned rewards", || {
        network.run(&format!("pay --to {address} --lovelace 2000000 {FAUCET}"));
        network.query_integer(&account, "/rewards") > Some(0)
    });
    assert!(network.query_integer(&pool, "/operational_certificate_counter") > Some(0));
    // The pool has a third of the stake, so this needs its rotated voting key.
    wait_for_confirmation(&network);

    assert_refusal(
        &network,
        &format!("pool update --dir mixed {TERMS} {FAUCET}"),
        "forges with newer keys",
    );
    assert_refusal(
        &network,
        &format!("pool schedule --dir mixed {GENESIS}"),
        "the VRF key in keys.json",
    );
    withdraw_rewards(&network, &account);
}

/// Each epoch boundary adds a reward, which invalidates a withdrawal that was built before it.
fn withdraw_rewards(network: &Network, account: &str) {
    wait_until("a withdrawal lands within one epoch", || {
        let epoch = super::get_epoch(network);
        let rewards = network.query_integer(account, "/rewards").unwrap();
        let file = format!("withdraw-{epoch}.json");
        network.run(&format!(
            "pool withdraw --dir newcomer {FAUCET} --build {file}"
        ));
        let effects = network.run(&format!("transaction sign --dir cold {file}"));
        let result = network
            .try_run(&format!("transaction submit {file} --until pending"))
            .and_then(|id| network.try_run(&format!("wait {id} --until included --timeout-s 10")));
        fs::remove_file(network.get_path(&file)).unwrap();
        if super::get_epoch(network) == epoch {
            assert!(
                effects.contains(&format!("withdraw {rewards} lovelace")),
                "{effects}"
            );
            assert_eq!(result.as_ref().err(), None);
        }
        result.is_ok()
    });
}

#[test]
fn install_kes_changes_only_the_kes_key_and_refuses_an_unusable_one() {
    let network = Network::new();
    let address = network.run(&format!("key create {FAUCET}"));
    network.run("pool create --dir cold");
    network.run("pool create --dir other");
    let genesis =
        format!("genesis --pool cold/pool.json={POOL_STAKE} --fund {address}={POOL_STAKE}");
    network.run(&genesis);
    network.run(&format!(
        "{genesis} --start-time-s 1 --output old-genesis.json"
    ));
    network.run("pool rotate-kes --dir cold --genesis old-genesis.json --output future.json");
    assert_refusal(
        &network,
        &format!("pool install-kes --dir cold {GENESIS} future.json"),
        "check the clock",
    );

    network.run(&format!(
        "pool rotate-kes --dir cold {GENESIS} --output kes.json"
    ));
    copy_file(&network, "kes.json", "copy.json");
    assert_refusal(
        &network,
        &format!("pool install-kes --dir other {GENESIS} kes.json"),
        "belongs to pool",
    );
    let old_keys = read_pool_keys(&network, "cold/keys.json");
    network.run(&format!("pool install-kes --dir cold {GENESIS} kes.json"));
    let new_keys = read_pool_keys(&network, "cold/keys.json");
    assert_eq!(
        ["vrf", "voting_keys", "kes"].map(|name| old_keys[name] == new_keys[name]),
        [true, true, false]
    );
    assert!(!network.get_path("kes.json").exists());
    assert_refusal(
        &network,
        &format!("pool install-kes --dir cold {GENESIS} copy.json"),
        "issue a new one",
    );
}
