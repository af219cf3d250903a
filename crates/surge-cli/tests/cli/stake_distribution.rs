//! Commands that depend on the stake of all pools.

use serde_json::{Value, json};

use crate::stub_node::{Response, create_status};
use crate::stub_wallet::{ADA, StubWallet};

const EPOCH_LENGTH_SLOTS: u64 = 1_000;

/// Starts a node at which the pool has a stake of 4, and another pool has the given stakes. The
/// committee is that of an earlier epoch. Without `other_live_stake`, the pool has retired.
fn start_node(
    wallet: &StubWallet,
    other_active_stake: u64,
    other_live_stake: Option<u64>,
) -> String {
    let workspace = &wallet.workspace;
    let keys = surge_node::read_keys(&workspace.get_path("pool/keys.json")).unwrap();
    let public_keys = workspace.read_json("pool/pool.json");
    let (id, vrf_key_hash, nonce) = (
        &public_keys["id"],
        &public_keys["vrf_key_hash"],
        "00".repeat(32),
    );
    let list_pools = |other_stake| {
        json!([
            {"id": id, "stake": 4, "vrf_key_hash": vrf_key_hash, "node_key": keys.node_key.public_key()},
            {"id": "00".repeat(28), "stake": other_stake, "vrf_key_hash": nonce},
        ])
    };
    let live = other_live_stake.map_or(json!([]), list_pools);
    let distribution = json!({
        "epoch": 0,
        "nonce": nonce,
        "active": list_pools(other_active_stake),
        "next": list_pools(1),
        "live": live,
    });
    let voting_key = keys.pool.unwrap().voting_keys[0].public_key();
    let seats = json!([{"pool_id": id, "stake": 4, "voting_key": voting_key}]);
    let genesis: surge_consensus::Genesis =
        serde_json::from_value(workspace.read_json("genesis.json")).unwrap();
    let (mut status, parameters) = (
        create_status(json!([])),
        json!(
            genesis
                .parameters
                .clone()
                .with_version(surge_ledger::ProtocolVersion::V1)
        ),
    );
    status["genesis_hash"] = json!(genesis.build_config().unwrap().genesis_hash);
    wallet.start_node(&[100 * ADA], move |request| {
        Response::Json(match request.path.as_str() {
            "/v1/stake" => distribution.clone(),
            "/v1/committee" => json!({"snapshot_index": 0, "total_stake": 5, "seats": seats}),
            "/api/v0/genesis" => json!({"epoch_length": EPOCH_LENGTH_SLOTS}),
            "/v1/status" => status.clone(),
            // Slot 2000 is the deadline of an endorsement for epoch 3.
            "/v1/parameters" | "/v1/parameters?slot=2000" => parameters.clone(),
            _ => return Response::Default,
        })
    })
}

#[test]
fn the_schedule_follows_the_active_stake_even_after_a_retirement() {
    let wallet = StubWallet::new();
    wallet.create_pool();
    let count_slots = |other_active_stake| {
        let url = start_node(&wallet, other_active_stake, None);
        let arguments = format!(
            "pool schedule --dir pool --genesis genesis.json --duration-s 120 --api-url {url}"
        );
        serde_json::from_str::<Vec<Value>>(&wallet.workspace.run(&arguments, 0))
            .unwrap()
            .len()
    };
    assert!(count_slots(1) > 0);
    assert_eq!(count_slots(1 << 50), 0);
}

#[test]
fn an_endorsement_expires_when_its_proposal_is_counted() {
    let wallet = StubWallet::new();
    wallet.create_pool();
    let url = start_node(&wallet, 1, Some(1));
    let arguments = "pool endorse --dir pool --epoch 3 --build endorse.json ledger.fee_per_byte=40";
    wallet.run_command(&url, arguments, 0);
    let effects = wallet
        .workspace
        .run("transaction sign --dir pool endorse.json", 0);
    let expected = format!("Valid before slot: {}\n", 2 * EPOCH_LENGTH_SLOTS);
    assert!(effects.contains(&expected), "{effects}");
}

#[test]
fn a_proposal_of_an_unknown_version_is_refused() {
    let wallet = StubWallet::new();
    wallet.create_pool();
    let url = start_node(&wallet, 1, Some(1));
    for (change, expected_code) in [
        ("protocol_version=11", 2),
        (
            &format!("protocol_version={}", surge_ledger::ProtocolVersion::LATEST),
            0,
        ),
        ("ledger.protocol_version=11", 0),
    ] {
        wallet.run_command(
            &url,
            &format!("pool endorse --dir pool --epoch 2 {change}"),
            expected_code,
        );
    }
}

#[test]
fn a_proposal_of_a_version_with_another_change_is_refused() {
    let wallet = StubWallet::new();
    wallet.create_pool();
    let url = start_node(&wallet, 1, Some(1));
    let arguments = "pool endorse --dir pool --epoch 3 ledger.fee_per_byte=40 protocol_version=4";
    let output = wallet.run_command(&url, arguments, 2);
    assert!(output.contains("without other changes"), "{output}");
}
