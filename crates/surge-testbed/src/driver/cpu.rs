//! Measures how busy this machine's processors are.

use sysinfo::System;

/// Number of one-second samples over which the peak is averaged.
const WINDOW_LENGTH: usize = 30;

/// Samples the use of the processors on which this process and its children may run.
pub struct CpuMonitor {
    system: System,
    busy_fractions: Vec<f64>,
}

impl CpuMonitor {
    pub(super) fn new() -> anyhow::Result<Self> {
        Ok(Self {
            system: System::new()?,
            busy_fractions: Vec::new(),
        })
    }

    pub(super) fn add_sample(&mut self) {
        self.system.refresh_cpu_usage();
        let cpus = self.system.cpus().iter().enumerate();
        #[cfg(target_os = "linux")]
        let cpus = {
            let affinity = rustix::thread::sched_getaffinity(None).ok();
            cpus.filter(move |(index, _)| affinity.is_none_or(|set| set.is_set(*index)))
        };
        let fractions: Vec<f64> = cpus
            .map(|(_, cpu)| f64::from(cpu.usage()) / 100.0)
            .collect();
        self.busy_fractions.push(compute_mean(&fractions));
    }

    /// Returns the mean share in use in the last half minute.
    pub fn get_recent_fraction(&self) -> f64 {
        compute_mean(
            self.busy_fractions
                .rchunks(WINDOW_LENGTH)
                .next()
                .unwrap_or_default(),
        )
    }

    /// Returns the mean share in use in the busiest half minute.
    pub fn get_peak_fraction(&self) -> Option<f64> {
        self.busy_fractions
            .windows(WINDOW_LENGTH)
            .map(compute_mean)
            .max_by(f64::total_cmp)
    }
}

fn compute_mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len().max(1) as f64
}
