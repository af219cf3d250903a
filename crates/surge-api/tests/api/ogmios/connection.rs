use super::*;

const TOKEN: &str = "limited-0123456789abcdef";

#[tokio::test]
async fn a_malformed_request_gets_an_error_and_the_connection_goes_on() {
    let fixture = Fixture::start().await;
    let mut socket = Socket::connect(&fixture).await;
    let encode_request = |method, parameters| create_request(method, parameters).to_string();
    for (request, code, cause) in [
        ("{".into(), -32700, "EOF"),
        ("[]".into(), -32600, "batches"),
        ("7".into(), -32600, "integer"),
        (r#"{"type": "jsonwsp/request"}"#.into(), -32600, "Ogmios 6"),
        (
            encode_request("queryLedgerState/dump", json!({})),
            -32601,
            "nextBlock",
        ),
        (
            encode_request("findIntersection", json!({"points": [{"slot": 1}]})),
            -32602,
            "points[0]",
        ),
        (
            encode_request(
                "findIntersection",
                json!({"points": vec!["origin"; 10_001]}),
            ),
            -32602,
            "10000",
        ),
        (
            encode_request("submitTransaction", json!({"transaction": {"cbor": "x"}})),
            -32602,
            "transaction.cbor",
        ),
        (
            encode_request("queryLedgerState/utxo", json!({"address": []})),
            -32602,
            "`address`",
        ),
        (
            encode_request("queryLedgerState/utxo", json!({"addresses": ["a"]})),
            -32602,
            "invalid address `a`",
        ),
        (
            encode_request("queryNetwork/genesisConfiguration", json!({"era": "a"})),
            -32602,
            "shelley",
        ),
    ] {
        socket.send_text(&request).await;
        let response = socket.read_response().await;
        let message = response["error"]["message"].as_str().unwrap();
        assert!(
            response["error"]["code"] == code && message.contains(cause),
            "{response}"
        );
        // The TypeScript client takes a response with the request's method for a result.
        assert_eq!(response.get("method"), None);
        let posted = fixture
            .begin_request(Method::POST, "/")
            .body(request)
            .send()
            .await
            .unwrap();
        assert_eq!(posted.status(), 400);
        assert_eq!(posted.json::<Value>().await.unwrap(), response);
    }
    socket
        .send_text(r#"{"method": "queryNetwork/tip", "id": {"a": [1]}}"#)
        .await;
    assert_eq!(
        socket.read_response().await,
        json!({"jsonrpc": "2.0", "method": "queryNetwork/tip", "result": "origin", "id": {"a": [1]}})
    );
}

#[tokio::test]
async fn messages_and_connections_are_counted() {
    let fixture = Fixture::start().await;
    let mut socket = Socket::connect(&fixture).await;
    socket.get_result("queryNetwork/tip", json!({})).await;
    socket.get_error("a", json!({})).await;
    fixture
        .wait_for_samples(&[
            r#"api_requests_total{route="websocket",status="101"} 1"#,
            r#"api_requests_total{route="queryNetwork/tip",status="200"} 1"#,
            r#"api_requests_total{route="unknown",status="400"} 1"#,
            r#"api_streams{route="websocket"} 1"#,
            "api_connections 2",
        ])
        .await;
    socket.0.close(None).await.unwrap();
    assert!(socket.read_message().await.is_close());
    fixture
        .wait_for_samples(&[r#"api_streams{route="websocket"} 0"#, "api_connections 1"])
        .await;
}

#[tokio::test]
async fn an_oversized_message_closes_only_its_connection() {
    use tokio::io::AsyncWriteExt;
    let fixture = Fixture::start().await;
    let (mut oversized, mut other) = (
        Socket::connect(&fixture).await,
        Socket::connect(&fixture).await,
    );
    // The header of a masked text frame of 4 GiB.
    let header = [0x81, 0xff, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0];
    oversized.0.get_mut().write_all(&header).await.unwrap();
    assert_eq!(oversized.read_close_code().await, 1009);
    assert_eq!(
        other.get_result("queryNetwork/tip", json!({})).await,
        "origin"
    );
}

/// Returns connections whose read buffers exhaust the quota of their client.
async fn exhaust_quota(fixture: &Fixture) -> Vec<Socket> {
    let request = format!(
        r#"{{"method": "queryNetwork/tip"}}{}"#,
        " ".repeat(3_800_000)
    );
    let mut sockets = Vec::new();
    loop {
        let mut socket = Socket::connect(fixture).await;
        drop(socket.0.send(Message::text(&request)).await);
        match socket.0.next().await {
            Some(Ok(Message::Text(_))) => sockets.push(socket),
            _ => return sockets,
        }
        assert!(sockets.len() <= 8);
    }
}

#[tokio::test]
async fn the_read_buffers_of_a_client_count_against_its_quota() {
    let fixture = Fixture::start().await;
    let sockets = exhaust_quota(&fixture).await;
    assert_eq!(sockets.len(), 8);
    let mut socket = Socket::connect(&fixture).await;
    assert_eq!(
        socket.get_result("queryNetwork/tip", json!({})).await,
        "origin"
    );
}

#[tokio::test]
async fn a_follower_that_waits_for_quota_misses_no_block() {
    let mut fixture = Fixture::start().await;
    let mints = fixture.create_token_mints(120);
    let bundles = mints
        .chunks(1)
        .map(|chunk| fixture.network.create_bundle(0, chunk));
    fixture.commit_endorser_block(
        surge_consensus::testing::select_bundles(bundles.collect()),
        &[],
    );
    let parent = describe_point(&fixture.view.unconfirmed[0]);
    let _buffers = exhaust_quota(&fixture).await;
    let mut followers = Vec::new();
    // Each unread block holds more than 1 MiB, and the quota has less than 4 MiB left.
    for _ in 0..6 {
        let mut follower = Socket::follow_chain(&fixture, parent.clone()).await;
        follower.send_request("nextBlock", json!({})).await;
        followers.push(follower);
    }
    let responses = followers.iter_mut().map(Socket::read_response);
    let expected = Value::from_iter(mints.iter().map(|mint| json!(mint.id())));
    for response in futures_util::future::join_all(responses).await {
        assert_eq!(super::chain_sync::list_ids(&response["result"]), expected);
    }
}

#[tokio::test]
async fn a_socket_needs_a_token_and_ends_with_it() {
    let create_config =
        |secret| toml::from_str(&format!("tokens = [{{ secret = '{secret}' }}]")).unwrap();
    let fixture = Fixture::start_with_config(create_config(TOKEN)).await;
    let refusal = Socket::try_connect(&fixture, "/").await.err();
    assert!(
        matches!(refusal, Some(tungstenite::Error::Http(response)) if response.status() == 401)
    );
    let request = create_request("queryNetwork/tip", json!({}));
    for (path, expected) in [("/".into(), 401), (format!("/token/{TOKEN}"), 200)] {
        let response = send_request(fixture.begin_request(Method::POST, &path).json(&request));
        assert_eq!(response.await.0, expected);
    }
    let mut socket = Socket::try_connect(&fixture, &format!("/token/{TOKEN}"))
        .await
        .unwrap();
    assert_eq!(
        socket.get_result("queryNetwork/tip", json!({})).await,
        "origin"
    );
    fixture
        .config
        .send_replace(create_config("another-0123456789abcdef"));
    assert_eq!(socket.read_close_code().await, 1008);
}

#[tokio::test]
async fn messages_wait_for_the_rate_limit() {
    let config = "anonymous_rate_limit = { requests_per_s = 20, burst = 2 }";
    let fixture = Fixture::start_with_config(toml::from_str(config).unwrap()).await;
    let start = std::time::Instant::now();
    let mut socket = Socket::connect(&fixture).await;
    for _ in 0..11 {
        socket.send_request("queryNetwork/tip", json!({})).await;
    }
    for _ in 0..11 {
        assert_eq!(socket.read_response().await["result"], "origin");
    }
    // The handshake and 11 messages exceed the burst by 10.
    assert!(start.elapsed() >= Duration::from_millis(490));
}

#[tokio::test]
async fn a_foreign_page_reads_the_chain_and_the_health() {
    let fixture = Fixture::start().await;
    let request = create_request("queryNetwork/tip", json!({}));
    for request in [
        fixture.begin_request(Method::POST, "/").json(&request),
        fixture.begin_request(Method::GET, "/health"),
    ] {
        let response = request
            .header("origin", "https://page.example")
            .send()
            .await
            .unwrap();
        assert_eq!(response.status(), 200);
        assert!(
            response
                .headers()
                .contains_key("access-control-allow-origin")
        );
    }
    let health = fixture.get_json("/health").await;
    assert_eq!(
        [&health["is_healthy"], &health["networkSynchronization"]],
        [&json!(true), &json!(1.0)]
    );
    fixture.set_problems([surge_core::Problem::CatchingUp]);
    let health = fixture.get_json("/health").await;
    assert_eq!(
        [&health["is_healthy"], &health["lastTipUpdate"]],
        [&json!(true), &Value::Null]
    );
}
