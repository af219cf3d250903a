//! `surge verify` and `surge wait` with a proof, on a devnet.

use std::fs;

use serde_json::Value;

use crate::devnet::start_devnet;
use crate::support::Workspace;

#[test]
fn proof_of_a_payment_is_verified_offline_and_an_altered_one_is_not() {
    let workspace = Workspace::new();
    let (devnet, nodes) = start_devnet(
        &workspace,
        "--nodes 1 --confirmation-depth 1 --checkpoint-round-ms 1000",
    );
    let node = format!("--api-url {}", nodes[0]["api_url"].as_str().unwrap());
    let faucet = &workspace.read_json("net/devnet.json")["faucet"]["address"];
    let payment = format!("--to {} --lovelace 5000000", faucet.as_str().unwrap());
    let output = workspace.run(
        &format!("pay --payment-key net/faucet.skey {payment} --until pending {node}"),
        0,
    );
    let (id, other_id) = (output.lines().last().unwrap(), "00".repeat(32));
    let genesis = "--genesis net/genesis.json";
    let report = workspace.run(
        &format!("wait {id} {genesis} --save-anchor saved.json {node}"),
        0,
    );
    let report: Value = serde_json::from_str(&report).unwrap();
    assert_eq!(
        (&report["id"], &report["status"]),
        (&id.into(), &"confirmed".into())
    );
    workspace.run(
        &format!("wait {other_id} {genesis} --timeout-s 0 {node}"),
        3,
    );
    for (subject, name) in [
        (&*format!("proof {id}"), "proof.json"),
        ("anchor", "anchor.json"),
    ] {
        let output = workspace
            .create_command(&format!("query {subject} {node}"))
            .output();
        fs::write(workspace.get_path(name), output.unwrap().stdout).unwrap();
    }
    drop(devnet);

    assert_eq!(
        workspace.read_json("anchor.json"),
        workspace.read_json("saved.json")
    );
    let anchor_id = report["anchor"]["id"].as_str().unwrap();
    for trust in [genesis, "--anchor anchor.json"] {
        let output = workspace.run(
            &format!("verify proof.json {trust} --transaction-id {id}"),
            0,
        );
        assert!(output.contains(anchor_id), "{output}");
    }
    let mut altered = workspace.read_json("proof.json");
    altered["transaction_id"] = other_id.clone().into();
    fs::write(workspace.get_path("altered.json"), altered.to_string()).unwrap();
    for (arguments, expected_message) in [
        (
            format!("altered.json {genesis}"),
            "does not contain transaction",
        ),
        (
            format!("proof.json {genesis} --transaction-id {other_id}"),
            "the proof is of transaction",
        ),
        ("proof.json".to_owned(), "expected --anchor or --genesis"),
        (
            "anchor.json --anchor anchor.json".to_owned(),
            "unknown field",
        ),
    ] {
        let output = workspace.run(&format!("verify {arguments}"), 2);
        assert!(output.contains(expected_message), "{output}");
    }
}
