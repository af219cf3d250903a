use minicbor::bytes::ByteVec;

use super::*;

#[tokio::test]
async fn status_follows_admission_inclusion_rollback_and_confirmation() {
    let mut fixture = Fixture::start().await;
    let payment = fixture.network.create_payment(0);
    let (id, path) = (payment.id(), format!("/v1/transactions/{}", payment.id()));
    assert_eq!(fixture.get_status_code(&path).await, 404);
    fixture.admit_transaction(&payment).await;
    assert_eq!(
        fixture.get_json(&path).await,
        json!({"id": id, "status": "pending", "stage": "queued", "tracked": true, "suspended": false})
    );
    assert_eq!(
        fixture.get_status_code(&format!("/api/v0/txs/{id}")).await,
        404
    );

    fixture.include_transactions(&[&payment]);
    assert_eq!(fixture.get_json(&path).await["status"], "included");
    fixture.view.unconfirmed.clear();
    fixture.include_transactions(&[]);
    assert_eq!(fixture.get_json(&path).await["status"], "pending");
    fixture.expire_transaction(&payment);
    assert_eq!(
        fixture.get_json(&path).await,
        json!({"id": id, "status": "expired", "reason": "replaced", "final": false})
    );

    fixture.include_transactions(&[&fixture.network.create_payment(1), &payment]);
    fixture.include_transactions(&[]);
    fixture.confirm_blocks(2);
    let expected = json!({"id": id, "status": "confirmed", "block_height": 2, "block_hash": fixture.view.confirmed.hash, "index": 1, "depth": 1});
    assert_eq!(fixture.get_json(&path).await, expected);
    let unknown_id = "00".repeat(32);
    let request = fixture
        .begin_request(Method::POST, "/v1/transactions/status")
        .json(&json!({"ids": [unknown_id, id]}));
    assert_eq!(
        send_request(request).await.1,
        json!([{"id": unknown_id, "status": "unknown"}, expected])
    );
}

#[tokio::test]
async fn confirmation_is_not_reported_before_it_is_durable() {
    let mut fixture = Fixture::start().await;
    let payment = fixture.network.create_payment(0);
    fixture.include_transactions(&[&payment]);
    fixture
        .database
        .write(&[Record::Confirm(fixture.view.tip().clone())])
        .unwrap();
    assert_eq!(
        fixture
            .get_json(&format!("/v1/transactions/{}", payment.id()))
            .await["status"],
        "included"
    );
}

#[tokio::test]
async fn blocks_and_transactions_read_the_same_from_memory_and_disk() {
    let mut fixture = Fixture::start().await;
    let mut payments: Vec<_> = (0..40)
        .map(|index| fixture.network.create_payment(index))
        .collect();
    payments.push(fixture.network.create_child(&payments[17]));
    fixture.commit_transactions(&payments[..40], &payments[40..]);
    let (hash, ids) = (
        fixture.view.tip().hash,
        payments
            .iter()
            .map(|payment| payment.id())
            .collect::<Vec<_>>(),
    );
    fixture.include_transactions(&[]);
    let block = fixture.get_json("/v1/blocks/2").await;
    assert_eq!(block["transaction_count"], 41);
    assert_eq!(block["endorser_blocks"][0]["signers"], json!([0, 1]));

    for confirmed_count in [0, 3] {
        fixture.confirm_blocks(confirmed_count);
        assert_eq!(fixture.get_json(&format!("/v1/blocks/{hash}")).await, block);
        assert_eq!(
            fixture.get_json("/v1/blocks/2/transactions").await,
            json!(ids)
        );
        let raw = fixture
            .begin_request(Method::GET, "/v1/blocks/2/raw")
            .send()
            .await
            .unwrap();
        let (_, _, encodings): (ByteVec, ByteVec, Vec<ByteVec>) =
            minicbor::decode(&raw.bytes().await.unwrap()).unwrap();
        for (index, payment) in payments.iter().enumerate() {
            assert_eq!(encodings[index][..], payment.bytes()[..]);
            assert_eq!(
                fixture
                    .get_json(&format!("/api/v0/txs/{}/cbor", payment.id()))
                    .await["cbor"],
                hex::encode(payment.bytes())
            );
        }
        let outputs = fixture
            .get_json(&format!("/api/v0/txs/{}/utxos", ids[17]))
            .await;
        assert_eq!(
            outputs["inputs"][0]["amount"],
            json!([{"unit": "lovelace", "quantity": "1000000000"}])
        );
        assert_eq!(outputs["outputs"][0]["consumed_by_tx"], json!(ids[40]));
    }
    assert_eq!(
        fixture.get_json("/v1/committee").await["total_stake"],
        1_000
    );

    fixture.adopt_block(fixture.network.extend_chain(
        fixture.view.tip(),
        BlockContent {
            min_slot: 5_000,
            ..Default::default()
        },
    ));
    fixture.confirm_blocks(1);
    fixture.database.prune_history(0).unwrap();
    assert_eq!(fixture.get_status_code("/v1/blocks/2/raw").await, 410);
    assert_eq!(
        fixture
            .get_json(&format!("/v1/transactions/{}", ids[0]))
            .await["status"],
        "confirmed"
    );
}

#[tokio::test]
async fn unsynced_node_and_unreadable_store_answer_503() {
    let fixture = Fixture::start().await;
    let paths = [
        "/ready".to_owned(),
        "/v1/blocks/9".to_owned(),
        "/api/v0/blocks/latest".to_owned(),
        format!("/v1/transactions/{}", "00".repeat(32)),
        format!("/api/v0/txs/{}", "00".repeat(32)),
        format!("/api/v0/addresses/{}/utxos", fixture.network.wallet_address),
    ];
    fixture.set_problems([surge_core::Problem::CatchingUp]);
    assert_eq!(
        send_request(fixture.begin_submission(fixture.network.create_payment(0).bytes()))
            .await
            .0,
        503
    );
    for is_synced in [false, true] {
        fixture.set_problems((!is_synced).then_some(surge_core::Problem::CatchingUp));
        for path in &paths {
            assert_eq!(fixture.get_status_code(path).await, 503, "{path}");
        }
        assert_eq!(fixture.get_json("/v1/status").await["synced"], is_synced);
        assert_eq!(fixture.get_status_code("/health").await, 200);
        fixture.database.close();
    }
}

#[tokio::test]
async fn every_error_is_json() {
    let fixture = Fixture::start().await;
    let outputs_path = format!("/api/v0/addresses/{}/utxos", fixture.network.wallet_address);
    let cases = [
        ("/absent", 501),
        ("/api/v0/governance/dreps", 501),
        (&format!("{outputs_path}?confirmed=true"), 400),
        ("/v1/status?verbose", 400),
        ("/v1/blocks/1", 404),
        ("/v1/blocks/18446744073709551615", 404),
        ("/v1/committee?snapshot_index=9", 404),
        ("/v1/blocks/-1", 400),
        ("/v1/transactions/abc", 400),
        ("/api/v0/addresses/addr1/utxos", 400),
        (&format!("{outputs_path}?page=0"), 400),
        (&format!("{outputs_path}?count=101"), 400),
        (&format!("{outputs_path}/%C3%A9"), 400),
        ("/api/v0/tx/submit", 405),
    ];
    for (path, expected) in cases {
        assert_eq!(fixture.get_status_code(path).await, expected, "{path}");
    }
    let begin_batch = || fixture.begin_request(Method::POST, "/v1/transactions/status");
    assert_eq!(
        send_request(begin_batch().json(&json!({"id": []}))).await.0,
        400
    );
    assert_eq!(
        send_request(begin_batch().json(&json!({"ids": vec!["00".repeat(32); 10_001]})))
            .await
            .0,
        400
    );
    assert_eq!(
        send_request(fixture.begin_submission(&vec![0; (4 << 20) + 1]))
            .await
            .0,
        413
    );
}

#[tokio::test]
async fn openapi_document_defines_every_schema_that_it_references() {
    let document = Fixture::start().await.get_json("/openapi.json").await;
    assert!(document["paths"]["/v1/transactions/{id}"]["get"]["responses"]["default"].is_object());
    for reference in document.to_string().split("\"$ref\":\"#").skip(1) {
        let pointer = reference.split('"').next().unwrap();
        assert!(document.pointer(pointer).is_some(), "{pointer}");
    }
}

#[tokio::test]
async fn damaged_body_answers_503_and_requests_a_repair() {
    let mut fixture = Fixture::start().await;
    fixture.include_transactions(&[&fixture.network.create_payment(0)]);
    fixture.confirm_blocks(1);
    let block = &fixture.view.confirmed;
    fixture.write_object(Object::Body(block.hash, Default::default()));
    assert_eq!(fixture.get_status_code("/v1/blocks/1").await, 200);
    let original = Object::Body(block.hash, block.body.clone());
    fixture.include_transactions(&[]);
    fixture.confirm_blocks(1);

    let path = format!("/api/v0/txs/{}", fixture.network.create_payment(0).id());
    assert_eq!(fixture.get_status_code(&path).await, 503);
    assert_eq!(*fixture.state.watch_damaged_heights().borrow(), 1);
    fixture.write_object(original);
    assert_eq!(fixture.get_status_code(&path).await, 200);
}

#[tokio::test]
async fn unreadable_body_answers_503_and_requests_a_repair() {
    let mut fixture = Fixture::start().await;
    let payments = Vec::from_iter((0..10).map(|index| fixture.network.create_payment(index)));
    fixture.include_transactions(&Vec::from_iter(&payments));
    let body = Object::Body(fixture.view.tip().hash, fixture.view.tip().body.clone());
    fixture.include_transactions(&[]);
    fixture.confirm_blocks(2);
    fixture.database.close();
    let blob_directory = {
        let path = fixture._directory.path().join("store/tables");
        let engine = fjall::Database::builder(path).open().unwrap();
        let objects = engine.keyspace("objects", Default::default).unwrap();
        objects.flush(true).unwrap();
        objects.path().join("blobs")
    };
    let fixture = fixture.restart().await;
    for entry in Vec::from_iter(std::fs::read_dir(blob_directory).unwrap()) {
        let path = entry.unwrap().path();
        std::fs::remove_file(&path).unwrap();
        // Opening the file fails with ELOOP.
        std::os::unix::fs::symlink(&path, &path).unwrap();
    }

    assert_eq!(fixture.get_status_code("/v1/blocks/1/raw").await, 503);
    assert_eq!(*fixture.state.watch_damaged_heights().borrow(), 1);
    fixture.write_object(body);
    fixture
        .get_json(&format!("/api/v0/txs/{}", payments[0].id()))
        .await;
}

#[tokio::test]
async fn pending_route_asserts_no_absence_until_the_admissions_are_read_back() {
    let mut fixture = Fixture::start().await;
    let payment = fixture.network.create_payment(0);
    fixture.write_admission(&payment, AdmissionStatus::Pending);
    let branch = BranchView::new(&fixture.view.tip().ledger, Vec::new());
    let mut change = PendingChange::from_admitted(
        fixture.view.clone().into(),
        branch.into(),
        std::iter::empty(),
    );
    change.is_complete = false;
    fixture.notify(Notification::PendingChanged(change));
    let path = format!("/pending/api/v0/txs/{}/utxos", payment.id());
    assert_eq!(fixture.get_status_code(&path).await, 503);
    fixture.admitted.push(payment);
    fixture.publish_view();
    assert_eq!(fixture.get_status_code(&path).await, 200);
}

#[tokio::test]
async fn pending_routes_have_no_outputs_of_a_suspended_transaction() {
    let fixture = Fixture::start().await;
    let payment = fixture.network.create_payment(0);
    fixture.write_admission(&payment, AdmissionStatus::Pending);
    let (id, address) = (payment.id(), &fixture.network.wallet_address);
    for is_suspended in [false, true, false] {
        let branch = BranchView::new(&fixture.view.tip().ledger, Vec::new());
        let admitted = std::iter::once(Some(payment.clone()));
        let mut change =
            PendingChange::from_admitted(fixture.view.clone().into(), branch.into(), admitted);
        if is_suspended {
            change = change.suspend_admitted();
        }
        fixture.notify(Notification::PendingChanged(change));
        let path = format!("/pending/api/v0/addresses/{address}/utxos?order=desc&count=1");
        let is_listed = fixture.get_json(&path).await[0]["tx_hash"] == json!(id);
        assert_eq!(is_listed, !is_suspended);
        let path = format!("/pending/api/v0/txs/{id}/utxos");
        let expected = if is_suspended { 404 } else { 200 };
        assert_eq!(fixture.get_status_code(&path).await, expected);
        fixture.get_json(&format!("/api/v0/mempool/{id}")).await;
    }
}

#[tokio::test]
async fn status_claims_no_pending_details_until_the_admissions_are_read_back() {
    let mut fixture = Fixture::start().await;
    let payment = fixture.network.create_payment(0);
    fixture.write_admission(&payment, AdmissionStatus::Pending);
    let branch = BranchView::new(&fixture.view.tip().ledger, Vec::new());
    let mut change = PendingChange::from_admitted(
        fixture.view.clone().into(),
        branch.into(),
        std::iter::empty(),
    );
    change.is_complete = false;
    fixture.notify(Notification::PendingChanged(change));
    let path = format!("/v1/transactions/{}", payment.id());
    assert_eq!(fixture.get_status_code(&path).await, 503);
    fixture.admitted.push(payment);
    fixture.publish_view();
    assert_eq!(fixture.get_json(&path).await["suspended"], false);
}

#[tokio::test]
async fn view_from_before_a_suspension_answers_503() {
    let fixture = Fixture::start().await;
    let path = format!("/v1/transactions/{}", "00".repeat(32));
    fixture.state.handle_tick(
        surge_runtime::clock::get_time(),
        surge_runtime::clock::get_uptime() - surge_protocol::SUSPENSION_THRESHOLD,
        surge_runtime::clock::get_time(),
    );
    assert_eq!(fixture.get_status_code(&path).await, 503);
    assert_eq!(fixture.get_json("/v1/status").await["synced"], false);
    fixture.state.handle_tick(
        surge_runtime::clock::get_time(),
        surge_runtime::clock::get_uptime(),
        surge_runtime::clock::get_time(),
    );
    assert_eq!(fixture.get_status_code(&path).await, 404);
}

#[tokio::test]
async fn view_from_before_a_pause_that_the_uptime_omits_answers_503() {
    let fixture = Fixture::start().await;
    let path = format!("/v1/transactions/{}", "00".repeat(32));
    let tick_time = surge_runtime::clock::get_time() - 2 * surge_protocol::SUSPENSION_THRESHOLD;
    fixture
        .state
        .handle_tick(tick_time, surge_runtime::clock::get_uptime(), tick_time);
    assert_eq!(fixture.get_status_code(&path).await, 503);
}

#[tokio::test]
async fn parameters_of_a_future_slot_include_a_scheduled_change() {
    let mut fixture = Fixture::start_with_network(
        TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |genesis| {
            // The wall clock stays before slot 0.
            genesis.start_time_s = surge_runtime::clock::get_time().0 / 1_000_000 + 3_600;
        }),
        ApiConfig::default(),
    )
    .await;
    let epoch_slots = fixture.network.config.consensus.epoch_length_slots;
    fixture.include_transactions(&[&fixture.network.create_fee_endorsement(48)]);
    let content = BlockContent {
        min_slot: epoch_slots,
        ..Default::default()
    };
    fixture.adopt_block(fixture.network.extend_chain(fixture.view.tip(), content));
    for (slot, expected) in [
        (0, 44),
        (2 * epoch_slots - 1, 44),
        (2 * epoch_slots, 48),
        (u64::MAX, 48),
    ] {
        let parameters = fixture
            .get_json(&format!("/v1/parameters?slot={slot}"))
            .await;
        assert_eq!(parameters["ledger"]["fee_per_byte"], expected);
    }
}

#[tokio::test]
async fn the_current_slot_follows_the_state_machine_instead_of_the_wall_clock() {
    let fixture = Fixture::start().await;
    let config = &fixture.network.config;
    let slot = config.get_slot(surge_runtime::clock::get_time()) + 1_000_000;
    fixture.state.handle_tick(
        config.get_slot_start(slot),
        surge_runtime::clock::get_uptime(),
        surge_runtime::clock::get_time(),
    );
    let actual = fixture.get_json("/v1/status").await["current_slot"]
        .as_u64()
        .unwrap();
    assert!((slot..slot + 1_000).contains(&actual), "{actual}");
}

#[tokio::test]
async fn a_spent_output_whose_spend_the_store_lacks_does_not_read_as_unspent() {
    let mut fixture = Fixture::start().await;
    let payment = fixture.network.create_payment(0);
    fixture.include_transactions(&[&payment]);
    fixture.confirm_blocks(1);
    let path = format!("/api/v0/txs/{}/utxos", payment.inputs()[0].transaction_id);
    assert_eq!(fixture.get_status_code(&path).await, 200);
    fixture.database.close();
    {
        let path = fixture._directory.path().join("store/tables");
        let engine = fjall::Database::builder(path).open().unwrap();
        let spenders = engine.keyspace("spenders", Default::default).unwrap();
        for entry in spenders.prefix([0]) {
            spenders.remove(entry.key().unwrap()).unwrap();
        }
    }
    assert_eq!(fixture.restart().await.get_status_code(&path).await, 503);
}
