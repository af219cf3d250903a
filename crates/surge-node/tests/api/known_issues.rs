//! Expected failures: each test asserts the correct behaviour for a known issue of the README.

use surge_protocol::{BlockData, testing::create_snapshot_import};

use super::*;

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

#[tokio::test]
#[should_panic(expected = "the input of a retained transaction is pruned")]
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
#[should_panic(expected = "the input of a retained transaction is pruned")]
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
}
