//! Commands that write a pool's key files.

use std::sync::Mutex;

use serde_json::{Value, json};

use crate::stub_node::Response;
use crate::stub_wallet::{ADA, POOL_TERMS, StubWallet};

const POOL: &str = "--dir pool --genesis genesis.json";

#[test]
fn rotating_the_voting_key_keeps_a_kes_key_that_was_installed_meanwhile() {
    let wallet = StubWallet::new();
    wallet.create_pool();
    let workspace = &wallet.workspace;
    workspace.run(&format!("pool rotate-kes {POOL} --output kes.json"), 0);
    let expected_key = workspace.read_json("kes.json")["kes"].take();
    let installation = workspace.create_command(&format!("pool install-kes {POOL} kes.json"));
    let installation = Mutex::new(Some(installation));
    let url = wallet.start_node(&[100 * ADA], move |_| {
        if let Some(mut command) = installation.lock().unwrap().take() {
            assert!(command.output().unwrap().status.success());
        }
        Response::Default
    });
    wallet.run_command(&url, "pool rotate-voting-key --dir pool", 0);
    let keys = workspace.read_json("pool/keys.json")["pool"].take();
    assert!(keys["kes"] == expected_key, "the installed KES key is lost");
    assert_eq!(keys["voting_keys"].as_array().unwrap().len(), 2);
}

#[test]
fn only_one_of_several_concurrent_commands_creates_a_file() {
    let wallet = StubWallet::new();
    wallet.create_pool();
    let workspace = &wallet.workspace;
    std::fs::remove_file(workspace.get_path("pool/keys.json")).unwrap();
    for command in ["recover", "rotate-kes --output kes.json"] {
        let mut processes = [(); 8].map(|()| workspace.spawn(&format!("pool {command} {POOL}")));
        let statuses = processes.iter_mut().map(|process| process.wait_for_exit());
        assert_eq!(
            statuses.filter(|status| status.success()).count(),
            1,
            "{command}"
        );
    }
}

/// Starts a node on whose chain the pool has the keys of `directory`, and has not forged with them.
fn start_node_with_pool(wallet: &StubWallet, directory: &str) -> String {
    let keys = wallet
        .workspace
        .read_json(&format!("{directory}/pool.json"));
    let pool = json!({
        "id": keys["id"], "vrf_key_hash": keys["vrf_key_hash"], "live_stake": 0, "active_stake": 0,
        "reward_address": "", "pledge": 0, "cost": 0, "margin": 0, "delegator_count": 0,
        "operational_certificate_counter": 0, "block_count": 0,
    });
    wallet.start_node(&[100 * ADA], move |request| {
        match request.path.starts_with("/v1/pools/") {
            true => Response::Json(pool.clone()),
            false => Response::Default,
        }
    })
}

fn copy_pool_file(wallet: &StubWallet, name: &str, directory: &str) {
    let directory = wallet.workspace.get_path(directory);
    std::fs::create_dir_all(&directory).unwrap();
    std::fs::copy(
        wallet.workspace.get_path("pool").join(name),
        directory.join(name),
    )
    .unwrap();
}

#[test]
fn keys_that_a_recovery_has_replaced_are_not_registered_again() {
    let wallet = StubWallet::new();
    wallet.create_pool();
    for (old_directory, new_directory) in [("pool", "first"), ("first", "second")] {
        copy_pool_file(&wallet, "cold.skey", new_directory);
        wallet.workspace.run(
            &format!("pool recover --dir {new_directory} --genesis genesis.json"),
            0,
        );
        let update = format!("pool update --dir {new_directory} {POOL_TERMS}");
        // The first update does not land.
        for directory in [old_directory, old_directory, new_directory] {
            wallet.run_command(&start_node_with_pool(&wallet, directory), &update, 0);
        }
        wallet.workspace.run(
            &format!("pool rotate-kes --dir {old_directory} --genesis genesis.json"),
            0,
        );
        let url = start_node_with_pool(&wallet, new_directory);
        for command in [&format!("update {POOL_TERMS}"), "rotate-voting-key"] {
            let output =
                wallet.run_command(&url, &format!("pool {command} --dir {old_directory}"), 2);
            assert!(output.contains("is registered with other keys"), "{output}");
        }
    }
}

#[test]
fn a_new_pool_on_an_old_chain_has_a_kes_key_for_the_current_period() {
    let wallet = StubWallet::new();
    wallet.create_pool();
    let workspace = &wallet.workspace;
    let mut genesis = workspace.read_json("genesis.json");
    genesis["start_time_s"] = json!(genesis["start_time_s"].as_u64().unwrap() - 100 * 86_400);
    workspace.write_file("genesis.json", &genesis.to_string());
    let get_start_period = |directory: &str| -> Value {
        let mut keys = workspace.read_json(&format!("{directory}/keys.json"));
        keys["pool"]["operational_certificate"]["start_period"].take()
    };
    copy_pool_file(&wallet, "keys.json", "producer");
    workspace.run(&format!("config {POOL}"), 0);
    assert_eq!(get_start_period("pool"), 66);

    let output = workspace.run("config --dir producer --genesis genesis.json", 2);
    assert!(output.contains("rotate-kes"), "{output}");
    workspace.run("pool create --dir cold --genesis genesis.json", 0);
    assert_eq!(get_start_period("cold"), 66);
}

#[test]
fn config_renews_or_refuses_an_expired_kes_key_of_any_start_period() {
    let wallet = StubWallet::new();
    wallet.create_pool();
    let workspace = &wallet.workspace;
    let advance_days = |day_count: u64| {
        let mut genesis = workspace.read_json("genesis.json");
        genesis["start_time_s"] =
            json!(genesis["start_time_s"].as_u64().unwrap() - day_count * 86_400);
        workspace.write_file("genesis.json", &genesis.to_string());
    };
    advance_days(10);
    workspace.run(&format!("pool rotate-kes {POOL}"), 0);
    copy_pool_file(&wallet, "keys.json", "early");
    copy_pool_file(&wallet, "keys.json", "late");
    advance_days(90);
    workspace.run("config --dir early --genesis genesis.json", 0);
    advance_days(10);
    let output = workspace.run("config --dir late --genesis genesis.json", 2);
    assert!(output.contains("ends before period 70"), "{output}");
    workspace.run(&format!("config {POOL}"), 0);
    let keys = workspace.read_json("pool/keys.json");
    assert_eq!(keys["pool"]["operational_certificate"]["start_period"], 73);
}

/// The scripted node accepts the file, as a ledger of protocol version 1 to 3 does.
#[test]
#[should_panic(expected = "replaced keys were submitted")]
fn a_file_that_was_built_before_a_recovery_does_not_register_the_replaced_keys() {
    let wallet = StubWallet::new();
    wallet.create_pool();
    let workspace = &wallet.workspace;
    let arguments = format!("pool update --dir pool --build update.json {POOL_TERMS}");
    wallet.run_command(&start_node_with_pool(&wallet, "pool"), &arguments, 0);
    workspace.run("transaction sign --dir pool update.json", 0);
    copy_pool_file(&wallet, "cold.skey", "recovered");
    workspace.run("pool recover --dir recovered --genesis genesis.json", 0);
    let url = start_node_with_pool(&wallet, "recovered");
    let mut command =
        workspace.create_command(&format!("transaction submit update.json --api-url {url}"));
    assert!(
        !command.output().unwrap().status.success(),
        "replaced keys were submitted"
    );
}
