//! A transaction whose script failed never reads as a success.

use surge_ledger::{
    Address, Credential, Datum, ExUnits, Language, Output, RedeemerPointer, RedeemerTag, Script,
    TEST_NETWORK_ID, TransactionBuilder, WriteSetForm, WriteSetSegment, encode_write_set,
    hash_write_set,
};
use surge_plutus::Expression;
use surge_protocol::{BlockData, testing::create_snapshot_import};

use super::events::EventReader;
use super::feed::connect_feed;
use super::*;

const COLLATERAL_RETURN: u64 = 900_000_000;

impl Fixture {
    /// Confirms a block that locks an output under a failing script, and returns a spend of it.
    fn create_failed_spend(&mut self) -> Transaction {
        let bytes = Expression::create_error()
            .wrap_in_lambda()
            .to_script(Language::V3);
        let credential = Credential::Script(Script::from_plutus(Language::V3, &bytes).hash());
        let create_output = |address: &Address, coin, datum| {
            Output::with_script(address, &surge_ledger::Value::from_coin(coin), datum, None)
                .unwrap()
        };
        let address = Address::new(TEST_NETWORK_ID, credential, None);
        let locked = create_output(&address, 20_000_000, Some(Datum::Inline(&[7])));
        let builder = self.network.begin_payment(0).add_output(locked.clone());
        let lock = self.network.sign_transaction(builder);
        self.include_transactions(&[&lock]);
        self.confirm_blocks(1);
        let pointer = RedeemerPointer {
            tag: RedeemerTag::Spend,
            index: 0,
        };
        let units = ExUnits {
            memory: 100_000,
            steps: 200_000_000,
        };
        let returned = create_output(&self.network.wallet_address, COLLATERAL_RETURN, None);
        let builder = TransactionBuilder::new()
            .add_input(lock.id().get_output_reference(0), &locked)
            .add_plutus_script(Language::V3, &bytes)
            .set_redeemer(pointer, &[0], units)
            .add_collateral(self.network.funds[1].0)
            .set_collateral_return(returned)
            .forfeit_collateral();
        self.network.sign_transaction(builder)
    }

    async fn get_report(&self, transaction: &Transaction) -> Value {
        self.get_json(&format!("/v1/transactions/{}", transaction.id()))
            .await
    }
}

#[tokio::test]
async fn status_events_and_feed_report_a_failed_script_in_either_lane() {
    for is_endorsed in [true, false] {
        let mut fixture = Fixture::start().await;
        let failed = fixture.create_failed_spend();
        let [first, last] = [2, 3].map(|index| fixture.network.create_payment(index));
        let transactions = [first, failed.clone(), last.clone()];
        let (endorsed, carried) = transactions.split_at(1 + usize::from(is_endorsed));
        fixture.commit_transactions(endorsed, carried);
        let mut expected = json!({
            "id": failed.id(), "status": "failed", "final": false,
            "block_height": 3, "block_hash": fixture.view.tip().hash, "index": 1, "depth": 0,
        });
        assert_eq!(fixture.get_report(&failed).await, expected);
        fixture.confirm_blocks(2);
        expected["final"] = true.into();
        assert_eq!(fixture.get_report(&failed).await, expected);

        let request = fixture.begin_request(Method::GET, "/v1/events?from_height=3");
        let event = EventReader::send(request, "").await.read_event().await;
        assert_eq!(event["failed_transactions"], json!([failed.id()]));
        let address = &fixture.network.wallet_address;
        let query = format!("addresses={address}&from_height=3&confirmed=true");
        let event = connect_feed(&fixture, &query, "").await.read_event().await;
        let listed = &event["transactions"];
        assert_eq!(
            [0, 1, 2].map(|index| &listed[index]["status"]),
            ["confirmed", "failed", "confirmed"]
        );
        assert_eq!(
            listed[1]["outputs"],
            json!([{"index": 1, "address": address, "lovelace": COLLATERAL_RETURN, "assets": {}}])
        );

        fixture.prune_all_blocks().await;
        let path = format!("/api/v0/txs/{}/cbor", failed.id());
        assert_eq!(fixture.get_status_code(&path).await, 410);
        expected["depth"] = 1.into();
        assert_eq!(fixture.get_report(&failed).await, expected);
        assert_eq!(fixture.get_report(&last).await["status"], "confirmed");
    }
}

#[tokio::test]
async fn a_failed_script_is_known_from_a_write_set_and_from_a_backfilled_block() {
    let mut fixture = Fixture::start().await;
    let (failed, payment) = (
        fixture.create_failed_spend(),
        fixture.network.create_payment(2),
    );
    let iter_transactions = || [&*payment, &*failed].into_iter();
    let segment = WriteSetSegment {
        hash: hash_write_set(iter_transactions()),
        bytes: encode_write_set(iter_transactions(), WriteSetForm::Full).into(),
    };
    let (_, diff) = fixture
        .view
        .tip()
        .ledger
        .apply_write_set(&[segment])
        .unwrap();
    assert_eq!(Vec::from_iter(diff.iter_failed_indexes()), [1]);

    fixture.include_transactions(&[&payment, &failed]);
    let blocks = std::mem::take(&mut fixture.view.unconfirmed);
    let import = create_snapshot_import(&fixture.network.config, &fixture.view.confirmed, &blocks);
    fixture.view.confirmed = import.target.clone();
    let data = BlockData {
        height: 2,
        body: blocks[0].body.clone(),
        endorser_blocks: Vec::new(),
    };
    let records = [Record::SnapshotImport(import), Record::IndexSkipped(data)];
    for record in records {
        fixture.database.write(&[record]).unwrap();
    }
    fixture.publish_view();
    let report = fixture.get_report(&failed).await;
    assert_eq!(
        json!([report["status"], report["final"]]),
        json!(["failed", true])
    );
    assert_eq!(fixture.get_report(&payment).await["status"], "confirmed");
    let decoded: surge_node::api::types::TransactionReport =
        serde_json::from_value(report.clone()).unwrap();
    assert_eq!(json!(decoded), report);
}
