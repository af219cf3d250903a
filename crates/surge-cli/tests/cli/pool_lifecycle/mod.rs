//! A pool's whole life on real node processes under load, with the commands of `docs/pools.md`.
//!
//! The new pool gets a third of the stake, so no certificate or checkpoint forms without its vote.

mod load;
mod network;
mod offline;
mod timing;

use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;

use load::Load;
use network::{NODE_NAMES, Network};

use crate::support::wait_until;
use surge_client::NodeApi;
use surge_consensus::{Genesis, LaneTiming};
use surge_ledger::TransactionId;

const POOL_STAKE: u64 = 1_000_000_000_000;
const POOL_DEPOSIT: u64 = 500_000_000;
const FAUCET: &str = "--payment-key faucet.skey";
const DELEGATOR: &str = "--payment-key delegator.skey --stake-key delegator-stake.skey";
/// For a transaction on which the next step depends. An included one can still be rolled back.
const CONFIRMED: &str = "--until confirmed";

/// Edits the genesis for 0.6 s blocks and 10 s epochs, and adds the funds of the load.
fn shorten_periods(genesis: &mut Genesis) {
    let consensus = &mut genesis.consensus;
    (
        consensus.slot_length_ms,
        consensus.slots_per_block,
        consensus.delta_slots,
    ) = (50, 12, 3);
    (consensus.epoch_length_slots, consensus.kes_period_slots) = (200, 400);
    (consensus.confirmation_depth, consensus.checkpoint_round_ms) = (2, 1_500);
    genesis.lane = LaneTiming {
        header_diffusion_ms: 300,
        vote_deadline_ms: 2_000,
        min_commit_age_ms: 3_000,
        follow_up_interval_ms: 1_000,
        ..genesis.lane
    };
    genesis.parameters.max_body_bytes = 20_000;
    genesis.parameters.ledger.min_pool_cost = 0;
    genesis.ledger.outputs.insert(0, load::create_funds());
}

fn start_network() -> Network {
    let mut network = Network::new();
    let faucet = network.run(&format!("key create {FAUCET}"));
    network.run("pool create --dir first");
    network.run("pool create --dir second");
    network.run(&format!("genesis --pool first/pool.json={POOL_STAKE} --pool second/pool.json={POOL_STAKE} --fund {faucet}={}", 2 * POOL_STAKE));
    let path = network.get_path("genesis.json");
    let mut genesis = surge_node::read_json(&path).unwrap();
    shorten_periods(&mut genesis);
    surge_client::write_json(&path, &genesis).unwrap();
    ["first", "second", "relay"]
        .into_iter()
        .for_each(|name| network.add_node(name));
    wait_for_confirmation(&network);
    network
}

fn get_epoch(network: &Network) -> u64 {
    network.query_integer("status", "/epoch").unwrap()
}

fn wait_for_confirmation(network: &Network) {
    let height = network.query_integer("status", "/tip/height").or(Some(0));
    wait_until("a new block is confirmed", || {
        network.query_integer("status", "/confirmed/height") > height
    });
}

/// Waits for the pool's registered voting key to have a seat, and then for new confirmed blocks
/// that the pool has forged and that commit an endorser block for which it voted.
fn wait_for_participation(network: &Network, pool_id: &str) {
    let voting_key = network.query(&format!("pool {pool_id}"))["voting_key"].take();
    let find_seat = |committee: &serde_json::Value| {
        committee["seats"]
            .as_array()?
            .iter()
            .position(|seat| seat["voting_key"] == voting_key && seat["stake"] != 0)
    };
    let mut committee = serde_json::Value::Null;
    wait_until("the voting key has a seat", || {
        committee = network.query("committee");
        find_seat(&committee).is_some()
    });
    let mut height = network.query_integer("status", "/tip/height").unwrap();
    let (mut has_forged, mut has_voted) = (false, false);
    wait_until("the pool has forged and voted", || {
        while Some(height) < network.query_integer("status", "/confirmed/height") {
            height += 1;
            let block = network.query(&format!("block {height}"));
            has_forged |= block["issuer"] == pool_id;
            has_voted |= block["endorser_blocks"]
                .as_array()
                .unwrap()
                .iter()
                .any(|eb| {
                    eb["snapshot_index"].as_u64() >= committee["snapshot_index"].as_u64()
                        && eb["signers"]
                            .as_array()
                            .unwrap()
                            .contains(&find_seat(&committee).into())
                });
        }
        has_forged && has_voted
    });
}

fn move_offline_keys(network: &Network, source: &str, destination: &str) {
    let (source, destination) = (network.get_path(source), network.get_path(destination));
    std::fs::create_dir_all(&destination).unwrap();
    for name in ["cold.skey", "stake.skey"] {
        std::fs::rename(source.join(name), destination.join(name)).unwrap();
    }
}

fn join_network(network: &mut Network) -> String {
    let pool_id = network.run("pool create --dir newcomer");
    for name in ["keys.json", "stake.skey", "pool.json"] {
        std::fs::remove_file(network.get_path("newcomer").join(name)).unwrap();
    }
    assert_eq!(
        network.run("pool recover --dir newcomer --genesis genesis.json"),
        pool_id
    );
    network.add_node("newcomer");
    move_offline_keys(network, "newcomer", "offline");
    let relay = format!("--api-url {}", network.endpoints["relay"].api_url());
    network.run(&format!("pool register --dir newcomer --pledge 0 --cost 1000 --margin-basis-points 500 {FAUCET} {relay} --build registration.json"));
    let submit = format!("transaction submit registration.json {relay} {CONFIRMED}");
    assert!(
        network
            .try_run(&submit)
            .unwrap_err()
            .contains("is not signed")
    );
    assert!(
        network
            .run("transaction sign --dir offline registration.json")
            .contains("cost: 1000 lovelace")
    );
    network.run(&submit);
    move_offline_keys(network, "offline", "newcomer");
    let address = network.run(&format!("key create {DELEGATOR}"));
    network.run(&format!(
        "pay --to {address} --lovelace {POOL_STAKE} {FAUCET} {relay} {CONFIRMED}"
    ));
    let delegation = network.run(&format!(
        "stake delegate --pool {pool_id} {DELEGATOR} {relay}"
    ));
    assert!(
        network
            .run(&format!("wait {delegation} --timeout-s 120"))
            .contains("confirmed")
    );
    pool_id
}

fn rotate_keys(network: &mut Network, pool_id: &str) {
    let old_key = network.query(&format!("pool {pool_id}"))["voting_key"].take();
    network.run("pool rotate-kes --dir newcomer --genesis genesis.json");
    let rotation = network.run(&format!("pool rotate-voting-key --dir newcomer {FAUCET}"));
    network.reload_node("newcomer");
    network.run(&format!("wait {rotation} --timeout-s 120"));
    assert_ne!(
        network.query(&format!("pool {pool_id}"))["voting_key"],
        old_key
    );
}

/// Checks that a block of the pool appears in a slot that its schedule named beforehand, and none in another.
fn check_schedule(network: &Network, pool_id: &str) {
    let mut slots = Vec::new();
    wait_until("the pool forges in a scheduled slot", || {
        let height = network.query_integer("status", "/tip/height").unwrap();
        let block = network.query(&format!("block {height}"));
        let slot = block["slot"].as_u64();
        if slot > slots.last().copied().flatten() {
            let schedule = network.run("pool schedule --dir newcomer --genesis genesis.json");
            let entries: Vec<serde_json::Value> = serde_json::from_str(&schedule).unwrap();
            slots = entries.iter().map(|entry| entry["slot"].as_u64()).collect();
            return false;
        }
        let is_covered = block["issuer"] == pool_id && slot >= slots[0];
        assert!(
            !is_covered || slots.contains(&slot),
            "slot {slot:?} is not in {slots:?}"
        );
        is_covered
    });
}

fn withdraw_rewards(network: &Network, payment_key: &str, stake_key: &str, min_amount: u64) {
    let account = format!(
        "account {}",
        network.run(&format!("key stake-address --stake-key {stake_key}"))
    );
    assert!(network.query_integer(&account, "/rewards") >= Some(min_amount));
    let wallet = format!("--payment-key {payment_key} --stake-key {stake_key}");
    network.run(&format!("stake withdraw {wallet} {CONFIRMED}"));
    assert_eq!(network.query_integer(&account, "/rewards"), Some(0));
    network.run(&format!("stake deregister {wallet}"));
}

/// Checks that the nodes agree on the confirmed chain, and that it has each of `ids` exactly once.
fn check_history(network: &Network, ids: &[TransactionId]) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let api = NodeApi::connect(&network.endpoints["first"].api_url(), None).unwrap();
    let (mut height, mut confirmed_ids) = (0, BTreeSet::new());
    wait_until("every pending transaction is confirmed", || {
        while Some(height) < network.query_integer("status", "/confirmed/height") {
            height += 1;
            let block: Vec<TransactionId> = runtime
                .block_on(api.get_json(&format!("/v1/blocks/{height}/transactions")))
                .unwrap();
            assert!(block.into_iter().all(|id| confirmed_ids.insert(id)));
        }
        ids.iter().all(|id| confirmed_ids.contains(id))
    });
    let expected = network.query(&format!("block {height}"));
    assert!(expected["state_hash"].is_string());
    for name in NODE_NAMES {
        let subject = format!(
            "block {height} --api-url {}",
            network.endpoints[name].api_url()
        );
        wait_until("the node has the same block and state", || {
            network.query(&subject) == expected
        });
    }
}

#[test]
fn a_pool_joins_forges_votes_rotates_its_keys_and_retires_under_load() {
    let mut network = start_network();
    let load = Load::start(network.endpoints["second"].api_url());
    let pool_id = join_network(&mut network);
    wait_for_participation(&network, &pool_id);

    rotate_keys(&mut network, &pool_id);
    let change_epoch = get_epoch(&network) + 5;
    for name in &NODE_NAMES[..3] {
        network.run(&format!(
            "pool endorse --dir {name} --epoch {change_epoch} ledger.fee_per_byte=40 {FAUCET}"
        ));
    }
    wait_for_participation(&network, &pool_id);
    network.restart_node("newcomer");
    wait_for_participation(&network, &pool_id);
    check_schedule(&network, &pool_id);

    network.run(&format!(
        "pool retire --dir newcomer --epoch {} {FAUCET}",
        get_epoch(&network) + 3
    ));
    wait_until("the pool has no seat", || {
        network.query_integer("committee", "/total_stake") == Some(2 * POOL_STAKE)
    });
    wait_until("the fee has changed", || {
        network.query_integer("parameters", "/ledger/fee_per_byte") == Some(40)
    });
    // Until the pool's last epoch is confirmed, a rollback can change the rewards.
    wait_for_confirmation(&network);
    let ids = load.stop();
    assert!(ids.len() > 500, "only {} payments were admitted", ids.len());
    withdraw_rewards(&network, "delegator.skey", "delegator-stake.skey", 1);
    withdraw_rewards(
        &network,
        "faucet.skey",
        "newcomer/stake.skey",
        POOL_DEPOSIT + 1,
    );
    check_history(&network, &ids);
}

#[test]
fn secret_files_are_private_and_never_replaced() {
    let network = Network::new();
    for command in [
        "pool create --dir pool",
        "key create --payment-key pool/payment.skey",
    ] {
        network.run(command);
        assert!(network.try_run(command).unwrap_err().contains("exists"));
    }
    for name in ["cold.skey", "stake.skey", "keys.json", "payment.skey"] {
        let mode = network
            .get_path("pool")
            .join(name)
            .metadata()
            .unwrap()
            .permissions()
            .mode();
        assert_eq!(mode & 0o777, 0o600, "{name}");
    }
    let message = network
        .try_run("key address --payment-key pool/cold.skey")
        .unwrap_err();
    assert!(
        message.contains("holds a Cold key; expected a Payment key"),
        "{message}"
    );
}
