//! What a node answers without evidence that a majority of stake shares its chain.

use surge_ledger::RewardAddress;

use super::*;

#[tokio::test]
async fn no_route_asserts_an_absence_without_evidence() {
    let mut fixture = Fixture::start().await;
    let [payment, replaced] = [0, 1].map(|index| fixture.network.create_payment(index));
    fixture.include_transactions(&[&payment]);
    fixture.confirm_blocks(1);
    fixture.expire_transaction(&replaced);
    let (id, address) = (payment.id(), &fixture.network.wallet_address);
    let account = RewardAddress {
        network_id: 0,
        credential: address.payment_credential(),
    };
    let (hash, short_hash) = ("ab".repeat(32), "ab".repeat(28));
    let absences = [
        format!("/v1/transactions/{hash}"),
        format!("/v1/transactions/{hash}/diagnostic"),
        format!("/v1/transactions/{}", replaced.id()),
        "/v1/blocks/2".into(),
        "/v1/blocks/latest".into(),
        "/api/v0/blocks/latest".into(),
        format!("/v1/blocks/{hash}"),
        format!("/v1/addresses/{address}/utxos"),
        format!("/v1/addresses/{address}/utxos?pending=true"),
        format!("/v1/addresses/{address}/utxos?block=latest"),
        format!("/v1/accounts/{account}"),
        format!("/v1/pools/{short_hash}"),
        "/v1/committee?snapshot_index=9".into(),
        "/api/v0/blocks/1/next".into(),
        format!("/api/v0/txs/{hash}"),
        format!("/api/v0/txs/{id}/utxos"),
        format!("/api/v0/addresses/{address}"),
        format!("/api/v0/addresses/{address}/utxos"),
        format!("/api/v0/addresses/{address}/transactions"),
        format!("/api/v0/accounts/{account}"),
        format!("/api/v0/accounts/{account}/addresses/assets"),
        format!("/api/v0/assets/{short_hash}"),
        format!("/api/v0/assets/{short_hash}/addresses"),
        format!("/api/v0/assets/policy/{short_hash}"),
        format!("/api/v0/scripts/{short_hash}"),
        format!("/api/v0/scripts/datum/{hash}/cbor"),
    ];
    for path in &absences {
        assert!(
            [200, 404].contains(&fixture.get_status_code(path).await),
            "{path}"
        );
    }
    fixture.set_problems([surge_core::Problem::NoMajorityEvidence]);
    for path in &absences {
        let (status, body) = send_request(fixture.begin_request(Method::GET, path)).await;
        let is_read_by_lucid = *path == format!("/api/v0/txs/{id}/utxos");
        assert_eq!(
            (status, body["error"] == ""),
            (503, is_read_by_lucid),
            "{path}"
        );
        let is_script = *path == format!("/api/v0/scripts/{short_hash}");
        assert_eq!(body["type"] == "timelock", is_script, "{path}");
    }
    assert_eq!(fixture.get_json("/v1/status").await["synced"], false);
    assert_eq!(fixture.get_status_code("/ready").await, 503);
    for path in [
        format!("/v1/transactions/{id}"),
        format!("/api/v0/txs/{id}"),
        "/v1/blocks/1/transactions".into(),
        format!("/api/v0/addresses/{address}/transactions?to=1"),
    ] {
        fixture.get_json(&path).await;
    }
}

#[tokio::test]
async fn outputs_as_of_a_named_block_need_no_evidence() {
    let mut fixture = Fixture::start().await;
    let parent = fixture.network.create_payment(0);
    let child = fixture.network.create_child(&parent);
    fixture.include_transactions(&[&parent]);
    fixture.include_transactions(&[&child]);
    fixture.confirm_blocks(1);
    fixture.set_problems([surge_core::Problem::NoMajorityEvidence]);
    let path = format!(
        "/v1/addresses/{}/utxos?order=desc",
        fixture.network.wallet_address
    );
    for (block, expected) in [
        ("1".into(), &parent),
        (fixture.view.tip().hash.to_string(), &child),
    ] {
        let outputs = fixture.get_json(&format!("{path}&block={block}")).await;
        assert_eq!(outputs[0]["transaction_id"], json!(expected.id()));
    }
    for (block, expected) in [("0", 410), ("2", 503), ("1&pending=true", 400)] {
        assert_eq!(
            fixture
                .get_status_code(&format!("{path}&block={block}"))
                .await,
            expected
        );
    }
}

#[tokio::test]
async fn a_pending_output_is_not_called_unspent_without_evidence() {
    let mut fixture = Fixture::start().await;
    let payment = fixture.network.create_payment(0);
    fixture.admit_transaction(&payment).await;
    let path = format!("/pending/api/v0/txs/{}/utxos", payment.id());
    assert_eq!(fixture.get_status_code(&path).await, 200);
    fixture.set_problems([surge_core::Problem::NoMajorityEvidence]);
    assert_eq!(fixture.get_status_code(&path).await, 503);
}
