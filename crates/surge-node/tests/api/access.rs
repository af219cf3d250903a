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
            .unwrap(),
        1
    );
}
