//! Metrics that show whether the machine, rather than the node's own work, delays the node.

use std::collections::HashMap;

use parking_lot::Mutex;
use procfs::{CurrentSI, KernelStats, ProcResult, process::Process};
use prometheus::{
    IntCounter, IntCounterVec, Opts,
    core::{Collector, Desc},
    proto::MetricFamily,
};

const HOST_MODES: [&str; 3] = ["busy", "idle", "steal"];

/// Reads the kernel's scheduling statistics at each scrape. Its counters start at zero.
pub struct SchedulingCollector {
    cpu_wait_ms: IntCounter,
    host_cpu_ms: IntCounterVec,
    previous: Mutex<Reading>,
}

#[derive(Default)]
struct Reading {
    /// By thread id.
    waits_ms: HashMap<i32, u64>,
    /// By [`HOST_MODES`].
    host_times_ms: [u64; 3],
}

impl Reading {
    fn read() -> ProcResult<Self> {
        let waits_ms = Process::myself()?.tasks()?.flatten().filter_map(|task| {
            // A thread can end while it is read.
            Some((task.tid, task.schedstat().ok()?.run_delay / 1_000_000))
        });
        let total = KernelStats::current()?.total;
        let interrupt_ms = total.irq_ms().unwrap_or(0) + total.softirq_ms().unwrap_or(0);
        Ok(Self {
            waits_ms: waits_ms.collect(),
            host_times_ms: [
                total.user_ms() + total.nice_ms() + total.system_ms() + interrupt_ms,
                total.idle_ms() + total.iowait_ms().unwrap_or(0),
                total.steal_ms().unwrap_or(0),
            ],
        })
    }
}

impl SchedulingCollector {
    pub fn new() -> prometheus::Result<Self> {
        let host_options = Opts::new(
            "surge_host_cpu_ms_total",
            "Time of all of the machine's cores since this process started",
        );
        Ok(Self {
            cpu_wait_ms: IntCounter::new(
                "surge_cpu_wait_ms_total",
                "Time that runnable threads waited for a core, summed over threads",
            )?,
            host_cpu_ms: IntCounterVec::new(host_options, &["mode"])?,
            previous: Mutex::new(Reading::read().unwrap_or_default()),
        })
    }

    fn update_counters(&self) -> ProcResult<()> {
        let mut previous = self.previous.lock();
        let reading = Reading::read()?;
        for (thread, wait_ms) in &reading.waits_ms {
            let previous_ms = previous.waits_ms.get(thread).copied().unwrap_or(0);
            self.cpu_wait_ms.inc_by(wait_ms.saturating_sub(previous_ms));
        }
        for (index, mode) in HOST_MODES.into_iter().enumerate() {
            let increase_ms =
                reading.host_times_ms[index].saturating_sub(previous.host_times_ms[index]);
            self.host_cpu_ms
                .with_label_values(&[mode])
                .inc_by(increase_ms);
        }
        *previous = reading;
        Ok(())
    }
}

impl Collector for SchedulingCollector {
    fn desc(&self) -> Vec<&Desc> {
        [self.cpu_wait_ms.desc(), self.host_cpu_ms.desc()].concat()
    }

    fn collect(&self) -> Vec<MetricFamily> {
        match self.update_counters() {
            Ok(()) => [self.cpu_wait_ms.collect(), self.host_cpu_ms.collect()].concat(),
            Err(error) => {
                tracing::debug!(%error, "cannot read the scheduling statistics in /proc");
                Vec::new()
            }
        }
    }
}
