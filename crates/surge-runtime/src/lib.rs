//! What the driver and the API share at run time: the system's clocks and the metrics.

pub mod clock;
pub mod metrics;
