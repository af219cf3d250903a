//! The metrics of the API itself.

use std::time::Duration;

use super::events::EventReader;
use super::*;

impl Fixture {
    /// Waits until `/metrics` has each of `samples`, given without `surge_`.
    pub async fn wait_for_samples(&self, samples: &[&str]) {
        let deadline = tokio::time::Instant::now() + Duration::from_secs(60);
        loop {
            let response = self
                .begin_request(Method::GET, "/metrics")
                .send()
                .await
                .unwrap();
            let text = response.text().await.unwrap();
            let Some(missing) = samples
                .iter()
                .find(|sample| !text.contains(&format!("\nsurge_{sample}\n")))
            else {
                return;
            };
            assert!(
                tokio::time::Instant::now() < deadline,
                "{missing} is not in {text}"
            );
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

#[tokio::test]
async fn requests_streams_and_the_index_are_counted() {
    let mut fixture = Fixture::start().await;
    fixture.include_transactions(&[]);
    for path in [
        "/v1/blocks/1",
        "/token/secret/v1/blocks/0",
        "/v1/blocks/9",
        "/a",
        "/b",
    ] {
        fixture.get_status_code(path).await;
    }
    assert_eq!(send_request(fixture.begin_submission(&[0x80])).await.0, 400);
    fixture.get_json("/api/v0/epochs/latest").await;
    fixture.confirm_blocks(1);
    let reader = EventReader::send(fixture.begin_request(Method::GET, "/v1/events"), "").await;
    fixture
        .wait_for_samples(&[
            r#"api_requests_total{route="/v1/blocks/{block}",status="200"} 2"#,
            r#"api_requests_total{route="/v1/blocks/{block}",status="404"} 1"#,
            r#"api_requests_total{route="/api/v0/tx/submit",status="400"} 1"#,
            r#"api_requests_total{route="unknown",status="501"} 2"#,
            r#"api_request_seconds_count{route="/v1/blocks/{block}"} 3"#,
            r#"api_streams{route="/v1/events"} 1"#,
            "history_index_height 1",
        ])
        .await;
    drop(reader);
    fixture
        .wait_for_samples(&[r#"api_streams{route="/v1/events"} 0"#])
        .await;
}
