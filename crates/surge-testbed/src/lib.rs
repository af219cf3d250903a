//! Devnet, load generator, faulty behaviours, simulator, checker and reports.

pub mod scenario;
pub mod workload;
