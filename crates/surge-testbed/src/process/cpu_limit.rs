//! Limits the CPU time of a child process without privileges, for `slow_cpu`.

use std::{
    fs,
    sync::mpsc::{self, Receiver, RecvTimeoutError, Sender},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::Result;
use itertools::Itertools;
use rustix::{
    io::Errno,
    process::{Pid, Signal, kill_process},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

/// Period at which the process's CPU time is read. The process may save up this much CPU time.
const POLL_INTERVAL: Duration = Duration::from_millis(4);

/// Suspends a process whenever it has exceeded its CPU time. The limit ends when this is dropped.
pub struct CpuLimit {
    stop_sender: Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl CpuLimit {
    /// Also pins the process to as few CPUs as possible, so that its threads compete by their nice
    /// values. `position` spreads the processes of one machine over its CPUs.
    pub fn start(pid: Pid, core_count: f64, position: usize) -> Result<Self> {
        let allowed_cpus = sched_getaffinity(None)?;
        let cpus = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed_cpus.is_set(cpu));
        let (mut pinned_cpus, cpu_count) = (CpuSet::new(), core_count.ceil() as usize);
        for cpu in cpus.cycle().skip(position * cpu_count).take(cpu_count) {
            pinned_cpus.set(cpu);
        }
        set_affinity(pid, &pinned_cpus)?;
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = thread::spawn(move || {
            // These fail only after the process has ended, which its owner reports.
            let _ = throttle_process(pid, core_count, &stop_receiver)
                .and_then(|()| set_affinity(pid, &allowed_cpus));
        });
        Ok(Self {
            stop_sender,
            thread: Some(thread),
        })
    }
}

impl Drop for CpuLimit {
    fn drop(&mut self) {
        let _ = self.stop_sender.send(());
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

fn set_affinity(pid: Pid, cpus: &CpuSet) -> Result<()> {
    let tasks: Vec<_> = fs::read_dir(format!("/proc/{pid}/task"))?.try_collect()?;
    for task in tasks {
        let thread_id = Pid::from_raw(task.file_name().to_string_lossy().parse()?);
        match sched_setaffinity(thread_id, cpus) {
            Ok(()) | Err(Errno::SRCH) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

fn throttle_process(pid: Pid, core_count: f64, stop_receiver: &Receiver<()>) -> Result<()> {
    let cpu_clock = nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(pid.as_raw_pid()))?;
    let read_clocks = || anyhow::Ok((Instant::now(), Duration::from(cpu_clock.now()?)));
    let (mut last_clocks, mut balance_s, mut is_suspended) = (read_clocks()?, 0.0, false);
    while stop_receiver.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        let (last_time, last_cpu_time) = std::mem::replace(&mut last_clocks, read_clocks()?);
        balance_s += core_count * (last_clocks.0 - last_time).as_secs_f64();
        balance_s -= last_clocks.1.saturating_sub(last_cpu_time).as_secs_f64();
        balance_s = balance_s.min(POLL_INTERVAL.as_secs_f64());
        if is_suspended != (balance_s < 0.0) {
            is_suspended = !is_suspended;
            kill_process(
                pid,
                if is_suspended {
                    Signal::STOP
                } else {
                    Signal::CONT
                },
            )?;
        }
    }
    Ok(kill_process(pid, Signal::CONT)?)
}
