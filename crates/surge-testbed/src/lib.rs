//! Devnet, load generator, faulty behaviours, simulator, checker and reports.

pub mod bench;
pub mod checker;
pub mod client;
pub mod devnet;
pub mod driver;
pub mod faulty;
pub mod hosts;
pub mod metric_series;
pub mod network;
pub mod process;
pub mod record;
pub mod report;
pub mod scenario;
pub mod simulator;
pub mod workload;

mod csv_input;
