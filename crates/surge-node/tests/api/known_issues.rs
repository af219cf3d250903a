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

/// Commit 2b63fc7 confirmed and pruned this spend of a failing script. Its body has no output, so its
/// collateral return is output 0.
#[tokio::test]
#[should_panic(expected = "a failed script is reported as confirmed")]
async fn a_pruned_failed_script_without_outputs_is_never_confirmed() {
    let id = "9288145015fbed1ad483cbc2f74b7286248de01811dfb9742111f86c7442aac4";
    let archive = include_bytes!("../released/2b63fc7-failed-without-outputs.tar.zst");
    let (network, directory) = failed_scripts::unpack_node(archive);
    let fixture = Fixture::start_in_directory(network, ApiConfig::default(), directory).await;
    let request = fixture.begin_request(Method::POST, "/v1/transactions/status");
    let (status_code, reports) = send_request(request.json(&json!({"ids": [id]}))).await;
    assert_eq!(status_code, 200);
    assert_ne!(
        reports[0]["status"], "confirmed",
        "a failed script is reported as confirmed"
    );
}
