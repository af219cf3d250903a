//! Exit codes, and errors that name their cause.

use crate::support::{FAST_CHAIN, Workspace};

const LOAD: &str = "[load]\ntrader_count = 10\nphases = [{ duration_s = 1, tx_per_s = 1 }]\n";
const FAULT: &str = "[[faults]]\nat_s = 1\nduration_s = 1\n";

#[track_caller]
fn assert_rejected(workspace: &Workspace, arguments: &str, expected_parts: &[&str]) {
    let output = workspace.run(arguments, 2);
    for part in expected_parts {
        assert!(output.contains(part), "{part:?} is not in: {output}");
    }
}

#[test]
fn invalid_scenarios_exit_with_2_and_name_the_cause() {
    let workspace = Workspace::new();
    for (table, keys, expected_parts) in [
        ("[network]\n", "node_cuont = 3", ["line 5", "node_cuont"]),
        (
            "[network]\n",
            "node_count = 0",
            ["node_count is 0", "from 1"],
        ),
        ("[network]\n", "link_mbit_s = nan", ["link_mbit_s", "NaN"]),
        (
            "[network]\n",
            "region_weights = [1, 1]",
            ["region_rtt_ms", "2 by 2"],
        ),
        ("[chain]\n", "rule = 'fast'", ["fast", "pipelined"]),
        (
            "[chain]\n",
            "slot_length_ms = 0",
            ["slot_length_ms", "is 0"],
        ),
        (FAULT, "kind = 'explode'", ["explode", "wipe_disk"]),
        (FAULT, "kind = 'kill'", ["faults[0]", "exactly one"]),
        (FAULT, "kind = 'kill'\nnodes = [5]", ["is 5", "0 to 4"]),
        (
            FAULT,
            "kind = 'clock_skew'\nregion = 0",
            ["faults[0]", "skew_ms"],
        ),
    ] {
        workspace.write_file("bad.toml", &format!("{LOAD}{table}{keys}"));
        for command in ["bench", "simulate"] {
            let [first, second] = expected_parts;
            assert_rejected(
                &workspace,
                &format!("{command} bad.toml"),
                &["bad.toml", first, second],
            );
        }
    }
    assert_rejected(&workspace, "bench missing.toml", &["missing.toml"]);
    assert!(!workspace.get_path("surge-report").exists());
}

#[test]
fn trace_is_relative_to_its_scenario_and_its_errors_name_the_line() {
    let workspace = Workspace::new();
    workspace.write_file("input/scenario.toml", "[load]\ntrace = 'trace.csv'");
    let header = "offset_ms,trader,market,kind,size_bytes,fee_multiplier,ttl_s,entry_nodes";
    workspace.write_file(
        "input/trace.csv",
        &format!("{header}\n0,1,0,transfer,500,1,60,0\n5,1,0,transfer,500,1,60,9\n"),
    );
    assert_rejected(
        &workspace,
        "simulate input/scenario.toml",
        &["trace.csv", "line 3", "entry_nodes"],
    );
}

#[test]
fn invalid_options_exit_with_2() {
    let workspace = Workspace::new();
    assert_rejected(
        &workspace,
        "devnet --dir net --nodes 0",
        &["--nodes", "is 0"],
    );
    assert_rejected(
        &workspace,
        "devnet --dir net --confirmation-depth 0",
        &["confirmation_depth"],
    );
    assert_rejected(&workspace, "node --config missing.toml", &["missing.toml"]);
    workspace.write_file("scenario.toml", LOAD);
    workspace.write_file("hosts.csv", "address,region\n127.0.0.1,7\n");
    let genesis = "hosts genesis scenario.toml --hosts hosts.csv --start-time 0 --dir net";
    assert_rejected(&workspace, genesis, &["region of a host is 7"]);
    workspace.write_file("hosts.csv", "address,region\n127.0.0.1,0\n127.0.0.1,1\n");
    assert_rejected(&workspace, genesis, &["127.0.0.1:3001", "first_port"]);
}

#[test]
fn bench_never_deletes_a_directory_that_it_did_not_create() {
    let workspace = Workspace::new();
    workspace.write_file("scenario.toml", LOAD);
    workspace.write_file("network/notes.txt", "keep");
    assert_rejected(
        &workspace,
        "bench scenario.toml --output-dir .",
        &["--output-dir"],
    );
    assert!(workspace.get_path("network/notes.txt").exists());
}

#[test]
fn devnet_never_replaces_another_genesis() {
    let workspace = Workspace::new();
    workspace.write_file("genesis.json", "7");
    assert_rejected(
        &workspace,
        "devnet --dir .",
        &["genesis.json", "another network"],
    );
    assert_eq!(workspace.read_json("genesis.json"), 7);
}

#[test]
fn config_never_replaces_another_genesis() {
    let workspace = Workspace::new();
    workspace.run("pool create --dir pool", 0);
    let output = workspace.run("key create --payment-key faucet.skey", 0);
    let address = output.lines().last().unwrap();
    let arguments = format!("genesis --pool pool/pool.json=1000000000 --fund {address}=1000000000");
    workspace.run(&arguments, 0);
    let genesis = workspace.read_json("genesis.json");
    let mut other_genesis = genesis.clone();
    other_genesis["start_time_s"] = 1_700_000_000.into();
    workspace.write_file("other.json", &other_genesis.to_string());
    let expected_parts = ["genesis.json", "differs from other.json"];
    let arguments = "config --dir . --genesis other.json";
    assert_rejected(&workspace, arguments, &expected_parts);
    assert_eq!(workspace.read_json("genesis.json"), genesis);
    workspace.run("config --dir . --genesis genesis.json", 0);
}

#[test]
fn missed_expectation_exits_with_1() {
    let workspace = Workspace::new();
    for (limit_s, expected_code) in [(120.0, 0), (0.001, 1)] {
        let scenario = format!(
            "{FAST_CHAIN}phases = [{{ duration_s = 5, tx_per_s = 4 }}]\n[expect]\nmax_latency_p99_s = {limit_s}"
        );
        workspace.write_file("scenario.toml", &scenario);
        let output = workspace.run(
            "simulate scenario.toml --output-dir out --node-count 3",
            expected_code,
        );
        assert_eq!(output.contains("max_latency_p99_s"), expected_code == 1);
        let report = workspace.read_json("out/report.json");
        assert_eq!([&report["node_count"], &report["landed_count"]], [3, 20]);
        assert_eq!(report["mode"], "simulation");
        assert!(report["cpu_cores_per_node"].is_null());
    }
}
