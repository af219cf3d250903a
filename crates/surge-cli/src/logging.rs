//! The log on standard error.

use std::io::{self, IsTerminal};

use tracing_subscriber::{EnvFilter, filter::LevelFilter};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// A simulation runs many nodes in virtual time, so it logs only errors, without the real time.
pub fn install_logger(format: LogFormat, is_simulation: bool) {
    let default_level = if is_simulation { LevelFilter::ERROR } else { LevelFilter::INFO };
    let filter = EnvFilter::builder().with_default_directive(default_level.into()).from_env_lossy();
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr).with_ansi(io::stderr().is_terminal());
    match format {
        LogFormat::Json => logger.json().init(),
        LogFormat::Text if is_simulation => logger.without_time().init(),
        LogFormat::Text => logger.init(),
    }
}
