//! A block whose commit applies, and whose own transactions fail.

use crate::*;

#[tokio::test]
async fn void_body_confirms_only_the_transactions_of_its_applied_commit() {
    let mut fixture = Fixture::start().await;
    let [endorsed, carried] = [0, 1].map(|index| fixture.network.create_payment(index));
    let [endorsed_id, carried_id] = [endorsed.id(), carried.id()];
    fixture.commit_transactions(&[endorsed], &[carried.clone(), carried]);
    assert!(fixture.view.tip().is_void());
    let record = surge_core::ConfirmedBlock::from(fixture.view.tip().as_ref());
    assert_eq!(record.iter_eb_hashes().count(), 1);
    fixture.include_transactions(&[]);
    for (block_count, expected_status) in [(0, "included"), (3, "confirmed")] {
        fixture.confirm_blocks(block_count);
        let block = fixture.get_json("/v1/blocks/2").await;
        assert_eq!(block["void"], false);
        assert_eq!(block["endorser_blocks"].as_array().unwrap().len(), 1);
        assert_eq!(
            fixture.get_json("/v1/blocks/2/transactions").await,
            json!([endorsed_id])
        );
        let report = fixture
            .get_json(&format!("/v1/transactions/{endorsed_id}"))
            .await;
        assert_eq!(report["status"], expected_status);
        for (path, expected_code) in [
            (format!("/api/v0/txs/{endorsed_id}/cbor"), 200),
            (format!("/v1/transactions/{carried_id}"), 404),
            ("/v1/blocks/2/objects".into(), 200),
        ] {
            let response = fixture.begin_request(Method::GET, &path).send().await;
            assert_eq!(response.unwrap().status().as_u16(), expected_code, "{path}");
        }
    }
}
