use super::events::EventReader;
use super::*;

async fn subscribe(fixture: &Fixture, filter: &Value) -> EventReader {
    let request = fixture.begin_request(Method::POST, "/v1/feed/pending?cbor=true");
    EventReader::new(request.json(filter)).await
}

async fn expect_event(reader: &mut EventReader, name: &str, transaction: &Transaction) -> Value {
    let event = reader.read_event().await;
    assert_eq!(
        json!([event["type"], event["id"]]),
        json!([name, transaction.id()])
    );
    event
}

#[tokio::test]
async fn a_subscriber_gets_the_matching_pending_transactions_and_their_outcomes() {
    for kind in ["addresses", "assets", "policies"] {
        let mut fixture = Fixture::start().await;
        let (mint, asset, address) = fixture.create_mint(0, 10);
        let elements =
            json!({"addresses": address, "assets": asset.to_string(), "policies": asset.policy});
        let (filter, burn) = (json!({kind: [elements[kind]]}), fixture.create_burn(&mint));
        let [rival, other] = [0, 1].map(|index| fixture.network.create_payment(index));
        fixture.admit_transaction(&other).await;
        fixture.admit_transaction(&mint).await;
        let mut reader = subscribe(&fixture, &filter).await;
        let event = expect_event(&mut reader, "pending", &mint).await;
        assert_eq!(
            event["outputs"][0]["assets"],
            json!({asset.to_string(): 10})
        );
        assert_eq!(event["cbor"], hex::encode(mint.bytes()));
        reader.expect_events(&[("baseline", 0)]).await;

        fixture.admit_transaction(&burn).await;
        let event = expect_event(&mut reader, "pending", &burn).await;
        assert_eq!(event["inputs"], json!([format!("{}#0", mint.id())]));
        fixture.include_transactions(&[&other, &mint]);
        assert_eq!(
            expect_event(&mut reader, "included", &mint).await["height"],
            1
        );

        fixture.view.unconfirmed.pop();
        fixture.publish_view();
        expect_event(&mut reader, "retraction", &burn).await;
        expect_event(&mut reader, "pending", &mint).await;
        expect_event(&mut reader, "pending", &burn).await;
        reader.expect_events(&[("baseline", 0)]).await;

        fixture.include_transactions(&[&rival]);
        for loser in [&mint, &burn] {
            assert_eq!(
                expect_event(&mut reader, "retraction", loser).await["conflict"],
                json!({"input": rival.inputs()[0].to_string(), "transaction_id": rival.id()})
            );
        }
    }
}

#[tokio::test]
async fn a_node_that_is_not_synced_closes_and_refuses_subscriptions() {
    let fixture = Fixture::start().await;
    let address = fixture.network.funds[0].1.address();
    let filter = json!({"addresses": [address]});
    assert_eq!(fixture.get_status_code("/v1/feed/pending").await, 400);
    for _ in 0..2 {
        fixture.set_problems([]);
        let mut reader = subscribe(&fixture, &filter).await;
        reader.expect_events(&[("baseline", 0)]).await;
        fixture.set_problems([surge_core::Problem::EventLoopStalled]);
        assert_eq!(reader.read_event().await["type"], "closed");
        let path = format!("/v1/feed/pending?addresses={address}");
        assert_eq!(fixture.get_status_code(&path).await, 503);
    }
}

#[tokio::test]
async fn the_mempool_routes_have_a_transaction_until_a_block_includes_it() {
    let mut fixture = Fixture::start().await;
    let (mint, _, address) = fixture.create_mint(0, 10);
    let (burn, other) = (
        fixture.create_burn(&mint),
        fixture.network.create_payment(1),
    );
    for transaction in [&other, &mint, &burn] {
        fixture.admit_transaction(transaction).await;
    }
    let expected = json!([{"tx_hash": burn.id()}, {"tx_hash": mint.id()}]);
    for query in ["?count=2&".into(), format!("/addresses/{address}?")] {
        assert_eq!(
            fixture
                .get_json(&format!("/api/v0/mempool{query}order=desc"))
                .await,
            expected
        );
    }
    let path = format!("/api/v0/mempool/{}", burn.id());
    let description = fixture.get_json(&path).await;
    assert_eq!(description["tx"]["fees"], burn.fee().to_string());
    assert_eq!(description["inputs"][0]["address"], json!(address));
    assert_eq!(
        fixture
            .get_json(&format!("/v1/transactions/{}", burn.id()))
            .await,
        json!({"id": burn.id(), "status": "pending", "stage": "queued", "tracked": true, "suspended": false})
    );
    fixture.include_transactions(&[&mint, &burn]);
    assert_eq!(fixture.get_status_code(&path).await, 404);
    assert_eq!(
        fixture.get_json("/api/v0/mempool").await,
        json!([{"tx_hash": other.id()}])
    );
}

#[tokio::test]
async fn each_subscriber_gets_one_conflict_per_input_although_the_rival_returns() {
    let mut fixture = Fixture::start().await;
    let (mint, asset, _) = fixture.create_mint(0, 10);
    let (rival, burn) = (
        fixture.network.create_payment(0),
        fixture.create_burn(&mint),
    );
    let filter = json!({"assets": [asset.to_string()]});
    fixture.admit_transaction(&mint).await;
    let mut readers = Vec::new();
    for _ in 0..2 {
        // Its first events show that the feed has retracted the rival of the previous iteration.
        let mut reader = subscribe(&fixture, &filter).await;
        expect_event(&mut reader, "pending", &mint).await;
        reader.expect_events(&[("baseline", 0)]).await;
        fixture.admit_transaction(&rival).await;
        expect_event(&mut reader, "conflict", &mint).await;
        let mut late_reader = subscribe(&fixture, &filter).await;
        expect_event(&mut late_reader, "pending", &mint).await;
        expect_event(&mut late_reader, "conflict", &mint).await;
        late_reader.expect_events(&[("baseline", 0)]).await;
        readers.extend([reader, late_reader]);
        fixture.expire_transaction(&rival);
    }
    fixture.admit_transaction(&burn).await;
    for reader in &mut readers {
        expect_event(reader, "pending", &burn).await;
    }
}
