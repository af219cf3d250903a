//! Runs `surge` commands and nodes in a temporary directory.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;
use std::process::{Child, Command};

use serde_json::Value;
use surge_testbed::process::{Endpoint, allocate_loopback_endpoints};

use crate::support::Workspace;

pub const NODE_NAMES: [&str; 4] = ["first", "second", "newcomer", "relay"];

pub struct Network {
    workspace: Workspace,
    pub endpoints: BTreeMap<&'static str, Endpoint>,
    processes: BTreeMap<&'static str, Child>,
}

impl Network {
    pub fn new() -> Self {
        let endpoints = allocate_loopback_endpoints(NODE_NAMES.iter().map(|_| 0)).unwrap();
        Self {
            workspace: Workspace::new(),
            endpoints: NODE_NAMES.into_iter().zip(endpoints).collect(),
            processes: BTreeMap::new(),
        }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.workspace.get_path(name)
    }

    fn create_command(&self, arguments: &str) -> Command {
        let mut command = self.workspace.create_command(arguments);
        command.env("SURGE_API_URL", self.endpoints["first"].api_url());
        command
    }

    /// Returns the standard output of a command, or its standard error if it fails.
    pub fn try_run(&self, arguments: &str) -> Result<String, String> {
        let output = self.create_command(arguments).output().unwrap();
        let to_text = |bytes| String::from_utf8(bytes).unwrap().trim().to_owned();
        if output.status.success() {
            Ok(to_text(output.stdout))
        } else {
            Err(to_text(output.stderr))
        }
    }

    pub fn run(&self, arguments: &str) -> String {
        println!("surge {arguments}");
        self.try_run(arguments).unwrap()
    }

    /// Returns the result of `surge query`, or null if it fails.
    pub fn query(&self, subject: &str) -> Value {
        self.try_run(&format!("query {subject}"))
            .map_or(Value::Null, |text| serde_json::from_str(&text).unwrap())
    }

    pub fn query_integer(&self, subject: &str, pointer: &str) -> Option<u64> {
        self.query(subject).pointer(pointer)?.as_u64()
    }

    pub fn add_node(&mut self, name: &'static str) {
        self.add_node_with(
            name,
            &format!("--bootstrap {}", self.endpoints["first"].address),
        );
    }

    pub fn add_node_with(&mut self, name: &'static str, peer_options: &str) {
        let address = self.endpoints[name].address;
        self.run(&format!("config --dir {name} --genesis genesis.json --listen-address {address} --api-address {address} {peer_options}"));
        self.restart_node(name);
    }

    pub fn restart_node(&mut self, name: &'static str) {
        self.stop_node(name);
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.get_path(name).join("node.log"));
        let mut command = self.create_command(&format!(
            "node --config {name}/config.toml --parent-pid {}",
            std::process::id()
        ));
        self.processes
            .insert(name, command.stderr(log.unwrap()).spawn().unwrap());
    }

    pub fn reload_node(&self, name: &str) {
        crate::support::send_signal(
            self.processes[name].id().into(),
            rustix::process::Signal::HUP,
        );
    }

    pub fn stop_node(&mut self, name: &str) {
        if let Some(mut process) = self.processes.remove(name) {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        NODE_NAMES.into_iter().for_each(|name| self.stop_node(name));
    }
}
