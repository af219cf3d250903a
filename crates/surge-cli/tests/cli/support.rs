//! Runs `surge` commands in a temporary directory.

use std::{
    fs,
    path::PathBuf,
    process::{Child, Command, ExitStatus, Stdio},
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal};
use serde_json::Value;

const TIMEOUT: Duration = Duration::from_secs(120);

/// The start of a scenario whose chain has 2 s blocks, with bodies so small that 40 tx/s need
/// endorser blocks.
pub const FAST_CHAIN: &str = "
seed = 1
drain_timeout_s = 120

[chain]
slot_length_ms = 100
confirmation_depth = 3
checkpoint_round_ms = 3000
header_diffusion_ms = 600
vote_deadline_ms = 4000
min_commit_age_ms = 5000
follow_up_interval_ms = 2000
max_body_bytes = 17000

[network]
node_count = 5
region_weights = [3, 2]
region_rtt_ms = [[10, 40], [40, 10]]

[load]
trader_count = 200
market_count = 4
";

/// The working directory of a test's commands. It is kept if the test fails.
pub struct Workspace(tempfile::TempDir);

impl Workspace {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write_file(&self, name: &str, contents: &str) {
        let path = self.get_path(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
    }

    /// Returns null if the file does not exist.
    pub fn read_json(&self, name: &str) -> Value {
        fs::read(self.get_path(name))
            .map_or(Value::Null, |bytes| serde_json::from_slice(&bytes).unwrap())
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_surge"));
        command
            .args(arguments.split_whitespace())
            .current_dir(&self.0);
        command
    }

    /// Asserts the command's exit code, and returns its standard output and error.
    #[track_caller]
    pub fn run(&self, arguments: &str, expected_code: i32) -> String {
        let output = self.create_command(arguments).output().unwrap();
        let text = String::from_utf8([output.stderr, output.stdout].concat()).unwrap();
        assert_eq!(
            output.status.code(),
            Some(expected_code),
            "surge {arguments}\n{text}"
        );
        text
    }

    pub fn spawn(&self, arguments: &str) -> Process {
        let log = fs::File::options()
            .create(true)
            .append(true)
            .open(self.get_path("stderr.log"))
            .unwrap();
        Process(
            self.create_command(arguments)
                .stdout(Stdio::null())
                .stderr(log)
                .spawn()
                .unwrap(),
        )
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.disable_cleanup(true);
            println!("the test's files are in {}", self.0.path().display());
        }
    }
}

/// A command in the background. Dropping it sends SIGKILL.
pub struct Process(pub Child);

impl Process {
    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until("the process has ended", || {
            self.0.try_wait().unwrap().is_some()
        });
        self.0.wait().unwrap()
    }

    pub fn stop(mut self, signal: Signal) -> ExitStatus {
        send_signal(self.0.id().into(), signal);
        self.wait_for_exit()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

pub fn send_signal(pid: u64, signal: Signal) {
    rustix::process::kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(
            start.elapsed() < TIMEOUT,
            "timeout while waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(200));
    }
    println!("after {:.1?}: {description}", start.elapsed());
}
