//! Answers while the node lacks the transactions of the blocks that it skipped.

use surge_core::{BlockData, testing::create_snapshot_import};

use super::*;

#[tokio::test]
async fn node_answers_503_for_what_a_skipped_block_may_hold() {
    let mut fixture = Fixture::start().await;
    let [old, unknown, later, pending] =
        [0, 1, 2, 3].map(|index| fixture.network.create_payment(index));
    let skipped = fixture.network.create_child(&old);
    fixture.include_transactions(&[&old]);
    fixture.confirm_blocks(1);
    fixture.admit_transaction(&skipped).await;
    fixture.include_transactions(&[&skipped]);
    let blocks = std::mem::take(&mut fixture.view.unconfirmed);
    let import = create_snapshot_import(&fixture.network.config, &fixture.view.confirmed, &blocks);
    fixture.view.confirmed = import.target.clone();
    let admission = Admission {
        id: pending.id(),
        admitted_slot: import.slot + 1,
        status: AdmissionStatus::Pending,
        bytes: pending.bytes().clone(),
        conditions: None,
        is_replicated: None,
    };
    fixture
        .database
        .write(&[Record::SnapshotImport(import), Record::Admission(admission)])
        .unwrap();
    fixture.include_transactions(&[&later]);

    let ids = [&old, &skipped, &unknown, &later, &pending].map(|transaction| transaction.id());
    let paths = [
        format!("/v1/transactions/{}", skipped.id()),
        format!("/api/v0/txs/{}", skipped.id()),
        format!("/api/v0/txs/{}/utxos", old.id()),
        "/v1/blocks/2".into(),
        "/v1/blocks/2/transactions".into(),
        format!("/v1/transactions/{}", unknown.id()),
        format!("/api/v0/txs/{}", unknown.id()),
    ];
    for (codes, statuses) in [
        (
            [503; 7],
            [
                "confirmed",
                "unavailable",
                "unavailable",
                "included",
                "pending",
            ],
        ),
        (
            [200, 200, 200, 200, 200, 404, 404],
            ["confirmed", "confirmed", "unknown", "included", "pending"],
        ),
    ] {
        for (path, code) in paths.iter().zip(codes) {
            assert_eq!(fixture.get_status_code(path).await, code, "{path}");
        }
        let request = fixture.begin_request(Method::POST, "/v1/transactions/status");
        let (_, reports) = send_request(request.json(&json!({"ids": ids}))).await;
        assert_eq!(
            [0, 1, 2, 3, 4].map(|index| &reports[index]["status"]),
            statuses.map(|status| json!(status)).each_ref()
        );
        let data = BlockData {
            is_void: false,
            height: 2,
            body: blocks[0].body.clone(),
            endorser_blocks: Vec::new(),
        };
        fixture
            .database
            .write(&[Record::IndexSnapshotBlock(data)])
            .unwrap();
    }
}

#[tokio::test]
async fn older_admissions_that_no_skipped_block_can_hold_keep_their_answers() {
    let mut fixture = Fixture::start().await;
    let [landed, expired] = [0, 1].map(|index| fixture.network.create_payment(index));
    let child = fixture.network.create_child(&landed);
    let grandchild = fixture.network.create_child(&child);
    for transaction in [&landed, &child, &grandchild] {
        fixture.admit_transaction(transaction).await;
    }
    let (reason, is_final) = ("replaced".into(), true);
    fixture.write_admission(
        &expired,
        AdmissionStatus::Expired(Expiry { reason, is_final }),
    );
    fixture.include_transactions(&[&landed]);
    let blocks = std::mem::take(&mut fixture.view.unconfirmed);
    let import = create_snapshot_import(&fixture.network.config, &fixture.view.confirmed, &blocks);
    fixture.view.confirmed = import.target.clone();
    fixture
        .database
        .write(&[Record::SnapshotImport(import)])
        .unwrap();
    fixture.database.sync().unwrap();
    fixture.include_transactions(&[]);

    let (address, query) = (
        &fixture.network.wallet_address,
        "order=desc&count=2&pending=true",
    );
    let expected = [
        (grandchild.id().get_output_reference(0), true),
        (fixture.network.funds.last().unwrap().0, false),
    ];
    assert_eq!(
        outputs::list_outputs(&fixture, address, query).await,
        expected
    );
    let path = format!("/v1/transactions/{}", expired.id());
    assert_eq!(fixture.get_json(&path).await["final"], true);
}

#[tokio::test]
async fn a_spend_that_only_the_store_has_confirmed_does_not_stand_for_a_skipped_one() {
    let mut fixture = Fixture::start().await;
    let mint = fixture.create_mint(0, 10).0;
    fixture.include_transactions(&[&mint]);
    fixture.confirm_blocks(1);
    fixture.include_transactions(&[&fixture.create_burn(&mint)]);
    let blocks = std::mem::take(&mut fixture.view.unconfirmed);
    let import = create_snapshot_import(&fixture.network.config, &fixture.view.confirmed, &blocks);
    fixture.view.confirmed = import.target.clone();
    fixture
        .database
        .write(&[Record::SnapshotImport(import)])
        .unwrap();
    fixture.include_transactions(&[&fixture.network.create_child(&mint)]);
    fixture
        .database
        .write(&[Record::Confirm(fixture.view.tip().clone())])
        .unwrap();
    let path = format!("/api/v0/txs/{}/utxos", mint.id());
    assert_eq!(fixture.get_status_code(&path).await, 503);
}
