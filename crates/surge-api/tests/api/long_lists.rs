//! Lists that are long enough to be cached stay right when the chain changes.

use surge_ledger::AssetId;

use super::*;

#[tokio::test]
async fn deep_pages_of_a_history_follow_a_rollback() {
    let mut fixture = Fixture::start().await;
    let payments = Vec::from_iter((0..700).map(|index| fixture.network.create_payment(index)));
    let path = format!(
        "/api/v0/addresses/{}/transactions",
        fixture.network.wallet_address
    );
    fixture.commit_transactions(&payments[..300], &[]);
    fixture.confirm_blocks(2);
    for unconfirmed in [&payments[300..], &payments[450..]] {
        fixture.view.unconfirmed.clear();
        fixture.commit_transactions(unconfirmed, &[]);
        let mut expected = Vec::from_iter(payments[..300].iter().chain(unconfirmed));
        for order in ["asc", "desc"] {
            for (index, page) in expected.chunks(100).enumerate().rev() {
                let path = format!("{path}?order={order}&page={}", index + 1);
                fixture.assert_history(&path, page).await;
            }
            expected.reverse();
        }
    }
}

#[tokio::test]
async fn the_supplies_of_a_policy_follow_new_blocks_and_a_rollback() {
    let mut fixture = Fixture::start().await;
    let policy = fixture.create_policy();
    let create_mint = |fixture: &Fixture, fund_index, asset_count: u16| {
        let builder = fixture
            .network
            .begin_payment(fund_index)
            .add_script(policy.clone());
        fixture
            .network
            .sign_transaction((0..asset_count).fold(builder, |builder, index| {
                let (policy, name) = (policy.hash(), index.to_be_bytes().into());
                builder.mint_asset(AssetId { policy, name }, 1)
            }))
    };
    let path = format!("/api/v0/assets/policy/{}?count=3", policy.hash());
    for (index, (kept_count, asset_count, expected)) in [
        (0, 300, ["1", "1", "1"]),
        (1, 2, ["2", "2", "1"]),
        (1, 1, ["2", "1", "1"]),
    ]
    .into_iter()
    .enumerate()
    {
        fixture.view.unconfirmed.truncate(kept_count);
        fixture.include_transactions(&[&create_mint(&fixture, index, asset_count)]);
        assert_eq!(fixture.get_column(&path, "quantity").await, json!(expected));
    }
}
