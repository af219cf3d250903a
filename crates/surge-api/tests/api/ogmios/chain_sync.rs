use surge_core::{BlockData, Problem, testing::create_snapshot_import};
use surge_ledger::{Credential, Metadatum, NativeScript, StakeAction};

use super::*;

impl Socket {
    /// Connects, and reads the rollback to the intersection.
    pub async fn follow_chain(fixture: &Fixture, point: Value) -> Self {
        let mut socket = Self::connect(fixture).await;
        let result = socket
            .get_result("findIntersection", json!({"points": [point]}))
            .await;
        assert_eq!(result["intersection"], point);
        assert_eq!(socket.read_step().await["point"], point);
        socket
    }

    pub async fn read_step(&mut self) -> Value {
        self.get_result("nextBlock", json!({})).await
    }
}

pub fn list_ids(step: &Value) -> Value {
    let transactions = step["block"]["transactions"].as_array().unwrap();
    transactions
        .iter()
        .map(|found| found["id"].clone())
        .collect()
}

#[tokio::test]
async fn a_follower_gets_both_lanes_in_ledger_order() {
    let mut fixture = Fixture::start().await;
    let [first, second, carried] = [0, 1, 2].map(|index| fixture.network.create_payment(index));
    fixture.commit_transactions(
        &[first.clone(), second.clone()],
        std::slice::from_ref(&carried),
    );
    fixture.confirm_blocks(1);
    let mut socket = Socket::connect(&fixture).await;
    assert_eq!(socket.read_step().await["point"], "origin");
    let announcing = socket.read_step().await;
    assert_eq!(announcing["block"]["ancestor"], "genesis");
    assert_eq!(list_ids(&announcing), json!([]));
    let committing = socket.read_step().await;
    assert_eq!(committing["block"]["ancestor"], announcing["block"]["id"]);
    assert_eq!(committing["tip"]["height"], 2);
    assert_eq!(
        list_ids(&committing),
        json!([first.id(), second.id(), carried.id()])
    );
}

#[tokio::test]
async fn a_follower_is_rolled_back_to_the_fork_point() {
    let mut fixture = Fixture::start().await;
    let [undone, kept] = [0, 1].map(|index| fixture.network.create_payment(index));
    fixture.include_transactions(&[]);
    let fork_point = describe_point(fixture.view.tip());
    fixture.include_transactions(&[&undone]);
    let orphaned = describe_point(fixture.view.tip());
    let mut waiting = Socket::follow_chain(&fixture, orphaned.clone()).await;
    let mut lagging = Socket::follow_chain(&fixture, orphaned.clone()).await;
    waiting.send_request("nextBlock", json!({})).await;
    // The unanswered `nextBlock` delays no other mini-protocol.
    assert_eq!(
        waiting.get_result("queryNetwork/tip", json!({})).await,
        orphaned
    );

    fixture.view.unconfirmed.pop();
    fixture.include_transactions(&[&kept]);
    let rollback = waiting.read_response().await["result"].take();
    assert_eq!(
        [&rollback["direction"], &rollback["point"]],
        [&json!("backward"), &fork_point]
    );
    fixture.confirm_blocks(2);
    assert_eq!(lagging.read_step().await["point"], fork_point);
    for mut socket in [waiting, lagging] {
        assert_eq!(list_ids(&socket.read_step().await), json!([kept.id()]));
        let points = json!({"points": [orphaned, fork_point, "origin"]});
        let result = socket.get_result("findIntersection", points).await;
        assert_eq!(result["intersection"], fork_point);
        let mut wrong_slot = fork_point.clone();
        wrong_slot["slot"] = u64::MAX.into();
        let points = json!({"points": [orphaned, wrong_slot]});
        let error = socket.get_error("findIntersection", points).await;
        assert_eq!([&error["code"], &error["data"]["tip"]["height"]], [1000, 2]);
    }
}

#[tokio::test]
async fn a_node_without_evidence_skips_no_point() {
    let fixture = Fixture::start().await;
    let newer = fixture
        .network
        .extend_chain(fixture.view.tip(), BlockContent::default());
    let mut socket = Socket::connect(&fixture).await;
    for problem in [
        Problem::CatchingUp,
        Problem::NoMajorityEvidence,
        Problem::Lagging,
    ] {
        fixture.set_problems([problem]);
        let points = json!({"points": [describe_point(&newer), "origin"]});
        let error = socket.get_error("findIntersection", points).await;
        assert_eq!(
            error["data"],
            json!({"statusCode": 503, "retryAfterSeconds": 1})
        );
    }
}

#[tokio::test]
async fn a_follower_waits_for_a_skipped_block() {
    let mut fixture = Fixture::start().await;
    let mut socket = Socket::follow_chain(&fixture, "origin".into()).await;
    let payment = fixture.network.create_payment(0);
    fixture.include_transactions(&[&payment]);
    let blocks = std::mem::take(&mut fixture.view.unconfirmed);
    let import = create_snapshot_import(&fixture.network.config, &fixture.view.confirmed, &blocks);
    fixture.view.confirmed = import.target.clone();
    fixture
        .database
        .write(&[Record::SnapshotImport(import)])
        .unwrap();
    fixture.publish_view();
    socket.send_request("nextBlock", json!({})).await;
    let early = tokio::time::timeout(Duration::from_millis(300), socket.read_response()).await;
    assert!(early.is_err(), "{early:?}");
    let data = BlockData {
        is_void: false,
        height: 1,
        body: blocks[0].body.clone(),
        endorser_blocks: Vec::new(),
    };
    fixture
        .database
        .write(&[Record::IndexSnapshotBlock(data)])
        .unwrap();
    assert_eq!(
        list_ids(&socket.read_response().await["result"]),
        json!([payment.id()])
    );
}

#[tokio::test]
async fn a_pruned_block_ends_the_connection() {
    let mut fixture = Fixture::start().await;
    fixture.include_transactions(&[&fixture.network.create_payment(0)]);
    fixture.prune_all_blocks().await;
    let mut socket = Socket::follow_chain(&fixture, "origin".into()).await;
    let error = socket.get_error("nextBlock", json!({})).await;
    assert_eq!(error["data"]["statusCode"], 410);
    assert_eq!(socket.read_close_code().await, 1011);
}

#[tokio::test]
async fn a_failed_transaction_spends_its_collateral() {
    let mut fixture = Fixture::start().await;
    let builder = fixture.begin_failed_spend(|_, wallet_address| wallet_address);
    let failed = fixture.network.sign_transaction(builder);
    let mut socket = Socket::follow_chain(&fixture, describe_point(fixture.view.tip())).await;
    fixture.include_transactions(&[&failed]);
    let transaction = socket.read_step().await["block"]["transactions"][0].take();
    let collateral = fixture.network.funds[1].0;
    assert_eq!(transaction["spends"], "collaterals");
    assert_eq!(
        transaction["collaterals"],
        json!([{"transaction": {"id": collateral.transaction_id}, "index": 1}])
    );
    assert_ne!(transaction["inputs"], transaction["collaterals"]);
    // A client computes the index of the collateral return from the number of outputs.
    let (reference, returned) = failed.iter_outputs().next().unwrap();
    assert_eq!(
        transaction["outputs"].as_array().unwrap().len(),
        usize::from(reference.index)
    );
    assert_eq!(
        transaction["collateralReturn"]["value"]["ada"]["lovelace"],
        returned.to_output().coin()
    );
    assert_eq!(
        transaction["redeemers"],
        json!([{
            "validator": {"purpose": "spend", "index": 0},
            "redeemer": "00",
            "executionUnits": {"memory": 100_000, "cpu": 200_000_000},
        }])
    );
}

#[tokio::test]
async fn a_transaction_has_its_scripts_metadata_and_certificates() {
    let mut fixture = Fixture::start().await;
    let network = &fixture.network;
    let (key_hash, pool_id) = (
        network.wallet_key.public_key().hash(),
        network.pools[0].genesis_pool.id,
    );
    let (script, credential) = (
        NativeScript::require_any_key(&[key_hash]),
        Credential::Key(key_hash),
    );
    let asset = surge_ledger::AssetId {
        policy: script.hash(),
        name: vec![0xab],
    };
    let deposit = network.genesis.parameters.ledger.key_deposit;
    let builder = (network
        .begin_payment(0)
        .mint_asset(asset, 5)
        .add_script(script.clone()))
    .set_metadata(1, &Metadatum::Text("a".into()))
    .set_metadata(2, &Metadatum::Bytes(vec![7].into()))
    .add_stake_action(StakeAction::Register {
        credential,
        deposit: Some(deposit),
    })
    .add_stake_action(StakeAction::Delegate {
        credential,
        pool_id,
    })
    .add_required_signer(key_hash)
    .set_ttl(1_000);
    let mint = network.sign_transaction(builder);
    fixture.include_transactions(&[&mint]);
    let mut socket = Socket::follow_chain(&fixture, "origin".into()).await;
    assert_eq!(
        socket.read_step().await["block"]["transactions"][0].get("cbor"),
        None
    );
    assert!(Socket::try_connect(&fixture, "/?cobr=true").await.is_err());
    let mut socket = Socket::try_connect(&fixture, "/token/any?cbor=true")
        .await
        .unwrap();
    socket.read_step().await;
    let transaction = socket.read_step().await["block"]["transactions"][0].take();
    let policy = script.hash().to_string();
    let pool =
        bech32::encode::<bech32::Bech32>(bech32::Hrp::parse("pool").unwrap(), pool_id.as_ref())
            .unwrap();
    let expected = json!({
        "id": mint.id(),
        "spends": "inputs",
        "cbor": hex::encode(mint.bytes()),
        "fee": {"ada": {"lovelace": mint.fee()}},
        "validityInterval": {"invalidAfter": 1_000},
        "mint": {&policy: {"ab": 5}},
        "requiredExtraSignatories": [key_hash],
        "scripts": {&policy: {
            "language": "native",
            "json": {"clause": "any", "from": [{"clause": "signature", "from": key_hash}]},
            "cbor": hex::encode(script.bytes()),
        }},
        "outputs": [{
            "address": fixture.network.wallet_address,
            "value": {"ada": {"lovelace": 1_000_000_000 - deposit - mint.fee()}, &policy: {"ab": 5}},
        }],
        "certificates": [
            {"type": "stakeCredentialRegistration", "from": "verificationKey", "credential": key_hash, "deposit": {"ada": {"lovelace": deposit}}},
            {"type": "stakeDelegation", "from": "verificationKey", "credential": key_hash, "stakePool": {"id": pool}},
        ],
    });
    for (name, value) in expected.as_object().unwrap() {
        assert_eq!(&transaction[name], value, "{name}");
    }
    assert_eq!(
        transaction["metadata"]["labels"],
        json!({"1": {"json": "a", "cbor": "6161"}, "2": {"cbor": "4107"}})
    );
    let accounts = json!({"keys": [key_hash], "scripts": [key_hash]});
    assert_eq!(
        socket
            .get_result("queryLedgerState/rewardAccountSummaries", accounts)
            .await,
        json!([{
            "from": "verificationKey", "credential": key_hash, "stakePool": {"id": pool},
            "rewards": {"ada": {"lovelace": 0}}, "deposit": {"ada": {"lovelace": deposit}},
        }])
    );
}
