//! The routes that read the history index.

use surge_ledger::{Address, AssetId, Credential, Datum, NativeScript, Output};

use super::*;

impl Fixture {
    /// Mints `quantity` of a token into an output with a datum, at the address of its policy.
    pub fn create_mint(&self, fund_index: usize, quantity: u64) -> (Transaction, AssetId, Address) {
        let policy = self.create_policy();
        let asset = AssetId {
            policy: policy.hash(),
            name: b"token".into(),
        };
        let address = Address::new(0, Credential::Script(policy.hash()), None);
        let value = surge_ledger::Value::from_coin(5_000_000).with_asset(asset.clone(), quantity);
        let output = Output::with_attachments(&address, &value, Some(Datum::Inline(&[7])), None);
        let builder = self
            .network
            .begin_payment(fund_index)
            .add_output(output.unwrap());
        let builder = builder
            .mint_asset(asset.clone(), quantity as i64)
            .add_script(policy);
        (self.network.sign_transaction(builder), asset, address)
    }

    /// Burns the tokens of `mint`. No output of the result has their address or the asset.
    pub fn create_burn(&self, mint: &Transaction) -> Transaction {
        let output = mint.get_output(0).unwrap();
        let (asset, quantity) = output.value().assets.pop_first().unwrap();
        let builder = surge_ledger::TransactionBuilder::new()
            .add_input(mint.id().get_output_reference(0), &output);
        self.network.sign_transaction(
            builder
                .mint_asset(asset, -(quantity as i64))
                .add_script(self.create_policy()),
        )
    }

    pub fn create_policy(&self) -> NativeScript {
        NativeScript::require_any_key(&[self.network.wallet_address.payment_credential().hash()])
    }

    pub async fn assert_history(&self, path: &str, expected: &[&Transaction]) {
        let rows = self.get_json(path).await;
        let ids = rows
            .as_array()
            .unwrap()
            .iter()
            .map(|row| row["tx_hash"].clone());
        let expected_ids = expected.iter().map(|transaction| json!(transaction.id()));
        assert_eq!(Vec::from_iter(ids), Vec::from_iter(expected_ids), "{path}");
    }
}

#[tokio::test]
async fn history_spans_confirmed_and_unconfirmed_blocks_and_follows_a_rollback() {
    let mut fixture = Fixture::start().await;
    let (first, asset, address) = fixture.create_mint(0, 10);
    let (second, burn) = (fixture.create_mint(1, 5).0, fixture.create_burn(&first));
    fixture.include_transactions(&[&first, &fixture.network.create_payment(2), &second]);
    fixture.include_transactions(&[&burn]);
    fixture.confirm_blocks(1);
    let asset_path = format!("/api/v0/assets/{asset}");
    let path = format!("/api/v0/addresses/{address}/transactions");
    for path in [&path, &format!("{asset_path}/transactions")] {
        fixture
            .assert_history(path, &[&first, &second, &burn])
            .await;
        fixture
            .assert_history(&format!("{path}?order=desc&count=2"), &[&burn, &second])
            .await;
        fixture
            .assert_history(&format!("{path}?count=2&page=2"), &[&burn])
            .await;
        fixture
            .assert_history(&format!("{path}?from=1:1&to=1"), &[&second])
            .await;
        assert_eq!(
            fixture
                .get_status_code(&format!("{path}?from=3&to=1"))
                .await,
            400
        );
    }
    assert_eq!(fixture.get_json(&asset_path).await["quantity"], "5");

    fixture.view.unconfirmed.pop();
    fixture.include_transactions(&[]);
    fixture.assert_history(&path, &[&first, &second]).await;
    assert_eq!(fixture.get_json(&asset_path).await["quantity"], "15");

    fixture.include_transactions(&[&burn]);
    fixture.confirm_blocks(2);
    fixture
        .assert_history(&path, &[&first, &second, &burn])
        .await;
    let datum_path = format!("/api/v0/scripts/datum/{}", Datum::Inline(&[7]).hash());
    assert_eq!(
        fixture.get_json(&datum_path).await,
        json!({"json_value": {"int": 7}})
    );
}

#[tokio::test]
async fn large_quantities_stay_exact() {
    let mut fixture = Fixture::start().await;
    let [(first, asset, address), (second, ..), (third, ..)] =
        [0, 1, 2].map(|index| fixture.create_mint(index, i64::MAX as u64));
    fixture.include_transactions(&[&first, &second, &third]);
    let output = &fixture
        .get_json(&format!("/v1/addresses/{address}/utxos"))
        .await[0];
    assert_eq!(output["lovelace"], 5_000_000);
    assert_eq!(output["assets"][asset.to_string()], "9223372036854775807");
    let balance = fixture
        .get_json(&format!("/api/v0/addresses/{address}"))
        .await;
    assert_eq!(balance["amount"][1]["quantity"], "27670116110564327421");
}

#[tokio::test]
async fn a_wrong_prefix_or_network_is_named() {
    let fixture = Fixture::start().await;
    let address = &fixture.network.wallet_address;
    let key =
        bech32::encode::<bech32::Bech32>(bech32::Hrp::parse_unchecked("addr_vk"), address.bytes());
    let mainnet_address = Address::new(1, address.payment_credential(), None);
    for (text, expected) in [
        (key.unwrap(), "the prefix is `addr_vk`"),
        (mainnet_address.to_string(), "network id 1"),
    ] {
        for prefix in ["/v1", "/api/v0"] {
            let request =
                fixture.begin_request(Method::GET, &format!("{prefix}/addresses/{text}/utxos"));
            let (status, body) = send_request(request).await;
            assert!(
                status == 400 && body.to_string().contains(expected),
                "{body}"
            );
        }
    }
}

#[tokio::test]
async fn a_pruned_node_indexes_from_its_confirmed_block_and_refuses_older_history() {
    let mut fixture = Fixture::start().await;
    let (mint, asset, address) = fixture.create_mint(0, 10);
    let burn = fixture.create_burn(&mint);
    fixture.commit_transactions(&[mint], &[]);
    let content = BlockContent {
        min_slot: 10_000,
        ..Default::default()
    };
    fixture.adopt_block(fixture.network.extend_chain(fixture.view.tip(), content));
    fixture.confirm_blocks(3);
    fixture.database.prune_history(0).unwrap();
    let path = format!("/api/v0/addresses/{address}/transactions");
    for path in [
        &path,
        &format!("/api/v0/assets/{asset}"),
        &format!("/v1/feed?addresses={address}&from_height=1"),
    ] {
        assert_eq!(fixture.get_status_code(path).await, 410, "{path}");
    }
    fixture.include_transactions(&[&burn]);
    fixture.confirm_blocks(1);
    fixture
        .assert_history(&format!("{path}?from=4"), &[&burn])
        .await;
}

#[tokio::test]
async fn a_damaged_index_is_rebuilt() {
    let mut fixture = Fixture::start().await;
    // This index lacks the owners of the genesis outputs.
    let index = surge_storage::HistoryIndex::open(&fixture.database.get_history_path());
    index.unwrap().set_base(0, std::iter::empty()).unwrap();
    let (mint, _, address) = fixture.create_mint(0, 10);
    fixture.include_transactions(&[&mint]);
    fixture.confirm_blocks(1);
    let path = format!("/api/v0/addresses/{address}/transactions");
    let wait_for_rebuild = async { while fixture.get_status_code(&path).await == 503 {} };
    tokio::time::timeout(std::time::Duration::from_secs(60), wait_for_rebuild)
        .await
        .unwrap();
    fixture.assert_history(&path, &[&mint]).await;
}

#[tokio::test]
async fn a_deregistered_account_has_no_active_epoch() {
    use surge_ledger::StakeAction::{Deregister, Register};
    let mut fixture = Fixture::start().await;
    let credential = fixture.network.wallet_address.payment_credential();
    let path = format!(
        "/api/v0/accounts/{}",
        surge_ledger::RewardAddress {
            network_id: 0,
            credential
        }
    );
    assert_eq!(fixture.get_json(&path).await["active_epoch"], Value::Null);
    let builder = (fixture.network.begin_payment(0))
        .add_stake_action(Register {
            credential,
            deposit: None,
        })
        .add_stake_action(Deregister {
            credential,
            refund: None,
        });
    fixture.include_transactions(&[&fixture.network.sign_transaction(builder)]);
    let account = fixture.get_json(&path).await;
    assert_eq!(
        json!([account["registered"], account["active_epoch"]]),
        json!([false, null])
    );
}
