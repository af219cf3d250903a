//! Requests that a reverse proxy forwards.

use super::*;

const LIMIT: &str = "anonymous_rate_limit = { requests_per_s = 1, burst = 100 }";

impl Fixture {
    fn begin_forwarded(&self, method: Method, path: &str, addresses: &str) -> RequestBuilder {
        (self.begin_request(method, path)).header("x-forwarded-for", addresses)
    }

    /// Returns the status of a batch that takes the whole burst of `LIMIT`.
    async fn submit_burst(&self, addresses: &str) -> u16 {
        let request = self.begin_forwarded(Method::POST, "/v1/transactions", addresses);
        let batch = json!({"transactions": vec!["80"; 100]});
        send_request(request.json(&batch)).await.0
    }
}

#[tokio::test]
async fn a_forwarded_request_needs_a_token_for_the_operator_routes() {
    let config = format!("{LIMIT}\ntokens = [{{ secret = '0123456789abcdef' }}]");
    let fixture = Fixture::start_with_config(toml::from_str(&config).unwrap()).await;
    for (path, expected) in [
        ("/metrics", 403),
        ("/by-reference/metrics", 403),
        ("/token/unknown/v1/peers", 403),
        ("/v1/activity", 403),
        ("/token/0123456789abcdef/metrics", 200),
        ("/v1/status", 200),
        ("/v1/stake", 200),
        ("/api/v0/epochs/latest", 200),
    ] {
        let request = fixture.begin_forwarded(Method::GET, path, "192.0.2.1");
        assert_eq!(request.send().await.unwrap().status(), expected, "{path}");
    }
}

#[tokio::test]
async fn no_proxy_is_trusted_by_default() {
    let fixture = Fixture::start_with_config(toml::from_str(LIMIT).unwrap()).await;
    assert_eq!(fixture.submit_burst("192.0.2.1").await, 200);
    assert_eq!(fixture.submit_burst("192.0.2.2").await, 429);
}

#[tokio::test]
async fn each_client_of_a_trusted_proxy_has_its_own_limit() {
    let config = format!("{LIMIT}\ntrusted_proxies = ['127.0.0.1', '10.0.0.0/8']");
    let fixture = Fixture::start_with_config(toml::from_str(&config).unwrap()).await;
    for (addresses, expected) in [
        ("192.0.2.1", 200),
        ("192.0.2.2", 200),
        ("192.0.2.1:4711", 429),
        // The client wrote the first element.
        ("192.0.2.3, 192.0.2.1", 429),
        ("anything, 192.0.2.2,10.1.2.3", 429),
        ("2001:db8::1", 200),
        ("2001:db8::2", 429),
        ("unknown", 400),
    ] {
        assert_eq!(
            fixture.submit_burst(addresses).await,
            expected,
            "{addresses}"
        );
    }
    let error = toml::from_str::<ApiConfig>("trusted_proxies = ['localhost']").unwrap_err();
    assert!(
        error.to_string().contains("expected an IP address"),
        "{error}"
    );
}
