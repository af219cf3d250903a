//! Expected failures: each test asserts the correct behaviour for a bug of `docs/known-issues.md`.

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
async fn a_node_keeps_the_spent_outputs_of_a_block_that_it_confirmed_without_storing_them() {
    let mut fixture = Fixture::start().await;
    let parent = fixture.network.create_payment(0);
    let child = fixture.network.create_child(&parent);
    fixture.include_transactions(&[&parent]);
    fixture.include_transactions(&[&child]);
    fixture.confirm_blocks(2);
    fixture.database.prune_history(1).unwrap();
    let path = format!("/api/v0/txs/{}/utxos", child.id());
    let status = fixture.get_status_code(&path).await;
    assert_ne!(status, 410, "the input of a retained transaction is pruned");
}
