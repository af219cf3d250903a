//! The status file of a host: one line that names what is wrong, and one line of progress.
//!
//! | Word | Meaning |
//! |---|---|
//! | `preparing_s`, `complete` | The host is still signing its rows, or has written its final record |
//! | `silent_s` | The load process has stopped or is paused |
//! | `down`, `backfill` | Nodes that do not serve, or that still fetch history |
//! | `refused`, `invalid`, `late` | Rows that count as refused, have got 400 for over 5 s, or waited over 60 s |
//! | `queue_kb`, `lag_s`, `cpu` | A queue above 200 kB, a tip older than 40 s, or CPU use above 90% |
//! | `backup_for` | Nodes of other hosts whose rows this host sends |

use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::load::STATE_DIRECTORY;
use crate::{driver::HttpDriver, process::write_transient_json};

/// Values up to these are normal at peak load, and are not reported.
const MAX_STATUS_AGE_S: u64 = 15;
const MAX_TIP_AGE_S: u64 = 40;
const MAX_QUEUED_KILOBYTES: u64 = 200;
const MAX_CPU_PERCENT: u64 = 90;

/// What `surge hosts load` last wrote about its host.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum HostStatus {
    Preparing,
    Running {
        problems: Vec<String>,
        progress: String,
    },
    Complete,
}

impl HostStatus {
    /// Describes the host that runs `nodes`.
    pub fn measure(driver: &HttpDriver, nodes: Range<usize>) -> Self {
        let now = driver.clock.now();
        let health = driver.client.measure_health(now, nodes);
        let cpu_percent = (driver.cpu.get_recent_fraction() * 100.0) as u64;
        let figures = [
            ("down", health.down_node_count, 0),
            ("backfill", health.backfilling_node_count, 0),
            ("refused", health.refused_count, 0),
            ("invalid", health.invalid_count, 0),
            ("late", health.late_count, 0),
            (
                "queue_kb",
                health.queued_bytes / 1_000,
                MAX_QUEUED_KILOBYTES,
            ),
            ("lag_s", health.tip_age_ms / 1_000, MAX_TIP_AGE_S),
            ("cpu", cpu_percent, MAX_CPU_PERCENT),
        ];
        let mut problems = figures
            .iter()
            .filter(|(_, value, limit)| value > limit)
            .map(|(name, value, _)| format!("{name}={value}"))
            .collect_vec();
        if !health.substituted_nodes.is_empty() {
            problems.push(format!(
                "backup_for={}",
                health.substituted_nodes.iter().format(",")
            ));
        }
        Self::Running {
            problems,
            progress: format!("{} | CPU {cpu_percent}%", driver.client.get_progress(now)),
        }
    }

    pub fn write(&self, directory: &Path) -> Result<()> {
        write_transient_json(&get_status_path(directory), self)
    }
}

fn get_status_path(directory: &Path) -> PathBuf {
    directory.join(STATE_DIRECTORY).join("status.json")
}

/// Returns one line on the load in `directory`. Unless `is_verbose`, it is empty for a healthy host.
pub fn read_status(directory: &Path, is_verbose: bool) -> Result<String> {
    let path = get_status_path(directory);
    let bytes = fs::read(&path).with_context(|| {
        format!(
            "cannot read {}; `surge hosts load` writes it",
            path.display()
        )
    })?;
    let age_s = path
        .metadata()?
        .modified()?
        .elapsed()
        .unwrap_or_default()
        .as_secs();
    Ok(match serde_json::from_slice(&bytes)? {
        HostStatus::Preparing => format!("preparing_s={age_s}"),
        HostStatus::Complete => "complete".into(),
        HostStatus::Running { problems, progress } => {
            let silence = (age_s > MAX_STATUS_AGE_S).then(|| format!("silent_s={age_s}"));
            let words = silence.into_iter().chain(problems);
            words.chain(is_verbose.then_some(progress)).join(" ")
        }
    })
}
