//! What the driver and the API share at run time: the system's clocks, the log queue and the metrics.

pub mod clock;
pub mod log_queue;
pub mod metrics;
#[cfg(target_os = "linux")]
mod scheduling;
