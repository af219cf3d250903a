//! A run on several hosts, all of them on loopback.

use std::{collections::BTreeSet, thread, time::Duration};

use rustix::process::Signal;
use surge_runtime::clock::get_unix_time_s;
use surge_testbed::{
    driver::RunClock, network::LOAD_START_MS, process::allocate_loopback_endpoints,
};

use crate::support::{FAST_CHAIN, Process, Workspace, wait_until};

#[test]
fn records_merge_after_a_host_restarts() {
    let workspace = Workspace::new();
    let fault = "[[faults]]\nkind = 'kill'\nat_s = 10\nduration_s = 3\nnodes = [1]";
    workspace.write_file(
        "scenario.toml",
        &format!("{FAST_CHAIN}phases = [{{ duration_s = 25, tx_per_s = 40 }}]\n{fault}"),
    );
    let endpoints = allocate_loopback_endpoints([0, 0, 0, 0, 1, 1].into_iter()).unwrap();
    let lines = endpoints.as_chunks().0.iter().map(|[node, load]| {
        format!(
            "127.0.0.1,{},{},{}\n",
            node.region,
            node.address.port(),
            load.address.port()
        )
    });
    workspace.write_file(
        "hosts.csv",
        &format!(
            "address,region,first_port,heartbeat_port\n{}",
            lines.collect::<String>()
        ),
    );

    let start_time_s = get_unix_time_s() + 1;
    let get_options = |host| {
        format!(
            "scenario.toml --hosts hosts.csv --start-time {start_time_s} --host-index {host} --dir {host}"
        )
    };
    let hashes =
        [0, 1, 2].map(|host| workspace.run(&format!("hosts genesis {}", get_options(host)), 0));
    assert!(hashes.iter().all(|hash| *hash == hashes[0]));
    let start_nodes = |host| workspace.spawn(&format!("hosts start --dir {host}"));
    let start_load = |host| {
        workspace.spawn(&format!(
            "hosts load {} --record-file {host}.record",
            get_options(host)
        ))
    };
    let [_first_node, faulted_node, _third_node] = [0, 1, 2].map(start_nodes);
    let [first_load, faulted_load, third_load] = [0, 1, 2].map(start_load);

    // The third host has rows in flight, so its load must resume from its saved state.
    thread::sleep(RunClock { start_time_s }.get_remaining(LOAD_START_MS + 10_000));
    drop((faulted_node, faulted_load, third_load));
    thread::sleep(Duration::from_secs(3));
    let _restarted_node = start_nodes(1);
    for mut load in [first_load, start_load(1), start_load(2)] {
        assert!(load.wait_for_exit().success());
    }
    assert!(
        workspace
            .run("hosts status --dir 2", 0)
            .contains("complete")
    );

    let merge = "hosts merge scenario.toml --hosts hosts.csv --output-dir out 0.record 1.record";
    workspace.run(&format!("{merge} 2.record"), 0);
    let report = workspace.read_json("out/report.json");
    assert_eq!(
        [&report["submitted_count"], &report["landed_count"]],
        [1_000; 2]
    );
    assert!(report["latency_s"]["max"].is_number());
    assert!(report["failover_count"].as_u64().unwrap() > 0);

    assert!(
        workspace
            .run(merge, 1)
            .contains("hosts [2] are missing or incomplete")
    );
    let report = workspace.read_json("out/report.json");
    assert_eq!(report["truncated_nodes"], serde_json::json!([2]));
    assert!(report["witnessed_count"].as_u64().unwrap() > 0);
    assert!(
        workspace
            .run(&format!("{merge} --seed 2"), 2)
            .contains("has genesis")
    );
}

/// Lists `host_count` hosts with one node each, and returns the options of a run that starts now.
fn write_host_list(workspace: &Workspace, host_count: usize) -> String {
    let endpoints = allocate_loopback_endpoints(0..host_count).unwrap();
    let lines = endpoints
        .iter()
        .map(|node| format!("127.0.0.1,{}\n", node.address.port()));
    workspace.write_file(
        "hosts.csv",
        &format!("address,first_port\n{}", lines.collect::<String>()),
    );
    let start_time_s = get_unix_time_s() + 1;
    format!("scenario.toml --hosts hosts.csv --start-time {start_time_s}")
}

fn start_emulating_host(workspace: &Workspace, options: &str, host: usize) -> Process {
    let genesis = format!("hosts genesis {options} --host-index {host} --dir {host}");
    workspace.run(&format!("{genesis} --emulate-links"), 0);
    workspace.spawn(&format!("hosts start --dir {host}"))
}

#[test]
fn emulating_hosts_inject_outages_into_their_own_nodes() {
    let workspace = Workspace::new();
    let fault = "[[faults]]\nkind = 'kill'\nat_s = 3\nduration_s = 4\nnodes = [1]";
    workspace.write_file(
        "scenario.toml",
        &format!("{FAST_CHAIN}phases = [{{ duration_s = 10, tx_per_s = 20, entry_nodes = [1] }}]\n{fault}"),
    );
    let options = write_host_list(&workspace, 3);
    let _hosts = [0, 1, 2].map(|host| start_emulating_host(&workspace, &options, host));

    let bench = format!("hosts bench {options} --output-dir out");
    workspace.run(&bench, 0);
    let report = workspace.read_json("out/report.json");
    assert_eq!(report["landed_count"], 200);
    // About 80 rows were due while their entry node was down.
    assert!(report["failover_count"].as_u64().unwrap() > 40);
    assert!(report["max_convergence_s"].as_f64().unwrap() > 0.0);
    let blocks = report["blocks"].as_array().unwrap();
    assert!(
        blocks
            .iter()
            .any(|block| block["body_bytes"].as_u64() > Some(0))
    );
    let phases = report["phases"].as_array().unwrap();
    assert_eq!(phases.last().unwrap()["name"], "block_executed");
    assert!(report["node_usage"]["disk_fraction"]["max"].as_f64() > Some(0.0));
    assert!(
        report["stake_bound"].is_number() && report["withdrawn_inclusion_fraction"].is_number()
    );

    assert!(workspace.run(&bench, 2).contains("ms ago"));
}

#[test]
fn failed_replay_keeps_the_figures() {
    let workspace = Workspace::new();
    let load = "phases = [{ duration_s = 5, tx_per_s = 20, entry_nodes = [1] }]";
    let scenario =
        format!("{FAST_CHAIN}{load}").replace("[network]", "[network]\nretained_block_count = 1");
    workspace.write_file("scenario.toml", &scenario);
    // Only node 0 would keep every block.
    let options = write_host_list(&workspace, 4);
    let _hosts = [1, 2, 3].map(|host| start_emulating_host(&workspace, &options, host));
    let output = workspace.run(&format!("hosts bench {options} --output-dir out"), 1);
    assert!(output.contains("the replay failed"), "{output}");
    assert_eq!(workspace.read_json("out/report.json")["landed_count"], 100);
}

#[test]
fn interrupted_bench_writes_an_unchecked_report() {
    let workspace = Workspace::new();
    workspace.write_file(
        "scenario.toml",
        &format!("{FAST_CHAIN}phases = [{{ duration_s = 600, tx_per_s = 1 }}]"),
    );
    let options = write_host_list(&workspace, 1);
    let _host = start_emulating_host(&workspace, &options, 0);
    let bench = workspace.spawn(&format!("hosts bench {options} --output-dir out"));
    wait_until("the bench has created its directory", || {
        workspace.get_path("out").exists()
    });
    assert_eq!(bench.stop(Signal::TERM).code(), Some(1));
    let checks = &workspace.read_json("out/report.json")["inconclusive_checks"];
    assert_eq!(checks[0], "the run ended before its checks");
}

#[test]
fn networks_that_have_not_started_share_no_port() {
    let endpoints = (0..100).flat_map(|_| allocate_loopback_endpoints(0..30).unwrap());
    let addresses = BTreeSet::from_iter(endpoints.map(|endpoint| endpoint.address));
    assert_eq!(addresses.len(), 3_000);
}
