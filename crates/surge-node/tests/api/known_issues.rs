//! Expected failures: each test asserts the correct behaviour for a known issue of the README.

use surge_protocol::{BlockData, testing::create_snapshot_import};

use super::*;

#[tokio::test]
#[should_panic(expected = "status code of a retained transaction is 410")]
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
}

#[tokio::test]
#[should_panic(expected = "pages of two nodes omit outputs")]
async fn pages_of_two_nodes_under_one_block_form_one_list_during_a_backfill() {
    let (mut backfilling, mut complete) = (Fixture::start().await, Fixture::start().await);
    let blocks = backfilling.skip_payments();
    blocks.iter().for_each(|block| {
        complete.adopt_block(
            complete.network.extend_chain(
                complete.view.tip(),
                BlockContent {
                    transactions: (block.body.transactions().iter())
                        .map(|bytes| surge_ledger::verify_transaction(bytes).unwrap())
                        .collect(),
                    ..Default::default()
                },
            ),
        )
    });
    let query = format!("&block={}", blocks[1].hash);
    let first = backfilling.get_page("/v1", 1, &query).await;
    let second = complete.get_page("/v1", 2, &query).await;
    let omitted_count = paging::count_omitted([&first, &second], &blocks);
    assert_eq!(omitted_count, 0, "pages of two nodes omit outputs");
}

#[tokio::test]
#[should_panic(expected = "the input of a retained transaction is pruned")]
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
#[should_panic(expected = "the history omits a confirmed transaction")]
async fn pruned_blocks_of_another_chain_are_detected_in_an_index_without_hashes() {
    let mut fixture = Fixture::start_with_admin_token().await;
    let (mint, _, address) = fixture.create_mint(0, 10);
    fixture.include_transactions(&[&mint]);
    fixture.prune_all_blocks().await;
    let fixture = fixture.restart_with_foreign_index().await;
    let path = format!("/api/v0/addresses/{address}/transactions");
    let wait_for_index = async { while fixture.get_status_code(&path).await == 503 {} };
    tokio::time::timeout(std::time::Duration::from_secs(60), wait_for_index)
        .await
        .unwrap();
    let response = send_request(fixture.begin_request(Method::GET, &path)).await;
    assert_ne!(
        response,
        (200, json!([])),
        "the history omits a confirmed transaction"
    );
}

#[tokio::test]
#[should_panic(expected = "the history below the wrong block is gone")]
async fn a_wrong_pruned_block_in_an_index_without_hashes_keeps_the_history_below_it() {
    let mut fixture = Fixture::start().await;
    fixture.include_transactions(&[]);
    fixture.include_transactions(&[&fixture.network.create_payment(0)]);
    fixture.prune_all_blocks().await;
    fixture.database.sync().unwrap();
    fixture.database.close();
    let index = surge_storage::HistoryIndex::open(&fixture.database.get_history_path()).unwrap();
    index.set_base(0, std::iter::empty()).unwrap();
    for _ in 0..fixture.view.confirmed.height {
        index.append_block(&Default::default()).unwrap();
    }
    drop(index);
    let fixture = fixture.restart().await;
    let path = format!(
        "/api/v0/addresses/{}/transactions?to=1",
        fixture.network.wallet_address
    );
    let wait_for_index = async { while fixture.get_status_code(&path).await == 503 {} };
    tokio::time::timeout(std::time::Duration::from_secs(60), wait_for_index)
        .await
        .unwrap();
    assert_ne!(
        fixture.get_status_code(&path).await,
        410,
        "the history below the wrong block is gone"
    );
}

#[tokio::test]
#[should_panic(expected = "pages without a block omit outputs")]
async fn v1_pages_without_a_block_form_one_list_across_the_end_of_a_backfill() {
    let mut fixture = Fixture::start().await;
    let blocks = fixture.skip_payments();
    let first = fixture.get_page("/v1", 1, "").await;
    for block in &blocks {
        fixture.backfill_block(block).await;
        fixture.include_transactions(&[]);
    }
    let second = fixture.get_page("/v1", 2, "").await;
    let omitted_count = paging::count_omitted([&first, &second], &blocks);
    assert_eq!(omitted_count, 0, "pages without a block omit outputs");
}

#[tokio::test]
#[should_panic(expected = "status codes of a stored datum are [410, 410]")]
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
#[should_panic(expected = "the metadata of a pruned mint is absent")]
async fn an_asset_has_the_metadata_of_a_mint_that_an_earlier_release_pruned() {
    let mut fixture = Fixture::start_with_admin_token().await;
    let (plain, asset, address) = fixture.create_mint(0, 10);
    fixture.wait_for_history(&address, &[]).await;
    fixture.include_transactions(&[&fixture.create_named_mint(1, &asset, "old")]);
    fixture.prune_all_blocks().await;
    let mut fixture = fixture.restart_with_legacy_index().await;
    fixture.include_transactions(&[&plain]);
    fixture.wait_for_history(&address, &[&plain]).await;
    let description = fixture.get_json(&format!("/api/v0/assets/{asset}")).await;
    assert_eq!(
        description["onchain_metadata"],
        json!({"name": "old"}),
        "the metadata of a pruned mint is absent"
    );
}
