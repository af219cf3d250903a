use surge_core::SubmitError;
use surge_ledger::{PlutusError, StakeError, TransactionError};

use super::*;

#[tokio::test]
async fn pipelined_submissions_arrive_in_order_before_the_first_answer() {
    let mut fixture = Fixture::start().await;
    let first = fixture.network.create_payment(0);
    let chain = std::iter::successors(Some(first), |parent| {
        Some(fixture.network.create_child(parent))
    });
    let chain = Vec::from_iter(chain.take(200));
    let mut socket = Socket::connect(&fixture).await;
    for transaction in &chain {
        let request = create_request("submitTransaction", describe_cbor(transaction.bytes()));
        socket
            .0
            .feed(Message::text(request.to_string()))
            .await
            .unwrap();
    }
    socket.0.flush().await.unwrap();
    let mut max_batch_count = 0;
    let mut expected = chain.iter().peekable();
    while expected.peek().is_some() {
        let mut batch = Vec::new();
        max_batch_count = max_batch_count.max(fixture.submissions.recv_many(&mut batch, 200).await);
        for submission in batch {
            assert_eq!(submission.transaction.id(), expected.next().unwrap().id());
            submission.reply.send(Ok(())).unwrap();
        }
    }
    assert!(max_batch_count > 1);
    for transaction in &chain {
        let response = socket.read_response().await;
        assert_eq!(
            response["result"],
            json!({"transaction": {"id": transaction.id()}})
        );
    }
}

#[tokio::test]
async fn a_broken_rule_has_the_code_of_ogmios() {
    use TransactionError::*;
    let mut fixture = Fixture::start().await;
    let (payment, input) = (
        fixture.network.create_payment(0),
        fixture.network.funds[0].0,
    );
    let (hash, digest, units) = (
        Default::default(),
        Some(Default::default()),
        Default::default(),
    );
    let credential = surge_ledger::Credential::Key(hash);
    let mut socket = Socket::connect(&fixture).await;
    for (error, code) in [
        (
            InvalidSignature(fixture.network.wallet_key.public_key().hash()),
            3100,
        ),
        (MissingSignature(hash), 3101),
        (MissingScript(hash), 3102),
        (ScriptFailed(hash), 3103),
        (ExtraneousScript(hash), 3104),
        (
            AuxiliaryDataHashMismatch {
                declared: None,
                computed: digest,
            },
            3105,
        ),
        (
            AuxiliaryDataHashMismatch {
                declared: digest,
                computed: None,
            },
            3106,
        ),
        (
            AuxiliaryDataHashMismatch {
                declared: digest,
                computed: digest,
            },
            3107,
        ),
        (PlutusError::MissingDatum(Default::default()).into(), 3111),
        (
            ScriptDataHashMismatch {
                declared: None,
                computed: digest,
            },
            3113,
        ),
        (PlutusError::InputWithoutDatum(input).into(), 3114),
        (MissingInput(input), 3117),
        (Expired { ttl: 1, slot: 2 }, 3118),
        (
            TooLarge {
                actual: 2,
                maximum: 1,
            },
            3119,
        ),
        (
            ValueTooLarge {
                index: 0,
                actual: 2,
                maximum: 1,
            },
            3120,
        ),
        (NoInputs, 3121),
        (
            FeeTooSmall {
                actual: 1,
                minimum: 2,
            },
            3122,
        ),
        (
            CoinNotConserved {
                consumed: 1,
                produced: 2,
            },
            3123,
        ),
        (
            CoinNotConserved {
                consumed: 1,
                produced: u128::MAX,
            },
            3997,
        ),
        (
            OutputTooSmall {
                index: 0,
                actual: 1,
                minimum: 2,
            },
            3125,
        ),
        (
            PlutusError::InsufficientCollateral {
                actual: -1,
                minimum: 2,
            }
            .into(),
            3128,
        ),
        (
            PlutusError::InsufficientCollateral {
                actual: i128::MIN,
                minimum: 2,
            }
            .into(),
            3997,
        ),
        (
            PlutusError::TooManyCollateralInputs {
                actual: 4,
                maximum: 3,
            }
            .into(),
            3131,
        ),
        (
            PlutusError::UnitsTooLarge {
                actual: units,
                maximum: units,
            }
            .into(),
            3134,
        ),
        (
            PlutusError::TotalCollateralMismatch {
                declared: 1,
                actual: 2,
            }
            .into(),
            3135,
        ),
        (PlutusError::NoScriptFailed.into(), 3136),
        (
            StakeError::PoolNotRegistered(Default::default()).into(),
            3140,
        ),
        (
            StakeError::AccountAlreadyRegistered(credential).into(),
            3145,
        ),
        (StakeError::AccountNotRegistered(credential).into(), 3146),
        (
            StakeError::WrongDeposit {
                actual: 1,
                expected: 2,
            }
            .into(),
            3151,
        ),
        (SpentReferenceInput(input), 3164),
        (
            ReferenceScriptsTooLarge {
                actual: 2,
                maximum: 1,
            },
            3166,
        ),
        (RankingBlockOnly, 3997),
    ] {
        socket
            .send_request("submitTransaction", describe_cbor(payment.bytes()))
            .await;
        let reply = fixture.submissions.recv().await.unwrap().reply;
        reply.send(Err(error.clone().into())).unwrap();
        let response = socket.read_response().await;
        assert_eq!(
            [&response["error"]["code"], &response["error"]["message"]],
            [&json!(code), &json!(error.to_string())]
        );
    }
    let error = socket
        .get_error("submitTransaction", describe_cbor(&[0x80]))
        .await;
    assert!(
        error["code"] == -32602 && error["data"]["conway"].is_string(),
        "{error}"
    );
}

#[tokio::test]
async fn a_refusal_in_an_overload_has_the_price() {
    let mut fixture = Fixture::start().await;
    let payment = fixture.network.create_payment(0);
    let request = create_request("submitTransaction", describe_cbor(payment.bytes()));
    let response = tokio::spawn(
        fixture
            .begin_request(Method::POST, "/")
            .json(&request)
            .send(),
    );
    let retry_after = Duration::from_secs(3);
    let reply = fixture.submissions.recv().await.unwrap().reply;
    reply
        .send(Err(SubmitError::Overloaded { retry_after }))
        .unwrap();
    let response = response.await.unwrap().unwrap();
    assert_eq!(response.status(), 425);
    assert_eq!(response.headers()["retry-after"], "3");
    let data = response.json::<Value>().await.unwrap()["error"]["data"].take();
    assert_eq!(data["retryAfterSeconds"], 3);
    assert_eq!(data["fees"], fixture.get_json("/v1/fees").await);
}

#[tokio::test]
async fn evaluation_uses_additional_outputs_and_names_the_failed_script() {
    let mut fixture = Fixture::start().await;
    let builder = fixture.begin_failed_spend(|_, wallet_address| wallet_address);
    let failed = fixture.network.sign_transaction(builder);
    let mut request = describe_cbor(failed.bytes());
    let mut socket = Socket::connect(&fixture).await;
    let lock_id = fixture.view.confirmed.body_diff.transaction_ids()[0];
    let filter = json!({"outputReferences": [{"transaction": {"id": lock_id}, "index": 0}]});
    let locked = socket.get_result("queryLedgerState/utxo", filter).await;

    let other = Fixture::start().await;
    let mut socket = Socket::connect(&other).await;
    assert_eq!(
        socket
            .get_error("evaluateTransaction", request.clone())
            .await["code"],
        3004
    );
    request["additionalUtxo"] = locked;
    let error = socket
        .get_error("evaluateTransaction", request.clone())
        .await;
    assert_eq!(
        [&error["code"], &error["data"][0]["error"]["code"]],
        [3010, 3012]
    );
    assert_eq!(
        error["data"][0]["validator"],
        json!({"purpose": "spend", "index": 0})
    );
    request["additionalUtxo"][0]["inlineDatum"] = "00".into();
    let error = socket.get_error("evaluateTransaction", request).await;
    assert!(
        error["message"].as_str().unwrap().contains("`inlineDatum`"),
        "{error}"
    );
}
