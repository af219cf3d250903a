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
