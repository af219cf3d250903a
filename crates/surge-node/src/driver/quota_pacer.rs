//! Keeps bulk work within a CPU quota, such as a container's.
//!
//! A process that exceeds its quota is suspended as a whole, so nice values protect no block. The same
//! time spent in pauses between jobs costs no throughput, and leaves the urgent threads running.

use std::{
    thread,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};

/// Bounds the loss of throughput if the stalls have another cause than a quota.
const MAX_PAUSE: Duration = Duration::from_millis(200);

pub struct QuotaPacer {
    pause: Duration,
    next_start_time: Instant,
}

impl QuotaPacer {
    pub fn new() -> Self {
        Self {
            pause: Duration::ZERO,
            next_start_time: Instant::now(),
        }
    }

    /// Runs `job`, which must not block, once the pause after the previous one has passed.
    pub fn run_job<T>(&mut self, job: impl FnOnce() -> T) -> T {
        thread::sleep(self.next_start_time - Instant::now());
        let (start_time, start_cpu_time) = (Instant::now(), read_process_cpu_time());
        let result = job();
        let cpu_time = read_process_cpu_time() - start_cpu_time;
        self.pause = adapt_pause(self.pause, start_time.elapsed().saturating_sub(cpu_time));
        self.next_start_time = Instant::now() + self.pause;
        result
    }
}

/// The pause settles at 16 times the mean `stall`: the time in which no thread ran during a job.
fn adapt_pause(pause: Duration, stall: Duration) -> Duration {
    (pause * 15 / 16 + stall).min(MAX_PAUSE)
}

fn read_process_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("CPU time is not negative")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_replace_most_stalls_and_keep_the_throughput() {
        let (job_s, core_count, burst_s) = (0.002, 0.1, 0.004);
        let (mut pause, mut balance_s) = (Duration::ZERO, 0.0_f64);
        let (mut paused_s, mut stalled_s) = (0.0, 0.0);
        for _ in 0..1_000 {
            paused_s += pause.as_secs_f64();
            balance_s = (balance_s + core_count * pause.as_secs_f64()).min(burst_s) - job_s;
            let stall_s = (-balance_s / core_count).max(0.0);
            (balance_s, stalled_s) = (balance_s.max(0.0), stalled_s + stall_s);
            pause = adapt_pause(pause, Duration::from_secs_f64(stall_s));
        }
        let unpaced_s = 1_000.0 * job_s / core_count;
        assert!(stalled_s < 0.1 * unpaced_s, "{stalled_s}");
        assert!(paused_s + stalled_s < 1.05 * unpaced_s, "{paused_s}");
    }
}
