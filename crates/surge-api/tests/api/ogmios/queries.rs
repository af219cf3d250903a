use super::*;

const NO_PARAMETERS: Value = Value::Null;

#[tokio::test]
async fn parameters_and_times_equal_those_of_blockfrost() {
    let fixture = Fixture::start().await;
    let mut socket = Socket::connect(&fixture).await;
    let parameters = socket
        .get_result("queryLedgerState/protocolParameters", NO_PARAMETERS)
        .await;
    let expected = fixture.get_json("/api/v0/epochs/latest/parameters").await;
    assert_eq!(parameters["minFeeCoefficient"], expected["min_fee_a"]);
    assert_eq!(
        parameters["minFeeConstant"]["ada"]["lovelace"],
        expected["min_fee_b"]
    );
    assert_eq!(
        parameters["plutusCostModels"]["plutus:v3"],
        expected["cost_models_raw"]["PlutusV3"]
    );
    let eras = socket
        .get_result("queryLedgerState/eraSummaries", NO_PARAMETERS)
        .await;
    let expected = fixture.get_json("/api/v0/network/eras").await;
    assert_eq!(
        eras[6]["end"]["time"]["seconds"],
        expected[0]["end"]["time"]
    );
    assert_eq!(
        eras[0]["start"],
        socket
            .get_result("queryLedgerState/eraStart", NO_PARAMETERS)
            .await
    );
    assert_eq!(
        socket
            .get_result("queryNetwork/startTime", NO_PARAMETERS)
            .await,
        "2027-01-15T08:00:00Z"
    );
    assert_eq!(
        socket
            .get_result("queryNetwork/blockHeight", NO_PARAMETERS)
            .await,
        "origin"
    );
    assert_eq!(
        socket
            .get_result("queryLedgerState/epoch", NO_PARAMETERS)
            .await,
        fixture.get_json("/v1/status").await["epoch"]
    );
    let magic = fixture.get_json("/api/v0/genesis").await["network_magic"].take();
    for (era, magic) in [
        ("byron", &magic),
        ("shelley", &magic),
        ("alonzo", &Value::Null),
        ("conway", &Value::Null),
    ] {
        let genesis = socket
            .get_result("queryNetwork/genesisConfiguration", json!({"era": era}))
            .await;
        assert_eq!(
            [&genesis["era"], &genesis["networkMagic"]],
            [&json!(era), magic]
        );
    }
}

#[tokio::test]
async fn pools_have_their_stake() {
    let fixture = Fixture::start().await;
    let mut socket = Socket::connect(&fixture).await;
    let shares = socket
        .get_result("queryLedgerState/liveStakeDistribution", NO_PARAMETERS)
        .await;
    let mut shares = shares.as_object().unwrap().iter();
    let (id, _) = shares
        .find(|(_, pool)| pool["stake"] == "600/1000")
        .unwrap();
    let filter = json!({"stakePools": [{"id": id}], "includeStake": true});
    let pools = socket
        .get_result("queryLedgerState/stakePools", filter)
        .await;
    assert_eq!(pools.as_object().unwrap().len(), 1);
    assert_eq!(pools[id]["stake"]["ada"]["lovelace"], 600);
    let pots = socket
        .get_result("queryLedgerState/treasuryAndReserves", NO_PARAMETERS)
        .await;
    assert_eq!(pots["treasury"]["ada"]["lovelace"], 0);
}

#[tokio::test]
async fn outputs_are_listed_by_address_or_whole() {
    let fixture = Fixture::start().await;
    let mut socket = Socket::connect(&fixture).await;
    let address = &fixture.network.wallet_address;
    let outputs = socket
        .get_result(
            "queryLedgerState/utxo",
            json!({"addresses": [address, address]}),
        )
        .await;
    assert_eq!(
        outputs.as_array().unwrap().len(),
        fixture.network.funds.len()
    );
    let id = fixture.network.funds[0].0.transaction_id;
    assert_eq!(
        outputs[7],
        json!({"transaction": {"id": id}, "index": 7, "address": address, "value": {"ada": {"lovelace": 1_000_000_000}}})
    );
    let request = create_request("queryLedgerState/utxo", NO_PARAMETERS);
    let (status, whole) =
        send_request(fixture.begin_request(Method::POST, "/").json(&request)).await;
    assert_eq!((status, &whole["result"]), (200, &outputs));
}

#[tokio::test]
async fn an_acquired_state_lasts_until_a_later_one_is_confirmed() {
    let mut fixture = Fixture::start().await;
    fixture.include_transactions(&[]);
    let point = describe_point(fixture.view.tip());
    let mut socket = Socket::connect(&fixture).await;
    socket
        .get_result("acquireLedgerState", json!({"point": point}))
        .await;
    fixture.include_transactions(&[&fixture.network.create_payment(0)]);
    fixture.confirm_blocks(1);
    let id = fixture.network.funds[0].0.transaction_id;
    let filter = json!({"outputReferences": [{"transaction": {"id": id}, "index": 0}]});
    assert_eq!(
        socket
            .get_result("queryLedgerState/tip", NO_PARAMETERS)
            .await,
        point
    );
    assert_eq!(
        socket
            .get_result("queryLedgerState/utxo", filter.clone())
            .await[0]["index"],
        0
    );
    fixture.confirm_blocks(1);
    assert_eq!(
        socket
            .get_error("queryLedgerState/utxo", filter.clone())
            .await["code"],
        2003
    );
    socket.get_result("releaseLedgerState", NO_PARAMETERS).await;
    assert_eq!(
        socket.get_result("queryLedgerState/utxo", filter).await,
        json!([])
    );
    assert_eq!(
        socket
            .get_error("acquireLedgerState", json!({"point": point}))
            .await["code"],
        2000
    );
}

#[tokio::test]
async fn a_mempool_snapshot_is_constant_and_the_next_one_differs() {
    let mut fixture = Fixture::start().await;
    let [first, second] = [0, 1].map(|index| fixture.network.create_payment(index));
    fixture.admit_transaction(&first).await;
    let mut socket = Socket::connect(&fixture).await;
    assert_eq!(
        socket.get_error("nextTransaction", NO_PARAMETERS).await["code"],
        4000
    );
    socket.get_result("acquireMempool", NO_PARAMETERS).await;
    fixture.include_transactions(&[&first]);
    assert_eq!(
        socket
            .get_result("hasTransaction", json!({"id": first.id()}))
            .await,
        true
    );
    let size = socket.get_result("sizeOfMempool", NO_PARAMETERS).await;
    assert_eq!(
        [
            &size["transactions"]["count"],
            &size["currentSize"]["bytes"]
        ],
        [1, first.size()]
    );
    let next = socket
        .get_result("nextTransaction", json!({"fields": "all"}))
        .await;
    assert_eq!(next["transaction"]["cbor"], hex::encode(first.bytes()));
    assert_eq!(
        socket.get_result("nextTransaction", NO_PARAMETERS).await,
        json!({"transaction": null})
    );

    socket.get_result("acquireMempool", NO_PARAMETERS).await;
    assert_eq!(
        socket
            .get_result("hasTransaction", json!({"id": first.id()}))
            .await,
        false
    );
    // The mempool equals the snapshot, so this waits for the admission.
    socket.send_request("acquireMempool", NO_PARAMETERS).await;
    fixture.publish_view();
    socket.get_result("queryNetwork/tip", NO_PARAMETERS).await;
    fixture.admit_transaction(&second).await;
    assert_eq!(
        socket.read_response().await["result"]["acquired"],
        "mempool"
    );
    let next = socket.get_result("nextTransaction", NO_PARAMETERS).await;
    assert_eq!(next, json!({"transaction": {"id": second.id()}}));
    socket.get_result("releaseMempool", NO_PARAMETERS).await;
    assert_eq!(
        socket.get_error("sizeOfMempool", NO_PARAMETERS).await["code"],
        4000
    );
}

#[tokio::test]
async fn a_fee_limit_adds_the_price_to_the_parameters() {
    let fixture = Fixture::start().await;
    let surplus = surge_core::Metric::new("mempool_surplus_per_byte", "", 1_000);
    fixture.metrics.set_protocol_metrics(vec![surplus]);
    let method = "queryLedgerState/protocolParameters";
    for (prefix, expected) in [
        ("", 44),
        ("/fee-limit/500", 500),
        ("/fee-limit/5000", 1_044),
    ] {
        let mut socket = Socket::try_connect(&fixture, prefix).await.unwrap();
        let parameters = socket.get_result(method, NO_PARAMETERS).await;
        assert_eq!(parameters["minFeeCoefficient"], expected);
        let request = fixture
            .begin_request(Method::POST, prefix)
            .json(&create_request(method, NO_PARAMETERS));
        assert_eq!(send_request(request).await.1["result"], parameters);
        let (numerator, denominator) = parameters["scriptExecutionPrices"]["cpu"]
            .as_str()
            .unwrap()
            .split_once('/')
            .unwrap();
        let price = numerator.parse::<f64>().unwrap() / denominator.parse::<f64>().unwrap();
        let blockfrost = fixture
            .get_json(&format!("{prefix}/api/v0/epochs/latest/parameters"))
            .await;
        assert!((price - blockfrost["price_step"].as_f64().unwrap()).abs() < 1e-12);
    }
}
