//! Commands that write a pool's key files.

use std::sync::Mutex;

use crate::stub_node::Response;
use crate::stub_wallet::{ADA, StubWallet};

const POOL: &str = "--dir pool --genesis genesis.json";

#[test]
fn rotating_the_voting_key_keeps_a_kes_key_that_was_installed_meanwhile() {
    let wallet = StubWallet::new();
    wallet.create_pool();
    let workspace = &wallet.workspace;
    workspace.run(&format!("pool rotate-kes {POOL} --output kes.json"), 0);
    let expected_key = workspace.read_json("kes.json")["kes"].take();
    let installation = workspace.create_command(&format!("pool install-kes {POOL} kes.json"));
    let installation = Mutex::new(Some(installation));
    let url = wallet.start_node(&[100 * ADA], move |_| {
        if let Some(mut command) = installation.lock().unwrap().take() {
            assert!(command.output().unwrap().status.success());
        }
        Response::Default
    });
    wallet.run_command(&url, "pool rotate-voting-key --dir pool", 0);
    let keys = workspace.read_json("pool/keys.json")["pool"].take();
    assert!(keys["kes"] == expected_key, "the installed KES key is lost");
    assert_eq!(keys["voting_keys"].as_array().unwrap().len(), 2);
}

#[test]
fn only_one_of_several_concurrent_commands_creates_a_file() {
    let wallet = StubWallet::new();
    wallet.create_pool();
    let workspace = &wallet.workspace;
    std::fs::remove_file(workspace.get_path("pool/keys.json")).unwrap();
    for command in ["recover", "rotate-kes --output kes.json"] {
        let mut processes = [(); 8].map(|()| workspace.spawn(&format!("pool {command} {POOL}")));
        let statuses = processes.iter_mut().map(|process| process.wait_for_exit());
        assert_eq!(
            statuses.filter(|status| status.success()).count(),
            1,
            "{command}"
        );
    }
}
