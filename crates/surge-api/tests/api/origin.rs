//! Requests with the headers that a browser sends for a page of another site.

use surge_core::Problem;

use super::*;

const CONFIG: &str = "admin_token = 'admin-0123456789abcdef'\nallowed_hosts = ['pool.example']";
const TOKEN: (&str, &str) = ("project_id", "admin-0123456789abcdef");

async fn send_headers(
    fixture: &Fixture,
    path: &str,
    headers: &[(&str, &str)],
) -> reqwest::Response {
    let request = fixture.begin_request(Method::GET, path);
    let request = headers.iter().fold(request, |request, (name, value)| {
        request.header(*name, *value)
    });
    request.send().await.unwrap()
}

#[tokio::test]
async fn a_rebound_name_reads_only_the_chain() {
    let fixture = Fixture::start_with_config(toml::from_str(CONFIG).unwrap()).await;
    for (host, expected) in [
        ("page.example:8100", 403),
        ("localhost.page.example", 403),
        ("127.0.0.1.page.example", 403),
        ("a.pool.example", 403),
        ("Pool.Example:443", 200),
        ("192.0.2.7:8100", 200),
        ("[::1]:8100", 200),
        ("localhost", 200),
        ("relay:8100", 200),
        ("pool.svc.cluster.local", 200),
    ] {
        let host = ("host", host);
        for path in ["/v1/peers", "/v1/activity", "/metrics", "/token/x/v1/peers"] {
            assert_eq!(
                send_headers(&fixture, path, &[host]).await.status(),
                expected,
                "{host:?} {path}"
            );
        }
        assert_eq!(
            send_headers(&fixture, "/metrics", &[host, TOKEN])
                .await
                .status(),
            200
        );
        assert_eq!(
            send_headers(&fixture, "/v1/blocks/0", &[host])
                .await
                .status(),
            200
        );
    }
}

#[tokio::test]
async fn a_foreign_page_reads_the_history_index_but_does_not_create_it() {
    let fixture = Fixture::start().await;
    let address = &fixture.network.wallet_address;
    let paths = [
        format!("/api/v0/addresses/{address}/transactions"),
        format!("/v1/feed?addresses={address}"),
    ];
    for (has_index, expected) in [(false, 403), (true, 200)] {
        for header in [
            ("origin", "https://page.example"),
            ("origin", "null"),
            ("sec-fetch-site", "cross-site"),
            ("user-agent", "Mozilla/5.0"),
            ("host", "page.example"),
        ] {
            assert_eq!(
                send_headers(&fixture, "/api/v0/epochs/latest", &[header])
                    .await
                    .status(),
                200
            );
            for path in &paths {
                assert_eq!(
                    send_headers(&fixture, path, &[header]).await.status(),
                    expected,
                    "{header:?} {path}"
                );
            }
        }
        assert_eq!(fixture.database.get_history_path().exists(), has_index);
        fixture.get_json("/api/v0/epochs/latest").await;
    }
}

#[tokio::test]
async fn a_local_page_a_token_and_a_public_gateway_create_the_history_index() {
    let origin = ("origin", "https://page.example");
    for (config, headers) in [
        ("", &[("origin", "http://localhost:3000")][..]),
        (CONFIG, &[origin, TOKEN]),
        (
            "anonymous_rate_limit = { requests_per_s = 10, burst = 10 }",
            &[origin],
        ),
    ] {
        let fixture = Fixture::start_with_config(toml::from_str(config).unwrap()).await;
        send_headers(&fixture, "/api/v0/epochs/latest", headers).await;
        assert!(fixture.database.get_history_path().exists(), "{headers:?}");
    }
}

#[tokio::test]
async fn a_foreign_page_sees_no_problem_of_the_pool() {
    let fixture = Fixture::start().await;
    fixture.set_problems([Problem::DiskFull, Problem::VrfKeyMismatch]);
    for (headers, expected_count) in [(&[][..], 2), (&[("origin", "https://page.example")], 1)] {
        let response = send_headers(&fixture, "/v1/status", headers).await;
        let status: Value = response.json().await.unwrap();
        assert_eq!(status["problems"][0]["cause"], "disk_full");
        assert_eq!(status["problems"].as_array().unwrap().len(), expected_count);
    }
}
