//! The history index and the feed on a node that prunes.

use std::time::Duration;

use surge_core::{BlockData, testing::create_snapshot_import};

use super::feed::connect_feed;
use super::*;

const ADMIN_TOKEN: &str = "admin-0123456789abcdef";

impl Fixture {
    /// Confirms a much later block, and prunes until every block is pruned.
    pub async fn prune_all_blocks(&mut self) {
        let content = BlockContent {
            min_slot: self.view.tip().slot + 10_000,
            ..Default::default()
        };
        self.adopt_block(self.network.extend_chain(self.view.tip(), content));
        self.confirm_blocks(self.view.unconfirmed.len());
        let prune_blocks = async {
            while self.database.read().unwrap().get_pruned_height().unwrap()
                < self.view.confirmed.height
            {
                self.database.prune_history(0).unwrap();
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), prune_blocks)
            .await
            .unwrap();
    }
}

#[tokio::test]
async fn the_history_survives_pruning_and_a_backup() {
    let config = toml::from_str(&format!("admin_token = '{ADMIN_TOKEN}'")).unwrap();
    let mut fixture = Fixture::start_with_config(config).await;
    let (mint, _, address) = fixture.create_mint(0, 10);
    let path = format!("/api/v0/addresses/{address}/transactions");
    fixture.assert_history(&path, &[]).await;
    // The runtime has one thread, so the indexer sees no new block before the first pruning.
    fixture.commit_transactions(std::slice::from_ref(&mint), &[]);
    fixture.prune_all_blocks().await;
    fixture.assert_history(&path, &[&mint]).await;

    let request = fixture.begin_request(Method::GET, "/v1/admin/backup");
    let response = request.bearer_auth(ADMIN_TOKEN).send().await.unwrap();
    let (backup, directory) = (
        response.bytes().await.unwrap(),
        tempfile::tempdir().unwrap(),
    );
    surge_storage::restore_backup(&backup[..], directory.path(), &fixture.network.config).unwrap();
    let restored =
        Fixture::start_in_directory(fixture.network, ApiConfig::default(), directory).await;
    restored.assert_history(&path, &[&mint]).await;
}

#[tokio::test]
async fn a_feed_resumes_after_pruning_unless_it_missed_a_pruned_match() {
    let mut fixture = Fixture::start().await;
    let (mint, _, address) = fixture.create_mint(0, 10);
    let query = format!("addresses={address}&confirmed=true");
    let mut live = connect_feed(&fixture, &query, "").await;
    let first_id = live.last_id.clone();
    fixture.include_transactions(&[&fixture.network.create_payment(1)]);
    fixture.prune_all_blocks().await;
    while !live.last_id.starts_with("2-2-") {
        assert_eq!(live.read_message().await, None);
    }

    fixture.include_transactions(&[&mint]);
    fixture.confirm_blocks(1);
    for (suffix, last_id) in [
        ("", &*first_id),
        ("", &live.last_id),
        ("&from_height=1", ""),
    ] {
        let mut resumed = connect_feed(&fixture, &format!("{query}{suffix}"), last_id).await;
        assert_eq!(
            resumed.read_event().await["transactions"][0]["id"],
            json!(mint.id())
        );
    }
    fixture.prune_all_blocks().await;
    assert_eq!(
        fixture
            .get_status_code(&format!("/v1/feed?{query}&from_height=1"))
            .await,
        410
    );
}

#[tokio::test]
async fn a_feed_resumes_after_a_pruned_match_that_its_client_has_received() {
    let mut fixture = Fixture::start().await;
    let (mint, _, address) = fixture.create_mint(0, 10);
    let query = format!("addresses={address}");
    let mut live = connect_feed(&fixture, &query, "").await;
    fixture.include_transactions(&[&mint]);
    live.expect_events(&[("block", 1)]).await;
    fixture.prune_all_blocks().await;
    let request = fixture.begin_request(Method::GET, &format!("/v1/feed?{query}&confirmed=true"));
    assert_eq!(
        send_request(request.header("Last-Event-ID", &live.last_id))
            .await
            .0,
        410
    );
    let mut resumed = connect_feed(&fixture, &query, &live.last_id).await;
    resumed.expect_events(&[("confirmation", 1)]).await;
}

#[tokio::test]
async fn an_output_of_a_pruned_transaction_is_known_until_its_spender_is_pruned() {
    let mut fixture = Fixture::start().await;
    let (mint, _, address) = fixture.create_mint(0, 10);
    fixture.get_json("/api/v0/epochs/latest").await;
    fixture.include_transactions(&[&mint]);
    fixture.prune_all_blocks().await;
    let path = format!(
        "/api/v0/scripts/datum/{}/cbor",
        surge_ledger::Datum::Inline(&[7]).hash()
    );
    let datum = send_request(fixture.begin_request(Method::GET, &path))
        .await
        .1;

    let burn = fixture.create_burn(&mint);
    let path = format!("/api/v0/txs/{}/utxos", burn.id());
    fixture.include_transactions(&[&burn]);
    fixture.include_transactions(&[]);
    let expected = fixture.get_json(&path).await;
    assert_eq!(expected["inputs"][0]["address"], json!(address));
    assert_eq!(datum, json!({"cbor": "07"}));
    fixture.confirm_blocks(2);
    assert_eq!(fixture.get_json(&path).await, expected);
    fixture.database.prune_history(2).unwrap();
    assert_eq!(fixture.get_json(&path).await, expected);

    fixture.prune_all_blocks().await;
    assert_eq!(fixture.get_status_code(&path).await, 410);
    fixture.database.prune_history(0).unwrap();
    let reference = mint.id().get_output_reference(0);
    assert!(
        fixture
            .database
            .find_spent_output(&reference, 0)
            .unwrap()
            .is_none()
    );
}

#[tokio::test]
async fn a_pruned_node_describes_a_retained_block_that_a_snapshot_skipped() {
    let mut fixture = Fixture::start().await;
    let parent = fixture.network.create_payment(0);
    let child = fixture.network.create_child(&parent);
    fixture.include_transactions(&[&parent]);
    fixture.prune_all_blocks().await;

    fixture.include_transactions(&[&child]);
    let blocks = std::mem::take(&mut fixture.view.unconfirmed);
    let import = create_snapshot_import(&fixture.network.config, &fixture.view.confirmed, &blocks);
    fixture.view.confirmed = import.target.clone();
    let data = BlockData {
        is_void: false,
        height: blocks[0].height,
        body: blocks[0].body.clone(),
        endorser_blocks: Vec::new(),
    };
    for record in [
        Record::SnapshotImport(import),
        Record::IndexSnapshotBlock(data),
    ] {
        fixture.database.write(&[record]).unwrap();
    }
    fixture.publish_view();
    let path = format!("/api/v0/txs/{}", child.id());
    assert_eq!(fixture.get_status_code(&format!("{path}/cbor")).await, 200);
    let status_code = fixture.get_status_code(&format!("{path}/utxos")).await;
    assert_eq!(
        status_code, 200,
        "status code of a retained transaction is {status_code}"
    );

    fixture.database.prune_history(1).unwrap();
    fixture.database.sync().unwrap();
    fixture
        .restart()
        .await
        .get_json(&format!("{path}/utxos"))
        .await;
}

#[tokio::test]
async fn a_restart_keeps_the_spent_outputs_of_the_newest_confirmed_block() {
    let mut fixture = Fixture::start().await;
    let parent = fixture.network.create_payment(0);
    let child = fixture.network.create_child(&parent);
    fixture.include_transactions(&[&parent]);
    fixture.prune_all_blocks().await;
    fixture.include_transactions(&[&child]);
    fixture.confirm_blocks(1);
    fixture.database.sync().unwrap();
    let path = format!("/api/v0/txs/{}/utxos", child.id());
    let status = fixture.restart().await.get_status_code(&path).await;
    assert_ne!(status, 410, "the input of a retained transaction is pruned");
}

#[tokio::test]
async fn a_pruned_node_serves_the_datum_of_every_stored_output() {
    let mut fixture = Fixture::start().await;
    let [(unspent, _, address), (spent, ..)] = [0, 1].map(|index| fixture.create_mint(index, 10));
    fixture.wait_for_history(&address, &[]).await;
    fixture.include_transactions(&[&unspent, &spent]);
    fixture.prune_all_blocks().await;
    fixture.include_transactions(&[&fixture.create_burn(&spent)]);
    fixture.confirm_blocks(1);
    let hash = surge_ledger::Datum::Inline(&[7]).hash();
    let path = format!("/api/v0/scripts/datum/{hash}/cbor");
    let status_with_retained_spender = fixture.get_status_code(&path).await;
    fixture.prune_all_blocks().await;
    let status_codes = [
        status_with_retained_spender,
        fixture.get_status_code(&path).await,
    ];
    assert_eq!(
        status_codes,
        [200, 200],
        "status codes of a stored datum are {status_codes:?}"
    );
}

#[tokio::test]
async fn a_pruned_node_serves_the_datum_of_an_output_that_a_retained_block_spends() {
    let mut fixture = Fixture::start().await;
    let (mint, _, address) = fixture.create_mint(0, 10);
    fixture.wait_for_history(&address, &[]).await;
    fixture.include_transactions(&[&mint]);
    fixture.prune_all_blocks().await;
    fixture.include_transactions(&[&fixture.create_burn(&mint)]);
    fixture.confirm_blocks(1);
    let hash = surge_ledger::Datum::Inline(&[7]).hash();
    let path = format!("/api/v0/scripts/datum/{hash}/cbor");
    assert_eq!(fixture.get_json(&path).await, json!({"cbor": "07"}));
}

#[tokio::test]
async fn a_crash_keeps_the_spent_outputs_of_the_newest_confirmed_block() {
    let mut fixture = Fixture::start_with_admin_token().await;
    let parent = fixture.network.create_payment(0);
    let child = fixture.network.create_child(&parent);
    fixture.include_transactions(&[&parent]);
    fixture.prune_all_blocks().await;
    fixture.include_transactions(&[&child]);
    fixture.confirm_blocks(1);
    // A backup has what a crash leaves on disk.
    let directory = fixture.copy_data_directory().await;
    let fixture =
        Fixture::start_in_directory(fixture.network, ApiConfig::default(), directory).await;
    let status = fixture
        .get_status_code(&format!("/api/v0/txs/{}/utxos", child.id()))
        .await;
    assert_ne!(status, 410, "the input of a retained transaction is pruned");
}

#[tokio::test]
async fn a_pruned_node_keeps_an_output_that_one_snapshot_created_and_spent() {
    let mut fixture = Fixture::start().await;
    fixture.database.prune_history(1).unwrap();
    let parent = fixture.network.create_payment(0);
    let child = fixture.network.create_child(&parent);
    fixture.include_transactions(&[&parent]);
    fixture.include_transactions(&[&child]);
    let blocks = std::mem::take(&mut fixture.view.unconfirmed);
    let import = create_snapshot_import(&fixture.network.config, &fixture.view.confirmed, &blocks);
    fixture.view.confirmed = import.target.clone();
    fixture
        .database
        .write(&[Record::SnapshotImport(import)])
        .unwrap();
    for block in blocks {
        let data = BlockData {
            is_void: false,
            height: block.height,
            body: block.body.clone(),
            endorser_blocks: Vec::new(),
        };
        fixture
            .database
            .write(&[Record::IndexSnapshotBlock(data)])
            .unwrap();
    }
    fixture.publish_view();
    fixture.database.prune_history(1).unwrap();
    let status = fixture
        .get_status_code(&format!("/api/v0/txs/{}/utxos", child.id()))
        .await;
    assert_ne!(status, 410, "the input of a retained transaction is pruned");

    fixture.include_transactions(&[]);
    fixture.confirm_blocks(1);
    fixture.database.prune_history(1).unwrap();
    assert_eq!(
        fixture
            .database
            .read()
            .unwrap()
            .get_pruned_height()
            .unwrap(),
        2
    );
}

#[tokio::test]
async fn a_crash_keeps_the_spent_outputs_of_more_blocks_than_one_run_takes() {
    let mut fixture = Fixture::start_with_admin_token().await;
    let parent = fixture.network.create_payment(0);
    let child = fixture.network.create_child(&parent);
    let grandchild = fixture.network.create_child(&child);
    fixture.include_transactions(&[&parent]);
    fixture.prune_all_blocks().await;
    fixture.include_transactions(&[&child]);
    fixture.include_transactions(&[&grandchild]);
    (0..38).for_each(|_| fixture.include_transactions(&[]));
    for _ in 0..40 {
        fixture.confirm_blocks(1);
        fixture.database.sync().unwrap();
    }
    let paths = [&child, &grandchild].map(|spender| format!("/api/v0/txs/{}/utxos", spender.id()));
    let expected = [
        fixture.get_json(&paths[0]).await,
        fixture.get_json(&paths[1]).await,
    ];
    let directory = fixture.copy_data_directory().await;
    let fixture =
        Fixture::start_in_directory(fixture.network, ApiConfig::default(), directory).await;
    assert_eq!(fixture.get_json(&paths[0]).await, expected[0]);
    fixture.database.prune_history(39).unwrap();
    assert_eq!(fixture.get_status_code(&paths[0]).await, 410);
    assert_eq!(fixture.get_json(&paths[1]).await, expected[1]);
}

#[tokio::test]
async fn a_crash_after_a_snapshot_import_keeps_the_outputs_that_its_blocks_spent() {
    let mut fixture = Fixture::start_with_admin_token().await;
    let parent = fixture.network.create_payment(0);
    let child = fixture.network.create_child(&parent);
    fixture.include_transactions(&[&parent]);
    fixture.prune_all_blocks().await;
    fixture.include_transactions(&[&child]);
    let blocks = fixture.skip_unconfirmed_blocks();
    let directory = fixture.copy_data_directory().await;
    let fixture =
        Fixture::start_in_directory(fixture.network, ApiConfig::default(), directory).await;
    fixture.backfill_block(&blocks[0]).await;
    let description = fixture
        .get_json(&format!("/api/v0/txs/{}/utxos", child.id()))
        .await;
    assert_eq!(description["inputs"][0]["tx_hash"], json!(parent.id()));
}
