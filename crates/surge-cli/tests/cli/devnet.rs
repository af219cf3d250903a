//! The life cycle of a devnet.

use std::{fs, net::TcpStream, os::unix::fs::PermissionsExt};

use rustix::process::Signal;
use serde_json::Value;
use surge_client::NodeApi;

use crate::support::{Process, Workspace, send_signal, wait_until};

/// Returns the devnet's process and the nodes of its new manifest.
pub fn start_devnet(workspace: &Workspace, options: &str) -> (Process, Vec<Value>) {
    let read_manifest = || workspace.read_json("net/devnet.json");
    let stale_manifests = [Value::Null, read_manifest()];
    let process = workspace.spawn(&format!("devnet --dir net {options}"));
    wait_until("devnet.json is written", || {
        !stale_manifests.contains(&read_manifest())
    });
    (
        process,
        read_manifest()["nodes"].as_array().unwrap().clone(),
    )
}

/// Returns null if the request fails.
#[tokio::main(flavor = "current_thread")]
pub async fn get_json(node: &Value, path: &str) -> Value {
    let apis = NodeApi::connect_all([node["api_url"].as_str().unwrap().to_owned()]).unwrap();
    apis[0].get_json(path).await.unwrap_or_default()
}

fn is_listening(node: &Value) -> bool {
    TcpStream::connect(node["peer_address"].as_str().unwrap()).is_ok()
}

#[test]
fn devnet_resumes_its_chain_and_a_wiped_node_rejoins_from_another_directory() {
    let workspace = Workspace::new();
    let (devnet, nodes) = start_devnet(&workspace, "--nodes 3 --confirmation-depth 1");
    assert!(
        nodes
            .iter()
            .all(|node| get_json(node, "/v1/status")["synced"] == true)
    );
    let key_file = fs::metadata(workspace.get_path("net/faucet.skey")).unwrap();
    assert_eq!(key_file.permissions().mode() & 0o777, 0o600);
    assert!(
        workspace
            .run("devnet --dir net", 2)
            .contains("another process is using")
    );
    wait_until("a block is confirmed", || {
        get_json(&nodes[0], "/v1/status")["confirmed"]["height"].as_u64() > Some(0)
    });
    let first_block = get_json(&nodes[0], "/v1/blocks/1");
    assert_eq!(first_block["height"], 1);
    assert!(devnet.stop(Signal::INT).success());
    assert!(!nodes.iter().any(is_listening));

    assert!(
        workspace
            .run("devnet --dir net --nodes 4", 2)
            .contains("was created with 3")
    );
    let (devnet, resumed_nodes) = start_devnet(&workspace, "--nodes 3");
    assert_eq!(get_json(&nodes[0], "/v1/blocks/1"), first_block);

    let node = &resumed_nodes[2];
    send_signal(node["pid"].as_u64().unwrap(), Signal::KILL);
    wait_until("the node has ended", || !is_listening(node));
    let get_node_path = |key: &str| workspace.get_path("net").join(node[key].as_str().unwrap());
    fs::remove_dir_all(get_node_path("data_directory")).unwrap();
    let other_workspace = Workspace::new();
    let restarted = other_workspace.spawn(&format!(
        "node --config {}",
        get_node_path("config_file").display()
    ));
    wait_until("the node has caught up", || {
        get_json(node, "/v1/blocks/1") == first_block
    });
    assert!(restarted.stop(Signal::TERM).success());
    assert!(devnet.stop(Signal::TERM).success());
    assert!(!nodes.iter().any(is_listening));
    check_history_guards(&workspace, "net/node-0/config.toml");
}

#[test]
fn first_port_sets_the_ports_and_must_be_free() {
    let workspace = Workspace::new();
    let endpoints =
        surge_testbed::process::allocate_loopback_endpoints([0; 2].into_iter()).unwrap();
    let options = format!("--nodes 2 --first-port {}", endpoints[0].address.port());
    let listener = std::net::TcpListener::bind(endpoints[1].address).unwrap();
    let expected_message = format!("cannot bind port {}", endpoints[1].address.port());
    assert!(
        workspace
            .run(&format!("devnet --dir net {options}"), 2)
            .contains(&expected_message)
    );
    // Unlike closing it, this also ends the copy in a child process that another test is starting.
    rustix::net::shutdown(listener, rustix::net::Shutdown::Both).unwrap();
    let (devnet, nodes) = start_devnet(&workspace, &options);
    for (node, endpoint) in nodes.iter().zip(&endpoints) {
        assert_eq!(node["api_url"], endpoint.api_url());
    }
    assert!(devnet.stop(Signal::TERM).success());
    assert!(
        workspace
            .run("devnet --dir net --first-port 9000", 2)
            .contains("was created with")
    );
}

/// `config_file` must be that of a stopped node that has confirmed a block.
fn check_history_guards(workspace: &Workspace, config_file: &str) {
    let text = fs::read_to_string(workspace.get_path(config_file)).unwrap();
    let hash = "00".repeat(32);
    workspace.write_file(
        config_file,
        &format!("trusted_checkpoint = {{ height = 1, hash = '{hash}' }}\n{text}"),
    );
    let output = workspace.run(&format!("node --config {config_file}"), 2);
    assert!(
        output.contains(&format!("trusted_checkpoint names {hash}")),
        "{output}"
    );
}

#[test]
#[cfg(target_os = "linux")]
fn running_and_paused_nodes_end_with_a_killed_devnet() {
    let workspace = Workspace::new();
    let (devnet, nodes) = start_devnet(
        &workspace,
        "--nodes 2 --chain-rule cip164 --link-mbit-s 10 --rtt-ms 50",
    );
    assert_eq!(get_json(&nodes[0], "/v1/status")["chain_rule"], "cip164");
    send_signal(nodes[1]["pid"].as_u64().unwrap(), Signal::STOP);
    devnet.stop(Signal::KILL);
    wait_until("the nodes have ended", || !nodes.iter().any(is_listening));
}

#[test]
#[cfg(target_os = "linux")]
fn node_runs_when_its_log_cannot_be_written() {
    let workspace = Workspace::new();
    fs::create_dir_all(workspace.get_path("net/node-0")).unwrap();
    std::os::unix::fs::symlink("/dev/full", workspace.get_path("net/node-0/node.log")).unwrap();
    let (_devnet, nodes) = start_devnet(&workspace, "--nodes 1");
    assert_eq!(get_json(&nodes[0], "/v1/status")["synced"], true);
}

#[test]
fn single_node_devnet_forges() {
    let workspace = Workspace::new();
    let (_devnet, nodes) = start_devnet(&workspace, "--nodes 1");
    wait_until("the node has forged", || {
        get_json(&nodes[0], "/v1/blocks/1")["height"] == 1
    });
}
