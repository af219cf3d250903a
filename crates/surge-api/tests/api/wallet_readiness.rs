//! `/ready/wallets` fails while a wallet's queries can, even if `/ready` succeeds.

use std::time::{Duration, Instant};

use super::*;

const PATH: &str = "/ready/wallets";

impl Fixture {
    /// Waits until the answer of `path` contains `expected`.
    async fn wait_for_text(&self, path: &str, expected: &str) {
        let deadline = Instant::now() + Duration::from_secs(60);
        loop {
            let (_, body) = send_request(self.begin_request(Method::GET, path)).await;
            if body.to_string().contains(expected) {
                return;
            }
            assert!(Instant::now() < deadline, "{path}: {body}");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

#[tokio::test]
async fn a_node_serves_wallets_only_with_its_whole_history() {
    let fixture = Fixture::start().await;
    fixture.wait_for_text(PATH, "is_ready").await;
    for (block_count, expected) in [(3, 503), (0, 200)] {
        fixture.notify(Notification::BackfillChanged { block_count });
        assert_eq!(fixture.get_status_code("/ready").await, 200);
        assert_eq!(fixture.get_status_code(PATH).await, expected);
    }
    fixture.set_problems([surge_core::Problem::EventLoopStalled]);
    assert_eq!(fixture.get_status_code(PATH).await, 503);
}

#[tokio::test]
async fn a_probe_without_a_token_is_answered_but_creates_no_index() {
    let config = "tokens = [{ secret = '0123456789abcdef' }]";
    let fixture = Fixture::start_with_config(toml::from_str(config).unwrap()).await;
    fixture.wait_for_text(PATH, "no history index").await;
    assert!(!fixture.database.get_history_path().exists());
    (fixture.get_status_code(&format!("/token/0123456789abcdef{PATH}"))).await;
    fixture.wait_for_text(PATH, "is_ready").await;
}

#[tokio::test]
async fn a_node_that_pruned_blocks_before_it_indexed_them_serves_no_wallets() {
    let mut fixture = Fixture::start().await;
    fixture.include_transactions(&[&fixture.network.create_payment(0)]);
    fixture.prune_all_blocks().await;
    fixture.wait_for_text(PATH, "pruned").await;
    assert_eq!(fixture.get_status_code("/ready").await, 200);
    assert_eq!(fixture.get_status_code(PATH).await, 503);
}
