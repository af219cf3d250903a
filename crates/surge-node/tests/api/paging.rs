//! Pages of outputs while a backfill corrects the order of the skipped blocks' outputs.

use std::time::Duration;

use surge_ledger::{OutputKey, OutputReference};
use surge_protocol::{BlockData, testing::create_snapshot_import};

use super::*;

const PAGE_SIZE: usize = 10;

impl Fixture {
    /// Imports a snapshot that skips two blocks, each of which has a page of payments.
    pub fn skip_payments(&mut self) -> Vec<Arc<AppliedBlock>> {
        let payments =
            Vec::from_iter((0..2 * PAGE_SIZE).map(|index| self.network.create_payment(index)));
        for chunk in payments.chunks(PAGE_SIZE) {
            self.include_transactions(&Vec::from_iter(chunk));
        }
        let blocks = std::mem::take(&mut self.view.unconfirmed);
        let import = create_snapshot_import(&self.network.config, &self.view.confirmed, &blocks);
        self.view.confirmed = import.target.clone();
        self.database
            .write(&[Record::SnapshotImport(import)])
            .unwrap();
        self.database.sync().unwrap();
        self.publish_view();
        blocks
    }

    /// Backfills `block`, and waits until the store has the positions of its outputs.
    pub async fn backfill_block(&self, block: &AppliedBlock) {
        let data = BlockData {
            height: block.height,
            body: block.body.clone(),
            endorser_blocks: Vec::new(),
        };
        self.database
            .write(&[Record::IndexSnapshotBlock(data)])
            .unwrap();
        self.database.sync().unwrap();
        let key = OutputKey::Address(self.network.wallet_address.clone());
        let created = list_created(block);
        let is_ordered = || {
            let references = self.view.confirmed.ledger.iter_references(&key, false);
            Vec::from_iter(references.filter(|reference| created.contains(reference))) == created
        };
        let wait_for_positions = async {
            while !is_ordered() {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), wait_for_positions)
            .await
            .unwrap();
    }

    /// Returns a page of the wallet's outputs, newest first.
    pub async fn get_page(&self, prefix: &str, page: usize, query: &str) -> Vec<OutputReference> {
        let address = &self.network.wallet_address;
        let path = format!(
            "{prefix}/addresses/{address}/utxos?order=desc&count={PAGE_SIZE}&page={page}{query}"
        );
        let rows: Vec<Value> = serde_json::from_value(self.get_json(&path).await).unwrap();
        Vec::from_iter(rows.iter().map(|row| {
            let id = row.get("tx_hash").unwrap_or(&row["transaction_id"]);
            let id: surge_ledger::TransactionId = serde_json::from_value(id.clone()).unwrap();
            id.get_output_reference(0)
        }))
    }
}

fn list_created(block: &AppliedBlock) -> Vec<OutputReference> {
    let ids = block.diffs().flat_map(|diff| diff.transaction_ids());
    ids.map(|id| id.get_output_reference(0)).collect()
}

pub fn count_omitted(pages: [&[OutputReference]; 2], blocks: &[Arc<AppliedBlock>]) -> usize {
    let (listed, created) = (
        pages.concat(),
        blocks.iter().flat_map(|block| list_created(block)),
    );
    created
        .filter(|reference| !listed.contains(reference))
        .count()
}

#[tokio::test]
async fn pages_under_one_block_form_one_list_across_a_backfill_and_a_restart() {
    let mut fixture = Fixture::start().await;
    let blocks = fixture.skip_payments();
    let query = format!("&block={}", fixture.view.tip().hash);
    let first = fixture.get_page("/v1", 1, "").await;
    for block in &blocks {
        fixture.backfill_block(block).await;
        let second = fixture.get_page("/v1", 2, &query).await;
        assert_eq!(count_omitted([&first, &second], &blocks), 0);
        fixture = fixture.restart().await;
        assert_eq!(fixture.get_page("/v1", 2, &query).await, second);
        assert_eq!(fixture.get_page("/v1", 1, &query).await, first);
    }
}

#[tokio::test]
async fn pages_without_a_block_keep_the_order_of_their_first_page() {
    for prefix in ["/api/v0", "/pending/api/v0"] {
        let mut fixture = Fixture::start().await;
        let blocks = fixture.skip_payments();
        let first = fixture.get_page(prefix, 1, "").await;
        for block in &blocks {
            fixture.backfill_block(block).await;
            fixture.include_transactions(&[]);
            let second = fixture.get_page(prefix, 2, "").await;
            assert_eq!(count_omitted([&first, &second], &blocks), 0, "{prefix}");
        }
        // Another list of the same client starts, and the first one continues.
        let other_first = fixture.get_page(prefix, 1, "").await;
        let second = fixture.get_page(prefix, 2, "").await;
        for first in [&first, &other_first] {
            assert_eq!(count_omitted([first, &second], &blocks), 0, "{prefix}");
        }
        for (page, block) in [(1, &blocks[1]), (2, &blocks[0])] {
            let expected = Vec::from_iter(list_created(block).into_iter().rev());
            assert_eq!(fixture.get_page("/v1", page, "").await, expected);
        }
    }
}

#[tokio::test]
async fn v1_pages_without_a_block_form_one_list_across_the_end_of_a_backfill() {
    let mut fixture = Fixture::start().await;
    let blocks = fixture.skip_payments();
    let first = fixture.get_page("/v1", 1, "").await;
    for block in &blocks {
        fixture.backfill_block(block).await;
        fixture.include_transactions(&[]);
    }
    let second = fixture.get_page("/v1", 2, "").await;
    let omitted_count = count_omitted([&first, &second], &blocks);
    assert_eq!(omitted_count, 0, "pages without a block omit outputs");

    // The client's next listing may be pinned, and so must not depend on this node's memory.
    let query = format!("&block={}", fixture.view.tip().hash);
    let first = fixture.get_page("/v1", 1, &query).await;
    assert_eq!(fixture.get_page("/v1", 1, "").await, first);
    assert_eq!(
        first,
        Vec::from_iter(list_created(&blocks[1]).into_iter().rev())
    );
}

#[tokio::test]
async fn a_client_that_pins_its_pages_returns_to_the_chain_order() {
    let mut fixture = Fixture::start().await;
    let blocks = fixture.skip_payments();
    fixture.get_page("/v1", 1, "").await;
    for block in &blocks {
        fixture.backfill_block(block).await;
        fixture.include_transactions(&[]);
    }
    for (page, block) in [(1, &blocks[1]), (2, &blocks[0])] {
        let expected = Vec::from_iter(list_created(block).into_iter().rev());
        assert_eq!(fixture.get_page("/v1", page, "").await, expected);
    }
}

#[tokio::test]
async fn pages_without_a_block_form_one_list_across_a_restart_during_a_backfill() {
    for prefix in ["/api/v0", "/v1"] {
        let mut fixture = Fixture::start().await;
        let blocks = fixture.skip_payments();
        let first = fixture.get_page(prefix, 1, "").await;
        fixture = fixture.restart().await;
        for block in &blocks {
            fixture.backfill_block(block).await;
            fixture.include_transactions(&[]);
        }
        let second = fixture.get_page(prefix, 2, "").await;
        assert_eq!(count_omitted([&first, &second], &blocks), 0, "{prefix}");
    }
}

/// The migration gives the outputs of a history gap the position of the genesis outputs.
#[tokio::test]
async fn the_provisional_order_of_a_store_of_format_2_starts_at_the_genesis() {
    let (network, directory) =
        failed_scripts::unpack_node(include_bytes!("../released/0.1.0.tar.zst"));
    {
        let path = directory.path().join("store/tables");
        let engine = fjall::Database::builder(path).open().unwrap();
        let chain = engine.keyspace("chain", Default::default).unwrap();
        // A history gap that ends with the confirmed block.
        let gap = surge_crypto::codec::encode(&([(60, 68)], 0));
        chain.insert([18], gap).unwrap();
        let objects = engine.keyspace("objects", Default::default).unwrap();
        for height in 60..68u64 {
            objects
                .remove([&[4][..], &height.to_be_bytes()].concat())
                .unwrap();
        }
    }
    let fixture = Fixture::start_in_directory(network, ApiConfig::default(), directory).await;
    let heights = surge_storage::OutputOrder::default()
        .select_unordered_heights(&fixture.database, fixture.view.tip());
    assert_eq!(heights.unwrap(), 0..68);
}

mod known_issues {
    use super::*;

    #[tokio::test]
    #[should_panic(expected = "pages without a block omit outputs")]
    async fn v1_pages_without_a_block_form_one_list_in_any_request_order_after_a_backfill() {
        let mut fixture = Fixture::start().await;
        let blocks = fixture.skip_payments();
        fixture.get_page("/v1", 1, "").await;
        for block in &blocks {
            fixture.backfill_block(block).await;
            fixture.include_transactions(&[]);
        }
        let second = fixture.get_page("/v1", 2, "").await;
        let first = fixture.get_page("/v1", 1, "").await;
        let omitted_count = count_omitted([&first, &second], &blocks);
        assert_eq!(omitted_count, 0, "pages without a block omit outputs");
    }
}
