//! Pages of outputs after a snapshot, before and during the backfill.

use std::time::Duration;

use itertools::Itertools;
use surge_core::{BlockData, Problem, testing::create_snapshot_import};
use surge_ledger::{Address, AssetId, Credential, Output, OutputKey, OutputReference};

use super::*;

const PAGE_SIZE: usize = 10;
const PREFIXES: [&str; 3] = ["/v1", "/api/v0", "/pending/api/v0"];

impl Fixture {
    /// Imports a snapshot that skips two blocks, each of which has a page of payments.
    pub fn skip_payments(&mut self) -> Vec<Arc<AppliedBlock>> {
        let payments =
            Vec::from_iter((0..2 * PAGE_SIZE).map(|index| self.network.create_payment(index)));
        for chunk in payments.chunks(PAGE_SIZE) {
            self.include_transactions(&Vec::from_iter(chunk));
        }
        self.skip_unconfirmed_blocks()
    }

    /// Imports a snapshot of the tip, and returns the blocks that it skips.
    pub fn skip_unconfirmed_blocks(&mut self) -> Vec<Arc<AppliedBlock>> {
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
            is_void: false,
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

    /// Returns the rows of the list at `path`, or `None` after a 503.
    async fn try_get_rows(&self, path: &str) -> Option<Vec<Value>> {
        let (status, body) = send_request(self.begin_request(Method::GET, path)).await;
        assert!([200, 503].contains(&status), "{path}: {body}");
        (status == 200).then(|| serde_json::from_value(body).unwrap())
    }

    /// Returns the wallet's outputs that `query` selects, newest first, or `None` after a 503.
    async fn try_list_outputs(&self, prefix: &str, query: &str) -> Option<Vec<OutputReference>> {
        let address = &self.network.wallet_address;
        let path = format!("{prefix}/addresses/{address}/utxos?order=desc&{query}");
        let rows = self.try_get_rows(&path).await?;
        Some(rows.iter().map(parse_reference).collect())
    }

    async fn try_get_page(
        &self,
        prefix: &str,
        page: usize,
        query: &str,
    ) -> Option<Vec<OutputReference>> {
        let query = format!("count={PAGE_SIZE}&page={page}{query}");
        self.try_list_outputs(prefix, &query).await
    }

    async fn get_page(&self, prefix: &str, page: usize, query: &str) -> Vec<OutputReference> {
        self.try_get_page(prefix, page, query).await.unwrap()
    }

    /// Returns the outputs of all pages after the first.
    async fn list_later_pages(&self, prefix: &str, query: &str) -> Vec<OutputReference> {
        let mut listed = Vec::new();
        for page in 2.. {
            let references = self.get_page(prefix, page, query).await;
            if references.is_empty() {
                break;
            }
            listed.extend(references);
        }
        listed
    }

    /// Returns a transaction that mints one token for each of the key hashes with `owner_bytes`.
    fn create_distribution(&self, fund_index: usize, owner_bytes: &[u8]) -> (Transaction, AssetId) {
        let asset = self.create_mint(0, 1).1;
        let value = surge_ledger::Value::from_coin(5_000_000).with_asset(asset.clone(), 1);
        let mut builder = (self.network.begin_payment(fund_index))
            .mint_asset(asset.clone(), owner_bytes.len() as i64)
            .add_script(self.create_policy());
        for byte in owner_bytes {
            let owner = Credential::Key(surge_crypto::Hash28([*byte; 28]));
            let output =
                Output::with_attachments(&Address::new(0, owner, None), &value, None, None);
            builder = builder.add_output(output.unwrap());
        }
        (self.network.sign_transaction(builder), asset)
    }

    /// Starts a node that has applied `blocks` itself.
    async fn start_with_blocks(blocks: &[Arc<AppliedBlock>]) -> Self {
        let mut fixture = Self::start().await;
        for block in blocks {
            let transactions = Vec::from_iter(
                (block.body.transactions().iter())
                    .map(|bytes| surge_ledger::verify_transaction(bytes).unwrap()),
            );
            fixture.include_transactions(&Vec::from_iter(&transactions));
        }
        fixture
    }
}

fn parse_reference(row: &Value) -> OutputReference {
    let id = row.get("tx_hash").unwrap_or(&row["transaction_id"]);
    let id: surge_ledger::TransactionId = serde_json::from_value(id.clone()).unwrap();
    let index = row.get("output_index").unwrap_or(&row["index"]);
    id.get_output_reference(serde_json::from_value(index.clone()).unwrap())
}

fn list_created(block: &AppliedBlock) -> Vec<OutputReference> {
    let ids = block.diffs().flat_map(|diff| diff.transaction_ids());
    ids.map(|id| id.get_output_reference(0)).collect()
}

fn count_omitted(pages: [&[OutputReference]; 2], blocks: &[Arc<AppliedBlock>]) -> usize {
    let (listed, created) = (
        pages.concat(),
        blocks.iter().flat_map(|block| list_created(block)),
    );
    created
        .filter(|reference| !listed.contains(reference))
        .count()
}

#[tokio::test]
async fn pages_under_one_block_form_one_list_across_a_stalled_backfill_and_a_restart() {
    let mut fixture = Fixture::start().await;
    let blocks = fixture.skip_payments();
    fixture.set_problems([Problem::BackfillStalled(1)]);
    let query = format!("&block={}", fixture.view.tip().hash);
    let prefix = "/by-reference/v1";
    let first = fixture.get_page(prefix, 1, "").await;
    for block in &blocks {
        fixture.backfill_block(block).await;
        let later = fixture.list_later_pages(prefix, &query).await;
        assert_eq!(count_omitted([&first, &later], &blocks), 0);
        fixture = fixture.restart().await;
        assert_eq!(fixture.list_later_pages(prefix, &query).await, later);
        assert_eq!(fixture.get_page(prefix, 1, &query).await, first);
    }
}

#[tokio::test]
async fn pages_of_two_nodes_under_one_block_form_one_list_during_a_backfill() {
    let mut backfilling = Fixture::start().await;
    let blocks = backfilling.skip_payments();
    let complete = Fixture::start_with_blocks(&blocks).await;
    let query = format!("&block={}", blocks[1].hash);
    let second = complete.get_page("/v1", 2, &query).await;
    let mut first_pages = Vec::from_iter(backfilling.try_get_page("/v1", 1, &query).await);
    for block in &blocks {
        backfilling.backfill_block(block).await;
        first_pages.push(backfilling.get_page("/v1", 1, &query).await);
    }
    for first in first_pages {
        let omitted_count = count_omitted([&first, &second], &blocks);
        assert_eq!(omitted_count, 0, "pages of two nodes omit outputs");
    }
}

/// Every answer has the outputs of that page of the chain order, so any answers form one list.
#[tokio::test]
async fn pages_without_a_block_form_one_list_in_any_request_order_and_across_restarts() {
    futures_util::future::join_all(PREFIXES.map(check_pages_without_a_block)).await;
}

async fn check_pages_without_a_block(prefix: &str) {
    let mut fixture = Fixture::start().await;
    let blocks = fixture.skip_payments();
    let expected = [(2, &blocks[0]), (1, &blocks[1])]
        .map(|(page, block)| (page, Vec::from_iter(list_created(block).into_iter().rev())));
    for block in &blocks {
        for (page, expected) in &expected {
            let actual = fixture.try_get_page(prefix, *page, "").await;
            assert!(
                actual.is_none_or(|actual| expected.iter().all(|item| actual.contains(item))),
                "page {page} of {prefix} omits outputs"
            );
        }
        fixture = fixture.restart().await;
        fixture.backfill_block(block).await;
        fixture.include_transactions(&[]);
        fixture.confirm_blocks(1);
    }
    for _ in 0..2 {
        for (page, expected) in &expected {
            assert_eq!(&fixture.get_page(prefix, *page, "").await, expected);
        }
        fixture = fixture.restart().await;
    }
}

/// Mesh reads a 503 as an empty wallet, so it needs this base URL.
#[tokio::test]
async fn pages_without_a_block_keep_the_order_of_their_first_page() {
    for prefix in ["/by-reference/api/v0", "/by-reference/pending/api/v0"] {
        let mut fixture = Fixture::start().await;
        let blocks = fixture.skip_payments();
        let first = fixture.get_page(prefix, 1, "").await;
        for block in &blocks {
            fixture.backfill_block(block).await;
            fixture.include_transactions(&[]);
            let later = fixture.list_later_pages(prefix, "").await;
            assert_eq!(count_omitted([&first, &later], &blocks), 0, "{prefix}");
        }
        // Another list of the same client starts, and the first one continues.
        let other_first = fixture.get_page(prefix, 1, "").await;
        let later = fixture.list_later_pages(prefix, "").await;
        for first in [&first, &other_first] {
            assert_eq!(count_omitted([first, &later], &blocks), 0, "{prefix}");
        }
        for (page, block) in [(1, &blocks[1]), (2, &blocks[0])] {
            let expected = Vec::from_iter(list_created(block).into_iter().rev());
            assert_eq!(fixture.get_page("/v1", page, "").await, expected);
        }
    }
}

#[tokio::test]
async fn a_page_that_does_not_divide_the_skipped_outputs_is_served_during_a_backfill() {
    let mut fixture = Fixture::start().await;
    let blocks = fixture.skip_payments();
    let later = fixture.network.create_payment(2 * PAGE_SIZE);
    fixture.include_transactions(&[&later]);
    for prefix in PREFIXES {
        let newest = fixture.try_list_outputs(prefix, "count=1").await;
        assert_eq!(newest.unwrap(), [later.id().get_output_reference(0)]);
        for (page, expected_count) in [(1, 0), (2, 2 * PAGE_SIZE), (1_000, 2 * PAGE_SIZE)] {
            let query = format!("count={}&page={page}", 2 * PAGE_SIZE + 1);
            let listed = fixture.try_list_outputs(prefix, &query).await.unwrap();
            assert_eq!(count_omitted([&listed, &[]], &blocks), expected_count);
        }
    }
}

#[tokio::test]
async fn every_page_is_served_if_the_skipped_outputs_have_one_transaction() {
    let mut fixture = Fixture::start().await;
    let (transaction, _) = fixture.create_distribution(0, &[1; 3]);
    fixture.include_transactions(&[&transaction]);
    fixture.skip_unconfirmed_blocks();
    let address = transaction.get_output(0).unwrap().address();
    let path = format!("/v1/addresses/{address}/utxos?count=1&page=2");
    assert_eq!(fixture.get_json(&path).await[0]["index"], 1);
}

#[tokio::test]
async fn a_backfilling_node_continues_a_listing_of_another_node_only_in_the_chain_order() {
    let mut backfilling = Fixture::start().await;
    let mut distributions = [[0, 1, 1], [1, 1, 2]]
        .map(|owners| backfilling.create_distribution(owners[0].into(), &owners));
    distributions.sort_by_key(|(transaction, _)| std::cmp::Reverse(transaction.id()));
    let [(first, asset), (second, _)] = distributions;
    backfilling.include_transactions(&[&first, &second]);
    let complete = Fixture::start_with_blocks(&backfilling.skip_unconfirmed_blocks()).await;
    let check_page = async |path: String| {
        let expected = complete.try_get_rows(&path).await.unwrap();
        assert_eq!(
            backfilling.try_get_rows(&path).await,
            Some(expected),
            "{path}"
        );
    };
    let address = first.get_output(1).unwrap().address();
    tokio::join!(
        check_page(format!("/api/v0/assets/{asset}/addresses?count=2&page=2")),
        check_page(format!(
            "/api/v0/assets/{asset}/addresses?count=2&page=2&order=desc"
        )),
        check_page(format!(
            "/api/v0/addresses/{address}/utxos/{asset}?count=1&page=2"
        )),
        check_page(format!("/api/v0/addresses/{address}/utxos?count=1&page=4")),
        check_page(format!("/api/v0/assets/{asset}/addresses?count=1")),
    );
    for page in 1..=3 {
        let path = format!("/by-reference/api/v0/assets/{asset}/addresses?count=1&page={page}");
        assert_eq!(
            backfilling.get_json(&path).await,
            complete.get_json(&path).await
        );
    }
}

#[tokio::test]
async fn a_node_whose_backfill_has_stalled_serves_every_page_by_reference_like_any_other_node() {
    let mut fixture = Fixture::start().await;
    let blocks = fixture.skip_payments();
    fixture.set_problems([Problem::BackfillStalled(1)]);
    let complete = Fixture::start_with_blocks(&blocks).await;
    let address = fixture.network.wallet_address.clone();
    for prefix in PREFIXES.map(|prefix| format!("/by-reference{prefix}")) {
        let mut listed = fixture.get_page(&prefix, 1, "").await;
        assert_eq!(listed, complete.get_page(&prefix, 1, "").await);
        fixture.include_transactions(&[]);
        let later = fixture.list_later_pages(&prefix, "").await;
        assert_eq!(later, complete.list_later_pages(&prefix, "").await);
        listed.extend(later);
        let key = OutputKey::Address(address.clone());
        let mut expected = Vec::from_iter(complete.view.tip().ledger.iter_references(&key, false));
        expected.sort_by_key(|reference| std::cmp::Reverse(*reference));
        assert_eq!(listed, expected, "{prefix}");
        let path = format!("{prefix}/addresses/{address}/utxos?count={PAGE_SIZE}&page=2");
        let ascending = fixture.try_get_rows(&path).await.unwrap();
        let actual = Vec::from_iter(ascending.iter().map(parse_reference));
        expected.reverse();
        assert_eq!(actual, expected[PAGE_SIZE..2 * PAGE_SIZE], "{prefix}");
    }
}

#[tokio::test]
async fn a_second_stall_changes_no_page_of_an_earlier_block() {
    let mut fixture = Fixture::start().await;
    let blocks = fixture.skip_payments();
    fixture.set_problems([Problem::BackfillStalled(1)]);
    let during_stall = fixture.get_page("/by-reference/v1", 2, "&block=2").await;
    fixture.set_problems([]);
    fixture.backfill_block(&blocks[0]).await;
    fixture.include_transactions(&[]);
    let after_stall = fixture.get_page("/v1", 2, "&block=3").await;
    fixture.set_problems([Problem::BackfillStalled(2)]);
    assert_eq!(fixture.get_page("/v1", 2, "&block=3").await, after_stall);
    let actual = fixture.get_page("/by-reference/v1", 2, "&block=2").await;
    assert_eq!(actual, during_stall);
}

/// The migration gives the outputs of a history gap the position of the genesis outputs.
#[tokio::test]
async fn the_provisional_order_of_a_store_of_format_2_starts_at_the_genesis() {
    let (network, directory) = failed_scripts::unpack_node(include_bytes!(
        "../../../surge-node/tests/released/0.1.0.tar.zst"
    ));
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
    let order_path = directory.path().join("store/provisional-order");
    let fixture = Fixture::start_in_directory(network, ApiConfig::default(), directory).await;
    let get_heights = || {
        let order = surge_storage::OutputOrder::default();
        order.get_unordered_heights(&fixture.database, fixture.view.tip())
    };
    assert_eq!(get_heights().unwrap(), 0..68);
    let outputs = fixture.view.tip().ledger.iter_outputs();
    let counts = outputs
        .map(|(_, output)| output.address().to_string())
        .counts();
    let (address, _) = counts.into_iter().max_by_key(|(_, count)| *count).unwrap();
    let responses = PREFIXES.map(|prefix| {
        let path = format!("{prefix}/addresses/{address}/utxos?order=desc&count=1");
        fixture.begin_request(Method::GET, &path).send()
    });
    for response in futures_util::future::try_join_all(responses).await.unwrap() {
        assert_eq!(response.status(), 503);
        assert!(response.headers().contains_key("retry-after"));
        assert!(response.headers().contains_key("surge-unknown-order"));
    }
    std::fs::write(order_path, [0xff; 64]).unwrap();
    assert_eq!(get_heights().unwrap(), 0..68);
}

#[tokio::test]
async fn blockfrost_pages_that_start_during_a_backfill_form_one_list_across_a_restart() {
    let mut fixture = Fixture::start().await;
    let blocks = fixture.skip_payments();
    let early_first = fixture.try_get_page("/api/v0", 1, "").await;
    for block in &blocks {
        fixture.backfill_block(block).await;
    }
    let late_first = fixture.get_page("/api/v0", 1, "").await;
    let second = fixture.restart().await.get_page("/api/v0", 2, "").await;
    for first in early_first.into_iter().chain([late_first]) {
        let omitted_count = count_omitted([&first, &second], &blocks);
        assert_eq!(omitted_count, 0, "pages in two orders omit outputs");
    }
}

#[tokio::test]
async fn blockfrost_pages_of_two_nodes_form_one_list_for_a_client_that_listed_during_a_backfill() {
    let mut fixture = Fixture::start().await;
    let blocks = fixture.skip_payments();
    fixture.try_get_page("/api/v0", 1, "").await;
    for block in &blocks {
        fixture.backfill_block(block).await;
    }
    let other = Fixture::start_with_blocks(&blocks).await;
    let first = fixture.get_page("/api/v0", 1, "").await;
    let second = other.get_page("/api/v0", 2, "").await;
    let omitted_count = count_omitted([&first, &second], &blocks);
    assert_eq!(omitted_count, 0, "pages in two orders omit outputs");
}

#[tokio::test]
async fn pages_of_a_node_whose_backfill_has_stalled_form_one_list_with_the_chain_order() {
    let mut stalled = Fixture::start().await;
    let blocks = stalled.skip_payments();
    stalled.set_problems([Problem::BackfillStalled(1)]);
    let complete = Fixture::start_with_blocks(&blocks).await;
    let query = format!("&block={}", blocks[1].hash);
    let early_first = stalled.try_get_page("/v1", 1, &query).await;
    stalled.backfill_block(&blocks[0]).await;
    let late_first = stalled.get_page("/v1", 1, &query).await;
    let second = complete.get_page("/v1", 2, &query).await;
    for first in early_first.into_iter().chain([late_first]) {
        let omitted_count = count_omitted([&first, &second], &blocks);
        assert_eq!(omitted_count, 0, "pages in two orders omit outputs");
    }
}

/// A ready node serves every page in the default order during a backfill.
mod default_order {
    use super::*;

    async fn require_page(
        fixture: &Fixture,
        prefix: &str,
        page: usize,
        query: &str,
    ) -> Vec<OutputReference> {
        let references = fixture.try_get_page(prefix, page, query).await;
        references.expect("a page in the default order gets 503")
    }

    #[tokio::test]

    async fn default_pages_under_one_block_form_one_list_across_a_stalled_backfill_and_a_restart() {
        let mut fixture = Fixture::start().await;
        let blocks = fixture.skip_payments();
        fixture.set_problems([Problem::BackfillStalled(1)]);
        let query = format!("&block={}", fixture.view.tip().hash);
        let first = require_page(&fixture, "/v1", 1, "").await;
        for block in &blocks {
            fixture.backfill_block(block).await;
            let second = require_page(&fixture, "/v1", 2, &query).await;
            assert_eq!(count_omitted([&first, &second], &blocks), 0);
            fixture = fixture.restart().await;
            assert_eq!(require_page(&fixture, "/v1", 2, &query).await, second);
            assert_eq!(require_page(&fixture, "/v1", 1, &query).await, first);
        }
    }

    /// Mesh reads a 503 as an empty wallet.
    #[tokio::test]

    async fn default_pages_without_a_block_keep_the_order_of_their_first_page() {
        for prefix in ["/api/v0", "/pending/api/v0"] {
            let mut fixture = Fixture::start().await;
            let blocks = fixture.skip_payments();
            let first = require_page(&fixture, prefix, 1, "").await;
            for block in &blocks {
                fixture.backfill_block(block).await;
                fixture.include_transactions(&[]);
                let second = require_page(&fixture, prefix, 2, "").await;
                assert_eq!(count_omitted([&first, &second], &blocks), 0, "{prefix}");
            }
            // Another list of the same client starts, and the first one continues.
            let other_first = require_page(&fixture, prefix, 1, "").await;
            let second = require_page(&fixture, prefix, 2, "").await;
            for first in [&first, &other_first] {
                assert_eq!(count_omitted([first, &second], &blocks), 0, "{prefix}");
            }
            for (page, block) in [(1, &blocks[1]), (2, &blocks[0])] {
                let expected = Vec::from_iter(list_created(block).into_iter().rev());
                assert_eq!(require_page(&fixture, "/v1", page, "").await, expected);
            }
        }
    }

    #[tokio::test]

    async fn a_node_whose_backfill_has_stalled_serves_every_default_page() {
        let mut fixture = Fixture::start().await;
        let blocks = fixture.skip_payments();
        fixture.set_problems([Problem::BackfillStalled(1)]);
        for prefix in PREFIXES {
            let first = require_page(&fixture, prefix, 1, "").await;
            fixture.include_transactions(&[]);
            let second = require_page(&fixture, prefix, 2, "").await;
            assert_eq!(count_omitted([&first, &second], &blocks), 0, "{prefix}");
        }
    }

    #[tokio::test]

    async fn a_second_stall_changes_no_default_page_of_an_earlier_block() {
        let mut fixture = Fixture::start().await;
        let blocks = fixture.skip_payments();
        fixture.set_problems([Problem::BackfillStalled(1)]);
        let during_stall = require_page(&fixture, "/v1", 2, "&block=2").await;
        fixture.set_problems([]);
        fixture.backfill_block(&blocks[0]).await;
        fixture.include_transactions(&[]);
        let after_stall = require_page(&fixture, "/v1", 2, "&block=3").await;
        fixture.set_problems([Problem::BackfillStalled(2)]);
        assert_eq!(
            require_page(&fixture, "/v1", 2, "&block=3").await,
            after_stall
        );
        assert_eq!(
            require_page(&fixture, "/v1", 2, "&block=2").await,
            during_stall
        );
    }
}
