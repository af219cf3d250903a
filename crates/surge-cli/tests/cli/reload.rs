//! What a node reports after SIGHUP.

use std::fs;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, prlimit};
use serde_json::Value;
use surge_testbed::process::allocate_loopback_endpoints;

use crate::support::{Workspace, send_signal, wait_until};

/// Returns the node, and a function that waits until its problems contain a text.
fn start_pool(workspace: &Workspace, options: &str) -> (Child, impl Fn(&str)) {
    start_pool_with_log(workspace, options, Stdio::null())
}

pub fn start_pool_with_log(
    workspace: &Workspace,
    options: &str,
    log: Stdio,
) -> (Child, impl Fn(&str)) {
    let endpoints = allocate_loopback_endpoints([0].into_iter()).unwrap();
    let address = endpoints[0].address;
    workspace.run("pool create --dir pool", 0);
    let output = workspace.run("key create --payment-key faucet.skey", 0);
    let faucet_address = output.lines().last().unwrap();
    workspace.run(
        &format!("genesis --pool pool/pool.json=1000000000 --fund {faucet_address}=1000000000"),
        0,
    );
    workspace.run(&format!("config --dir pool --genesis genesis.json --listen-address {address} --api-address {address} {options}"), 0);
    // With SIGXFSZ ignored, a limit on the file size fails the node's writes.
    let script = format!(
        "trap '' XFSZ; exec \"$0\" node --config pool/config.toml --parent-pid {}",
        std::process::id()
    );
    let node = Command::new("sh")
        .args(["-c", &script, env!("CARGO_BIN_EXE_surge")])
        .current_dir(workspace.get_path(""))
        .stderr(log)
        .spawn()
        .unwrap();
    let wait_for_problems = move |expected: &str| {
        wait_until(expected, || {
            let mut command = workspace.create_command("query status");
            let output = command
                .env("SURGE_API_URL", endpoints[0].api_url())
                .output()
                .unwrap();
            serde_json::from_slice::<Value>(&output.stdout)
                .is_ok_and(|status| status["problems"].to_string().contains(expected))
        })
    };
    (node, wait_for_problems)
}

#[test]
fn reload_names_what_it_has_not_applied_until_the_next_reload() {
    let workspace = Workspace::new();
    let (mut node, wait_for_problems) = start_pool(&workspace, "");
    wait_for_problems("[]");

    let read_file = |name| fs::read_to_string(workspace.get_path(name)).unwrap();
    let (config_file, keys_file) = ("pool/config.toml", "pool/keys.json");
    let config = read_file(config_file).replace("link_mbit_s = 10.0", "link_mbit_s = 5.0");
    // With shorter KES periods, the command certifies one that the real chain has not reached.
    let (keys, mut genesis) = (read_file(keys_file), workspace.read_json("genesis.json"));
    genesis["consensus"]["kes_period_slots"] = 1.into();
    workspace.write_file("short-periods.json", &genesis.to_string());
    wait_until("the certificate is for a later period", || {
        workspace.run("pool rotate-kes --dir pool --genesis short-periods.json", 0);
        workspace.read_json(keys_file)["pool"]["operational_certificate"]["start_period"] != 0
    });
    let future_keys = read_file(keys_file);
    workspace.write_file(keys_file, &keys);
    for (name, contents, expected) in [
        (
            config_file,
            format!("retained_block_count = 9\n{config}"),
            "not applied peers.link_mbit_s, retained_block_count, which",
        ),
        (
            config_file,
            format!("unknown_key = 1\n{config}"),
            "reload_failed",
        ),
        (keys_file, future_keys, "certificate_not_loaded"),
    ] {
        for (contents, expected) in [(contents, expected), (read_file(name), "[]")] {
            workspace.write_file(name, &contents);
            send_signal(node.id().into(), Signal::HUP);
            wait_for_problems(expected);
        }
    }
    node.kill().unwrap();
    node.wait().unwrap();
}

#[test]
fn a_reload_without_a_usable_relay_fails() {
    let workspace = Workspace::new();
    let relay = allocate_loopback_endpoints([0].into_iter()).unwrap()[0].address;
    let options = format!("--relay {relay}");
    let (mut node, wait_for_problems) = start_pool(&workspace, &options);
    wait_for_problems("[");
    // An IPv4 socket cannot use an IPv6 address, as if its name did not resolve.
    let config = fs::read_to_string(workspace.get_path("pool/config.toml")).unwrap();
    let config = config.replace(&relay.to_string(), &format!("[::1]:{}", relay.port()));
    workspace.write_file("pool/config.toml", &config);
    send_signal(node.id().into(), Signal::HUP);
    wait_for_problems("reload_failed");
    node.kill().unwrap();
    node.wait().unwrap();
}

fn force_restart(workspace: &Workspace, node: &mut Child, wait_for_problems: impl Fn(&str)) {
    // After a failed write, the node reopens its store, finds the damage and restarts.
    let (pid, limit) = (Some(Pid::from_child(node)), getrlimit(Resource::Fsize));
    // The signing record stays below this size, so it is a write of the store that fails.
    let current = Some(4_096);
    prlimit(pid, Resource::Fsize, Rlimit { current, ..limit }).unwrap();
    wait_for_problems("disk_full");
    fs::remove_file(workspace.get_path("pool/data/store/outputs/manifest")).unwrap();
    prlimit(pid, Resource::Fsize, limit).unwrap();
    wait_until("the node has set its store aside", || {
        assert_eq!(node.try_wait().unwrap(), None);
        assert!(!workspace.get_path("pool/other-data").exists());
        workspace.get_path("pool/data/store.corrupt").exists()
    });
}

#[test]
fn an_automatic_restart_reports_no_key_file_as_unapplied_and_finds_a_moved_genesis() {
    for is_genesis_moved in [false, true] {
        let workspace = Workspace::new();
        let (mut node, wait_for_problems) = start_pool(&workspace, "");
        wait_for_problems("[]");
        if is_genesis_moved {
            let [config_file, genesis_file] = ["pool/config.toml", "pool/genesis.json"];
            fs::remove_file(workspace.get_path(genesis_file)).unwrap();
            let config = fs::read_to_string(workspace.get_path(config_file)).unwrap();
            workspace.write_file(
                config_file,
                &config.replace("genesis.json", "../genesis.json"),
            );
        } else {
            let mut keys = workspace.read_json("pool/keys.json");
            keys["pool"].take();
            workspace.write_file("pool/keys.json", &keys.to_string());
        }
        send_signal(node.id().into(), Signal::HUP);
        wait_for_problems("restart_required");
        force_restart(&workspace, &mut node, &wait_for_problems);
        wait_for_problems("[");
        // The first status can precede the report of a problem.
        std::thread::sleep(std::time::Duration::from_secs(1));
        let config = fs::read_to_string(workspace.get_path("pool/config.toml")).unwrap();
        let config: surge_node::NodeConfig = toml::from_str(&config).unwrap();
        let mut command = workspace.create_command("query status");
        command.env(
            "SURGE_API_URL",
            format!("http://{}", config.api.listen_address),
        );
        let status = String::from_utf8(command.output().unwrap().stdout).unwrap();
        assert!(
            status.contains("problems") && !status.contains("restart_required"),
            "{status}"
        );
        node.kill().unwrap();
        node.wait().unwrap();
    }
}

#[test]
fn an_automatic_restart_keeps_the_running_configuration() {
    for (old_text, new_text, expected_problem) in [
        ("data_directory", "unknown_key", "reload_failed"),
        ("\"data\"", "\"other-data\"", "restart_required"),
    ] {
        let workspace = Workspace::new();
        let (mut node, wait_for_problems) = start_pool(&workspace, "");
        wait_for_problems("[]");
        let config = fs::read_to_string(workspace.get_path("pool/config.toml")).unwrap();
        workspace.write_file("pool/config.toml", &config.replace(old_text, new_text));
        send_signal(node.id().into(), Signal::HUP);
        wait_for_problems(expected_problem);

        force_restart(&workspace, &mut node, &wait_for_problems);
        wait_for_problems(expected_problem);
        node.kill().unwrap();
        node.wait().unwrap();
    }
}

#[test]
fn a_reload_keeps_a_running_voting_key_whose_archived_copy_is_damaged() {
    let workspace = Workspace::new();
    let (mut node, wait_for_problems) = start_pool(&workspace, "");
    wait_for_problems("[]");
    let find_entry = |directory| {
        fs::read_dir(directory)
            .unwrap()
            .next()
            .unwrap()
            .unwrap()
            .path()
    };
    let key_path = find_entry(find_entry(workspace.get_path("pool/voting-keys")));
    let expected = fs::read(&key_path).unwrap();
    fs::write(&key_path, "damaged").unwrap();

    workspace.run("pool create --dir other", 0);
    let mut keys = workspace.read_json("pool/keys.json");
    keys["pool"]["voting_keys"] =
        workspace.read_json("other/keys.json")["pool"]["voting_keys"].take();
    workspace.write_file("pool/keys.json", &keys.to_string());
    let config = fs::read_to_string(workspace.get_path("pool/config.toml")).unwrap();
    workspace.write_file(
        "pool/config.toml",
        &format!("retained_block_count = 9\n{config}"),
    );
    send_signal(node.id().into(), Signal::HUP);
    // This problem shows that the reload has ended.
    wait_for_problems("restart_required");
    assert_eq!(fs::read(&key_path).unwrap(), expected);
    node.kill().unwrap();
    node.wait().unwrap();
}
