//! A transaction whose script failed never reads as a success.

use surge_core::{BlockData, testing::create_snapshot_import};
use surge_crypto::codec;
use surge_ledger::{
    Address, Credential, Datum, ExUnits, Language, Output, RedeemerPointer, RedeemerTag, Script,
    TEST_NETWORK_ID, TransactionBuilder, WriteSetForm, WriteSetSegment, encode_write_set,
    hash_write_set,
};
use surge_plutus::Expression;
use surge_storage::BlockRecord;

use super::events::EventReader;
use super::feed::connect_feed;
use super::*;

const COLLATERAL_RETURN: u64 = 900_000_000;

impl Fixture {
    /// Confirms a block that locks an output under a failing script, and returns a spend of it.
    pub fn create_failed_spend(&mut self) -> Transaction {
        self.create_failed_spend_with_return(|_, wallet_address| wallet_address)
    }

    /// `select_return` chooses the collateral return's address from the script's and the wallet's.
    fn create_failed_spend_with_return(
        &mut self,
        select_return: fn(Address, Address) -> Address,
    ) -> Transaction {
        let builder = self.begin_failed_spend(select_return);
        self.network.sign_transaction(builder)
    }

    pub fn begin_failed_spend(
        &mut self,
        select_return: fn(Address, Address) -> Address,
    ) -> TransactionBuilder {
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
        let return_address = select_return(address, self.network.wallet_address.clone());
        let returned = create_output(&return_address, COLLATERAL_RETURN, None);
        TransactionBuilder::new()
            .add_input(lock.id().get_output_reference(0), &locked)
            .add_plutus_script(Language::V3, &bytes)
            .set_redeemer(pointer, &[0], units)
            .add_collateral(self.network.funds[1].0)
            .set_collateral_return(returned)
            .forfeit_collateral()
    }

    pub async fn get_report(&self, transaction: &Transaction) -> Value {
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
        is_void: false,
        height: 2,
        body: blocks[0].body.clone(),
        endorser_blocks: Vec::new(),
    };
    let records = [
        Record::SnapshotImport(import),
        Record::IndexSnapshotBlock(data),
    ];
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
    let decoded: surge_api::types::TransactionReport =
        serde_json::from_value(report.clone()).unwrap();
    assert_eq!(json!(decoded), report);
}

/// Returns the network and the data directory of a pruned node of an earlier release.
pub fn unpack_released_node() -> (TestNetwork, tempfile::TempDir) {
    unpack_node(include_bytes!(
        "../../../surge-node/tests/released/2b63fc7.tar.zst"
    ))
}

pub fn unpack_node(archive: &[u8]) -> (TestNetwork, tempfile::TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let decoder = zstd::Decoder::new(archive).unwrap();
    tar::Archive::new(decoder).unpack(&directory).unwrap();
    let genesis =
        serde_json::from_slice(&std::fs::read(directory.path().join("genesis.json")).unwrap())
            .unwrap();
    let network =
        TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |default| *default = genesis);
    let data_directory = tempfile::tempdir().unwrap();
    std::fs::rename(directory.path().join("node-0/data"), &data_directory).unwrap();
    (network, data_directory)
}

#[tokio::test]
async fn a_failed_script_in_the_store_of_an_earlier_release_is_never_confirmed() {
    let (network, data_directory) = unpack_released_node();
    let fixture = Fixture::start_in_directory(network, ApiConfig::default(), data_directory).await;
    for (id, expected) in [
        // Retained scripts that succeeded and failed.
        (
            "3032a73fe258538edd5762d9f15468d0da239695e53a8a851c09aed272dcd376",
            "confirmed",
        ),
        (
            "a67e4432aeddbc098928759ce7b791a7315555a80468d545d419954f8cb59956",
            "failed",
        ),
        // The same in a pruned block, and a payment there. Each has one output.
        (
            "f2e74ffe896660f87dcdd12c3be9ac5b5747fa8cda82d6801a993d7c4623e49c",
            "confirmed",
        ),
        (
            "089d3a82116911fa3c15557344e3c43a0bd521d234e83ed9cfaf2db22444762e",
            "failed",
        ),
        (
            "429dc600ac92fafe2a9f4f36f4b37e926a128a629262ab1d4db3643d4f412af8",
            "confirmed",
        ),
    ] {
        let request = fixture.begin_request(Method::POST, "/v1/transactions/status");
        let (_, reports) = send_request(request.json(&json!({"ids": [id]}))).await;
        assert_eq!(reports[0]["status"], expected, "{id}");
    }
}

#[tokio::test]
async fn a_failed_script_has_only_collateral_inputs_and_is_no_run_of_its_script() {
    let mut fixture = Fixture::start().await;
    let failed = fixture.create_failed_spend_with_return(|script_address, _| script_address);
    fixture.include_transactions(&[&failed]);
    let hash = failed.decode_outputs()[0]
        .address()
        .payment_credential()
        .hash();
    let runs = fixture
        .get_json(&format!("/api/v0/scripts/{hash}/redeemers"))
        .await;
    let description = fixture
        .get_json(&format!("/api/v0/txs/{}/utxos", failed.id()))
        .await;
    let inputs = description["inputs"].as_array().unwrap().iter();
    let roles = Vec::from_iter(inputs.map(|input| &input["collateral"]));
    assert_eq!(json!([runs, roles]), json!([[], [true]]));
}

#[tokio::test]
async fn a_pruned_node_lists_the_runs_of_a_script_unless_one_of_them_is_pruned() {
    let mut fixture = Fixture::start().await;
    // `(lam _ (con unit ()))`, which always succeeds.
    let bytes = [0x45, 0x01, 0x01, 0x00, 0x24, 0x99];
    let hash = Script::from_plutus(Language::V3, &bytes).hash();
    let address = Address::new(TEST_NETWORK_ID, Credential::Script(hash), None);
    let locked = Output::new(&address, &surge_ledger::Value::from_coin(20_000_000));
    let builder = fixture.network.begin_payment(0).add_output(locked.clone());
    let lock = fixture.network.sign_transaction(builder);
    fixture.wait_for_history(&address, &[]).await;
    fixture.include_transactions(&[&lock]);
    fixture.prune_all_blocks().await;

    let pointer = RedeemerPointer {
        tag: RedeemerTag::Spend,
        index: 0,
    };
    let units = ExUnits {
        memory: 100_000,
        steps: 200_000_000,
    };
    let builder = TransactionBuilder::new()
        .add_input(lock.id().get_output_reference(0), &locked)
        .add_plutus_script(Language::V3, &bytes)
        .set_redeemer(pointer, &[0], units)
        .add_collateral(fixture.network.funds[1].0);
    let spend = fixture.network.sign_transaction(builder);
    fixture.include_transactions(&[&spend]);
    let path = format!("/api/v0/scripts/{hash}/redeemers");
    for order in ["asc", "desc"] {
        fixture
            .assert_history(&format!("{path}?order={order}"), &[&spend])
            .await;
    }
    fixture.prune_all_blocks().await;
    assert_eq!(fixture.get_status_code(&path).await, 410);
}

/// Commit 2b63fc7 confirmed and pruned this spend of a failing script. Its body has no output, so its
/// collateral return is output 0.
#[tokio::test]
async fn a_pruned_failed_script_without_outputs_is_never_confirmed() {
    let id = "9288145015fbed1ad483cbc2f74b7286248de01811dfb9742111f86c7442aac4";
    let archive =
        include_bytes!("../../../surge-node/tests/released/2b63fc7-failed-without-outputs.tar.zst");
    let (network, directory) = unpack_node(archive);
    let fixture = Fixture::start_in_directory(network, ApiConfig::default(), directory).await;
    let request = fixture.begin_request(Method::POST, "/v1/transactions/status");
    let (status_code, reports) = send_request(request.json(&json!({"ids": [id]}))).await;
    assert_eq!(status_code, 200);
    assert_ne!(
        reports[0]["status"], "confirmed",
        "a failed script is reported as confirmed"
    );
}

/// Also deletes the bodies, which pruning keeps for two epochs.
pub async fn prune_all_objects(fixture: &mut Fixture) {
    let content = BlockContent {
        min_slot: 2 * fixture.network.config.consensus.epoch_length_slots,
        ..Default::default()
    };
    fixture.adopt_block(fixture.network.extend_chain(fixture.view.tip(), content));
    fixture.prune_all_blocks().await;
}

/// Restarts with the block records that a release without the status `failed` wrote.
async fn restart_without_outcomes(fixture: Fixture) -> Fixture {
    fixture.database.close();
    {
        let path = fixture._directory.path().join("store/tables");
        let engine = fjall::Database::builder(path).open().unwrap();
        let chain = engine.keyspace("chain", Default::default).unwrap();
        for height in 1..=fixture.view.confirmed.height {
            let key = [&[0][..], &height.to_be_bytes()].concat();
            let mut record: BlockRecord =
                codec::decode(&chain.get(&key).unwrap().unwrap()).unwrap();
            record.failed_indexes = None;
            chain.insert(key, codec::encode(&record)).unwrap();
        }
    }
    Fixture::start_in_directory(fixture.network, ApiConfig::default(), fixture._directory).await
}

/// The collateral return of a body without outputs is output 0, like the only output of a payment.
#[tokio::test]
async fn failed_script_without_outputs_that_an_earlier_release_pruned_is_not_confirmed() {
    let mut fixture = Fixture::start().await;
    let builder = fixture.begin_failed_spend(|_, wallet_address| wallet_address);
    let built = builder.build_with_fee(20_000_000, &[&fixture.network.wallet_key]);
    let failed = surge_ledger::verify_transaction(&built.bytes).unwrap();
    fixture.include_transactions(&[&failed]);
    fixture.confirm_blocks(1);
    let block = fixture.view.confirmed.clone();
    let body = Object::Body(block.hash, block.body.clone());
    prune_all_objects(&mut fixture).await;
    assert_eq!(fixture.get_report(&failed).await["status"], "failed");
    let fixture = restart_without_outcomes(fixture).await;
    let ids = fixture.get_json("/v1/blocks/1/transactions").await;
    let path_with_two_outputs = format!("/v1/transactions/{}", ids[0].as_str().unwrap());
    assert_eq!(
        fixture.get_json(&path_with_two_outputs).await["status"],
        "confirmed"
    );
    let path = format!("/v1/transactions/{}", failed.id());
    assert_eq!(fixture.get_status_code(&path).await, 503);

    assert_eq!(*fixture.state.watch_damaged_heights().borrow(), 2);
    fixture.write_object(body);
    assert_eq!(fixture.get_report(&failed).await["status"], "failed");
}

#[tokio::test]
async fn a_pruned_payment_of_protocol_version_1_is_confirmed() {
    let (network, directory) = unpack_node(include_bytes!(
        "../../../surge-node/tests/released/0.1.0.tar.zst"
    ));
    {
        let engine = fjall::Database::builder(directory.path().join("store/tables"))
            .open()
            .unwrap();
        let objects = engine.keyspace("objects", Default::default).unwrap();
        // The key of an object starts with the header of a CBOR array.
        for entry in objects.prefix([0x82]) {
            objects.remove(entry.key().unwrap()).unwrap();
        }
    }
    let fixture = Fixture::start_in_directory(network, ApiConfig::default(), directory).await;
    let reader = fixture.database.read().unwrap();
    let heights = 1..=fixture.view.confirmed.height;
    let mut ids = heights.flat_map(|height| reader.get_transaction_ids(height).unwrap().unwrap());
    let id_with_one_output = ids.find(|id| {
        let reference = id.get_output_reference(1);
        fixture
            .view
            .confirmed
            .ledger
            .get_output(&reference)
            .is_none()
            && !reader.is_spent(&reference, 0).unwrap()
    });
    let path = format!("/v1/transactions/{}", id_with_one_output.unwrap());
    assert_eq!(fixture.get_json(&path).await["status"], "confirmed");
}

#[tokio::test]
async fn a_payment_stays_confirmed_after_the_deletion_of_a_body_that_an_earlier_release_kept() {
    let mut fixture = Fixture::start().await;
    let payment = fixture.network.create_payment(0);
    fixture.include_transactions(&[&payment]);
    fixture.include_transactions(&[]);
    fixture.confirm_blocks(2);
    fixture.database.prune_history(0).unwrap();
    let mut fixture = restart_without_outcomes(fixture).await;
    let path = format!("/v1/transactions/{}", payment.id());
    assert_eq!(fixture.get_json(&path).await["status"], "confirmed");

    prune_all_objects(&mut fixture).await;
    let reader = fixture.database.read().unwrap();
    let key = surge_core::ObjectKey::Body(reader.get_block(1).unwrap().unwrap().block.hash);
    assert!(reader.get_object(&key).unwrap().is_none());
    assert_eq!(fixture.get_json(&path).await["status"], "confirmed");
}

mod known_issues {
    use super::*;

    #[tokio::test]
    #[should_panic(expected = "a confirmed payment has no status")]
    async fn a_payment_whose_bytes_an_earlier_release_deleted_is_confirmed() {
        let mut fixture = Fixture::start().await;
        let payment = fixture.network.create_payment(0);
        fixture.include_transactions(&[&payment]);
        prune_all_objects(&mut fixture).await;
        let fixture = restart_without_outcomes(fixture).await;
        let path = format!("/v1/transactions/{}", payment.id());
        let status_code = fixture.get_status_code(&path).await;
        assert_eq!(status_code, 200, "a confirmed payment has no status");
    }
}
