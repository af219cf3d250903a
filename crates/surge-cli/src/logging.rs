//! The log on standard error.

use std::io::{self, IsTerminal};

use surge_runtime::log_queue::LogQueue;
use tracing_subscriber::{EnvFilter, fmt::writer::BoxMakeWriter};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// A simulation runs many nodes in virtual time, so it logs only errors, without the real time.
/// A node drops lines instead of waiting for their reader.
pub fn install_logger(format: LogFormat, is_simulation: bool, is_node: bool) {
    let writer = if is_node {
        let queue = LogQueue::install();
        BoxMakeWriter::new(move || queue)
    } else {
        BoxMakeWriter::new(io::stderr)
    };
    let default_filter = if is_simulation {
        "error"
    } else {
        "error,surge=info"
    };
    let filter = EnvFilter::new(
        std::env::var(EnvFilter::DEFAULT_ENV)
            .as_deref()
            .unwrap_or(default_filter),
    );
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(writer)
        // Reporting a failed write on the same stream would panic, for example on a full disk.
        .log_internal_errors(false)
        .with_ansi(io::stderr().is_terminal());
    match format {
        LogFormat::Json => logger.json().init(),
        LogFormat::Text if is_simulation => logger.without_time().init(),
        LogFormat::Text => logger.init(),
    }
}
