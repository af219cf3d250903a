//! Blockfrost's answers for unusual but valid data.

use base64::prelude::{BASE64_STANDARD, Engine};
use surge_crypto::{Hash32, codec};
use surge_ledger::{
    Address, AssetId, Datum, ExUnits, Language, Output, RedeemerPointer, RedeemerTag, Script,
    verify_transaction,
};
use surge_plutus::Expression;

use super::*;

impl Fixture {
    fn include_output(&mut self, address: &Address, datum: Option<Datum>) {
        let output = Output::with_script(
            address,
            &surge_ledger::Value::from_coin(5_000_000),
            datum,
            None,
        );
        let builder = self.network.begin_payment(self.view.unconfirmed.len());
        self.include_transactions(&[&self
            .network
            .sign_transaction(builder.add_output(output.unwrap()))]);
    }

    /// Includes a transaction with exactly the CBOR `metadatum_hex` under label 1, and no output.
    fn include_metadatum(&mut self, metadatum_hex: &str) -> Transaction {
        let metadata = format!("a101{metadatum_hex}");
        let (reference, output) = &self.network.funds[self.view.unconfirmed.len()];
        let hash_hex = |text: &str| Hash32::digest(&hex::decode(text).unwrap());
        let body = format!(
            "a40081825820{}{:02x}018002{}075820{}",
            reference.transaction_id,
            reference.index,
            hex::encode(codec::encode(&output.coin())),
            hash_hex(&metadata)
        );
        let key = &self.network.wallet_key;
        let (public_key, signature) = (
            hex::encode(key.public_key().0),
            hex::encode(key.sign(&hash_hex(&body).0).0),
        );
        let bytes = hex::decode(format!(
            "84{body}a10081825820{public_key}5840{signature}f5{metadata}"
        ));
        let transaction = verify_transaction(&bytes.unwrap().into()).unwrap();
        self.include_transactions(&[&transaction]);
        transaction
    }
}

#[tokio::test]
async fn every_valid_metadatum_has_a_json_form() {
    let mut fixture = Fixture::start().await;
    for (cbor, expected) in [
        ("7f61616162ff", json!("ab")),
        ("5f41014102ff", json!("0x0102")),
        ("bf209f0102ff410aa0ff", json!({"-1": [1, 2], "0x0a": {}})),
        ("3bffffffffffffffff", json!("-18446744073709551616")),
    ] {
        let path = format!(
            "/api/v0/txs/{}/metadata",
            fixture.include_metadatum(cbor).id()
        );
        assert_eq!(
            fixture.get_json(&path).await,
            json!([{"label": "1", "json_metadata": expected}])
        );
    }
}

#[tokio::test]
async fn every_valid_datum_has_an_exact_json_form() {
    let mut fixture = Fixture::start().await;
    for (cbor, expected) in [
        ("c249010000000000000000", r#"{"int":18446744073709551616}"#),
        ("c349010000000000000000", r#"{"int":-18446744073709551617}"#),
        ("3b8000000000000000", r#"{"int":-9223372036854775809}"#),
        (
            "a1410ac24105",
            r#"{"map":[{"k":{"bytes":"0a"},"v":{"int":5}}]}"#,
        ),
        (
            "9fd8669f18c880ff01ff",
            r#"{"list":[{"constructor":200,"fields":[]},{"int":1}]}"#,
        ),
    ] {
        let (bytes, address) = (
            hex::decode(cbor).unwrap(),
            fixture.network.wallet_address.clone(),
        );
        fixture.include_output(&address, Some(Datum::Inline(&bytes)));
        let path = format!("/api/v0/scripts/datum/{}", Hash32::digest(&bytes));
        let response = fixture
            .begin_request(Method::GET, &path)
            .send()
            .await
            .unwrap();
        assert_eq!(
            response.text().await.unwrap(),
            format!(r#"{{"json_value":{expected}}}"#)
        );
    }
}

#[tokio::test]
async fn a_byron_address_has_a_balance_outputs_and_a_history() {
    let mut fixture = Fixture::start().await;
    let address = Address::from_bytes(&hex::decode("82d818582483581c02020202020202020202020202020202020202020202020202020202a1024101001a5b88b372").unwrap()).unwrap();
    fixture.include_output(&address, None);
    let path = format!("/api/v0/addresses/{address}");
    let description = fixture.get_json(&path).await;
    assert_eq!(
        [&description["type"], &description["amount"][0]["quantity"]],
        ["byron", "5000000"]
    );
    for suffix in ["utxos", "transactions"] {
        let list = fixture.get_json(&format!("{path}/{suffix}")).await;
        assert_eq!(list.as_array().unwrap().len(), 1);
    }
}

#[tokio::test]
async fn only_an_asset_that_never_existed_is_not_found() {
    let mut fixture = Fixture::start().await;
    let (mint, asset, _) = fixture.create_mint(0, 10);
    let routes = [
        format!("{asset}/history"),
        format!("{asset}/transactions"),
        format!("{asset}/addresses"),
        format!("policy/{}", asset.policy),
    ];
    let paths = routes.map(|route| format!("/api/v0/assets/{route}?page=2"));
    for path in &paths {
        assert_eq!(fixture.get_status_code(path).await, 404, "{path}");
    }
    fixture.include_transactions(&[&mint, &fixture.create_burn(&mint)]);
    for path in &paths {
        assert_eq!(fixture.get_json(path).await, json!([]), "{path}");
    }
}

#[tokio::test]
async fn evaluation_accepts_each_encoding_version_and_script_kind() {
    let fixture = Fixture::start().await;
    let script = Expression::create_unit()
        .wrap_in_lambda()
        .to_script(Language::V3);
    let asset = AssetId {
        policy: Script::from_plutus(Language::V3, &script).hash(),
        name: Vec::new(),
    };
    let pointer = RedeemerPointer {
        tag: RedeemerTag::Mint,
        index: 0,
    };
    let builder = fixture
        .network
        .begin_payment(0)
        .mint_asset(asset, 1)
        .add_plutus_script(Language::V3, &script)
        .set_redeemer(pointer, &[0], ExUnits::default());
    let bytes = builder.build_with_fee(0, &[]).bytes;
    let begin_evaluation = |suffix| {
        fixture.begin_request(Method::POST, &format!("/api/v0/utils/txs/evaluate{suffix}"))
    };
    let expected = send_request(begin_evaluation("").body(hex::encode(&bytes))).await;
    let units = &expected.1["result"]["EvaluationResult"]["mint:0"];
    assert!(units["steps"].as_u64() > Some(0), "{expected:?}");

    let evaluate_base64 =
        |suffix| send_request(begin_evaluation(suffix).body(BASE64_STANDARD.encode(&bytes)));
    assert_eq!(evaluate_base64("?version=5").await, expected);
    assert_eq!(evaluate_base64("?version=7").await.0, 400);
    assert_eq!(
        evaluate_base64("?version=6").await.1["result"],
        json!([{"validator": {"purpose": "mint", "index": 0}, "budget": {"memory": units["memory"], "cpu": units["steps"]}}])
    );
    for (script, is_valid) in [
        (
            json!({"native": {"all": [{"1": ["01".repeat(28)]}, {"expiresAt": 9}]}}),
            true,
        ),
        (json!({"plutus:v1": hex::encode(&script)}), true),
        (json!({"native": {"some": []}}), false),
    ] {
        let output = json!({"address": fixture.network.wallet_address, "value": {"coins": 2_000_000}, "script": script});
        let body = json!({"cbor": hex::encode(&bytes), "additionalUtxoSet": [[{"txId": "11".repeat(32), "index": 0}, output]]});
        let actual = send_request(begin_evaluation("/utxos").json(&body)).await;
        assert!(
            if is_valid {
                actual == expected
            } else {
                actual.0 == 400
            },
            "{actual:?}"
        );
    }
}

#[tokio::test]
async fn pending_amounts_above_the_supply_are_summed_exactly() {
    let mut fixture = Fixture::start().await;
    let amount = 1 << 63;
    let builder = (0..2).fold(fixture.network.begin_payment(0), |builder, byte| {
        let address = surge_ledger::RewardAddress {
            network_id: 0,
            credential: surge_ledger::Credential::Script(surge_crypto::Hash28([byte; 28])),
        };
        builder.add_stake_action(surge_ledger::StakeAction::Withdraw { address, amount })
    });
    let built = (builder.add_output(fixture.network.funds[0].1.clone()))
        .build_with_fee(0, &[&fixture.network.wallet_key]);
    let transaction = surge_ledger::verify_transaction(&built.bytes).unwrap();
    fixture.admit_transaction(&transaction).await;
    let id = transaction.id();
    let description = fixture.get_json(&format!("/api/v0/mempool/{id}")).await;
    assert_eq!(description["tx"]["deposit"], (1_u128 << 64).to_string());
    let path = format!("/pending/api/v0/txs/{id}/utxos");
    assert_eq!(fixture.get_json(&path).await["fees"], "0");
}

#[tokio::test]
async fn a_block_that_arrives_during_a_query_hides_no_transaction() {
    let fixture = Fixture::start().await;
    let (parent, asset, _) = fixture.create_mint(0, 10);
    let child = fixture.create_burn(&parent);
    let content = BlockContent {
        transactions: vec![parent.clone(), child.clone()],
        ..Default::default()
    };
    // Only the pending view has the block, as for a query that has read the chain just before it.
    let mut view = fixture.view.clone();
    view.unconfirmed
        .push(fixture.network.extend_chain(view.tip(), content));
    let branch = BranchView::new(&view.tip().ledger, Vec::new());
    let change = PendingChange::from_admitted(view.into(), branch.into(), std::iter::empty());
    fixture.notify(Notification::PendingChanged(change));
    let id = parent.id();
    let description = fixture
        .get_json(&format!("/pending/api/v0/txs/{id}/utxos"))
        .await;
    assert_eq!(
        description["outputs"][0]["consumed_by_tx"],
        json!(child.id())
    );
    let report = fixture.get_json(&format!("/v1/transactions/{id}")).await;
    assert_eq!(report["status"], "included");
    let script = fixture
        .get_json(&format!("/api/v0/scripts/{}", asset.policy))
        .await;
    assert_eq!(script["type"], "timelock");
}

impl Fixture {
    /// Mints one unit of `asset`, with `name` in its CIP-25 metadata.
    pub fn create_named_mint(
        &self,
        fund_index: usize,
        asset: &surge_ledger::AssetId,
        name: &str,
    ) -> Transaction {
        use pallas_primitives::Metadatum;
        let keys = ["name".into(), "token".into(), asset.policy.to_string()];
        let metadatum = keys
            .into_iter()
            .fold(Metadatum::Text(name.into()), |value, key| {
                Metadatum::Map(vec![(Metadatum::Text(key), value)].into())
            });
        let builder = (self.network.begin_payment(fund_index))
            .mint_asset(asset.clone(), 1)
            .add_script(self.create_policy())
            .set_metadata(721, &metadatum);
        self.network.sign_transaction(builder)
    }
}

#[tokio::test]
async fn token_metadata_survives_a_mint_without_metadata_and_pruning() {
    let mut fixture = Fixture::start().await;
    let (plain, asset, _) = fixture.create_mint(0, 10);
    for (fund_index, name) in [(1, "old"), (2, "new")] {
        fixture.include_transactions(&[&fixture.create_named_mint(fund_index, &asset, name)]);
    }
    fixture.include_transactions(&[&plain]);
    for _ in 0..2 {
        let description = fixture.get_json(&format!("/api/v0/assets/{asset}")).await;
        assert_eq!(description["onchain_metadata"], json!({"name": "new"}));
        assert_eq!(description["onchain_metadata_standard"], "CIP25v1");
        fixture.prune_all_blocks().await;
    }
}

#[tokio::test]
async fn a_genesis_pool_has_a_reward_address_of_its_network() {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1_000], |genesis| {
        genesis.parameters.ledger.network_id = 1;
        genesis.ledger.outputs.clear();
    });
    let fixture = Fixture::start_with_network(network, ApiConfig::default()).await;
    let committee = fixture.get_json("/v1/committee").await;
    let path = format!(
        "/v1/pools/{}",
        committee["seats"][0]["pool_id"].as_str().unwrap()
    );
    let pool = fixture.get_json(&path).await;
    assert!(
        pool["reward_address"]
            .as_str()
            .unwrap()
            .starts_with("stake1"),
        "{pool}"
    );
}
