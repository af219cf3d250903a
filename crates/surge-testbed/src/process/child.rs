//! One `surge node` child process. No child outlives its parent.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    path::Path,
    process::{self, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal};
use tokio::process::{Child, Command};

use super::NodeFiles;

/// Time from SIGTERM to SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

/// A node that this process can start, signal and stop.
pub struct NodeProcess {
    pub files: NodeFiles,
    /// It is dropped before the child is reaped, after which the process id may be reused.
    #[cfg(target_os = "linux")]
    cpu_limit: Option<super::cpu_limit::CpuLimit>,
    child: Option<Child>,
    has_crashed: bool,
}

impl NodeProcess {
    /// Starts the node. Call it on the main thread: Linux kills the child when the thread that
    /// started it ends.
    pub fn start(files: NodeFiles) -> Result<Self> {
        let mut process = Self {
            files,
            #[cfg(target_os = "linux")]
            cpu_limit: None,
            child: None,
            has_crashed: false,
        };
        process.ensure_started()?;
        Ok(process)
    }

    /// Starts the node again if it was killed. A node that ended by itself stays down.
    pub fn ensure_started(&mut self) -> Result<()> {
        if self.child.is_none() && !self.has_crashed {
            let child = self.spawn_child().with_context(|| {
                format!(
                    "cannot start the node in {}",
                    self.files.directory.display()
                )
            })?;
            self.child = Some(child);
        }
        Ok(())
    }

    fn spawn_child(&self) -> io::Result<Child> {
        let log = File::options()
            .create(true)
            .append(true)
            .open(&self.files.log_file)?;
        let mut command = Command::new(std::env::current_exe()?);
        match self.files.faults_file.exists() {
            true => command
                .args(["faulty-node", "--faults"])
                .arg(&self.files.faults_file),
            false => command.arg("node"),
        };
        command.arg("--config").arg(&self.files.config_file);
        command.args(["--parent-pid", &process::id().to_string()]);
        // In its own process group, a node does not get the terminal's SIGINT before its parent.
        command.process_group(0).kill_on_drop(true);
        command
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
    }

    /// Ends the node with SIGKILL.
    pub async fn kill(&mut self) -> Result<()> {
        self.set_cpu_limit(None, 0)?;
        if let Some(mut child) = self.child.take() {
            child.kill().await?;
        }
        Ok(())
    }

    /// Limits the node to `core_count` cores. `position` is its index among this machine's nodes.
    #[cfg(target_os = "linux")]
    pub fn set_cpu_limit(&mut self, core_count: Option<f64>, position: usize) -> Result<()> {
        self.cpu_limit = None;
        if let Some((pid, core_count)) = self.get_signal_target().zip(core_count) {
            self.cpu_limit = Some(super::cpu_limit::CpuLimit::start(
                pid, core_count, position,
            )?);
        }
        Ok(())
    }

    #[cfg(not(target_os = "linux"))]
    pub fn set_cpu_limit(&mut self, core_count: Option<f64>, _position: usize) -> Result<()> {
        ensure!(core_count.is_none(), "slow_cpu needs Linux");
        Ok(())
    }

    /// Suspends or resumes the node, and ends its CPU limit.
    pub fn set_paused(&mut self, is_paused: bool) -> Result<()> {
        self.set_cpu_limit(None, 0)?;
        self.send_signal(if is_paused {
            Signal::STOP
        } else {
            Signal::CONT
        })
    }

    /// Describes the exit of a node that ended without this process asking it to, once.
    pub fn poll_exit(&mut self) -> Option<String> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.set_cpu_limit(None, 0).ok();
        self.has_crashed = true;
        self.child = None;
        let log = read_log_tail(&self.files.log_file).unwrap_or_default();
        let last_line = log
            .lines()
            .rfind(|line| !line.is_empty() && !line.starts_with("note:"))
            .unwrap_or_default();
        Some(format!(
            "a node ended with {status}; {} ends with: {last_line}",
            self.files.log_file.display()
        ))
    }

    async fn stop(&mut self) -> Result<()> {
        self.send_signal(Signal::TERM)?;
        self.set_paused(false)?;
        if let Some(child) = &mut self.child
            && tokio::time::timeout(STOP_TIMEOUT, child.wait())
                .await
                .is_err()
        {
            child.kill().await?;
        }
        self.child = None;
        Ok(())
    }

    fn get_signal_target(&self) -> Option<Pid> {
        Pid::from_raw(self.pid()?.cast_signed())
    }

    fn send_signal(&self, signal: Signal) -> Result<()> {
        if let Some(pid) = self.get_signal_target() {
            rustix::process::kill_process(pid, signal)?;
        }
        Ok(())
    }

    /// The process id, unless the node has ended.
    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref()?.id()
    }
}

fn read_log_tail(path: &Path) -> io::Result<String> {
    const TAIL_BYTES: u64 = 4_096;
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(
        file.metadata()?.len().saturating_sub(TAIL_BYTES),
    ))?;
    let mut bytes = Vec::new();
    file.take(TAIL_BYTES).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

/// Stops all `nodes` at once and waits for them.
pub async fn stop_nodes(nodes: &mut [NodeProcess]) -> Result<()> {
    futures_util::future::try_join_all(nodes.iter_mut().map(NodeProcess::stop)).await?;
    Ok(())
}

/// Makes the calling node end with its parent, even if the parent is killed or the node is paused.
pub fn exit_with_parent(parent_pid: u32) -> Result<()> {
    let is_parent_running = move || std::os::unix::process::parent_id() == parent_pid;
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    #[cfg(not(target_os = "linux"))]
    std::thread::spawn(move || {
        while is_parent_running() {
            std::thread::sleep(Duration::from_millis(200));
        }
        process::exit(1);
    });
    ensure!(
        is_parent_running(),
        "the parent process {parent_pid} has already ended"
    );
    Ok(())
}

/// Reaps and logs each of `nodes` that ends. Never returns.
pub async fn log_exits(nodes: &mut [NodeProcess]) -> ! {
    loop {
        for exit in nodes.iter_mut().filter_map(NodeProcess::poll_exit) {
            tracing::warn!("{exit}");
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
