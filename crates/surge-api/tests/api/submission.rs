use surge_core::SubmitError;

use super::*;

async fn refuse_next_submission(fixture: &mut Fixture, error: SubmitError) {
    let submission = fixture.submissions.recv().await.unwrap();
    submission.reply.send(Err(error)).unwrap();
}

#[tokio::test]
async fn refusals_have_their_status_codes() {
    let mut fixture = Fixture::start().await;
    let payment = fixture.network.create_payment(0);
    let retry_after = std::time::Duration::from_secs(3);
    let cases = [
        (SubmitError::Overloaded { retry_after }, 425),
        (SubmitError::Conflict("spent".into()), 400),
        (SubmitError::Unavailable(surge_core::Problem::DiskFull), 503),
    ];
    for (error, expected) in cases {
        let response = tokio::spawn(send_request(fixture.begin_submission(payment.bytes())));
        refuse_next_submission(&mut fixture, error).await;
        assert_eq!(response.await.unwrap().0, expected);
    }
    for bytes in [&[][..], &payment.bytes()[..100], &[0; 20_000]] {
        assert_eq!(send_request(fixture.begin_submission(bytes)).await.0, 400);
    }
    assert!(fixture.submissions.is_empty());
}

#[tokio::test]
async fn batch_keeps_its_order_and_isolates_an_invalid_transaction() {
    let mut fixture = Fixture::start().await;
    let payments: Vec<_> = (0..300)
        .map(|index| fixture.network.create_payment(index))
        .collect();
    let mut encodings: Vec<_> = payments
        .iter()
        .map(|payment| hex::encode(payment.bytes()))
        .collect();
    encodings.insert(150, "80".into());
    let request = fixture
        .begin_request(Method::POST, "/v1/transactions")
        .json(&json!({"transactions": encodings}));
    let response = tokio::spawn(send_request(request));
    for payment in &payments {
        let submission = fixture.submissions.recv().await.unwrap();
        assert_eq!(submission.transaction.id(), payment.id());
        submission.reply.send(Ok(())).unwrap();
    }
    let mut outcomes = response.await.unwrap().1;
    assert_eq!(
        outcomes.as_array_mut().unwrap().remove(150)["status_code"],
        400
    );
    assert_eq!(
        outcomes,
        payments
            .iter()
            .map(|payment| json!({"id": payment.id(), "status_code": 200}))
            .collect::<Value>()
    );
}

#[tokio::test]
async fn overload_refuses_no_transaction_that_the_node_knows() {
    let mut fixture = Fixture::start().await;
    let [confirmed, included, pending, expired, untracked] =
        [0, 1, 2, 3, 4].map(|index| fixture.network.create_payment(index));
    fixture.include_transactions(&[&confirmed]);
    fixture.confirm_blocks(1);
    fixture.include_transactions(&[&included]);
    fixture.admit_transaction(&pending).await;
    fixture.expire_transaction(&expired);
    // Like a transaction in another node's bundle, this one is in the pending view but not in the store.
    fixture.notify(Notification::PendingChanged(PendingChange::from_admitted(
        fixture.view.clone().into(),
        BranchView::new(&fixture.view.tip().ledger, Vec::new()).into(),
        [Some(pending.clone()), Some(untracked.clone())].into_iter(),
    )));
    let path = format!("/v1/transactions/{}", untracked.id());
    assert_eq!(fixture.get_json(&path).await["tracked"], false);
    for (transaction, expected) in [
        (confirmed, 200),
        (included, 503),
        (pending, 200),
        (expired, 425),
        (untracked, 503),
    ] {
        let response = tokio::spawn(send_request(fixture.begin_submission(transaction.bytes())));
        let error = SubmitError::Overloaded {
            retry_after: std::time::Duration::ZERO,
        };
        refuse_next_submission(&mut fixture, error).await;
        assert_eq!(response.await.unwrap().0, expected);
    }
}

#[tokio::test]
async fn overload_is_reported_only_with_evidence_of_the_majority() {
    let mut fixture = Fixture::start().await;
    let payment = fixture.network.create_payment(0);
    for (problem, expected) in [
        (surge_core::Problem::Lagging, 425),
        (surge_core::Problem::NoMajorityEvidence, 503),
    ] {
        fixture.set_problems([problem]);
        let response = tokio::spawn(send_request(fixture.begin_submission(payment.bytes())));
        let retry_after = std::time::Duration::ZERO;
        refuse_next_submission(&mut fixture, SubmitError::Overloaded { retry_after }).await;
        assert_eq!(response.await.unwrap().0, expected);
    }
}

#[tokio::test]
async fn fee_floor_refuses_an_unknown_transaction_before_its_signature_is_verified() {
    let mut fixture = Fixture::start().await;
    let [pending, cheap] = [0, 1].map(|index| fixture.network.create_payment(index));
    let bid = fixture
        .network
        .sign_transaction(fixture.network.begin_payment(2).set_fee_percent(150));
    let signature = fixture.network.wallet_key.sign(cheap.id().0.as_ref());
    let mut forged = cheap.bytes().to_vec();
    let offset = forged
        .windows(64)
        .position(|window| window == signature.0)
        .unwrap();
    forged[offset + 40] ^= 1;
    assert_eq!(send_request(fixture.begin_submission(&forged)).await.0, 400);
    fixture.admit_transaction(&pending).await;

    let parameters = fixture.network.config.initial_parameters.clone();
    fixture.notify(Notification::FeeFloorChanged(
        surge_mempool::FeeFloor::above_minimum(parameters),
    ));
    assert_eq!(send_request(fixture.begin_submission(&forged)).await.0, 425);
    assert!(fixture.submissions.is_empty());
    fixture.admit_transaction(&pending).await;
    fixture.admit_transaction(&bid).await;
}

#[tokio::test]
async fn the_submit_api_answers_202() {
    let mut fixture = Fixture::start().await;
    let payment = fixture.network.create_payment(0);
    let request = fixture.begin_request(Method::POST, "/api/submit/tx");
    let response = tokio::spawn(request.body(payment.bytes().clone()).send());
    let submission = fixture.submissions.recv().await.unwrap();
    submission.reply.send(Ok(())).unwrap();
    let response = response.await.unwrap().unwrap();
    assert_eq!(response.status(), 202);
    assert_eq!(response.json::<Value>().await.unwrap(), json!(payment.id()));
}

#[tokio::test]
async fn an_sdk_learns_the_price_in_an_overload() {
    let mut fixture = Fixture::start().await;
    fixture.metrics.set_protocol_metrics(vec![
        surge_core::Metric::new("mempool_fee_per_byte", "", 1_044),
        surge_core::Metric::new("mempool_surplus_per_byte", "", 1_000),
    ]);
    let payment = fixture.network.create_payment(0);
    let ledger = &fixture.network.genesis.parameters.ledger;
    let expected = format!(
        "the recommended fee is about {}",
        ledger.compute_min_fee(500, 0) + 500_000
    );
    for (header, body_status) in [("other", 425), ("lucid", 400)] {
        let request = fixture
            .begin_submission(payment.bytes())
            .header(header, "1");
        let response = tokio::spawn(request.send());
        let retry_after = std::time::Duration::from_secs(3);
        refuse_next_submission(&mut fixture, SubmitError::Overloaded { retry_after }).await;
        let response = response.await.unwrap().unwrap();
        assert_eq!(response.status(), 425);
        let body: Value = response.json().await.unwrap();
        assert_eq!(body["status_code"], body_status);
        assert!(
            body["message"].as_str().unwrap().contains(&expected),
            "{body}"
        );
    }
    for (prefix, expected) in [
        ("", 44),
        ("/fee-limit/5", 44),
        ("/fee-limit/500", 500),
        ("/fee-limit/5000/pending", 1_044),
    ] {
        let parameters = fixture
            .get_json(&format!("{prefix}/api/v0/epochs/latest/parameters"))
            .await;
        assert_eq!(parameters["min_fee_a"], expected, "{prefix}");
    }
}
