//! Kupo's routes.

use surge_core::Problem;
use surge_crypto::Hash32;
use surge_ledger::{Datum, Output};

use super::*;

#[tokio::test]
async fn every_pattern_finds_an_output() {
    let mut fixture = Fixture::start().await;
    let (mint, asset, address) = fixture.create_mint(0, 10);
    fixture.include_transactions(&[&fixture.network.create_payment(1), &mint]);
    let (id, policy, name, tip) = (
        mint.id(),
        asset.policy,
        hex::encode(&asset.name),
        fixture.view.tip(),
    );
    let expected = json!([{
        "transaction_index": 1, "transaction_id": id, "output_index": 0, "address": address,
        "value": {"coins": 5_000_000, "assets": {format!("{policy}.{name}"): 10}},
        "datum_hash": Hash32::digest(&[7]), "datum_type": "inline", "datum": "07",
        "script_hash": null, "script": null,
        "created_at": {"slot_no": tip.slot, "header_hash": tip.hash}, "spent_at": null,
    }]);
    for (pattern, filter) in [
        (address.to_string(), String::new()),
        (
            hex::encode(address.bytes()),
            format!("&policy_id={policy}&asset_name={name}"),
        ),
        (format!("{policy}/*"), format!("&transaction_id={id}")),
        (format!("{policy}.{name}"), String::new()),
        (format!("0@{id}"), String::new()),
        (format!("*@{id}"), format!("&policy_id={policy}")),
    ] {
        let path = format!("/matches/{pattern}?unspent&resolve_hashes{filter}");
        assert_eq!(fixture.get_json(&path).await, expected, "{path}");
    }
    for path in [
        format!("/matches/{address}?unspent&policy_id={policy}&asset_name=00"),
        format!("/matches/{policy}/{policy}?unspent"),
        format!("/matches/*/{policy}?unspent"),
        format!("/matches/*@{}", Hash32::default()),
    ] {
        assert_eq!(fixture.get_json(&path).await, json!([]), "{path}");
    }
    for (path, expected) in [
        (format!("/matches/{address}"), 501),
        (format!("/matches/{policy}.*?unspent"), 501),
        ("/matches/*?unspent".into(), 501),
        (format!("/matches/{address}?spent"), 400),
        (format!("/matches/{address}?unspent&asset_name=00"), 400),
        ("/matches/x@y".into(), 400),
    ] {
        assert_eq!(fixture.get_status_code(&path).await, expected, "{path}");
    }
}

#[tokio::test]
async fn matches_are_in_chain_order_and_a_transaction_names_its_spenders() {
    let mut fixture = Fixture::start().await;
    let parent = fixture.network.create_payment(0);
    let child = fixture.network.create_child(&parent);
    fixture.include_transactions(&[&parent]);
    fixture.include_transactions(&[&child]);
    let path = format!("/matches/{}?unspent", fixture.network.wallet_address);
    assert_eq!(
        fixture.get_json(&path).await[0]["transaction_id"],
        json!(child.id())
    );
    let oldest = fixture
        .get_json(&format!("{path}&order=oldest_first"))
        .await[0]
        .take();
    assert_eq!(
        [&oldest["output_index"], &oldest["created_at"]["slot_no"]],
        [1, 0]
    );
    let path = format!("/matches/*@{}", parent.id());
    let spent_at = fixture.get_json(&path).await[0]["spent_at"].take();
    assert_eq!(spent_at["transaction_id"], json!(child.id()));
    assert_eq!(spent_at["header_hash"], json!(fixture.view.tip().hash));
    assert_eq!(
        fixture.get_json(&format!("{path}?unspent")).await,
        json!([])
    );
    fixture.prune_all_blocks().await;
    let path = format!("/matches/*@{}?unspent", child.id());
    assert_eq!(
        fixture.get_json(&path).await[0]["transaction_id"],
        json!(child.id())
    );
}

#[tokio::test]
async fn hashes_resolve_to_their_preimage_or_null() {
    let mut fixture = Fixture::start().await;
    let (mint, asset, address) = fixture.create_mint(0, 10);
    let (known, unknown) = (Hash32::digest(&[7]), Hash32::digest(&[8]));
    let builder =
        [known, unknown]
            .into_iter()
            .fold(fixture.network.begin_payment(1), |builder, hash| {
                let value = surge_ledger::Value::from_coin(5_000_000);
                builder.add_output(
                    Output::with_script(&address, &value, Some(Datum::Hash(hash)), None).unwrap(),
                )
            });
    fixture.include_transactions(&[&mint, &fixture.network.sign_transaction(builder)]);
    let matches = fixture
        .get_json(&format!("/matches/{address}?unspent&resolve_hashes"))
        .await;
    assert_eq!(
        [&matches[0]["datum"], &matches[1]["datum"]],
        [&Value::Null, &json!("07")]
    );
    assert_eq!(
        fixture.get_json(&format!("/datums/{known}")).await,
        json!({"datum": "07"})
    );
    assert_eq!(
        fixture.get_json(&format!("/datums/{unknown}")).await,
        Value::Null
    );
    assert_eq!(
        fixture
            .get_json(&format!("/scripts/{}", asset.policy))
            .await,
        json!({"language": "native", "script": hex::encode(fixture.create_policy().bytes())})
    );
    fixture.set_problems([Problem::NoMajorityEvidence]);
    assert_eq!(
        fixture.get_status_code(&format!("/datums/{unknown}")).await,
        503
    );
}
