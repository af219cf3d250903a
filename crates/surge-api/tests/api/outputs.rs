use surge_api::types::UnspentOutput;
use surge_ledger::{Address, Credential, Output, OutputReference};

use super::*;

pub async fn list_outputs(
    fixture: &Fixture,
    owner: impl std::fmt::Display,
    query: &str,
) -> Vec<(OutputReference, bool)> {
    let page = fixture
        .get_json(&format!("/v1/addresses/{owner}/utxos?{query}"))
        .await;
    let page: Vec<UnspentOutput> = serde_json::from_value(page).unwrap();
    page.iter()
        .map(|output| {
            (
                output.transaction_id.get_output_reference(output.index),
                output.pending,
            )
        })
        .collect()
}

/// Checks the wallet's two newest outputs. `None` stands for the newest genesis output.
async fn check_newest_outputs(
    fixture: &Fixture,
    include_pending: bool,
    expected: [(Option<&Transaction>, bool); 2],
) {
    let genesis_reference = fixture.network.funds.last().unwrap().0;
    let expected = expected.map(|(transaction, is_pending)| {
        (
            transaction.map_or(genesis_reference, |transaction| {
                transaction.id().get_output_reference(0)
            }),
            is_pending,
        )
    });
    let query = format!("order=desc&count=2&pending={include_pending}");
    assert_eq!(
        list_outputs(fixture, &fixture.network.wallet_address, &query).await,
        expected
    );
}

#[tokio::test]
async fn pages_cover_the_address_in_chain_order_and_end_empty() {
    let mut fixture = Fixture::start().await;
    let payments: Vec<_> = (0..30)
        .map(|index| fixture.network.create_payment(index))
        .collect();
    for block_payments in payments.chunks(10) {
        fixture.include_transactions(&block_payments.iter().collect::<Vec<_>>());
    }
    fixture.confirm_blocks(2);
    let mut actual = Vec::new();
    for page in 1..=5 {
        actual.extend(
            list_outputs(
                &fixture,
                &fixture.network.wallet_address,
                &format!("count=1000&page={page}"),
            )
            .await,
        );
    }
    let expected = fixture.network.funds[30..]
        .iter()
        .map(|(reference, _)| *reference);
    let expected = expected.chain(
        payments
            .iter()
            .map(|payment| payment.id().get_output_reference(0)),
    );
    assert!(
        actual
            .into_iter()
            .map(|(reference, _)| reference)
            .eq(expected)
    );
    let path = format!(
        "/api/v0/addresses/{}/utxos?page=42",
        fixture.network.wallet_address
    );
    assert_eq!(fixture.get_json(&path).await, json!([]));
}

#[tokio::test]
async fn rollback_restores_a_spent_output_at_its_position() {
    let mut fixture = Fixture::start().await;
    let [first, second] = [0, 1].map(|index| fixture.network.create_payment(index));
    let child = fixture.network.create_child(&first);
    fixture.include_transactions(&[&first, &second]);
    fixture.include_transactions(&[&child]);
    check_newest_outputs(
        &fixture,
        false,
        [(Some(&child), false), (Some(&second), false)],
    )
    .await;
    fixture.view.unconfirmed.pop();
    fixture.include_transactions(&[]);
    check_newest_outputs(
        &fixture,
        false,
        [(Some(&second), false), (Some(&first), false)],
    )
    .await;
}

#[tokio::test]
async fn credential_covers_every_address_that_has_it() {
    let mut fixture = Fixture::start().await;
    let credential = Credential::Script(surge_crypto::Hash28([7; 28]));
    let addresses = [None, Some(credential), None].map(|stake| Address::new(0, credential, stake));
    let outputs = addresses
        .iter()
        .map(|address| Output::new(address, &surge_ledger::Value::from_coin(5_000_000)));
    let payment = fixture.network.sign_transaction(
        outputs.fold(fixture.network.begin_payment(0), |builder, output| {
            builder.add_output(output)
        }),
    );
    fixture.include_transactions(&[&payment]);
    let text =
        bech32::encode::<bech32::Bech32>(bech32::Hrp::parse("script").unwrap(), &[7; 28]).unwrap();
    let get_expected = |index| (payment.id().get_output_reference(index), false);
    assert_eq!(
        list_outputs(&fixture, text, "").await,
        [0, 1, 2].map(get_expected)
    );
    assert_eq!(
        list_outputs(&fixture, &addresses[0], "").await,
        [0, 2].map(get_expected)
    );
}

#[tokio::test]
async fn pending_outputs_follow_a_chain_of_submissions() {
    let mut fixture = Fixture::start().await;
    let parent = fixture.network.create_payment(0);
    let child = fixture.network.create_child(&parent);
    fixture.admit_transaction(&parent).await;
    fixture.admit_transaction(&child).await;
    check_newest_outputs(&fixture, true, [(Some(&child), true), (None, false)]).await;
    fixture.include_transactions(&[&parent]);
    check_newest_outputs(&fixture, true, [(Some(&child), true), (None, false)]).await;
    check_newest_outputs(&fixture, false, [(Some(&parent), false), (None, false)]).await;
    fixture.expire_transaction(&child);
    check_newest_outputs(&fixture, true, [(Some(&parent), false), (None, false)]).await;
}

#[tokio::test]
async fn pending_outputs_include_the_live_branch() {
    let fixture = Fixture::start().await;
    let payments = [fixture.network.create_payment(0)];
    let data = fixture.network.create_endorser_block(0, &payments);
    let [_, block] = fixture
        .network
        .commit_endorser_block(&fixture.view.confirmed, &data, &[]);
    let applied = block.endorser_blocks[0].clone();
    fixture.publish_branch(BranchView::new(
        &fixture.view.confirmed.ledger,
        vec![(applied.id, applied.eb)],
    ));
    check_newest_outputs(&fixture, true, [(Some(&payments[0]), true), (None, false)]).await;
    let oldest = list_outputs(
        &fixture,
        &fixture.network.wallet_address,
        "count=1&pending=true",
    )
    .await;
    assert_eq!(oldest, [(fixture.network.funds[1].0, false)]);
    assert_eq!(fixture.get_json("/v1/status").await["lane_active"], true);
}

#[tokio::test]
async fn rolled_back_transaction_has_pending_outputs_again() {
    let mut fixture = Fixture::start().await;
    let payment = fixture.network.create_payment(0);
    fixture.admit_transaction(&payment).await;
    fixture.include_transactions(&[&payment]);
    check_newest_outputs(&fixture, true, [(Some(&payment), false), (None, false)]).await;
    fixture.view.unconfirmed.clear();
    fixture.include_transactions(&[]);
    check_newest_outputs(&fixture, true, [(Some(&payment), true), (None, false)]).await;
}
