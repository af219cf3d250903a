use super::*;

const CONFIG: &str = r#"
admin_token = "admin-0123456789abcdef"
tokens = [
    { secret = "limited-0123456789abcdef", rate_limit = { requests_per_s = 1, burst = 500 } },
    { secret = "unlimited-0123456789abcdef" },
]
"#;

#[tokio::test]
async fn tokens_are_required_once_configured() {
    let fixture = Fixture::start_with_config(toml::from_str(CONFIG).unwrap()).await;
    let begin_status = || fixture.begin_request(Method::GET, "/v1/status");
    assert_eq!(send_request(begin_status()).await.0, 401);
    assert_eq!(
        send_request(begin_status().bearer_auth("wrong")).await.0,
        401
    );
    assert_eq!(
        send_request(begin_status().bearer_auth("limited-0123456789abcdef"))
            .await
            .0,
        200
    );
    assert_eq!(
        send_request(begin_status().header("project_id", "limited-0123456789abcdef"))
            .await
            .0,
        200
    );
    assert_eq!(fixture.get_status_code("/ready").await, 200);
    assert!(toml::from_str::<ApiConfig>("admin_token = 'short'").is_err());
}

#[tokio::test]
async fn rate_limits_are_per_client_and_count_each_transaction() {
    let config = format!("{CONFIG}anonymous_rate_limit = {{ requests_per_s = 1, burst = 500 }}");
    let fixture = Fixture::start_with_config(toml::from_str(&config).unwrap()).await;
    let batch = json!({"transactions": vec!["80"; 400]});
    for (token, statuses) in [
        ("limited-0123456789abcdef", [200, 429]),
        ("none", [200, 429]),
        ("unlimited-0123456789abcdef", [200, 200]),
    ] {
        for expected in statuses {
            let request = fixture
                .begin_request(Method::POST, "/v1/transactions")
                .bearer_auth(token)
                .json(&batch);
            assert_eq!(send_request(request).await.0, expected, "{token}");
        }
    }
}

#[tokio::test]
async fn a_backup_is_refused_in_a_protocol_that_cannot_signal_its_failure() {
    let fixture = Fixture::start_with_config(toml::from_str(CONFIG).unwrap()).await;
    let request = fixture
        .begin_request(Method::GET, "/v1/admin/backup")
        .bearer_auth("admin-0123456789abcdef")
        .version(reqwest::Version::HTTP_10);
    let response = request.send().await.unwrap();
    assert_eq!(response.status(), 505);
    let message = response.text().await.unwrap();
    assert!(message.contains("proxy_http_version 1.1"), "{message}");
}

#[tokio::test]
async fn only_the_admin_downloads_a_backup() {
    assert_eq!(
        Fixture::start()
            .await
            .get_status_code("/v1/admin/backup")
            .await,
        403
    );
    let mut fixture = Fixture::start_with_config(toml::from_str(CONFIG).unwrap()).await;
    fixture.include_transactions(&[&fixture.network.create_payment(0)]);
    fixture.confirm_blocks(1);
    let begin_backup = |token| {
        fixture
            .begin_request(Method::GET, "/v1/admin/backup")
            .bearer_auth(token)
    };
    assert_eq!(
        send_request(begin_backup("unlimited-0123456789abcdef"))
            .await
            .0,
        403
    );
    let backup = begin_backup("admin-0123456789abcdef")
        .send()
        .await
        .unwrap()
        .bytes()
        .await
        .unwrap();
    let directory = tempfile::tempdir().unwrap();
    assert_eq!(
        surge_storage::restore_backup(&backup[..], directory.path(), &fixture.network.config)
            .unwrap()
            .confirmed_height,
        1
    );

    let backfill = surge_core::Record::BackfillHeights(1..2);
    fixture.database.write(&[backfill]).unwrap();
    let (status, _) = send_request(begin_backup("admin-0123456789abcdef")).await;
    assert_eq!(status, 503);
    let request = fixture.begin_request(Method::GET, "/v1/admin/backup?allow_incomplete=true");
    let response = request.bearer_auth("admin-0123456789abcdef").send().await;
    let (backup, directory) = (
        response.unwrap().bytes().await.unwrap(),
        tempfile::tempdir().unwrap(),
    );
    let restored =
        surge_storage::restore_backup(&backup[..], directory.path(), &fixture.network.config);
    assert_eq!(restored.unwrap().incomplete_heights, 1..2);

    fixture.set_problems([surge_core::Problem::BackfillStalled(1)]);
    let response = begin_backup("admin-0123456789abcdef").send().await.unwrap();
    assert_eq!(response.status(), 200);
    assert_eq!(response.headers()["surge-incomplete-heights"], "1-1");
    assert_eq!(response.bytes().await.unwrap(), backup);
}

#[tokio::test]
async fn a_token_can_be_part_of_the_base_url() {
    let fixture = Fixture::start_with_config(toml::from_str(CONFIG).unwrap()).await;
    for (prefix, expected) in [
        ("/token/unlimited%2D0123456789abcdef", 200),
        ("/token/unlimited-0123456789abcdef/pending", 200),
        ("/token/wrong", 401),
        ("/pending", 401),
    ] {
        let path = format!("{prefix}/api/v0/genesis");
        assert_eq!(fixture.get_status_code(&path).await, expected, "{path}");
    }
}

#[tokio::test]
async fn other_origins_read_errors_and_the_chain_but_not_the_operator_routes() {
    let fixture = Fixture::start_with_config(toml::from_str(CONFIG).unwrap()).await;
    for (method, path, expected) in [
        (Method::OPTIONS, "/api/v0/tx/submit", (200, true)),
        (Method::GET, "/v1/status", (401, true)),
        (Method::GET, "/api/v0/absent", (501, true)),
        (Method::GET, "/v1/activity", (401, false)),
    ] {
        let request = fixture.begin_request(method, path);
        let response = request
            .header("origin", "https://a.example")
            .send()
            .await
            .unwrap();
        let is_allowed = response
            .headers()
            .contains_key("access-control-allow-origin");
        assert_eq!((response.status().as_u16(), is_allowed), expected, "{path}");
    }
}

#[tokio::test]
async fn stalled_uploads_do_not_block_a_submission() {
    let mut fixture = Fixture::start().await;
    let request =
        "POST /api/v0/tx/submit HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n";
    let mut streams = Vec::new();
    for _ in 0..64 {
        let mut stream = std::net::TcpStream::connect(&fixture.url["http://".len()..]).unwrap();
        std::io::Write::write_all(&mut stream, request.as_bytes()).unwrap();
        streams.push(stream);
    }
    fixture
        .admit_transaction(&fixture.network.create_payment(0))
        .await;
    for stream in streams {
        stream.set_nonblocking(true).unwrap();
        assert!(
            stream.peek(&mut [0]).is_err(),
            "an upload timed out before the answer"
        );
    }
}

#[tokio::test]
async fn a_changed_configuration_applies_to_open_connections() {
    let fixture = Fixture::start().await;
    assert_eq!(fixture.get_status_code("/v1/status").await, 200);
    fixture.config.send_replace(toml::from_str(CONFIG).unwrap());
    assert_eq!(fixture.get_status_code("/v1/status").await, 401);
}

#[tokio::test]
async fn only_the_streams_of_a_removed_token_end() {
    let mut fixture = Fixture::start_with_config(toml::from_str(CONFIG).unwrap()).await;
    let mut removed = Vec::new();
    let query = format!("?addresses={}", fixture.network.wallet_address);
    for path in [
        "/v1/events".into(),
        format!("/v1/feed{query}"),
        format!("/v1/feed/pending{query}"),
    ] {
        let request = fixture.begin_request(Method::GET, &path);
        let response = request
            .bearer_auth("unlimited-0123456789abcdef")
            .send()
            .await
            .unwrap();
        removed.push(response.error_for_status().unwrap());
    }
    let request = fixture.begin_request(Method::GET, "/v1/events");
    let mut retained =
        events::EventReader::send(request.bearer_auth("limited-0123456789abcdef"), "").await;
    let config = toml::from_str(&CONFIG.replace("unlimited", "replacement")).unwrap();
    fixture.config.send_replace(config);
    for response in removed {
        assert!(!response.bytes().await.unwrap_err().is_timeout());
    }
    fixture.include_transactions(&[]);
    retained.expect_events(&[("block", 1)]).await;
}

#[tokio::test]
async fn a_refusal_names_an_unknown_token() {
    let limit = "anonymous_rate_limit = { requests_per_s = 1, burst = 1 }";
    for (suffix, expected) in [("", 401), (limit, 429)] {
        let config = toml::from_str(&format!("{CONFIG}{suffix}")).unwrap();
        let fixture = Fixture::start_with_config(config).await;
        let requests = (0..20).map(|_| {
            fixture
                .begin_request(Method::GET, "/v1/status")
                .bearer_auth("wrong")
                .send()
        });
        let responses = futures_util::future::try_join_all(requests).await.unwrap();
        let refusal = responses
            .iter()
            .find(|response| response.status() == expected);
        assert_eq!(refusal.unwrap().headers()["surge-token"], "unknown");
    }
}

#[tokio::test]
async fn a_batch_just_above_the_burst_is_not_told_to_retry() {
    for (count, expected) in [(500, 200), (501, 400)] {
        let fixture = Fixture::start_with_config(toml::from_str(CONFIG).unwrap()).await;
        let request = fixture
            .begin_request(Method::POST, "/v1/transactions")
            .bearer_auth("limited-0123456789abcdef")
            .json(&json!({"transactions": vec!["80"; count]}));
        assert_eq!(send_request(request).await.0, expected);
    }
}

fn get_retry_after(response: &reqwest::Response) -> std::time::Duration {
    let text = response.headers()["retry-after"].to_str().unwrap();
    std::time::Duration::from_secs(text.parse().unwrap())
}

#[tokio::test]
async fn a_refused_batch_succeeds_at_its_first_retry() {
    let id = "00".repeat(32);
    let references = vec![json!({"transaction": {"id": id}, "index": 0}); 400];
    let lookup = json!({"jsonrpc": "2.0", "method": "queryLedgerState/utxo", "params": {"outputReferences": references}});
    let check_retry = async |(path, batch): (&str, Value)| {
        let config = "anonymous_rate_limit = { requests_per_s = 2, burst = 4 }";
        let fixture = Fixture::start_with_config(toml::from_str(config).unwrap()).await;
        let send_batch = async || {
            let request = fixture.begin_request(Method::POST, path);
            request.json(&batch).send().await.unwrap()
        };
        let mut response = send_batch().await;
        while response.status() == 200 {
            response = send_batch().await;
        }
        assert_eq!(response.status(), 429, "{path}");
        tokio::time::sleep(get_retry_after(&response)).await;
        assert_eq!(send_batch().await.status(), 200, "{path}");
    };
    let batches = [
        ("/v1/transactions", json!({"transactions": vec!["80"; 4]})),
        ("/v1/transactions/status", json!({"ids": vec![id; 400]})),
        ("/", lookup),
    ];
    futures_util::future::join_all(batches.map(check_retry)).await;
}

#[tokio::test]
async fn a_batch_above_the_burst_gets_400_even_without_remaining_requests() {
    let config = "anonymous_rate_limit = { requests_per_s = 1, burst = 4 }";
    let fixture = Fixture::start_with_config(toml::from_str(config).unwrap()).await;
    while fixture.get_status_code("/v1/status").await == 200 {}
    let request = fixture.begin_request(Method::POST, "/v1/transactions");
    let (status, body) = send_request(request.json(&json!({"transactions": vec!["80"; 5]}))).await;
    assert_eq!(status, 400, "{body}");
}
