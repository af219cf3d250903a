//! Events and pages whose JSON is many times larger than their transactions.

use surge_ledger::{Address, AssetId, Credential, Output};

use super::events::EventReader;
use super::*;

const ASSET_COUNT: usize = 1_200;

impl Fixture {
    fn get_token_address(&self) -> Address {
        Address::new(0, Credential::Script(self.create_policy().hash()), None)
    }

    /// Returns `count` transactions, each with two outputs of [`ASSET_COUNT`] assets.
    pub fn create_token_mints(&self, count: usize) -> Vec<Transaction> {
        let policy = self.create_policy();
        let assets = (0..ASSET_COUNT as u16).map(|number| AssetId {
            policy: policy.hash(),
            name: number.to_be_bytes().into(),
        });
        let coin = surge_ledger::Value::from_coin(25_000_000);
        let value = assets
            .clone()
            .fold(coin, |value, asset| value.with_asset(asset, 1));
        let output = Output::new(&self.get_token_address(), &value);
        Vec::from_iter((0..count).map(|index| {
            let builder = self.network.begin_payment(index).add_script(policy.clone());
            let builder = builder
                .add_output(output.clone())
                .add_output(output.clone());
            let builder = assets
                .clone()
                .fold(builder, |builder, asset| builder.mint_asset(asset, 2));
            self.network.sign_transaction(builder.set_fee_percent(200))
        }))
    }
}

#[tokio::test]
async fn a_feed_delivers_a_large_event_although_filters_fill_the_quota_of_its_client() {
    let mut fixture = Fixture::start().await;
    let mut filter = json!({"addresses": [fixture.get_token_address()]})
        .to_string()
        .into_bytes();
    filter.resize(4 << 20, b' ');
    let mut readers = Vec::new();
    for _ in 0..8 {
        let request = fixture.begin_request(Method::POST, "/v1/feed?cbor=true");
        let request = request
            .header("content-type", "application/json")
            .body(filter.clone());
        readers.push(EventReader::send(request, "").await);
    }
    let mints = fixture.create_token_mints(14);
    let bundles = mints
        .chunks(1)
        .map(|chunk| fixture.network.create_bundle(0, chunk));
    fixture.commit_endorser_block(
        surge_consensus::testing::select_bundles(bundles.collect()),
        &[],
    );
    let expected = Vec::from_iter(mints.iter().map(|mint| json!(hex::encode(mint.bytes()))));
    for event in
        futures_util::future::join_all(readers.iter_mut().map(EventReader::read_event)).await
    {
        let transactions = event["transactions"].as_array().unwrap();
        assert!(
            transactions
                .iter()
                .map(|transaction| &transaction["cbor"])
                .eq(&expected)
        );
        let assets = transactions[13]["outputs"][1]["assets"].as_object();
        assert_eq!(assets.unwrap().len(), ASSET_COUNT);
    }
}

#[tokio::test]
async fn an_unread_page_holds_its_outputs_instead_of_its_json() {
    let mut fixture = Fixture::start().await;
    let mints = fixture.create_token_mints(100);
    for chunk in mints.chunks(3) {
        fixture.include_transactions(&Vec::from_iter(chunk));
    }
    let path = format!(
        "/v1/addresses/{}/utxos?count=1000",
        fixture.get_token_address()
    );
    let mut responses = Vec::new();
    for _ in 0..3 {
        let response = fixture
            .begin_request(Method::GET, &path)
            .send()
            .await
            .unwrap();
        assert_eq!(response.status(), 200);
        // Two of these exceed the client's quota.
        assert!(response.content_length().unwrap() > 16 << 20);
        responses.push(response);
    }
    let page: Vec<surge_api::types::UnspentOutput> = responses.remove(0).json().await.unwrap();
    let actual = page
        .iter()
        .map(|output| (output.transaction_id, output.assets.len()));
    assert!(actual.eq(mints.iter().flat_map(|mint| [(mint.id(), ASSET_COUNT); 2])));
}
