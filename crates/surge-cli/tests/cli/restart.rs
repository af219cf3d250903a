//! The runbook's restart of a chain, with its commands as printed.

use std::{fs, path::Path, process::Command};

use rustix::process::Signal;
use serde_json::Value;
use surge_consensus::{testing::TestNetwork, *};
use surge_crypto::Hash32;
use surge_node::{NodeConfig, SigningRecordFile};
use surge_protocol::finality::SigningRecord;
use surge_runtime::clock::get_unix_time_s;

use crate::{
    devnet::{get_json, start_devnet},
    support::{Process, Workspace, wait_until},
};

const RUNBOOK: &str = include_str!("../../../../docs/operating.md");
const ADMIN_TOKEN: &str = "a-token-for-the-backup";
/// Leaves time for the signatures on a busy host.
const START_DELAY_S: u64 = 20;

struct Network {
    workspace: Workspace,
    nodes: Vec<Value>,
}

impl Network {
    /// Returns a devnet that is stopped, and whose nodes have an admin token.
    fn create(node_count: usize) -> Self {
        let workspace = Workspace::new();
        let options = format!("--nodes {node_count} --confirmation-depth 1 --min-gap-slots 8");
        let (devnet, nodes) = start_devnet(&workspace, &options);
        assert!(devnet.stop(Signal::TERM).success());
        for index in 0..node_count {
            let name = format!("net/node-{index}/config.toml");
            let text = fs::read_to_string(workspace.get_path(&name)).unwrap();
            let table = format!("[api]\nadmin_token = '{ADMIN_TOKEN}'\n");
            workspace.write_file(&name, &text.replace("[api]\n", &table));
        }
        Self { workspace, nodes }
    }

    fn get_path(&self, index: usize, name: &str) -> std::path::PathBuf {
        self.workspace.get_path(&format!("net/node-{index}/{name}"))
    }

    fn get_url(&self, index: usize) -> &str {
        self.nodes[index]["api_url"].as_str().unwrap()
    }

    fn get_status(&self, index: usize) -> Value {
        get_json(&self.nodes[index], "/v1/status")
    }

    fn start_node(&self, index: usize) -> Process {
        let process =
            (self.workspace).spawn(&format!("node --config net/node-{index}/config.toml"));
        wait_until("the node has started", || !self.get_status(index).is_null());
        process
    }

    fn wait_for_sync(&self, index: usize) {
        wait_until("the node is synced", || {
            self.get_status(index)["synced"] == true
        });
    }

    /// Runs the runbook's line that starts with `prefix` in the directory of node `index`.
    #[track_caller]
    fn run_runbook_line(&self, index: usize, prefix: &str, expected_code: i32) -> String {
        let line = RUNBOOK.lines().find(|line| line.starts_with(prefix));
        let binary_directory = Path::new(env!("CARGO_BIN_EXE_surge")).parent().unwrap();
        let output = Command::new("/bin/sh")
            .args(["-c", line.unwrap()])
            .current_dir(self.get_path(index, ""))
            .env("PATH", binary_directory)
            .env("POOL", format!("pool-{index}"))
            .env("START", (get_unix_time_s() + START_DELAY_S).to_string())
            .output()
            .unwrap();
        let text = String::from_utf8([output.stderr, output.stdout].concat()).unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{text}");
        text
    }

    /// Runs `surge restart` with the configuration of node `index`, and returns its error.
    #[track_caller]
    fn run_failing_command(&self, index: usize, arguments: &str) -> String {
        let arguments = arguments.replace("DIR", &format!("net/node-{index}"));
        let config = format!("--config net/node-{index}/config.toml");
        (self.workspace).run(&format!("restart {arguments} {config}"), 2)
    }

    fn copy_file(&self, name: &str, source: usize, destinations: impl IntoIterator<Item = usize>) {
        for index in destinations {
            fs::copy(self.get_path(source, name), self.get_path(index, name)).unwrap();
        }
    }

    fn delete_signing_record(&self, index: usize) {
        let paths = fs::read_dir(self.get_path(index, "")).unwrap();
        let mut paths = paths.map(|entry| entry.unwrap().path());
        let path = paths.find(|path| path.extension().is_some_and(|end| end == "signing-record"));
        fs::remove_file(path.unwrap()).unwrap();
    }

    /// Confirms a payment through node 0, and returns its route.
    fn confirm_payment(&self, lovelace: u64) -> String {
        let address = &self.workspace.read_json("net/devnet.json")["faucet"]["address"];
        let arguments = format!(
            "pay --payment-key net/faucet.skey --to {} --lovelace {lovelace} --until confirmed --api-url {}",
            address.as_str().unwrap(),
            self.get_url(0)
        );
        let output = self.workspace.run(&arguments, 0);
        format!("/v1/transactions/{}", output.lines().last().unwrap())
    }

    #[tokio::main(flavor = "current_thread")]
    async fn send_request(&self, index: usize, path: &str, header: (&str, &str)) -> (u16, Vec<u8>) {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = client.get(format!("{}{path}", self.get_url(index)));
        let mut response = request.header(header.0, header.1).send().await.unwrap();
        let (code, mut body) = (response.status().as_u16(), Vec::new());
        while let Some(chunk) = response.chunk().await.unwrap() {
            body.extend(chunk);
            if path.starts_with("/v1/events") {
                break;
            }
        }
        (code, body)
    }

    fn resume_events(&self, index: usize, block: &Value) -> (u16, String) {
        let (height, hash) = (&block["height"], block["hash"].as_str().unwrap());
        let header = ("Last-Event-ID", &*format!("{height}-{height}-{hash}"));
        let (code, body) = self.send_request(index, "/v1/events", header);
        (code, String::from_utf8(body).unwrap())
    }
}

/// Of five equal pools, 0 to 2 lose their disks, and 2 its signing record too. Pool 3 still has the
/// lost blocks, and pool 4 joins later with only its keys.
#[test]
fn runbook_restarts_the_chain_from_a_backup_and_every_node_replays_it() {
    let network = Network::create(5);
    let processes = Vec::from_iter((0..5).map(|index| network.start_node(index)));
    network.wait_for_sync(0);
    let kept_route = network.confirm_payment(5_000_000);
    let kept_block = network.get_status(0)["confirmed"].clone();
    let authorization = ("Authorization", &*format!("Bearer {ADMIN_TOKEN}"));
    let (code, backup) = network.send_request(0, "/v1/admin/backup", authorization);
    assert_eq!(code, 200);
    let backup_height = network.get_status(0)["tip"]["height"].as_u64();
    wait_until("the chain has left the backup's blocks", || {
        network.get_status(0)["tip"]["height"].as_u64() > backup_height
    });
    let lost_route = network.confirm_payment(6_000_000);
    wait_until("pool 3 has confirmed the payment", || {
        get_json(&network.nodes[3], &lost_route)["status"] == "confirmed"
    });
    let lost_block = network.get_status(0)["confirmed"].clone();
    for step in ["create", "sign", "install"] {
        let output = network.run_runbook_line(0, &format!("surge restart {step}"), 2);
        assert!(output.contains("stop the node first"), "{output}");
    }
    drop(processes);
    for index in [0, 1, 2, 4] {
        fs::remove_dir_all(network.get_path(index, "data")).unwrap();
    }
    network.delete_signing_record(2);
    network.delete_signing_record(4);

    for index in 0..3 {
        fs::write(network.get_path(index, "node.backup"), &backup).unwrap();
        network.run_runbook_line(index, "surge restore", 0);
    }
    let output = network.run_failing_command(0, "create --start-time-s 1");
    assert!(output.contains("but the current slot is"), "{output}");
    network.run_runbook_line(0, "surge restart create", 0);
    network.copy_file("statement.json", 0, 1..5);
    for index in 0..4 {
        let output = network.run_failing_command(index, "sign --output out DIR/statement.json");
        assert!(output.contains("add --accept-history-loss"), "{output}");
        if index == 3 {
            let output = network.run_runbook_line(0, "surge restart combine", 2);
            assert!(output.contains("but the quorum is"), "{output}");
        }
        network.run_runbook_line(index, "surge restart sign", 0);
        let signature_file = format!("pool-{index}.signature");
        network.copy_file(&signature_file, index, (index > 0).then_some(0));
    }
    let output = network.run_runbook_line(4, "surge restart sign", 2);
    assert!(output.contains("has not executed"), "{output}");
    network.run_runbook_line(0, "surge restart combine", 0);
    network.copy_file("restart.json", 0, 1..5);
    check_installation_guards(&network);
    let mut processes = Vec::from_iter((0..4).map(|index| {
        let output = network.run_runbook_line(index, "surge restart install", 0);
        assert_eq!(output.contains("store.discarded"), index == 3, "{output}");
        network.start_node(index)
    }));

    // The quorum needs all four pools.
    network.wait_for_sync(0);
    let new_route = network.confirm_payment(7_000_000);
    network.run_runbook_line(4, "surge restart install", 0);
    processes.push(network.start_node(4));
    for (index, node) in network.nodes.iter().enumerate() {
        wait_until("the node has confirmed the new payment", || {
            get_json(node, &new_route)["status"] == "confirmed"
        });
        assert_eq!(get_json(node, &kept_route)["status"], "confirmed");
        wait_until("the lost payment is unknown", || {
            let (code, _) = network.send_request(index, &lost_route, authorization);
            assert_ne!(code, 200);
            code == 404
        });
    }
    let anchor = serde_json::from_value(get_json(&network.nodes[0], "/v1/anchor")).unwrap();
    let proof = get_json(&network.nodes[0], &format!("{kept_route}/proof"));
    let proof: surge_verifier::ProofDocument = serde_json::from_value(proof).unwrap();
    proof.verify(&anchor).unwrap();
    assert_eq!(network.resume_events(3, &kept_block).0, 200);
    let (code, message) = network.resume_events(3, &lost_block);
    assert!(code == 400 && message.contains("has undone"), "{message}");
    let (first_url, last_url) = (network.get_url(3), network.get_url(4));
    let arguments = format!("check --genesis-file net/genesis.json {first_url} {last_url}");
    network.workspace.run(&arguments, 0);

    drop(processes);
    network.delete_signing_record(1);
    let output = (network.workspace).run("node --config net/node-1/config.toml", 2);
    assert!(output.contains("surge restart install"), "{output}");
}

#[test]
fn only_pool_restarts_twice_from_the_genesis_and_never_returns_to_the_first_restart() {
    let network = Network::create(1);
    let has_confirmed = || network.get_status(0)["confirmed"]["height"].as_u64() > Some(0);
    let mut process = network.start_node(0);
    for era_index in 1..=2 {
        wait_until("a block is confirmed", has_confirmed);
        drop(process);
        fs::remove_dir_all(network.get_path(0, "data")).unwrap();
        for step in ["create", "sign", "combine", "install"] {
            network.run_runbook_line(0, &format!("surge restart {step}"), 0);
        }
        for name in ["statement.json", "pool-0.signature", "restart.json"] {
            let path = network.get_path(0, name);
            fs::rename(&path, path.with_added_extension(era_index.to_string())).unwrap();
        }
        process = network.start_node(0);
        let status = network.get_status(0);
        assert_eq!(status["restarts"].as_array().unwrap().len(), era_index);
        assert_eq!(status["confirmed"]["height"], 0);
    }
    drop(process);
    let output = network.run_failing_command(0, "install DIR/restart.json.1");
    assert!(output.contains("does not follow"), "{output}");
    let arguments = "combine DIR/statement.json.2 DIR/pool-0.signature.1";
    let output = network.run_failing_command(0, arguments);
    assert!(output.contains("signs the statement of era"), "{output}");
}

#[test]
fn devnet_keys_confirm_on_an_edited_genesis_that_has_already_begun() {
    let network = Network::create(1);
    fs::remove_dir_all(network.get_path(0, "data")).unwrap();
    network.delete_signing_record(0);
    let mut genesis = network.workspace.read_json("net/genesis.json");
    genesis["start_time_s"] = (get_unix_time_s() - 60).into();
    (network.workspace).write_file("net/genesis.json", &genesis.to_string());
    let _process = network.start_node(0);
    wait_until("a block is confirmed", || {
        network.get_status(0)["confirmed"]["height"].as_u64() > Some(0)
    });
}

#[test]
fn start_time_in_milliseconds_is_refused() {
    let arguments = format!("create --start-time-s {}", get_unix_time_s() * 1_000);
    let output = Network::create(1).run_failing_command(0, &arguments);
    assert!(output.contains("over 30 days"), "{output}");
}

/// The certificate that finalizes a justified block may have reached only another node.
#[test]
fn statement_that_discards_a_justified_block_needs_consent() {
    let network = Network::create(1);
    fs::remove_dir_all(network.get_path(0, "data")).unwrap();
    let config = NodeConfig::load(&network.get_path(0, "config.toml")).unwrap();
    let genesis: Genesis = surge_node::read_json(&config.genesis_file).unwrap();
    let chain = genesis.build_config().unwrap();
    let source = chain.get_era_checkpoint();
    let target = Checkpoint {
        round: 1,
        block: BlockHash(Hash32([1; 32])),
        height: 1,
        ..source
    };
    let link = CheckpointLink {
        source,
        target,
        nominee: None,
    };
    let signers = TestNetwork::new(ChainRule::Pipelined, &[1_000_000_000]);
    let committee = &signers.genesis_block.praos.context().committee;
    let certificate = signers.create_certificate(committee, VoteSubject::Checkpoint(link), [0]);
    let record = SigningRecord {
        certificates: vec![CheckpointCertificate { link, certificate }],
        ..SigningRecord::default()
    };
    let file = SigningRecordFile::new(&config, &chain);
    file.install_record(&config, &record).unwrap();

    let output = network.run_runbook_line(0, "surge restart create", 0);
    let error = network.run_failing_command(0, "sign --output out DIR/statement.json");
    for text in [output, error] {
        assert!(text.contains("another node may have confirmed"), "{text}");
    }
}

/// Pool 3 has confirmed blocks that the restart discards.
fn check_installation_guards(network: &Network) {
    let mut altered = network.workspace.read_json("net/node-3/restart.json");
    altered["statements"][0]["first_slot"] = 1_000_000.into();
    (network.workspace).write_file("altered.json", &altered.to_string());
    altered["statements"][0]["block"] = "00".repeat(32).into();
    altered["statements"][0]["snapshot_index"] = u64::MAX.into();
    (network.workspace).write_file("unknown.json", &altered.to_string());
    for (arguments, expected) in [
        ("--accept-history-loss unknown.json", "lacks the committee"),
        ("DIR/restart.json", "confirmed blocks from height"),
        ("--accept-history-loss DIR/statement.json", "no certificate"),
        ("--accept-history-loss altered.json", "signature does not"),
    ] {
        let output = network.run_failing_command(3, &format!("install {arguments}"));
        assert!(output.contains(expected), "{output}");
    }
    assert!(network.get_path(3, "data/store").exists());
}
