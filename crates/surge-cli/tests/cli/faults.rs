//! Faults under load, on real processes. `surge bench` exits with 0 only if every promise held.

use std::{fs, net::TcpStream};

use rustix::process::Signal;
use serde_json::Value;
use surge_node::NodeConfig;

use crate::support::{FAST_CHAIN, Workspace, wait_until};

/// Kind, start, duration, and the keys that select the targets.
type Fault = (&'static str, u32, u32, &'static str);

fn create_workspace(faults: &[Fault]) -> Workspace {
    let mix = "{ transfer = 5, order = 3, cancel = 1, settle = 1, double_spend = 0.3 }";
    let mut scenario =
        format!("{FAST_CHAIN}phases = [{{ duration_s = 40, tx_per_s = 50, mix = {mix} }}]\n");
    // A resend could land a transaction that its node has stopped forwarding.
    scenario += &format!("resend_after_s = {}\n", u32::MAX);
    for (kind, at_s, duration_s, targets) in faults {
        scenario += &format!(
            "[[faults]]\nkind = '{kind}'\nat_s = {at_s}\nduration_s = {duration_s}\n{targets}\n"
        );
    }
    let workspace = Workspace::new();
    workspace.write_file("scenario.toml", &scenario);
    workspace
}

fn run_bench(faults: &[Fault]) -> Value {
    check_bench(&create_workspace(faults))
}

fn check_bench(workspace: &Workspace) -> Value {
    println!(
        "{}",
        workspace.run("bench scenario.toml --output-dir out", 0)
    );
    let report = workspace.read_json("out/report.json");
    assert_eq!(report["mode"], "processes");
    assert_eq!(report["submitted_count"], 2_000);
    assert_eq!(report["unresolved_count"], 0);
    assert!(report["committed_eb_count"].as_u64() > Some(0));
    assert!(report["max_convergence_s"].as_f64().unwrap() <= 60.0);
    let transactions = fs::read_to_string(workspace.get_path("out/transactions.csv")).unwrap();
    assert!(transactions.lines().count() > 2_000);
    assert!(!workspace.get_path("out/network/node-0/data").exists());
    report
}

#[test]
fn every_row_lands_when_one_node_is_killed_and_another_paused() {
    let report = run_bench(&[
        ("kill", 8, 8, "nodes = [0]"),
        ("pause", 22, 12, "nodes = [3]"),
    ]);
    assert_eq!(report["landed_count"], 2_000);
}

#[test]
fn nodes_return_with_an_empty_and_an_old_disk() {
    let report = run_bench(&[
        ("wipe_disk", 14, 3, "nodes = [1]"),
        ("old_disk", 32, 3, "nodes = [4]"),
    ]);
    assert_eq!(report["landed_count"], 2_000);
}

#[test]
fn node_replaces_a_corrupt_store() {
    let workspace = create_workspace(&[("corrupt_disk", 25, 3, "nodes = [1]")]);
    assert_eq!(check_bench(&workspace)["landed_count"], 2_000);
    let log = fs::read_to_string(workspace.get_path("out/network/node-1/node.log")).unwrap();
    assert!(log.contains("the store is corrupt and was set aside"));
}

#[test]
fn nothing_is_lost_when_all_nodes_are_killed_at_once() {
    let report = run_bench(&[("kill", 28, 2, "stake_fraction = 1")]);
    assert_eq!(report["landed_count"], 2_000);
}

#[test]
fn partition_past_the_confirmation_depth_heals() {
    let report = run_bench(&[("partition", 10, 25, "region = 1")]);
    assert_eq!(report["faults"][0]["stake_fraction"], 0.4);
    assert_eq!(report["landed_count"], 2_000);
}

#[test]
fn faulty_node_breaks_no_promise() {
    let report = run_bench(&[
        ("equivocate", 0, 15, "nodes = [2]"),
        ("withhold_votes", 15, 10, "nodes = [2]"),
        ("withhold_data", 15, 10, "nodes = [2]"),
        ("conflicting_block", 15, 10, "nodes = [2]"),
        ("spam", 20, 10, "nodes = [2]"),
        ("clock_skew", 33, 7, "nodes = [2]\nskew_ms = 1500"),
        ("kill", 30, 2, "nodes = [2]"),
    ]);
    assert_eq!(report["landed_count"], 2_000);
}

#[test]
fn interrupted_bench_stops_its_nodes() {
    let workspace = create_workspace(&[]);
    let bench = workspace.spawn("bench scenario.toml --output-dir out --node-count 2");
    let is_node_listening = || {
        let config = NodeConfig::load(&workspace.get_path("out/network/node-1/config.toml"));
        config.is_ok_and(|config| TcpStream::connect(config.api.listen_address).is_ok())
    };
    wait_until("a node listens", is_node_listening);
    assert_eq!(bench.stop(Signal::INT).code(), Some(130));
    assert!(!is_node_listening());
}
