use super::events::EventReader;
use super::*;

pub async fn connect_feed(fixture: &Fixture, query: &str, last_id: &str) -> EventReader {
    EventReader::send(
        fixture.begin_request(Method::GET, &format!("/v1/feed?{query}")),
        last_id,
    )
    .await
}

async fn expect_transaction(
    reader: &mut EventReader,
    event_type: &str,
    expected: &Transaction,
) -> Value {
    let event = reader.read_event().await;
    let [transaction] = &event["transactions"].as_array().unwrap()[..] else {
        panic!("expected one transaction: {event}");
    };
    assert_eq!(
        json!([event["type"], transaction["id"]]),
        json!([event_type, expected.id()])
    );
    transaction.clone()
}

#[tokio::test]
async fn a_feed_reports_only_matching_transactions_with_rollbacks_and_confirmations() {
    let mut fixture = Fixture::start().await;
    let (mint, asset, address) = fixture.create_mint(0, 10);
    let query = format!("addresses={address}");
    let mut live = connect_feed(&fixture, &query, "").await;
    fixture.include_transactions(&[&fixture.network.create_payment(1)]);
    fixture.include_transactions(&[&fixture.network.create_payment(2), &mint]);
    assert_eq!(
        expect_transaction(&mut live, "block", &mint).await["outputs"],
        json!([{"index": 0, "address": address, "lovelace": 5_000_000, "assets": {asset.to_string(): 10}, "inline_datum": "07"}])
    );

    fixture.view.unconfirmed.pop();
    fixture.include_transactions(&[]);
    fixture.include_transactions(&[&mint]);
    fixture.confirm_blocks(3);
    let resumed = connect_feed(&fixture, &query, &live.last_id).await;
    for mut reader in [live, resumed] {
        reader.expect_events(&[("rollback", 1)]).await;
        expect_transaction(&mut reader, "block", &mint).await;
        reader.expect_events(&[("confirmation", 3)]).await;
    }
}

#[tokio::test]
async fn a_confirmed_feed_replays_payments_and_spends_from_endorser_blocks() {
    let mut fixture = Fixture::start().await;
    let (mint, asset, address) = fixture.create_mint(0, 10);
    let burn = fixture.create_burn(&mint);
    let payments = (1..40).map(|index| fixture.network.create_payment(index));
    fixture.commit_transactions(&Vec::from_iter(payments.chain([mint.clone()])), &[]);
    fixture.include_transactions(&[&burn]);
    fixture.confirm_blocks(fixture.view.unconfirmed.len());
    for filter in [
        json!({"addresses": [address]}),
        json!({"assets": [asset.to_string()]}),
        json!({"policies": [asset.policy]}),
    ] {
        let request = fixture.begin_request(
            Method::POST,
            "/v1/feed?from_height=1&confirmed=true&cbor=true",
        );
        let mut reader = EventReader::send(request.json(&filter), "").await;
        expect_transaction(&mut reader, "confirmation", &mint).await;
        assert_eq!(
            expect_transaction(&mut reader, "confirmation", &burn).await,
            json!({"id": burn.id(), "status": "confirmed", "inputs": [format!("{}#0", mint.id())], "outputs": [], "cbor": hex::encode(burn.bytes())})
        );
    }
    assert_eq!(fixture.get_status_code("/v1/feed").await, 400);
}
